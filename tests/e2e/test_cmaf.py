"""Pulled HLS and DASH sources reach `fogrelay play` byte for byte.

Unless a test sets cdn_url, its gateway has no CDN, so each byte has come through fogrelay.
"""

import contextlib
import gzip
import http.client
import itertools
import os
import re
import select
import signal
import socket
import socketserver
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cmaf_sources import LICENCE, Gateway, Source, SourceHandler, start_nginx
from operator_commands import Operator, find_free_port
from processes import run_command, run_fogrelay, wait_until
from stream_checks import assert_no_skips
from strict_limits import check_strict_limit
from test_origin_failover import wait_for_leader

SMALL_CLUSTER = ["--site-count", 1, "--fog-count", 0]
SHAKA_TEMPLATES = [f"/hls/{track}/{{}}.m4s" for track in ("video0", "en", "de")]
FFMPEG_TEMPLATES = [f"/hls/{index}/{{}}.m4s" for index in range(3)]
DASH_OPTIONS = (
    "-f dash -method PUT -seg_duration 1.92 -init_seg_name $RepresentationID$/init.mp4"
    " -media_seg_name $RepresentationID$/$Number$.m4s"
)
LOW_LATENCY_OPTIONS = "-ldash 1 -streaming 1 -frag_type every_frame -use_timeline 0"


@pytest.fixture
def source(pool):
    with Source(pool) as server:
        yield server
        server.shutdown()


def start_ffmpeg_dash(source, options=LOW_LATENCY_OPTIONS):
    source.start_ffmpeg(f"{DASH_OPTIONS} {options} {source.url}/hls/live.mpd".split())
    return f"{source.url}/hls/live.mpd"


def assert_next_segments_equal(source, gateway, templates, count=3):
    """Requests each segment before the source has it, as a low-latency player does."""

    def read_track(template):
        first = source.get_latest_number(template) + 1
        for path in map(template.format, range(first, first + count)):
            assert gateway.read_object(path) == source.wait_for_object(path), path
        path = template.replace("{}.m4s", "init.mp4")
        assert gateway.read_object(path) == source.wait_for_object(path)

    with ThreadPoolExecutor() as executor:
        list(executor.map(read_track, templates))


@pytest.mark.sanitize
def test_encrypted_dash_arrives_from_fog_nodes(source, start_cluster):
    source.start_shaka_packager("cenc")
    gateway = Gateway(
        start_cluster("--input", f"{source.url}/hls/live.mpd", "--site-count", 1, "--fog-count", 22)
    )
    assert_next_segments_equal(source, gateway, SHAKA_TEMPLATES)
    start_time = time.time()
    first_index = len(gateway.read_events("play"))
    assert_next_segments_equal(source, gateway, SHAKA_TEMPLATES)
    assert gateway.read_object("/hls/live.mpd") in source.manifests
    assert_no_skips(gateway)
    fraction = gateway.get_fog_fraction(first_index)
    check_strict_limit(
        fraction >= 0.95, f"fog nodes delivered {fraction:.2f} of the bytes", start_time
    )


@pytest.mark.parametrize(
    "options", [LOW_LATENCY_OPTIONS, "-use_timeline 1"], ids=["chunked", "timeline"]
)
def test_ffmpeg_dash_equals_the_source(source, start_cluster, options):
    cluster = start_cluster("--input", start_ffmpeg_dash(source, options), *SMALL_CLUSTER)
    assert_next_segments_equal(source, Gateway(cluster), FFMPEG_TEMPLATES)
    log = (cluster.directory / "logs" / "origin-0.log").read_text()
    assert ("fogrelay adds up to 1.9 s of delay" in log) == (options != LOW_LATENCY_OPTIONS)


def test_ffmpeg_hls_with_absolute_urls_decodes_through_the_gateway(source, start_cluster):
    options = (
        f"-f hls -method PUT -hls_time 1.92 -hls_segment_type fmp4 -hls_base_url {source.url}/"
        f" {source.url}/stream.m3u8"
    )
    source.start_ffmpeg(options.split())
    gateway = Gateway(
        start_cluster("--input", f"{source.url}/stream.m3u8?token=secret", *SMALL_CLUSTER)
    )
    path = f"/stream{source.get_latest_number('/stream{}.m4s') + 2}.m4s"
    gateway.wait_for_path("/stream.m3u8")
    wait_until(lambda: gateway.url + path in gateway.read_object("/stream.m3u8").decode(), path)
    assert gateway.read_object(path) == source.wait_for_object(path)
    result = run_command(
        *f"ffmpeg -v error -live_start_index -1 -i {gateway.url}/stream.m3u8".split(),
        *"-an -frames:v 100 -f framecrc -".split(),
    )
    assert (len(re.findall(r"^0,", result.stdout, re.MULTILINE)), result.stderr) == (100, "")


@pytest.mark.sanitize
@pytest.mark.parametrize("uses_byte_ranges", [False, True], ids=["part_files", "byte_ranges"])
def test_low_latency_hls_blocks_until_each_hinted_part(source, start_cluster, uses_byte_ranges):
    source.uses_byte_ranges = uses_byte_ranges
    source.start_shaka_packager()
    gateway = Gateway(start_cluster("--input", f"{source.url}/hls/index.m3u8", *SMALL_CLUSTER))
    first = source.get_latest_number(SHAKA_TEMPLATES[0]) + 1

    def read_track(track):
        gateway.wait_for_path(f"/hls/{track}/live.m3u8")
        gateway.read_object(f"/hls/{track}/live.m3u8?_HLS_msn={first - 1}")
        for number in range(first, first + 3):
            path, offset = f"/hls/{track}/{number}.m4s", 0
            for index in range(6):
                if not uses_byte_ranges:
                    part = gateway.read_object(f"/hls/{track}/{number}.{index}.m4s")
                elif index == 5:
                    part = gateway.read_object(path, f"{offset}-")
                playlist = gateway.read_object(
                    f"/hls/{track}/live.m3u8?_HLS_msn={number}&_HLS_part={index}"
                )
                assert playlist in source.manifests
                if uses_byte_ranges and index < 5:
                    size = re.search(
                        rf'"{number}.m4s",BYTERANGE="(\d+)@{offset}"', playlist.decode()
                    )[1]
                    part = gateway.read_object(path, f"{offset}-{offset + int(size) - 1}")
                assert uses_byte_ranges or f'0.32,URI="{number}.{index}.m4s"' in playlist.decode()
                assert part == source.wait_for_part(track, number, index)
                offset += len(part)
            assert gateway.read_object(path) == source.wait_for_object(path)

    with ThreadPoolExecutor() as executor:
        list(executor.map(read_track, ["video0", "en", "de"]))
    assert gateway.read_object("/hls/index.m3u8") == source.wait_for_object("/hls/index.m3u8")


def test_requested_video_selects_the_rendition_and_audio_continues(source, start_cluster):
    source.start_shaka_packager(rates_kbps=[1500, 500])
    gateway = Gateway(
        start_cluster("--input", f"{source.url}/hls/live.mpd", *SMALL_CLUSTER), cdn_url=source.url
    )
    assert_next_segments_equal(source, gateway, SHAKA_TEMPLATES, count=2)
    for track_id in (1, 0):
        templates = [f"/hls/video{track_id}/{{}}.m4s", *SHAKA_TEMPLATES[1:]]
        source.viewer_paths.clear()

        def has_switched(templates=templates, track_id=track_id):
            assert_next_segments_equal(source, gateway, templates, count=2)
            return gateway.read_events("rendition")[-1]["track"] == track_id

        wait_until(has_switched, f"a switch to track {track_id}")
        assert all("video" in path for path in source.viewer_paths)
        source.viewer_paths.clear()
        assert_next_segments_equal(source, gateway, templates, count=1)
        assert source.viewer_paths == []


@pytest.mark.parametrize("manifest", ["live.mpd", "index.m3u8"])
def test_failover_loses_no_byte_and_fetch_returns_the_objects(
    source, start_cluster, tmp_path, manifest
):
    source.start_shaka_packager()
    cluster = start_cluster(
        "--input", f"{source.url}/hls/{manifest}", "--origin-count", 3, *SMALL_CLUSTER
    )
    gateway = Gateway(cluster)
    first = source.get_latest_number(SHAKA_TEMPLATES[0]) + 1
    source.wait_for_part("video0", first + 2, 2)
    (leader,) = (
        origin for origin in cluster.get_members("origin") if origin.get_metrics()["origin_active"]
    )
    cluster.kill_member(leader)
    source.wait_for_object(SHAKA_TEMPLATES[0].format(first + 5))
    run_fogrelay(
        "fetch",
        "--config",
        leader.argv[leader.argv.index("--config") + 1],
        "--output",
        tmp_path / "objects",
    )

    for template in SHAKA_TEMPLATES:
        for path in map(template.format, range(first, first + 5)):
            assert gateway.read_object(path) == source.wait_for_object(path), path
            assert (tmp_path / "objects" / path[1:]).read_bytes() == source.wait_for_object(path)
    assert (tmp_path / "objects" / "hls" / manifest).read_bytes() in source.manifests
    assert len({event["epoch"] for event in gateway.read_events("play")}) > 1
    assert_no_skips(gateway)


@pytest.mark.parametrize("options", [LOW_LATENCY_OPTIONS, ""], ids=["chunked", "segments"])
def test_rolling_restart_of_the_origins_loses_no_byte(source, start_cluster, options):
    url = start_ffmpeg_dash(source, options)
    cluster = start_cluster("--input", url, "--origin-count", 3, *SMALL_CLUSTER)
    gateway = Gateway(cluster)
    first = source.get_latest_number(FFMPEG_TEMPLATES[0]) + 2
    source.wait_for_object(FFMPEG_TEMPLATES[0].format(first))
    origins = cluster.get_members("origin")
    with ThreadPoolExecutor() as executor:
        # The gateway keeps an object for 30 s.
        restarts = executor.submit(restart_origins, cluster, origins)
        for number in itertools.count(first):
            is_last = restarts.done()
            source.wait_for_object(FFMPEG_TEMPLATES[0].format(number + 1))
            for path in (template.format(number) for template in FFMPEG_TEMPLATES):
                assert gateway.read_object(path) == source.wait_for_object(path), path
            if is_last:
                break
        restarts.result()
    assert len({event["epoch"] for event in gateway.read_events("play")}) > 1
    assert gateway.read_events("gap") == []
    assert_no_skips(gateway)


def restart_origins(cluster, origins):
    for origin in sorted(origins, key=lambda origin: origin.get_metrics()["origin_active"]):
        cluster.kill_member(origin, signal.SIGTERM)
        cluster.restart_member(origin)
        Operator(cluster).wait_until_ready(origin)


def test_fetch_includes_the_objects_of_a_long_failover(source, start_cluster, tmp_path):
    cluster = start_cluster(
        "--input", start_ffmpeg_dash(source), "--origin-count", 3, *SMALL_CLUSTER
    )
    first = source.get_latest_number(FFMPEG_TEMPLATES[0]) + 2
    source.wait_for_object(FFMPEG_TEMPLATES[0].format(first))
    leader = wait_for_leader(cluster.get_members("origin"))
    try:
        for member in cluster.get_members("etcd"):
            os.kill(member.pid, signal.SIGSTOP)
        cluster.kill_member(leader)
        source.wait_for_object(FFMPEG_TEMPLATES[0].format(first + 5))
    finally:
        for member in cluster.get_members("etcd"):
            os.kill(member.pid, signal.SIGCONT)
    wait_for_leader([origin for origin in cluster.get_members("origin") if origin is not leader])
    last = source.get_latest_number(FFMPEG_TEMPLATES[0])
    source.wait_for_object(FFMPEG_TEMPLATES[0].format(last + 2))
    run_fogrelay("fetch", "--config", cluster.directory / "origin-0.toml", "--output", tmp_path)
    for template in FFMPEG_TEMPLATES:
        for path in map(template.format, range(first, last + 1)):
            assert (tmp_path / path[1:]).read_bytes() == source.wait_for_object(path), path


def test_other_requests_reach_only_the_configured_hosts(source, pool, start_cluster):
    licence_server, other_server = Source(pool), Source(pool)
    cluster = start_cluster("--input", start_ffmpeg_dash(source), *SMALL_CLUSTER)
    route = f'[[cdn_routes]]\npath_prefix = "/drm/"\nurl = "{licence_server.url}"\n'
    gateway = Gateway(cluster, route, cdn_url=source.url)
    source.put_object("/ads/1.mp4", b"advertisement")
    source.redirects["/moved"] = other_server.url

    def is_manifest_stored():
        source.viewer_paths.clear()
        gateway.read_object("/hls/live.mpd")
        return source.viewer_paths == []

    wait_until(is_manifest_stored, "the MPD at the gateway")
    assert gateway.open_path("/drm/licence", data=b"\0challenge").read() == LICENCE
    assert (licence_server.licence_requests, source.licence_requests) == ([b"\0challenge"], [])
    assert gateway.read_object("/ads/1.mp4", "2-5") == b"vert"
    assert gateway.read_object("/hls/live.mpd?CMCD=bl%3D0") in source.manifests
    assert gateway.read_object("/hls/live.mpd?session=7") in source.manifests
    assert gateway.open_path("/moved").headers["Location"] == other_server.url
    assert source.viewer_paths == ["/ads/1.mp4", "/hls/live.mpd?session=7", "/moved"]
    other_host = other_server.url.removeprefix("http://")
    for path in (f"//{other_host}/a", f"/@{other_host}/a", "/drm/%2e%2e/a"):
        assert gateway.open_path(path, {"Host": other_host}).status == 404
    assert other_server.viewer_paths == licence_server.viewer_paths == []
    preflight = gateway.open_path(
        "/drm/licence", {"Access-Control-Request-Headers": "authorization"}, method="OPTIONS"
    )
    assert preflight.headers["Access-Control-Allow-Headers"] == "authorization"


def create_certificate(directory):
    certificate_path, key_path = directory / "certificate.pem", directory / "key.pem"
    run_command(
        *"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=source".split(),
        "-addext",
        "subjectAltName=IP:127.0.0.1",
        "-out",
        certificate_path,
        "-keyout",
        key_path,
    )
    return certificate_path, key_path


class FirewallHandler(socketserver.BaseRequestHandler):
    """Forwards a connection until the server's `generation` changes, and then discards its data."""

    def handle(self):
        generation = self.server.generation
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as upstream:
            peers = {self.request: upstream, upstream: self.request}
            while data := (sender := select.select(peers, [], [])[0][0]).recv(65536):
                if generation == self.server.generation:
                    peers[sender].sendall(data)


def test_origin_replaces_connections_that_a_firewall_drops(source, pool, start_cluster, tmp_path):
    certificate_path, key_path = create_certificate(tmp_path)
    port = find_free_port()
    start_nginx(
        pool,
        f"listen 127.0.0.1:{port} ssl http2; ssl_certificate {certificate_path};"
        f"ssl_certificate_key {key_path}; location / {{ proxy_pass {source.url}; }}",
    )
    start_ffmpeg_dash(source, "-use_timeline 1")
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), FirewallHandler) as firewall:
        firewall.daemon_threads, firewall.generation = True, 0
        firewall.target = ("127.0.0.1", port)
        threading.Thread(target=firewall.serve_forever, daemon=True).start()
        url = f"https://127.0.0.1:{firewall.server_address[1]}/hls/live.mpd"
        cluster = start_cluster("--input", url, "--input-ca-file", certificate_path, *SMALL_CLUSTER)
        gateway = Gateway(cluster)
        firewall.generation += 1
        template = FFMPEG_TEMPLATES[0]
        source.wait_for_object(template.format(source.get_latest_number(template) + 3))

        def has_latest_segment():
            path = template.format(source.get_latest_number(template))
            with contextlib.suppress(http.client.IncompleteRead):
                return gateway.open_path(path).read() == source.wait_for_object(path)

        wait_until(has_latest_segment, "a segment from a new connection")
        firewall.shutdown()


def test_https_source_needs_a_trusted_certificate(source, pool, start_cluster, tmp_path):
    certificate_path, key_path = create_certificate(tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, key_path)
    tls_server = Source(pool)
    tls_server.objects, tls_server.condition = source.objects, source.condition
    tls_server.socket = context.wrap_socket(
        tls_server.socket, server_side=True, do_handshake_on_connect=False
    )
    start_ffmpeg_dash(source)
    url = f"https://127.0.0.1:{tls_server.server_port}"

    result = run_fogrelay(
        "up", "--state-dir", tmp_path / "untrusted", "--input", f"{url}/hls/live.mpd", check=False
    )
    assert result.returncode == 1 and "certificate" in result.stderr
    cluster = start_cluster(
        "--input", f"{url}/hls/live.mpd", "--input-ca-file", certificate_path, *SMALL_CLUSTER
    )
    assert_next_segments_equal(source, Gateway(cluster), FFMPEG_TEMPLATES, count=1)
    gateway = Gateway(cluster, cdn_url=url, cdn_ca_file=certificate_path)
    assert gateway.read_object("/hls/0/1.m4s") == source.wait_for_object("/hls/0/1.m4s")


def test_stalled_source_is_reported_while_another_stream_plays_and_may_restart(
    source, start_cluster
):
    cluster = start_cluster("--input", start_ffmpeg_dash(source), *SMALL_CLUSTER)
    source.put_object("/wrong.m3u8", b"<html>")
    (origin,) = cluster.get_members("origin")
    cluster.kill_member(origin, signal.SIGTERM)
    with open(origin.argv[origin.argv.index("--config") + 1], "a") as config:
        for stream, url in (("wrong", f"{source.url}/wrong.m3u8?token=secret"), ("clock", "clock")):
            config.write(
                f'[[tracks]]\nstream = "{stream}"\ninput = "{url}"\nmean_rate_kbps = 600\n'
            )
    cluster.restart_member(origin)
    gateway, player = Gateway(cluster), cluster.start_player(stream="clock")
    assert_next_segments_equal(source, gateway, FFMPEG_TEMPLATES, count=1)

    source.processes[0].kill()
    operator = Operator(cluster)
    wait_until(
        lambda: "The source of track main/" in operator.run_command("status", check=False).stdout,
        "the stall in the status",
    )
    status = operator.run_command("status", check=False).stdout
    assert "/wrong.m3u8: not an HLS playlist" in " ".join(status.split()) and "secret" not in status
    played_size = player.get_played_size()
    wait_until(lambda: player.get_played_size() > played_size, "the other stream")

    source.objects.clear()
    start_ffmpeg_dash(source)
    source.wait_for_object("/hls/0/2.m4s")
    assert_next_segments_equal(source, gateway, FFMPEG_TEMPLATES, count=2)


class GuardedHandler(SourceHandler):
    """Exchanges the input's token for a cookie, and compresses whatever the request accepts."""

    def do_GET(self):
        stored = self.server.objects.get(self.path.partition("?")[0])
        if not self.path.endswith("?token=secret") and self.headers["Cookie"] != "session=1":
            self.send_body(b"", 403)
        elif stored and stored.is_complete:
            headers = {"Content-Encoding": "gzip", "Set-Cookie": "session=1; Path=/"}
            self.send_body(gzip.compress(stored.content), headers=headers)
        else:
            self.send_body(b"", 404)


def test_source_with_cookies_and_gzip_plays(source, start_cluster):
    source.RequestHandlerClass = GuardedHandler
    url = start_ffmpeg_dash(source, "-use_timeline 1")
    gateway = Gateway(start_cluster("--input", f"{url}?token=secret", *SMALL_CLUSTER))
    assert_next_segments_equal(source, gateway, FFMPEG_TEMPLATES, count=1)


def test_up_names_the_cause_of_a_wrong_source(source, tmp_path):
    source.put_object("/page.mpd", b"<html></html>")
    source.redirects["/moved.m3u8"] = f"{source.url}/live.m3u8"
    expected_messages = {
        f"{source.url}/absent.mpd?token=secret": "/absent.mpd: HTTP status 404",
        f"{source.url}/page.mpd": "not an MPD: the root element is <html>",
        f"{source.url}/moved.m3u8": f"redirects to {source.url}/live.m3u8",
        f"{source.url}/live.ts": "expected a path that ends with .m3u8 or .mpd",
        f"http://127.0.0.1:{find_free_port()}/live.mpd": "Failed to connect",
    }
    with ThreadPoolExecutor() as executor:
        results = executor.map(
            lambda url: run_fogrelay(
                "up", "--state-dir", tmp_path / "state", "--input", url, check=False
            ),
            expected_messages,
        )
    for result, message in zip(results, expected_messages.values(), strict=True):
        assert result.returncode == 1 and message in result.stderr and "secret" not in result.stderr
