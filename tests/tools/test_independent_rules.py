"""The independent check's rules detect planted faults, and accept the cases just within a limit."""

import inspect
import re
import socket
from array import array
from pathlib import Path

import admission_rules
import message_fields
import planted_faults
import promise_rules
import pytest
import withdrawal_rules
from boundary_record import Chunk, Fault, Incident, Record, Release, Renewals, Session, Source
from browser_player import make_packet
from simulator_trace import sort_replies
from wire_decoder import ACCEPTED_STATE, SUBSCRIPTION_STATUS, SUBSCRIPTION_UPDATE, WireDecoder

CHUNK_TIMES = [index / 20 for index in range(800)]
NOTICE_TIME = CHUNK_TIMES[60] + 0.1


@pytest.fixture
def record():
    """Two players play for 40 s, each from 20 stripes of one fog node."""
    record = Record(0, deadline=2, keyframe_interval=1, peak_rate=500_000)
    record.caps = {"edge-0": 2_500_000, "fog-0": 2_500_000}
    record.chunks = {index: Chunk(t0, index, index + 1) for index, t0 in enumerate(CHUNK_TIMES)}
    for player in ("player-0", "player-1"):
        session = Session(player, 0, 40, answer_time=0, admission_time=0, path_rtt=0.02)
        session.releases = [Release(t0 + 0.1, index, True) for index, t0 in enumerate(CHUNK_TIMES)]
        record.sessions.append(session)
        add_supply(record, player, start_time=0)
    return record


def add_supply(record, player, start_time):
    times = [time for time in CHUNK_TIMES if time >= start_time]
    for index in range(30, 50):
        source = Source("fog-0", index, index)
        record.push_times[player][source] = array("d", times)
        record.feed_times["fog-0", 0, index] = times
        record.renewals.append(Renewals(player, source, times[::30]))


@pytest.mark.parametrize(
    "rule",
    [
        promise_rules.check_edges_asked,
        promise_rules.check_stripes_asked,
        admission_rules.check_resumptions,
        admission_rules.check_waiting_notices,
        admission_rules.check_overload_admissions,
        withdrawal_rules.check_direct_grants,
        withdrawal_rules.check_subscription_ends,
        withdrawal_rules.check_fog_pushes,
        withdrawal_rules.check_withdrawn_capacity,
    ],
)
def test_a_rule_fails_only_with_its_planted_faults(record, rule):
    assert planted_faults.are_planted_faults_detected(record, rule, [])
    assert not any(rule(record))


@pytest.mark.parametrize(
    ("plant_withdrawal", "utilization", "rule"),
    [
        (planted_faults.shed_at_intact_fog_node, 0.91, withdrawal_rules.check_subscription_ends),
        (planted_faults.shed_at_shrunk_fog_node, 0.76, withdrawal_rules.check_subscription_ends),
        (planted_faults.shed_at_shrunk_edge, 0.86, withdrawal_rules.check_direct_grants),
    ],
)
def test_a_server_may_withdraw_above_its_threshold(record, plant_withdrawal, utilization, rule):
    plant_withdrawal(record, utilization)
    assert list(rule(record)) == [None]


@pytest.mark.parametrize(("replacement_delay", "is_breach"), [(0.9, False), (1.3, True)])
def test_an_ended_subscription_is_replaced_within_1_s(record, replacement_delay, is_breach):
    planted_faults.leave_ending_subscription(record)
    add_supply(record, "player-0", NOTICE_TIME + 0.5 + replacement_delay)
    assert any(withdrawal_rules.check_subscription_ends(record)) == is_breach


def test_an_edge_may_admit_once_the_player_has_a_replacement(record):
    planted_faults.admit_after_withdrawal(record)
    add_supply(record, "player-0", NOTICE_TIME + 3)
    assert list(withdrawal_rules.check_withdrawn_capacity(record)) == [None]


def test_a_fog_node_takes_no_join_after_a_withdrawal(record):
    planted_faults.shed_at_shrunk_fog_node(record, utilization=1.5)
    assert list(withdrawal_rules.check_withdrawn_capacity(record)) == [None]
    record.sessions[1].admission_time = 10
    record.push_times["player-1"][Source("fog-planted", 1, 20)] = array("d", [10.1])
    assert any(withdrawal_rules.check_withdrawn_capacity(record))


def test_a_loss_of_supply_during_the_absence_excuses_a_stall_in_a_shortage(record):
    planted_faults.displace_returning_player(record)
    record.faults.append(Fault("fog-0", 10, 40))
    assert not any(admission_rules.check_resumptions(record))


@pytest.mark.parametrize(
    ("reporter", "absence_s", "report_delay_s", "is_breach"),
    [
        ("player-0", 22, 0.06, False),
        ("player-0", 22, 0.6, True),
        ("player-0", 14, 0.06, True),
        ("edge-0", 22, 0.06, True),
    ],
)
def test_a_player_may_report_its_expiry_until_it_plays_again(
    record, reporter, absence_s, report_delay_s, is_breach
):
    return_time, session = planted_faults.freeze_player(record, absence_s), record.sessions[0]
    session.direct_grants = [(return_time + 0.001, "edge-0", 0)]
    record.evictions = [Incident(return_time + report_delay_s, reporter, session.node)]
    assert any(admission_rules.check_evictions(record)) == is_breach


@pytest.mark.parametrize(("notice_time", "is_breach"), [(0.5, True), (17, False), (19.2, True)])
def test_a_waiting_notice_counts_only_for_its_own_absence(record, notice_time, is_breach):
    planted_faults.omit_waiting_notice(record)
    record.sessions[0].waiting_notice_times = [notice_time]
    assert any(admission_rules.check_waiting_notices(record)) == is_breach


@pytest.mark.parametrize(
    ("echoed_times", "is_breach"),
    [([20, 10], False), ([10, 20], True), ([10, 10], True), ([20, 0], True)],
    ids=["reordered", "in_order", "same_request", "unsolicited"],
)
def test_a_late_reply_to_an_earlier_request_is_no_withdrawal(record, echoed_times, is_breach):
    session = record.sessions[0]
    record.push_times[session.node] = {}
    session.direct_requests = [(1.00, "edge-0", 0b0111), (1.01, "edge-0", 0b1111)]
    session.direct_grants = [(1.100, "edge-0", 0b1111), (1.101, "edge-0", 0b0111)]
    sort_replies(session.direct_grants, echoed_times)
    assert any(withdrawal_rules.check_direct_grants(record)) == is_breach


@pytest.mark.parametrize(
    ("released_mask", "reply_time", "is_breach"),
    [(1, 3.01, False), (0, 3.01, True), (1, 3.2, True)],
)
def test_a_resumed_edge_may_confirm_a_release_that_waited_in_its_socket(
    record, released_mask, reply_time, is_breach
):
    session = record.sessions[0]
    record.push_times[session.node], record.faults = {}, [Fault("edge-0", 1, 3)]
    session.direct_requests = [
        (1.1, "edge-0", 1),
        (1.2, "edge-0", 1 ^ released_mask),
        (2, "edge-0", 1),
    ]
    session.direct_grants = [(reply_time, "edge-0", 1), (reply_time + 0.001, "edge-0", 0)]
    assert any(withdrawal_rules.check_direct_grants(record)) == is_breach


def test_the_decoder_rejects_an_unknown_packet_type(record, tmp_path):
    (tmp_path / "keys").touch()
    with pytest.raises(ValueError, match="unknown packet type 0x7f"):
        WireDecoder(record, tmp_path / "keys", {}).decode_control(0, "edge-0", "player-0", b"\x7f")


def test_the_decoder_has_the_field_numbers_of_the_schema():
    schema = (Path(__file__).parents[2] / "src/wire/messages.proto").read_text()
    messages = dict(re.findall(r"^message (\w+) \{(.*?)^\}", schema, re.DOTALL | re.MULTILINE))
    fields = [
        (name, field)
        for name, message_type in inspect.getmembers(message_fields, inspect.isclass)
        for field in message_type
    ]
    assert fields
    for name, field in fields:
        assert re.search(rf" {field.name.lower()} = {field.value}\b", messages[name]), field


@pytest.mark.parametrize(("port", "is_breach"), [(40_000, False), (40_001, True)])
def test_only_a_datagram_to_its_own_socket_is_no_hop(record, tmp_path, port, is_breach):
    (tmp_path / "keys").touch()
    packet = make_packet("127.0.0.1:40000", f"127.0.0.1:{port}", bytes([0x80, 0, 0, 0, 0]))
    WireDecoder(record, tmp_path / "keys", {}).decode_packets([(1, packet)], {})
    assert any(promise_rules.check_hops(record)) == is_breach


@pytest.mark.parametrize(("flags", "push_count"), [(0xC0, 1), (0xC4, 1), (0xC8, 0), (0xCC, 1)])
def test_a_stripe_that_announces_an_omission_is_no_repair(record, tmp_path, flags, push_count):
    (tmp_path / "keys").touch()
    decoder = WireDecoder(record, tmp_path / "keys", {})
    decoder.decode_stripe(1, "fog-1", "player-0", bytes([flags, 6, 20, 0, 0]))
    assert len(record.push_times["player-0"][Source("fog-1", 6, 20)]) == push_count


def test_tcp_counts_for_an_edge_but_not_for_a_fog_node_with_the_same_udp_port(record, tmp_path):
    (tmp_path / "keys").touch()
    nodes = {10_000: "edge-0", 40_000: "fog-0"}
    header = bytes([0x45, 0, 0, 52, 0, 0, 0, 0, 64, socket.IPPROTO_TCP]) + bytes(10)
    record.sends.clear()
    packets = [(1.0, header + port.to_bytes(2) + bytes(30)) for port in nodes]
    WireDecoder(record, tmp_path / "keys", nodes).decode_packets(packets, {})
    assert {node: list(sends.sizes) for node, sends in record.sends.items()} == {"edge-0": [52]}


@pytest.mark.parametrize(
    ("faults", "port_start_times", "is_breach"),
    [
        ([Fault("fog-1", 1, 2, is_kill=True)], {40_000: 0, 40_001: 2}, False),
        ([], {40_000: 0, 40_001: 2}, True),
        ([Fault("fog-1", 1, 2)], {40_000: 0, 40_001: 2}, True),
        ([Fault("fog-0", 1, 2, is_kill=True)], {40_000: 0, 40_001: 2}, True),
        ([Fault("fog-1", 1, 2, is_kill=True)], {40_000: 2, 40_001: 0}, True),
        ([Fault("fog-1", 1, 2, is_kill=True)], {40_000: 0}, True),
    ],
    ids=["killed", "live", "frozen", "other_node_killed", "new_port", "restarted_on_same_port"],
)
def test_only_a_killed_process_may_ignore_renewals(
    record, tmp_path, faults, port_start_times, is_breach
):
    (tmp_path / "keys").touch()
    record.faults = faults
    record.feed_times["fog-1", 0, 0] = CHUNK_TIMES
    nodes = {20_000: "player-0"} | dict.fromkeys(port_start_times, "fog-1")
    decoder = WireDecoder(record, tmp_path / "keys", nodes)
    decoder.renewals[bytes(8)] = Renewals("player-0", Source("fog-1", 1, 0), [])
    packet = bytes([0x45, 0, 0, 52, 0, 0, 0, 0, 64, socket.IPPROTO_UDP]) + bytes(10)
    packet += (20_000).to_bytes(2) + (40_000).to_bytes(2) + bytes(4)
    packet += b"\x57" + bytes(12) + b"\x0a\x00" + bytes(8)
    decoder.decode_packets([(time, packet) for time in range(3, 10)], port_start_times)
    assert any(withdrawal_rules.check_fog_pushes(record)) == is_breach


def decode_subscription_with_silence(
    record, key_log_path, *, was_revocable, silence_s, resumes_as_revocable=False, replies=()
):
    """player-0 sends fog-1 no update for `silence_s` until 10 s, and then renews a needed stripe.
    `replies` has the time and kind ("accepted" or "stripe") of fog-1's packets after that."""

    def encode_subscription(packet_type, body):
        return bytes([packet_type, *bytes(12), 0x0A, len(body), *body, *bytes(8)])

    def make_update(is_revocable, ticket_field=()):
        body = [1 << 3, 6, *ticket_field, 5 << 3, is_revocable]
        return make_packet(player, fog, encode_subscription(SUBSCRIPTION_UPDATE, body))

    player, fog = "127.0.0.1:20000", "127.0.0.1:40000"
    status = encode_subscription(SUBSCRIPTION_STATUS, [1 << 3, ACCEPTED_STATE, 4 << 3, 6])
    reply_packets = {
        "accepted": make_packet(fog, player, status),
        "stripe": make_packet(fog, player, bytes([0xC0, 6, 0, 0, 0])),
    }
    packets = [
        (1, make_update(not was_revocable, ticket_field=[2 << 3 | 2, 0])),
        (1.01, reply_packets["accepted"]),
        (10 - silence_s, make_update(was_revocable)),
        (10, make_update(resumes_as_revocable)),
        *((10.06 + index / 2, make_update(False)) for index in range(10)),
        *((time, reply_packets[kind]) for time, kind in replies),
    ]
    record.feed_times["fog-1", 0, 0] = CHUNK_TIMES
    key_log_path.touch()
    decoder = WireDecoder(record, key_log_path, {20_000: "player-0", 40_000: "fog-1"})
    decoder.decode_packets(packets, {})


@pytest.mark.parametrize("resumes_as_revocable", [False, True])
@pytest.mark.parametrize(
    ("was_revocable", "silence_s", "is_breach"),
    [
        (True, 5, False),
        (True, 6.5, False),
        (True, 4.99, True),
        (False, 5, True),
        (False, 6.5, True),
    ],
)
def test_only_a_revocable_subscription_expires_after_5_s_of_silence(
    record, tmp_path, was_revocable, silence_s, is_breach, resumes_as_revocable
):
    decode_subscription_with_silence(
        record,
        tmp_path / "keys",
        was_revocable=was_revocable,
        silence_s=silence_s,
        resumes_as_revocable=resumes_as_revocable,
    )
    assert any(withdrawal_rules.check_fog_pushes(record)) == is_breach


@pytest.mark.parametrize(
    ("reply", "is_breach"),
    [((10.11, "stripe"), False), ((11.01, "stripe"), True), ((10.11, "accepted"), True)],
    ids=["queued_stripe", "new_stripe", "accepted"],
)
def test_renewals_count_again_if_the_node_has_kept_a_revocable_subscription(
    record, tmp_path, reply, is_breach
):
    decode_subscription_with_silence(
        record, tmp_path / "keys", was_revocable=True, silence_s=5, replies=[reply]
    )
    assert any(withdrawal_rules.check_fog_pushes(record)) == is_breach
