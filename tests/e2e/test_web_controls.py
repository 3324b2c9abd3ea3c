"""The menus, the replay and the API of the browser player. The tests share one cluster."""

import contextlib
import functools
import http.server
import itertools
import re
import threading
import time

import pytest
from browser import DefaultPriorityChromium
from cluster import Cluster
from host_stalls import count_excused_chunks
from media_streams import FFMPEG, SMALL_CLUSTER
from page_streams import CAPTION_TEXT, TONE_FREQUENCIES, encode_multilingual_stream
from processes import REPOSITORY, ProcessPool, run_command, wait_for_value, wait_until
from repackaging import encode_source
from strict_limits import check_strict_limit
from test_player_page import (
    evaluate_on_video,
    get_text,
    select_option,
    wait_for_frames,
    wait_for_text,
    wait_for_tone,
)
from test_web_page import wait_for_width, write_site
from ts_remuxer import TICKS_PER_SECOND, VIDEO_PID, Multiplex, Pes
from viewer_tokens import read_token_key, sign_token
from web_viewer import send_control

pytestmark = [pytest.mark.real_time, pytest.mark.slow, pytest.mark.xdist_group("web_controls")]
only_chromium = pytest.mark.parametrize("shared_browser", ["chromium"], indirect=True)

ID3_TAG = b"ID3\4\0\0\0\0\0\x10TIT2\0\0\0\6\0\0\3Goal\0"
METADATA_PID = 0x201
RECORD_CUES = """
    window.cues = [];
    window.fogrelayPlayer.addEventListener("cue", ({detail}) => {
        window.cues.push({...detail, bytes: [...detail.bytes]});
    });"""


def encode_ladder(directory):
    """Two renditions with captions, and with English AAC and German MP2 in opposite orders."""
    options = """-map 0:v -map 0:v -map 0:a:0 -map 0:a:1 -map 0:a:1 -map 0:a:0 -c:v libx264
        -preset veryfast -g 10 -sc_threshold 0 -b:v 200k -s:v:1 160x90 -profile:v:1 baseline
        -c:a aac -c:a:1 mp2 -c:a:2 mp2 -b:a 64k -pes_payload_size 0
        -program program_num=1:st=0:st=2:st=3 -program program_num=2:st=1:st=4:st=5"""
    source_path = encode_multilingual_stream(directory / "source.ts")
    run_command(*FFMPEG, "-i", source_path, *options.split(), directory / "ladder.ts")
    return directory / "ladder.ts"


def encode_second_match(path):
    """Has AAC in LATM. A break starts at its frame 75, and an ID3 tag follows 1 s later."""
    multiplex = Multiplex(encode_source("h264", "-s 96x64 -mpegts_flags latm"))
    pts = multiplex.streams[VIDEO_PID][75].pts
    command = f"05 0000002a 7f ef fe{pts:08x} fe{30 * TICKS_PER_SECOND:08x} 0001 0000"
    section = bytes.fromhex(f"fc3000 00 0000000000 00 fff014 {command} 0000")
    multiplex.add_section_stream(0x86, 0x200, section)
    multiplex.add_section_stream(0x15, METADATA_PID, section)
    del multiplex.tables[METADATA_PID]
    tag_pts = pts + TICKS_PER_SECOND
    multiplex.streams[METADATA_PID] = [Pes(METADATA_PID, 0xBD, pts, tag_pts, tag_pts, ID3_TAG)]
    path.write_bytes(multiplex.serialize_stream())
    return path


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("web_controls")
    pool = ProcessPool(directory)
    arguments = ["--input", encode_ladder(directory), "--loop-input", "--mean-rate-kbps", 1000]
    arguments += [*SMALL_CLUSTER, "--lower-renditions-kbps", 600]
    try:
        instance = Cluster(pool, directory / "state", arguments)
        [origin] = instance.get_members("origin")
        instance.kill_member(origin)
        with (instance.directory / "origin-0.toml").open("a") as config:
            path = encode_second_match(directory / "second.ts")
            config.write(f'[[tracks]]\nstream = "cup_final"\ninput = "{path}"\n')
            config.write("mean_rate_kbps = 800\n")
        instance.restart_member(origin)
        instance.url = instance.description["web_player_url"]
        yield instance
    finally:
        pool.stop_processes()


def call_player(browser, expression):
    return browser.execute_script(f"return window.fogrelayPlayer?.{expression}")


def wait_for_state(browser, name):
    get_name = functools.partial(call_player, browser, "getState().name")
    wait_for_value(get_name, lambda actual_name: actual_name == name, f"the state {name}")


def start_playback(browser, url):
    browser.open_player_page(url)
    wait_for_state(browser, "playing")


def find_splice_and_tag(browser):
    pairs = itertools.pairwise(browser.execute_script("return window.cues"))
    return next(
        (pair for pair in pairs if [cue["format"] for cue in pair] == ["scte35", "id3"]), None
    )


@contextlib.contextmanager
def serve_site(directory, policy):
    class Handler(http.server.SimpleHTTPRequestHandler):
        def end_headers(self):
            self.send_header("Content-Security-Policy", policy)
            super().end_headers()

    handler = functools.partial(Handler, directory=directory)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/"
        server.shutdown()


def test_language_and_captions_continue_through_the_quality_menu(cluster, browser):
    start_playback(browser, cluster.url)
    browser.find_element("id", "unmute").click()
    wait_for_text(browser, "captions", "CC1")
    select_option(browser, "CC1")
    select_option(browser, "German")
    wait_for_tone(browser, TONE_FREQUENCIES["German"])
    expression = "textTracks[0].activeCues[0]?.getCueAsHTML().textContent"
    for quality, width in [("0.6 Mbps", 160), ("automatic", 320)]:
        select_option(browser, quality)
        wait_for_width(browser, width)
        wait_for_tone(browser, TONE_FREQUENCIES["German"])
        wait_until(lambda: evaluate_on_video(browser, expression) == CAPTION_TEXT, "the caption")
    assert [item["bitrateKbps"] for item in call_player(browser, "getRenditions()")] == [1000, 600]
    assert browser.take_console_errors() == []


def test_second_match_has_a_name_sound_in_latm_and_cues(cluster, browser):
    start_playback(browser, cluster.url)
    assert not re.search("fog|chunk", browser.find_element("tag name", "body").text, re.IGNORECASE)
    select_option(browser, "Cup final")
    wait_until(lambda: browser.title == "Cup final", "the title")
    browser.execute_script("window.eval(arguments[0])", RECORD_CUES)
    wait_for_state(browser, "playing")
    assert get_text(browser, "title") == "Cup final" and get_text(browser, "message") == ""
    assert get_text(browser, "unmute") == "Turn on sound"
    splice, tag = wait_until(lambda: find_splice_and_tag(browser), "a splice and an ID3 tag")
    assert (splice["kind"], splice["eventId"], splice["durationSeconds"]) == ("out", 42, 30)
    assert bytes(tag["bytes"]) == ID3_TAG
    assert tag["timeSeconds"] - splice["timeSeconds"] == pytest.approx(1, abs=0.001)
    assert abs(tag["timeSeconds"] - evaluate_on_video(browser, "currentTime")) < 4


@only_chromium
def test_tag_with_the_timestamp_of_its_predecessor_keeps_its_time(cluster, browser):
    """Each repetition of the input has its one ID3 tag at the same PTS."""
    start_playback(browser, cluster.url)
    select_option(browser, "Cup final")
    wait_until(lambda: browser.title == "Cup final", "the title")
    browser.execute_script("window.eval(arguments[0])", RECORD_CUES)
    wait_until(lambda: browser.execute_script("return cues.at(-1)?.format") == "id3", "a tag")
    browser.execute_script("window.cues = []")
    splice, tag = wait_until(lambda: find_splice_and_tag(browser), "a splice and the next tag")
    assert tag["timeSeconds"] - splice["timeSeconds"] == pytest.approx(1, abs=0.001)


def test_replay_stays_behind_until_the_live_button(cluster, browser):
    def get_delay_s():
        return (call_player(browser, "getStatistics().delayMs") or 0) / 1000

    start_playback(browser, cluster.url)
    span = "currentTime - document.querySelector('video').seekable.start(0)"
    wait_until(lambda: evaluate_on_video(browser, span) > 4, "4 s of playback")
    start_time = time.time()
    restart_count = browser.count_restarts()
    browser.find_element("id", "rewind").click()
    browser.take_frames()
    wait_for_frames(browser, 40)
    is_replaying = get_delay_s() > 4 and not call_player(browser, "isLive()")
    if isinstance(browser, DefaultPriorityChromium) and browser.count_restarts() > restart_count:
        check_strict_limit(is_replaying, "a restart of the playback ended the replay", start_time)
    else:
        assert is_replaying, f"the delay is {get_delay_s()} s"
    browser.find_element("id", "live").click()
    wait_for_value(get_delay_s, lambda delay_s: 0 < delay_s < 2.5, "the live position")
    assert call_player(browser, "isLive()")
    assert call_player(browser, "getStatistics().skippedCount") <= count_excused_chunks()


@only_chromium
def test_choice_during_a_replay_gets_a_note_until_the_live_position(cluster, browser):
    start_playback(browser, cluster.url)
    span = "currentTime - document.querySelector('video').seekable.start(0)"
    wait_until(lambda: evaluate_on_video(browser, span) > 6, "6 s of playback")
    browser.find_element("id", "rewind").click()
    wait_until(lambda: not call_player(browser, "isLive()"), "the replay")
    select_option(browser, "German")
    assert "Press Live" in get_text(browser, "selection-note")
    browser.find_element("id", "live").click()
    wait_until(lambda: not get_text(browser, "selection-note"), "the removal of the note")
    select_option(browser, "English")
    assert get_text(browser, "selection-note") == ""


def test_reload_keeps_the_admission_and_the_video_fills_a_phone(cluster, browser):
    start_playback(browser, cluster.url)
    wait_for_frames(browser, 50)
    send_control(cluster, "freeze-joins")
    try:
        browser.execute_script("window.eval('fogrelayPlayer = undefined; location.reload()')")
        wait_for_state(browser, "playing")
    finally:
        send_control(cluster, "resume-joins")
    browser.set_viewport_size(740, 300)
    box = evaluate_on_video(browser, "getBoundingClientRect().toJSON()")
    browser.set_viewport_size(800, 600)
    assert (box["top"], box["height"]) == (0, 300) and box["width"] >= 720


@only_chromium
def test_statistics_outlive_the_match(cluster, browser):
    start_playback(browser, cluster.url + "?stream=cup_final")
    before = call_player(browser, "getStatistics()")
    send_control(cluster, "end-match", "--stream", "cup_final")
    try:
        wait_for_state(browser, "ended")
        stall_ms = call_player(browser, "getStatistics().stallMs")
        played_count = call_player(browser, "getStatistics().playedCount")
    finally:
        send_control(cluster, "start-match", "--stream", "cup_final")
    # After a break of under 1 s, the previous match's buffer can still give the state "playing".
    wait_until(
        lambda: call_player(browser, "getStatistics().playedCount") != played_count,
        "a chunk of the next match",
    )
    wait_for_state(browser, "playing")
    after = call_player(browser, "getStatistics()")
    assert after["playedCount"] > before["playedCount"] > 0
    assert after["startupMs"] == before["startupMs"] > 0
    assert after["stallMs"] < stall_ms + 1000


def test_page_recovers_from_a_missing_worker_and_token_under_the_documented_policy(
    cluster, browser, tmp_path
):
    policy = re.search(
        "Content-Security-Policy: (.*)", (REPOSITORY / "docs/browser.md").read_text()
    )[1]
    site = write_site(cluster, tmp_path / "site")
    worker_path = (site / "worker.js").rename(tmp_path / "worker.js")
    key = read_token_key(cluster)
    with serve_site(site, policy) as url:
        browser.get(f"{url}#token={sign_token(key, exp=time.time() - 600)}")
        wait_for_text(browser, "message", "Check your internet connection")
        worker_path.rename(site / "worker.js")
        wait_for_text(browser, "message", "Sign in again")
        browser.execute_script("location.hash = arguments[0]", f"token={sign_token(key)}")
        wait_for_state(browser, "playing")
    if browser.name == "firefox":  # It allows a Media Source under any policy.
        return
    with serve_site(site, policy.replace("media-src blob:", "media-src 'self'")) as url:
        browser.get(f"{url}#token={sign_token(key, sub='other')}")
        wait_for_state(browser, "failed")
        assert "media-src blob:" in call_player(browser, "getState().detail")


@only_chromium
def test_quality_limit_outlasts_a_reload(cluster, browser):
    start_playback(browser, cluster.url)
    select_option(browser, "0.6 Mbps")
    start_playback(browser, browser.current_url)
    assert call_player(browser, "getStatistics().bitrateKbps") == 600
    select_option(browser, "automatic")
    assert browser.current_url == cluster.url
