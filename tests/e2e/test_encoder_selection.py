"""Which of two encoders each track of an origin relays."""

import re
import socket
import time

import pytest
from cluster import wait_for_log
from media_streams import UdpEncoder, encode_stream, get_publish_command, read_frames
from operator_commands import Operator, find_free_port
from processes import run_fogrelay, wait_until
from test_contribution import get_origin_metric
from test_ladder_ingest import ORIGIN_ONLY, read_origin_log


@pytest.fixture
def start_encoder(tmp_path):
    frames = read_frames(encode_stream(tmp_path / "source.ts", kbps=300))
    encoders = []

    def start_udp_encoder(cluster, host, port):
        """Returns once the origin has logged the encoder."""
        encoder = UdpEncoder(port)
        encoder.sockets[0].bind((host, 0))
        encoder.start_sending(frames * 10)
        encoders.append(encoder)
        address = f"{host}:{encoder.sockets[0].getsockname()[1]}"
        wait_until(lambda: address in read_origin_log(cluster), f"input from {address}")
        return address

    yield start_udp_encoder
    for encoder in encoders:
        encoder.stop_sending()


def get_input_url(port):
    return f"udp://127.0.0.1:{port}?sources=127.0.0.2,127.0.0.3"


def wait_for_takeover(cluster, address):
    pattern = f"receiving input from .*{address}"
    wait_until(lambda: re.search(pattern, read_origin_log(cluster)), f"the takeover of {address}")


def test_renditions_that_start_with_different_encoders_converge(start_cluster, start_encoder):
    port = find_free_port(2)
    inputs = ["--input", get_input_url(port), "--input", get_input_url(port + 1)]
    cluster = start_cluster(*ORIGIN_ONLY, *inputs, "--lower-renditions-kbps", 500)
    start_encoder(cluster, "127.0.0.2", port)
    start_encoder(cluster, "127.0.0.3", port + 1)
    wait_for_takeover(cluster, start_encoder(cluster, "127.0.0.2", port + 1))


@pytest.mark.parametrize("origin_count", [1, 3])
def test_restarted_origin_ignores_a_backup_that_arrives_first(
    start_cluster, tmp_path, origin_count
):
    frames = read_frames(encode_stream(tmp_path / "source.ts", kbps=300)) * 20
    port = find_free_port(origin_count)
    cluster = start_cluster(
        *ORIGIN_ONLY, "--input", get_input_url(port), "--origin-count", origin_count
    )
    backup, *encoders = [UdpEncoder(port + index) for index in (0, *range(origin_count))]
    backup.sockets[0].bind(("127.0.0.3", 0))
    for encoder in encoders:
        encoder.sockets[0].bind(("127.0.0.2", 0))
        encoder.start_sending(frames)
    try:
        wait_until(
            lambda: len(list(cluster.directory.rglob("input_encoders.json"))) == origin_count,
            "the stored choices",
        )
        origin = cluster.get_members("origin")[0]
        cluster.kill_member(origin)
        encoders.pop(0).stop_sending()
        if origin_count > 1:  # The others have the choice.
            for path in cluster.directory.rglob(f"{origin.name}/input_encoders.json"):
                path.unlink()
        backup.start_sending(frames)
        encoders.append(backup)
        start_time = time.monotonic()
        process = cluster.restart_member(origin)
        wait_for_log(process, "receiving input from UDP sender 127.0.0.3")
        assert time.monotonic() - start_time >= 1.5
    finally:
        for encoder in encoders:
            encoder.stop_sending()


def test_restarted_origin_with_a_file_input_keeps_its_preferred_encoder(
    start_cluster, start_encoder, tmp_path
):
    port = find_free_port()
    inputs = ["--input", get_input_url(port), "--input", tmp_path / "source.ts"]
    cluster = start_cluster(*ORIGIN_ONLY, *inputs, "--lower-renditions-kbps", 500)
    operator = Operator(cluster)
    start_encoder(cluster, "127.0.0.2", port)
    backup = UdpEncoder(port)
    backup.sockets[0].bind(("127.0.0.3", 0))
    backup.start_sending(read_frames(tmp_path / "source.ts") * 10)
    try:
        wait_until(lambda: "is a backup" in read_origin_log(cluster), "the backup")
        operator.send_control("switch-encoder")
    finally:
        backup.stop_sending()
    operator.restart_server(*cluster.get_members("origin"))
    wait_until(lambda: operator.get_status()["matches"].get("main", {}).get("encoders"), "input")
    backup.start_sending(read_frames(tmp_path / "source.ts") * 10)
    try:
        wait_until(
            lambda: "primary 127.0.0.3" in operator.run_command("status", check=False).stdout,
            "the takeover of the preferred encoder",
            interval_s=0.2,
        )
    finally:
        backup.stop_sending()


@pytest.mark.parametrize("query", ["", "?sources=127.0.0.1,127.0.0.3"])
def test_stray_udp_sender_does_not_replace_a_paused_encoder(start_cluster, tmp_path, query):
    frames = read_frames(encode_stream(tmp_path / "source.ts"))[:25]
    port = find_free_port()
    cluster = start_cluster(*ORIGIN_ONLY, "--input", f"udp://127.0.0.1:{port}{query}")
    UdpEncoder(port).send_frames(frames)
    stray_encoder = UdpEncoder(port)
    stray_encoder.sockets[0].bind(("127.0.0.2", 0))
    stray_encoder.send_frames(frames)
    assert get_origin_metric(cluster, "ingest_sender_changes_total") == 1
    assert re.search(r"127\.0\.0\.2:\d+ is rejected.*sources=", read_origin_log(cluster))


def test_rtmp_input_accepts_only_its_sources(pool, start_cluster, tmp_path):
    port = find_free_port()
    cluster = start_cluster(*ORIGIN_ONLY, "--input", f"rtmp://127.0.0.1:{port}?sources=127.0.0.1")
    with socket.create_connection(("127.0.0.1", port), 20, ("127.0.0.2", 0)) as connection:
        assert connection.recv(1) == b""
    assert re.search(r"127\.0\.0\.2:\d+ is rejected", read_origin_log(cluster))
    path = encode_stream(tmp_path / "source.ts")
    pool.start_process("encoder", get_publish_command(path, f"rtmp://127.0.0.1:{port}/live/key"))
    wait_until(lambda: get_origin_metric(cluster, "ingest_bytes_total") > 0, "input")


@pytest.mark.parametrize("url", ["udp://:9000", "udp://239.1.2.3:9000", "rtmp://[::]:1935"])
def test_input_that_is_open_to_all_hosts_is_refused(internet, start_cluster, tmp_path, url):
    with internet.enter():
        config_path = start_cluster(*ORIGIN_ONLY).directory / "origin-0.toml"
        for arguments in [
            ["origin", "--config", config_path, "--check"],
            ["origin", "--config", config_path],
            ["up", "--state-dir", tmp_path / "refused"],
        ]:
            result = run_fogrelay(*arguments, "--input", url, check=False)
            assert result.returncode != 0 and "?sources=PRIMARY,BACKUP" in result.stderr


def test_switch_to_an_encoder_without_video_is_refused(start_cluster, start_encoder, pool) -> None:
    port = find_free_port()
    cluster = start_cluster(*ORIGIN_ONLY, "--input", get_input_url(port))
    operator = Operator(cluster)
    start_encoder(cluster, "127.0.0.2", port)
    url = f"udp://127.0.0.1:{port}?pkt_size=1316&localaddr=127.0.0.3"
    arguments = "ffmpeg -v error -re -f lavfi -i sine -c:a aac -flush_packets 1 -f mpegts".split()
    pool.start_process("audio-encoder", [*arguments, url])
    wait_until(lambda: "is a backup" in read_origin_log(cluster), "the backup")
    result = operator.send_control("switch-encoder", check=False)
    assert result.returncode == 1 and "(no video)" in result.stderr


def test_switch_encoder_returns_once_the_backup_is_the_primary(start_cluster, start_encoder):
    port = find_free_port()
    cluster = start_cluster(*ORIGIN_ONLY, "--input", get_input_url(port))
    operator = Operator(cluster)
    start_encoder(cluster, "127.0.0.2", port)
    start_encoder(cluster, "127.0.0.3", port)
    operator.send_control("switch-encoder")
    assert "primary 127.0.0.3" in operator.run_command("status", check=False).stdout
