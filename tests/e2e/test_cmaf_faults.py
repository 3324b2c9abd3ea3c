"""Real packagers restart and lose segments, and origins fail. Each completed response of a gateway
and each file of `fogrelay fetch` must equal the source, and no confirmed upload may be lost.

For a longer run with another order of faults, run this file as a program. It takes --help.
"""

import argparse
import http.client
import itertools
import random
import re
import signal
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest
from cluster import Cluster
from cmaf_fault_sources import PACKAGERS, NginxSource, PushSource, is_manifest
from cmaf_sources import Gateway
from operator_commands import Operator
from processes import ProcessPool, run_fogrelay
from strict_limits import check_strict_limit
from test_cmaf import SMALL_CLUSTER
from test_origin_failover import wait_for_leader

SOURCE_TYPES = {"pull": NginxSource, "push": PushSource}
VIEWER_COUNT = 4


@dataclass
class Response:
    path: str
    request_time: float
    end_time: float
    body: bytes


class FaultRun:
    """Three origins, and a gateway without a CDN, whose clients request recent and stale names."""

    def __init__(self, pool, packager, transport, seed):
        self.random = random.Random(seed)
        self.source = SOURCE_TYPES[transport](pool, packager)
        self.responses = []
        self.fetch_directories = []
        self.is_stopped = threading.Event()
        if transport == "pull":
            self.source.start_run()
            self.source.wait_for_segments(2)
        arguments = ["--input", self.source.input_url, "--mean-rate-kbps", 1200]
        arguments += ["--origin-count", 3, *SMALL_CLUSTER]
        self.cluster = Cluster(pool, pool.directory / "cluster", arguments)
        wait_for_leader(self.cluster.get_members("origin"))
        if transport == "push":
            self.source.start_run()
        self.gateway = Gateway(self.cluster)
        self.first_number = 1 if transport == "push" else self.source.get_latest_number() + 2
        self.last_number = None  # Of the last run. `fetch` must have the segments up to it.

    def request_objects(self, seed):
        generator = random.Random(seed)
        while not self.is_stopped.wait(0.03):
            latest = self.source.get_latest_number()
            name = generator.choice(
                [f"{latest + generator.randint(-3, 1)}.m4s"] * 4
                + [f"{generator.randint(1, latest + 15)}.m4s", "init.mp4"]
            )
            path = generator.choice(self.source.track_prefixes) + name
            path = self.source.manifest_path if generator.random() < 0.1 else path
            request_time = time.monotonic()
            try:
                with self.gateway.open_path(path) as response:
                    body = response.read()
            except (http.client.IncompleteRead, ConnectionError):
                continue  # The gateway may abort a response.
            if response.status == 200:
                self.responses.append(Response(path, request_time, time.monotonic(), body))

    def lose_segment(self):
        prefix = self.random.choice(self.source.track_prefixes)
        self.source.lose_segment(f"{prefix}{self.source.get_latest_number() + 3}.m4s")
        self.source.wait_for_segments(4)

    def restart_packager(self):
        self.source.kill_run()
        time.sleep(self.random.uniform(0.2, 3))
        self.source.start_run(changes_initialization=self.random.random() < 0.6)
        self.source.wait_for_segments(3)

    def restart_leader(self):
        leader = wait_for_leader(self.cluster.get_members("origin"))
        self.cluster.kill_member(leader, self.random.choice([signal.SIGKILL, signal.SIGTERM]))
        self.cluster.restart_member(leader)
        Operator(self.cluster).wait_until_ready(leader)

    def fetch_objects(self):
        directory = self.cluster.directory / f"fetch-{len(self.fetch_directories)}"
        config_path = self.cluster.directory / "origin-0.toml"
        run_fogrelay("fetch", "--config", config_path, "--output", directory)
        self.fetch_directories.append(directory)

    def inject_faults(self, duration_s):
        """Each round has each fault once. `fetch` runs often enough to see the whole stream."""
        faults = [self.lose_segment, self.restart_packager, self.restart_leader]
        end_time = time.monotonic() + duration_s
        self.source.wait_for_segments(2)
        with ThreadPoolExecutor(VIEWER_COUNT) as executor:
            seeds = [self.random.random() for _ in range(VIEWER_COUNT)]
            viewers = executor.map(self.request_objects, seeds)
            try:
                while not self.fetch_directories or time.monotonic() < end_time:
                    for fault in self.random.sample(faults, len(faults)):
                        time.sleep(self.random.uniform(0, 2))
                        print(time.strftime("%T"), fault.__name__, flush=True)
                        fault()
                        self.fetch_objects()
                self.last_number = self.source.get_latest_number()
                self.source.wait_for_segments(3)
            finally:
                self.is_stopped.set()
            list(viewers)
        self.fetch_objects()
        self.source.kill_run()

    def find_runs(self, path, content):
        """The indices of the runs that have written `content` under `path`."""
        if is_manifest(path):
            return {run.index for run in self.source.runs if content in self.source.manifests}
        return {run.index for run in self.source.runs if run.objects.get(path) == content}

    def check_responses(self):
        """Once a response has shown a run, no later request may get an earlier one."""
        shown_runs = []  # Pairs of a time and an index.
        for response in sorted(self.responses, key=lambda response: response.end_time):
            indices = self.find_runs(response.path, response.body)
            assert indices, f"{response.path}: no run has these {len(response.body)} bytes"
            min_index = max(
                (index for end_time, index in shown_runs if end_time < response.request_time),
                default=0,
            )
            assert max(indices) >= min_index, f"{response.path}: run {indices} after {min_index}"
            if not shown_runs or min(indices) > shown_runs[-1][1]:
                shown_runs.append((response.end_time, min(indices)))
        assert shown_runs[-1][1] == self.source.runs[-1].index

    def check_directory(self, directory):
        """All its files must be of one run. Returns that run's index with each complete path."""
        indices, paths = {run.index for run in self.source.runs}, set()
        for file_path in directory.rglob("*"):
            path = f"/{file_path.relative_to(directory)}"
            if file_path.is_dir() or path.startswith("/before-restart"):
                continue
            content = file_path.read_bytes()
            if match := re.fullmatch(r"/unnamed-\w+(?:#.*)?|(.*)#(\d+)-\d+", path):
                indices &= {
                    run.index
                    for run in self.source.runs
                    for name, expected in run.objects.items()
                    if (
                        name == match[1] and expected.startswith(content, int(match[2]))
                        if match[1]
                        else content in expected
                    )
                }
            else:
                indices &= self.find_runs(path, content)
                paths.add(path)
            assert indices, f"{file_path} is wrong, or is of another run than the other files"
        return set(itertools.product(indices, paths))

    def list_required_segments(self):
        """A killed packager has not listed its last segment, nor followed it with another one."""
        for run in self.source.runs:
            for prefix in self.source.track_prefixes:
                first_number = self.first_number if run.index == 0 else 1
                for number in itertools.count(first_number):
                    path = f"{prefix}{number}.m4s"
                    is_last = run is self.source.runs[-1] and number > self.last_number
                    if is_last or f"{prefix}{number + 1}.m4s" not in run.objects:
                        break
                    is_pulled = run.confirmed_paths is None
                    if path not in run.lost_paths and (is_pulled or path in run.confirmed_paths):
                        yield run.index, path

    def check_record(self):
        """Returns the segments that no output of `fetch` has."""
        self.check_responses()
        stored = set()
        for directory in self.fetch_directories:
            for run_directory in [directory, *directory.glob("before-restart-*")]:
                stored |= self.check_directory(run_directory)
        required = set(self.list_required_segments())
        print(f"{len(self.responses)} responses and {len(required)} segments of", end=" ")
        print(f"{len(self.source.runs)} runs; {len(required - stored)} are not stored")
        return sorted(required - stored)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("packager", "transport", "seed"),
    [
        ("ffmpeg-chunks", "pull", 1),
        ("shaka-chunks", "pull", 2),
        ("ffmpeg-hls", "push", 3),
        ("shaka-chunks", "push", 4),
    ],
)
def test_viewers_and_fetch_get_the_bytes_of_the_source(pool, packager, transport, seed):
    run = FaultRun(pool, packager, transport, seed)
    with run.source:
        run.inject_faults(duration_s=0)
        run.source.shutdown()
    missing_segments = run.check_record()
    if transport == "push":
        assert missing_segments == []
    else:  # An origin that the host stalls continues a pulled source at its live edge.
        check_strict_limit(missing_segments == [], f"`fetch` lacks {missing_segments}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("packager", choices=PACKAGERS)
    parser.add_argument("transport", choices=SOURCE_TYPES)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--duration-s", type=float, default=600)
    parser.add_argument("--directory", type=Path, help="keeps the logs and files there")
    arguments = parser.parse_args()
    print("seed", arguments.seed)
    with tempfile.TemporaryDirectory() as temporary_directory:
        pool = ProcessPool(arguments.directory or Path(temporary_directory))
        pool.directory.mkdir(parents=True, exist_ok=True)
        try:
            run = FaultRun(pool, arguments.packager, arguments.transport, arguments.seed)
            run.inject_faults(arguments.duration_s)
        finally:
            pool.stop_processes()
        missing_segments = run.check_record()
    assert missing_segments == [], f"`fetch` lacks {missing_segments}"


if __name__ == "__main__":
    main()
