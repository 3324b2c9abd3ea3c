"""Match-day controls on a running cluster with real players."""

import os
import re
import signal
import time

from cluster import wait_for_playback
from host_stalls import count_excused_chunks
from operator_commands import CONTROL_TIMEOUT_S, Operator
from processes import run_command, run_fogrelay, stop_process, wait_until
from stream_checks import assert_flawless_playback


def create_1_mbps_stream(directory):
    options = """-v error -f lavfi -i testsrc2=s=160x90:r=25 -t 90 -c:v libx264 -preset ultrafast
        -g 25 -b:v 500k -pix_fmt yuv420p -muxrate 1000k"""
    run_command("ffmpeg", *options.split(), directory / "1-mbps.ts")
    return directory / "1-mbps.ts"


def wait_for_admission(player):
    wait_until(lambda: player.read_events("play"), "the first chunk", CONTROL_TIMEOUT_S)


def test_frozen_joins_outlast_a_restart_and_spare_admitted_viewers(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--fog-count", 4)
    operator = Operator(cluster)
    admitted_player = cluster.start_player()
    operator.wait_for_summary(playing=2)  # With the player of the page.

    assert "2 of 2 edges" in operator.send_control("freeze-joins").stdout
    new_player = cluster.start_player()
    operator.wait_for_summary(playing=2, waiting=1, controls=["joins frozen"])
    edge = cluster.get_members("edge")[0]
    cluster.kill_member(edge)
    cluster.restart_member(edge)
    operator.wait_until_ready(edge)
    wait_for_playback([admitted_player], 3)
    assert new_player.read_events("play") == []
    operator.wait_for_summary(playing=2, waiting=1, controls=["joins frozen"])

    operator.send_control("resume-joins")
    wait_for_admission(new_player)
    operator.wait_for_summary(playing=3, waiting=0, controls=[])
    assert_flawless_playback(admitted_player, stream_path)


def test_reserve_decides_whether_a_viewer_is_admitted(start_cluster, stream_path):
    supply = ["--site-count", 1, "--edge-mbps", 18, "--fog-count", 20, "--fog-mbps", 2]
    cluster = start_cluster("--input", stream_path, *supply)
    operator = Operator(cluster)
    players = [cluster.start_player() for _ in range(2)]
    wait_for_playback(players, 2)
    default_reserve_mbps = operator.get_summary()["reserve_needed_mbps"]

    operator.send_control("set-reserve", 1)
    assert operator.get_summary()["reserve_needed_mbps"] > 15 * default_reserve_mbps > 0
    new_player = cluster.start_player()
    operator.wait_for_summary(playing=3, waiting=1)

    operator.send_control("reset-reserve")
    wait_for_admission(new_player)
    for player in players:
        assert_flawless_playback(player, stream_path)


def test_lower_declared_rate_admits_the_waiting_viewers(start_cluster, tmp_path):
    # The encoder already sends 1 Mbps, but the origin declares 4 Mbps.
    input_path = create_1_mbps_stream(tmp_path)
    supply = ["--site-count", 1, "--edge-mbps", 13, "--fog-count", 0]
    cluster = start_cluster("--input", input_path, *supply)
    operator = Operator(cluster)
    players = [cluster.start_player() for _ in range(5)]
    operator.wait_for_summary(playing=2, waiting=4)

    operator.send_control("set-rate", "--mean-kbps", 1100)
    for player in players:
        wait_for_admission(player)
    operator.wait_for_summary(playing=6, waiting=0)

    origin = cluster.get_members("origin")[0]
    operator.restart_server(origin)
    operator.wait_until_ready(origin)
    assert origin.get_metrics()["origin_declared_mean_bytes_per_second"] == 1_100_000 / 8
    operator.send_control("reset-rate")
    assert origin.get_metrics()["origin_declared_mean_bytes_per_second"] == 4_000_000 / 8


def test_excluded_and_revoked_fog_nodes_hand_over_without_a_skip(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--fog-count", 0)
    operator = Operator(cluster)
    regional_nodes = cluster.start_fog_nodes(2, site_id=1)
    token = cluster.issue_token("fog", "--node-id", 77)
    revoked_nodes = cluster.start_fog_nodes(1, site_id=0, token=token)
    players = [cluster.start_player() for _ in range(2)]

    def wait_for_subscribers(nodes, is_expected):
        wait_until(
            lambda: any(node.get_metric("fog_subscribers") for node in nodes) == is_expected,
            f"subscribers: {is_expected}",
            2 * CONTROL_TIMEOUT_S if is_expected else CONTROL_TIMEOUT_S,
            interval_s=0.2,
        )

    wait_for_subscribers(regional_nodes, True)
    operator.send_control("exclude-sites", 1)
    wait_for_subscribers(regional_nodes, False)
    wait_for_subscribers(revoked_nodes, True)
    assert " servers\n" in operator.send_control("revoke-nodes", 77).stdout
    wait_for_subscribers(revoked_nodes, False)
    operator.wait_for_summary(fog_nodes=0, fog_share=0)

    operator.send_control("include-sites", "0-1")
    operator.wait_for_summary(fog_nodes=2)
    operator.send_control("restore-nodes", 77)
    operator.wait_for_summary(fog_nodes=3, controls=[])
    wait_for_subscribers(regional_nodes + revoked_nodes, True)
    for player in players:
        assert_flawless_playback(player, stream_path)


def test_edges_end_the_feed_of_a_revoked_node_that_no_scheduler_suspends(start_cluster):
    cluster = start_cluster("--fog-count", 0)
    operator = Operator(cluster)
    cluster.start_fog_nodes(1, token=cluster.issue_token("fog", "--node-id", 77))
    for scheduler in cluster.get_members("scheduler"):
        cluster.kill_member(scheduler)

    def has_feed():
        return any(edge.get_metrics()["edge_fog_feeds"] for edge in cluster.get_members("edge"))

    assert has_feed()
    operator.send_control("revoke-nodes", 77, check=False)
    wait_until(lambda: not has_feed(), "the feed has ended", CONTROL_TIMEOUT_S)
    operator.send_control("restore-nodes", 77, check=False)
    wait_until(has_feed, "the feed has resumed", CONTROL_TIMEOUT_S)


def test_rolling_restart_with_drain_causes_no_skip(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--fog-count", 12, "--fog-mbps", 1)
    operator = Operator(cluster)
    players = [cluster.start_player() for _ in range(4)]
    wait_for_playback(players, 2)
    sites = zip(cluster.get_members("edge"), cluster.get_members("scheduler"), strict=True)
    for site_id, (edge, scheduler) in enumerate(sites):
        operator.run_command("drain", "--site", site_id, "--timeout-s", 20)
        metrics = edge.get_metrics() | scheduler.get_metrics()
        for name in ("edge_players_admitted", "edge_fog_feeds", "scheduler_fog_nodes"):
            assert metrics[name] == 0
        refusal = operator.run_command("drain", "--site", 1 - site_id, check=False)
        assert refusal.returncode == 1 and "no other edge is ready" in refusal.stderr

        operator.restart_server(edge)
        operator.restart_server(scheduler)
        operator.run_command("drain", "--site", site_id, "--cancel", "--timeout-s", 20)
    wait_for_playback(players, 2)
    operator.wait_for_summary(playing=5, fog_nodes=12)
    assert operator.get_summary()["skipped_chunks"] <= 5 * count_excused_chunks()
    assert 0.2 < operator.get_summary()["fog_share"] < 0.8  # Both kinds of source were in use.
    for player in players:
        assert_flawless_playback(player, stream_path)


def test_next_run_of_up_keeps_a_control_but_not_a_drain(start_cluster, stream_path):
    arguments = ["--input", stream_path, "--fog-count", 0]
    cluster = start_cluster(*arguments)
    operator = Operator(cluster)
    operator.send_control("set-reserve", 0.07)
    operator.run_command("drain", "--site", 0, "--role", "edge")
    stop_process(cluster.process)
    start_cluster(*arguments, directory=cluster.directory)
    status = operator.get_status()
    assert status["summary"]["controls"] == ["fog loss reserve 7%"]
    assert {server["health"] for server in status["servers"]} == {"ready"}


def test_skips_and_failed_servers_reach_the_operator(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--fog-count", 2)
    operator = Operator(cluster)
    player = cluster.start_player()
    wait_for_playback([player], 1)
    status_text = operator.run_command("status").stdout
    assert int(re.search(r" (\d+) skipped", status_text)[1]) <= 2 * count_excused_chunks()
    for signal_number, duration_s in [(signal.SIGSTOP, 3), (signal.SIGCONT, 0)]:
        for edge in cluster.get_members("edge"):
            os.kill(edge.pid, signal_number)
        time.sleep(duration_s)  # Longer than the playout deadline.
    wait_for_playback([player], 5)
    skip_count = len(player.read_events("skip"))
    assert skip_count > 0
    # The player of the page skips as well.
    assert skip_count <= operator.get_summary()["skipped_chunks"] <= 2 * skip_count + 10

    for arguments, message in [
        (["set-reserve", 5], "reserve 5 is invalid"),
        (["exclude-sites", 9], "site 9 is not in the operator file"),
        (["revoke-nodes", "7-3"], 'id "7-3" is invalid'),
    ]:
        result = operator.send_control(*arguments, check=False)
        assert result.returncode == 1 and message in result.stderr
    secret_path = cluster.directory / "keys" / "control_secret"
    secret_path.write_text("ab" * 32 + secret_path.read_text()[64:])
    result = operator.send_control("freeze-joins", check=False)
    assert result.returncode == 1 and result.stderr.count("not signed with the control secret") == 2
    run_fogrelay("token", "operator", "--key-dir", secret_path.parent, "--output", secret_path)
    assert operator.get_summary()["controls"] == []

    paused_edge = cluster.get_members("edge")[1]
    os.kill(paused_edge.pid, signal.SIGSTOP)
    result = operator.send_control("freeze-joins", check=False)
    os.kill(paused_edge.pid, signal.SIGCONT)
    assert result.returncode == 1 and "1 of 2 edges" in result.stdout
    assert f"edge 1 ({paused_edge.admin}) failed: no response" in result.stderr
    scheduler = cluster.get_members("scheduler")[0]
    cluster.kill_member(scheduler)
    result = operator.run_command("status", check=False)
    assert result.returncode == 1 and f"scheduler 0 ({scheduler.admin}) failed" in result.stderr
    assert "joins frozen (only on 1 of 2 edges)" in result.stdout
