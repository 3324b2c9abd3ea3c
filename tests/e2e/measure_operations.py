"""Times the operator's commands: /usr/bin/python3 -m pytest -s tests/e2e/measure_operations.py"""

import os
import signal
import time

import pytest
from cluster import wait_for_playback
from operator_commands import Operator
from processes import wait_until
from test_controls import create_1_mbps_stream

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


def test_encoder_falls_from_4_to_1_mbps(start_cluster, stream_path, tmp_path, repetition):
    input_path = tmp_path / "falling-rate.ts"
    first_bytes = stream_path.read_bytes()[: 188 * 60_000]  # About 22 s.
    input_path.write_bytes(first_bytes + create_1_mbps_stream(tmp_path).read_bytes())
    supply = ["--site-count", 1, "--edge-mbps", 13, "--fog-count", 0]
    cluster = start_cluster("--input", input_path, *supply)
    operator = Operator(cluster)
    for _ in range(5):
        cluster.start_player()
    operator.wait_for_summary(playing=2, waiting=4)
    origin = cluster.get_members("origin")[0]
    wait_until(
        lambda: origin.get_metrics()["origin_input_bytes_total"] > len(first_bytes), "change"
    )
    operator.send_control("set-rate", "--mean-kbps", 1100)
    duration = measure_seconds(
        lambda: wait_until(lambda: operator.get_summary()["playing"] == 6, "6 viewers", 40, 0.2)
    )
    print("\nall admitted after", duration, "skips", operator.get_summary()["skipped_chunks"])
