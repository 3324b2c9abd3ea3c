"""Servers on hosts with few descriptors, several addresses, slow syncs, or an unresolved name."""

import itertools
import re
import socket
import tomllib

from cluster import wait_for_log, wait_for_playback
from media_streams import (
    FFMPEG,
    H264,
    UdpEncoder,
    encode_stream,
    read_frames,
    remove_repeated_headers,
)
from namespaces import SERVER_IPV4
from operator_commands import find_free_port
from processes import run_command, wait_until
from test_address_families import restart_member, use_hosts_file
from test_home_networks import get_metrics

# An fsync of a track's state files, or of the list of streams, waits until RELEASE_PATH exists.
BLOCKING_SYNC_SOURCE = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, 4000) > 0 &&
      (strstr(path, "codec_headers_") || strstr(path, "input_program_") ||
       strstr(path, "default-stream"))) {
    while (access(RELEASE_PATH, F_OK) != 0) usleep(10000);
  }
  return syscall(SYS_fsync, descriptor);
}
"""


def test_edge_starts_while_the_name_of_one_origin_has_no_address(internet, start_servers, tmp_path):
    cluster = start_servers("--site-count", 1, "--origin-count", 3)
    (edge,) = cluster.get_members("edge")
    config_path = cluster.directory / f"{edge.name}.toml"
    indices = itertools.count()
    text = config_path.read_text()
    (line,) = re.findall(r"^origins = .*$", text, re.MULTILINE)
    named_line = re.sub(SERVER_IPV4, lambda _: f"origin{next(indices)}.test", line)
    config_path.write_text(text.replace(line, named_line))
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text(f"{SERVER_IPV4} origin0.test origin1.test\n")
    cluster.prefix = use_hosts_file(internet, hosts_path).prefix

    process = restart_member(cluster, edge)
    wait_for_log(process, "cannot resolve origin2.test")
    wait_for_playback([cluster.start_player()], 1)

    with hosts_path.open("a") as hosts_file:
        hosts_file.write(f"{SERVER_IPV4} origin2.test\n")
    wait_for_log(process, "the origins are now")
    third_origin = cluster.get_members("origin")[2]
    wait_until(lambda: get_metrics(internet, third_origin)["origin_edges"] == 1, "the edge's poll")


def test_srt_listener_answers_from_an_address_that_is_added_later(
    internet, start_cluster, stream_path
):
    cluster = start_cluster(
        *("--site-count", 1, "--fog-count", 0, "--input", "srt://[::]:9000"), prefix=internet.prefix
    )
    home = internet.add_home()
    internet.run_script("ip address add 198.51.100.2 dev lo")
    wait_until(lambda: "198.51.100.2:9000" in internet.run_script("ss -uln"), "a further socket")
    passphrase = (cluster.directory / "keys/input_passphrase").read_text().strip()
    url = f"srt://198.51.100.2:9000?passphrase={passphrase}&connect_timeout=30000"
    command = [*FFMPEG, "-re", "-i", stream_path, "-c", "copy", "-f", "mpegts", url]
    cluster.pool.start_process("encoder", [*home.prefix, *command])
    (origin,) = cluster.get_members("origin")
    wait_until(lambda: get_metrics(internet, origin)["origin_input_bytes_total"] > 0, "input")


def test_tcp_connections_leave_descriptors_for_the_admin_port(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    (edge,) = cluster.get_members("edge")
    cluster.prefix = ["prlimit", "--nofile=128:128"]
    process = restart_member(cluster, edge)
    wait_for_log(process, "the limit of 128 open files allows 64 of 4096 TCP connections")
    wait_for_log(process, "] ready")
    site = tomllib.loads((cluster.directory / "cluster.toml").read_text())["sites"][0]
    host, _, port = site["edge"].rpartition(":")
    connections = [
        socket.create_connection((host, int(port)), source_address=(f"127.0.1.{index}", 0))
        for index in range(1, 200)
    ]
    assert edge.get_metrics()["ready"] == 1
    assert "Too many open files" not in process.log_path.read_text()
    for connection in connections:
        connection.close()


def test_stream_plays_while_the_sync_of_a_state_file_blocks(start_cluster, tmp_path):
    library_path, release_path = tmp_path / "blocking_sync.so", tmp_path / "release"
    options = ["-shared", "-fPIC", f'-DRELEASE_PATH="{release_path}"', "-xc", "-"]
    run_command("cc", *options, "-o", library_path, input=BLOCKING_SYNC_SOURCE)
    source_path = encode_stream(tmp_path / "source.ts", kbps=300, options="-t 60")
    port = find_free_port()
    arguments = ["--site-count", 1, "--fog-count", 0, "--input", f"udp://127.0.0.1:{port}"]
    cluster = start_cluster(*arguments, prefix=["env", f"LD_PRELOAD={library_path}"])
    headers_path = cluster.directory / "data/origin-0/codec_headers_0.json"
    encoder = UdpEncoder(port)
    encoder.start_sending(remove_repeated_headers(read_frames(source_path), H264))
    try:
        wait_until(lambda: list(headers_path.parent.glob("*codec_headers_*")), "a started write")
        wait_for_playback([cluster.start_player()], 1)
        assert not headers_path.exists()
    finally:
        release_path.touch()
        encoder.stop_sending()
    wait_until(headers_path.exists, "the stored headers")
