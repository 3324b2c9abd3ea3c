"""A packager uploads to the origins, and `fogrelay play` serves its objects byte for byte.

Each packager uploads through a recorder, which forwards every request as it arrives.
"""

import contextlib
import gzip
import http.client
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cmaf_sources import Gateway, Source, SourceHandler, encrypted_source
from operator_commands import Operator, find_free_port
from processes import run_fogrelay, wait_until
from test_cmaf import (
    DASH_OPTIONS,
    FFMPEG_TEMPLATES,
    LOW_LATENCY_OPTIONS,
    SHAKA_TEMPLATES,
    SMALL_CLUSTER,
    assert_next_segments_equal,
)

KEY = "upload-key-0123456789"


class ForwardingReader:
    def __init__(self, reader, connections):
        self.reader, self.connections = reader, connections

    def forward_bytes(self, data):
        for connection in self.connections:
            with contextlib.suppress(OSError):
                connection.sendall(data)
        return data

    def read(self, size):
        return self.forward_bytes(self.reader.read(size))

    def readline(self):
        return self.forward_bytes(self.reader.readline())


class RecordingHandler(SourceHandler):
    def do_PUT(self):
        with contextlib.ExitStack() as stack:
            connections = []
            for port in self.server.origin_ports:
                with contextlib.suppress(OSError):
                    connection = socket.create_connection(("127.0.0.1", port))
                    connections.append(stack.enter_context(connection))
            reader, self.rfile = self.rfile, ForwardingReader(self.rfile, connections)
            fields = "".join(f"{name}: {value}\r\n" for name, value in self.headers.items())
            self.rfile.forward_bytes(f"PUT /{KEY}{self.path} HTTP/1.1\r\n{fields}\r\n".encode())
            try:
                super().do_PUT()
            finally:
                self.rfile = reader
            for connection in connections:
                with contextlib.suppress(OSError):
                    connection.recv(4096)


@pytest.fixture
def source(pool):
    with Source(pool) as server:
        server.RequestHandlerClass = RecordingHandler
        yield server
        server.shutdown()


def find_free_ports(count):
    while True:
        ports = range(first := find_free_port(), first + count)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in ports:
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return ports


def start_receiver(start_cluster, ports, path="/hls/live.mpd"):
    arguments = ["--input", f"push://127.0.0.1:{ports[0]}/{KEY}{path}", "--mean-rate-kbps", 1400]
    return start_cluster(*arguments, "--origin-count", len(ports), *SMALL_CLUSTER)


def start_ffmpeg(source, url, options=""):
    source.start_ffmpeg(
        f"{DASH_OPTIONS} {LOW_LATENCY_OPTIONS} {options} {url}/hls/live.mpd".split()
    )


def kill_packager(source):
    source.processes[0].kill()
    source.processes[0].wait()
    objects = source.objects
    wait_until(lambda: all(item.is_complete for item in list(objects.values())), "the last uploads")
    objects.clear()


def send_request(port, method, path, body=None, headers=None):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=10)) as client:
        client.request(method, path, body, headers or {})
        response = client.getresponse()
        return response.status, response.read().decode()


def read_status(cluster):
    return " ".join(Operator(cluster).run_command("status", check=False).stdout.split())


@pytest.mark.sanitize
def test_encrypted_uploads_equal_the_source_through_a_failover(source, start_cluster):
    source.origin_ports = find_free_ports(3)
    cluster = start_receiver(start_cluster, source.origin_ports)
    source.start_shaka_packager()
    gateway = Gateway(cluster)
    assert_next_segments_equal(source, gateway, SHAKA_TEMPLATES)
    origins = cluster.get_members("origin")
    (leader,) = (origin for origin in origins if origin.get_metrics()["origin_active"])
    with ThreadPoolExecutor() as executor:
        result = executor.submit(assert_next_segments_equal, source, gateway, SHAKA_TEMPLATES, 4)
        source.wait_for_part("video0", source.get_latest_number(SHAKA_TEMPLATES[0]) + 2, 2)
        cluster.kill_member(leader)
        result.result()
    assert gateway.read_object("/hls/live.mpd") in source.manifests
    assert not any(KEY in path.read_text() for path in (cluster.directory / "logs").iterdir())


@pytest.mark.parametrize("packager", ["shaka", "ffmpeg-dash", "ffmpeg-hls"])
def test_direct_uploads_reach_the_gateway(source, start_cluster, packager):
    ports = find_free_ports(1)
    url = f"http://127.0.0.1:{ports[0]}/{KEY}"
    path = "/hls/index.m3u8" if packager == "ffmpeg-hls" else "/hls/live.mpd"
    cluster = start_receiver(start_cluster, ports, path)
    track = {"shaka": "video0/", "ffmpeg-dash": "0/", "ffmpeg-hls": "media"}[packager]
    if packager == "shaka":
        encrypted_source.install_packages()
        port = find_free_port()
        arguments = encrypted_source.list_packager_arguments(port, f"{url}/hls", "cbcs")
        source.start_process(
            "shaka", [text.replace(f"{url}/hls/time", source.url) for text in arguments]
        )
        source.start_ffmpeg(encrypted_source.list_udp_output_arguments(port))
    elif packager == "ffmpeg-dash":
        start_ffmpeg(source, url, "-http_persistent 1 -window_size 3")
    else:
        options = "-f hls -hls_time 1.92 -hls_segment_type fmp4 -master_pl_name index.m3u8"
        source.start_ffmpeg(f"{options} {url}/hls/media.m3u8".split())
    gateway = Gateway(cluster)
    for number in (5, 6, 7):
        gateway.wait_for_path(f"/hls/{track}{number}.m4s")
        assert 150_000 < len(gateway.read_object(f"/hls/{track}{number}.m4s")) < 300_000
    assert KEY.encode() not in gateway.read_object(path)
    assert "Problem" not in read_status(cluster)


def test_restarted_origin_keeps_the_initialization_segments_of_the_same_run(source, start_cluster):
    source.origin_ports = find_free_ports(1)
    cluster = start_receiver(start_cluster, source.origin_ports)
    start_ffmpeg(source, source.url)
    assert_next_segments_equal(source, Gateway(cluster), FFMPEG_TEMPLATES, count=1)
    (origin,) = cluster.get_members("origin")
    cluster.kill_member(origin)
    cluster.restart_member(origin)
    source.wait_for_object(f"/hls/0/{source.get_latest_number(FFMPEG_TEMPLATES[0]) + 3}.m4s")
    assert_next_segments_equal(source, Gateway(cluster), FFMPEG_TEMPLATES, count=2)

    cluster.kill_member(origin, signal.SIGTERM)
    kill_packager(source)
    start_ffmpeg(source, source.url)
    source.wait_for_object("/hls/0/1.m4s")
    cluster.restart_member(origin)
    wait_until(lambda: "init.mp4: no packager has uploaded" in read_status(cluster), "the error")


def test_restarted_packager_replaces_the_segments_of_its_previous_run(source, start_cluster):
    source.origin_ports = find_free_ports(1)
    cluster = start_receiver(start_cluster, source.origin_ports)
    start_ffmpeg(source, source.url)
    gateway = Gateway(cluster)
    source.wait_for_object("/hls/0/6.m4s")
    kill_packager(source)
    start_ffmpeg(source, source.url, "-vf hflip")
    source.wait_for_object("/hls/0/2.m4s")
    assert_next_segments_equal(source, gateway, FFMPEG_TEMPLATES)


class RetryingHandler(RecordingHandler):
    """Each segment's first connection stays open without a byte, as after a lost TCP reset."""

    def do_PUT(self):
        if self.path.endswith(".m4s"):
            connection = socket.create_connection(("127.0.0.1", self.server.origin_ports[0]))
            self.server.stalled_connections.enter_context(connection)
            fields = "Host: origin\r\nTransfer-Encoding: chunked\r\n"
            connection.sendall(f"PUT /{KEY}{self.path} HTTP/1.1\r\n{fields}\r\n".encode())
            time.sleep(0.1)  # For the origin to start reading that upload.
        super().do_PUT()


def test_retry_replaces_an_upload_whose_connection_stays_open(source, start_cluster):
    source.origin_ports = find_free_ports(1)
    cluster = start_receiver(start_cluster, source.origin_ports)
    start_ffmpeg(source, source.url)
    gateway = Gateway(cluster)
    assert_next_segments_equal(source, gateway, FFMPEG_TEMPLATES, count=1)
    with contextlib.ExitStack() as source.stalled_connections:
        source.RequestHandlerClass = RetryingHandler
        assert_next_segments_equal(source, gateway, FFMPEG_TEMPLATES, count=4)


def test_uploads_need_the_key_and_status_names_each_refusal(start_cluster):
    (port,) = ports = find_free_ports(1)
    cluster = start_receiver(start_cluster, ports)
    for method, path in [("PUT", "/hls/live.mpd"), ("DELETE", f"/{KEY}x/a"), ("POST", f"/{KEY}")]:
        assert send_request(port, method, path, b"<MPD/>")[0] == 403
    wait_until(lambda: "does not start with the input's key" in read_status(cluster), "the cause")
    assert send_request(port, "PUT", f"/{KEY}/hls/live.mpd", f"<MPD>{KEY}</MPD>")[0] == 400
    assert send_request(port, "PUT", f"/{KEY}/hls/video", f"#EXTM3U\n/{KEY}/1.ts")[0] == 400
    wait_until(lambda: "the manifest contains the input's key" in read_status(cluster), "the cause")
    assert send_request(port, "PUT", f"/{KEY}/hls/live.mpd", b"<html/>")[0] == 200
    wait_until(lambda: "the root element is <html>" in read_status(cluster), "the cause")
    assert send_request(port, "GET", f"/{KEY}/hls/live.mpd")[0] == 405
    assert send_request(port, "PUT", f"/{KEY}/a", None, {"Content-Length": 2**26 + 1})[0] == 413
    assert KEY not in read_status(cluster)


def test_compressed_upload_is_decoded_or_refused(start_cluster):
    (port,) = ports = find_free_ports(1)
    cluster = start_receiver(start_cluster, ports)
    path, body = f"/{KEY}/hls/live.mpd", gzip.compress(b"<ht") + gzip.compress(b"ml/>")
    for content, headers, status in [
        (body[:-1], {"Content-Encoding": "gzip"}, 400),
        (b"<html/>", {"Content-Encoding": "gzip"}, 400),
        (gzip.compress(bytes(2**26 + 1)), {"Content-Encoding": "gzip"}, 413),
        (body, {"Content-Encoding": "br"}, 415),
        (b"<html/>", {"Content-Range": "bytes 7-13/*"}, 400),
        (body, {"Content-Encoding": "GZip"}, 200),
    ]:
        assert send_request(port, "PUT", path, content, headers)[0] == status, headers
    wait_until(lambda: "the root element is <html>" in read_status(cluster), "the decoded MPD")


def test_up_refuses_an_invalid_push_url(tmp_path):
    for url, message in {
        "push://127.0.0.1:9000/hunter2/live.mpd": "at least 16 letters",
        f"push://127.0.0.1/{KEY}/live.mpd": "expected push://IP:PORT/KEY/PATH",
        f"push://127.0.0.1:9000/{KEY}": "expected push://IP:PORT/KEY/PATH",
        f"push://127.0.0.1:9000/{KEY}/live.ts": "expected a path that ends with .m3u8 or .mpd",
    }.items():
        result = run_fogrelay("up", "--state-dir", tmp_path / "state", "--input", url, check=False)
        assert result.returncode == 1 and message in result.stderr
        assert KEY not in result.stderr and "hunter2" not in result.stderr
