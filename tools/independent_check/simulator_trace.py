"""Reads a `fogrelay bench --trace` directory into a Record, and recomputes the report's figures."""

import bisect
import csv
import json
import math
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from boundary_record import (
    Audit,
    Chunk,
    Fault,
    Incident,
    Record,
    Refusal,
    Release,
    Session,
    Slowdown,
    Source,
    SubscriptionEnd,
    get_role,
    merge_ranges,
)
from promise_rules import get_delays

# The trace has no RTTs. This exceeds the longest player-to-edge RTT of the supplied scenarios.
PATH_RTT_S = 0.1


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def measure_peak_rate(record: Record) -> float:
    """The stream's highest rate over two keyframe intervals, in bytes per second."""
    chunks, rates = sorted(record.chunks.values()), [0.0]
    for first in chunks:
        index = bisect.bisect_left(chunks, (first.t0 + 2 * record.keyframe_interval,))
        rates += [(c.start - first.start) / (c.t0 - first.t0) for c in chunks[index : index + 1]]
    return max(rates)


def sort_replies(grants: list[tuple[float, str, int]], echoed_times: list[int]) -> None:
    """A trace has statuses in the order of their arrival. This moves the masks of each edge's
    replies into the order of their requests. A status with the echoed time 0 is no reply."""
    indices_by_edge = defaultdict(list)
    for index, (_, edge, _) in enumerate(grants):
        if echoed_times[index]:
            indices_by_edge[edge].append(index)
    for edge, indices in indices_by_edge.items():
        masks = [grants[index][2] for index in sorted(indices, key=echoed_times.__getitem__)]
        for index, mask in zip(indices, masks, strict=True):
            grants[index] = (grants[index][0], edge, mask)


class TraceReader:
    def __init__(self, directory: Path) -> None:
        if (directory / "chunks-1.csv").exists():
            raise ValueError(f"{directory} has a ladder, and a trace's requests name no track")
        run = json.loads((directory / "run.json").read_text())
        record = Record(0, run["playout_deadline_us"] / 1e6, run["keyframe_interval_us"] / 1e6)
        record.grace_period = run["grace_period_us"] / 1e6
        self.record, self.names = record, {"": "unknown"}
        self.sessions: dict[str, Session] = {}
        self.audits: dict[float, Audit] = {}
        self.tickets: set[tuple[str, str, int]] = set()
        # By id(session): the echoed send time of each of its direct_grants.
        self.echoed_times: dict[int, list[int]] = defaultdict(list)
        self.wiped_origins: set[str] = set()
        for row in read_rows(directory / "nodes.csv"):
            name = self.names[row["node"]] = f"{row['role']}-{row['node']}"
            if row["role"] in ("edge", "fog"):
                record.caps[name] = int(row["configured_cap_bps"]) / 8
                record.true_caps[name] = int(row["true_cap_bps"]) / 8
        for row in read_rows(directory / "faults.csv"):
            self.add_fault(row)
        for row in read_rows(directory / "chunks.csv"):
            offset, size = int(row["offset"] or -1), int(row["size"] or 0)
            if size:
                chunk = Chunk(int(row["t0_us"]) / 1e6, offset, offset + size)
                record.chunks[int(row["sequence"])] = chunk
        record.peak_rate = max(run["stream_bps"] / 8, measure_peak_rate(record))
        for path in directory.glob("shard-*.csv"):
            self.read_shard(path)
        record.audits = sorted(self.audits.values())
        for session in record.sessions:
            session.leave_time = min(session.leave_time, run["duration_us"] / 1e6)
            session.output_ranges = merge_ranges(session.output_ranges)
            sort_replies(session.direct_grants, self.echoed_times[id(session)])

    def add_fault(self, row: dict[str, str]) -> None:
        record, node = self.record, self.names[row["node"]]
        start, end = int(row["start_us"]) / 1e6, float(row["end_us"] or "inf") / 1e6
        if row["kind"] == "slowdown":
            record.slowdowns.append(Slowdown(node, start, end, float(row["value"])))
        elif row["kind"] != "bitrate":
            record.faults.append(Fault(node, start, end, not row["value"]))
        elif float(row["value"]) > 1:
            record.excess_rate_periods.append((start, end))

    def read_shard(self, path: Path) -> None:
        links: Counter[tuple[str, str, str]] = Counter()
        with path.open() as file:
            next(file)
            for line in file:
                time, index, event, peer, sequence, size, value = line[:-1].split(",")
                node = self.names[index]
                if event.startswith("send_"):
                    links[node, peer, event] += 1
                    if node in self.record.caps:
                        sends = self.record.sends[node]
                        sends.times.append(int(time) / 1e6)
                        sends.sizes.append(int(size))
                    if event == "send_stripe" and value and "player" in self.names[peer]:
                        source = Source(node, *divmod(int(value), 256))
                        self.record.push_times[self.names[peer]][source].append(int(time) / 1e6)
                    continue
                incident = Incident(int(time) / 1e6, node, self.names[peer])
                add_event = self.add_player_event if "player" in node else self.add_server_event
                add_event(event, incident, int(sequence or 0), int(size or 0), int(value or -1))
        for (node, peer, event), count in links.items():
            key = get_role(node), get_role(self.names[peer]), event == "send_stripe"
            self.record.packet_counts[key] += count

    def add_server_event(
        self, event: str, incident: Incident, sequence: int, size: int, value: int
    ) -> None:
        record, time = self.record, incident.time
        if event == "assign":
            record.grants.append(incident)
        elif event == "announce":
            record.receive_times[sequence] = min(time, record.receive_times.get(sequence, time))
        elif event in ("revoke_needed", "end_needed") and "fog" in incident.node:
            record.subscription_ends.append(SubscriptionEnd(*incident, value))
        elif event == "origin_crash" and value == 1:
            self.wiped_origins.add(incident.node)
            if 2 * len(self.wiped_origins) > sum("origin" in name for name in self.names.values()):
                record.disk_loss_times.append(time)
        elif event.startswith("fetch"):
            audit = self.audits.setdefault(time, Audit(time, time, "origins", {}))
            audit.ranges[sequence] = (value, value + size) if event == "fetch" else None

    def add_player_event(
        self, event: str, incident: Incident, sequence: int, size: int, value: int
    ) -> None:
        time, node, peer = incident
        if event == "join":
            self.sessions[node] = Session(node, time, path_rtt=PATH_RTT_S)
            self.record.sessions.append(self.sessions[node])
        session = self.sessions[node]
        if event in ("play", "play_corrupt", "skip"):
            session.releases.append(Release(time, sequence, event != "skip"))
            session.foreign_count += event == "play_corrupt"
            if event == "play":
                session.output_ranges.append((value, value + size))
            elif event == "skip":
                session.delivered_counts[sequence] = size
        elif event == "subscribe" and (node, peer, value) not in self.tickets:
            self.tickets.add((node, peer, value))
            self.record.subscriptions.append(incident)
        elif event == "admit":
            session.admission_time = min(session.admission_time, time)
        elif event in ("evict", "rejoin"):
            self.record.evictions.append(incident)
            if event == "rejoin":
                session.waiting_notice_times.append(time)
        elif event == "leave":
            session.leave_time = time
        elif event == "grant_direct":
            session.answer_time = min(session.answer_time, time)
            session.direct_grants.append((time, peer, value))
            self.echoed_times[id(session)].append(size)
        else:
            add_message_event(session, event, incident, sequence, value)


def add_message_event(
    session: Session, event: str, incident: Incident, sequence: int, value: int
) -> None:
    time, _, peer = incident
    if event == "wait":
        session.answer_time = min(session.answer_time, time)
        session.waits.append((time, peer))
    elif event == "request_direct":
        session.direct_requests.append((time, peer, value))
    elif event == "request_repair" and value:
        session.repair_requests.setdefault(sequence, []).append((time, peer, value))
    elif event == "refusal":
        session.refusals.append(Refusal(time, time + value / 1e6, sequence or None, peer))
    elif event == "unavailable":
        session.deferrals.append(Refusal(time, time + value / 1e6, sequence, peer))
    elif event == "unsubscribe":
        session.unsubscriptions.append((time, peer, value))


def compare_figures(record: Record, report: dict[str, Any]) -> list[tuple[str, float, float, bool]]:
    """Returns (figure, recomputed value, reported value, whether they agree)."""
    entries = [entry for entry in get_delays(record) if entry[1] >= 0]
    delays = sorted(delay for _, _, delay in entries)
    due_counts = Counter(id(session) for session, _, _ in entries)
    late_counts = Counter(id(session) for session, _, delay in entries if delay > record.deadline)
    good_sessions = [s for s in record.sessions if late_counts[id(s)] * 100 <= due_counts[id(s)]]
    value, reported = 1 - late_counts.total() / len(delays), report["on_time_fraction"]
    comparisons = [("on_time_fraction", value, reported, abs(value - reported) < 0.001)]
    for key, quantile in (("p50", 0.5), ("p99", 0.99), ("p999", 0.999)):
        value = delays[math.ceil(len(delays) * quantile) - 1] * 1000
        reported = report["delay_ms"][key] or math.inf
        is_close = math.isclose(value, reported, rel_tol=0.01, abs_tol=1.01)
        comparisons.append((f"delay_ms.{key}", value, reported, is_close))
    rows = report["timeline"]
    carried_total = sum(
        s.admission_time <= row["t_s"] < s.leave_time for s in good_sessions for row in rows
    )
    value, reported = carried_total / len(rows), sum(row["carried"] for row in rows) / len(rows)
    is_close = math.isclose(value, reported, rel_tol=0.01)
    return [*comparisons, ("mean of timeline.carried", value, reported, is_close)]
