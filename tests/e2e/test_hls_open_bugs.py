"""Each test here is expected to fail. journal/bugs/ describes the bugs."""

import time

import pytest
from cdn import fetch_url, start_cache, start_packager, wait_for_overflow_url
from cluster import wait_for_log
from cmaf_sources import Gateway, Source
from library_example import build_with_cmake, install_library
from local_player import LocalPlayer, list_decoded_frames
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


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="journal/cdn-feed.md")
def test_media_player_of_the_library_continues_from_the_cdn(start_cluster, pool, tmp_path) -> None:
    example_path = build_with_cmake(install_library(tmp_path / "prefix"), tmp_path / "example")
    with Source(pool) as cdn:
        cdn.start_ffmpeg(f"-f hls -method PUT -hls_time 1.92 {cdn.url}/live.m3u8".split())
        cluster = start_cluster(*CLUSTER_OPTIONS, "--set", f"cdn_playlist_url={cdn.url}/live.m3u8")
        player = LocalPlayer(cluster, [example_path.with_name("serve_stream")])
        wait_until(lambda: fetch_url(player.url).status == 200, "the player's playlist")
        decoder = player.start_decoder(10**6)
        cluster.kill_member(cluster.get_members("edge")[0])
        wait_until(lambda: fetch_url(player.url).status == 307, "the outage")
        frame_count = len(list_decoded_frames(decoder))
        time.sleep(12)
        cdn.shutdown()
    if len(list_decoded_frames(decoder)) < frame_count + 200:
        raise OpenBugError("the media player gets no frames in the outage")


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="suspended-player-misses-revocation.md")
def test_suspended_player_learns_of_its_revocation(start_cluster, pool) -> None:
    with Source(pool) as cdn:
        cluster = start_cluster(*CLUSTER_OPTIONS, "--set", f"cdn_playlist_url={cdn.url}/live.m3u8")
        operator = Operator(cluster)
        operator.send_control("freeze-joins")
        token = cluster.issue_token("viewer", "--subject", "unpaid")
        gateway = Gateway(cluster, expects_chunks=False, token=token)
        wait_until(lambda: fetch_url(f"{gateway.url}/stream.m3u8").status == 307, "the redirect")
        operator.send_control("resume-joins")
        wait_for_log(gateway.process, "does not carry it twice", timeout_s=60)
        time.sleep(2)  # The player leaves its edges.
        operator.send_control("revoke-accounts", "unpaid")
        time.sleep(6)
        cdn.shutdown()
    if gateway.get_status()["interruption_cause"] != "denied":
        raise OpenBugError("the player has no denial 6 s after the revocation")
