"""Joins the record directories of all hosts into one Record."""

import bisect
import math
import pickle
from pathlib import Path

from boundary_record import Fault, Record, Session, Slowdown, TrackOutage, get_role
from host_clock import Clock, fit_clock
from host_faults import HostFault, read_faults
from host_layout import EDGE_PORT, ORIGIN_PORT, SCHEDULER_PORT, Layout
from live_run import complete_record
from packet_capture import Packet, read_packets
from wire_decoder import WireDecoder

PATH_RTT_S = 0.02  # Of a local network, with the scheduling of the two processes.
FOG_LOSS_RESERVE = 0.05
RECOVERY_TIMEOUT_S = 10  # As for liveness in docs/promises.md.


def convert_session_times(session: Session, clock: Clock) -> None:
    session.join_time, session.leave_time = clock(session.join_time), clock(session.leave_time)
    session.releases = [release._replace(time=clock(release.time)) for release in session.releases]
    session.rendition_changes = [c._replace(time=clock(c.time)) for c in session.rendition_changes]
    session.waiting_notice_times = list(map(clock, session.waiting_notice_times))
    session.picture_times = list(map(clock, session.picture_times))


def get_faulty_nodes(layout: Layout, fault: HostFault) -> list[str]:
    return [node for node in layout.get_nodes(fault.host) if fault.role in ("", get_role(node))]


def exceeds_reserve(layout: Layout, record: Record, fault: HostFault) -> bool:
    """True if `fault` takes the capacity of more fog nodes than the reserve covers, for longer than
    the backlog budget."""
    fog_count = sum(get_role(node) == "fog" for node in get_faulty_nodes(layout, fault))
    is_long = fault.kind != "delay" and fault.end - fault.start > record.deadline / 2
    return is_long and fog_count > FOG_LOSS_RESERVE * layout.get_config().fog_count


def remove_lost_admission(session: Session, partition: HostFault) -> None:
    """The capture is at the sender, so it has the grants that `partition` kept from a player."""
    is_affected = partition.start <= session.admission_time <= partition.end
    if is_affected and not any(c.time <= partition.end for c in session.rendition_changes):
        session.direct_grants = [g for g in session.direct_grants if g[0] > partition.end]
        session.admission_time = min((g[0] for g in session.direct_grants), default=math.inf)


def end_lost_subscriptions(record: Record) -> None:
    """A subscription ends with the process that accepted it. A restarted node has the same port, so
    the player's probes for that subscription look like renewals."""
    for fault in (fault for fault in record.faults if fault.is_kill):
        for _, source, times, _ in record.renewals:
            if source.server == fault.node and times[0] < fault.end:
                del times[bisect.bisect(times, fault.end) :]


def add_fault(layout: Layout, record: Record, fault: HostFault) -> None:
    kind, _, start, end, _, value = fault
    if kind == "stopped_track":
        record.track_outages.append(TrackOutage(int(value), start, end))
    is_total = kind not in ("delay", "cpu_quota")
    for node in get_faulty_nodes(layout, fault):
        record.faults.append(Fault(node, start, end, is_total, kind == "power_loss"))
        if kind == "cpu_quota":  # The capacity that is left is unknown, so the node may shed.
            record.slowdowns.append(Slowdown(node, start, end, 0))
    if exceeds_reserve(layout, record, fault):
        record.shortages.append((start - record.deadline / 2, end + RECOVERY_TIMEOUT_S))


def merge_records(layout: Layout, directory: Path) -> tuple[Record, list[HostFault]]:
    """`directory` has each host's record under its address. Its own faults.jsonl lists the faults
    that were injected from outside, by the encoder's clock."""
    record: Record = pickle.loads((directory / layout.encoder_host / "audits.pickle").read_bytes())
    faults = [fault for path in directory.glob("faults.jsonl") for fault in read_faults(path)]
    packets: list[Packet] = []
    for host in layout.get_hosts():
        if host in layout.origin_hosts and not (directory / host).exists():
            continue  # It was destroyed.
        clock = fit_clock(directory / host / "clock.log")
        for path in directory.glob(f"{host}/faults.jsonl"):
            faults += [
                f._replace(start=clock(f.start), end=clock(f.end)) for f in read_faults(path)
            ]
        for path in directory.glob(f"{host}/packets-*.bin"):
            packets += ((clock(time), packet) for time, packet in read_packets(path))
        if host in layout.player_counts | layout.browser_counts:
            players = pickle.loads((directory / host / "players.pickle").read_bytes())
            for session, page_packets in players:
                convert_session_times(session, clock)
                session.path_rtt = PATH_RTT_S
                record.sessions.append(session)
                packets += ((clock(time), packet) for time, packet in page_packets)
    for fault in faults:
        add_fault(layout, record, fault)
    players = {session.node for session in record.sessions}
    record.faults = [f for f in record.faults if get_role(f.node) != "player" or f.node in players]
    key_log_path = directory / "channel_keys.log"
    key_log_path.write_text("".join(p.read_text() for p in directory.glob("*/channel_keys.log")))
    nodes: dict[int | tuple[str, int], str] = {ORIGIN_PORT: "origin-0"}
    nodes |= {port: node for node, port in layout.get_ports().items()}
    for host in layout.site_hosts:
        nodes[host, EDGE_PORT], nodes[host, SCHEDULER_PORT] = layout.get_nodes(host)
    decoder = WireDecoder(record, key_log_path, nodes)
    decoder.decode_packets(packets, {})
    for partition in (fault for fault in faults if fault.kind == "partition"):
        for node in players.intersection(get_faulty_nodes(layout, partition)):
            remove_lost_admission(decoder.sessions[node], partition)
    end_lost_subscriptions(record)
    complete_record(record, decoder)
    return record, sorted(faults, key=lambda fault: fault.start)
