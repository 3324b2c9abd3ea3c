"""Open GOPs in a replay of the browser player, and in the overflow."""

import functools
import re
import time

import pytest
from cdn import start_cache, start_packager
from media_streams import SMALL_CLUSTER, encode_stream, hash_frames, read_frames, start_http_player
from processes import wait_for_value, wait_until
from test_packager import send_viewers_to_cache
from test_packager_history import fetch_resource
from test_page_recovery import run_module
from test_player_page import evaluate_on_video, select_option, wait_for_frames, wait_for_text
from test_web_controls import only_chromium, start_playback

# Each name has the segment number and the part index.
LOADER_SCRIPT = """
    class BaseLoader { load({url}) { console.log(url.replace(".m4s", "")); } }
    const player = {levels: [{details: {m3u8: "#HAS-START-VERSIONS"}}]};
    const Loader = createOverflowSegmentLoader(BaseLoader, () => player);
    for (const name of [13, 14, 15, 16, 16, 20, 23, 30, 50]) {
        const frag = {type: "main", level: 0, sn: Math.floor(name / 10)};
        const part = {index: name % 10, independent: name % 10 % 3 === 0};
        new Loader().load({url: `${name}.m4s`, frag, part});
    }"""
# A playlist then lists the last part of a segment together with the first part of the next one.
DELAY_PLAYLIST_SCRIPT = """
    const {open, send} = XMLHttpRequest.prototype;
    XMLHttpRequest.prototype.open = function (method, url, ...rest) {
        this.awaitsLastPart = /_HLS_part=6/.test(url);
        open.call(this, method, url, ...rest);
    };
    XMLHttpRequest.prototype.send = function () {
        this.awaitsLastPart ? window.setTimeout(() => send.call(this), 420) : send.call(this);
    };"""
BLOCK_THREAD_SCRIPT = """
    window.setTimeout(function blockThread() {
        const endTime = performance.now() + 300 * Math.random();
        while (performance.now() < endTime);
        window.setTimeout(blockThread, 400 * Math.random());
    });"""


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


@pytest.mark.real_time
@pytest.mark.slow
@only_chromium
def test_overflow_with_a_second_language_does_not_freeze(start_cluster, browser, tmp_path):
    options = """-t 120 -bf 3 -g 50 -x264-params open-gop=1:b-adapt=0:b-pyramid=normal:ref=3
        -map 0 -map 1 -map 1 -aac_coder fast
        -metadata:s:a:0 language=eng -metadata:s:a:1 language=ger"""
    path = encode_stream(tmp_path / "input.ts", kbps=300, options=options)
    cluster = start_cluster(*SMALL_CLUSTER, "--input", path)
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster)))
    browser.open_player_page(cluster.description["web_player_url"])
    browser.execute_script(DELAY_PLAYLIST_SCRIPT)
    wait_for_frames(browser, 25)
    wait_for_text(browser, "audio", "German")
    select_option(browser, "German")
    browser.execute_script(BLOCK_THREAD_SCRIPT)
    end_time = time.monotonic() + 25
    while (start_time := time.monotonic()) < end_time:
        wait_for_frames(browser, 1)
        freeze_s = time.monotonic() - start_time
        assert freeze_s < 2.5, f"no frame was presented for {freeze_s:.1f} s"


def test_decoder_starts_at_each_independent_part_of_the_packager(start_cluster, tmp_path):
    """A segment has two or three GOPs, each of three parts."""
    options = "-t 60 -bf 3 -g 24 -x264-params open-gop=1:b-adapt=0"
    path = encode_stream(tmp_path / "input.ts", options=options)
    source_hashes = set(hash_frames(path))
    path.write_bytes(b"".join(read_frames(path)[1:]))  # Omits the only IDR picture.
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--input", path)
    fetch_file = functools.partial(fetch_resource, cluster, start_packager(cluster))

    def list_independent_parts(playlist):
        return re.findall(r'URI="(part/\d+).m4s",INDEPENDENT=YES', playlist)

    playlist = wait_for_value(
        lambda: fetch_file("media.m3u8").decode(),
        lambda playlist: len(list_independent_parts(playlist)) >= 3,
        "three independent parts",
    )
    initialization = fetch_file(re.findall(r'MAP:URI="(.*?)"', playlist)[-1])
    for name in list_independent_parts(playlist)[-3:]:
        content = initialization + fetch_file(f"{name}.start.m4s")
        (tmp_path / "part.mp4").write_bytes(content)
        hashes = hash_frames(tmp_path / "part.mp4")
        assert len(hashes) >= 4 and set(hashes) <= source_hashes


def test_page_requests_start_versions_up_to_the_next_independent_part():
    output = run_module("web/player/overflow_segment_loader.js", LOADER_SCRIPT)
    assert output.split() == "13.start 14.start 15.start 16 16 20 23.start 30 50.start".split()
