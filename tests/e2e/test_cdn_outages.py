"""Clients of the CDN while an input or a packager is absent."""

import http.server
import threading
import types

import pytest
from cdn import fetch_url, start_cache, start_packager
from media_streams import start_http_player
from processes import wait_until
from test_packager import send_viewers_to_cache
from test_player_page import evaluate_on_video, wait_for_new_match_clock_frames

pytestmark = [pytest.mark.real_time, pytest.mark.slow]
only_chromium = pytest.mark.parametrize("shared_browser", ["chromium"], indirect=True)

CLUSTER_OPTIONS = "--site-count 1 --fog-count 0 --mean-rate-kbps 500".split()


@only_chromium
def test_page_of_the_native_player_restarts_a_stalled_overflow(start_cluster, browser):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster)))
    browser.open_player_page(start_http_player(cluster).url)
    wait_for_new_match_clock_frames(browser)
    # The element reports a seek until it gets a new source, and hls.js reports no fatal error.
    script = """{
        const element = document.querySelector("video");
        Object.defineProperty(element, "seeking", {value: true, configurable: true});
        element.addEventListener("loadstart", () => delete element.seeking);
    }"""
    browser.execute_script("window.eval(arguments[0])", script)
    wait_until(lambda: not evaluate_on_video(browser, "seeking"), "a restart")
    wait_for_new_match_clock_frames(browser)


@pytest.mark.parametrize("status", [404, 503])
def test_cache_serves_the_previous_playlist_if_a_packager_has_no_video(start_cluster, status):
    """A packager that restarts without input answers 503, or 404 for a single rendition."""
    playlist_statuses = [200]

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            code = 204 if self.path.endswith("/access") else playlist_statuses[-1]
            self.send_response(code)
            self.send_header("Cache-Control", "max-age=1" if code == 200 else "no-store")
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        packager = types.SimpleNamespace(address=f"127.0.0.1:{server.server_port}", url="http:")
        url = start_cache(start_cluster(*CLUSTER_OPTIONS), packager)
        url += f"signed/1-{'0' * 32}/main/0/media.m3u8"
        first_response = fetch_url(url)
        playlist_statuses.append(status)
        wait_until(lambda: fetch_url(url).headers["x-cache"] != "HIT", "the playlist's expiry")
        last_response = fetch_url(url)
        server.shutdown()
    assert (first_response.status, last_response.status) == (200, 200)


def test_expired_verdict_opens_a_playlist_but_no_media_while_packagers_fail(start_cluster) -> None:
    statuses = [200]

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_verdict = self.path.endswith("/access") and statuses[-1] == 200
            self.send_response(204 if is_verdict else statuses[-1])
            self.send_header("Cache-Control", "max-age=600")
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        packager = types.SimpleNamespace(address=f"127.0.0.1:{server.server_port}", url="http:")
        url = start_cache(start_cluster(*CLUSTER_OPTIONS), packager, verdict_lifetime_s=1)
        url += f"signed/1-{'0' * 32}/main/0/"
        playlist_url, segment_url = url + "media.m3u8", url + "segment/7.m4s"
        assert (fetch_url(playlist_url).status, fetch_url(segment_url).status) == (200, 200)
        statuses.append(502)
        wait_until(lambda: fetch_url(segment_url).status != 200, "the refusal", timeout_s=15)
        assert fetch_url(playlist_url).status == 200
        server.shutdown()
