"""Random scenarios with a full system and short faults, in which every promise must hold.

A fault's backlog is how far it puts the stream behind its schedule. With the stream's own backlog,
it stays within half the playout deadline. The next fault starts when the reserve could have drained
it.
"""

import math
import random
from collections.abc import Sequence

from mixed_schedules import Table, draw_number, generate_access, get_duration_s

BACKLOG_BUDGET_S = 1.0
RESERVE_FRACTION = 0.05
FRAME_INTERVAL_S = 0.02
WIRE_OVERHEAD_RATIO = 1.04
FIRST_FAULT_S = 16  # The system is full by then.
MAX_FAULT_START_S = 40
OFFERED_RATIO = 1.3  # Of the players to the streams that the supply's total rate equals.
MIN_NODE_STREAM_COUNT = 0.9  # The mean upload of a fog node, in streams.
PARTITIONS = [
    ("origin", "edge"),
    ("edge", "origin"),
    ("edge", "fog"),
    ("edge", "player"),
    ("edge", "all"),
    ("site", "all"),
    ("scheduler", "all"),
    ("fog", "edge"),
    ("fog", "player"),
    ("fog", "all"),
    ("player", "fog"),
    ("player", "all"),
]
ROLES = ["origin", "edge", "edge", "site", "scheduler", "fog", "fog", "player"]
FAULT_WEIGHTS = {
    "partition": 6,
    "pause": 4,
    "delay_spike": 3,
    "encoder_stall": 2,
    "bitrate_change": 2,
    "kill": 1,
    "edge_slow": 1,
    "fog_slow": 1,
    "fog_drop": 1,
    "player_slow": 1,
    "player_loss": 1,
    "player_lie": 0.5,
    "path_mtu": 0.5,
}
FEATURE_FAULTS = ["cpu_limit", "rendition_outage"]  # Drawn only as features of a schedule.
CPU_PERIOD_S = 0.1


def get_stream_backlog_s(stream: Table) -> float:
    """An upper bound: a keyframe at the end of a peak."""
    keyframe_s = stream["keyframe_ratio"] * stream["peak_ratio"] * FRAME_INTERVAL_S
    return float((stream["peak_ratio"] - 1) * stream["peak_duration_s"] + keyframe_s)


def generate_fault(generator: random.Random, kind: str, backlog_s: float, stream: Table) -> Table:
    deficit = generator.choice([0.2, 0.4, 0.7])  # The share of the rate that a partial fault takes.
    partial_s = round(backlog_s / deficit / stream["peak_ratio"], 3)
    ratio = round(1 - deficit, 3)
    # A higher bitrate also enlarges a keyframe.
    burst_s = max(FRAME_INTERVAL_S, partial_s - stream["keyframe_ratio"] * FRAME_INTERVAL_S)
    wire_mbps = stream["bitrate_kbps"] / 1000 * WIRE_OVERHEAD_RATIO
    role, from_role = generator.choice(PARTITIONS)
    fraction = generator.choice([0.1, 0.3, 0.6, 1])
    delayed_role = generator.choice(ROLES)
    # Commits, repairs and handshakes cross a delayed path several times.
    max_delay_s = backlog_s / {"fog": 1, "origin": 3}.get(delayed_role, 2)
    # A node that drops a chunk does not retransmit it, so only the edges' reserve can supply it.
    chunk_drop = min(deficit, backlog_s * RESERVE_FRACTION / fraction / partial_s)
    drop_unit, drop = generator.choice([("chunk", round(chunk_drop, 4)), ("packet", deficit)])
    parameters: dict[str, Table] = {
        "partition": {"role": role, "from_role": from_role},
        "pause": {"role": generator.choice(ROLES)},
        "delay_spike": {
            "role": delayed_role,
            "delay_ms": round(max_delay_s * generator.choice([200, 500, 1000])),
            "duration_s": draw_number(generator, 0.5, 3),
        },
        # After a stall of 3 s, the origin must discard what exceeds the budget.
        "encoder_stall": {"duration_s": generator.choice([backlog_s, 3])},
        "bitrate_change": {"bitrate_ratio": 1 + deficit, "duration_s": round(burst_s, 3)},
        # One server. Reconnecting to it may take the other half of the backlog.
        "kill": {
            "role": generator.choice(["origin", "edge", "scheduler"]),
            "fraction": 0.01,
            "duration_s": backlog_s / 2,
        },
        "edge_slow": {"capacity_ratio": ratio, "duration_s": partial_s},
        "fog_slow": {"uplink_ratio": ratio, "duration_s": partial_s},
        "fog_drop": {"drop": drop, "unit": drop_unit, "duration_s": partial_s},
        "player_slow": {"downlink_mbps": round(ratio * wire_mbps, 3), "duration_s": partial_s},
        # The loss applies to requests too.
        "player_loss": {"loss": deficit / 2, "duration_s": partial_s},
        "path_mtu": {"bytes": generator.choice([0, 1280])},
    }
    if kind == "cpu_limit":
        # Each stop delays the stream too.
        parameters[kind] = {
            "role": generator.choice(ROLES),
            "run_fraction": ratio,
            "period_ms": CPU_PERIOD_S * 1000,
            "duration_s": round(max(partial_s - CPU_PERIOD_S, partial_s / 2), 3),
        }
    if kind == "rendition_outage":
        # Input that never arrives is due to nobody, so an outage of any length leaves no backlog.
        parameters[kind] = {
            "fraction": generator.choice([0.3, 1]),
            "duration_s": generator.choice([backlog_s, 1, 8]),
        }
    return {"kind": kind, "fraction": fraction, "duration_s": backlog_s} | parameters.get(kind, {})


def generate_events(
    generator: random.Random,
    stream: Table,
    fog_count: int,
    fault_kind: str | None,
    first_kinds: Sequence[str],
) -> list[Table]:
    budget_s = BACKLOG_BUDGET_S - get_stream_backlog_s(stream)
    events: list[Table] = []
    at_s = draw_number(generator, FIRST_FAULT_S, FIRST_FAULT_S + 2)
    while at_s < MAX_FAULT_START_S or len(events) < len(first_kinds):
        (kind,) = generator.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))
        if len(events) < len(first_kinds):
            kind = first_kinds[len(events)]
        backlog_s = draw_number(generator, 0.2 * budget_s, budget_s)
        fault = generate_fault(generator, fault_kind or kind, backlog_s, stream)
        if fault["kind"] == "player_slow" and not fault_kind:
            # The downlink drops its excess instead of queueing it, so every chunk of the fault is
            # incomplete until it ends, as in a partition.
            fault["duration_s"] = backlog_s
        events.append({"at_s": at_s} | fault)
        if fault["kind"] == "encoder_stall":
            backlog_s = min(budget_s, fault["duration_s"])
        drained_s = at_s + fault["duration_s"] + backlog_s / RESERVE_FRACTION
        at_s = draw_number(generator, drained_s + 1, drained_s + 3)
    if generator.random() < 0.5:
        cut_count = math.floor(RESERVE_FRACTION * fog_count)
        cut = {"kind": "power_cut", "fraction": cut_count / fog_count, "duration_s": 0}
        events.append({"at_s": at_s, "spread_s": generator.choice([0, 2])} | cut)
    return events


def generate_fog_groups(generator: random.Random, count: int, total_mbps: float) -> list[Table]:
    groups = []
    for weight in generator.choice([(1, 1), (1, 1), (0.6, 1.4)]):
        mean_mbps = weight * total_mbps / count
        spread = generator.choice([0, 0.3])
        group = {
            "count": count // 2,
            "uplink_mbps": [round(mean_mbps * (1 + sign * spread), 3) for sign in (-1, 1)],
            "queue_ms": generator.choice([40, 100, 250]),
        }
        groups.append(group | generate_access(generator) | {"loss": generator.choice([0, 0.002])})
    groups[0]["nat"] = generator.choice(["open", "cone"])  # Every player reaches some node.
    return groups


def generate_player_group(generator: random.Random, count: int) -> Table:
    return {
        "count": count,
        "join_start_s": 0,
        "join_duration_s": generator.choice([2, 8]),
        "join_shape": generator.choice(["uniform", "front-loaded"]),
        "mean_session_s": generator.choice([0, 0, 600]),
        "clock_offset_ms": [-3000, 3000],
        **generate_access(generator),
    }


def generate_scenario(seed: int, fault_kind: str | None, first_kinds: Sequence[str]) -> Table:
    """The short faults are all of `fault_kind`, or else begin with those of `first_kinds`."""
    generator = random.Random(f"transient-{seed}")
    bitrate_mbps = generator.choice([2, 4])
    stream: Table = {
        "bitrate_kbps": bitrate_mbps * 1000,
        "peak_ratio": generator.choice([1, 1, 1.1, 1.25]),
        "peak_duration_s": generator.choice([1, 2]),
        "keyframe_interval_s": generator.choice([0.5, 1, 2]),
        "keyframe_ratio": generator.choice([1, 4, 8]),
    }
    site_count = generator.choice([1, 2, 2, 3])
    fog_count = 2 * site_count * generator.randint(11, 20)
    fog_mbps = generator.uniform(80, 160)
    if (
        generator.random() < 0.9
    ):  # Otherwise the nodes are so small that feeds take most of an edge.
        max_fog_count = 2 * math.floor(fog_mbps / bitrate_mbps / MIN_NODE_STREAM_COUNT / 2)
        fog_count = min(fog_count, max_fog_count)
    # Each edge has room for a few whole streams, so that it can admit players.
    edge_mbps = generator.choice([0.1, 0.2, 0.5]) * fog_mbps + 3 * site_count * bitrate_mbps
    events = generate_events(generator, stream, fog_count, fault_kind, first_kinds)
    # A lone origin's restart takes longer than the playout deadline.
    needs_replicas = any((e["kind"], e.get("role")) == ("kill", "origin") for e in events)
    group_size = math.ceil(OFFERED_RATIO * (fog_mbps + edge_mbps) / bitrate_mbps / 2)
    return {
        "name": f"transient-{seed}",
        "seed": seed,
        "duration_s": get_duration_s(events),
        "stream": stream,
        "origins": {"count": 3 if needs_replicas else generator.choice([1, 3])},
        "edges": {
            "site_count": site_count,
            "total_mbps": round(edge_mbps, 1),
            "site_skew": generator.choice([0, 0.8]),
            "inter_site_rtt_ms": [5, generator.choice([30, 60])],
        },
        "fog": generate_fog_groups(generator, fog_count, fog_mbps),
        "players": [generate_player_group(generator, group_size) for _ in range(2)],
        "events": events,
    }
