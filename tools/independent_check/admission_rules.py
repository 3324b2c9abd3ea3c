"""The rules of the admission promise, with its exceptions."""

import bisect
import math
from collections import Counter
from collections.abc import Iterator
from fractions import Fraction
from functools import partial
from itertools import accumulate, groupby

from boundary_record import Fault, Record, Session, Verdicts, get_role, get_track

ANSWER_TIMEOUT_S = 5.0
OVERLOAD_GRACE_S = 2.5
SILENCE_TIMEOUT_S = 5.0  # A server need not send to a player that has been silent for this long.
RESUME_TIMEOUT_S = 3.0


def check_join_answers(record: Record) -> Verdicts:
    edges = [node for node in record.caps if get_role(node) == "edge"]
    for session in record.sessions:
        period = (session.join_time, session.join_time + ANSWER_TIMEOUT_S)
        if record.is_failed(session.node, *period) or session.leave_time < period[1]:
            continue
        if not all(record.is_failed(edge, *period) for edge in edges):
            description = record.describe_case(period[0], session.node, "no answer in 5 s")
            yield None if session.answer_time <= period[1] else description


def find_absences(record: Record, player: str) -> list[Fault]:
    """The player's own faults, with those that overlap joined."""
    absences: list[Fault] = []
    for fault in sorted(fault for fault in record.faults if fault.node == player):
        if absences and fault.start <= absences[-1].end:
            absences[-1] = absences[-1]._replace(end=max(fault.end, absences[-1].end))
        else:
            absences.append(fault)
    return absences


def find_expirations(record: Record, session: Session) -> Iterator[tuple[float, float]]:
    """Yields each period from the end of a grace period until the player's readmission."""
    for _, start, end, *_ in find_absences(record, session.node):
        if end - start > record.grace_period and session.admission_time < end:
            # A frozen player first reads the grants that waited in its socket.
            grant_times = (time for time, _, _ in session.direct_grants if time > end)
            yield start + record.grace_period, min(grant_times, default=math.inf)


def is_expired(record: Record, session: Session, time: float) -> bool:
    return any(start <= time <= end for start, end in find_expirations(record, session))


def is_waiting(record: Record, session: Session, time: float) -> bool:
    """True if the player has returned after the grace period, and is not yet readmitted."""
    return (
        bool(session.waits)
        and is_expired(record, session, time)
        and not record.is_failed(session.node, time, time)
    )


def find_session(record: Record, player: str, time: float) -> Session | None:
    sessions = (s for s in record.sessions if s.node == player)
    return next((s for s in sessions if s.join_time <= time < s.leave_time), None)


def is_readmission_unseen(record: Record, session: Session, time: float) -> bool:
    """True if the session has expired, and the player has since played nothing from after its
    absence. The wire does not show when a player reads its new grant."""
    return any(
        time > absence.start + record.grace_period
        and not any(
            release.is_played
            and release.time < time
            and release.sequence in record.chunks
            and record.chunks[release.sequence].t0 > absence.end
            for release in session.releases
        )
        for absence in find_absences(record, session.node)
        if absence.end - absence.start > record.grace_period
        and session.admission_time < absence.end
    )


def check_evictions(record: Record) -> Verdicts:
    yield from (None for session in record.sessions if session.admission_time < math.inf)
    for time, node, player in record.evictions:
        session = find_session(record, player, time)
        if session and node == player and is_readmission_unseen(record, session, time):
            continue  # The player's own notice of the expiry.
        # Other edges' instructions to wait may be under way at the readmission.
        if session and not any(
            is_expired(record, session, time - lag) for lag in (0, session.path_rtt)
        ):
            yield record.describe_case(time, node, f"ends the session of {player}")


def is_playing(record: Record, session: Session, start: float) -> bool:
    """True if the player plays half of the chunks of one playout deadline of t0 from `start`. Its
    shares of the tracks add up."""
    due = {s for s, chunk in record.chunks.items() if start <= chunk.t0 < start + record.deadline}
    due_counts = Counter(map(get_track, due))
    played = due & {release.sequence for release in session.releases if release.is_played}
    return not due or 2 * sum(Fraction(1, due_counts[get_track(s)]) for s in played) >= 1


def is_displaced(record: Record, session: Session, absence: Fault, end: float) -> bool:
    """True if the player played before `absence`, a join was admitted during it, and the supply
    did not change until `end`."""
    start = absence.start - 2 * record.deadline
    changes = [(f.start, f.end) for f in record.faults if f.node in record.caps]
    changes += [(s.start, s.end) for s in record.slowdowns] + record.excess_rate_periods
    return (
        is_playing(record, session, start)
        and any(absence.start < other.admission_time < absence.end for other in record.sessions)
        and not any(start <= time <= end for period in changes for time in period)
    )


def check_resumptions(record: Record) -> Verdicts:
    """Leaves out a return during a shortage, unless a join has displaced the player."""
    for session in record.sessions:
        for absence in find_absences(record, session.node):
            start, end = absence.start, absence.end
            first, last = end + RESUME_TIMEOUT_S, end + RESUME_TIMEOUT_S + record.deadline
            is_present = (
                session.admission_time < start and last + record.deadline < session.leave_time
            )
            if not is_present or end - start > record.grace_period:
                continue
            is_short = any(a <= last and end <= b for a, b in record.shortages)
            if not is_short or is_displaced(record, session, absence, last + record.deadline):
                breach = record.describe_case(first, session.node, "does not play after its return")
                yield None if is_playing(record, session, first) else breach


def check_waiting_notices(record: Record) -> Verdicts:
    """An admitted player that edges only tell to wait says so within the playout deadline."""
    for session in record.sessions:
        grant_times = sorted(time for time, _, _ in session.direct_grants)
        wait_times = sorted(time for time, _ in session.waits if time > session.admission_time)
        for _, group in groupby(wait_times, partial(bisect.bisect, grant_times)):
            times = list(group)
            due_time = times[0] + record.deadline
            # A player that knows of its absence may say that it waits before an edge answers.
            absences = [a for a in find_absences(record, session.node) if a.start < times[0]]
            start = max([session.admission_time, *(absence.start for absence in absences)])
            if any(start < time <= due_time for time in session.waiting_notice_times):
                yield None
            elif times[-1] > due_time and not record.is_failed(session.node, due_time, due_time):
                yield record.describe_case(times[0], session.node, "does not say that it waits")


def check_queue_order(record: Record) -> Verdicts:
    first_grants = [
        session.direct_grants[0] for session in record.sessions if session.direct_grants
    ]
    for session in record.sessions:
        for start, end in find_expirations(record, session):
            waits = [(time, edge) for time, edge in session.waits if start <= time <= end]
            overtaking_times = [
                time
                for time, edge, _ in first_grants
                if time + session.path_rtt < min(end, session.leave_time)
                and any(
                    e == edge and session.path_rtt < time - t < SILENCE_TIMEOUT_S for t, e in waits
                )
            ]
            yield None
            for time in overtaking_times:
                yield record.describe_case(time, session.node, "waits while a new player joins")


def find_admission_times(record: Record, session: Session) -> list[float]:
    """The first admission, and each readmission for which the player had to wait."""
    wait_times = session.waiting_notice_times + [time for time, _ in session.waits]
    times = [session.admission_time]
    for start, end in find_expirations(record, session):
        if any(start <= time <= end for time in wait_times):
            times.append(end)
    return [time for time in times if time < math.inf]


class Overloads:
    """Each measure covers the second before `time`."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.edges = [node for node in record.caps if get_role(node) == "edge"]
        self.totals = {edge: [0, *accumulate(record.sends[edge].sizes)] for edge in self.edges}

    def get_sent_rate(self, edge: str, time: float) -> float:
        first, last = (bisect.bisect(self.record.sends[edge].times, t) for t in (time - 1, time))
        return self.totals[edge][last] - self.totals[edge][first]

    def list_skipping_sessions(self, edge: str, time: float) -> list[Session]:
        """Those that `edge` serves. Empty unless it is overloaded."""
        if self.get_sent_rate(edge, time) <= 0.95 * self.record.get_capacity(edge, time, time):
            return []
        served = [
            s
            for s in self.record.sessions
            if s.admission_time <= time < s.leave_time
            and any(e == edge and 0 <= time - t < SILENCE_TIMEOUT_S for t, e, _ in s.direct_grants)
        ]
        skipping = [
            s for s in served if any(not r.is_played and 0 <= time - r.time < 1 for r in s.releases)
        ]
        return skipping if len(skipping) * 100 > len(served) else []

    def is_past_grace(self, edge: str, start: float, end: float) -> bool:
        steps = range(int((end - start + OVERLOAD_GRACE_S) * 4) + 1)
        return all(self.list_skipping_sessions(edge, end - step / 4) for step in steps)

    def has_room(self, time: float) -> bool:
        """True if the other edges could send a whole stream to each player that skips."""
        skipping = {edge: self.list_skipping_sessions(edge, time) for edge in self.edges}
        spare_rate = sum(
            max(0, self.record.get_capacity(edge, time, time) - self.get_sent_rate(edge, time))
            for edge in self.edges
            if not skipping[edge] and not self.record.is_failed(edge, time, time)
        )
        nodes = {session.node for sessions in skipping.values() for session in sessions}
        return spare_rate >= len(nodes) * self.record.peak_rate

    def find_violation(self, session: Session, time: float) -> str | None:
        edges = [edge for edge in self.edges if self.is_past_grace(edge, time, time)]
        grants = [grant for grant in session.direct_grants if grant[0] >= time]
        if grants and min(grants)[1] in edges:
            return "admitted by an overloaded edge"
        if edges and not self.has_room(time):
            return "admitted without room for the players that skip"
        for source, times in self.record.push_times.get(session.node, {}).items():
            push_time = next((t for t in times if time < t < session.leave_time), None)
            if (
                source.server in edges
                and push_time is not None
                and self.is_past_grace(source.server, time, push_time)
            ):
                return "served by an edge that was overloaded at its admission"
        return None


def check_overload_admissions(record: Record) -> Verdicts:
    overloads = Overloads(record)
    for session in record.sessions:
        for time in find_admission_times(record, session):
            violation = overloads.find_violation(session, time)
            yield record.describe_case(time, session.node, violation) if violation else None
