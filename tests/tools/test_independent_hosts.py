"""The parts of the check on separate machines that convert clocks and faults."""

import math

import pytest
from boundary_record import Chunk, Record, Release, RenditionChange, Renewals, Session, Source
from host_clock import fit_clock
from host_faults import HostFault
from host_layout import TRACED_PORTS, Layout
from host_records import add_fault, end_lost_subscriptions, remove_lost_admission
from recovery_times import format_recovery_table

LAYOUT = Layout(
    "encoder",
    ["origin"],
    ["site"],
    {"few": 1, "many": 19},
    {"players": 2},
    {},
    [4000],
    40,
    15,
    0,
    60,
)


def test_each_node_has_its_own_port_and_the_first_of_a_host_is_traced():
    ports = LAYOUT.get_ports()
    assert len(set(ports.values())) == len(ports)
    assert [node for node in ports if ports[node] in TRACED_PORTS] == ["fog-0", "fog-1", "player-0"]


def test_the_clock_follows_offset_and_drift_and_ignores_a_one_way_delay(tmp_path):
    delays = {time: 0.4 if 20 < time < 60 else 0 for time in range(100)}
    lines = [f"{t} {1.001 * (t + delay) + 7} {t + delay}\n" for t, delay in delays.items()]
    (tmp_path / "clock.log").write_text("".join(lines))
    assert fit_clock(tmp_path / "clock.log")(40) == pytest.approx(47.04)


@pytest.mark.parametrize(
    ("fault", "expected_shortages"),
    [
        (HostFault("power_loss", "many", 10, 12), [(9, 22)]),
        (HostFault("power_loss", "few", 10, 18), []),
        (HostFault("power_loss", "site", 10, 18), []),
        (HostFault("pause", "many", 10, 11), []),
        (HostFault("delay", "many", 10, 18), []),
    ],
)
def test_only_a_loss_of_fog_beyond_the_reserve_is_a_shortage(fault, expected_shortages):
    record = Record(0, deadline=2, keyframe_interval=1)
    add_fault(LAYOUT, record, fault)
    assert record.shortages == expected_shortages


@pytest.mark.parametrize(
    ("grant_time", "changes", "expected_time"),
    [(12, [], math.inf), (9, [], 9), (12, [RenditionChange(12.1, 0, 0)], 12)],
)
def test_a_grant_that_a_partition_has_dropped_is_no_admission(grant_time, changes, expected_time):
    session = Session("player-0", 0, admission_time=grant_time, rendition_changes=changes)
    session.direct_grants = [(grant_time, "edge-0", 0)]
    remove_lost_admission(session, HostFault("partition", "players", 10, 18))
    assert session.admission_time == expected_time


def test_a_power_loss_ends_only_the_subscriptions_that_the_old_process_accepted():
    record = Record(0, deadline=2, keyframe_interval=1)
    add_fault(LAYOUT, record, HostFault("power_loss", "few", 10, 18))
    add_fault(LAYOUT, record, HostFault("pause", "many", 10, 18))
    cases = [("fog-0", [5, 20]), ("fog-0", [19, 20]), ("fog-1", [5, 20])]
    record.renewals = [Renewals("player-0", Source(fog, 1, 20), times) for fog, times in cases]
    end_lost_subscriptions(record)
    assert [renewals.times for renewals in record.renewals] == [[5], [19, 20], [5, 20]]


def test_the_recovery_table_attributes_a_gap_to_the_preceding_fault():
    record = Record(0, deadline=2, keyframe_interval=1, frame_starts=[list(range(301))])
    record.chunks = {index: Chunk(index / 10, index, index + 1) for index in range(300)}
    releases = [Release(index / 10, index, not 100 < index < 115) for index in range(300)]
    record.sessions = [Session("player-0", 0, 30, 0, 0, releases=releases), Session("player-1", 0)]
    faults = [HostFault("pause", "many", start, start + 3) for start in (10, 20)]
    for fault in faults:
        add_fault(LAYOUT, record, fault)
    assert format_recovery_table(LAYOUT, record, faults)[3:5] == [
        "| 10 | pause, 19 fog nodes, 3.0 s * | 1 | 1 | 1 | 28.0 | 1.5 | 0 | 1.5 | 0 |",
        "| 20 | pause, 19 fog nodes, 3.0 s * | 1 | 1 | 0 | 0.0 | 0 | 0 | 0 | 0 |",
    ]
