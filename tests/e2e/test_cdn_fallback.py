"""Pages play an MPEG-TS stream from the CDN while all edges are dead, and return afterwards."""

import json

import pytest
import test_web_recovery
from cdn import fetch_url, start_cache, start_packager, wait_for_overflow_url
from media_streams import FFMPEG, start_http_player
from processes import run_command, wait_until
from test_packager import LADDER, list_variants, send_viewers_to_cache
from test_player_page import wait_for_frames, wait_for_text
from test_web_controls import call_player, only_chromium, wait_for_state
from test_web_page import wait_for_width
from web_viewer import send_control

pytestmark = [pytest.mark.real_time, pytest.mark.slow]
site = test_web_recovery.site


def configure_cdns(site, *names):
    path = site.directory / "cluster.json"
    description = json.loads(path.read_text())
    for key, name in zip(["cdn_playlist_url", "backup_cdn_playlist_url"], names, strict=False):
        assert description["settings"][key] == ""
        description["settings"][key] = site.url + name
    path.write_text(json.dumps(description))
    site.start_match(256)


def kill_edges(cluster):
    for edge in cluster.get_members("edge"):
        cluster.kill_member(edge)


def restart_edges(cluster):
    for edge in cluster.get_members("edge"):
        cluster.restart_member(edge)


def test_playing_page_changes_to_the_cdn_and_back(site, browser):
    configure_cdns(site, "live.m3u8")
    site.open_page(browser)
    wait_for_state(browser, "playing")
    assert "live.m3u8" not in site.requested_names
    kill_edges(site.cluster)
    wait_for_width(browser, 256)
    assert "servers do not answer" in call_player(browser, "getState().message")
    restart_edges(site.cluster)
    wait_for_state(browser, "playing")
    browser.take_frames()
    assert 256 not in {frame["width"] for frame in wait_for_frames(browser, 10)}


@only_chromium
def test_page_follows_the_rollout_and_then_knows_the_overflow_url_in_an_outage(site, browser):
    site.start_match(256)
    send_control(site.cluster, "set-overflow-url", site.url + "live.m3u8")
    site.open_page(browser)
    wait_for_state(browser, "playing")
    send_control(site.cluster, "set-rollout", 0)
    wait_for_width(browser, 256)
    send_control(site.cluster, "set-rollout", 100)
    wait_for_state(browser, "playing")
    kill_edges(site.cluster)
    wait_for_width(browser, 256)


@only_chromium
def test_new_page_plays_from_the_second_cdn_without_any_edge(site, browser):
    configure_cdns(site, "failing.m3u8", "live.m3u8")
    site.failing_names.add("failing.m3u8")
    kill_edges(site.cluster)
    site.open_page(browser)
    wait_for_width(browser, 256)
    assert site.requested_names.index("failing.m3u8") < site.requested_names.index("live.m3u8")


@only_chromium
@pytest.mark.parametrize(
    ("module_bytes", "cause"),
    [(b"\0asm\2\0\0\0", "WebAssembly"), (None, "HTTP status 404")],
    ids=["invalid", "absent"],
)
def test_page_that_cannot_start_says_why_and_plays_from_the_cdn(site, browser, module_bytes, cause):
    module_path = site.directory / "player.wasm"
    original_bytes = module_path.read_bytes()
    module_path.write_bytes(module_bytes) if module_bytes else module_path.unlink()
    site.open_page(browser, "?stream=main")
    wait_until(lambda: cause in call_player(browser, "getState().detail"), cause)
    assert call_player(browser, "getState().name") == ("failed" if module_bytes else "connecting")

    configure_cdns(site, "failing.m3u8?{stream}", "live.m3u8?{stream}")
    site.failing_names.add("failing.m3u8")
    site.open_page(browser, "?stream=main&second_load")
    wait_for_width(browser, 256)
    wait_for_state(browser, "overflow")
    assert cause in call_player(browser, "getState().detail")
    if not module_bytes:
        module_path.write_bytes(original_bytes)
        wait_for_state(browser, "playing")


@only_chromium
def test_engine_without_modules_says_why_and_plays_the_cdn_natively(site, browser):
    page_path = site.directory / "index.html"  # Such an engine runs only the other script.
    page_path.write_text(page_path.read_text().replace("nomodule", "").replace('"module"', '"x"'))
    site.open_page(browser)
    wait_for_text(browser, "message", "too old for the player")
    configure_cdns(site, "failing.m3u8?{stream}", "mp4.m3u8?{stream}")
    # Chromium's own HLS player rejects the site's MPEG-TS segments.
    options = "-c copy -bsf:a aac_adtstoasc -hls_segment_type fmp4 -hls_list_size 0".split()
    run_command(*FFMPEG, "-i", site.directory / "256-.m3u8", *options, site.directory / "mp4.m3u8")
    site.failing_names.add("failing.m3u8")
    site.open_page(browser, "?stream=main")
    wait_for_width(browser, 256)
    wait_for_text(browser, "message", "a few seconds behind")


@only_chromium
def test_native_page_plays_a_limited_rendition_from_the_second_cdn(start_cluster, browser):
    cluster = start_cluster(*LADDER)
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster)))
    url = wait_for_overflow_url(start_http_player(cluster)).removesuffix("main/index.m3u8")
    wait_until(lambda: len(dict(list_variants(url + "main/"))) == 2, "two resolutions")
    send_control(cluster, "resume-joins")
    settings = {
        "settings.cdn_playlist_url": url + "{stream}/absent.m3u8",
        "settings.backup_cdn_playlist_url": url + "{stream}/index.m3u8",
        "settings.cdn_max_bitrate_kbps": 500,
    }
    kill_edges(cluster)
    player = start_http_player(cluster, stream="main", **settings)
    assert wait_for_overflow_url(player) == url + "main/index.m3u8"
    browser.open_player_page(player.url)
    wait_for_frames(browser, 100)
    log = (cluster.directory / "nginx/access.log").read_text()
    assert "/main/1/part/" in log and "/main/0/part/" not in log
    restart_edges(cluster)
    wait_until(lambda: player.read_events("play"), "the first chunk")
    wait_until(lambda: fetch_url(player.url + "stream.m3u8").status == 200, "the player's playlist")
