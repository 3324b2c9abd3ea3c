"""Checks what players received, and what origins stored, against what the encoder sent.

The record directory holds each player's `--events` and `--output` files, as player-NAME.jsonl and
player-NAME.ts, and the files of audit_origins.py.
"""

import hashlib
import itertools
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Entry = dict[str, Any]

PACKET_SIZE = 188
MAX_PREAMBLE_SIZE = 8192
RETENTION_S = 60
# A chunk is on two origins when it is published. The third has this long to store it.
REPLICATION_LAG_S = 1


def parse_json_lines(text: str) -> list[Entry]:
    """Ignores a last line that is still being written."""
    return [json.loads(line) for line in text.split("\n")[:-1]]


def read_player_events(directory: Path) -> dict[Path, list[Entry]]:
    return {
        path: parse_json_lines(path.read_text())
        for path in sorted(directory.glob("player-*.jsonl"))
    }


def count_mid_epoch_gaps(events: list[Entry]) -> int:
    """Counts the `gap` events, except those directly before the first chunk of an epoch."""
    return sum(
        event["event"] == "gap" and (successor is None or successor["sequence"] % 2**32 != 0)
        for event, successor in itertools.zip_longest(events, events[1:])
    )


def split_packets(data: bytes) -> list[bytes]:
    return [data[offset : offset + PACKET_SIZE] for offset in range(0, len(data), PACKET_SIZE)]


@dataclass
class RecordChecker:
    source: bytes
    bytes_per_second: float
    violations: dict[str, list[str]] = field(default_factory=dict)
    stored_chunks: dict[int, Entry] = field(default_factory=dict)
    source_offsets: dict[int, int] = field(default_factory=dict)  # By sequence number.

    def __post_init__(self) -> None:
        # None for a packet that repeats, such as a table.
        self.packet_offsets: dict[bytes, int | None] = {}
        for index, packet in enumerate(split_packets(self.source)):
            is_repeated = packet in self.packet_offsets
            self.packet_offsets[packet] = None if is_repeated else index * PACKET_SIZE

    def add_violation(self, promise: str, description: str) -> None:
        self.violations.setdefault(promise, []).append(description)

    def add_stored_chunks(self, audit: Entry) -> None:
        for chunk in audit["chunks"]:
            if self.stored_chunks.setdefault(chunk["sequence"], chunk) != chunk:
                self.add_violation("reuse", f"sequence {chunk['sequence']} names two chunks")

    def check_order(self, name: str, events: list[Entry]) -> None:
        """Each chunk after the first is played or logged as skipped, in order."""
        for previous, sequence in itertools.pairwise(event["sequence"] for event in events):
            predecessor = self.stored_chunks.get(sequence, {}).get("predecessor", sequence - 1)
            if sequence <= previous:
                self.add_violation("order", f"{name}: {sequence} follows {previous}")
            elif predecessor > previous:
                self.add_violation("skip", f"{name}: {predecessor} is neither played nor skipped")

    def matches_chunk(self, output: bytes, offset: int, event: Entry) -> bool:
        digest = hashlib.sha256(output[offset : offset + event["size"]]).hexdigest()
        return digest == str(self.stored_chunks.get(event["sequence"], {}).get("sha256"))

    def check_packets(self, name: str, event: Entry, data: bytes, preamble_size: int = 0) -> None:
        """Every packet outside a preamble, which the origin may build, is from the source."""
        packets = split_packets(data)
        foreign_count = sum(packet not in self.packet_offsets for packet in packets)
        if foreign_count * PACKET_SIZE > preamble_size:
            self.add_violation("integrity", f"{name}: {event['sequence']} is not from the source")
        for index, packet in enumerate(packets if preamble_size == 0 else []):
            if (offset := self.packet_offsets.get(packet)) is not None:
                self.source_offsets[event["sequence"]] = offset - index * PACKET_SIZE
                break

    def check_output(self, name: str, events: list[Entry], output: bytes) -> None:
        """The output is the played chunks, with a preamble at the start and after a skip."""
        offset = 0
        expects_preamble = True
        plays = [event for event in events if event["event"] == "play"]
        next_plays = {event["sequence"]: after for event, after in itertools.pairwise(plays[:-1])}
        for event in events:  # The last chunk can be cut short, and the one before it locates it.
            expects_preamble |= event["event"] == "skip"
            if event["sequence"] not in next_plays:
                continue
            end_offset = offset + event["size"]
            if self.matches_chunk(output, offset, event):
                self.check_packets(name, event, output[offset:end_offset])
                expects_preamble &= offset > 0
                offset = end_offset
                continue
            candidates = range(offset, end_offset + MAX_PREAMBLE_SIZE + 1, PACKET_SIZE)
            next_offsets = (
                candidate
                for candidate in (candidates if expects_preamble else [])
                if self.matches_chunk(output, candidate, next_plays[event["sequence"]])
            )
            if (next_offset := next(next_offsets, None)) is None:
                self.add_violation("integrity", f"{name}: {event['sequence']} is not as stored")
            else:
                self.check_packets(name, event, output[offset:next_offset], MAX_PREAMBLE_SIZE)
                expects_preamble = False
            offset = end_offset if next_offset is None else next_offset

    def check_durability(self, audit: Entry, played_sizes: dict[int, int]) -> None:
        """An origin that answers holds the last 60 s that were played before the audit."""
        stored_sequences = {chunk["sequence"] for chunk in audit["chunks"]}
        age_s = 0.0
        for sequence in sorted(played_sizes, reverse=True):
            if sequence > audit["played_sequence"]:
                continue
            if REPLICATION_LAG_S <= age_s <= RETENTION_S and sequence not in stored_sequences:
                self.add_violation("durability", f"origin {audit['origin_index']} lacks {sequence}")
            age_s += played_sizes[sequence] / self.bytes_per_second

    def find_gaps_ms(self) -> list[int]:
        """The runs of the source that no origin published, longer than one chunk could hide."""
        gaps_ms = []
        for sequence, offset in sorted(self.source_offsets.items()):
            predecessor = self.stored_chunks[sequence]["predecessor"]
            if predecessor in self.source_offsets:
                end = self.source_offsets[predecessor] + self.stored_chunks[predecessor]["size"]
                gaps_ms.append(round((offset - end) / self.bytes_per_second * 1000))
        return [gap_ms for gap_ms in gaps_ms if abs(gap_ms) >= 10]


def check_record(source_path: Path, directory: Path, bitrate_kbps: float = 4000) -> Entry:
    checker = RecordChecker(source_path.read_bytes(), bitrate_kbps * 125)
    audits = [json.loads(path.read_text()) for path in sorted(directory.glob("audit-*.json"))]
    for audit in audits:
        checker.add_stored_chunks(audit)
    all_events = []
    mid_epoch_gap_count = 0
    for path, events in read_player_events(directory).items():
        mid_epoch_gap_count += count_mid_epoch_gaps(events)
        # A `gap` event accounts for no chunk: its sequence number need not exist.
        events = [event for event in events if event["event"] != "gap"]
        checker.check_order(path.stem, events)
        checker.check_output(path.stem, events, path.with_suffix(".ts").read_bytes())
        all_events += events
    plays = [event for event in all_events if event["event"] == "play"]
    if not audits or not plays:
        raise ValueError(f"{directory} needs at least one audit and one played chunk")
    played_sizes = {event["sequence"]: event["size"] for event in plays}
    for audit in audits:
        checker.check_durability(audit, played_sizes)
    delays_ms = sorted(event["delay_ms"] for event in plays)
    return {
        "audit_count": len(audits),
        "played_count": len(plays),
        "skipped_count": len(all_events) - len(plays),
        "mid_epoch_gap_count": mid_epoch_gap_count,
        "epoch_count": len({sequence >> 32 for sequence in played_sizes}),
        "fog_fraction": sum(e["fog_bytes"] for e in plays) / sum(e["size"] for e in plays),
        "delay_p99_ms": delays_ms[len(delays_ms) * 99 // 100],
        "origin_gaps_ms": checker.find_gaps_ms(),
        "violation_counts": {promise: len(texts) for promise, texts in checker.violations.items()},
        "first_violations": [texts[0] for texts in checker.violations.values()],
    }
