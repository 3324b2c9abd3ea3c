"""For each rule, a change to a copy of the run's record that the rule must detect."""

import copy
import math
from array import array
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from itertools import count, product

import admission_rules
import planted_ladder_faults
import promise_rules as rules
import withdrawal_rules
from boundary_record import (
    Fault,
    Incident,
    Record,
    Refusal,
    Release,
    Sends,
    Session,
    Slowdown,
    Source,
    SubscriptionEnd,
    get_track,
    qualify_mask,
)


def copy_record(record: Record, is_browser: bool = False) -> Record:
    """Moves a copy of the traced session with the most plays to index 0, where the faults are
    planted. `is_browser` selects its kind."""

    def rank_session(session: Session) -> tuple[bool, int]:
        is_eligible = session.is_traced and session.is_browser == is_browser
        return not is_eligible, -sum(release.is_played for release in session.releases)

    longest, *others = sorted(record.sessions, key=rank_session)
    return replace(
        record,
        sessions=[copy.deepcopy(longest), *others],
        chunks=dict(record.chunks),
        caps=dict(record.caps),
        audits=copy.deepcopy(record.audits),
        sends=copy.copy(record.sends),
        push_times=copy.copy(record.push_times),
        packet_counts=Counter(record.packet_counts),
    )


def convert_to_skip(record: Record, delay: float) -> Session:
    session = record.sessions[0]
    sequence = session.releases[60].sequence
    session.releases[60] = Release(record.chunks[sequence].t0 + delay, sequence, False)
    return session


def remove_output_packet(record: Record) -> None:
    start, end = record.sessions[0].output_ranges[0]
    record.sessions[0].output_ranges[:1] = [(start, start + 1), (start + 2, end)]


def swap_releases(record: Record) -> None:
    releases = record.sessions[0].releases
    index = next(i for i in count(60) if releases[i + 1].sequence == releases[i].sequence + 1)
    releases[index], releases[index + 1] = releases[index + 1], releases[index]


def repeat_input(record: Record) -> None:
    record.chunks[max(record.chunks) + 1] = record.chunks[max(record.chunks)]


def delay_releases(record: Record) -> None:
    session = record.sessions[0]
    session.releases = [release._replace(time=release.time + 3) for release in session.releases]


def freeze_picture(record: Record) -> None:
    session = record.sessions[0]
    session.is_browser, session.picture_times = True, session.picture_times[:100]


def skip_early(record: Record) -> None:
    convert_to_skip(record, record.deadline - record.sessions[0].path_rtt - 0.01)


def skip_without_request(record: Record) -> None:
    session = convert_to_skip(record, record.deadline)
    session.direct_requests, session.repair_requests, session.deferrals = [], {}, []
    session.refusals = [Refusal(0, math.inf, session.releases[61].sequence)]


def skip_after_one_refusal(record: Record) -> None:
    """A second edge works, and is not asked."""
    skip_without_request(record)
    record.caps = record.caps | {"edge-spare": 1}
    record.sessions[0].refusals = [Refusal(0, math.inf, None, "edge-0")]
    record.sessions[0].delivered_counts = {}


def request_19_stripes(record: Record) -> None:
    skip_without_request(record)
    session = record.sessions[0]
    time, sequence, _ = session.releases[60]
    session.repair_requests = {
        sequence: [(time - 1, "edge-0", qualify_mask(get_track(sequence), 0b111))]
    }
    session.delivered_counts = {sequence: 16}


def remove_release(record: Record) -> None:
    del record.sessions[0].releases[60]


def lose_chunk(record: Record) -> None:
    ranges = record.audits[-1].ranges
    del ranges[sorted(set(ranges) & set(record.receive_times))[-40]]


def reuse_sequence(record: Record) -> None:
    ranges = record.audits[-1].ranges
    ranges[max(ranges)] = ranges[min(ranges)]


def fail_node_before(record: Record, incident: Incident) -> None:
    record.faults = [*record.faults, Fault(incident.peer, incident.time - 5.01, incident.time + 1)]


def remove_answer(record: Record) -> None:
    record.sessions[0].answer_time = math.inf


def freeze_player(record: Record, duration: float, delay: float = 1) -> float:
    """Starts `delay` after the admission. Returns the time of the player's return."""
    session = record.sessions[0]
    start = session.admission_time + delay
    record.faults = [*record.faults, Fault(session.node, start, start + duration)]
    return start + duration


def evict_player(record: Record) -> None:
    time = freeze_player(record, record.grace_period - 0.1)
    record.evictions = [*record.evictions, Incident(time, "edge-0", record.sessions[0].node)]


def stall_returning_player(record: Record) -> None:
    freeze_player(record, record.grace_period - 0.1)
    del record.sessions[0].releases[60:]


def displace_returning_player(record: Record) -> None:
    """A join takes the bandwidth during a constant shortage, while a scheduler pauses."""
    record.faults, record.shortages = [], [(-math.inf, math.inf)]
    time = freeze_player(record, record.grace_period - 0.1, delay=6)
    record.faults.append(Fault("scheduler-0", time - 1, time - 0.9))
    record.sessions[0].releases = [r for r in record.sessions[0].releases if r.time < time]
    record.sessions[-1] = replace(record.sessions[-1], admission_time=time - 1)


def omit_waiting_notice(record: Record) -> None:
    time, session = freeze_player(record, record.grace_period + 1), record.sessions[0]
    session.direct_grants, session.waiting_notice_times = [], []
    session.waits = [(time + 0.1, "edge-0"), (time + 0.2 + record.deadline, "edge-0")]


def overtake_returning_player(record: Record) -> None:
    time = freeze_player(record, record.grace_period + 1)
    record.sessions[0].direct_grants, record.sessions[0].waits = [], [(time, "edge-0")]
    record.sessions[-1] = replace(record.sessions[-1], direct_grants=[(time + 1, "edge-0", 0)])


def grant_stripes(record: Record, final_mask: int) -> None:
    """Replaces the player's supply with a grant that is never sent, and refuses it 2 s later."""
    session, edge = record.sessions[0], "edge-planted"
    time = session.releases[60].time
    record.push_times[session.node] = {}
    session.direct_requests = [(time, edge, rules.ALL_STRIPES)]
    session.direct_grants = [(time, edge, rules.ALL_STRIPES), (time + 2, edge, final_mask)]
    session.refusals.append(Refusal(time + 2, time + 3))


def end_subscription(record: Record) -> None:
    """Leaves the player one source, which stops after 10 chunks."""
    session = record.sessions[0]
    pushes = record.push_times[session.node]
    source = min(
        (s for s in pushes if s.server.startswith("fog")),
        key=lambda s: abs(pushes[s][0] - session.admission_time),
    )
    record.push_times[session.node] = {source: pushes[source][:10]}
    end = SubscriptionEnd(pushes[source][0], source.server, session.node, source.session_id)
    record.subscription_ends, session.unsubscriptions = [end], []
    record.true_caps, record.slowdowns, record.excess_rate_periods = {}, [], []


def push_single_stripe(record: Record, source: Source, end_time: float) -> None:
    """Replaces the player's supply with `source`, which sends for the 2 s before `end_time`."""
    times = array("d", (end_time - index / 20 for index in range(40, 0, -1)))
    record.push_times[record.sessions[0].node] = {source: times}


def leave_ending_subscription(record: Record) -> None:
    """The node sends until the player leaves it, 0.5 s after the notice."""
    session, source = record.sessions[0], Source("fog-planted", 1, 20)
    time = session.releases[60].time
    push_single_stripe(record, source, time + 0.5)
    record.subscription_ends = [SubscriptionEnd(time, source.server, session.node, 1)]
    session.unsubscriptions = [(time + 0.5, source.server, 1)]


def set_utilization(record: Record, server: str, utilization: float, capacity_ratio: float) -> None:
    """Makes one stripe take `utilization` of a true capacity of `capacity_ratio` times the cap."""
    stripe_rate = record.peak_rate * withdrawal_rules.WIRE_OVERHEAD_RATIO / 20
    record.caps[server] = stripe_rate / utilization / capacity_ratio
    record.slowdowns = [Slowdown(server, -math.inf, math.inf, capacity_ratio)]


def shed_at_intact_fog_node(record: Record, utilization: float = 0.89) -> None:
    leave_ending_subscription(record)
    set_utilization(record, "fog-planted", utilization, 1)
    record.excess_rate_periods = [(-math.inf, math.inf)]


def shed_at_shrunk_fog_node(record: Record, utilization: float = 0.74) -> None:
    leave_ending_subscription(record)
    set_utilization(record, "fog-planted", utilization, 0.5)


def shed_at_shrunk_edge(record: Record, utilization: float = 0.84) -> None:
    grant_stripes(record, 0)
    time, edge, _ = record.sessions[0].direct_grants[-1]
    push_single_stripe(record, Source(edge, 0, 0), time)
    set_utilization(record, edge, utilization, 0.5)


def stop_fog_stripes(record: Record) -> None:
    record.push_times[max(record.renewals, key=lambda renewals: len(renewals.times)).player] = {}


def admit_after_withdrawal(record: Record) -> None:
    shed_at_shrunk_edge(record, utilization=1.5)
    time, edge, _ = record.sessions[0].direct_grants[-1]
    record.faults = []
    record.sessions[-1] = replace(record.sessions[-1], direct_grants=[(time + 1, edge, 0)])


def send_at_rate(record: Record, ratio: float, start_time: float) -> None:
    """Makes an edge send `ratio` times its cap for 5 s."""
    edge = next(node for node in record.caps if node.startswith("edge"))
    times = array("d", (start_time + index / 1000 for index in range(5000)))
    record.sends[edge] = Sends(times, array("I", [int(record.caps[edge] * ratio / 1000)] * 5000))


def add_overload(record: Record, ratio: float, time: float) -> None:
    """For the 4 s before `time`, edge-0 sends `ratio` times its cap, and its players skip."""
    send_at_rate(record, ratio, time - 4)
    skips = [Release(time - index / 2, min(record.chunks), False) for index in range(8)]
    for session in record.sessions[:-1]:
        session.releases = skips
        session.direct_grants = [(time - 4, "edge-0", 0), *session.direct_grants]


def admit_beside_overload(record: Record, edge: str) -> float:
    time = record.sessions[-1].join_time + 1
    record.sessions[:] = [replace(s, admission_time=time - 5) for s in record.sessions]
    record.sessions[-1].admission_time = time
    record.sessions[-1].direct_grants = [(time, edge, 0)]
    add_overload(record, 0.96, time)
    return time


def admit_during_overload(record: Record) -> None:
    admit_beside_overload(record, "edge-0")


def admit_at_another_edge_without_room(record: Record) -> None:
    admit_beside_overload(record, "edge-1")
    record.peak_rate = sum(record.caps.values())


def serve_newcomer_at_overloaded_edge(record: Record) -> None:
    time = admit_beside_overload(record, "edge-1")
    record.peak_rate = 0
    record.push_times[record.sessions[-1].node][Source("edge-0", 0, 0)] = array("d", [time + 0.1])


def readmit_at_saturated_slow_edge(record: Record) -> None:
    time, session = freeze_player(record, record.grace_period + 1), record.sessions[0]
    session.waits, session.direct_grants = [(time, "edge-0")], [(time + 1, "edge-0", 0)]
    record.sessions[1:] = [replace(s, admission_time=math.inf) for s in record.sessions[1:]]
    record.slowdowns = [Slowdown(node, time - 5, time + 2, 0.5) for node in record.caps]
    add_overload(record, 0.48, time + 1)


def add_third_hop(record: Record) -> None:
    record.packet_counts["fog", "fog", True] += 1


PLANTED_FAULTS: dict[rules.Rule, list[Callable[[Record], None]]] = {
    rules.check_output_bytes: [remove_output_packet],
    rules.check_sequence_order: [swap_releases],
    rules.check_input_order: [repeat_input],
    rules.check_timeliness: [delay_releases],
    rules.check_pictures: [freeze_picture],
    rules.check_skip_time: [skip_early],
    rules.check_edges_asked: [skip_without_request, skip_after_one_refusal],
    rules.check_stripes_asked: [request_19_stripes],
    rules.check_skip_log: [remove_release],
    rules.check_retention: [lose_chunk],
    rules.check_fetched_bytes: [reuse_sequence],
    rules.check_grants: [lambda record: fail_node_before(record, record.grants[-1])],
    rules.check_subscriptions: [lambda record: fail_node_before(record, record.subscriptions[-1])],
    admission_rules.check_join_answers: [remove_answer],
    admission_rules.check_evictions: [evict_player],
    admission_rules.check_resumptions: [stall_returning_player, displace_returning_player],
    admission_rules.check_waiting_notices: [omit_waiting_notice],
    admission_rules.check_queue_order: [overtake_returning_player],
    withdrawal_rules.check_direct_grants: [
        lambda record: grant_stripes(record, 0),
        shed_at_shrunk_edge,
    ],
    withdrawal_rules.check_direct_pushes: [lambda record: grant_stripes(record, rules.ALL_STRIPES)],
    withdrawal_rules.check_subscription_ends: [
        end_subscription,
        leave_ending_subscription,
        shed_at_intact_fog_node,
        shed_at_shrunk_fog_node,
    ],
    withdrawal_rules.check_fog_pushes: [stop_fog_stripes],
    withdrawal_rules.check_withdrawn_capacity: [admit_after_withdrawal],
    admission_rules.check_overload_admissions: [
        admit_during_overload,
        admit_at_another_edge_without_room,
        serve_newcomer_at_overloaded_edge,
        readmit_at_saturated_slow_edge,
    ],
    rules.check_hops: [add_third_hop],
    rules.check_rate_caps: [lambda record: send_at_rate(record, 1.015, record.start_time)],
}


def are_planted_faults_detected(record: Record, rule: rules.Rule, breaches: list[str]) -> bool:
    """True if, for each of its faults, `rule` reports a breach that is not among `breaches`. Each
    is planted in a native player's session, and in a browser's if there is one."""
    ladder_faults = planted_ladder_faults.PLANTED_FAULTS if record.track_rates else {}
    faults = [*PLANTED_FAULTS.get(rule, []), *ladder_faults.get(rule, [])]
    for plant_fault, is_browser in product(faults, {s.is_browser for s in record.sessions}):
        changed_record = copy_record(record, is_browser)
        plant_fault(changed_record)
        if {verdict for verdict in rule(changed_record) if verdict} <= set(breaches):
            return False
    return bool(faults)
