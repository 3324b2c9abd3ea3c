"""One function per rule. Each yields None for a case that holds, or a description of the breach."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import reduce
from itertools import pairwise
from operator import or_
from typing import NamedTuple

import admission_rules
import entitlement_rules
import switch_rules
import withdrawal_rules
from boundary_record import (
    STRIPE_COUNT,
    Incident,
    Record,
    Release,
    Session,
    Verdicts,
    format_sequence,
    get_role,
    get_track,
    merge_ranges,
    qualify_mask,
)

MAX_DELAY_S = 3.0
RETENTION_S = 60.0
FAILOVER_TIMEOUT_S = 3.0
DEAD_NODE_TIMEOUT_S = 5.0
ALL_STRIPES = (1 << STRIPE_COUNT) - 1
STRIPE_PATHS = {("origin", "edge"), ("edge", "fog"), ("edge", "player"), ("fog", "player")}
STRIPE_PATHS |= {("origin", "origin"), ("origin", "unknown")}  # Replication, and `fogrelay fetch`.


def describe_release(record: Record, session: Session, release: Release, detail: str) -> str:
    chunk = format_sequence(release.sequence)
    return record.describe_case(release.time, session.node, f"chunk {chunk} {detail}")


def truncate_ranges(ranges: list[tuple[int, int]], size: int) -> list[tuple[int, int]]:
    truncated = []
    for start, end in ranges:
        if size > 0:
            truncated.append((start, min(end, start + size)))
        size -= end - start
    return truncated


def check_output_bytes(record: Record) -> Verdicts:
    """The output is the played chunks' bytes, from a keyframe until the viewer left."""
    for session in record.sessions:
        played = [record.chunks.get(r.sequence) for r in session.releases if r.is_played]
        if not played and not session.output_ranges and not session.foreign_count:
            continue
        expected = merge_ranges((chunk.start, chunk.end) for chunk in played if chunk)
        actual = list(session.output_ranges)
        if record.keyframe_starts and expected:
            starts = [k for k in record.keyframe_starts if any(a <= k < b for a, b in expected)]
            start = min(starts, default=expected[-1][1])
            expected = [(max(first, start), end) for first, end in expected if end > start]
            # A signal cuts the output and the events at different points of the last two chunks.
            sizes = [sum(end - first for first, end in ranges) for ranges in (actual, expected)]
            if max(sizes) - min(sizes) <= 2 * max(c.end - c.start for c in played if c):
                actual, expected = (truncate_ranges(r, min(sizes)) for r in (actual, expected))
        is_identical = actual == expected and all(played) and not session.foreign_count
        detail = f"{session.foreign_count} foreign; output {actual[:4]}, expected {expected[:4]}"
        yield (
            None if is_identical else record.describe_case(session.join_time, session.node, detail)
        )


def check_sequence_order(record: Record) -> Verdicts:
    for session in record.sessions:
        plays = [release for release in session.releases if release.is_played]
        for previous, release in pairwise(sorted(plays, key=lambda r: get_track(r.sequence))):
            is_ordered = release.sequence > previous.sequence
            yield None if is_ordered else describe_release(record, session, release, "is late")


def check_input_order(record: Record) -> Verdicts:
    for (_, previous), (sequence, chunk) in pairwise(sorted(record.chunks.items())):
        detail = f"chunk {format_sequence(sequence)} repeats input"
        yield None if chunk.start >= previous.end else record.describe_case(chunk.t0, "", detail)


def check_publication(record: Record) -> Verdicts:
    """All input is published, except while its track is stopped, or within FAILOVER_TIMEOUT_S of
    an origin's failure. Unpublished input is due to nobody, so no other rule misses it."""
    failovers = [
        (fault.start - record.deadline, fault.start + FAILOVER_TIMEOUT_S)
        for fault in record.faults
        if get_role(fault.node) == "origin"
    ]
    end_time = max((s.leave_time for s in record.sessions if s.leave_time < math.inf), default=0)
    due_chunks = DueChunks(record)
    for track, sequences in due_chunks.sequences.items():
        outages = entitlement_rules.find_track_outages(record, track)
        periods = failovers + [(a - record.deadline, b + FAILOVER_TIMEOUT_S) for a, b in outages]
        gaps, last_t0 = due_chunks.input_gaps[track], due_chunks.get_t0(sequences[-1])
        for start, end in gaps + [(last_t0, end_time)] * (last_t0 < end_time - record.deadline):
            detail = f"track {track} is not published for {end - start:.2f} s"
            is_permitted = any(first <= start and end <= last for first, last in periods)
            yield None if is_permitted else record.describe_case(start, "origins", detail)


class DueChunks:
    """Finds the chunks that are due to a player, by bisection on t0."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.sequences: dict[int, list[int]] = defaultdict(list)  # By track, in ascending order.
        self.input_gaps: dict[int, list[tuple[float, float]]] = defaultdict(list)  # As t0.
        for sequence, chunk in sorted(record.chunks.items()):
            sequences = self.sequences[get_track(sequence)]
            if sequences and chunk.start > (previous := record.chunks[sequences[-1]]).end:
                self.input_gaps[get_track(sequence)].append((previous.t0, chunk.t0))
            sequences.append(sequence)

    def get_t0(self, sequence: int) -> float:
        return self.record.chunks[sequence].t0

    def find_first_index(self, segment: switch_rules.Segment, start_time: float) -> int:
        """Of the first due chunk of a player that starts the track of `segment` at `start_time`."""
        latest_start_time = start_time + self.record.keyframe_interval
        # The keyframe may have been in input that no origin published.
        for gap_start, gap_end in self.input_gaps[segment.track]:
            if gap_end > start_time and gap_start <= latest_start_time:
                latest_start_time = gap_end + self.record.keyframe_interval
        sequences = self.sequences[segment.track]
        index = max(0, bisect.bisect(sequences, latest_start_time, key=self.get_t0) - 1)
        return min(
            [index] + [bisect.bisect_left(sequences, r.sequence) for r in segment.releases[:1]]
        )

    def get_sequences(self, session: Session) -> list[int]:
        """The chunks from the player's first one whose deadline passed before the viewer left. A
        track is due up to the next track's first chunk."""
        due_sequences: list[int] = []
        end_time = session.leave_time - self.record.deadline
        for index, segment in reversed(list(enumerate(switch_rules.split_session(session)))):
            sequences = self.sequences[segment.track]
            first = self.find_first_index(
                segment, segment.time if index else session.admission_time
            )
            end = bisect.bisect_left(sequences, end_time, key=self.get_t0)
            due_sequences[:0] = sequences[first:end]
            end_time = min([end_time, *map(self.get_t0, sequences[first : first + 1])])
        return due_sequences


def get_delays(record: Record) -> Iterator[tuple[Session, float, float]]:
    """Yields (session, t0, delay) for each due chunk that is no catch-up chunk."""
    due_chunks = DueChunks(record)
    for session in record.sessions:
        if session.admission_time == math.inf:
            continue
        has_expired = any(admission_rules.find_expirations(record, session))
        play_times = {r.sequence: r.time for r in session.releases if r.is_played}
        for sequence in sorted({*due_chunks.get_sequences(session), *play_times}):
            chunk = record.chunks.get(sequence)
            if chunk is None or chunk.t0 < session.admission_time:
                continue
            if has_expired and admission_rules.is_waiting(record, session, chunk.t0):
                continue
            is_lost = chunk.t0 + MAX_DELAY_S < session.leave_time
            play_time = play_times.get(sequence, math.inf if is_lost else session.leave_time)
            yield session, chunk.t0, play_time - chunk.t0


def check_timeliness(record: Record) -> Verdicts:
    """Leaves out planned shortages, and the chunks of a player while the run freezes it."""
    due_counts: Counter[int] = Counter()
    late_counts: Counter[int] = Counter()
    for session, t0, delay in get_delays(record):
        if any(start <= t0 <= end for start, end in record.shortages):
            continue
        if delay <= MAX_DELAY_S or not record.is_failed(session.node, t0, t0 + record.deadline):
            due_counts[int(t0 - record.start_time)] += 1
            late_counts[int(t0 - record.start_time)] += delay > MAX_DELAY_S
    end = max(due_counts, default=0) + 1
    for seconds in [range(end), *(range(start, start + 5) for start in range(end - 4))]:
        due, late = (sum(counts[s] for s in seconds) for counts in (due_counts, late_counts))
        detail = f"t0 {seconds.start} to {seconds.stop} s: {late} of {due} chunks over 3 s"
        yield None if late * 100 <= due else detail


def check_pictures(record: Record) -> Verdicts:
    """A browser presents a picture while it plays MAX_DELAY_S of consecutive chunks."""
    for session in (session for session in record.sessions if session.is_browser):
        releases = [release for release in session.releases if release.sequence in record.chunks]
        first = None
        for previous, release in pairwise(releases):
            if first is None or not previous.is_played or release.sequence != previous.sequence + 1:
                first = release
            media_duration = record.chunks[release.sequence].t0 - record.chunks[first.sequence].t0
            if min(media_duration, previous.time - first.time) >= MAX_DELAY_S:
                count = withdrawal_rules.count_times(
                    session.picture_times, first.time, release.time
                )
                yield (
                    None if count else record.describe_case(first.time, session.node, "no picture")
                )
                first = release


def get_skips(record: Record) -> Iterator[tuple[Session, Release, float]]:
    for session in record.sessions:
        for release in session.releases:
            if not release.is_played and release.sequence in record.chunks:
                yield session, release, record.chunks[release.sequence].t0


def check_skip_time(record: Record) -> Verdicts:
    for session, skip, t0 in get_skips(record):
        advance = t0 + record.deadline - skip.time
        detail = f"is skipped {advance * 1000:.0f} ms before its deadline"
        yield (
            describe_release(record, session, skip, detail) if advance > session.path_rtt else None
        )


class SkipCase(NamedTuple):
    """A skip whose chunk the player could request."""

    session: Session
    skip: Release
    working_edges: set[str]
    asked_masks: dict[str, int]  # By edge: the stripes requested by the deadline.
    refusing_edges: set[str]

    def count_stripes(self, mask: int) -> int:
        return mask.bit_count() + self.session.delivered_counts.get(self.skip.sequence, 0)


def get_asked_masks(session: Session, sequence: int, t0: float, end: float) -> dict[str, int]:
    earlier_masks = {edge: mask for time, edge, mask in session.direct_requests if time <= t0}
    requests = [(t0, edge, mask) for edge, mask in earlier_masks.items()]
    requests += [request for request in session.direct_requests if request[0] > t0]
    requests += session.repair_requests.get(sequence, [])
    masks: dict[str, int] = defaultdict(int)
    for time, edge, mask in requests:
        if time <= end:
            masks[edge] |= mask & qualify_mask(get_track(sequence), ALL_STRIPES)
    return {edge: mask for edge, mask in masks.items() if mask}


def find_skip_cases(record: Record) -> Iterator[SkipCase]:
    edges = [node for node in record.caps if get_role(node) == "edge"]
    for session, skip, t0 in get_skips(record):
        if not session.is_traced:
            continue
        deadline = t0 + record.deadline
        working_edges = {edge for edge in edges if not record.is_failed(edge, t0, deadline)}
        known_time = max(record.receive_times.get(skip.sequence, t0), session.admission_time)
        if record.is_failed(session.node, t0, deadline) or not working_edges:
            continue
        request_time = deadline - 2 * session.path_rtt
        if known_time > request_time or admission_rules.is_expired(record, session, request_time):
            continue
        refusals = [r for r in session.refusals if r.sequence in (None, skip.sequence)]
        refusals += [
            r
            for r in session.deferrals
            if get_track(r.sequence or 0) == get_track(skip.sequence)
            and (r.sequence or 0) < skip.sequence
            and r.start <= known_time + session.path_rtt
        ]
        refusing = {r.edge for r in refusals if r.start <= deadline <= r.end + session.path_rtt}
        masks = get_asked_masks(session, skip.sequence, t0, deadline)
        yield SkipCase(session, skip, working_edges, masks, refusing)


def check_edges_asked(record: Record) -> Verdicts:
    """Two edges were asked for all that the chunk lacks, or refused. One suffices if it served the
    request, or if no other works."""
    for case in find_skip_cases(record):
        asked = {e for e, m in case.asked_masks.items() if case.count_stripes(m) >= STRIPE_COUNT}
        edges = asked | case.refusing_edges
        is_served = bool(asked) and case.count_stripes(0) >= STRIPE_COUNT
        is_justified = is_served or len(edges) > 1 or case.working_edges <= edges
        detail = f"is skipped; asked {sorted(asked)}, refused by {sorted(case.refusing_edges)}"
        yield None if is_justified else describe_release(record, case.session, case.skip, detail)


def check_stripes_asked(record: Record) -> Verdicts:
    """Without a refusal, the stripes that were delivered or requested suffice for the chunk."""
    for case in find_skip_cases(record):
        count = case.count_stripes(reduce(or_, case.asked_masks.values(), 0))
        detail = f"is skipped with {count} stripes delivered or requested"
        is_sufficient = bool(case.refusing_edges) or count >= STRIPE_COUNT
        yield None if is_sufficient else describe_release(record, case.session, case.skip, detail)


def check_skip_log(record: Record) -> Verdicts:
    """Due minus played equals the logged skips. A player has 1 s to log the last ones."""
    due_chunks = DueChunks(record)
    for session in record.sessions:
        if session.admission_time == math.inf:
            continue
        released = {release.sequence for release in session.releases}
        if len(released) < len(session.releases):
            yield record.describe_case(session.join_time, session.node, "logs a chunk twice")
        last = max(((record.chunks[s].t0, s) for s in released if s in record.chunks), default=())
        end_time = session.leave_time - record.deadline - 1
        is_impaired = record.is_failed(session.node, end_time, session.leave_time)
        for sequence in due_chunks.get_sequences(session):
            t0 = record.chunks[sequence].t0
            if sequence in released:
                yield None
            elif (t0, sequence) < last or (t0 < end_time and not is_impaired):
                detail = f"chunk {format_sequence(sequence)} is neither played nor logged"
                yield record.describe_case(t0, session.node, detail)
        for release in session.releases:
            if not release.is_played and release.sequence not in record.chunks:
                yield describe_release(record, session, release, "is skipped, but never existed")


def check_retention(record: Record) -> Verdicts:
    receive_times = dict(record.receive_times)
    for release in (r for session in record.sessions for r in session.releases if r.is_played):
        known_time = receive_times.get(release.sequence, math.inf)
        receive_times[release.sequence] = min(release.time, known_time)
    for audit in record.audits:
        loss_times = [time for time in record.disk_loss_times if time <= audit.end]
        start_time = max([audit.end - RETENTION_S, *loss_times])
        for sequence, receive_time in receive_times.items():
            t0 = record.chunks[sequence].t0 if sequence in record.chunks else receive_time
            if (
                get_track(sequence) == audit.track
                and t0 > start_time
                and receive_time < audit.start
            ):
                detail = f"chunk {format_sequence(sequence)} is missing"
                description = record.describe_case(audit.start, audit.origin, detail)
                yield None if sequence in audit.ranges else description


def check_fetched_bytes(record: Record) -> Verdicts:
    for audit in record.audits:
        for sequence, positions in audit.ranges.items():
            chunk = record.chunks.get(sequence)
            is_identical = chunk is not None and positions == (chunk.start, chunk.end)
            detail = f"chunk {format_sequence(sequence)} has other bytes"
            yield None if is_identical else record.describe_case(audit.start, audit.origin, detail)


def check_liveness(record: Record, incidents: list[Incident]) -> Verdicts:
    outages = defaultdict(list)
    for fault in record.faults:
        if fault.is_total:
            outages[fault.node].append((fault.start + DEAD_NODE_TIMEOUT_S, fault.end))
    for time, node, fog in incidents:
        is_dead = fog not in record.caps or any(a < time < b for a, b in outages[fog])
        yield record.describe_case(time, node, f"uses dead {fog}") if is_dead else None


def check_grants(record: Record) -> Verdicts:
    return check_liveness(record, record.grants)


def check_subscriptions(record: Record) -> Verdicts:
    return check_liveness(record, record.subscriptions)


def check_hops(record: Record) -> Verdicts:
    for (sender, receiver, is_stripe), count in record.packet_counts.items():
        is_between_homes = sender == receiver and sender in ("fog", "player")
        if is_between_homes or (is_stripe and (sender, receiver) not in STRIPE_PATHS):
            yield f"{count} packets from {sender} to {receiver}"
        elif is_stripe:
            yield from (None for _ in range(count))


def check_rate_caps(record: Record) -> Verdicts:
    for node, cap in record.caps.items():
        if not (sends := record.sends[node]).times:
            continue
        first = size = peak_size = 0
        peak_time = 0.0
        for time, packet_size in zip(sends.times, sends.sizes, strict=True):
            size += packet_size
            while sends.times[first] <= time - 1:
                size -= sends.sizes[first]
                first += 1
            if size > peak_size:
                peak_size, peak_time = size, time
        detail = f"sends {peak_size / cap:.4f} times its cap in 1 s"
        yield None if peak_size <= 1.01 * cap else record.describe_case(peak_time, node, detail)


Rule = Callable[[Record], Verdicts]
RuleTable = list[tuple[str, str, Rule]]  # The promise, a title and the rule.
SINGLE_TRACK_RULES: RuleTable = [("integrity", "output is the origin's bytes", check_output_bytes)]
LADDER_RULES: RuleTable = [
    ("integrity", "output is whole played frames", switch_rules.check_output_frames),
    ("integrity", "played frames are output", switch_rules.check_played_frames),
    ("order", "switches are at keyframes", switch_rules.check_switch_points),
    ("order", "no frame is output twice", switch_rules.check_frame_order),
    ("order", "no moment is in two tracks", switch_rules.check_switch_overlaps),
    ("timeliness", "a failover loses at most 3 s", check_publication),
    ("skip", "players leave a stopped track", switch_rules.check_track_outages),
    ("admission", "lowered only for a cause", entitlement_rules.check_lowerings),
    ("admission", "lowered players go first", entitlement_rules.check_overtaking_joins),
    ("admission", "lowered players are restored", entitlement_rules.check_restorations),
    ("admission", "the viewer's ceiling holds", entitlement_rules.check_ceilings),
]
BROWSER_RULES: RuleTable = [("timeliness", "browsers present pictures", check_pictures)]
COMMON_RULES: RuleTable = [
    ("order", "sequence numbers increase", check_sequence_order),
    ("order", "no input is published twice", check_input_order),
    ("timeliness", "99% within 3 s, each window", check_timeliness),
    ("skip", "not before the deadline", check_skip_time),
    ("skip", "edges were asked", check_edges_asked),
    ("skip", "20 stripes were requested", check_stripes_asked),
    ("skip", "due = played + logged", check_skip_log),
    ("durability", "last 60 s can be fetched", check_retention),
    ("durability", "one content per number", check_fetched_bytes),
    ("dead_assignment", "no scheduler names the node", check_grants),
    ("dead_assignment", "no player subscribes", check_subscriptions),
    ("admission", "joins are answered", admission_rules.check_join_answers),
    ("admission", "no session ends within grace", admission_rules.check_evictions),
    ("admission", "players resume within grace", admission_rules.check_resumptions),
    ("admission", "waiting players say so", admission_rules.check_waiting_notices),
    ("admission", "returning players go first", admission_rules.check_queue_order),
    ("admission", "no direct stripe is revoked", withdrawal_rules.check_direct_grants),
    ("admission", "granted stripes are sent", withdrawal_rules.check_direct_pushes),
    ("admission", "no fog stripe is revoked", withdrawal_rules.check_subscription_ends),
    ("admission", "needed fog stripes are sent", withdrawal_rules.check_fog_pushes),
    ("admission", "no join after a withdrawal", withdrawal_rules.check_withdrawn_capacity),
    ("admission", "none during overload", admission_rules.check_overload_admissions),
    ("hop_count", "at most two hops", check_hops),
    ("rate_cap", "upload within the cap", check_rate_caps),
]


def select_rules(record: Record) -> RuleTable:
    rules = (LADDER_RULES if record.track_rates else SINGLE_TRACK_RULES) + COMMON_RULES
    return rules + (BROWSER_RULES if any(s.is_browser for s in record.sessions) else [])
