"""The browser player's recovery while it waits: on the overflow URL, and between two matches."""

import contextlib
import functools
import http.server
import json
import threading
import time

import pytest
from media_streams import FFMPEG, encode_stream
from operator_commands import Operator
from page_streams import CAPTION_TEXT, TONE_FREQUENCIES
from processes import run_command, wait_until
from test_player_page import (
    evaluate_on_video,
    select_option,
    wait_for_frames,
    wait_for_text,
    wait_for_tone,
)
from test_web_controls import call_player, encode_ladder, only_chromium, wait_for_state
from test_web_page import wait_for_width, write_site
from viewer_tokens import read_token_key, sign_token
from web_viewer import send_control

pytestmark = pytest.mark.real_time
only_firefox = pytest.mark.parametrize("shared_browser", ["firefox"], indirect=True)

SEGMENT_DURATION_S = 1.2
WINDOW_SEGMENT_COUNT = 25
LOW_LATENCY_TAGS = "#EXT-X-PART-INF:PART-TARGET=0.2\n"


class SiteHandler(http.server.SimpleHTTPRequestHandler):
    def do_GET(self):
        name = self.path.partition("?")[0].removeprefix("/")
        self.server.requested_names.append(name)
        if name in self.server.failing_names:
            self.send_error(503)
        elif name == "live.m3u8":
            self.send_response(200)
            self.end_headers()
            self.wfile.write(self.server.format_playlist().encode())
        else:
            with contextlib.suppress(ConnectionError):
                super().do_GET()

    def log_message(self, *arguments):
        pass


class Site(http.server.ThreadingHTTPServer):
    """Serves the page, and live.m3u8, which lists a match's segments as the clock advances."""

    def __init__(self, cluster, directory):
        self.directory = write_site(cluster, directory)
        super().__init__(("127.0.0.1", 0), functools.partial(SiteHandler, directory=directory))
        self.cluster = cluster
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.requested_names = []
        self.failing_names = set()

    def open_page(self, browser, query=""):
        token = sign_token(read_token_key(self.cluster))
        browser.open_player_page(f"{self.url}{query}#token={token}")

    def start_match(self, width, tags=""):
        source_path = encode_stream(self.directory / f"{width}.ts", width=width, kbps=100)
        options = f"-c copy -hls_list_size 0 -hls_time {SEGMENT_DURATION_S}".split()
        playlist_path = self.directory / f"{width}-.m3u8"
        run_command(*FFMPEG, "-stream_loop", 19, "-i", source_path, *options, playlist_path)
        entries = playlist_path.read_text().replace("#EXT-X-ENDLIST\n", "").split("#EXTINF")[1:]
        self.match = {"entries": entries, "tags": tags, "start_time": time.monotonic()}

    def end_match(self):
        self.match["end_time"] = time.monotonic()

    def format_playlist(self):
        match = dict(self.match)
        elapsed_s = match.get("end_time", time.monotonic()) - match["start_time"]
        index = int(elapsed_s / SEGMENT_DURATION_S)
        entries = match["entries"][index : index + WINDOW_SEGMENT_COUNT]
        return (
            f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n{match['tags']}#EXT-X-MEDIA-SEQUENCE:{index}\n"
            + "".join(f"#EXTINF{entry}" for entry in entries)
            + ("#EXT-X-ENDLIST\n" if "end_time" in match else "")
        )

    def enable_overflow(self, name="live.m3u8"):
        send_control(self.cluster, "freeze-joins")
        send_control(self.cluster, "set-overflow-url", self.url + name)

    def wait_for_requests(self, name, count):
        end_count = self.requested_names.count(name) + count
        wait_until(
            lambda: self.requested_names.count(name) >= end_count, f"requests for {name}", 60
        )


@pytest.fixture
def site(start_cluster, stream_path, tmp_path):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--input", stream_path)
    with Site(cluster, tmp_path / "site") as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        yield server
        server.shutdown()


def play_overflow(site, browser):
    site.start_match(256)
    site.enable_overflow()
    site.open_page(browser)
    wait_for_width(browser, 256)


@pytest.mark.slow
@only_chromium
def test_overflow_plays_the_next_match_and_no_ended_one(site, browser):
    site.start_match(128, LOW_LATENCY_TAGS)
    site.end_match()
    site.enable_overflow()
    site.open_page(browser)
    site.wait_for_requests("live.m3u8", 2)
    assert browser.take_frames() == []
    site.start_match(256)
    wait_for_width(browser, 256)
    site.end_match()
    wait_for_state(browser, "waiting")
    site.wait_for_requests("live.m3u8", 1)
    browser.take_frames()
    site.wait_for_requests("live.m3u8", 1)
    assert browser.take_frames() == []
    site.start_match(192)
    wait_for_width(browser, 192)


def test_overflow_restarts_after_a_stall_without_an_error(site, browser):
    play_overflow(site, browser)
    # The element stays in a seek, as when hls.js appends only behind the position.
    browser.execute_script(
        "window.eval(arguments[0])",
        """const {appendBuffer} = SourceBuffer.prototype;
        SourceBuffer.prototype.appendBuffer = function (bytes) {
            if (window.restartCount === 0) this.appendWindowEnd = 0.001;
            appendBuffer.call(this, bytes);
        };
        Object.defineProperty(document.querySelector("video"), "seeking", {
            get: () => window.restartCount === 0,
        });""",
    )
    wait_until(browser.count_restarts, "a restart")
    wait_for_width(browser, 256)


@only_chromium
def test_overflow_restarts_a_recording_after_an_error(site, browser):
    site.start_match(256)
    site.end_match()
    site.enable_overflow()
    site.open_page(browser)
    wait_for_width(browser, 256)
    restart_count = browser.count_restarts()
    evaluate_on_video(browser, "dispatchEvent(new Event('error'))")
    wait_until(lambda: browser.count_restarts() > restart_count, "a restart")
    wait_for_width(browser, 256)


@only_chromium
def test_overflow_returns_to_the_live_position(site, browser):
    play_overflow(site, browser)
    start_s = evaluate_on_video(browser, "currentTime")
    browser.execute_script(
        "window.eval(arguments[0])",
        """const element = document.querySelector("video");
        window.seekPositions = [];
        element.addEventListener("seeking", () => window.seekPositions.push(element.currentTime));
        element.currentTime -= 12;""",
    )
    wait_until(
        lambda: max(browser.execute_script("return window.seekPositions"), default=0) > start_s - 4,
        "a seek to the live position",
    )


@only_firefox
def test_overflow_plays_after_a_failed_download_of_its_library(site, browser):
    site.failing_names.add("hls.js")
    site.start_match(256)
    site.enable_overflow()
    site.open_page(browser)
    wait_until(lambda: "hls.js" in site.requested_names, "the request for hls.js")
    site.wait_for_requests("hls.js", 1)
    site.failing_names.clear()
    wait_for_width(browser, 256)


@only_chromium
def test_overflow_follows_the_menus(site, browser, tmp_path):
    options = """-map 0:v:0 -map 0:v:1 -map 0:a:0 -map 0:a:1 -c:v copy -c:a aac -b:v:0 1000k
        -b:v:1 300k -hls_list_size 0 -hls_segment_type fmp4 -master_pl_name menus.m3u8""".split()
    streams = "v:0,agroup:a v:1,agroup:a a:0,agroup:a,language:eng a:1,agroup:a,language:ger"
    source = ["-stream_loop", 9, "-i", encode_ladder(tmp_path)]
    run_command(*FFMPEG, *source, *options, "-var_stream_map", streams, site.directory / "%v.m3u8")
    site.enable_overflow("menus.m3u8")
    site.open_page(browser, "?max_bitrate_kbps=100")
    assert {frame["width"] for frame in wait_for_frames(browser, 10)} == {160}
    browser.find_element("id", "unmute").click()
    wait_for_text(browser, "audio", "German")
    select_option(browser, "German")
    wait_for_tone(browser, TONE_FREQUENCIES["German"])
    wait_for_text(browser, "captions", "CC1")
    select_option(browser, "CC1")
    expression = "textTracks[0].activeCues[0]?.getCueAsHTML().textContent"
    wait_until(lambda: evaluate_on_video(browser, expression) == CAPTION_TEXT, "the caption")
    send_control(site.cluster, "resume-joins")
    wait_for_state(browser, "playing")
    assert evaluate_on_video(browser, "textTracks.length") == 1
    assert evaluate_on_video(browser, "textTracks[0].cues.length") == 0


@only_chromium
def test_ended_page_takes_the_sites_of_a_new_cluster_description(site, browser):
    path = site.directory / "cluster.json"
    description = json.loads(path.read_text())
    site.open_page(browser)
    wait_for_state(browser, "playing")
    send_control(site.cluster, "end-match")
    wait_for_state(browser, "ended")
    [edge] = site.cluster.get_members("edge")
    site.cluster.kill_member(edge)
    [address] = description["sites"][0]["edge"]
    new_address = address.replace("127.0.0.1", "127.0.0.2")
    config_path = site.cluster.directory / "edge-0.toml"
    config_path.write_text(config_path.read_text().replace(address, new_address))
    site.cluster.restart_member(edge)
    Operator(site.cluster).wait_until_ready(edge)
    description["sites"][0]["edge"] = [new_address]
    path.write_text(json.dumps(description))
    send_control(site.cluster, "start-match")
    wait_until(lambda: call_player(browser, "getState().name") == "playing", "playback", 60)


@only_chromium
def test_page_in_the_back_forward_cache_leaves_and_joins_again(site, browser):
    [edge] = site.cluster.get_members("edge")
    site.open_page(browser)
    wait_for_state(browser, "playing")
    player_count = edge.get_metrics()["edge_players_admitted"]
    # Chromium may evict the page from its cache, so a real navigation need not restore it.
    script = "dispatchEvent(new PageTransitionEvent(arguments[0], {persisted: true}))"
    browser.execute_script(script, "pagehide")

    def count_sessions():
        metrics = edge.get_metrics()
        return metrics["edge_players_admitted"] + metrics["edge_players_held"]

    wait_until(lambda: count_sessions() < player_count, "a leave within the grace period", 10)
    browser.execute_script(script, "pageshow")
    browser.take_frames()
    wait_for_frames(browser, 50)
    wait_for_state(browser, "playing")


@only_chromium
def test_replay_ends_with_the_live_button_or_the_match(site, browser):
    site.open_page(browser)
    span = "currentTime - document.querySelector('video').seekable.start(0)"
    wait_for_state(browser, "playing")
    wait_until(lambda: evaluate_on_video(browser, span) > 4, "4 s of playback")
    send_control(site.cluster, "end-match")
    wait_for_state(browser, "ended")
    end_s = evaluate_on_video(browser, "currentTime")
    browser.find_element("id", "rewind").click()
    wait_for_state(browser, "playing")
    script = "fogrelayPlayer.seekToLive(); return document.querySelector('video').currentTime"
    assert browser.execute_script(script) > end_s - 1
    wait_for_state(browser, "ended")
    browser.find_element("id", "rewind").click()
    wait_for_state(browser, "playing")
    wait_for_state(browser, "ended")
    assert call_player(browser, "isLive()")
    assert not browser.find_element("id", "live").is_enabled()


@only_chromium
def test_invalid_stream_name_gets_the_menu_and_a_phone_shows_the_sound_button(site, browser):
    site.open_page(browser, "?stream=cup%20final")
    wait_for_text(browser, "message", "does not exist")
    select_option(browser, "Main")
    wait_for_state(browser, "playing")
    wait_for_text(browser, "unmute", "Turn on sound")
    browser.set_viewport_size(844, 390)
    box = browser.find_element("id", "unmute").rect
    browser.set_viewport_size(800, 600)
    assert 0 <= box["y"] <= 390 - box["height"]


@only_firefox
def test_navigation_ends_a_session_over_a_websocket(site, browser):
    path = site.directory / "watch.js"
    disable_webrtc = "RTCPeerConnection.prototype.setRemoteDescription = async () => {};"
    path.write_text(disable_webrtc + path.read_text())
    [edge] = site.cluster.get_members("edge")

    def count_sessions():
        metrics = edge.get_metrics()
        return metrics["edge_players_admitted"] + metrics["edge_players_held"]

    site.open_page(browser)
    wait_for_state(browser, "playing")
    session_count = count_sessions()
    browser.get(site.url + "watch.css")
    wait_until(lambda: count_sessions() < session_count, "a leave within the grace period", 10)


@only_chromium
def test_last_frames_of_a_match_precede_the_notice_of_its_end(site, browser):
    path = site.directory / "watch.js"
    record_messages = """window.messageNames = [];
        window.Worker = class extends Worker {
            constructor(...options) {
                super(...options);
                this.addEventListener("message", ({data}) =>
                    messageNames.push(...data.map(({name, type, detail}) =>
                        name === "notice" ? detail.name : type)));
            }
        };"""
    path.write_text(record_messages + path.read_text())
    site.open_page(browser)
    wait_for_state(browser, "playing")
    send_control(site.cluster, "end-match")
    wait_for_state(browser, "ended")
    time.sleep(2.5)  # A pause of the input flushes the retained frames after 2 s.
    names = browser.execute_script("return window.messageNames")
    assert "segment" in names and "segment" not in names[names.index("ended") :]


@only_chromium
def test_paused_page_promises_no_start_and_reports_the_live_match(site, browser):
    play_overflow(site, browser)
    evaluate_on_video(browser, "pause()")
    wait_for_text(browser, "message", "Press play, and it starts")
    send_control(site.cluster, "resume-joins")
    wait_for_text(browser, "message", "The match is live, and the video is paused")
    evaluate_on_video(browser, "play()")
    wait_for_state(browser, "playing")
    evaluate_on_video(browser, "pause()")
    wait_for_state(browser, "paused")
    assert call_player(browser, "getState().message") == ""
    send_control(site.cluster, "end-match")
    wait_for_state(browser, "ended")
    send_control(site.cluster, "start-match")
    wait_for_text(browser, "message", "The match is live, and the video is paused")
