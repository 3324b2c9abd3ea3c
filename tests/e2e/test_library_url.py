"""fogrelay_start_player serves the stream on a loopback URL that a media player can open."""

import contextlib
import ctypes
import http.client
import itertools
import json
import random
import re
import signal
import socket
import time
import urllib.parse

import pytest
from cluster import wait_for_log
from cmaf_sources import Source
from library_example import build_with_cmake, install_library
from local_player import (
    HTTP_OPENER,
    LocalPlayer,
    assert_source_frames,
    finish_decoding,
    hash_source_frames,
    list_decoded_frames,
    write_player_files,
)
from namespaces import ROUTER_IPV4
from operator_commands import Operator
from processes import BUILD_DIRECTORY, run_command, wait_until
from test_cmaf import SMALL_CLUSTER, start_ffmpeg_dash


@pytest.fixture(scope="module")
def command(tmp_path_factory):
    directory = tmp_path_factory.mktemp("library")
    prefix = install_library(directory / "prefix")
    return [build_with_cmake(prefix, directory / "example").with_name("serve_stream")]


@pytest.fixture
def source(pool):
    with Source(pool) as server:
        yield server
        server.shutdown()


class Options(ctypes.Structure):
    _fields_ = (
        ("struct_size", ctypes.c_size_t),
        *((name, ctypes.c_char_p) for name in ("cluster_json", "token", "stream_name", "cdn_url")),
        ("max_bitrate_kbps", ctypes.c_uint32),
        ("is_edge_only", ctypes.c_int),
        ("callbacks", ctypes.c_void_p * 6),
    )


def send_request(url, method="GET"):
    """Returns the status and the Location header, and follows no redirect."""
    parts = urllib.parse.urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=30)) as connection:
        connection.request(method, parts.path)
        response = connection.getresponse()
        return response.status, response.getheader("Location")


def test_library_loads_no_large_dependency():
    output = run_command("ldd", "-r", BUILD_DIRECTORY / "lib" / "libfogrelay.so").stdout
    assert "libsodium" in output
    assert not re.search("libcrypto|libssl|libcurl|libspdlog|libav|undefined symbol", output)


def test_transport_stream_plays_as_hls_only_below_the_secret_path(
    command, start_cluster, stream_path
):
    cluster = start_cluster("--input", stream_path, *SMALL_CLUSTER)
    player, other_player = LocalPlayer(cluster, command), LocalPlayer(cluster, command)
    decoder = player.start_decoder(150)
    parts, other_parts = map(urllib.parse.urlsplit, (player.url, other_player.url))
    assert re.fullmatch(r"http://127\.0\.0\.1:\d+/[0-9a-f]{64}/fogrelay\.m3u8", player.url)
    for path in ("/", "/fogrelay.m3u8", "/hls/index.m3u8", other_parts.path, parts.path[:65]):
        assert send_request(f"http://{parts.netloc}{path}") == (404, None), path
    assert send_request(player.url, "POST") == (405, None)
    assert send_request(player.url, "HEAD") == (200, None)
    with contextlib.ExitStack() as stack:  # Idle connections beyond the limit evict each other.
        for _ in range(200):
            stack.enter_context(socket.create_connection((parts.hostname, parts.port)))
        assert_source_frames(finish_decoding(decoder, 150), stream_path)
    player.assert_no_skips()
    assert all(
        re.match("url: |admitted: |played=", line)
        for line in player.process.log_path.read_text().splitlines()
    )


@pytest.mark.parametrize(
    ("encoder_options", "codec_names"),
    [
        ("-c:v libx264 -bf 2 -c:a ac3", {"h264", "ac3"}),
        ("-c:v libx265 -x265-params log-level=0 -c:a mp2", {"hevc", "mp3"}),
    ],
    ids=["h264_ac3", "hevc_mp2"],
)
def test_other_codecs_pass_through(command, start_cluster, tmp_path, encoder_options, codec_names):
    path = tmp_path / "input.ts"
    inputs = "-f lavfi -i testsrc2=s=160x90 -f lavfi -i sine=r=48000 -t 40 -g 25"
    run_command("ffmpeg", "-v", "error", *inputs.split(), *encoder_options.split(), path)
    player = LocalPlayer(start_cluster("--input", path, *SMALL_CLUSTER), command)
    assert set(player.decode_frames(75)) <= set(hash_source_frames(path))
    result = run_command(*"ffprobe -v error -show_streams -of json".split(), player.url)
    names = {stream["codec_name"] for stream in json.loads(result.stdout)["streams"]}
    assert {name.replace("mp2", "mp3") for name in names} == codec_names  # MP4 has one type.
    result = run_command("ffmpeg", "-i", player.url, *"-t 2 -af volumedetect -f null -".split())
    assert float(re.search(r"mean_volume: (\S+)", result.stderr)[1]) > -25


def test_dash_segments_are_streamed_and_missing_objects_redirect_to_the_cdn(
    command, source, start_cluster
):
    cluster = start_cluster("--input", start_ffmpeg_dash(source), *SMALL_CLUSTER)
    player = LocalPlayer(cluster, command, source.url)
    assert send_request(player.url) == (302, f"{player.base_url}/hls/live.mpd")
    first_number = source.get_latest_number("/hls/0/{}.m4s") + 2
    for number in (first_number, first_number + 1):
        path = f"/hls/0/{number}.m4s"
        source.wait_for_object(f"/hls/0/{number - 1}.m4s")
        with HTTP_OPENER.open(player.base_url + path, timeout=30) as response:
            assert response.url == player.base_url + path
            assert response.read() == source.wait_for_object(path)
    assert send_request(f"{player.base_url}/absent.m4s") == (302, f"{source.url}/absent.m4s")


def test_dash_source_plays(command, source, start_cluster):
    cluster = start_cluster("--input", start_ffmpeg_dash(source, "-use_timeline 1"), *SMALL_CLUSTER)
    player = LocalPlayer(cluster, command, source.url)
    # FFmpeg's DASH demuxer resolves segments against the URL that precedes a redirect.
    _, player.url = send_request(player.url)
    # It also repeats segments once it reaches the end of a live timeline, from any server.
    source.wait_for_object("/hls/0/6.m4s")
    assert len(set(player.decode_frames(150))) == 150


@pytest.mark.parametrize("is_absolute", [True, False], ids=["absolute_urls", "absolute_paths"])
def test_hls_source_plays_without_a_cdn(command, source, start_cluster, is_absolute):
    options = "-f hls -method PUT -hls_time 1.92 -hls_list_size 2 -hls_segment_type fmp4"
    options += f" -hls_base_url {source.url * is_absolute}/ {source.url}/stream.m3u8"
    source.start_ffmpeg(options.split())
    cluster = start_cluster("--input", f"{source.url}/stream.m3u8", *SMALL_CLUSTER)
    player = LocalPlayer(cluster, command)
    assert send_request(player.url) == (302, f"{player.base_url}/stream.m3u8")
    source.wait_for_object(f"/stream{source.get_latest_number('/stream{}.m4s') + 4}.m4s")
    playlist = HTTP_OPENER.open(player.url, timeout=30).read().decode()
    for uri in re.findall(r"^[^#\n].*", playlist, re.MULTILINE):
        assert urllib.parse.urljoin(player.url, uri).startswith(player.base_url), playlist
    assert len(set(player.decode_frames(100))) > 95
    assert send_request(f"{player.base_url}/absent.m4s") == (404, None)


@pytest.mark.slow
def test_playback_survives_a_suspension_and_a_change_of_address(
    command, internet, start_servers, stream_path
):
    cluster = start_servers("--site-count", 1, fog_count=24)
    home = internet.add_home()
    player = LocalPlayer(cluster, command, home=home)
    decoder = player.start_decoder(10**6)
    player.wait_for_fog_delivery()

    def wait_for_frames():
        """Returns each frame's index in the source."""
        player.wait_for_fog_delivery()
        frame_count = len(list_decoded_frames(decoder))
        wait_until(lambda: len(list_decoded_frames(decoder)) > frame_count + 200, "200 frames")
        return list(map(hash_source_frames(stream_path).index, list_decoded_frames(decoder)))

    # The device leaves its network, and gets other private and public addresses.
    home.run_script(f"""
        ip -4 address flush dev eth0
        sleep 1
        ip address add 192.168.1.77/24 dev eth0
        ip route add default via {ROUTER_IPV4}""")
    home.router.run_script("ip address add 203.0.113.200/32 dev wan")
    internet.run_script("ip route add 203.0.113.200/32 via 203.0.113.6 src 198.51.100.1")
    home.add_rule("postrouting", "meta nfproto ipv4 oifname wan snat ip to 203.0.113.200")
    home.router.run_script("conntrack --flush")
    frame_count = len(wait_for_frames())
    assert_source_frames(list_decoded_frames(decoder), stream_path)
    player.assert_no_skips()

    player.process.send_signal(signal.SIGSTOP)
    time.sleep(20)  # Longer than each lease.
    player.process.send_signal(signal.SIGCONT)
    indexes = wait_for_frames()[frame_count:]
    steps = [second - first for first, second in itertools.pairwise(indexes)]
    assert min(steps) == 1 and max(steps) > 1, "expected a forward jump to the live edge"
    assert set(steps[-25:]) == {1}


def test_player_without_udp_plays_over_tcp(command, internet, start_servers, stream_path):
    cluster = start_servers("--site-count", 1)
    home = internet.add_home()
    home.add_rule("forward", "meta l4proto udp drop")
    player = LocalPlayer(cluster, command, home=home)
    wait_for_log(player.process, "tcp_fallback: ")
    assert_source_frames(player.decode_frames(100), stream_path)


def test_player_takes_another_port_if_its_port_is_blocked(command, internet, start_servers):
    cluster = start_servers("--site-count", 1, fog_count=24)
    home = internet.add_home()
    player = LocalPlayer(cluster, command, home=home)
    player.wait_for_fog_delivery()
    (port,) = re.findall(r"\*:(\d+)", home.run_script("ss --udp --listening --numeric"))
    home.add_rule("forward", f"udp sport {port} drop")
    home.add_rule("forward", f"udp dport {port} drop")
    wait_for_log(player.process, "tcp_fallback: ")
    player.wait_for_fog_delivery()


def test_waiting_viewer_is_redirected_to_the_overflow_url(command, start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, *SMALL_CLUSTER)
    operator = Operator(cluster)
    operator.send_control("set-overflow-url", "http://127.0.0.1:9/live.m3u8")
    operator.send_control("freeze-joins")
    player = LocalPlayer(cluster, command)
    assert send_request(player.url) == (302, "http://127.0.0.1:9/live.m3u8")
    operator.send_control("resume-joins")
    wait_until(lambda: send_request(player.url) == (200, None), "the playlist", timeout_s=60)
    assert_source_frames(player.decode_frames(50), stream_path)


def test_reopened_url_redirects_to_the_cdn_after_playback(command, start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, *SMALL_CLUSTER)
    operator = Operator(cluster)
    operator.send_control("set-overflow-url", "http://127.0.0.1:9/live.m3u8")
    player = LocalPlayer(cluster, command)
    player.start_decoder(10**6)
    operator.send_control("set-rollout", 0)
    wait_for_log(player.process, "waiting: ")
    expected_response = (307, "http://127.0.0.1:9/live.m3u8")
    wait_until(lambda: send_request(player.url) == expected_response, "the redirect", timeout_s=5)


@pytest.mark.slow
def test_return_from_the_cdn_damages_no_frame(command, start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, *SMALL_CLUSTER)
    player = LocalPlayer(cluster, command)
    decoder = player.start_decoder(10**6)
    Operator(cluster).send_control("set-rollout", 0)
    wait_for_log(player.process, "waiting: ")
    time.sleep(2)  # The next session must start beyond the last played chunk.
    Operator(cluster).send_control("set-rollout", 100)
    frame_count = len(list_decoded_frames(decoder))
    wait_until(lambda: len(list_decoded_frames(decoder)) > frame_count + 150, "150 frames")
    assert set(list_decoded_frames(decoder)) <= set(hash_source_frames(stream_path))


def test_malformed_requests_do_not_stop_the_player(command, start_cluster, stream_path):
    player = LocalPlayer(start_cluster("--input", stream_path, *SMALL_CLUSTER), command)
    decoder = player.start_decoder(100)
    parts = urllib.parse.urlsplit(player.base_url)
    words = "? ? & = / % . _ 0 -1 _HLS_msn _HLS_part hls/ part/ init/ segment/ .m4s fogrelay.m3u8"
    words = [*words.split(), "9" * 30, " ", "\0", "\r\n", "a" * 9000]
    generator = random.Random(1)
    for _ in range(1000):
        target = "".join(generator.choices(words, k=generator.randrange(7)))
        with socket.create_connection((parts.hostname, parts.port)) as connection:
            connection.sendall(f"GET {parts.path}/{target} HTTP/1.1\r\n\r\n".encode())
    assert send_request(player.url) == (200, None)
    assert_source_frames(finish_decoding(decoder, 100), stream_path)


def test_started_player_takes_a_new_token_and_stops(start_cluster, stream_path):
    json_path, token_path = write_player_files(
        start_cluster("--input", stream_path, *SMALL_CLUSTER)
    )
    library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib" / "libfogrelay.so"))
    library.fogrelay_start_player.restype = ctypes.c_void_p
    library.fogrelay_get_url.restype = library.fogrelay_get_last_error.restype = ctypes.c_char_p
    options = Options(0, json_path.read_bytes(), b"a.b.c", b"no/name")
    for message in (b"struct_size is 0", b"stream_name: expected"):
        assert library.fogrelay_start_player(ctypes.byref(options)) is None
        assert message in library.fogrelay_get_last_error()
        options.struct_size = ctypes.sizeof(options)
    options.stream_name = None
    player = ctypes.c_void_p(library.fogrelay_start_player(ctypes.byref(options)))
    try:
        url = library.fogrelay_get_url(player).decode()
        assert library.fogrelay_run_player(player) == -1
        assert send_request(url) == (403, None)
        assert library.fogrelay_set_token(player, token_path.read_bytes()) == 0
        wait_until(lambda: send_request(url) == (200, None), "the playlist")
        library.fogrelay_stop_player(player)
        with pytest.raises(ConnectionError):
            wait_until(lambda: send_request(url) is None, "the server's end")
    finally:
        library.fogrelay_destroy_player(player)


def test_invalid_options_are_named(command, start_cluster, stream_path, tmp_path):
    cluster = start_cluster("--input", stream_path, *SMALL_CLUSTER)
    json_path, token_path = write_player_files(cluster)
    for name, text in {"empty": "", "long": "a" * 4097, "wrong": "a.b.c"}.items():
        (tmp_path / name).write_text(text)
    for arguments, message in [
        ([token_path, token_path, 0], "the cluster description is invalid"),
        ([json_path, tmp_path / "empty", 0], "token is NULL"),
        ([json_path, tmp_path / "long", 0], "4096"),
        ([json_path, token_path, 0, "ftp://127.0.0.1"], "cdn_url: expected"),
        ([json_path, token_path, 0, "http://127.0.0.1/live"], "cdn_url: expected"),
    ]:
        result = run_command(*command, *arguments, check=False)
        assert result.returncode == 1 and message in result.stderr, result.stderr
    assert run_command(*command, json_path, token_path, 0).stdout.startswith("url: ")

    process = cluster.pool.start_process("denied", [*command, json_path, tmp_path / "wrong", 60])
    wait_for_log(process, "access_denied: ")
    assert send_request(re.search(r"url: (\S+)", process.log_path.read_text())[1]) == (403, None)
