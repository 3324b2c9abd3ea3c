"""The rules on stripes that a server takes from an admitted player, with their exceptions."""

import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from operator import itemgetter
from statistics import fmean
from typing import NamedTuple

from admission_rules import SILENCE_TIMEOUT_S, find_session
from boundary_record import (
    STRIPE_COUNT,
    Record,
    Session,
    Source,
    SubscriptionEnd,
    Verdicts,
    get_role,
    get_track,
)

MAX_CHUNK_INTERVAL_S = 0.3
REPLACEMENT_TIMEOUT_S = 1.0
SOCKET_DRAIN_S = 0.1
WIRE_OVERHEAD_RATIO = 1.04
# A server may withdraw stripes only above this fraction of its true capacity.
MAX_INTACT_UTILIZATION = 0.9
MAX_SHRUNK_UTILIZATIONS = {"edge": 0.85, "fog": 0.75}


class Withdrawal(NamedTuple):
    """After `server` stopped at `time`, other sources sent `remaining_count` distinct stripes."""

    session: Session
    server: str
    notice_time: float
    time: float
    remaining_count: int


def count_times(times: Sequence[float], start: float, end: float) -> int:
    return bisect.bisect(times, end) - bisect.bisect(times, start)


def count_pushes(record: Record, player: str, source: Source, start: float, end: float) -> int:
    return count_times(record.push_times[player].get(source, ()), start, end)


def count_stripes(record: Record, session: Session, time: float, excluded: set[Source]) -> int:
    """The distinct stripes that sources outside `excluded` are sending to the player at `time`."""
    period = time - MAX_CHUNK_INTERVAL_S, time + MAX_CHUNK_INTERVAL_S / 2 + session.path_rtt
    sources = record.push_times[session.node].keys() - excluded
    return len({s.stripe_index for s in sources if count_pushes(record, session.node, s, *period)})


def count_max_stripes(
    record: Record, session: Session, start: float, end: float, excluded: set[Source]
) -> int:
    """The maximum of count_stripes from `start` to the first chunk at or after `end`."""
    times = sorted(chunk.t0 for chunk in record.chunks.values() if chunk.t0 > start)
    times = [start, *times[: bisect.bisect_left(times, end) + 1]]
    return max(count_stripes(record, session, time, excluded) for time in times)


def measure_load(record: Record, server: str, time: float) -> float:
    """Bytes per second over the playout deadline before `time`: each stripe that `server` pushed,
    at the stream's peak rate, and its other packets."""
    start, sends = time - record.deadline, record.sends[server]
    push_counts = [
        count_times(times, start, time)
        for sources in record.push_times.values()
        for source, times in sources.items()
        if source.server == server
    ]
    sizes = sends.sizes[bisect.bisect(sends.times, start) : bisect.bisect(sends.times, time)]
    other_size = max(0, len(sizes) - sum(push_counts)) * fmean(sizes or [0])
    stripe_rate = record.peak_rate * WIRE_OVERHEAD_RATIO / STRIPE_COUNT
    return sum(count > 0 for count in push_counts) * stripe_rate + other_size / record.deadline


def may_shed(record: Record, server: str, notice_time: float, time: float) -> bool:
    """True if a fault applied within the playout deadline before `time`, and the load of `server`
    did not fit at `notice_time`."""
    if server not in record.caps:
        return False
    start = time - record.deadline
    capacity = record.get_capacity(server, start, time)
    if capacity < 0.999 * record.caps[server]:  # The two caps are rounded separately.
        max_utilization = MAX_SHRUNK_UTILIZATIONS[get_role(server)]
    elif any(first <= time and start <= last for first, last in record.excess_rate_periods):
        max_utilization = MAX_INTACT_UTILIZATION
    else:
        return False
    return measure_load(record, server, notice_time) > max_utilization * capacity


def judge_withdrawals(record: Record, withdrawals: Iterable[Withdrawal | None]) -> Verdicts:
    """An item of None is a case in which nothing was withdrawn."""
    for withdrawal in withdrawals:
        if withdrawal is None or withdrawal.remaining_count >= STRIPE_COUNT:
            yield None
            continue
        session, server, notice_time, time, count = withdrawal
        breach = record.describe_case(time, server, f"leaves {session.node} {count} stripes")
        yield None if may_shed(record, server, notice_time, time) else breach


def find_held_stripes(
    record: Record, session: Session
) -> Iterator[tuple[str, float, float, int, int]]:
    """For consecutive statuses of one edge, yields the edge, their times, the stripes that the
    first granted and that the player requested throughout, and the second's grant."""
    for edge in {edge for _, edge, _ in session.direct_grants if session.is_traced}:
        grants = [(time, mask) for time, peer, mask in session.direct_grants if peer == edge]
        requests = [(time, mask) for time, peer, mask in session.direct_requests if peer == edge]
        times = [time for time, _ in requests]
        pauses = [(f.start, f.end) for f in record.faults if f.node == edge and not f.is_kill]
        for (start, held_mask), (end, mask) in pairwise(grants):
            # An edge that resumes first answers the requests that waited in its socket.
            request_time = min([start, *(a for a, b in pauses if 0 <= start - b < SOCKET_DRAIN_S)])
            first = max(0, bisect.bisect(times, request_time - session.path_rtt) - 1)
            for _, requested_mask in requests[first : bisect.bisect_left(times, end)]:
                held_mask &= requested_mask
            if (
                held_mask
                and end - start < SILENCE_TIMEOUT_S
                and not record.is_failed(edge, start, end)
            ):
                yield edge, start, end, held_mask, mask


def get_direct_sources(edge: str, mask: int) -> set[Source]:
    bits = (bit for bit in range(mask.bit_length()) if mask >> bit & 1)
    return {Source(edge, *divmod(bit, STRIPE_COUNT)) for bit in bits}


def find_direct_withdrawals(record: Record) -> Iterator[Withdrawal | None]:
    for session in record.sessions:
        for edge, _, time, held_mask, mask in find_held_stripes(record, session):
            if sources := get_direct_sources(edge, held_mask & ~mask):
                count = count_stripes(record, session, time, sources)
                yield Withdrawal(session, edge, time, time, count)
            else:
                yield None


def check_direct_grants(record: Record) -> Verdicts:
    return judge_withdrawals(record, find_direct_withdrawals(record))


def check_direct_pushes(record: Record) -> Verdicts:
    """An edge has half the deadline to send a granted stripe of a new chunk."""
    receive_times = defaultdict(list)  # By track.
    for sequence, time in sorted(record.receive_times.items(), key=itemgetter(1)):
        receive_times[get_track(sequence)].append(time)
    for session in record.sessions:
        for edge, start, end, held_mask, mask in find_held_stripes(record, session):
            track = (held_mask.bit_length() - 1) // STRIPE_COUNT
            if count_times(receive_times[track], start, end - record.deadline / 2) <= 0:
                continue
            sources = get_direct_sources(edge, held_mask & mask)
            is_sent = all(count_pushes(record, session.node, s, start, end) for s in sources)
            detail = f"does not send what it has granted to {session.node}"
            is_permitted = is_sent or may_shed(record, edge, end, end)
            yield None if is_permitted else record.describe_case(start, edge, detail)


def find_ending_sources(record: Record, player: str, time: float) -> set[Source]:
    """The sources of `player` whose end a fog node announced shortly before `time`."""
    keys = {
        (end.fog, end.session_id)
        for end in record.subscription_ends
        if end.player == player and time - SILENCE_TIMEOUT_S < end.time <= time
    }
    return {source for source in record.push_times[player] if source[:2] in keys}


def follow_subscription_end(record: Record, end: SubscriptionEnd) -> Iterator[Withdrawal]:
    """A player that leaves a node after its notice has REPLACEMENT_TIMEOUT_S to replace it."""
    if (session := find_session(record, end.player, end.time)) is None or not session.is_traced:
        return
    key = end.fog, end.session_id
    leave_times = [t for t, *other in session.unsubscriptions if tuple(other) == key]
    leave_time = min([session.leave_time, *(t for t in leave_times if t >= end.time)])
    for source, times in record.push_times[end.player].items():
        index = bisect.bisect(times, leave_time)
        if source[:2] != key or index == 0:
            continue
        stop_time = max(end.time, times[index - 1])
        if stop_time + MAX_CHUNK_INTERVAL_S < leave_time:
            count = count_stripes(record, session, stop_time, {source})
            yield Withdrawal(session, end.fog, end.time, stop_time, count)
        elif (due_time := leave_time + REPLACEMENT_TIMEOUT_S) < session.leave_time:
            excluded = find_ending_sources(record, end.player, leave_time) | {source}
            count = count_max_stripes(record, session, leave_time, due_time, excluded)
            yield Withdrawal(session, end.fog, end.time, end.time, count)


def find_fog_withdrawals(record: Record) -> Iterator[Withdrawal]:
    for end in record.subscription_ends:
        yield from follow_subscription_end(record, end)


def check_subscription_ends(record: Record) -> Verdicts:
    yield from (None for _ in record.subscriptions)
    yield from judge_withdrawals(record, find_fog_withdrawals(record))


def check_fog_pushes(record: Record) -> Verdicts:
    """A fog node with renewals and a feed sends the stripe within the playout deadline."""
    for player, source, times, track in record.renewals:
        fog = source.server
        feed_times = record.feed_times.get((fog, track, source.stripe_index), [])
        for start in times:
            index = bisect.bisect(times, start + record.deadline)
            if index == len(times) or (end := times[index]) - start >= SILENCE_TIMEOUT_S:
                continue
            has_feed = count_times(feed_times, start, end - record.deadline) > 0
            if has_feed and not any(record.is_failed(node, start, end) for node in (fog, player)):
                breach = record.describe_case(start, fog, f"sends nothing to {player}")
                yield None if count_pushes(record, player, source, start, end) else breach


def find_join_times(record: Record, server: str, start: float) -> Iterator[float]:
    """When `server` accepted each player that was admitted after `start`. The edges have one
    playout deadline to learn of a fog node's withdrawal."""
    for session in record.sessions:
        if get_role(server) == "edge":
            first_grants = session.direct_grants[:1]
            yield from (
                t for t, e, _ in first_grants if e == server and t > start + session.path_rtt
            )
        elif session.admission_time > start + record.deadline:
            for source, times in record.push_times[session.node].items():
                index = bisect.bisect(times, session.admission_time)
                if source.server == server:
                    yield from times[index : index + 1]


def check_withdrawn_capacity(record: Record) -> Verdicts:
    """A server takes no join while a player lacks the stripes that it withdrew."""
    withdrawals = [*filter(None, find_direct_withdrawals(record)), *find_fog_withdrawals(record)]
    for session, server, _, time, count in withdrawals:
        if count >= STRIPE_COUNT:
            continue
        join_time = min(find_join_times(record, server, time), default=session.leave_time)
        # The withdrawn source may still be sending for one playout deadline.
        start, end = time + record.deadline, join_time + record.deadline
        is_permitted = (
            end >= session.leave_time
            or record.is_failed(session.node, time, end)
            or count_max_stripes(
                record, session, start, end, find_ending_sources(record, session.node, time)
            )
            >= STRIPE_COUNT
        )
        detail = f"takes a join while {session.node} lacks withdrawn stripes"
        yield None if is_permitted else record.describe_case(join_time, server, detail)
