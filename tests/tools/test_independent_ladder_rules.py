"""The independent check's rules for a ladder, on a constructed record."""

from functools import partial

import admission_rules
import entitlement_rules
import planted_ladder_faults as faults
import promise_rules
import pytest
import switch_rules
from boundary_record import (
    Chunk,
    DownlinkLimit,
    Fault,
    Record,
    Session,
    TrackOutage,
    qualify_sequence,
)

SWITCH_TIME = 3


@pytest.fixture
def record():
    """60 s of three tracks. A second has one keyframe, 4 chunks, 20 frames and 200 positions."""
    record = Record(0, deadline=2, keyframe_interval=1, peak_rate=300)
    record.track_rates = [250, 150, 50]
    record.sessions = [Session("player-0", 0), Session("player-1", 0)]
    for track in range(3):
        positions = range(track * 20_000, track * 20_000 + 12_001)
        record.frame_starts.append(list(positions[::10]))
        record.keyframe_starts.update(positions[::200])
        for index, start in enumerate(positions[:-1:50]):
            record.chunks[qualify_sequence(track, index)] = Chunk(index / 4, start, start + 50)
    return record


@pytest.mark.parametrize(
    ("rule", "plant_fault"),
    [(rule, fault) for rule, rule_faults in faults.PLANTED_FAULTS.items() for fault in rule_faults],
)
def test_a_rule_fails_with_each_of_its_planted_faults(record, rule, plant_fault):
    plant_fault(record)
    assert any(rule(record))


def test_every_rule_for_a_ladder_has_a_planted_fault():
    assert {rule for _, _, rule in promise_rules.LADDER_RULES} <= faults.PLANTED_FAULTS.keys()


def test_a_switch_on_a_slow_link_breaks_no_rule(record):
    assert faults.plant_switch(record) == SWITCH_TIME
    record.downlink_limits = [DownlinkLimit(faults.PLAYER, 1, 60, 200)]
    rules = promise_rules.select_rules(record)
    assert [title for _, title, rule in rules if any(rule(record))] == []


@pytest.mark.parametrize(
    ("rule", "plant_case"),
    [
        (promise_rules.check_publication, partial(faults.omit_input, duration_s=2.9)),
        (switch_rules.check_track_outages, partial(faults.stay_on_stopped_track, excess_s=-0.1)),
        (entitlement_rules.check_lowerings, partial(faults.lower_after_refusal, fault_age_s=14.9)),
        (entitlement_rules.check_lowerings, partial(faults.lower_on_limited_link, peak_ratio=1.24)),
        (
            entitlement_rules.check_overtaking_joins,
            partial(faults.overtake_lowered_player, delay_s=1.9),
        ),
        (entitlement_rules.check_restorations, partial(faults.omit_restoration, duration_s=20.9)),
    ],
)
def test_a_rule_accepts_a_case_just_within_its_limit(record, rule, plant_case):
    plant_case(record)
    assert not any(rule(record))


@pytest.mark.parametrize(("node", "timeout_s"), [("fog-0", 31), (faults.PLAYER, 36)])
@pytest.mark.parametrize(("excess_s", "is_breach"), [(-0.1, False), (0.1, True)])
def test_a_fault_postpones_the_restoration(record, node, timeout_s, excess_s, is_breach):
    faults.omit_restoration(record, 5 + timeout_s + excess_s)
    record.faults = [Fault(node, 0, SWITCH_TIME + 5)]
    assert any(entitlement_rules.check_restorations(record)) == is_breach


def test_a_later_fault_does_not_excuse_an_overdue_restoration(record):
    faults.omit_restoration(record, 30)
    record.faults = [Fault("fog-0", SWITCH_TIME + 22, 60)]
    assert any(entitlement_rules.check_restorations(record))


@pytest.mark.parametrize(("stopped_track", "is_breach"), [(0, False), (2, True)])
def test_only_the_outage_of_its_own_track_lowers_a_player(record, stopped_track, is_breach):
    faults.plant_switch(record)
    record.track_outages = [TrackOutage(stopped_track, 2, 10)]
    assert any(entitlement_rules.check_lowerings(record)) == is_breach


def test_a_join_below_what_a_lowered_player_lacks_does_not_overtake_it(record):
    faults.overtake_lowered_player(record)
    changes = record.sessions[1].rendition_changes
    changes[0] = changes[0]._replace(track=2)
    assert list(entitlement_rules.check_overtaking_joins(record)) == [None]


def test_the_new_track_is_due_after_a_switch_that_no_chunk_follows(record):
    faults.plant_switch(record)
    session = record.sessions[0]
    del session.releases[session.rendition_changes[1].release_index :]
    assert any("of track 1" in breach for breach in promise_rules.check_skip_log(record) if breach)


@pytest.mark.parametrize(("failed_edge_count", "is_breach"), [(1, True), (2, False)])
def test_a_player_cannot_leave_a_stopped_track_without_an_edge(
    record, failed_edge_count, is_breach
):
    faults.stay_on_stopped_track(record)
    record.caps = {"edge-0": 1e6, "edge-1": 1e6}
    record.faults = [Fault(edge, 0, SWITCH_TIME + 2) for edge in record.caps][:failed_edge_count]
    assert any(switch_rules.check_track_outages(record)) == is_breach


def test_the_last_frame_of_a_stopped_track_need_not_be_output(record):
    faults.move_output_end(record, frame_offset=-1)
    del record.chunks[4 * SWITCH_TIME]
    assert not any(switch_rules.check_played_frames(record))


def test_a_player_is_playing_across_a_switch(record):
    faults.plant_switch(record)
    assert admission_rules.is_playing(record, record.sessions[0], SWITCH_TIME - 1)
    faults.plant_switch(record, old_offset=-3, new_offset=2)
    assert not admission_rules.is_playing(record, record.sessions[0], SWITCH_TIME - 1)
