"""Open GOPs in a replay of the browser player, and in the overflow."""

import pytest
from cdn import start_cache, start_packager
from media_streams import SMALL_CLUSTER, encode_stream, start_http_player
from processes import wait_until
from test_packager import send_viewers_to_cache
from test_player_page import evaluate_on_video, wait_for_frames
from test_web_controls import only_chromium, start_playback


@only_chromium
def test_replay_plays_open_gops(start_cluster, browser, tmp_path):
    options = "-t 60 -bf 3 -g 24 -x264-params open-gop=1:b-adapt=0"
    path = encode_stream(tmp_path / "input.ts", options=options)
    cluster = start_cluster(*SMALL_CLUSTER, "--input", path, "--loop-input")
    start_playback(browser, cluster.description["web_player_url"])

    def evaluate_with_range(expression):
        return browser.execute_script(
            f"""const {{seekable, currentTime}} = document.querySelector("video");
            return seekable.length > 0 && {expression}"""
        )

    wait_until(lambda: evaluate_with_range("currentTime - seekable.start(0) > 8"), "8 s of video")
    for min_delay_seconds in (3, 6):
        evaluate_on_video(browser, "currentTime -= 3.3")
        browser.take_frames()
        wait_for_frames(browser, 50)
        assert evaluate_with_range("seekable.end(0) - currentTime") > min_delay_seconds

    start_seconds = evaluate_with_range("seekable.start(0)")
    browser.execute_script("fogrelayPlayer.seekToLive()")
    browser.take_frames()
    wait_for_frames(browser, 50)
    assert browser.execute_script("return fogrelayPlayer.isLive()")
    assert evaluate_with_range("seekable.start(0)") <= start_seconds


@pytest.mark.real_time
@pytest.mark.slow
@only_chromium
def test_both_pages_play_open_gops_in_the_overflow(start_cluster, browser, tmp_path):
    options = "-t 120 -bf 3 -g 24 -x264-params open-gop=1:b-adapt=0"
    path = encode_stream(tmp_path / "input.ts", options=options)
    stream = path.read_bytes()
    path.write_bytes(stream[len(stream) // 20 // 188 * 188 :])  # Omits the only IDR picture.
    cluster = start_cluster(*SMALL_CLUSTER, "--input", path)
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster)))
    for url in (start_http_player(cluster).url, cluster.description["web_player_url"]):
        browser.open_player_page(url)
        wait_for_frames(browser, 75)
