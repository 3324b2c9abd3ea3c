"""The features that a random scenario of any class may have, in any combination.

Each has its own generator, so the rest of the seed's schedule does not change.
"""

import random

from control_schedules import add_controls
from mixed_schedules import ROLES, Table, draw_number, generate_player_group, get_duration_s

LADDERS = [[0.5], [0.6, 0.3], [0.6, 0.3, 0.125]]
FEATURE_PROBABILITIES = {
    "ladder": 0.5,
    "isps": 0.4,
    "browsers": 0.4,
    "slow_lines": 0.3,
    "liars": 0.2,
    "cpu_limit": 0.3,
    "rendition_outage": 0.25,
    "controls": 1,
}
# Saved schedules and recorded results name lower seeds, which must keep their schedules.
FIRST_CONTROL_SEED = 100_000_000


def draw_features(seed: int) -> list[str]:
    generator = random.Random(f"features-{seed}")
    names = [name for name, share in FEATURE_PROBABILITIES.items() if generator.random() < share]
    return [name for name in names if name != "controls" or seed >= FIRST_CONTROL_SEED]


def add_event(scenario: Table, event: Table) -> None:
    scenario["events"].append(event)
    scenario["duration_s"] = max(scenario["duration_s"], get_duration_s(scenario["events"]))


def generate_severe_event(generator: random.Random, bitrate_mbps: float) -> Table:
    """Each of these may force players to a lower rendition."""
    variants: list[Table] = [
        {"kind": "player_slow", "downlink_mbps": bitrate_mbps * generator.choice([0.25, 0.5, 1])},
        {"kind": "power_cut"},
        {"kind": "encoder_stall"},
        {
            "kind": "delay_spike",
            "role": generator.choice(ROLES),
            "delay_ms": generator.choice([50, 200, 800]),
        },
    ]
    return generator.choices(variants, weights=[3, 3, 1, 1])[0] | {
        "at_s": draw_number(generator, 6, 20),
        "fraction": draw_number(generator, 0.1, 0.7),
        "duration_s": generator.choice([0, 2, 8]),
    }


def add_ladder(scenario: Table, severe: bool) -> None:
    generator = random.Random(f"ladder-{scenario['seed']}")
    stream = scenario["stream"]
    top_kbps = stream["bitrate_kbps"]
    stream["lower_renditions_kbps"] = [top_kbps * ratio for ratio in generator.choice(LADDERS)]
    player_count = sum(group["count"] for group in scenario["players"])
    stream["expected_viewers"] = round(player_count * generator.choice([0, 0, 0.7, 1, 1.3]))
    if severe:
        events = scenario["events"]
        for _ in range(generator.randint(0, 2)):
            events.append(generate_severe_event(generator, top_kbps / 1000))
        scenario["duration_s"] = get_duration_s(events)
    # A lowered player must be back at its rendition within this further time.
    scenario["duration_s"] += generator.choice([0, 0, 25])


def add_isps(scenario: Table) -> None:
    generator = random.Random(f"isps-{scenario['seed']}")
    scenario["edges"] |= {
        "isp_shares": generator.choice([[0.5, 0.5], [0.9, 0.1], [0.35, 0.3, 0.2, 0.15]]),
        "unknown_location_fraction": generator.choice([0, 0.05, 0.5, 1]),
        "fog_site_skew": generator.choice([-1, 0, 1]),
    }


def add_slow_lines(scenario: Table) -> None:
    """Adds a few viewers whose lines are below the highest rendition, or below the lowest too."""
    generator = random.Random(f"slow-lines-{scenario['seed']}")
    top_mbps = scenario["stream"]["bitrate_kbps"] / 1000
    ratios = generator.choice([(0.1, 0.5), (0.3, 0.9), (0.8, 1.3)])
    group = {
        "count": generator.randint(1, 4),
        "downlink_mbps": [round(top_mbps * ratio, 3) for ratio in ratios],
    }
    scenario["players"].append(generate_player_group(generator) | group)


def add_browsers(scenario: Table) -> None:
    """Moves a part of each group of viewers, or all of it, to browsers."""
    generator = random.Random(f"browsers-{scenario['seed']}")
    share = generator.choice([0.33, 0.67, 1])
    groups = []
    for group in scenario["players"]:
        browser_count = round(share * group["count"])
        groups.append(group | {"count": group["count"] - browser_count})
        groups.append(group | {"count": browser_count, "client": "browser"})
    scenario["players"] = [group for group in groups if group["count"] > 0]


def add_liars(scenario: Table, severe: bool) -> None:
    generator = random.Random(f"liars-{scenario['seed']}")
    event = {
        "at_s": draw_number(generator, 0, 14),
        "kind": "player_lie",
        "fraction": draw_number(generator, 0.02, 0.3 if severe else 0.05),
        "duration_s": 0,
    }
    add_event(scenario, event)


def add_cpu_limit(scenario: Table, severe: bool) -> None:
    generator = random.Random(f"cpu-limit-{scenario['seed']}")
    role = generator.choice([*ROLES, "edge", "edge", "fog", "fog"])
    event = {
        "at_s": draw_number(generator, 4, 22),
        "kind": "cpu_limit",
        "role": role,
        "fraction": draw_number(generator, 0.05, 1 if severe else 0.2),
        "run_fraction": draw_number(generator, 0.1 if severe else 0.5, 0.9),
        "period_ms": generator.choice([20, 100, 100, 500] if severe else [20, 100]),
        "duration_s": generator.choice([0, 2, 8, 20] if severe else [2, 4, 8]),
    }
    add_event(scenario, event)


def add_rendition_outage(scenario: Table, severe: bool) -> None:
    """A fraction of 0.3 is the active origin alone."""
    generator = random.Random(f"rendition-outage-{scenario['seed']}")
    durations_s: list[float] = [0, 1, 3, 8] if severe else [0.3, 1, 8]
    event = {
        "at_s": draw_number(generator, 4, 22),
        "kind": "rendition_outage",
        "fraction": generator.choice([0.3, 1]),
        "duration_s": generator.choice(durations_s),
    }
    add_event(scenario, event)


def select_stopped_renditions(scenario: Table) -> None:
    generator = random.Random(f"stopped-renditions-{scenario['seed']}")
    lowest_index = len(scenario["stream"].get("lower_renditions_kbps", []))
    for event in scenario["events"]:
        if event["kind"] == "rendition_outage":
            index = generator.randint(0, lowest_index)
            event["rendition_index"] = generator.choice([0, index, lowest_index])


def add_features(scenario: Table, features: list[str], schedule_class: str) -> None:
    """A transient scenario has its cpu_limit and its rendition_outage already."""
    severe = schedule_class == "severe"
    if "slow_lines" in features:
        add_slow_lines(scenario)
    if "browsers" in features:
        add_browsers(scenario)
    if "liars" in features:
        add_liars(scenario, severe)
    if "cpu_limit" in features and schedule_class != "transient":
        add_cpu_limit(scenario, severe)
    if "rendition_outage" in features and schedule_class != "transient":
        add_rendition_outage(scenario, severe)
    if "ladder" in features:
        add_ladder(scenario, severe)
    if "isps" in features:
        add_isps(scenario)
    select_stopped_renditions(scenario)
    if "controls" in features:
        add_controls(scenario, schedule_class)
