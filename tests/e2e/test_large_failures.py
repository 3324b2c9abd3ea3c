"""Failures of a third of a full system's supply, in the simulator. See journal/step-down.md."""

from statistics import mean

import pytest
from match_day_figures import count_violations
from match_day_scenarios import create_regional_cut
from open_bugs import OpenBugError
from random_scenarios import format_scenario
from test_bench import run_bench

SCENARIO = """name = "large-failure"
duration_s = 27

[stream]
keyframe_ratio = 8
lower_renditions_kbps = [2400, 1200, 500]

[edges]
site_count = 1
total_mbps = 110
isp_shares = [0.65, 0.35]

[[fog]]
count = 50
uplink_mbps = [14, 26]

[[players]]
count = 260
join_start_s = 1
join_duration_s = 6

[[events]]
at_s = 14
spread_s = 2
"""
EVENTS = {
    "scattered": 'kind = "kill"\nrole = "fog"\nfraction = 0.35',
    "one-isp": 'kind = "power_cut"\nisp = 1\nfraction = 1',
    "throttled": 'kind = "fog_slow"\nfraction = 0.35\nuplink_ratio = 0.2',
    "policed": 'kind = "fog_policer"\nisp = 1\nfraction = 1\nuplink_mbps = 4',
    "no-scheduler": 'kind = "kill"\nrole = "fog"\nfraction = 0.2\n'
    '[[events]]\nat_s = 14\nkind = "kill"\nrole = "scheduler"\nfraction = 1',
}
OPEN_BUG = pytest.mark.xfail(reason="journal/bugs/policed-nodes-cause-no-step-down.md")


def run_failure(directory, name, *options):
    path = directory / "scenario.toml"
    path.write_text(f"{SCENARIO}{EVENTS[name]}\n")
    return run_bench(directory, path, "--mode", "sim", *options)[1]


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=[OPEN_BUG] if name == "policed" else []) for name in EVENTS]
)
def test_viewers_step_down_without_a_skip(tmp_path, name):
    report = run_failure(tmp_path, name)
    assert report["players"]["admitted"] > 200
    assert report["violation_details"] == []
    assert report["skip_free_fraction"] >= 0.98


def run_failure_on_cpu_budget(
    directory, start_s=34, spread_s=2, keyframe_interval_s=1, event=EVENTS["scattered"]
):
    """The cores per viewer are those of match-day-real-servers.toml."""
    scenario = SCENARIO
    for old_text, new_text in {
        "[edges]\n": "[edges]\nedge_core_count = 0.039\nscheduler_core_count = 0.013\n",
        "[stream]\n": f"[stream]\nkeyframe_interval_s = {keyframe_interval_s}\n",
        "duration_s = 27": "duration_s = 47",
        "join_duration_s = 6": "join_duration_s = 26",
        "at_s = 14\nspread_s = 2": f"at_s = {start_s}\nspread_s = {spread_s}",
    }.items():
        scenario = scenario.replace(old_text, new_text)
    path = directory / "scenario.toml"
    path.write_text(f"{scenario}{event}\n")
    report = run_bench(directory, path, "--mode", "sim")[1]
    assert report["players"]["admitted"] > 200
    assert report["timeline"][30]["on_time_fraction"] == 1
    return report


@pytest.mark.parametrize("spread_s", [2, 0])
def test_viewers_step_down_without_a_skip_on_the_servers_cpu_budget(tmp_path, spread_s):
    report = run_failure_on_cpu_budget(tmp_path, spread_s=spread_s)
    assert report["violation_details"] == []
    assert report["skip_free_fraction"] >= 0.98


def test_viewers_do_not_skip_after_a_loss_late_in_a_keyframe_interval(tmp_path):
    report = run_failure_on_cpu_budget(tmp_path, start_s=35.5, spread_s=0, keyframe_interval_s=2)
    assert report["gap_ms"]["p99"] <= 1000
    assert report["skip_free_fraction"] >= 0.98


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="journal/substitute-stripes.md")
def test_viewers_do_not_skip_if_their_site_loses_most_nodes_after_a_keyframe(tmp_path):
    event = 'kind = "power_cut"\nfraction = 0.7'
    report = run_failure_on_cpu_budget(tmp_path, start_s=34.6, keyframe_interval_s=2, event=event)
    assert report["gap_ms"]["p99"] <= 2000
    if report["skip_free_fraction"] < 0.98:
        raise OpenBugError(report["skip_free_fraction"])


@pytest.mark.slow
def test_regional_cut_causes_few_skips(tmp_path):
    path = tmp_path / "scenario.toml"
    scenario = create_regional_cut(seed=3, viewer_count=1000, site_count=6, offset_s=0.8)
    path.write_text(format_scenario(scenario))
    report = run_bench(tmp_path, path, "--mode", "sim", "--threads", 4)[1]
    assert report["players"]["admitted"] > 950
    assert report["skip_free_fraction"] >= 0.95
    assert not count_violations(report).keys() & {"direct_stripe_stopped", "window_p99_over_3_s"}


def test_low_delay_setting_lowers_the_delay_and_survives_throttled_nodes(tmp_path):
    report = run_failure(tmp_path, "throttled", "--set", "low_delay=true")
    assert report["timeline"][12]["p99_ms"] < 600
    assert report["skip_free_fraction"] >= 0.98


SMALL_SCENARIO = """name = "small-power-cut"
duration_s = 32
stream = { bitrate_kbps = 1000, lower_renditions_kbps = [600, 300] }
edges = { site_count = 4, total_mbps = 24 }
fog = [{ count = 20, uplink_mbps = [2, 2] }]
players = [{ count = 44, join_start_s = 1, join_duration_s = 7 }]
events = [{ at_s = 22, kind = "kill", role = "fog", fraction = 0.35 }]
"""


def test_hold_causes_few_further_switches_if_it_saves_no_skip(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(SMALL_SCENARIO)
    reports, low_delay_reports = (
        [
            run_bench(tmp_path, path, "--mode", "sim", "--seed", seed, "--set", setting)[1]
            for seed in range(1, 11)
        ]
        for setting in ("low_delay=false", "low_delay=true")
    )
    assert mean(report["on_time_fraction"] for report in low_delay_reports) > 0.998
    switch_counts = [
        sum(report["rendition_switches"] for report in group)
        for group in (reports, low_delay_reports)
    ]
    assert switch_counts[0] <= 1.5 * switch_counts[1]
