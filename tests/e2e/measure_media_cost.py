"""Measures the CPU time and memory of ingest and of `fogrelay play`.

Usage: /usr/bin/python3 tests/e2e/measure_media_cost.py [--mbps N]...

Each protocol feeds a cluster of its own. The UDP cluster has one player for each kind of output.
"""

import argparse
import contextlib
import http.client
import itertools
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path

from cluster import Cluster
from media_streams import (
    FFMPEG,
    SMALL_CLUSTER,
    encode_stream,
    open_url,
    start_http_player,
)
from operator_commands import find_free_port
from processes import ProcessPool
from resource_usage import read_cpu_seconds, read_memory_mib

WARM_UP_S = 25  # Fills the HLS history.
DURATION_S = 15


def read_ts(url, sizes):
    response = open_url(url + "stream.ts")
    while block := response.read1(1 << 20):
        sizes.append(len(block))


def read_hls(url, sizes):
    """Fetches the playlist and one part in turn, as a low-latency client does."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)
    for part_index in itertools.count():
        for path in ("/stream.m3u8", f"/hls/part/{part_index}.m4s"):
            connection.request("GET", path)
            sizes.append(len(connection.getresponse().read()))


def run_reader(read_output, url, sizes):
    with contextlib.suppress(OSError, http.client.HTTPException):  # The player is stopped.
        read_output(url, sizes)


def start_broadcast(pool, protocol, path, mbps):
    port = find_free_port()
    url = f"{protocol}://127.0.0.1:{port}"
    arguments = [*SMALL_CLUSTER, "--input", url, "--mean-rate-kbps", 1000 * mbps]
    cluster = Cluster(pool, pool.directory / protocol, arguments)
    output = ["flv", url + "/a/b"] if protocol == "rtmp" else ["mpegts", url + "?pkt_size=1316"]
    command = [*FFMPEG, "-re", "-stream_loop", "-1", "-i", path, "-c", "copy", "-f", *output]
    pool.start_process(f"{protocol}-encoder", command)
    return cluster


def measure_rate(pool, mbps):
    path = encode_stream(pool.directory / "input.ts", kbps=1000 * mbps, options="-t 70 -g 25")
    clusters = {name: start_broadcast(pool, name, path, mbps) for name in ("rtmp", "srt", "udp")}
    pids = {f"origin, {name}": item.get_members("origin")[0].pid for name, item in clusters.items()}
    pids["play, file"] = clusters["udp"].start_player().process.pid
    received_sizes = {}
    for read_output, format_name in ((read_ts, "MPEG-TS"), (read_hls, "HLS")):
        for reader_count in (1, 50):
            name = f"play, {reader_count} x {format_name}"
            player = start_http_player(clusters["udp"])
            pids[name] = player.process.pid
            arguments = [read_output, player.url, received_sizes.setdefault(name, [])]
            for _ in range(reader_count):
                threading.Thread(target=run_reader, args=arguments, daemon=True).start()
    time.sleep(WARM_UP_S)
    start_cpu_seconds = {name: read_cpu_seconds(pid) for name, pid in pids.items()}
    for sizes in received_sizes.values():
        sizes.clear()
    time.sleep(DURATION_S)
    for name, pid in pids.items():
        cpu_percent = 100 * (read_cpu_seconds(pid) - start_cpu_seconds[name]) / DURATION_S
        read_mbps = 8e-6 * sum(received_sizes.get(name, [])) / DURATION_S
        print(
            f"{mbps} Mbps, {name}: {cpu_percent:.1f}% of a core, {read_memory_mib(pid):.0f} MiB, "
            f"{read_mbps:.0f} Mbps to readers"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mbps", type=int, action="append")
    for mbps in parser.parse_args().mbps or [1, 4, 20]:
        with tempfile.TemporaryDirectory() as directory:
            pool = ProcessPool(Path(directory))
            try:
                measure_rate(pool, mbps)
            finally:
                pool.stop_processes()


if __name__ == "__main__":
    main()
