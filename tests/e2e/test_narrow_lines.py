"""Simulates browsers on lines of 150 to 350 kbps, as in national-match-day.toml at a tenth."""

import pytest
from processes import BUILD_DIRECTORY
from test_bench import run_bench

SCENARIO = """
name = "narrow-lines"
duration_s = 70

[stream]
bitrate_kbps = 4000
peak_ratio = 1.25
keyframe_interval_s = 2.0
keyframe_ratio = 8.0
lower_renditions_kbps = [2400, 1200, 500]
expected_viewers = 100

[edges]
site_count = 4
total_mbps = 160

[[fog]]
count = 40

[[players]]
count = 20
join_duration_s = 55

[[players]]
client = "browser"
count = 80
join_duration_s = 30
nat = "port-restricted"
downlink_mbps = [1.5, 3.5]
access_rtt_ms = [30, 100]
jitter_ms = 20
loss = 0.01
loss_burst = 3
"""
RESTORATION_RULES = {"join_overtook_lowered_player", "rendition_not_restored", "below_entitlement"}


def test_control_traffic_keeps_no_viewer_below_its_entitlement(tmp_path):
    path = tmp_path / "narrow-lines.toml"
    path.write_text(SCENARIO)
    failed_seeds = []
    for seed in range(1, 13):
        options = ["--mode", "sim", "--bitrate-scale", 0.1, "--seed", seed]
        _, report = run_bench(tmp_path, path, *options)
        assert report["players"]["admitted"] >= 80, seed
        details = report["violation_details"] + report["liveness"]["violation_details"]
        if RESTORATION_RULES & {detail["rule"] for detail in details}:
            failed_seeds.append(seed)
    assert failed_seeds == []


@pytest.mark.parametrize("seed", [1, 2])
def test_hopeless_lines_stop_no_join(tmp_path, seed):
    path = tmp_path / "narrow-lines.toml"
    path.write_text(SCENARIO)
    _, report = run_bench(tmp_path, path, "--mode", "sim", "--bitrate-scale", 0.1, "--seed", seed)
    assert report["players"]["admitted"] == 100


def list_violations(tmp_path, scenario, *options):
    path = tmp_path / "narrow-lines.toml"
    path.write_text(scenario)
    _, report = run_bench(tmp_path, path, "--mode", "sim", *options)
    assert report["players"]["admitted"] == 100
    return report["violation_details"] + report["liveness"]["violation_details"]


def test_browsers_break_no_rule_on_skips(tmp_path):
    """Each fog node sends one stripe, so a full queue can drop all of its packets for 2 s."""
    fog_group = 'count = 200\nuplink_mbps = [3, 8]\nnat = "port-restricted"'
    scenario = SCENARIO.replace("count = 40", fog_group).replace("= 160", "= 400")
    violations = list_violations(tmp_path, scenario, "--bitrate-scale", 0.1)
    assert [item for item in violations if item["promise"] == "skip"] == []


def test_handshakes_with_fog_nodes_lower_no_browser(tmp_path):
    """A stream of 1 Mbps, on lines of 0.25 to 1.6 Mbps that queue 100 ms."""
    scenario = (
        SCENARIO.replace("count = 40", "count = 200\nuplink_mbps = [0.75, 2]")
        .replace("= 4000", "= 1000")
        .replace("[2400, 1200, 500]", "[600, 300, 125]")
        .replace("[1.5, 3.5]", "[0.25, 1.6]")
    )
    violations = list_violations(tmp_path, scenario)
    assert [item for item in violations if item["promise"] == "admission"] == []


def test_slow_lines_cost_no_more_joins_than_their_entitlements(tmp_path):
    """0.3.0 admitted 360 of the 370. The 15 slow viewers' entitlements add at most 13 streams."""
    scenario = BUILD_DIRECTORY.parent / "scenarios/ladder-blackout.toml"
    _, report = run_bench(tmp_path, scenario, "--mode", "sim", "--scale", 0.1)
    assert report["players"]["admitted"] >= 360 - 13
