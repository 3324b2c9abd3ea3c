"""The page of `fogrelay web` plays an encrypted CMAF stream."""

import json

import pytest
from cmaf_loader_page import Broadcast, LoaderViewer
from cmaf_sources import encrypted_source
from processes import wait_until
from test_cmaf_fallback import kill_servers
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


def test_page_returns_to_mpeg_ts(start_cluster, stream_path, browser):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    browser.get(cluster.description["web_player_url"] + "?cmaf=1")
    script = "return !location.search && window.fogrelayPlayer?.getState().name === 'playing'"
    wait_until(lambda: browser.execute_script(script), "the video")
    names = browser.execute_script("return performance.getEntries().map((x) => x.name)")
    assert not any("cmaf" in name for name in names)
