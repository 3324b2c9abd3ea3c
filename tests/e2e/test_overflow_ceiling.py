"""The bitrate limit of `fogrelay play` in the overflow."""

import pytest
from cdn import start_cache, start_packager, wait_for_overflow_url
from media_streams import start_http_player
from processes import wait_until
from test_packager import LADDER, list_variants, send_viewers_to_cache
from test_player_page import wait_for_frames
from test_web_controls import only_chromium

pytestmark = [pytest.mark.real_time, pytest.mark.slow]


@only_chromium
def test_page_of_the_native_player_limits_the_bitrate_of_the_overflow(start_cluster, browser):
    cluster = start_cluster(*LADDER)
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster)))
    player = start_http_player(cluster, max_bitrate_kbps=500)
    url = wait_for_overflow_url(player).removesuffix("index.m3u8")
    wait_until(lambda: len(dict(list_variants(url))) == 2, "two resolutions")
    browser.open_player_page(player.url)
    wait_for_frames(browser, 100)
    log = (cluster.directory / "nginx/access.log").read_text()
    assert "/main/1/part/" in log and "/main/0/part/" not in log
