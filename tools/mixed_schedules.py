"""Random scenarios with faults of any kind and size.

A multiple of 4 gives faults that the supply can absorb, so every promise must hold. Any other seed
gives faults of any severity, such as the loss of all edges, so timeliness may fail. An odd seed
also has up to 16 sites, long paths and more loss on players' links. In every scenario, each
admitted player that fits must be playing 10 s after the last fault.
"""

import math
import random
from typing import Any

Table = dict[str, Any]

MIN_DURATION_S = 32
# After the last fault: 10 s to recover, two windows of 2 s, and the playout deadline.
RECOVERY_S = 16
GRACE_PERIOD_S = 15
NAT_TYPES = ["open", "open", "cone", "port-restricted", "symmetric"]
ROLES = ["origin", "edge", "scheduler", "fog", "player", "site"]
EVENT_KINDS = [
    *["kill", "pause", "partition"] * 3,
    "power_cut",
    "fog_drop",
    "fog_corrupt",
    "fog_slow",
    "edge_slow",
    "player_loss",
    "player_lie",
    "path_mtu",
    "bitrate_change",
    "leave",
]


def is_severe(seed: int) -> bool:
    return seed % 4 != 0


def has_long_paths(seed: int) -> bool:
    return seed % 2 == 1


def draw_number(generator: random.Random, low: float, high: float) -> float:
    return round(generator.uniform(low, high), 3)


def generate_access(generator: random.Random) -> Table:
    low_rtt_ms = generator.choice([5, 10, 30])
    return {
        "access_rtt_ms": [low_rtt_ms, low_rtt_ms + generator.choice([5, 30])],
        "jitter_ms": generator.choice([0, 2, 10]),
        "loss": generator.choice([0, 0.002, 0.01]),
        "loss_burst": generator.choice([1, 3]),
        "nat": generator.choice(NAT_TYPES),
    }


def generate_fog_group(generator: random.Random, bitrate_mbps: float) -> Table:
    return {
        "count": generator.randint(12, 30),
        "uplink_mbps": [bitrate_mbps, bitrate_mbps * generator.choice([1, 2, 4])],
        "declared_ratio": generator.choice([1, 1, 1.3]),
        "queue_ms": generator.choice([30, 100]),
        "mean_uptime_s": generator.choice([0, 200]),
        "viewer_fraction": generator.choice([0, 0.3]),
        **generate_access(generator),
    }


def generate_player_group(generator: random.Random) -> Table:
    return {
        "count": generator.randint(8, 16),
        "join_start_s": generator.randint(0, 3),
        "join_duration_s": generator.choice([1, 5, 15]),
        "join_shape": generator.choice(["uniform", "front-loaded"]),
        "mean_session_s": generator.choice([0, 40]),
        "clock_offset_ms": [-3000, 3000],
        "udp_blocked": generator.random() < 0.1,
        "edge_only": generator.random() < 0.1,
        **generate_access(generator),
    }


def generate_outage(generator: random.Random, kind: str, severe: bool) -> Table:
    """A frozen or isolated player cannot avoid skips, so that fault is severe."""
    role = generator.choice(ROLES if severe or kind == "kill" else ROLES[:4] + ROLES[5:])
    event: Table = {"role": role}
    if role == "origin":
        event["fraction"] = 0.3
    if kind == "kill":
        event["disk"] = generator.choice(["kept", "stale", "empty"])
    if kind == "partition":
        event["from_role"] = generator.choice([*ROLES, "all"])
    return event


def generate_event(generator: random.Random, at_s: float, severe: bool) -> Table:
    kind = generator.choice([kind for kind in EVENT_KINDS if severe or kind != "path_mtu"])
    parameters: dict[str, Table] = {
        "power_cut": {"include_players": generator.random() < 0.5},
        "fog_drop": {
            "drop": generator.choice([0.03, 0.3, 1]),
            "unit": generator.choice(["chunk", "packet"]),
        },
        "fog_corrupt": {
            "rate": generator.choice([0.01, 0.2, 1]),
            "mode": generator.choice(["flip", "replay"]),
        },
        "fog_slow": {"uplink_ratio": draw_number(generator, 0.2, 0.9)},
        "edge_slow": {"capacity_ratio": draw_number(generator, 0.05 if severe else 0.7, 0.9)},
        "player_loss": {"loss": generator.choice([0.1, 0.5]) if severe else 0.05},
        "path_mtu": {"bytes": generator.choice([0, 1280])},
        "bitrate_change": {"bitrate_ratio": draw_number(generator, 0.3, 1.6 if severe else 1)},
    }
    is_outage = kind in ("kill", "pause", "partition")
    return {
        "at_s": at_s,
        "kind": kind,
        "fraction": draw_number(generator, 0.05, 1 if severe else 0.2),
        "spread_s": generator.choice([0, 1]),
        "duration_s": generator.choice([0, 0.3, 2, 8]) if severe else generator.choice([0.3, 2, 4]),
        **(generate_outage(generator, kind, severe) if is_outage else parameters.get(kind, {})),
    }


def generate_player_absence(generator: random.Random) -> list[Table]:
    """Players are frozen or cut off for less than, about, or more than the grace period."""
    offset_s = generator.choice([-9, -3, -1, -0.1, 0.5, 3, 8, 20])
    event: Table = {
        "at_s": draw_number(generator, 6, 16),
        "kind": generator.choice(["pause", "partition"]),
        "role": "player",
        "fraction": draw_number(generator, 0.05, 0.7),
        "spread_s": generator.choice([0, 1]),
        "duration_s": GRACE_PERIOD_S + offset_s,
    }
    if event["kind"] == "partition":
        event["from_role"] = generator.choice(["all", "all", "edge", "site"])
    return [event]


def generate_repeated_outages(generator: random.Random, variants: list[Table]) -> list[Table]:
    events = []
    at_s = draw_number(generator, 5, 16)
    for _ in range(generator.randint(2, 4)):
        duration_s = generator.choice([0.3, 2, 5])
        events.append({"at_s": at_s, "duration_s": duration_s, **generator.choice(variants)})
        at_s = draw_number(generator, at_s + duration_s + 0.5, at_s + duration_s + 4)
    return events


def generate_edge_outages(generator: random.Random) -> list[Table]:
    """Edges that lose the origin or most of their capacity say that they are unavailable."""
    fraction = generator.choice([0.25, 0.5, 1])
    variants: list[Table] = [
        {"kind": "partition", "role": "edge", "from_role": "origin", "fraction": fraction},
        {"kind": "edge_slow", "capacity_ratio": 0.3, "fraction": fraction},
        {"kind": generator.choice(["pause", "kill"]), "role": "edge", "fraction": fraction},
    ]
    return generate_repeated_outages(generator, variants)


def generate_origin_restarts(generator: random.Random) -> list[Table]:
    variants = [{"kind": "kill", "role": "origin", "fraction": fraction} for fraction in (0.3, 1)]
    return generate_repeated_outages(generator, variants)


def generate_stale_edge_restart(generator: random.Random, site_count: int) -> list[Table]:
    """All origins restart, and the only edge that remembers the stream is behind."""
    at_s = draw_number(generator, 6, 12)
    duration_s = generator.choice([0.5, 3, 8])
    cut: Table = {"kind": "partition", "role": "edge", "from_role": "origin", "site": 0}
    restart: Table = {"kind": "kill", "at_s": at_s + duration_s, "duration_s": 2, "fraction": 1}
    return [
        cut | {"at_s": at_s, "duration_s": duration_s + 1, "fraction": 1},
        restart | {"role": "origin"},
        *(restart | {"role": "edge", "site": site} for site in range(1, site_count)),
    ]


def add_origin_faults(seed: int, origins: Table, site_count: int, events: list[Table]) -> None:
    """Draws from a generator of its own, so that the seed's other values stay the same."""
    generator = random.Random(f"origin-{seed}")
    if origins["count"] == 3 and generator.random() < 0.3:
        origins["failover_delay_ms"] = generator.choice([1000, 2500])
    if generator.random() < 0.1:
        events += generate_stale_edge_restart(generator, site_count)
        events.sort(key=lambda event: float(event["at_s"]))


def generate_events(generator: random.Random, severe: bool) -> list[Table]:
    events: list[Table] = []
    if severe:
        for generate in (generate_player_absence, generate_edge_outages, generate_origin_restarts):
            if generator.random() < 0.3:
                events += generate(generator)
        event_count = generator.randint(0, 2) if events else generator.randint(1, 5)
        event_times = [draw_number(generator, 0, 24) for _ in range(event_count)]
    else:
        event_times = [draw_number(generator, start_s, start_s + 2) for start_s in (4, 13, 22)]
    events += [generate_event(generator, at_s, severe) for at_s in event_times]
    return sorted(events, key=lambda event: float(event["at_s"]))


def get_duration_s(events: list[Table]) -> int:
    end_s = max(event["at_s"] + event.get("spread_s", 0) + event["duration_s"] for event in events)
    return max(MIN_DURATION_S, math.ceil(float(end_s)) + RECOVERY_S)


def fill_system(generator: random.Random, fog_groups: list[Table], groups: list[Table]) -> None:
    """Leaves few fog nodes, and adds late players that queue for whatever becomes free."""
    del fog_groups[1:]
    fog_groups[0]["count"] = generator.randint(4, 12)
    latecomers = {"count": 30, "join_start_s": 5, "join_duration_s": generator.choice([5, 25])}
    groups.append(generate_player_group(generator) | latecomers)


def widen_scenario(generator: random.Random, edges: Table, player_groups: list[Table]) -> None:
    site_count = generator.choice([2, 4, 8, 16])
    edges["site_count"] = site_count
    edges["total_mbps"] = site_count * generator.choice([15, 50])
    edges["inter_site_rtt_ms"] = [5, generator.choice([30, 120])]
    for group in player_groups:
        low_rtt_ms = generator.choice([5, 30, 150, 400])
        group["access_rtt_ms"] = [low_rtt_ms, low_rtt_ms + generator.choice([5, 100])]
        group["jitter_ms"] = generator.choice([0, 10, 40])
        group["loss"] = generator.choice([0.002, 0.05, 0.3])


def generate_scenario(seed: int) -> Table:
    generator = random.Random(seed)
    severe = is_severe(seed)
    bitrate_mbps = generator.choice([1, 2, 4])
    stream: Table = {
        "bitrate_kbps": bitrate_mbps * 1000,
        "peak_ratio": generator.choice([1, 1.2]),
        "keyframe_interval_s": generator.choice([0.5, 1, 2]),
        "keyframe_ratio": generator.choice([1, 4, 8]),
    }
    edges: Table = {
        "site_count": generator.randint(1 if severe else 3, 4),
        "total_mbps": bitrate_mbps * generator.choice([15, 50] if severe else [100]),
        "site_skew": generator.choice([0, 1]),
        "failure_domains_per_site": generator.choice([4, 20]),
    }
    events = generate_events(generator, severe)
    # A lone origin that loses its disk cannot keep the durability promise.
    has_origin_fault = any("origin" in (e.get("role"), e.get("from_role")) for e in events)
    loses_disk = any(e.get("role") == "origin" and e.get("disk", "kept") != "kept" for e in events)
    needs_replicas = loses_disk or (has_origin_fault and not severe)
    origins: Table = {"count": 3 if needs_replicas else generator.choice([1, 3])}
    fog_groups = [
        generate_fog_group(generator, bitrate_mbps) for _ in range(generator.randint(1, 2))
    ]
    player_groups = [generate_player_group(generator) for _ in range(generator.randint(1, 2))]
    is_full = severe and generator.random() < 0.4
    if is_full:
        fill_system(generator, fog_groups, player_groups)
    if has_long_paths(seed):
        widen_scenario(generator, edges, player_groups)
    if is_full:
        edges["total_mbps"] = bitrate_mbps * max(15, 3 * edges["site_count"])
    if severe:
        add_origin_faults(seed, origins, edges["site_count"], events)
    return {
        "name": f"random-{seed}",
        "seed": seed,
        "duration_s": get_duration_s(events),
        "stream": stream,
        "origins": origins,
        "edges": edges,
        "fog": fog_groups,
        "players": player_groups,
        "events": events,
    }
