"""Simulates national-blackout.toml on 20 sites, whose edges carry about four streams each."""

import pytest
from open_bugs import OpenBugError
from test_bench import run_bench

SCENARIO = """
name = "regional-cut"
duration_s = 32

[stream]
bitrate_kbps = 4000
keyframe_ratio = 4.0

[edges]
site_count = 20
total_mbps = 400
isp_shares = [0.6, 0.4]
unknown_location_fraction = 0.05

[[fog]]
count = 100

[[players]]
count = 1000
join_start_s = 1
join_duration_s = 10

[[events]]
at_s = 19
kind = "kill"
role = "scheduler"
fraction = 1

[[events]]
at_s = 20
kind = "power_cut"
fraction = 0.05
spread_s = 2
"""


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="cut-within-reserve-causes-skips.md")
def test_cut_within_the_reserve_of_small_edges_causes_no_skip(tmp_path):
    path = tmp_path / "regional-cut.toml"
    path.write_text(SCENARIO)
    for seed in (1, 2, 3):
        options = ["--mode", "sim", "--bitrate-scale", 0.1, "--threads", 1, "--seed", seed]
        _, report = run_bench(tmp_path, path, *options)
        assert report["players"]["admitted"] >= 650
        if skipped_count := report["chunks"]["skipped"]:
            raise OpenBugError(f"seed {seed}: {skipped_count} chunks were skipped")
