"""`fogrelay play`, a home gateway, the library and Node.js lead their clients to a working CDN."""

import contextlib
import http.client
import itertools
import json
import re
import shutil
import socket
import ssl
import time
from pathlib import Path

import pytest
from cdn import fetch_url
from cluster import wait_for_log
from cmaf_sources import Gateway, Source
from library_example import build_with_cmake, install_library
from local_player import HTTP_OPENER, LocalPlayer, install_node_example
from media_streams import start_http_player
from operator_commands import Operator
from processes import run_command, wait_until
from test_cmaf import SMALL_CLUSTER, create_certificate, start_ffmpeg_dash
from test_cmaf_fallback import kill_servers, start_cdn, start_live_cluster
from test_home_gateway import PUBLIC_KEY_TABLE, HomeGateway, LoginService
from test_library_url import send_request

TS_CLUSTER = [*SMALL_CLUSTER, "--mean-rate-kbps", 500]


@pytest.fixture
def source(pool):
    with Source(pool) as server:
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def library_command(tmp_path_factory):
    directory = tmp_path_factory.mktemp("library")
    prefix = install_library(directory / "prefix")
    return [build_with_cmake(prefix, directory / "example").with_name("serve_stream")]


@pytest.mark.parametrize("role", ["origin", "edge"])
def test_client_is_redirected_without_origins_or_without_edges_between_matches(
    start_cluster, source, role: str
) -> None:
    cluster = start_cluster(*TS_CLUSTER)
    player = start_http_player(cluster, **{"settings.cdn_playlist_url": f"{source.url}/live.m3u8"})
    url = player.url + "hls/index.m3u8"
    wait_until(lambda: fetch_url(url).status == 200, "a segment")
    if role == "edge":
        Operator(cluster).send_control("end-match")
        wait_until(lambda: player.read_events("ended"), "the match's end")
    cluster.kill_member(cluster.get_members(role)[0])
    wait_until(lambda: fetch_url(url).status == 307, "the redirect")


def test_failing_playlist_url_gives_way_to_the_backup(
    start_cluster, source, library_command, tmp_path
) -> None:
    source.put_object("/backup.m3u8", b"#EXTM3U\n")
    backup_url = f"{source.url}/backup.m3u8"
    settings = ["--set", f"cdn_playlist_url={source.url}/absent.m3u8"]
    settings += ["--set", f"backup_cdn_playlist_url={backup_url}"]
    cluster = start_cluster(*TS_CLUSTER, *settings)
    Operator(cluster).send_control("set-rollout", 0)
    # Its cdn_url is for the cluster's CMAF streams.
    gateway = Gateway(cluster, expects_chunks=False, cdn_url=source.url)
    assert send_request(f"{gateway.url}/stream.m3u8") == (307, backup_url)
    service = LocalPlayer(cluster, ["node", install_node_example(tmp_path)])
    wait_until(lambda: send_request(service.url) == (302, backup_url), "the service's redirect")
    # The library learns of a failure from the media player's retry.
    player = LocalPlayer(cluster, library_command)
    wait_until(lambda: send_request(player.url) == (302, backup_url), "the backup")


def test_playing_clients_continue_from_the_cdn_and_return(start_cluster, source, tmp_path) -> None:
    """The CDN's video has another size than the cluster's, so each frame shows its source."""
    options = f"-f hls -method PUT -hls_time 1.92 -hls_segment_type fmp4 {source.url}/live.m3u8"
    source.start_ffmpeg(options.split())
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*create_certificate(tmp_path))
    untrusted_cdn = start_cdn(source)
    untrusted_cdn.socket = context.wrap_socket(
        untrusted_cdn.socket, server_side=True, do_handshake_on_connect=False
    )
    settings = [
        "--set",
        f"cdn_playlist_url=https://127.0.0.1:{untrusted_cdn.server_port}/live.m3u8",
    ]
    settings += ["--set", f"backup_cdn_playlist_url={source.url}/live.m3u8"]
    cluster = start_cluster(*TS_CLUSTER, *settings)
    player, operator = start_http_player(cluster), Operator(cluster)
    recording_path = cluster.directory / "recording.ts"
    command = ["curl", "--noproxy", "*", "-sNo", recording_path, f"{player.url}stream.ts"]
    cluster.pool.start_process("curl", command)
    wait_until(lambda: recording_path.exists() and recording_path.stat().st_size > 200_000, "video")

    def get_hls_width() -> str:
        names = re.findall(rb"init/\S+mp4", fetch_url(player.url + "hls/media.m3u8").body)
        if not names:
            return ""
        content = fetch_url(f"{player.url}hls/{names[-1].decode()}").body
        offset = content.index(b"stsd") + 44  # Of the width in the first sample entry.
        return str(int.from_bytes(content[offset : offset + 2]))

    wait_until(get_hls_width, "a segment")
    own_width = get_hls_width()
    operator.send_control("set-rollout", 0)
    wait_until(lambda: get_hls_width() == "320", "the CDN's video", 60)
    assert "the CDN's URL 1: opening the playlist failed" in player.read_log()
    operator.send_control("reset-rollout")
    wait_until(lambda: get_hls_width() == own_width, "the return", 60)

    def list_recorded_widths() -> list[str]:
        arguments = "-v quiet -select_streams v -show_entries frame=width -of csv=p=0".split()
        output = run_command("ffprobe", *arguments, recording_path, check=False).stdout
        return [width for width, _ in itertools.groupby(re.findall(r"^\d+", output, re.MULTILINE))]

    expected_widths = [own_width, "320", own_width]
    wait_until(lambda: list_recorded_widths() == expected_widths, "both sources in stream.ts")


def test_playing_client_gets_no_ended_playlist_from_the_cdn(start_cluster, source) -> None:
    source.start_ffmpeg(f"-t 2 -f hls -method PUT {source.url}/live.m3u8".split())
    wait_until(lambda: any(b"ENDLIST" in text for text in list(source.manifests)), "the end")
    cluster = start_cluster(*TS_CLUSTER, "--set", f"cdn_playlist_url={source.url}/live.m3u8")
    player = start_http_player(cluster)
    with HTTP_OPENER.open(f"{player.url}stream.ts", timeout=30) as response:
        response.read(20_000)
        Operator(cluster).send_control("set-rollout", 0)
        wait_for_log(player.process, "the playlist has ended")


@pytest.mark.slow
def test_stream_pauses_while_a_redirected_client_stays_on_the_cdn(
    start_cluster, source, library_command, tmp_path
) -> None:
    cluster = start_cluster(*TS_CLUSTER, "--set", f"cdn_playlist_url={source.url}/live.m3u8")
    operator = Operator(cluster)
    operator.send_control("freeze-joins")
    gateway = Gateway(cluster, expects_chunks=False)
    commands = [library_command, ["node", install_node_example(tmp_path)]]
    players = [LocalPlayer(cluster, command) for command in commands]
    urls = [f"{gateway.url}/stream.m3u8", *(player.url for player in players)]
    for url in urls:
        wait_until(lambda url=url: send_request(url)[0] in (302, 307), "the redirect")
    operator.send_control("resume-joins")

    def list_played_counts(player: LocalPlayer) -> list[int]:
        return [statistics["played"] for statistics in player.list_statistics()]

    def has_paused(player: LocalPlayer) -> bool:
        counts = list_played_counts(player)
        return len(counts) > 5 and counts[-5] == counts[-1] > 0

    wait_for_log(gateway.process, "does not carry it twice", timeout_s=60)
    wait_until(lambda: all(map(has_paused, players)), "the pauses", 60)
    for url in urls:
        wait_until(lambda url=url: send_request(url)[0] == 200, "the stream")
    wait_until(lambda: not any(map(has_paused, players)), "the returns")


@pytest.mark.parametrize("fault", ["rollout", "outage"])
def test_library_reaches_the_cdns_manifest_without_an_admission(
    start_cluster, source, library_command, fault: str
) -> None:
    manifest_url = start_ffmpeg_dash(source)
    cluster = start_cluster("--input", manifest_url, *SMALL_CLUSTER)
    if fault == "rollout":
        Operator(cluster).send_control("set-rollout", 0)
    else:
        kill_servers(cluster)
    player = LocalPlayer(cluster, library_command, f"{manifest_url}?token=1")
    with HTTP_OPENER.open(player.url, timeout=30) as response:
        assert (response.url, b"<MPD" in response.read()) == (f"{manifest_url}?token=1", True)


def test_rate_limit_of_a_segment_delays_no_manifest(start_cluster, source) -> None:
    cluster = start_live_cluster(source, start_cluster, "cdn_max_bitrate_kbps=400")
    source.put_object("/archive.mp4", bytes(5_000_000))
    source.put_object("/archive.m3u8", b"#EXTM3U\n" + b"#\n" * 1_000_000)  # 40 s at that rate.
    backup = start_cdn(source)
    gateway = Gateway(cluster, cdn_url=source.url, backup_cdn_url=backup.url)
    kill_servers(cluster)
    wait_until(lambda: "do not answer" in gateway.get_status()["interruption"], "the outage")
    with gateway.open_path("/archive.mp4") as response:
        response.read(20_000)
        start_time = time.monotonic()
        gateway.read_object("/archive.m3u8")
        assert time.monotonic() - start_time < 20
    assert backup.viewer_paths == []


def test_playlist_from_the_store_is_not_older_than_the_cdns(start_cluster, source) -> None:
    options = f"-f hls -method PUT -hls_time 1.92 -hls_segment_type fmp4 {source.url}/live.m3u8"
    source.start_ffmpeg(options.split())
    cluster = start_cluster("--input", f"{source.url}/live.m3u8", *SMALL_CLUSTER)
    operator = Operator(cluster)
    operator.send_control("freeze-joins")
    later_playlist = (
        b"#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:9999\n#EXTINF:2,\na\n"
    )
    with Source(source.pool) as cdn:
        cdn.put_object("/live.m3u8", later_playlist)
        gateway = Gateway(cluster, expects_chunks=False, cdn_url=cdn.url)
        assert gateway.read_object("/live.m3u8") == later_playlist
        operator.send_control("resume-joins")

        def check_playlist() -> bool:
            assert gateway.read_object("/live.m3u8") == later_playlist
            return gateway.get_played_size() > 500_000

        wait_until(check_playlist, "two segments")
        cdn.shutdown()


def test_cdns_redirect_stays_below_the_devices_secret_path(start_cluster, source) -> None:
    cluster = start_live_cluster(source, start_cluster)
    source.redirects["/moved.mpd"] = "/hls/live.mpd?session=1"
    gateway = HomeGateway(cluster, cdn_url=source.url)
    base_url = gateway.url + gateway.admit_device(gateway.login.issue_token())
    with HTTP_OPENER.open(f"{base_url}/moved.mpd", timeout=30) as response:
        assert response.url == f"{base_url}/hls/live.mpd?session=1"


def test_closed_requests_do_not_count_toward_a_devices_limit(start_cluster, source) -> None:
    cluster = start_live_cluster(source, start_cluster)
    with socket.create_server(("127.0.0.1", 0)) as silent_cdn, contextlib.ExitStack() as stack:
        silent_cdn.settimeout(30)
        gateway = HomeGateway(cluster, cdn_url=f"http://127.0.0.1:{silent_cdn.getsockname()[1]}")
        base_path = gateway.admit_device(gateway.login.issue_token())
        connections = [http.client.HTTPConnection("127.0.0.1", gateway.port) for _ in range(12)]
        for connection in connections:
            connection.request("GET", f"{base_path}/absent.m4s")
            stack.enter_context(silent_cdn.accept()[0])
        assert gateway.get_status(f"{base_path}/") == 429
        for connection in connections:
            connection.close()
        assert gateway.get_status(f"{base_path}/") == 200


def test_renewal_that_expires_sooner_outlasts_the_previous_login_key(start_cluster) -> None:
    cluster = start_cluster(*TS_CLUSTER)
    previous_login = LoginService(cluster.directory, "previous")
    gateway = HomeGateway(cluster, PUBLIC_KEY_TABLE + 'previous_key_file = "previous.pub"\n')
    first_token = previous_login.issue_token(valid_s=6000)
    tokens = [first_token, gateway.login.issue_token(valid_s=600), first_token]
    (base_path,) = {gateway.admit_device(token) for token in tokens}
    other_path = gateway.admit_device(first_token, device_id=2)
    shutil.copy(gateway.login.public_path, previous_login.public_path)
    wait_until(lambda: gateway.get_status(f"{other_path}/", device_id=2) == 401, "the removal")
    assert gateway.get_status(f"{base_path}/hls/index.m3u8") == 200


def test_first_request_of_a_restored_account_is_accepted(start_cluster) -> None:
    cluster = start_cluster(*TS_CLUSTER)
    gateway, operator = HomeGateway(cluster), Operator(cluster)
    key_set_path = cluster.directory / "jwks.json"
    key_set_path.write_text(json.dumps({"keys": [gateway.login.get_json_web_key()]}))
    (scheduler,) = cluster.get_members("scheduler")
    with Path(scheduler.argv[-1]).open("a") as config_file:
        config_file.write(f'jwks_file = "{key_set_path}"\n')
    operator.restart_server(scheduler)
    target = f"/?access_token={gateway.login.issue_token(sub='unpaid')}"
    operator.send_control("revoke-accounts", "unpaid")
    wait_until(lambda: gateway.get_status(target) == 401, "the revocation")
    operator.send_control("restore-accounts", "unpaid")
    assert gateway.get_status(target) == 302
