"""Scenarios that once exposed a fault, in the simulator. journal/ describes each fault."""

import tomllib
from concurrent.futures import ThreadPoolExecutor
from statistics import mean

import pytest
from processes import REPOSITORY
from test_bench import run_bench

STRESS_DIRECTORY = REPOSITORY / "scenarios" / "stress"
FLOORS = tomllib.loads((REPOSITORY / "tests" / "e2e" / "stress_floors.toml").read_text())


def run_stress(directory, name, *options):
    scenario = STRESS_DIRECTORY / f"{name}.toml"
    return run_bench(directory, scenario, "--mode", "sim", "--threads", 2, *options)


def run_seeds(directory, name, seeds, options):
    """Returns the reports by seed. Without `seeds`, it runs the scenario's own."""

    def run_seed(seed):
        seed_directory = directory / f"seed-{seed or 'default'}"
        seed_directory.mkdir()
        return run_stress(seed_directory, name, *options, *(["--seed", seed] if seed else []))[1]

    with ThreadPoolExecutor(3) as executor:
        return {report["seed"]: report for report in executor.map(run_seed, seeds or [None])}


def test_floors_and_scenarios_have_the_same_names():
    assert FLOORS.keys() == {path.stem for path in STRESS_DIRECTORY.iterdir()}


@pytest.mark.parametrize("name", FLOORS)
@pytest.mark.slow
def test_scenario_meets_its_floors(tmp_path, name):
    floors = FLOORS[name]
    reports = run_seeds(tmp_path, name, floors.get("seeds"), floors.get("options", []))
    open_bug_rule, has_open_bug = floors.get("open_bug_rule"), False
    for seed, report in reports.items():
        assert report["valid"], f"seed {seed}"
        promises = {entry["rule"]: entry["promise"] for entry in report["violation_details"]}
        has_open_bug |= open_bug_rule in promises
        broken_promises = {promise for rule, promise in promises.items() if rule != open_bug_rule}
        assert broken_promises <= set(floors.get("allowed_violations", [])), f"seed {seed}"
        assert report["players"]["carried"] >= floors.get("seed_carried", 0), f"seed {seed}"
        assert report["on_time_fraction"] >= floors.get("seed_on_time_fraction", 0), f"seed {seed}"
    carried_count = mean(report["players"]["carried"] for report in reports.values())
    assert carried_count >= floors.get("open_bug_carried", floors["carried"])
    for key in ("on_time_fraction", "skip_free_fraction"):
        value = mean(report[key] for report in reports.values())
        if floors.get(f"open_bug_{key}", floors[key]) <= value < floors[key]:
            pytest.xfail(f"{key} is {value:.3f}, below its floor of {floors[key]}")
        assert value >= floors[key], key
    if carried_count < floors["carried"]:
        pytest.xfail(f"{carried_count:.1f} are carried, below the floor of {floors['carried']}")
    if has_open_bug:
        pytest.xfail(open_bug_rule)


class MissedFloorError(Exception):
    """A valid run's figure is below its floor."""


# The mark is not strict: any change of a role moves these figures to either side of their floors.
@pytest.mark.xfail(raises=MissedFloorError, reason="journal/bugs/tests-miss-strict-limits.md")
@pytest.mark.parametrize(
    ("name", "min_carried_count", "min_skip_free_fraction"),
    [("fog-short-of-cpu", 90, 0.75), ("many-sites-down", 87, 0.96)],
)
def test_first_seed_meets_the_strict_floors(
    tmp_path, name, min_carried_count, min_skip_free_fraction
):
    _, report = run_stress(tmp_path, name, "--seed", 1)
    assert report["valid"]
    carried_count, skip_free_fraction = report["players"]["carried"], report["skip_free_fraction"]
    if carried_count < min_carried_count or skip_free_fraction < min_skip_free_fraction:
        raise MissedFloorError(f"{carried_count=}, {skip_free_fraction=}")


@pytest.mark.parametrize("seed", [1, 101])
def test_nodes_find_sites_beyond_their_first_four(tmp_path, seed):
    exit_code, report = run_stress(tmp_path, "many-sites-down", "--seed", seed)
    assert exit_code == 0
    assert report["join_ms"]["answer_p99"] is not None


def test_frozen_viewers_return_to_their_capacity_and_recover(tmp_path):
    _, report = run_stress(tmp_path, "viewer-outage")
    assert [name for name, count in report["violations"].items() if count] == ["timeliness"]
    assert report["players"]["admitted"] <= report["timeline"][15]["admitted"] + 3
    assert sum(row["skips"] for row in report["timeline"][34:]) == 0


def test_players_log_the_chunks_that_their_edge_never_received(tmp_path):
    _, report = run_stress(tmp_path, "edge-misses-chunks")
    assert report["valid"]
    assert [name for name, count in report["violations"].items() if count] == ["timeliness"]
