"""The page of `fogrelay web` plays an encrypted CMAF stream."""

import contextlib
import json
import signal
import statistics
import threading
import time
from http.server import ThreadingHTTPServer

import pytest
from cmaf_loader_page import Broadcast, LoaderViewer
from cmaf_sources import SourceHandler, encrypted_source
from processes import wait_until
from strict_limits import check_strict_limit
from test_cmaf_fallback import kill_servers
from test_many_matches import CHANGE_MATCH
from test_web_page import write_site

DRM_SETTINGS = {"drm": {"clearKeys": {encrypted_source.KEY_ID: encrypted_source.KEY}}}


class PageViewer(LoaderViewer):
    def publish_site(self, settings):
        cluster, source = self.broadcast.cluster, self.broadcast.source
        for path in write_site(cluster, cluster.directory / "site").iterdir():
            source.put_object(f"/{path.name}", path.read_bytes())
        source.put_object("/token", cluster.issue_token("viewer", "--subject", "page").encode())
        source.put_object("/cmaf.json", json.dumps(settings).encode())

    def get_state(self):
        return self.execute_script("return window.fogrelayPlayer?.getState().name")

    def list_options(self, menu_id):
        script = "return [...document.getElementById(arguments[0]).options].map((x) => x.text)"
        return self.execute_script(script, menu_id)


@contextlib.contextmanager
def serve_clock(home, port):
    """The MPD's UTCTiming names the source's loopback port. Shaka Player repeats a failed request
    for it after about 1 s."""
    with home.enter():
        server = ThreadingHTTPServer(("127.0.0.1", port), SourceHandler)
    server.objects, server.redirects, server.viewer_paths = {}, {}, []
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with server:
        yield
        server.shutdown()


@pytest.mark.slow
def test_page_detects_the_format_and_continues_from_the_cdn(internet):
    broadcast = Broadcast(internet, "shaka_dash")
    with PageViewer(broadcast, internet.add_home(), "chromium") as viewer:
        viewer.publish_site({"shaka": {"unknown": 1}})
        viewer.get(f"{viewer.cdn.url}/index.html")
        viewer.wait_for_text("cause", "cmaf.json has an invalid setting")
        url = viewer.execute_script("return location.href")
        assert url.endswith("?cmaf=1")

        settings = {"manifestUrl": f"{viewer.cdn.url}/hls/live.mpd"}
        viewer.publish_site(settings)
        viewer.get(url)
        viewer.wait_for_text("message", "has no licence")

        viewer.publish_site(settings | {"shaka": DRM_SETTINGS})
        viewer.get(url)
        viewer.wait_for_state("playing")
        assert sorted(viewer.list_options("audio")) == ["Audio: English", "Audio: German"]
        assert viewer.list_options("match") == ["Main"]
        viewer.wait_until_cdn_is_unused()
        kill_servers(broadcast.cluster)
        viewer.wait_for_state("overflow")
        viewer.get(url)
        viewer.wait_for_state("overflow")
        viewer.play_video(1)


@pytest.mark.parametrize(
    ("player", "browser_name"), [("shaka_dash", "firefox"), ("shaka_hls", "chromium")]
)
def test_page_plays_without_a_cdn(internet, player, browser_name):
    broadcast = Broadcast(internet, player, "cenc")
    with PageViewer(broadcast, internet.add_home(), browser_name) as viewer:
        viewer.publish_site({"shaka": DRM_SETTINGS})
        viewer.get(f"{viewer.cdn.url}/index.html?cmaf=1")
        viewer.wait_for_state("playing")
        viewer.play_video(5)
        assert [path for path in viewer.cdn.viewer_paths if path.endswith(".m4s")] == []


@pytest.mark.slow
def test_page_changes_its_match_without_a_reload(internet):
    broadcast = Broadcast(internet, "shaka_dash")
    cluster = broadcast.cluster
    (origin,) = cluster.get_members("origin")
    cluster.kill_member(origin, signal.SIGTERM)
    with (cluster.directory / "origin-0.toml").open("a") as file:
        file.write('\n[[tracks]]\nstream = "semi_final"\nmean_rate_kbps = 1200\n')
        file.write(f'input = "{broadcast.source.url}/hls/index.m3u8"\n')
    cluster.restart_member(origin)
    home = internet.add_home()
    with (
        serve_clock(home, broadcast.source.server_port),
        PageViewer(broadcast, home, "chromium") as viewer,
    ):
        second_cdn = broadcast.start_cdn(home)
        settings = {"manifestUrl": f"{viewer.cdn.url}/hls/live.mpd", "shaka": DRM_SETTINGS}
        settings["streams"] = {"semi_final": {"manifestUrl": f"{second_cdn.url}/hls/index.m3u8"}}
        viewer.publish_site(settings)
        broadcast.source.wait_for_object("/hls/video0/6.m4s")
        viewer.get(f"{viewer.cdn.url}/index.html?cmaf=1")
        viewer.wait_for_state("playing")
        wait_until(lambda: viewer.list_options("match") == ["Main", "Semi final"], "both matches")
        load_time = viewer.execute_script("return performance.timeOrigin")

        start_time = time.time()
        delays_ms = []
        for name, cdn in [("semi_final", second_cdn), ("main", viewer.cdn)] * 3:
            cdn.viewer_paths.clear()
            delays_ms.append(viewer.execute_async_script(CHANGE_MATCH, name))
            viewer.wait_for_state("playing")
            assert any(path.endswith(".m4s") for path in cdn.viewer_paths), name
        viewer.wait_until_cdn_is_unused()

        # The second selection interrupts the first one.
        viewer.execute_script("window.fogrelayPlayer.selectStream('unknown')")
        viewer.execute_async_script(CHANGE_MATCH, "semi_final")
        viewer.cdn = second_cdn
        viewer.wait_until_cdn_is_unused()
        assert viewer.execute_script("return performance.timeOrigin") == load_time
        check_strict_limit(
            statistics.median(delays_ms) <= 500, f"changes took {delays_ms} ms", start_time
        )


def test_page_returns_to_mpeg_ts(start_cluster, stream_path, browser):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    browser.get(cluster.description["web_player_url"] + "?cmaf=1")
    script = "return !location.search && window.fogrelayPlayer?.getState().name === 'playing'"
    wait_until(lambda: browser.execute_script(script), "the video")
    names = browser.execute_script("return performance.getEntries().map((x) => x.name)")
    assert not any("cmaf" in name for name in names)
