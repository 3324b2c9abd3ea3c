"""An edge remembers across a restart where a match has ended."""

import signal

import pytest
from cluster import wait_for_playback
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
        wait_until(
            lambda: origin.get_metrics()["origin_track_match_ended"] == 1, "end-match at the origin"
        )


def test_origin_gets_no_end_match_that_no_edge_has_confirmed(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    (origin,), (edge,) = cluster.get_members("origin"), cluster.get_members("edge")
    cluster.kill_member(edge)
    assert Operator(cluster).send_control("end-match", check=False).returncode == 1
    assert origin.get_metrics()["origin_track_match_ended"] == 0


def test_end_match_fails_until_an_origin_confirms_it(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    operator, (origin,) = Operator(cluster), cluster.get_members("origin")
    cluster.kill_member(origin)
    result = operator.send_control("end-match", "--stream", "main", check=False)
    assert result.returncode == 1
    assert "end-match: confirmed by" in result.stdout
    failure, cause = result.stderr.splitlines()
    assert "origin" in failure and "refused" in failure
    assert "no active origin confirmed end-match" in cause

    cluster.restart_member(origin)
    operator.wait_until_ready(origin)
    assert operator.send_control("end-match", "--stream", "main").stderr == ""
    wait_until(
        lambda: origin.get_metrics()["origin_track_match_ended"] == 1, "end-match at the origin"
    )


@pytest.mark.parametrize("lacks_leader", [True, False])
def test_end_match_needs_the_active_origin_and_no_standby(start_cluster, lacks_leader):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--origin-count", 3)
    operator, origins = Operator(cluster), cluster.get_members("origin")
    leader = wait_for_leader(origins)
    unreachable = next(origin for origin in origins if (origin is leader) == lacks_leader)
    text = operator.config_path.read_text()
    assert unreachable.admin in text
    operator.config_path.write_text(text.replace(unreachable.admin, find_free_address()))
    result = operator.send_control("end-match", check=False)
    assert result.returncode == int(lacks_leader)
    assert ("no active origin confirmed end-match" in result.stderr) == lacks_leader
