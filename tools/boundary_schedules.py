"""Schedules with one or two breaks, expiring tokens, and one to three outages around a command."""

import random

from control_schedules import RECOVERY_S
from mixed_schedules import Table, draw_number

FEATURES = ["ladder", "browsers"]
BREAK_DURATIONS_S = [0.2, 1, 3, 8]


def generate_outage(generator: random.Random, command_time_s: float) -> Table:
    variants: list[Table] = [
        {"kind": "partition", "role": "origin", "fraction": 1},
        {"kind": "partition", "role": "edge", "from_role": "origin", "fraction": 1},
        {"kind": "partition", "role": "edge", "fraction": generator.choice([0.5, 1])},
        {"kind": "kill", "role": "origin", "fraction": generator.choice([0.3, 1])},
        {"kind": "pause", "role": "origin", "fraction": generator.choice([0.3, 1])},
        {"kind": "kill", "role": "edge", "fraction": generator.choice([0.5, 1])},
        {"kind": "partition", "role": "player", "fraction": 0.4},
    ]
    duration_s = generator.choice([1, 2, 4, 8])
    start_s = round(max(4, command_time_s - generator.uniform(-0.5, duration_s)), 3)
    return generator.choice(variants) | {"at_s": start_s, "duration_s": duration_s}


def generate_break(generator: random.Random, start_s: float) -> Table:
    return {
        "at_s": round(start_s, 3),
        "kind": "control",
        "action": "end-match",
        "spread_s": generator.choice([0, 0.1, 1]),
        "duration_s": generator.choice(BREAK_DURATIONS_S),
    }


def replace_events(scenario: Table) -> None:
    generator = random.Random(f"boundary-{scenario['seed']}")
    events = [generate_break(generator, draw_number(generator, 9, 12))]
    end_s = events[0]["at_s"]
    restart_s = end_s + events[0]["duration_s"]
    if generator.random() < 0.4:
        events.append(generate_break(generator, restart_s + generator.uniform(1.1, 3)))
    for _ in range(generator.randint(1, 3)):
        events.append(generate_outage(generator, generator.choice([end_s, end_s, restart_s])))
    events.append({"at_s": 6, "kind": "token_expiry", "fraction": 0.25, "duration_s": 0})
    scenario["events"] = events
    scenario["duration_s"] = int(max(e["at_s"] + e["duration_s"] for e in events) + RECOVERY_S)
