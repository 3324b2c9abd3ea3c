"""Simulates a pause of all edges that leaves edges and full fog nodes over 1 s behind."""

import json

import pytest
from test_bench import run_bench

SCENARIO = """
name = "repair-storm"
duration_s = 26

[stream]
bitrate_kbps = 2000
keyframe_ratio = 4.0
lower_renditions_kbps = [700]
expected_viewers = 160

[edges]
site_count = 3
total_mbps = 48

[[fog]]
count = 25
uplink_mbps = 4

[[players]]
count = 180
join_start_s = 1
join_duration_s = 4

[[events]]
at_s = 12
kind = "pause"
role = "edge"
fraction = 1.0
duration_s = 1.3
"""
# The edges have 22% of their egress to spare, which drains the backlog in about 6 s.
DRAINED_TIME_S = 22
MAX_BACKLOG_S = 0.5


@pytest.fixture(scope="module")
def backlogs_s(tmp_path_factory):
    """The edges' mean backlog, by the time in the scenario."""
    directory = tmp_path_factory.mktemp("repair-storm")
    path, metrics_path = directory / "repair-storm.toml", directory / "metrics.jsonl"
    path.write_text(SCENARIO)
    _, report = run_bench(directory, path, "--mode", "sim", "--metrics", metrics_path)
    assert report["violations"]["skip"] == 0
    backlogs_s = {
        row["t_s"]: row["edge_queue_delay_seconds"] / row["node_count"]
        for row in map(json.loads, metrics_path.read_text().splitlines())
        if "edge_queue_delay_seconds" in row and row["node_count"] == 3
    }
    assert max(backlogs_s.values()) > 1
    return backlogs_s


def test_backlog_of_a_pause_falls_below_the_limit_by_the_end(backlogs_s):
    assert backlogs_s[max(backlogs_s)] < MAX_BACKLOG_S, backlogs_s


@pytest.mark.xfail(strict=True, reason="journal/bugs/repairs-slow-the-end-of-a-backlog.md")
def test_repairs_do_not_sustain_the_backlog_of_a_pause(backlogs_s):
    assert all(
        backlog_s < MAX_BACKLOG_S
        for time_s, backlog_s in backlogs_s.items()
        if time_s >= DRAINED_TIME_S
    ), backlogs_s
