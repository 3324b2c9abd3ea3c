"""`fogrelay plan` against a running origin, and against the simulator."""

import json

import pytest
from open_bugs import OpenBugError
from processes import run_fogrelay
from test_bench import SMOKE, run_bench

FULL_SCENARIO = """
name = "full"
duration_s = 26
stream = {{ bitrate_kbps = 1000, peak_ratio = 1.25, keyframe_ratio = 4 }}
edges = {{ site_count = {site_count}, total_mbps = {edge_mbps} }}
fog = [
  {{ count = 50, uplink_mbps = [1, 5], nat = "cone" }},
  {{ count = 50, uplink_mbps = [1, 5], nat = "port-restricted" }},
]
players = [{{ count = 400, join_start_s = 0, join_duration_s = 15, nat = "{player_nat}" }}]
"""
SMALL_EDGES_SCENARIO = """
name = "small-edges"
duration_s = 40
stream = { bitrate_kbps = 1500 }
edges = { site_count = 5, total_mbps = 44.8 }
fog = [{ count = 69, uplink_mbps = [2.89, 16.35], nat = "open" }]
players = [
  { count = 20, join_start_s = 0, join_duration_s = 30, edge_only = true },
  { count = 592, join_start_s = 0, join_duration_s = 30, nat = "open" },
]
"""


def test_plan_assumes_the_peak_rate_that_an_origin_declares_by_default(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 2000)
    (origin,) = cluster.get_members("origin")
    peak_rate_kbps = origin.get_metrics()["origin_declared_peak_bytes_per_second"] / 125

    command = """plan --viewers 1000 --bitrate-kbps 2000 --edge-gbps 1 --fog-count 10
        --fog-uplink-mbps 36""".split()
    assert json.loads(run_fogrelay(*command, "--json").stdout)["peak_rate_kbps"] == peak_rate_kbps
    assert f"peak_rate_kbps is {peak_rate_kbps:.0f}." in run_fogrelay(*command).stdout


@pytest.mark.parametrize(
    ("site_count", "edge_mbps", "player_nat"),
    [
        (2, 60, "open"),
        (1, 24, "open"),
        pytest.param(
            2,
            60,
            "symmetric",
            marks=pytest.mark.xfail(raises=OpenBugError, reason="plan-errs-by-13-percent.md"),
        ),
    ],
    ids=["full_fog", "small_edges", "half_of_the_fog_unreachable"],
)
def test_plan_of_a_scenario_is_within_3_percent_of_bench(
    tmp_path, site_count, edge_mbps, player_nat
):
    scenario = tmp_path / "full.toml"
    scenario.write_text(
        FULL_SCENARIO.format(site_count=site_count, edge_mbps=edge_mbps, player_nat=player_nat)
    )
    plan = json.loads(run_fogrelay("plan", scenario, "--seed", 7, "--json").stdout)
    _, report = run_bench(tmp_path, scenario, "--mode", "sim", "--seed", 7)
    assert plan["waiting_viewers"] > 0
    assert report["skip_free_fraction"] == 1 and report["on_time_fraction"] == 1
    assert not any(report["violations"].values())
    error_ratio = abs(plan["carried_viewers"] / report["players"]["carried"] - 1)
    assert error_ratio <= 0.04
    if error_ratio > 0.03:
        raise OpenBugError(error_ratio)


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="plan-errs-by-13-percent.md")
def test_plan_is_within_5_percent_of_bench_for_edges_of_six_streams(tmp_path):
    scenario = tmp_path / "small-edges.toml"
    scenario.write_text(SMALL_EDGES_SCENARIO)
    for seed in range(1, 6):
        plan = json.loads(run_fogrelay("plan", scenario, "--seed", seed, "--json").stdout)
        _, report = run_bench(tmp_path, scenario, "--mode", "sim", "--seed", seed)
        planned_count, carried_count = plan["carried_viewers"], report["players"]["carried"]
        assert carried_count > 0
        if planned_count != pytest.approx(carried_count, rel=0.05):
            raise OpenBugError(f"seed {seed}: {planned_count} planned, {carried_count} carried")


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ([], "--viewers"),
        ([SMOKE, "--viewers", 5], "--viewers"),
        (["--seed", 3], "scenario"),
        (["absent.toml"], "absent.toml"),
        (
            """--viewers 9 --bitrate-kbps 900 --edge-gbps 1 --fog-count 0 --fog-uplink-mbps 1
            --lower-renditions-kbps 500,900""".split(),
            "--lower-renditions-kbps",
        ),
    ],
)
def test_plan_names_the_invalid_argument(arguments, cause):
    result = run_fogrelay("plan", *arguments, check=False)
    assert result.returncode > 0 and cause in result.stderr
