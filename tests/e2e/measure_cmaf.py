"""Measures the delay from the packager's upload to the gateway's client, and the IP bytes that
reach the player for each byte of the segments. Run it as root, under `unshare --net`.
"""

import re
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster
from cmaf_sources import PART_COUNT, Gateway, Source, list_part_ends
from processes import ProcessPool, run_command
from stream_checks import get_percentile


def count_published_bytes(source, is_dash, end_time):
    """The segments' bytes that an origin could pull by `end_time`. HLS publishes whole parts."""
    size = 0
    for path, uploads in list(source.upload_times.items()):
        if not path.endswith(".m4s"):
            continue
        offset = max((end for end, upload_time in uploads if upload_time < end_time), default=0)
        ends = [offset] if is_dash else list_part_ends(source.objects[path], path.split("/")[2])
        size += max((end for end in ends if end <= offset), default=0)
    return size


def measure_stream(pool, manifest):
    source = Source(pool)
    source.start_shaka_packager(rates_kbps=[3800])
    arguments = ["--input", f"{source.url}/hls/{manifest}", "--site-count", 1, "--fog-count", 0]
    gateway = Gateway(Cluster(pool, pool.directory / "cluster", arguments))
    port = re.search(rf":(\d+) .*pid={gateway.process.pid},", run_command("ss", "-uanp").stdout)[1]
    first = source.get_latest_number("/hls/video0/{}.m4s") + 2
    is_dash = manifest.endswith(".mpd")
    source.wait_for_object(f"/hls/video0/{first - 1}.m4s")
    if not is_dash:  # The segment's last part, 2% of the run's bytes, may still be on its way.
        gateway.read_object(f"/hls/video0/{first - 1}.{PART_COUNT - 1}.m4s")
    chain = f"chain input {{ type filter hook input priority 0; udp dport {port} counter; }}"
    run_command("nft", f"table inet cmaf {{ {chain}; }}")
    start_time, delays = time.time(), []
    for path in map("/hls/video0/{}.m4s".format, range(first, first + 8)):
        index = offset = 0
        parts = [path.replace(".m4s", f".{part}.m4s") for part in range(PART_COUNT)]
        for part_index, name in enumerate([path] if is_dash else parts):
            if name != path:
                query = f"_HLS_msn={Path(path).stem}&_HLS_part={part_index}"
                gateway.read_object(f"/hls/video0/live.m3u8?{query}")
            response = gateway.open_path(name)
            while data := response.read1():
                offset += len(data)
                uploads = source.upload_times[path]
                while index < len(uploads) and uploads[index][0] <= offset:
                    delays.append(time.time() - uploads[index][1])
                    index += 1
    source.processes[0].kill()  # So that both counts end at the same byte.
    time.sleep(0.3)
    wire_size = int(re.search(r"bytes (\d+)", run_command("nft", "list ruleset").stdout)[1])
    media_size = count_published_bytes(source, is_dash, time.time())
    media_size -= count_published_bytes(source, is_dash, start_time)
    print(
        f"{manifest}: {media_size / 125 / (time.time() - start_time):.0f} kbit/s,",
        f"overhead {wire_size / media_size - 1:.1%}, delay of a frame",
        f"p50 {get_percentile(delays, 0.5):.2f} s, p99 {get_percentile(delays, 0.99):.2f} s",
    )


if __name__ == "__main__":
    # With segmentation offload, nftables would count one header for many datagrams.
    run_command("ip", "link", "set", "lo", "up", "gso_max_segs", 1)
    with tempfile.TemporaryDirectory() as directory:
        process_pool = ProcessPool(Path(directory))
        try:
            measure_stream(process_pool, sys.argv[1])
        finally:
            process_pool.stop_processes()
