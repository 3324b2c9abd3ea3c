"""The gateway of a CMAF stream continues from the CDN whenever fogrelay does not deliver."""

import http.client
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cmaf_sources import Gateway, Source, SourceHandler
from operator_commands import Operator, find_free_port
from processes import wait_until
from strict_limits import check_strict_limit
from test_cmaf import SMALL_CLUSTER, start_ffmpeg_dash

TEMPLATE = "/hls/0/{}.m4s"


class CdnHandler(SourceHandler):
    """Has the source's objects, and fails as the server's `fault` says."""

    def do_GET(self):
        cdn = self.server
        if cdn.fault == "status":
            cdn.viewer_paths.append(self.path)
            return self.send_body(b"", 503)
        with cdn.condition:
            cdn.condition.wait_for(lambda: self.path in cdn.objects, 3)
        if cdn.fault == "other bytes":
            return self.send_body(bytes(400_000))
        if cdn.fault == "existing range" and (text := self.headers.get("Range")):
            offset = int(text.removeprefix("bytes=").split("-")[0])
            content = bytes(cdn.objects[self.path].content[offset:])
            bounds = f"bytes {offset}-{offset + len(content) - 1}/*"
            self.send_head(206, {"Content-Length": str(len(content)), "Content-Range": bounds})
            return self.wfile.write(content)
        if cdn.fault == "truncation":
            content = cdn.objects[self.path].content
            self.send_head(200, {"Content-Length": str(len(content))})
            self.wfile.write(content[: len(content) // 2])
            raise ConnectionAbortedError
        return super().do_GET()


@pytest.fixture
def source(pool):
    with Source(pool) as server:
        yield server
        server.shutdown()


def start_cdn(source, fault=None):
    cdn = Source(source.pool)
    cdn.objects, cdn.condition, cdn.fault = source.objects, source.condition, fault
    cdn.RequestHandlerClass = CdnHandler
    return cdn


class LiveReader:
    """Reads consecutive segments as they are written, without a retry."""

    def __init__(self, source, gateway):
        self.source, self.gateway = source, gateway
        self.number = source.get_latest_number(TEMPLATE) + 1
        self.is_running = True
        self.max_silence_s = 0
        self.result = ThreadPoolExecutor(1).submit(self.read_segments)

    def read_segments(self):
        arrival_time = None
        while self.is_running:
            path, content = TEMPLATE.format(self.number), b""
            with self.gateway.open_path(path) as response:
                while data := response.read1():
                    previous_time, arrival_time = arrival_time, time.monotonic()
                    silence_s = arrival_time - (previous_time or arrival_time)
                    self.max_silence_s = max(self.max_silence_s, silence_s)
                    content += data
            assert content == self.source.wait_for_object(path), path
            self.number += 1

    def wait_for_segments(self, count):
        end_number = self.number + count
        wait_until(lambda: self.result.done() or self.number >= end_number, f"{count} segments")
        if self.result.done():
            self.result.result()

    def wait_until_cdn_is_unused(self, cdn):
        def is_unused():
            cdn.viewer_paths.clear()
            self.wait_for_segments(2)
            return not cdn.viewer_paths

        wait_until(is_unused, "two segments without the CDN", 60)

    def stop(self):
        self.is_running = False
        self.result.result()
        print(f"longest silence: {self.max_silence_s:.2f} s")


def start_live_cluster(source, start_cluster, *settings):
    arguments = [text for setting in settings for text in ("--set", setting)]
    return start_cluster("--input", start_ffmpeg_dash(source), *SMALL_CLUSTER, *arguments)


def kill_servers(cluster):
    members = [item for item in cluster.members if item.role in ("edge", "scheduler", "origin")]
    for member in sorted(members, key=lambda member: member.role):
        cluster.kill_member(member)
    return members


@pytest.mark.sanitize
def test_response_continues_while_all_servers_die_and_return(source, start_cluster):
    cluster = start_live_cluster(source, start_cluster, "cdn_spread_ms=0")
    cdn = start_cdn(source)
    gateway = Gateway(cluster, cdn_url=cdn.url)
    start_time = time.time()
    reader = LiveReader(source, gateway)
    reader.wait_until_cdn_is_unused(cdn)
    source.wait_for_part("0", reader.number, 0)
    servers = kill_servers(cluster)
    reader.wait_for_segments(3)
    for member in servers:
        cluster.restart_member(member)
    reader.wait_until_cdn_is_unused(cdn)
    reader.stop()
    counters = gateway.get_status()["gateway"]
    assert counters["continued_count"] > 0 and counters["aborted_count"] == 0
    check_strict_limit(
        reader.max_silence_s < 1.5, f"a silence of {reader.max_silence_s:.2f} s", start_time
    )


@pytest.mark.slow
def test_response_continues_through_a_rollout_of_100_0_and_100(source, start_cluster):
    cluster = start_live_cluster(source, start_cluster)
    cdn, operator = start_cdn(source), Operator(cluster)
    gateway = Gateway(cluster, cdn_url=cdn.url)
    start_time = time.time()
    reader = LiveReader(source, gateway)
    reader.wait_until_cdn_is_unused(cdn)
    result = operator.send_control("set-rollout", 101, check=False)
    assert result.returncode == 1 and "rollout 101% is invalid" in result.stderr
    operator.send_control("set-rollout", 0)
    assert "rollout 0%" in operator.run_command("status").stdout
    wait_until(lambda: "Waiting" in gateway.get_status()["interruption"], "the player's departure")
    played_size = gateway.get_played_size()
    reader.wait_for_segments(3)
    assert gateway.get_played_size() == played_size
    assert gateway.read_events("gap") == []
    last_play = gateway.read_events("play")[-1]
    operator.send_control("reset-rollout")
    reader.wait_until_cdn_is_unused(cdn)
    reader.stop()
    # One gap without skips marks the chunks that the output omits outside the rollout.
    assert gateway.read_events("skip") == []
    assert [gap["sequence"] for gap in gateway.read_events("gap")] == [last_play["sequence"] + 1]
    check_strict_limit(
        reader.max_silence_s < 1, f"a silence of {reader.max_silence_s:.2f} s", start_time
    )


def test_gateway_that_starts_without_any_edge_keeps_the_player_on_its_urls(source, start_cluster):
    cluster = start_live_cluster(source, start_cluster)
    kill_servers(cluster)
    source.put_object("/absolute.m3u8", f"#EXTM3U\n{source.url}/hls/0/1.m4s\n".encode())
    gateway = Gateway(cluster, expects_chunks=False, cdn_url=source.url)
    assert gateway.read_object("/absolute.m3u8").decode().split()[1] == f"{gateway.url}/hls/0/1.m4s"
    assert gateway.read_object("/hls/0/1.m4s") == source.wait_for_object("/hls/0/1.m4s")


def test_response_is_aborted_if_the_cdn_has_another_version(source, start_cluster):
    cluster = start_live_cluster(source, start_cluster)
    gateway = Gateway(cluster, cdn_url=start_cdn(source, "other bytes").url)
    path = TEMPLATE.format(source.get_latest_number(TEMPLATE) + 2)
    source.wait_for_part("0", source.get_latest_number(TEMPLATE) + 1, 0)
    response = gateway.open_path(path)
    content = response.read1()
    cluster.kill_member(cluster.get_members("edge")[0])
    with pytest.raises(http.client.IncompleteRead) as error:
        response.read()
    assert source.wait_for_object(path).startswith(content + error.value.partial)


def test_open_range_continues_to_the_end_of_a_growing_segment(source, start_cluster):
    cluster = start_live_cluster(source, start_cluster, "cdn_spread_ms=0")
    gateway = Gateway(cluster, cdn_url=start_cdn(source, "existing range").url)
    path = TEMPLATE.format(source.get_latest_number(TEMPLATE) + 2)
    source.wait_for_part("0", source.get_latest_number(TEMPLATE) + 1, 0)
    responses = {
        offset: gateway.open_path(path, {"Range": f"bytes={offset}-"}) for offset in (0, 100)
    }
    cluster.kill_member(cluster.get_members("edge")[0])
    for offset, response in responses.items():
        assert response.read() == source.wait_for_object(path)[offset:]


def test_backup_cdn_replaces_one_that_fails(source, start_cluster):
    cluster = start_live_cluster(source, start_cluster)
    content = bytes(range(256)) * 1000
    source.put_object("/archive.mp4", content)
    backup, failing = start_cdn(source), start_cdn(source, "status")
    with socket.create_server(("127.0.0.1", 0)) as silent:
        for url in (
            failing.url,
            start_cdn(source, "truncation").url,
            f"http://127.0.0.1:{find_free_port()}",
            f"http://127.0.0.1:{silent.getsockname()[1]}",
        ):
            gateway = Gateway(cluster, cdn_url=url, backup_cdn_url=backup.url)
            assert [gateway.read_object("/archive.mp4") for _ in range(3)] == [content] * 3
    assert failing.viewer_paths == ["/archive.mp4"]
    backup.fault = "status"
    gateway = Gateway(cluster, cdn_url=failing.url, backup_cdn_url=backup.url)
    assert gateway.open_path("/archive.mp4").status == 503


def test_operators_limit_slows_the_cdn_only_during_an_outage(source, start_cluster):
    cluster = start_live_cluster(source, start_cluster, "cdn_max_bitrate_kbps=800")
    source.put_object("/archive.mp4", bytes(500_000))
    gateway = Gateway(cluster, cdn_url=source.url)

    def measure_download_s():
        start_time = time.monotonic()
        assert len(gateway.read_object("/archive.mp4")) == 500_000
        return time.monotonic() - start_time

    assert measure_download_s() < 4
    kill_servers(cluster)
    wait_until(lambda: "do not answer" in gateway.get_status()["interruption"], "the outage")
    assert measure_download_s() > 4
