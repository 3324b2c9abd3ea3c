"""Measures the CPU time of the portable library on a 4 Mbps stream from 30 fog nodes, while FFmpeg
reads its HLS without decoding. Several builds run side by side.
"""

import argparse
import tempfile
import time
from pathlib import Path

from cluster import Cluster
from local_player import LocalPlayer
from processes import BUILD_DIRECTORY, ProcessPool
from stream_checks import create_test_stream


def read_cpu_seconds(pid):
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure_programs(pool, programs, duration_s):
    cluster = Cluster(pool, pool.directory / "cluster", ["--input", create_test_stream()])
    players = [LocalPlayer(cluster, [program]) for program in programs]
    for index, player in enumerate(players):
        options = f"-v error -i {player.url} -c copy -f null -".split()
        pool.start_process(f"ffmpeg-{index}", ["ffmpeg", *options])
        player.wait_for_fog_delivery()
    for _ in range(3):
        start_seconds = [read_cpu_seconds(player.process.pid) for player in players]
        time.sleep(duration_s)
        for program, player, seconds in zip(programs, players, start_seconds, strict=True):
            share = (read_cpu_seconds(player.process.pid) - seconds) / duration_s
            assert player.get_fog_fraction(-int(duration_s)) >= 0.95
            print(f"{program}: {share:.2%} of a core", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    default_program = BUILD_DIRECTORY / "devices" / "amd64" / "serve_stream"
    parser.add_argument("programs", nargs="*", default=[default_program])
    parser.add_argument("--duration-s", type=float, default=10, help="of each of three samples")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        pool = ProcessPool(Path(directory))
        try:
            measure_programs(pool, arguments.programs, arguments.duration_s)
        finally:
            pool.stop_processes()


if __name__ == "__main__":
    main()
