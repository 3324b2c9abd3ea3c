"""The servers' limits on modified players, on the processes of the test's own cluster."""

import json
import time
import tomllib

import pytest
from cluster import wait_for_log, wait_for_playback
from processes import BUILD_DIRECTORY, wait_until
from stream_checks import assert_no_skips


class ModifiedPlayer:
    """`flags` are those of modified_player.cpp."""

    def __init__(self, cluster, account, *flags):
        name = f"modified-{next(cluster.node_ids)}"
        token = cluster.issue_token("viewer", "--subject", account)
        config_path = cluster.write_config(name, {"token": token})
        command = [BUILD_DIRECTORY / "bin/modified_player", "--config", config_path, *flags]
        self.process = cluster.pool.start_process(name, command)

    def get_metric(self, name):
        log = self.process.log_path.read_text()
        assert self.process.poll() is None, log
        lines = [line for line in log.split("\n")[:-1] if line.startswith("{")]
        return json.loads(lines[-1])[name] if lines else 0

    def wait_for_metric(self, name, min_value):
        wait_until(
            lambda: self.get_metric(name) >= min_value, f"{name} >= {min_value}", 60, interval_s=0.2
        )


def test_reports_on_a_fog_node_count_only_with_a_receipt(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 1)
    scheduler = cluster.get_members("scheduler")[0]
    wait_until(lambda: scheduler.get_metrics()["scheduler_fog_nodes"] == 1, "the fog node")
    players = [
        ModifiedPlayer(cluster, f"unassigned-{index}", "--max-guessed-node-id", 1)
        for index in range(8)
    ]
    for player in players:
        player.wait_for_metric("report_count", 5)
    metrics = scheduler.get_metrics()
    assert (metrics["scheduler_banned_nodes"], metrics["scheduler_demoted_nodes"]) == (0, 0)

    for index in range(3):
        ModifiedPlayer(cluster, f"assigned-{index}", "--report-granted-nodes")
    wait_until(lambda: scheduler.get_metrics()["scheduler_banned_nodes"] == 1, "the ban")


def test_reports_of_unmodified_players_ban_a_corrupt_node(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    scheduler = cluster.get_members("scheduler")[0]
    cluster.start_fog_nodes(1, program=[BUILD_DIRECTORY / "bin/faulty_fog"])
    wait_for_playback([cluster.start_player() for _ in range(4)], 1)
    wait_until(lambda: scheduler.get_metrics()["scheduler_banned_nodes"] == 1, "the ban")


def count_streams(players):
    return sum(player.get_metric("stream_count") for player in players)


def wait_for_stream_count(players, is_expected, description):
    wait_until(lambda: is_expected(count_streams(players)), description, 100, interval_s=0.2)


@pytest.mark.slow
def test_one_lease_keeps_only_its_allowance(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 6, "--fog-count", 0)
    flags = ["--request-direct-stream", "--reuse-lease"]
    players = [
        ModifiedPlayer(cluster, "direct", *flags),
        ModifiedPlayer(cluster, "repairs", *flags, "--use-repair-requests"),
    ]
    wait_for_stream_count(players, lambda count: count == 12, "a stream from each edge")
    unmodified_player = cluster.start_player()
    reference = ModifiedPlayer(cluster, "reference", "--request-direct-stream")
    for player in players:
        wait_for_stream_count([player], lambda count: count <= 2, "the throttling")
    start_counts = [player.get_metric("stripe_packet_count") for player in [reference, *players]]
    wait_for_playback([unmodified_player], 45)  # They request the streams again each second.
    stream_count, *lease_counts = (
        player.get_metric("stripe_packet_count") - start_count
        for player, start_count in zip([reference, *players], start_counts, strict=True)
    )
    # The mean is 2, and one round of the five throttled edges is up to 0.5 in this time.
    assert max(lease_counts) < 2.7 * stream_count
    assert_no_skips(unmodified_player)


@pytest.mark.slow
def test_one_account_keeps_four_streams_by_default(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 2, "--fog-count", 0)
    token = cluster.issue_token("viewer", "--subject", "family")
    household = [cluster.start_player(token=token) for _ in range(4)]
    shared_token = tomllib.loads((cluster.directory / "player.toml").read_text())["token"]
    exempt_players = [cluster.start_player(token=shared_token) for _ in range(5)]
    wait_for_playback(household + exempt_players, 3)
    fifth_player = cluster.start_player(token=token)
    modified_players = [
        ModifiedPlayer(cluster, "family", "--request-direct-stream", "--home-index", index, flag)
        for index, flag in enumerate(["--freeze-clock", "--clear-is-home"])
    ]
    wait_for_stream_count(modified_players, lambda count: count == 2, "two further streams")
    wait_for_log(fifth_player.process, "too many streams", 40)
    wait_for_stream_count(modified_players, lambda count: count == 0, "their end")
    wait_for_playback(household + exempt_players, 5)
    assert count_streams(modified_players) == 0


@pytest.mark.slow
def test_limit_on_listed_nodes_outlasts_a_restart(start_cluster, stream_path):
    """The record of 70 real nodes is padded to the limit of 256, to save 186 processes."""
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 70)
    scheduler = cluster.get_members("scheduler")[0]
    ModifiedPlayer(cluster, "modified", "--list-nodes").wait_for_metric("known_node_count", 70)

    def find_complete_record():
        paths = list(cluster.directory.rglob("disclosed-nodes.json"))
        records = json.loads(paths[0].read_text()) if paths else []
        return records and len(records[0]["node_ids"]) == 70 and (paths[0], records[0])

    path, record = wait_until(find_complete_record, "the stored record", interval_s=0.2)
    cluster.kill_member(scheduler)
    record["node_ids"] += range(1000, 1186)
    path.write_text(json.dumps([record]))
    cluster.restart_member(scheduler)
    cluster.start_fog_nodes(2)
    players = [ModifiedPlayer(cluster, name, "--list-nodes") for name in ("modified", "other")]
    players[1].wait_for_metric("known_node_count", 72)
    players[0].wait_for_metric("known_node_count", 70)
    time.sleep(3)  # For three more requests.
    assert players[0].get_metric("known_node_count") == 70


@pytest.mark.slow
def test_false_lack_of_a_replacement_does_not_close_a_fog_node(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    (node,) = cluster.start_fog_nodes(1)
    scheduler = cluster.get_members("scheduler")[0]
    wait_until(lambda: scheduler.get_metrics()["scheduler_fog_nodes"] == 1, "the fog node")
    modified_player = ModifiedPlayer(cluster, "modified", "--withhold-replacement")
    modified_player.wait_for_metric("subscription_count", 1)
    node.run_control("pause")
    modified_player.wait_for_metric("handover_count", 1)
    time.sleep(2)  # For its false leave message.
    node.run_control("resume")
    player = cluster.start_player()
    wait_for_playback([player], 1)
    wait_until(lambda: player.get_fog_fraction(-10) > 0, "a fog stripe", 60, interval_s=0.5)
