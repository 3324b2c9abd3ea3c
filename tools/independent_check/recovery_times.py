"""What each fault of a run on separate machines cost the viewers, up to the next fault."""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from boundary_record import Record, get_role, get_track
from entitlement_rules import find_lowerings
from host_faults import HostFault
from host_layout import Layout
from host_records import exceeds_reserve, get_faulty_nodes
from promise_rules import MAX_DELAY_S, get_delays

COLUMNS = {
    "Start, s": "",
    "Fault": "* marks one beyond the reserve, during which `timeliness` is not required",
    "Playing": "admitted players at its start",
    "Waiting": "",
    "Skipping": "players with a chunk that missed its deadline",
    "Over 3 s, %": "of the chunks in the worst 5 s, with no exception; `timeliness` allows 1",
    "Longest gap, s": "of one player, with the input that no origin published",
    "Lowered": "players that moved below their admitted rendition",
    "Playback, s": "from its start to the end of the last gap",
    "Rendition, s": "from its start until the last lowered player was restored, or left",
}


def find_gaps(record: Record) -> Iterator[tuple[float, float]]:
    """The ranges of t0 between two played chunks of a player that are not contiguous."""
    for session in record.sessions:
        plays = (
            r.sequence for r in session.releases if r.is_played and r.sequence in record.chunks
        )
        for previous_sequence, sequence in pairwise(plays):
            previous, chunk = record.chunks[previous_sequence], record.chunks[sequence]
            if previous.end != chunk.start:
                end_frame = record.get_frames(get_track(previous_sequence), *previous[1:]).stop
                if record.get_frames(get_track(sequence), *chunk[1:]).start > end_frame:
                    yield previous.t0, chunk.t0


def describe_fault(layout: Layout, record: Record, fault: HostFault) -> str:
    nodes = {f.node for f in record.faults} & set(get_faulty_nodes(layout, fault))
    target = " and ".join(sorted(nodes)) or f"track {fault.value:g}"
    if fault.host in layout.fog_counts:
        target = f"{len(nodes)} fog nodes"
    elif "player" in map(get_role, nodes):
        target = "browsers" if fault.host in layout.browser_counts else "players"
    mark = " *" if exceeds_reserve(layout, record, fault) else ""
    return f"{fault.kind}, {target}, {fault.end - fault.start:.1f} s{mark}"


def format_recovery_table(layout: Layout, record: Record, faults: list[HostFault]) -> list[str]:
    """Markdown, followed by the meaning of the columns."""
    delays = list(get_delays(record))
    misses = [(t0, session.node) for session, t0, delay in delays if delay > record.deadline]
    due_counts = Counter(int(t0) for _, t0, _ in delays)
    late_counts = Counter(int(t0) for _, t0, delay in delays if delay > MAX_DELAY_S)
    late_percentages = {
        first: 100
        * sum(late_counts[first + i] for i in range(5))
        / sum(due_counts[first + i] for i in range(5))
        for first in late_counts
    }
    gaps, lowerings = list(find_gaps(record)), list(find_lowerings(record))
    periods = [(record.start_time, "none")]
    periods += [(fault.start, describe_fault(layout, record, fault)) for fault in faults]
    rows: list[list[object]] = [list(COLUMNS), ["---"] * len(COLUMNS)]
    for (start, title), (end, _) in pairwise([*periods, (math.inf, "")]):
        first_t0, last_t0 = start - record.deadline, end - record.deadline
        present = [s for s in record.sessions if s.join_time <= start < s.leave_time]
        admitted_count = sum(session.admission_time <= start for session in present)
        own_gaps = [gap for gap in gaps if first_t0 <= gap[0] < last_t0]
        own_lowerings = [lowering for lowering in lowerings if start <= lowering.start < end]
        rows.append(
            [
                round(start - record.start_time),
                title,
                admitted_count,
                len(present) - admitted_count,
                len({node for t0, node in misses if first_t0 <= t0 < last_t0}),
                round(
                    max(
                        (p for t0, p in late_percentages.items() if first_t0 <= t0 < last_t0),
                        default=0.0,
                    ),
                    1,
                ),
                round(max((last - first for first, last in own_gaps), default=0), 1),
                len({lowering.session.node for lowering in own_lowerings}),
                round(max((last - start for _, last in own_gaps), default=0), 1),
                round(max((lowering.end - start for lowering in own_lowerings), default=0), 1),
            ]
        )
    legend = [f"{title}: {meaning}." for title, meaning in COLUMNS.items() if meaning]
    return [f"| {' | '.join(map(str, row))} |" for row in rows] + ["", *legend, ""]
