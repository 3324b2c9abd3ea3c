"""Each test here is expected to fail. journal/bugs/ describes the bugs."""

import time

import pytest
from cdn import fetch_url, start_cache, start_packager, wait_for_overflow_url
from media_streams import FFMPEG, start_http_player
from open_bugs import OpenBugError
from operator_commands import Operator
from processes import wait_until
from test_packager import send_viewers_to_cache

CLUSTER_OPTIONS = "--site-count 1 --fog-count 0 --mean-rate-kbps 500".split()


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="redirected-hls-client-stays-on-cdn.md")
def test_redirected_client_leaves_the_cdn_after_the_admission(start_cluster):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster)))
    player = start_http_player(cluster)
    wait_for_overflow_url(player)
    command = [*FFMPEG, "-i", player.url + "stream.m3u8", *"-c copy -f null -".split()]
    ffmpeg = cluster.pool.start_process("ffmpeg", command)
    log_path = cluster.directory / "nginx/access.log"
    wait_until(lambda: "segment/" in log_path.read_text(), "a segment from the CDN")
    Operator(cluster).send_control("resume-joins")
    wait_until(lambda: b"#EXTINF" in fetch_url(player.url + "stream.m3u8").body, "the admission")
    time.sleep(4)
    log_size = log_path.stat().st_size
    time.sleep(8)
    assert ffmpeg.poll() is None
    if log_path.stat().st_size > log_size:
        raise OpenBugError("FFmpeg still sends requests to the CDN")
