"""A packager fetches what it has missed from the origin's log."""

import re
import select
import shutil
import socket
import threading
import time

from cdn import fetch_url, read_pull_secret, start_packager
from media_streams import encode_stream, get_publish_command
from operator_commands import Operator, find_free_address
from processes import wait_until
from repackaging import STRICT_DECODING, decode_frames, encode_source
from ts_remuxer import TICKS_PER_SECOND, VIDEO_PID, Multiplex

CLUSTER_OPTIONS = "--site-count 1 --fog-count 0 --mean-rate-kbps 1500".split()


class OriginProxy(threading.Thread):
    """Forwards the datagrams of one packager. Later packagers of `cluster` use it as the origin."""

    def __init__(self, cluster):
        super().__init__()
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self.socket.bind(("127.0.0.1", 0))
        path = cluster.directory / "packager.toml"
        address = re.search(r'origins = \["(.*?)"', path.read_text())[1]
        host, port = address.split(":")
        self.origin_address = (host, int(port))
        proxy_address = f"127.0.0.1:{self.socket.getsockname()[1]}"
        path.write_text(path.read_text().replace(address, proxy_address))
        self.remaining_datagram_count = float("inf")  # Further datagrams are dropped.
        self.is_running = True

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.is_running = False
        self.join()
        self.socket.close()

    def run(self):
        while self.is_running:
            if not select.select([self.socket], [], [], 0.1)[0]:
                continue
            datagram, source = self.socket.recvfrom(65536)
            is_request = source != self.origin_address
            if is_request:
                packager_address = source
            if self.remaining_datagram_count > 0:
                self.remaining_datagram_count -= 1
                self.socket.sendto(
                    datagram, self.origin_address if is_request else packager_address
                )


def fetch_resource(cluster, packager, name):
    header = f"X-Pull-Secret: {read_pull_secret(cluster)}"
    return fetch_url(f"{packager.url}main/0/{name}", "-H", header).body


def list_segments(cluster, packager):
    return re.findall(r"segment/\S+", fetch_resource(cluster, packager, "media.m3u8").decode())


def test_packager_skips_no_chunk_if_an_outage_interrupts_its_catch_up(start_cluster):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    reference = start_packager(cluster)
    with OriginProxy(cluster) as proxy:
        packager = start_packager(cluster)
        proxy.remaining_datagram_count = 0
        time.sleep(4)
        proxy.remaining_datagram_count = 200  # The newest of the missing chunks.
        time.sleep(3)
        names = list_segments(cluster, reference)[-4:]
        expected_bodies = [fetch_resource(cluster, reference, name) for name in names]
        proxy.remaining_datagram_count = float("inf")
        wait_until(lambda: list_segments(cluster, packager)[-1:] >= names[-1:], "the catch-up")
        for name, expected_body in zip(names, expected_bodies, strict=True):
            is_equal = fetch_resource(cluster, packager, name) == expected_body
            assert is_equal, name


def test_converted_audio_is_equal_after_the_origin_loses_what_one_packager_lacks(
    start_cluster, pool, tmp_path
):
    url = f"udp://{find_free_address()}"
    path = encode_stream(tmp_path / "input.ts", kbps=300, options="-t 90 -g 25 -c:a mp2 -b:a 128k")
    cluster = start_cluster(*CLUSTER_OPTIONS, "--input", url)
    pool.start_process("encoder", get_publish_command(path, url))
    reference = start_packager(cluster)
    with OriginProxy(cluster) as proxy:
        packager = start_packager(cluster)
        wait_until(lambda: len(list_segments(cluster, packager)) >= 2, "two segments")
        proxy.remaining_datagram_count = 0
        time.sleep(2)
        origin = cluster.get_members("origin")[0]
        cluster.kill_member(origin)
        shutil.rmtree(cluster.directory / "data" / origin.name)
        earlier_names = list_segments(cluster, reference)
        proxy.remaining_datagram_count = float("inf")
        cluster.restart_member(origin)

        def list_later_segments(process):
            return [name for name in list_segments(cluster, process) if name > earlier_names[-1]]

        wait_until(lambda: len(list_later_segments(reference)) >= 6, "six further segments")
        last_name = list_later_segments(reference)[-1]
        wait_until(lambda: last_name in list_segments(cluster, packager), "the same segment")
        # Only the segments of the first 4 s can have names of their own.
        names = sorted(set(list_later_segments(reference)) & set(list_later_segments(packager)))
        assert len(names) >= 2
        bodies = [fetch_resource(cluster, packager, name) for name in names]
        for name, body in zip(names, bodies, strict=True):
            is_equal = fetch_resource(cluster, reference, name) == body
            assert is_equal, name
        playlist = fetch_resource(cluster, packager, "media.m3u8").decode()
        content = fetch_resource(cluster, packager, re.findall(r"init/[\w.]+", playlist)[-1])
        assert len(decode_frames(content + b"".join(bodies), "a", STRICT_DECODING)) > 180


def test_packager_that_starts_in_the_break_serves_the_end_of_the_match(start_cluster):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    reference = start_packager(cluster)
    wait_until(lambda: len(list_segments(cluster, reference)) >= 2, "two segments")
    Operator(cluster).send_control("end-match")

    def read_duration(packager):
        wait_until(lambda: b"ENDLIST" in fetch_resource(cluster, packager, "media.m3u8"), "the end")
        playlist = fetch_resource(cluster, packager, "media.m3u8")
        return sum(map(float, re.findall(rb"#EXTINF:([\d.]+)", playlist)))

    expected_duration = read_duration(reference)
    time.sleep(4)  # The origin logs video of the break.
    packager = start_packager(cluster)
    assert abs(read_duration(packager) - expected_duration) < 1
    name = list_segments(cluster, reference)[-2]
    assert fetch_resource(cluster, packager, name) == fetch_resource(cluster, reference, name)


def test_every_packager_dates_a_splice_cue_at_its_frame(start_cluster, tmp_path):
    multiplex = Multiplex(encode_source("h264_pyramid"))
    pts = multiplex.streams[VIDEO_PID][100].pts  # The first frame of a segment.
    command = f"05 0000002a 7f ef fe{pts:08x} fe{300 * TICKS_PER_SECOND:08x} 0001 0000"
    multiplex.add_section_stream(
        0x86, 0x200, bytes.fromhex(f"fc3000 00 0000000000 00 fff014 {command} 0000")
    )
    (tmp_path / "cue.ts").write_bytes(multiplex.serialize_stream())
    cluster = start_cluster(*CLUSTER_OPTIONS, "--input", tmp_path / "cue.ts")

    def read_dates(packager, tag):
        playlist = fetch_resource(cluster, packager, "media.m3u8").decode()
        return set(re.findall(tag + r"([\dT:.-]+Z)", playlist))

    reference = start_packager(cluster)
    wait_until(
        lambda: read_dates(reference, 'START-DATE="') & read_dates(reference, "DATE-TIME:"),
        "a segment that starts at the splice point",
    )
    expected_dates = read_dates(reference, 'START-DATE="')
    assert expected_dates <= read_dates(start_packager(cluster), 'START-DATE="')
