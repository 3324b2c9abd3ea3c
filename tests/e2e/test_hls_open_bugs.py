"""Each test here is expected to fail. journal/bugs/ describes the bugs."""

import signal
import time

import pytest
from cdn import fetch_url, start_cache, start_packager, wait_for_overflow_url
from media_streams import FFMPEG, start_http_player
from open_bugs import OpenBugError
from operator_commands import Operator
from processes import wait_until
from test_packager import send_viewers_to_cache

CLUSTER_OPTIONS = "--site-count 1 --fog-count 0 --mean-rate-kbps 500".split()


@pytest.mark.xfail(raises=OpenBugError, reason="hung-packager-stops-clients.md")
def test_cache_fails_over_soon_from_a_stopped_packager(start_cluster):
    """Passes if the cached verdict on the signature expires between the two requests."""
    cluster = start_cluster(*CLUSTER_OPTIONS)
    primary, backup = (start_packager(cluster) for _ in range(2))
    send_viewers_to_cache(cluster, start_cache(cluster, primary, backup))
    url = wait_for_overflow_url(start_http_player(cluster))
    assert fetch_url(url).status == 200
    primary.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    status = fetch_url(url.replace("index.m3u8", "0/media.m3u8")).status
    duration_s = time.monotonic() - start_time
    primary.send_signal(signal.SIGCONT)
    assert status == 200
    if duration_s > 6:
        raise OpenBugError(f"the playlist took {duration_s:.1f} s")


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
