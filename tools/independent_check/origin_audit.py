"""Fetches an origin's log, and locates its chunks in the encoder's stream."""

import bisect
import json
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from boundary_record import Audit, Chunk, Record, get_track, qualify_sequence
from seeded_stream import (
    PACKET_SIZE,
    TABLE_PACKETS,
    SeededStream,
    clear_continuity_counters,
    find_packets,
)
from video_stream import VideoStream


@dataclass
class Fetch:
    origin: str
    track: int
    start: float
    end: float
    path: Path


def fetch_log(binary: Path, config_path: Path, origin: str, track: int, path: Path) -> Fetch | None:
    """Returns None if the origin is down, or refuses because it is catching up."""
    start_time = time.time()
    result = subprocess.run(
        [str(binary), "fetch", f"--config={config_path}"]
        + [f"--origin-index={origin[-1]}", f"--track-id={track}"]
        + [f"--output={path}", f"--manifest={path}.json"],
        capture_output=True,
    )
    path.with_suffix(".log").write_bytes(result.stderr)
    return Fetch(origin, track, start_time, time.time(), path) if result.returncode == 0 else None


def add_fetch(record: Record, fetch: Fetch, stream: SeededStream, times: list[float]) -> None:
    """Positions count video packets. `times` holds the send time of each frame."""
    audit = Audit(fetch.start, fetch.end, fetch.origin, {}, fetch.track)
    frame_starts = stream.get_frame_starts(fetch.track)
    position = stream.video_counts[frame_starts[0]]  # The end of the previous chunk.
    with fetch.path.open("rb") as payloads:
        for line in fetch.path.with_suffix(".json").read_text().splitlines():
            entry = json.loads(line)
            payload = payloads.read(entry["size"])
            sequence = qualify_sequence(fetch.track, entry["sequence"])
            start = find_packets(stream.data, payload)
            if clear_continuity_counters(payload) in b"".join(TABLE_PACKETS):
                # A chunk of tables alone has no packet index, only the continuity counters.
                position = record.chunks[sequence].start if sequence in record.chunks else position
                index = bisect.bisect_left(stream.video_counts, position)
                start = stream.data.find(payload, index * PACKET_SIZE) // PACKET_SIZE
            elif start is None and isinstance(stream, VideoStream):
                # The middle of a frame names no index.
                index = bisect.bisect_left(stream.video_counts, position)
                if not audit.ranges:
                    continue
                start = index if stream.data.startswith(payload, index * PACKET_SIZE) else None
            if start is None or not frame_starts[0] <= start < frame_starts[-1]:
                audit.ranges[sequence] = None
                continue
            end = start + len(payload) // PACKET_SIZE
            positions = stream.video_counts[start], stream.video_counts[end]
            audit.ranges[sequence], position = positions, positions[1]
            t0 = times[bisect.bisect_right(frame_starts, start) - 1]
            record.chunks.setdefault(sequence, Chunk(t0, *positions))
    fetch.path.unlink()
    record.audits.append(audit)


def remove_unpublished_chunks(record: Record) -> int:
    """An origin that is cut off stores chunks after the last one of its epoch that edges got."""
    released = [release.sequence for session in record.sessions for release in session.releases]
    last_sequences = {s >> 32: s for s in sorted([*record.receive_times, *released])}
    last_epochs = {get_track(s): epoch for epoch, s in last_sequences.items()}
    unpublished = [
        s
        for s in record.chunks
        if s >> 32 < last_epochs[get_track(s)] and s > last_sequences.get(s >> 32, 0)
    ]
    for sequence in unpublished:
        del record.chunks[sequence]
        for audit in record.audits:
            audit.ranges.pop(sequence, None)
    return len(unpublished)
