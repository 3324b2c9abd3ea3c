"""The feature `controls`: operators' commands, changes of account and restarts of players.

Most events are placed near the start or the end of another one, because a wrong answer needs a node
that has missed a boundary.
"""

import math
import random

from mixed_schedules import Table, draw_number

# After the last event. A player has 15 s to join the next match.
RECOVERY_S = 20
# Saved schedules and recorded results name lower seeds, which must keep their schedules.
FIRST_ROLLOUT_SEED = 102_000_000
BREAK_DURATIONS_S = [0, 0.2, 1, 3, 3, 8, 8, 20]


def draw_time_s(generator: random.Random, events: list[Table]) -> float:
    if not events or generator.random() < 0.25:
        return draw_number(generator, 6, 25)
    event = generator.choice(events)
    time_s: float = event["at_s"] + event["duration_s"] * generator.choice([0, 0.5, 1])
    return round(max(4, time_s + generator.uniform(-2, 2)), 3)


def generate_match_end(generator: random.Random, events: list[Table]) -> Table:
    return {
        "at_s": draw_time_s(generator, events),
        "kind": "control",
        "action": "end-match",
        "spread_s": generator.choice([0, 0.1, 1]),
        "duration_s": generator.choice(BREAK_DURATIONS_S),
    }


def generate_access_event(
    generator: random.Random, events: list[Table], schedule_class: str
) -> Table:
    """A transient schedule is full, so it has no supply to drain or to revoke."""
    supply_weight = 0 if schedule_class == "transient" else 1
    max_supply_fraction = 0.7 if schedule_class == "severe" else 0.05
    control: Table = {"kind": "control", "duration_s": generator.choice([0, 1, 4, 12])}
    supply_control = control | {"fraction": draw_number(generator, 0.01, max_supply_fraction)}
    variants: list[tuple[Table, int]] = [
        (control | {"action": "revoke-accounts"}, 2),
        (control | {"action": "freeze-joins", "duration_s": generator.choice([4, 12, 25])}, 1),
        (supply_control | {"action": "revoke-nodes"}, supply_weight),
        (supply_control | {"action": "drain"}, supply_weight),
        ({"kind": "change_account", "duration_s": 0}, 2),
        ({"kind": "restart", "duration_s": generator.choice([0, 1, 8, 20])}, 2),
        ({"kind": "token_expiry", "duration_s": 0}, 2),
    ]
    common_keys = {
        "at_s": draw_time_s(generator, events),
        "fraction": draw_number(generator, 0.05, 0.5),
        "spread_s": generator.choice([0, 0.1, 1]),
    }
    tables, weights = zip(*variants, strict=True)
    variant: Table = generator.choices(tables, weights)[0]
    return common_keys | variant


def generate_rollout_events(generator: random.Random, events: list[Table]) -> list[Table]:
    """A rotation ends the access of an absent player whose token has expired, so it needs none."""
    rollout: Table = {
        "action": "set-rollout",
        "fraction": generator.choice([0.3, 0.7, 1]),
        "duration_s": generator.choice([0, 4, 12, 20]),
    }
    rotation: Table = {"action": "rotate", "duration_s": generator.choice([4, 8, 16])}
    has_expiry = any(event["kind"] == "token_expiry" for event in events)
    return [
        {"at_s": draw_time_s(generator, events), "kind": "control", "spread_s": 0.1} | variant
        for variant in ([rollout] if has_expiry else [rollout, rotation])
        if generator.random() < 0.3
    ]


def drains_every_site(events: list[Table], site_count: int) -> bool:
    """`fogrelay drain` refuses to drain the last site."""
    fractions = [event["fraction"] for event in events if event.get("action") == "drain"]
    return bool(sum(math.ceil(fraction * site_count) for fraction in fractions) >= site_count)


def add_controls(scenario: Table, schedule_class: str) -> None:
    generator = random.Random(f"controls-{scenario['seed']}")
    events = scenario["events"]
    fault_count = len(events)
    for _ in range(generator.choice([0, 1, 1, 1, 2])):
        events.append(generate_match_end(generator, events))
    for _ in range(generator.randint(1, 4)):
        event = generate_access_event(generator, events, schedule_class)
        if not drains_every_site([*events, event], scenario["edges"]["site_count"]):
            events.append(event)
    if scenario["seed"] >= FIRST_ROLLOUT_SEED:
        events += generate_rollout_events(generator, events)
    for event in events[fault_count:]:
        end_s = math.ceil(event["at_s"] + event["spread_s"] + event["duration_s"])
        scenario["duration_s"] = max(scenario["duration_s"], end_s + RECOVERY_S)
