"""Admission while an edge is overloaded or the cluster is full, in the simulator."""

import pytest
from processes import REPOSITORY
from test_bench import run_bench
from test_stress import run_seeds, run_stress

SCENARIO_DIRECTORY = REPOSITORY / "scenarios" / "admission"


def test_a_saturated_edge_admits_nobody_between_the_reports_of_a_skipping_viewer(tmp_path):
    reports = run_seeds(tmp_path, "one-skipping-viewer", [None, 1, 2, 3], []).values()
    assert any(report["skip_free_fraction"] < 1 for report in reports)
    assert all(report["violations"]["admission"] == 0 for report in reports)


@pytest.mark.parametrize("name", ["distant-overload", "isolated-overload", "unmeasured-overload"])
def test_admissions_respect_an_overload_that_other_edges_cannot_observe(tmp_path, name):
    _, report = run_stress(tmp_path, name)
    assert report["skip_free_fraction"] < 1
    assert "admitted_during_overload" not in [rule["rule"] for rule in report["violation_details"]]


@pytest.mark.parametrize("seed", range(1, 7))
def test_overloaded_edges_admit_nobody_although_their_ledgers_have_room(tmp_path, seed):
    scenario = SCENARIO_DIRECTORY / "all-edges-slow.toml"
    _, report = run_bench(tmp_path, scenario, "--mode", "sim", "--seed", seed)
    assert report["skip_free_fraction"] < 1
    assert "admitted_during_overload" not in [rule["rule"] for rule in report["violation_details"]]


@pytest.mark.slow
def test_one_slow_edge_delays_no_join_at_the_others(tmp_path):
    _, report = run_bench(tmp_path, SCENARIO_DIRECTORY / "one-slow-edge.toml", "--mode", "sim")
    assert report["players"]["admitted"] == report["players"]["offered"]
    assert report["join_ms"]["wait_p99"] < 2500
    assert report["violations"]["admission"] == 0
    assert all(group["carried"] == group["offered"] for group in report["groups"][:2])


@pytest.mark.slow
def test_nat_types_get_similar_shares_of_a_full_cluster(tmp_path):
    options = ["--mode", "sim", "--bitrate-scale", 0.1, "--seed", 2]
    exit_code, report = run_bench(tmp_path, SCENARIO_DIRECTORY / "nat-fairness.toml", *options)
    shares = [group["carried"] / group["offered"] for group in report["groups"]]
    assert exit_code == 0
    assert max(shares) - min(shares) <= 0.15
    assert report["players"]["carried"] >= 650
