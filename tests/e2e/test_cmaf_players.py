"""Unmodified web players decrypt shaka-packager's stream through `fogrelay play`."""

import re
import time
from pathlib import Path

import pytest
from cluster import wait_for_log
from cmaf_sources import Gateway, Source, encrypted_source
from operator_commands import Operator
from processes import FOGRELAY, wait_for_value, wait_until
from strict_limits import check_strict_limit
from test_cmaf_fallback import kill_servers
from test_web_controls import only_chromium

LIBRARY_PATHS = {
    "hlsjs": "hls.js/dist/hls.min.js",
    "shaka_hls": "shaka-player/dist/shaka-player.compiled.js",
    "shaka_dash": "shaka-player/dist/shaka-player.compiled.js",
    "dashjs": "dashjs/dist/modern/umd/dash.all.min.js",
}
STATE_SCRIPT = """const video = document.querySelector("video");
    return [video.getVideoPlaybackQuality().totalVideoFrames, !!video.mediaKeys, document.title]"""


def wait_for_decrypted_frames(browser, count):
    _, has_keys, title = wait_for_value(
        lambda: browser.execute_script(STATE_SCRIPT), lambda state: state[0] >= count, "frames"
    )
    assert has_keys and not title.startswith("error")


def start_stream(pool, start_cluster, player, scheme):
    source = Source(pool)
    source.start_shaka_packager(scheme, key_style="hlsjs" if player == "hlsjs" else "shaka")
    manifest = "index.m3u8" if "hls" in player else "live.mpd"
    cluster = start_cluster(
        "--input", f"{source.url}/hls/{manifest}", "--site-count", 1, "--fog-count", 0
    )
    source.put_object("/", Path(__file__).with_name("cmaf_players.html").read_bytes())
    source.put_object(
        "/library.js", (encrypted_source.NODE_MODULES / LIBRARY_PATHS[player]).read_bytes()
    )

    # Shaka Player fails on a playlist of two segments, also directly from the source.
    source.wait_for_object("/hls/video0/6.m4s")
    return source, cluster


@pytest.mark.parametrize("scheme", ["cbcs", "cenc"])
@pytest.mark.parametrize("player", LIBRARY_PATHS)
def test_player_decrypts_without_regular_cdn_requests(pool, start_cluster, browser, player, scheme):
    source, cluster = start_stream(pool, start_cluster, player, scheme)
    browser.get(f"{source.url}/?player={player}&gateway={cluster.description['player_url'][:-1]}")
    wait_for_decrypted_frames(browser, 125)
    start_time = time.time()
    source.viewer_paths.clear()
    wait_for_decrypted_frames(browser, 250)
    paths = [path for path in source.viewer_paths if not path.startswith("/hls/time")]
    check_strict_limit(not paths, f"the CDN received {paths}", start_time)


@pytest.mark.slow
@only_chromium
@pytest.mark.parametrize("player", LIBRARY_PATHS)
def test_player_continues_through_an_outage_and_a_rollout(pool, start_cluster, browser, player):
    source, cluster = start_stream(pool, start_cluster, player, "cbcs")
    gateway, operator = Gateway(cluster, cdn_url=source.url), Operator(cluster)
    browser.get(f"{source.url}/?player={player}&gateway={gateway.url}&delay=3")

    def play_frames():
        wait_for_decrypted_frames(browser, browser.execute_script(STATE_SCRIPT)[0] + 125)

    def wait_for_return():
        played_size = gateway.get_played_size()
        wait_until(lambda: gateway.get_played_size() > played_size, "the next chunk")
        play_frames()

    play_frames()
    start_time = time.time()
    browser.execute_script("stallDurationsMs.length = 0")
    servers = kill_servers(cluster)
    play_frames()
    for member in servers:
        cluster.restart_member(member)
    wait_for_return()
    operator.send_control("set-rollout", 0)
    wait_until(lambda: "Waiting" in gateway.get_status()["interruption"], "the player's departure")
    play_frames()
    operator.send_control("set-rollout", 100)
    wait_for_return()
    durations_ms = browser.execute_script("return stallDurationsMs")
    check_strict_limit(not durations_ms, f"stalls of {durations_ms} ms", start_time)


def test_demo_plays_in_shaka_player(pool, browser, tmp_path):
    script_path = encrypted_source.EXAMPLE_DIRECTORY / "run_demo.py"
    demo = pool.start_process(
        "demo", [script_path, "--program", FOGRELAY, "--state-dir", tmp_path / "state"]
    )
    wait_for_log(demo, "in a browser", timeout_s=100)
    browser.get(re.search(r"Open (\S+)", demo.log_path.read_text())[1])
    wait_for_decrypted_frames(browser, 100)
    wait_until(lambda: "Fog nodes" in browser.find_element("id", "status").text, "the status line")
    for player in ("shaka", "dashjs"):
        browser.get(
            re.search(r"Open (\S+)", demo.log_path.read_text())[1] + f"loaders.html?player={player}"
        )
        wait_for_decrypted_frames(browser, 50)
        wait_until(
            lambda: browser.find_element("id", "status").text.startswith("delivering"), "the stream"
        )
