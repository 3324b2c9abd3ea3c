"""A match ends where a committed record says, and the commands report that record."""

import os
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from cluster import wait_for_playback
from fleet import parse_csv
from operator_commands import Operator, find_free_address
from processes import wait_until
from test_origin_failover import wait_for_leader


def read_logged_sequences(player):
    return {event["sequence"] for kind in ("play", "skip") for event in player.read_events(kind)}


@pytest.mark.parametrize("has_origin", [True, False])
def test_restarted_edge_names_the_last_chunk_of_the_match(start_cluster, has_origin):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    (origin,), (edge,) = cluster.get_members("origin"), cluster.get_members("edge")
    players = reference, suspended_player = cluster.start_player(), cluster.start_player()
    wait_for_playback(players, 1)
    suspended_player.process.send_signal(signal.SIGSTOP)
    try:
        wait_for_playback([reference], 8)  # The edge stops sending to a silent player after 5 s.
        Operator(cluster).send_control("end-match")
        wait_until(lambda: reference.read_events("ended"), "the reference player's ended event")
        if not has_origin:
            cluster.kill_member(origin)
        cluster.kill_member(edge)
        cluster.restart_member(edge)
    finally:
        suspended_player.process.send_signal(signal.SIGCONT)
    wait_until(lambda: suspended_player.read_events("ended"), "the resumed player's ended event")
    logged = read_logged_sequences(suspended_player)
    expected = {sequence for sequence in read_logged_sequences(reference) if sequence > min(logged)}
    assert expected <= logged


def test_origin_gets_end_match_while_no_other_server_reaches_it(internet, start_cluster):
    with internet.enter():
        cluster = start_cluster("--site-count", 1, "--fog-count", 0)
        (origin,) = cluster.get_members("origin")
        chain = "chain input { type filter hook input priority 0; meta l4proto udp drop; }"
        internet.run_script("nft -f -", input=f"table inet isolation {{\n{chain}\n}}\n")
        Operator(cluster).send_control("end-match")
        assert origin.get_metrics()["origin_track_match_ended"] == 1


def test_commands_succeed_while_one_edge_and_one_scheduler_are_silent(start_cluster):
    cluster = start_cluster("--site-count", 2, "--fog-count", 0)
    operator, (origin,) = Operator(cluster), cluster.get_members("origin")
    pids = [cluster.get_members(role)[0].pid for role in ("edge", "scheduler")]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        for action, has_ended in (("end-match", 1), ("start-match", 0)):
            result = operator.send_control(action)
            assert f"{action}: committed" in result.stdout
            # A request that had waited for its timeout would say so.
            assert result.stderr.count("no answer yet") == 2
            assert origin.get_metrics()["origin_track_match_ended"] == has_ended
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_player_plays_on_after_the_servers_have_lost_their_serial(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    player = cluster.start_player()
    wait_for_playback([player], 1)
    Operator(cluster).send_control("end-match")
    wait_until(lambda: player.read_events("ended"), "the ended event")
    for member in cluster.members:
        cluster.kill_member(member)
    shutil.rmtree(cluster.directory / "data")
    for member in cluster.members:
        cluster.restart_member(member)
    wait_for_playback([player], 6)
    assert len(player.read_events("ended")) == 1


def test_player_ends_a_match_whose_serial_the_servers_have_lost(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    operator = Operator(cluster)
    operator.send_control("end-match")
    operator.send_control("start-match")
    player = cluster.start_player()
    wait_for_playback([player], 1)
    for member in cluster.members:
        cluster.kill_member(member)
    shutil.rmtree(cluster.directory / "data")
    for member in cluster.members:
        cluster.restart_member(member)
    wait_for_playback([player], 3)
    operator.send_control("end-match")
    wait_until(lambda: player.read_events("ended"), "the ended event")
    operator.send_control("start-match")
    wait_for_playback([player], 1)
    assert len(player.read_events("ended")) == 1


@pytest.mark.parametrize("is_match_running", [False, True])
def test_credit_names_the_match_after_a_restore_has_lowered_its_serial(
    start_cluster, tmp_path, is_match_running: bool
) -> None:
    options = ["--site-count", 1, "--fog-count", 1, "--set", "receipt_interval_ms=500"]
    cluster = start_cluster("--mean-rate-kbps", 500, *options)
    cluster.kill_member(*cluster.get_members("player"))
    operator = Operator(cluster)
    servers = [cluster.get_members(role)[0] for role in ("origin", "edge", "scheduler")]

    def restart_servers(change_directory: Callable[[Path], object]) -> None:
        for server in servers:
            cluster.kill_member(server, signal.SIGTERM)
            change_directory(cluster.directory / "data" / server.name)
        for server in servers:
            cluster.restart_member(server)
        for server in servers:
            operator.wait_until_ready(server)

    def restore_directory(path: Path) -> None:
        shutil.rmtree(path)
        (tmp_path / "backup" / path.name).rename(path)

    def start_next_match() -> None:
        operator.send_control("end-match")
        operator.send_control("start-match")

    def count_named_bytes() -> int:
        rows = parse_csv(operator.run_command("fleet", "export", "--by", "match", check=False))
        return sum(int(row["fog_bytes"]) for row in rows if row["match"].startswith("main@"))

    start_next_match()
    restart_servers(lambda path: shutil.copytree(path, tmp_path / "backup" / path.name))
    for _ in range(3):
        start_next_match()
    player = cluster.start_player()
    wait_for_playback([player], 1)
    if not is_match_running:
        operator.send_control("end-match")
        wait_until(lambda: player.read_events("ended"), "the ended event")
    restart_servers(restore_directory)
    wait_until(count_named_bytes, "credit for the restored match", 60, interval_s=0.5)


def test_single_standby_confirms_no_match_command(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--origin-count", 3)
    operator, origins = Operator(cluster), cluster.get_members("origin")
    operator.send_control("end-match")
    wait_until(
        lambda: all(origin.get_metrics().get("origin_track_match_ended") for origin in origins),
        "the record on all origins",
    )
    cluster.kill_member(origins[0])
    operator.send_control("start-match", "--stream", "main", check=False)
    for member in [*origins[1:], *cluster.get_members("edge"), *cluster.get_members("scheduler")]:
        cluster.kill_member(member)
    cluster.restart_member(origins[0])
    results = []

    def send_end_match():
        results.append(operator.send_control("end-match", "--stream", "main", check=False))
        return "confirmed by 1" in results[-1].stdout or results[-1].returncode == 0

    wait_until(send_end_match, "the standby's answer")
    assert results[-1].returncode == 1 and "end-match is pending" in results[-1].stderr


@pytest.mark.parametrize("action", ["end-match", "start-match"])
def test_request_is_pending_until_an_origin_commits_it(start_cluster, action):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    operator, (origin,) = Operator(cluster), cluster.get_members("origin")
    if action == "start-match":
        operator.send_control("end-match")
    cluster.kill_member(origin)
    result = operator.send_control(action, "--stream", "main", check=False)
    assert result.returncode == 1
    assert f"{action}: confirmed by 1 of 2" in result.stdout and "idle-fleet" not in result.stdout
    assert f"{action} is pending" in result.stderr

    cluster.restart_member(origin)
    operator.wait_until_ready(origin)
    has_ended = action == "end-match"
    wait_until(lambda: origin.get_metrics()["origin_track_match_ended"] == has_ended, "the record")
    assert operator.send_control(action, "--stream", "main").stderr == ""


def test_cluster_that_has_lost_its_controls_starts_the_next_match(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    operator, (origin,) = Operator(cluster), cluster.get_members("origin")
    operator.send_control("end-match")
    servers = [m for role in ("origin", "edge", "scheduler") for m in cluster.get_members(role)]
    for server in servers:
        cluster.kill_member(server)
    control_paths = list(cluster.directory.rglob("controls*.json"))
    assert control_paths
    for path in control_paths:
        path.unlink()
    for server in servers:
        cluster.restart_member(server)
    for server in servers:
        operator.wait_until_ready(server)
    assert origin.get_metrics()["origin_track_match_ended"] == 1
    operator.send_control("start-match")
    wait_for_playback([cluster.start_player()], 0.1)


@pytest.mark.parametrize("lacks_leader", [True, False])
def test_end_match_needs_no_particular_origin(start_cluster, lacks_leader):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--origin-count", 3)
    operator, origins = Operator(cluster), cluster.get_members("origin")
    leader = wait_for_leader(origins)
    unreachable = next(origin for origin in origins if (origin is leader) == lacks_leader)
    text = operator.config_path.read_text()
    assert unreachable.admin in text
    operator.config_path.write_text(text.replace(unreachable.admin, find_free_address()))
    result = operator.send_control("end-match", check=False)
    assert result.returncode == 0, result.stderr
    wait_until(lambda: leader.get_metrics()["origin_track_match_ended"] == 1, "the leader's record")
