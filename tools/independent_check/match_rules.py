"""Checks the players' logs in a simulator trace against the committed span records."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from boundary_record import format_sequence
from simulator_trace import read_rows

MATCH_END_CAUSE = "2"  # Of the event end_session.


@dataclass
class PlayerLog:
    """The events of one player process."""

    node: str
    releases: list[tuple[int, int]] = field(default_factory=list)  # Time and sequence.
    end_times: list[int] = field(default_factory=list)  # Of its `ended` notices.


@dataclass
class MatchRecord:
    """The run has one track, and no change of account."""

    sequences: list[int]  # Of the published chunks.
    spans: list[tuple[int, int, int]] = field(default_factory=list)  # First chunk, time, serial.
    logs: list[PlayerLog] = field(default_factory=list)

    def get_serial(self, sequence: int) -> int:
        return max((span for span in self.spans if span[0] <= sequence), default=(0, 0, 0))[2]


def add_events(record: MatchRecord, rows: Iterable[dict[str, str]]) -> None:
    logs: dict[str, PlayerLog] = {}
    for row in rows:
        time, event = int(row["time_us"]), row["event"]
        if event == "commit_span":
            record.spans.append((int(row["sequence"]), time, int(row["value"])))
        elif event == "join":
            logs[row["node"]] = PlayerLog(row["node"])
            record.logs.append(logs[row["node"]])
        elif event in ("play", "skip"):
            logs[row["node"]].releases.append((time, int(row["sequence"])))
        elif event == "end_session" and row["value"] == MATCH_END_CAUSE:
            logs[row["node"]].end_times.append(time)


def read_match_record(directory: Path) -> MatchRecord:
    record = MatchRecord([int(row["sequence"]) for row in read_rows(directory / "chunks.csv")])
    for path in directory.glob("shard-*.csv"):
        add_events(record, read_rows(path))
    return record


def check_ended_match(record: MatchRecord, log: PlayerLog, end_time: int) -> Iterator[str]:
    earlier_sequences = [sequence for time, sequence in log.releases if time <= end_time]
    serial = max(map(record.get_serial, earlier_sequences), default=0)
    if not any(time <= end_time and other > serial for _, time, other in record.spans):
        yield f"reported the end of match {serial} before its record"
    released = {sequence for _, sequence in log.releases}
    first = min((s for s in earlier_sequences if record.get_serial(s) == serial), default=math.inf)
    for sequence in record.sequences:
        if first <= sequence and sequence not in released and record.get_serial(sequence) == serial:
            yield f"omitted {format_sequence(sequence)} of match {serial}"


def list_breaches(record: MatchRecord) -> list[str]:
    breaches = []
    for log in record.logs:
        counts: dict[int, int] = defaultdict(int)
        details = [text for time in log.end_times for text in check_ended_match(record, log, time)]
        for _, sequence in log.releases:
            counts[sequence] += 1
            if record.get_serial(sequence) % 2 == 1:
                details.append(f"released {format_sequence(sequence)} of a break")
            elif counts[sequence] > 1:
                details.append(f"released {format_sequence(sequence)} twice")
        breaches += [f"player {log.node} {detail}" for detail in details]
    return breaches
