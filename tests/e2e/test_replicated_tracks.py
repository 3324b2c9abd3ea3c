"""Three origins with the largest number of tracks."""

import time

import pytest
from operator_commands import Operator
from processes import run_command, wait_until

STREAM_COUNT = 32
RATES_KBPS = [900, 800, 700, 600, 500]


def format_track_tables(input_path):
    """The tracks after those of the default stream. Each needs an input path of its own."""
    text = ""
    for index in range(1, STREAM_COUNT):
        for rate_kbps in RATES_KBPS:
            link_path = input_path.with_stem(f"input-{index}-{rate_kbps}")
            link_path.hardlink_to(input_path)
            text += f'\n[[tracks]]\nstream = "match-{index}"\nmean_rate_kbps = {rate_kbps}\n'
            text += f'input = "{link_path}"\n'
    return text


def wait_for_chunks(players, chunk_count):
    for player in players:
        end_count = len(player.read_events("play")) + chunk_count
        wait_until(
            lambda player=player, count=end_count: len(player.read_events("play")) >= count,
            f"{end_count} chunks in {player.events_path.name}",
        )


@pytest.mark.slow
def test_three_origins_publish_160_tracks_and_fail_over(start_cluster, tmp_path):
    input_path = tmp_path / "input.ts"
    source = ["-f", "lavfi", "-i", "testsrc2=size=160x90:rate=10:duration=120"]
    encoding = ["-preset", "ultrafast", "-g", 10, "-b:v", "30k", "-maxrate", "30k"]
    run_command("ffmpeg", *source, "-c:v", "libx264", *encoding, "-bufsize", "15k", input_path)
    arguments = ["--origin-count", 3, "--site-count", 1, "--fog-count", 0]
    arguments += ["--mean-rate-kbps", RATES_KBPS[0], "--lower-renditions-kbps"]
    cluster = start_cluster(*arguments, ",".join(map(str, RATES_KBPS[1:])))
    origins, operator = cluster.get_members("origin"), Operator(cluster)
    tables = format_track_tables(input_path)
    for origin in origins:
        cluster.kill_member(origin)
    for origin in origins:
        with (cluster.directory / f"{origin.name}.toml").open("a") as file:
            file.write(tables)
        cluster.restart_member(origin)
    for origin in origins:
        operator.wait_until_ready(origin)
    time.sleep(3)  # The edge learns the catalog.
    players = [cluster.start_player(stream=f"match-{index}") for index in (1, 15, 31)]
    wait_for_chunks(players, 12)
    (leader,) = (origin for origin in origins if origin.get_metrics()["origin_active"])
    cluster.kill_member(leader)
    wait_for_chunks(players, 12)
