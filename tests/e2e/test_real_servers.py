"""Match day's kickoff on simulated servers with the real programs' CPU costs."""

import json

import pytest
from processes import FOGRELAY, REPOSITORY, run_command


@pytest.mark.slow
def test_real_servers_keep_the_promises_in_the_kickoff(tmp_path):
    text = (REPOSITORY / "scenarios/match-day-real-servers.toml").read_text()
    scenario_path, report_path = tmp_path / "kickoff.toml", tmp_path / "report.json"
    scenario_path.write_text(text.replace("duration_s = 130", "duration_s = 25"))
    options = ["--mode", "sim", "--scale", 0.25, "--threads", 2, "--report", report_path]
    run_command(FOGRELAY, "bench", scenario_path, *options, check=False, timeout_s=900)
    report = json.loads(report_path.read_text())
    assert report["valid"], report["invalid_reason"]
    assert not any(report["violations"].values()), report["violations"]
    assert report["edge"]["requests_per_viewer_s"]["worst_second"] <= 5
