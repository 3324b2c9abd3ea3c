"""Browsers in the simulator: their joins, and their reconnections."""

import json

from processes import FOGRELAY, run_command


def run_scenario(tmp_path, text):
    scenario_path, report_path = tmp_path / "scenario.toml", tmp_path / "report.json"
    scenario_path.write_text(f'name = "browsers"\n{text}')
    options = ["--mode", "sim", "--threads", 1, "--quiet", "--report", report_path]
    run_command(FOGRELAY, "bench", scenario_path, *options)
    return json.loads(report_path.read_text())


def test_joins_are_answered_within_1200_ms_despite_loss_and_blocked_udp(tmp_path):
    report = run_scenario(
        tmp_path,
        """duration_s = 14
        stream = { bitrate_kbps = 400 }
        edges = { site_count = 2, total_mbps = 400 }
        [[players]]
        client = "browser"
        count = 300
        join_start_s = 2
        join_duration_s = 5
        access_rtt_ms = [30, 60]
        loss = 0.02
        [[players]]
        client = "browser"
        count = 20
        join_start_s = 2
        join_duration_s = 5
        udp_blocked = true""",
    )
    assert report["players"]["carried"] == 320
    assert report["join_ms"]["answer_p99"] <= 1200


def test_browsers_play_through_the_restart_of_their_only_edge(tmp_path):
    report = run_scenario(
        tmp_path,
        """duration_s = 14
        edges = { site_count = 1, total_mbps = 100 }
        players = [{ client = "browser", count = 10, join_start_s = 2, join_duration_s = 1 }]
        events = [{ at_s = 8, kind = "kill", role = "edge", fraction = 1, duration_s = 0.3 }]""",
    )
    assert report["players"]["carried"] == 10 and report["skip_free_fraction"] == 1


def test_data_channels_are_charged_their_size_and_break_no_cap(tmp_path):
    reports = {
        client: run_scenario(
            tmp_path,
            f"""duration_s = 14
            edges = {{ site_count = 1, total_mbps = 500 }}
            [[players]]
            client = "{client}"
            count = 130
            join_start_s = 2
            join_duration_s = 2""",
        )
        for client in ("browser", "data-channel")
    }
    assert all(report["skip_free_fraction"] == 1 for report in reports.values())
    browser, channel = (report["edge"]["egress_share"] for report in reports.values())
    assert 1.02 < channel / browser < 1.04  # 42 further bytes in a packet of 1,418.
    assert reports["data-channel"]["players"]["carried"] < reports["browser"]["players"]["carried"]
