"""The planted faults of the rules for a ladder. Each replaces what session 0 has released."""

import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import entitlement_rules
import promise_rules
import switch_rules
from boundary_record import (
    DownlinkLimit,
    Fault,
    Record,
    Refusal,
    Release,
    RenditionChange,
    Session,
    TrackOutage,
    get_track,
    merge_ranges,
)

PLAYER = "player-planted"
SESSION_DURATION_S = 40


def plant_switch(record: Record, old_offset: int = 0, new_offset: int = 0) -> float:
    """Removes all faults, and makes session 0 switch from track 0 to track 1 at a keyframe. The
    offsets move the old track's end and the new track's start, in chunks. Returns the time."""
    record.faults, record.downlink_limits, record.track_outages = [], [], []
    old, new = (
        [(s, c) for s, c in sorted(record.chunks.items()) if get_track(s) == t and c.start < c.end]
        for t in (0, 1)
    )
    old_keyframes, new_keyframes = (
        {c.t0: index for index, (_, c) in enumerate(chunks) if c.start in record.keyframe_starts}
        for chunks in (old, new)
    )
    start, *_, time = sorted(old_keyframes.keys() & new_keyframes.keys())[:4]
    end = start + SESSION_DURATION_S
    old = old[old_keyframes[start] : old_keyframes[time] + old_offset]
    new = [(s, chunk) for s, chunk in new[new_keyframes[time] + new_offset :] if chunk.t0 < end]
    record.sessions[0] = Session(
        PLAYER,
        join_time=start,
        leave_time=end,
        admission_time=start,
        releases=[Release(chunk.t0, sequence, True) for sequence, chunk in old + new],
        rendition_changes=[RenditionChange(start, 0, 0), RenditionChange(time, 1, len(old))],
        output_ranges=merge_ranges((chunk.start, chunk.end) for _, chunk in old + new),
    )
    return time


def add_foreign_packet(record: Record) -> None:
    record.sessions[0].foreign_count += 1


def truncate_frame(record: Record) -> None:
    plant_switch(record)
    start, end = record.sessions[0].output_ranges[0]
    record.sessions[0].output_ranges[0] = start, end - 1


def move_output_end(record: Record, frame_offset: int) -> None:
    """Of the old track, while the logged chunks stay right."""
    plant_switch(record)
    start, end = record.sessions[0].output_ranges[0]
    frame_index = record.get_frames(0, start, end).stop + frame_offset
    record.sessions[0].output_ranges[0] = start, record.frame_starts[0][frame_index]


def omit_output_keyframe(record: Record) -> None:
    plant_switch(record)
    start, end = record.sessions[0].output_ranges[1]
    frame_index = record.get_frames(1, start, end).start + 1
    record.sessions[0].output_ranges[1] = record.frame_starts[1][frame_index], end


def skip_played_moment(record: Record) -> None:
    plant_switch(record, old_offset=1)
    session = record.sessions[0]
    index = session.rendition_changes[1].release_index - 1
    session.releases[index] = session.releases[index]._replace(is_played=False)


def stay_on_stopped_track(record: Record, excess_s: float = 0.1) -> None:
    start = plant_switch(record) + 1
    end = start + switch_rules.get_switch_duration(record) + excess_s
    record.track_outages = [TrackOutage(1, start, end)]


def omit_input(record: Record, duration_s: float = 3.1) -> None:
    time = plant_switch(record)
    record.faults = [Fault("origin-0", time, math.inf)]
    record.chunks = {s: c for s, c in record.chunks.items() if not time < c.t0 < time + duration_s}


def lower_with_fault_alone(record: Record) -> None:
    time = plant_switch(record)
    record.faults = [Fault("fog-0", time - 1, time)]


def lower_after_refusal(record: Record, fault_age_s: float = 15.1) -> None:
    time = plant_switch(record)
    record.sessions[0].refusals = [Refusal(time - 1, time)]
    record.faults = [Fault("fog-0", -math.inf, time - fault_age_s), Fault("scheduler-0", 0, time)]


def lower_on_limited_link(record: Record, peak_ratio: float = 1.26) -> None:
    time = plant_switch(record)
    record.downlink_limits = [DownlinkLimit(PLAYER, time - 1, time, peak_ratio * record.peak_rate)]


def overtake_lowered_player(record: Record, delay_s: float = 2.1) -> None:
    time = plant_switch(record) + delay_s
    changes = [RenditionChange(time, 1, 0)]
    record.sessions[1:] = [
        replace(record.sessions[-1], admission_time=time, rendition_changes=changes)
    ]


def omit_restoration(record: Record, duration_s: float = 21.1) -> None:
    time = plant_switch(record)
    record.sessions[0].leave_time = time + duration_s


def exceed_ceiling(record: Record) -> None:
    plant_switch(record)
    record.sessions[0].max_rate = record.track_rates[0] - 1


PLANTED_FAULTS: dict[promise_rules.Rule, list[Callable[[Record], object]]] = {
    switch_rules.check_output_frames: [
        add_foreign_packet,
        truncate_frame,
        partial(move_output_end, frame_offset=1),
    ],
    switch_rules.check_played_frames: [
        partial(move_output_end, frame_offset=-1),
        omit_output_keyframe,
    ],
    switch_rules.check_switch_points: [partial(plant_switch, new_offset=1), omit_output_keyframe],
    switch_rules.check_frame_order: [partial(move_output_end, frame_offset=1)],
    switch_rules.check_switch_overlaps: [partial(plant_switch, old_offset=1), skip_played_moment],
    switch_rules.check_track_outages: [stay_on_stopped_track],
    promise_rules.check_publication: [omit_input, partial(omit_input, duration_s=math.inf)],
    promise_rules.check_skip_log: [partial(plant_switch, old_offset=-1)],
    entitlement_rules.check_lowerings: [
        lower_with_fault_alone,
        lower_after_refusal,
        lower_on_limited_link,
    ],
    entitlement_rules.check_overtaking_joins: [overtake_lowered_player],
    entitlement_rules.check_restorations: [omit_restoration],
    entitlement_rules.check_ceilings: [exceed_ceiling],
}
