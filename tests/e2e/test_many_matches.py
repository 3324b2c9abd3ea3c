"""Many streams in one cluster, with a Zipf audience."""

import statistics
import time

from browser import start_browser
from cluster import wait_for_playback
from operator_commands import Operator
from processes import run_command, run_fogrelay, wait_until
from stream_checks import assert_no_skips
from strict_limits import check_strict_limit

# Resolves with the milliseconds from the choice in the menu to the new match's first frame.
CHANGE_MATCH = """
const [name, resolve] = arguments;
const menu = document.getElementById("match");
const startTime = performance.now();
menu.value = name;
menu.dispatchEvent(new Event("change"));
document.getElementById("video").addEventListener(
  "loadeddata", () => resolve(performance.now() - startTime), { once: true });
"""


def format_stream_name(index):
    return f"saturday-league-match-{index:02}" if index > 0 else "main"


def start_matches(start_cluster, stream_count, rates_kbps, fog_count, input_path=None):
    ladder = ["--mean-rate-kbps", rates_kbps[0], "--lower-renditions-kbps"]
    ladder.append(",".join(map(str, rates_kbps[1:])))
    cluster = start_cluster(*ladder, "--site-count", 1, "--fog-count", 0)
    with (cluster.directory / "origin-0.toml").open("a") as file:
        for index in range(1, stream_count):
            for rate_kbps in rates_kbps:
                file.write(f'\n[[tracks]]\nstream = "{format_stream_name(index)}"\n')
                file.write(f"mean_rate_kbps = {rate_kbps}\n")
                if input_path:
                    link_path = input_path.with_stem(f"input-{index}-{rate_kbps}")
                    link_path.hardlink_to(input_path)
                    file.write(f'input = "{link_path}"\n')
    Operator(cluster).restart_server(*cluster.get_members("origin"))
    return cluster, cluster.start_fog_nodes(fog_count)


def test_32_streams_of_5_renditions_play_and_can_be_fetched(start_cluster, tmp_path):
    input_path = tmp_path / "input.ts"  # One thread cannot encode 160 match clocks.
    source = ["-f", "lavfi", "-i", "testsrc2=size=320x180:duration=120"]
    encoding = ["-preset", "ultrafast", "-g", 25, "-b:v", "400k", "-maxrate", "400k"]
    run_command("ffmpeg", *source, "-c:v", "libx264", *encoding, "-bufsize", "200k", input_path)
    cluster, _ = start_matches(start_cluster, 32, [900, 800, 700, 600, 500], 8, input_path)
    time.sleep(6)  # Fog nodes learn the tracks in turn.
    names = [format_stream_name(index) for index in (0, 15, 31)]
    players = [cluster.start_player(stream=name) for name in names]
    wait_for_playback(players, 1)
    for player in players:
        wait_until(lambda player=player: player.get_fog_fraction(-8) > 0.9, "fog delivery")
        assert_no_skips(player)

    Operator(cluster).send_control("end-match", "--stream", names[2])
    wait_until(lambda: players[2].read_events("ended"), "the end of the last match")
    wait_for_playback(players[:2], 0.2)
    output_path = tmp_path / "fetched.ts"
    origin_config = ["--config", cluster.directory / "origin-0.toml"]
    run_fogrelay("fetch", *origin_config, "--track-id", 158, "--output", output_path)
    assert output_path.stat().st_size > 300_000


def test_zipf_audience_shares_the_fog_nodes_and_a_page_changes_its_match(start_cluster):
    cluster, nodes = start_matches(start_cluster, 10, [1200, 900, 700, 500], 60)
    players = [
        cluster.start_player(stream=format_stream_name(index))
        for index in range(10)
        for _ in range(round(10 / (index + 1)))
    ]
    wait_for_playback(players, 2)
    for player in players:
        wait_until(lambda player=player: player.get_fog_fraction(-8) > 0.9, "fog delivery")
        assert_no_skips(player)
    (edge,) = cluster.get_members("edge")
    start_count = edge.get_metrics()["edge_feed_stripes_total"]
    start_chunk_count = len(players[0].read_events("play"))
    wait_for_playback(players[:1], 1)
    chunk_count = len(players[0].read_events("play")) - start_chunk_count
    stripe_count = edge.get_metrics()["edge_feed_stripes_total"] - start_count
    # Each match needs 20 of the 60 nodes, so a node has at least 3.3 of the 10.
    assert stripe_count / chunk_count / len(nodes) <= 6

    with start_browser("chromium") as browser:
        browser.open_player_page(cluster.description["web_player_url"])
        get_statistics = "return window.fogrelayPlayer.getStatistics()"
        get_state = "return window.fogrelayPlayer.getState().name"
        wait_until(lambda: browser.execute_script(get_state) == "playing", "playback")
        start_time = time.time()
        delays_ms = []
        for index in range(1, 10):
            name = format_stream_name(index)
            delays_ms.append(browser.execute_async_script(CHANGE_MATCH, name))
            time.sleep(1 + index / 9)  # It varies the time since a keyframe.
            assert browser.execute_script(get_state) == "playing"
            assert browser.current_url.endswith(f"stream={name}")
        assert browser.execute_script(get_statistics)["skippedCount"] == 0
        assert max(delays_ms) <= 2500  # A keyframe interval, and the start of the decoder.
        check_strict_limit(
            statistics.median(delays_ms) <= 500, f"changes took {delays_ms} ms", start_time
        )
