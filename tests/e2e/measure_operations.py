"""Times the operator's commands: /usr/bin/python3 -m pytest -s tests/e2e/measure_operations.py"""

import os
import signal
import time

import pytest
from cluster import wait_for_playback
from operator_commands import Operator
from processes import wait_until

pytestmark = pytest.mark.parametrize("repetition", range(3))


def measure_seconds(function):
    start_time = time.monotonic()
    function()
    return f"{time.monotonic() - start_time:.2f} s"


def test_control_on_64_sites(start_cluster, stream_path, repetition):
    cluster = start_cluster("--input", stream_path, "--site-count", 64, "--fog-count", 0)
    operator = Operator(cluster)
    print("\nstatus", measure_seconds(lambda: operator.run_command("status")))
    print("freeze-joins", measure_seconds(lambda: operator.send_control("freeze-joins")))
    player = cluster.start_player()
    operator.wait_for_summary(waiting=1)

    def resume_joins():
        operator.send_control("resume-joins")
        wait_until(lambda: player.read_events("play"), "the first chunk", interval_s=0.01)

    print("resume-joins to the first chunk", measure_seconds(resume_joins))
    for edge in cluster.get_members("edge")[:8]:
        os.kill(edge.pid, signal.SIGSTOP)
    duration = measure_seconds(lambda: operator.send_control("freeze-joins", check=False))
    print("freeze-joins with 8 paused edges", duration)


@pytest.mark.parametrize("uses_drain", [True, False])
def test_restart_of_one_site(start_cluster, stream_path, uses_drain, repetition):
    supply = ["--site-count", 3, "--fog-count", 30, "--fog-mbps", 1]
    cluster = start_cluster("--input", stream_path, *supply)
    operator = Operator(cluster)
    players = [cluster.start_player() for _ in range(10)]
    wait_for_playback(players, 5)
    first_indices = [len(player.read_events("play")) for player in players]
    if uses_drain:
        print("\ndrain", measure_seconds(lambda: operator.run_command("drain", "--site", 0)))
    for role in ("edge", "scheduler"):
        operator.restart_server(cluster.get_members(role)[0])
    duration = measure_seconds(lambda: operator.run_command("drain", "--site", 0, "--cancel"))
    wait_for_playback(players, 3)
    max_delay_ms = max(
        event["delay_ms"]
        for player, index in zip(players, first_indices, strict=True)
        for event in player.read_events("play")[index:]
    )
    skip_count = sum(len(player.read_events("skip")) for player in players)
    print(f"\n{uses_drain=}: ready after {duration}, {max_delay_ms=}, {skip_count=}")
