"""The scenarios of tools/measure_match_day.py. docs/bench.md describes each experiment."""

import random
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

SCENARIO_DIRECTORY = Path(__file__).resolve().parent.parent / "scenarios"
CUT_OFFSETS_S = (0, 0.4, 0.8, 1.2, 1.6)  # After a keyframe.

Scenario = dict[str, Any]


@dataclass(frozen=True)
class Run:
    scenario: Scenario
    scale: float = 1


def read_scenario(name: str, seed: int) -> Scenario:
    text = (SCENARIO_DIRECTORY / f"{name}.toml").read_text()
    return {"origins": {}, **tomllib.loads(text), "seed": seed}


def find_fault(scenario: Scenario) -> dict[str, Any] | None:
    """Returns the power cut or the pause whose effect the experiment measures."""
    events = scenario["events"]
    return next((event for event in events if event["kind"] in ("power_cut", "pause")), None)


def create_kickoff(seed: int, viewer_count: int, site_count: int, duration_s: int) -> Scenario:
    """Resizes match-day-ten-sites.toml. Its last event is the power cut."""
    scenario = read_scenario("match-day-ten-sites", seed)
    ratio = viewer_count / scenario["stream"]["expected_viewers"]
    scenario["duration_s"] = duration_s
    scenario["stream"]["expected_viewers"] = viewer_count
    scenario["edges"]["site_count"] = site_count
    for key in ("total_mbps", "edge_core_count", "scheduler_core_count"):
        scenario["edges"][key] = round(scenario["edges"][key] * ratio, 6)
    for group in scenario["fog"] + scenario["players"]:
        group["count"] = max(1, round(group["count"] * ratio))
    return scenario


def list_kickoff_runs(seed: int, viewer_count: int, site_count: int) -> list[Run]:
    scenario = create_kickoff(seed, viewer_count, site_count, duration_s=46)
    scenario["events"].pop()
    return [Run(scenario)]


def list_cut_runs(seed: int, has_offset: bool) -> list[Run]:
    scenario = create_kickoff(seed, viewer_count=1000, site_count=2, duration_s=60)
    if has_offset:
        offset_s = random.Random(seed).uniform(0, scenario["stream"]["keyframe_interval_s"])
        scenario["events"][-1]["at_s"] += round(offset_s, 2)
    return [Run(scenario)]


def list_large_cut_runs(seed: int, fraction: float) -> list[Run]:
    """Each of the five times has its own seed. The joins take 60% of the time."""
    runs = []
    for index, offset_s in enumerate(CUT_OFFSETS_S):
        run_seed = len(CUT_OFFSETS_S) * (seed - 1) + index + 1
        scenario = create_kickoff(run_seed, viewer_count=500, site_count=2, duration_s=32)
        scenario["stream"]["peak_ratio"] = 1
        for table in scenario["players"] + scenario["events"][:-1]:
            for key in table.keys() & {"join_start_s", "join_duration_s", "at_s", "spread_s"}:
                table[key] = round(table[key] * 0.6, 6)
        scenario["events"][-1].update(at_s=26 + offset_s, fraction=fraction)
        runs.append(Run(scenario))
    return runs


def create_regional_cut(seed: int, viewer_count: int, site_count: int, offset_s: float) -> Scenario:
    """A cut of 20%, `offset_s` after a keyframe. From five sites on, it takes a whole site."""
    scenario = create_kickoff(seed, viewer_count, site_count, duration_s=33)
    scenario["stream"]["peak_ratio"] = 1
    for group in scenario["players"]:
        group.update(join_start_s=1, join_duration_s=20)
    scenario["events"] = [scenario["events"][-1] | {"at_s": 26 + offset_s, "fraction": 0.2}]
    return scenario


def list_regional_cut_runs(seed: int) -> list[Run]:
    first_seed = len(CUT_OFFSETS_S) * (seed - 1) + 1
    return [
        Run(create_regional_cut(first_seed + index, 1000, 6, offset_s))
        for index, offset_s in enumerate(CUT_OFFSETS_S)
    ]


def list_stall_runs(seed: int, role: str) -> list[Run]:
    scenario = read_scenario("match-day-real-servers", seed)
    scenario["duration_s"] = 110
    scenario["events"] = [
        {"at_s": 78.9, "kind": "pause", "role": role, "fraction": 1.0, "duration_s": 1}
    ]
    return [Run(scenario, scale=0.125)]


# Each returns the runs of one seed. That seed's figures are the means over those runs.
EXPERIMENTS: dict[str, Callable[[int], list[Run]]] = {
    "cut": partial(list_cut_runs, has_offset=False),
    "cut-offset": partial(list_cut_runs, has_offset=True),
    "kickoff": partial(list_kickoff_runs, viewer_count=1000, site_count=2),
    "ten-sites": partial(list_kickoff_runs, viewer_count=2000, site_count=10),
    "ten-sites-cut": lambda seed: [Run(read_scenario("match-day-ten-sites", seed))],
    "phases-5": partial(list_large_cut_runs, fraction=0.05),
    "phases-20": partial(list_large_cut_runs, fraction=0.2),
    "phases-35": partial(list_large_cut_runs, fraction=0.35),
    "regional-20": list_regional_cut_runs,
    "real-servers": lambda seed: [Run(read_scenario("match-day-real-servers", seed), scale=0.25)],
    "fog-stall": partial(list_stall_runs, role="fog"),
    "edge-stall": partial(list_stall_runs, role="edge"),
}
