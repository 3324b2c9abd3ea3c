"""The servers' limits on modified players, on the processes of the test's own cluster."""

import json

from cluster import wait_for_playback
from processes import BUILD_DIRECTORY, wait_until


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
