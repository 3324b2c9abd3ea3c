"""`fogrelay report` against a cluster of separate processes."""

import json
import os
import signal
import time
from datetime import datetime

import pytest
from cluster import wait_for_playback
from operator_commands import Operator
from processes import wait_until
from strict_limits import check_strict_limit

pytestmark = pytest.mark.real_time


def read_report(operator, *arguments, expected_status=0):
    path = operator.cluster.directory / "match.json"
    result = operator.run_command("report", "--output", path, *arguments, check=False)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return json.loads(path.read_text())


@pytest.mark.slow
def test_report_shows_a_paused_origin_after_the_servers_have_restarted(start_cluster):
    cluster = start_cluster("--site-count", 2, "--fog-count", 0)
    operator = Operator(cluster)
    operator.send_control("start-match")
    players = [cluster.start_player() for _ in range(3)]
    wait_for_playback(players, 22)  # It includes a whole interval of 10 s.
    (origin,) = cluster.get_members("origin")
    pause_time_s = time.time()
    os.kill(origin.pid, signal.SIGSTOP)
    time.sleep(9)
    os.kill(origin.pid, signal.SIGCONT)
    wait_for_playback(players, 12)
    for player in players:
        player.stop()
    for member in cluster.get_members("edge") + cluster.get_members("dashboard"):
        cluster.kill_member(member, signal.SIGTERM)
        cluster.restart_member(member)
    wait_until(lambda: operator.run_command("report", check=False).returncode == 0, "the edges")

    report = read_report(operator)
    # The start and the restart of the cluster are shorter incidents.
    incidents = [item for item in report["incidents"] if item["severity"] == "critical"]
    incident = max(incidents, key=lambda item: item["duration_s"])
    onset_s = datetime.fromisoformat(incident["start"]).timestamp() - pause_time_s
    assert -1 <= onset_s < 9
    check_strict_limit(onset_s < 2.5, f"the start is {onset_s:.1f} s late", pause_time_s)
    check_strict_limit(
        7 <= incident["duration_s"] <= 11, f"9 s reported as {incident}", pause_time_s
    )
    assert incident["viewers"] == 4  # With the player of the cluster's own page.
    assert report["peak_viewers"] == 4
    assert 15 < report["totals"]["interrupted_hours"] * 3600 < 4 * 14
    played_count = sum(len(player.read_events("play")) for player in players)
    assert played_count <= report["totals"]["played_chunks"] < played_count * 2
    assert [row["name"] for row in report["by_client"]] == ["native"]
    assert len(report["by_site"]) == 2
    assert report["totals"]["edge_share"] == 1
    assert incident["start"] in (cluster.directory / "match.html").read_text()

    cluster.kill_member(cluster.get_members("edge")[1])
    result = operator.run_command("report", check=False)
    assert result.returncode == 1
    assert "edge 1" in result.stderr


def test_edge_names_the_isp_from_its_prefix_file(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    operator = Operator(cluster)
    (edge,) = cluster.get_members("edge")
    (cluster.directory / "isps.csv").write_text("prefix,site_id,isp\n127.0.0.0/8,0,Loop & Back\n")
    path = cluster.directory / "edge-0.toml"
    path.write_text('prefix_file = "isps.csv"\n' + path.read_text())
    cluster.kill_member(edge, signal.SIGTERM)
    cluster.restart_member(edge)
    wait_for_playback([cluster.start_player()], 4)
    assert "Loop & Back" in [row["name"] for row in read_report(operator)["by_isp"]]

    for arguments, expected_error in [
        (["--stream", "absent"], 'no edge has recorded a viewer of the stream "absent"'),
        (["--rehearsal"], "no edge has recorded a viewer"),
        (["--from", "kickoff"], 'time "kickoff" is invalid'),
        (["--from", "2020-01-01 20:00"], "no edge has recorded a viewer"),
        (["--from", "2020-01-01 20:00", "--to", "2020-01-03 20:00"], "at most 24 hours"),
        (["--history", path], "edge-0.toml is invalid"),
    ]:
        result = operator.run_command("report", *arguments, check=False)
        assert (result.returncode, expected_error in result.stderr) == (1, True), result.stderr
