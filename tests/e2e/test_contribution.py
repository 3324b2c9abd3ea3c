"""The ways in which a feed reaches the origin: transports, multiplexes and backup encoders."""

import contextlib
import itertools
import socket
import struct
import time

import pytest
from media_streams import (
    FFMPEG,
    H264,
    KEYFRAME_INTERVAL,
    ConnectedEncoder,
    UdpEncoder,
    assert_frame_run,
    encode_stream,
    get_publish_command,
    hash_frames,
    read_frames,
    remove_repeated_headers,
)
from operator_commands import find_free_port
from processes import run_command, run_fogrelay, stop_process, wait_until
from stream_checks import PACKET_SIZE, has_logged_loss

NULL_PACKET = b"\x47\x1f\xff\x10".ljust(PACKET_SIZE, b"\xff")
BYTES_PER_SECOND = 125_000


@pytest.fixture(scope="module")
def source_paths(tmp_path_factory):
    directory = tmp_path_factory.mktemp("sources")
    return [encode_stream(directory / f"{width}.ts", width=width) for width in (320, 256)]


@pytest.fixture
def start_relay(start_cluster):
    def start(source, *arguments, **options):
        return start_cluster(
            "--site-count", 1, "--fog-count", 0, "--input", source, *arguments, **options
        )

    return start


def get_origin_metric(cluster, name):
    return cluster.get_members("origin")[0].get_metrics()[name]


def read_origin_log(cluster):
    return (cluster.directory / cluster.get_members("origin")[0].log).read_text()


def assert_new_viewer_sees(cluster, source_path):
    """Returns the path of the viewer's output."""
    player = cluster.start_player()
    wait_until(lambda: player.get_played_size() > 1.2 * BYTES_PER_SECOND, "1 s of video")
    player.stop()
    hashes = hash_frames(player.output_path, tolerates_errors=True)
    assert_frame_run(hashes, hash_frames(source_path), has_logged_loss(player))
    return player.output_path


def test_only_the_selected_program_of_a_multiplex_is_relayed(start_relay, source_paths, tmp_path):
    path = tmp_path / "multiplex.ts"
    run_command(
        *FFMPEG, "-i", source_paths[0], "-i", source_paths[1], *"-map 0 -map 1 -c copy".split(),
        *"-program program_num=5:st=0:st=1 -program program_num=9:st=2:st=3".split(), path,
    )  # fmt: skip
    arguments = ["--state-dir", tmp_path / "up", "--input", path, "--input-program", 7]
    assert "PAT lists only 5, 9" in run_fogrelay("up", *arguments, check=False).stderr

    cluster = start_relay(path, "--input-program", 9)
    output_path = assert_new_viewer_sees(cluster, source_paths[1])
    entries = "-show_entries format=nb_programs,nb_streams -of csv".split()
    assert run_command("ffprobe", *entries, output_path).stdout.strip() == "format,2,1"


def test_204_byte_file_without_pcr_is_read_in_real_time(start_relay, source_paths, tmp_path):
    stream, path = source_paths[0].read_bytes(), tmp_path / "input.ts"
    with path.open("wb") as file:
        for offset in range(0, len(stream), PACKET_SIZE):
            packet = bytearray(stream[offset : offset + PACKET_SIZE])
            if packet[3] & 0x20 and packet[4] > 0:
                packet[5] &= ~0x10  # PCR_flag
            file.write(packet + bytes(16))
    start_time = time.monotonic()
    cluster = start_relay(path)
    assert_new_viewer_sees(cluster, source_paths[0])
    relayed_duration_s = 12 * get_origin_metric(cluster, "ingest_bytes_total") / len(stream)
    assert relayed_duration_s < time.monotonic() - start_time + 0.5


def test_srt_caller_receives_rtp_and_reconnects(pool, start_relay, source_paths):
    url = f"srt://127.0.0.1:{find_free_port()}?passphrase=listener-secret"
    cluster = start_relay(url + "&mode=caller&streamid=match")
    for path in source_paths:
        command = get_publish_command(path, url + "&mode=listener&pkt_size=1328", "rtp_mpegts")
        listener = pool.start_process("listener", command)
        count = get_origin_metric(cluster, "ingest_random_access_points_total") + 3
        wait_until(
            lambda count=count: (
                get_origin_metric(cluster, "ingest_random_access_points_total") > count
            ),
            "input",
        )
        assert_new_viewer_sees(cluster, path)
        stop_process(listener)
    assert get_origin_metric(cluster, "ingest_invalid_bytes_total") == 0


def test_input_in_the_srt_receive_buffer_outlasts_the_connection(
    start_relay, source_paths, tmp_path
):
    url, path = f"srt://127.0.0.1:{find_free_port()}", tmp_path / "clip.ts"
    cluster = start_relay(url)
    size = path.write_bytes(b"".join(read_frames(source_paths[0])[:KEYFRAME_INTERVAL]))
    run_command(
        *FFMPEG, *"-nofind_stream_info -f data -raw_packet_size 1316 -i".split(), path,
        *"-map 0 -c copy -flush_packets 1 -f data".split(), url + "?latency=3000000&linger=5",
    )  # fmt: skip
    wait_until(lambda: get_origin_metric(cluster, "origin_input_bytes_total") == size, "all input")


def test_origin_that_starts_after_the_only_codec_headers_starts_no_viewer(
    start_relay, source_paths
):
    port = find_free_port()
    cluster = start_relay(f"udp://127.0.0.1:{port}")
    player = cluster.start_player()
    frames = read_frames(source_paths[0])
    encoder = UdpEncoder(port)
    encoder.start_sending(remove_repeated_headers(frames, H264)[KEYFRAME_INTERVAL:] * 5)
    try:
        wait_until(lambda: "no codec headers" in read_origin_log(cluster), "the origin's error")
    finally:
        encoder.stop_sending()
    assert player.get_played_size() == 0

    encoder.send_frames(frames[: 3 * KEYFRAME_INTERVAL])
    wait_until(lambda: player.get_played_size() > 0, "playback after the encoder's restart")


def test_dual_stack_srt_listener_replaces_an_idle_connection(
    pool, internet, start_relay, source_paths
):
    internet.run_script("echo 1 > /proc/sys/net/ipv6/bindv6only")
    with internet.enter():
        cluster = start_relay("srt://[::]:9000")
        for _ in range(9):
            ConnectedEncoder(pool, "srt://127.0.0.1:9000").send_bytes(7 * NULL_PACKET)
        wait_until(lambda: "most idle" in read_origin_log(cluster), "the connection limit")
        pool.start_process("encoder", get_publish_command(source_paths[0], "srt://127.0.0.1:9000"))
        assert_new_viewer_sees(cluster, source_paths[0])


def test_idle_connections_do_not_exclude_an_rtmp_publisher(pool, start_relay, source_paths):
    port = find_free_port()
    url = f"rtmp://127.0.0.1:{port}/live/key?token=a/b"
    cluster = start_relay(url)
    with contextlib.ExitStack() as stack:
        for index in range(300):
            connection = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            connection.sendall(b"\x03" * (index % 2))
        pool.start_process("encoder", get_publish_command(source_paths[0], url))
        assert_new_viewer_sees(cluster, source_paths[0])


class MulticastEncoder(UdpEncoder):
    """Sends RTP in which each pair of datagrams is swapped, and one of them is repeated."""

    def __init__(self, group, source, interface):
        super().__init__(9000)
        self.destination = (group, self.port)
        self.sequence_numbers = itertools.count()
        self.sender = socket.socket(get_family(group), socket.SOCK_DGRAM)
        self.sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, interface.encode())
        self.sender.bind((source, 0))

    def send_bytes(self, frame):
        datagrams = [
            struct.pack(">BBH8x", 0x80, 96, next(self.sequence_numbers))
            + frame[offset : offset + 1316]
            for offset in range(0, len(frame), 1316)
        ]
        for index in range(0, len(datagrams), 2):
            for datagram in [*reversed(datagrams[index : index + 2]), datagrams[index]]:
                self.sender.sendto(datagram, self.destination)


def get_family(address):
    return socket.AF_INET6 if ":" in address else socket.AF_INET


@pytest.mark.parametrize(
    ("url", "group", "prefix", "other_interface"),
    [
        ("udp://192.0.2.1@232.1.1.1:9000?localaddr=192.0.2.2", "232.1.1.1", "192.0.2.", "feed"),
        (
            "rtp://[ff3e::8000:1]:9000?interface=feed&sources=fd00::1",
            "ff3e::8000:1",
            "fd00::",
            "feed",
        ),
        ("udp://[ff12::5]:9000?interface=feed&sources=any", "ff12::5", "fd00::", "office"),
    ],
    ids=["ipv4-source", "ipv6-source", "ipv6-interface"],
)
def test_multicast_beside_another_receiver(
    internet, start_relay, source_paths, url, group, prefix, other_interface
):
    internet.run_script(f"""
        for name in office feed; do
            ip link add name $name up type veth peer name $name-peer
            ip link set $name-peer up
        done
        ip address add {prefix}1 dev feed
        ip address add {prefix}2 dev {other_interface}""")
    with internet.enter(), contextlib.ExitStack() as stack:
        family = get_family(group)
        monitor = stack.enter_context(socket.socket(family, socket.SOCK_DGRAM))
        monitor.settimeout(5)
        monitor.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        monitor.bind(("", 9000))
        group_bytes = socket.inet_pton(family, group)
        index_bytes = struct.pack("i", socket.if_nametoindex(other_interface))
        if family == socket.AF_INET:
            monitor.setsockopt(
                socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, group_bytes + bytes(4) + index_bytes
            )
        else:
            monitor.setsockopt(
                socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP, group_bytes + index_bytes
            )
        cluster = start_relay(url)

        # The sender that the URL excludes starts first, so it would be the active one.
        for host, interface, path in [
            (2, other_interface, source_paths[1]),
            (1, "feed", source_paths[0]),
        ]:
            encoder = MulticastEncoder(group, f"{prefix}{host}", interface)
            encoder.start_sending(read_frames(path))
            stack.callback(encoder.stop_sending)
            assert monitor.recv(2000)
            time.sleep(0.3)
        assert_new_viewer_sees(cluster, source_paths[0])


def test_backup_replaces_a_primary_that_sends_only_null_packets(start_relay, source_paths):
    port = find_free_port()
    cluster = start_relay(f"udp://127.0.0.1:{port}")
    primary, backup = UdpEncoder(port), UdpEncoder(port)
    with contextlib.ExitStack() as stack:
        primary.send_frames(read_frames(source_paths[0])[:KEYFRAME_INTERVAL])
        primary.start_sending(itertools.repeat(28 * NULL_PACKET))
        stack.callback(primary.stop_sending)
        wait_until(lambda: "has had no video" in read_origin_log(cluster), "the error")
        assert get_origin_metric(cluster, "origin_input_has_video") == 0

        backup.start_sending(read_frames(source_paths[1]))
        stack.callback(backup.stop_sending)
        wait_until(lambda: get_origin_metric(cluster, "origin_input_has_video"), "the takeover")
        assert_new_viewer_sees(cluster, source_paths[1])
