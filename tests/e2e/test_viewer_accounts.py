"""Revocation of an account, its limit on streams, a restart, and its session records."""

import json
import signal
import time
from datetime import datetime
from pathlib import Path

import pytest
from cluster import wait_for_log, wait_for_playback
from operator_commands import Operator
from processes import stop_process, wait_until
from stream_checks import assert_no_skips
from test_step_down import FULL_CLUSTER
from viewer_tokens import read_token_key, sign_token


def start_viewer(cluster, account):
    return cluster.start_player(token=cluster.issue_token("viewer", "--subject", account))


def read_records(operator, account, *arguments):
    output = operator.run_command("sessions", account, "--json", *arguments).stdout
    return [json.loads(line) for line in output.splitlines()]


def count_recorded_plays(operator, account):
    return sum(record["played"] for record in read_records(operator, account))


def test_revocation_and_the_stream_limit_stop_only_their_player(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 4)
    operator = Operator(cluster)
    edge = cluster.get_members("edge")[0]
    config_path = Path(edge.argv[-1])
    config_path.write_text("max_streams_per_account = 1\n" + config_path.read_text())
    wait_for_log(operator.restart_server(edge), "] ready")
    first_player, revoked_player = start_viewer(cluster, "family"), start_viewer(cluster, "unpaid")
    wait_for_playback([first_player, revoked_player], 2)
    second_player = start_viewer(cluster, "family")

    operator.send_control("revoke-accounts", "unpaid")
    wait_for_log(revoked_player.process, "revoked account")
    assert revoked_player.process.wait(timeout=30) == 1
    assert operator.get_summary()["controls"] == ["1 revoked account"]
    table = operator.run_command("sessions", "unpaid").stdout
    assert "denied the account: revoked account" in table
    # Only a token with a valid signature names an account.
    for key, cause in [(bytes(32), "wrong key"), (read_token_key(cluster), "expired")]:
        wait_for_log(cluster.start_player(token=sign_token(key, sub="late", exp=1)).process, cause)
    causes = {cause for record in read_records(operator, "late") for cause in record["causes"]}
    assert causes == {"the edge denied the account: expired"}
    cluster.start_player(token=sign_token(read_token_key(cluster), sub="other", streams="derby"))
    records = wait_until(lambda: read_records(operator, "other"), "a record", interval_s=0.2)
    assert records[0]["causes"] == ["the edge denied the account: not entitled"]
    operator.send_control("restore-accounts", "unpaid")
    wait_for_playback([start_viewer(cluster, "unpaid")], 1)

    wait_for_log(second_player.process, "too many streams", 40)
    wait_for_playback([first_player], 1)
    assert_no_skips(first_player)


def test_restart_keeps_the_admission_and_records_explain_skips(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 6, "--fog-count", 0)
    operator = Operator(cluster)
    player = start_viewer(cluster, "viewer")
    wait_for_playback([player], 2)
    operator.send_control("freeze-joins")
    stop_process(player.process, signal.SIGKILL)
    player = start_viewer(cluster, "viewer")
    wait_for_playback([player], 1)

    player.process.send_signal(signal.SIGSTOP)
    time.sleep(11)  # The edge stops sending after 7 s.
    player.process.send_signal(signal.SIGCONT)
    skip_time = wait_until(lambda: player.read_events("skip"), "a skip")[0]["time"]
    assert abs(datetime.fromisoformat(skip_time).timestamp() - time.time()) < 60

    def list_records_with_skips():
        records = read_records(operator, "viewer", "--at", skip_time)
        return [record for record in records if record["skipped"]["deadline"] > 0]

    record = wait_until(list_records_with_skips, "a record of the skips", interval_s=0.5)[0]
    assert record["causes"] and record["rate_kbps"] > 0
    player.stop()
    edge = cluster.get_members("edge")[record["edge"]]
    wait_for_log(operator.restart_server(edge), "] ready")
    table = operator.run_command("sessions", "viewer", "--at", time.strftime("%H:%M")).stdout
    assert "skips reported" in table and "127.0.0.1" not in table
    assert read_records(operator, "another viewer") == []
    result = operator.run_command("sessions", "viewer", "--at", "25:00", check=False)
    assert 'time "25:00" is invalid' in result.stderr


# An edge closes a channel after 7 s of silence, and the grace period is 15 s.
@pytest.mark.parametrize("pause_duration_s", [2, 9, 20])
def test_records_have_the_last_plays_of_an_account_that_a_paused_player_left(
    start_cluster, stream_path, pause_duration_s
):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    operator = Operator(cluster)
    token_path = cluster.directory / "viewer.token"
    token_path.write_text(cluster.issue_token("viewer", "--subject", "first"))
    player = cluster.start_player(token_file=token_path)
    wait_for_playback([player], 3)
    wait_until(
        lambda: len(player.read_events("play")) > count_recorded_plays(operator, "first") + 10,
        "plays that no update has reported",
    )
    player.process.send_signal(signal.SIGSTOP)
    token_path.write_text(cluster.issue_token("viewer", "--subject", "second"))
    time.sleep(pause_duration_s)
    player.process.send_signal(signal.SIGCONT)
    wait_until(lambda: count_recorded_plays(operator, "second"), "the second account's plays")
    player.stop()

    play_count = len(player.read_events("play"))
    wait_until(
        lambda: (
            sum(count_recorded_plays(operator, name) for name in ("first", "second")) == play_count
        ),
        f"records of {play_count} plays",
        timeout_s=5,
    )


def test_records_count_only_the_plays_that_were_written_after_sigterm(start_cluster):
    cluster = start_cluster(*FULL_CLUSTER)
    operator = Operator(cluster)
    players = {f"viewer-{index}": start_viewer(cluster, f"viewer-{index}") for index in range(12)}

    def is_holding_keyframes(player):
        return any(event["delay_ms"] > 400 for event in player.read_events("play")[60:])

    wait_until(lambda: all(map(is_holding_keyframes, players.values())), "held keyframes", 60)
    for player in players.values():
        player.process.send_signal(signal.SIGTERM)
        time.sleep(0.13)  # The signals cover a keyframe interval.
    for player in players.values():
        assert player.process.wait(timeout=30) == 0
    play_counts = {account: len(player.read_events("play")) for account, player in players.items()}
    wait_until(
        lambda: (
            {account: count_recorded_plays(operator, account) for account in players} == play_counts
        ),
        f"records of {play_counts} plays",
        timeout_s=5,
    )
