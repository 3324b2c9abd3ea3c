"""Runs real processes on real video while fog nodes fail and return, and prints a Markdown table.

Usage: /usr/bin/python3 tests/e2e/measure_soak.py --state-dir DIR [--minutes N] [--seed N]

Every few seconds one fog node is killed, stopped or frozen, and returns later. Every minute a short
session joins and leaves. Exits with 1 after a skip, a gap, a decoding error, or if memory or delay
grows between the second fifth of the run and the last.
"""

import argparse
import heapq
import itertools
import os
import random
import signal
import statistics
import sys
import time
from pathlib import Path

from cluster import Cluster, wait_for_playback
from media_streams import FFMPEG, start_http_player
from processes import ProcessPool
from resource_usage import read_memory_mib
from stream_checks import get_percentile

PLAYER_COUNT = 4
STABLE_FOG_COUNT = 5  # Never restarted, so that their memory is comparable over the run.
ROW_COUNT = 10
MEAN_FAULT_INTERVAL_S = 4
OUTAGE_RANGE_S = (2, 30)
SESSION_INTERVAL_S = 60
MAX_MEMORY_GROWTH = 1.1
MAX_DELAY_GROWTH_MS = 50


class Soak:
    def __init__(self, pool, seed):
        self.random = random.Random(seed)
        self.cluster = Cluster(pool, pool.directory / "cluster")
        self.players = [start_http_player(self.cluster) for _ in range(PLAYER_COUNT)]
        wait_for_playback(self.players, 3)
        self.decoders = [
            pool.start_process(
                f"ffmpeg-{name}", [*FFMPEG, "-i", player.url + name, "-f", "null", "-"]
            )
            for player, name in zip(self.players, ["stream.ts", "stream.m3u8"], strict=False)
        ]
        fog_nodes = self.cluster.get_members("fog")
        self.available_fog_nodes = fog_nodes[STABLE_FOG_COUNT:]
        self.pids = {
            role: [member.pid for member in self.cluster.get_members(role)]
            for role in ("origin", "edge", "scheduler")
        }
        self.pids["fog"] = [member.pid for member in fog_nodes[:STABLE_FOG_COUNT]]
        self.pids["play"] = [player.process.pid for player in self.players]
        self.short_sessions = []
        self.reported_counts = [len(player.read_events("play")) for player in self.players]
        self.tasks = []
        self.task_ids = itertools.count()
        self.fault_count = 0

    def schedule_task(self, delay_s, task):
        heapq.heappush(self.tasks, (time.monotonic() + delay_s, next(self.task_ids), task))

    def run_tasks_until(self, end_time):
        while (now := time.monotonic()) < end_time:
            if self.tasks[0][0] <= now:
                heapq.heappop(self.tasks)[2]()
            else:
                time.sleep(0.05)

    def fail_fog_node(self):
        self.schedule_task(self.random.expovariate(1 / MEAN_FAULT_INTERVAL_S), self.fail_fog_node)
        if not self.available_fog_nodes:
            return
        member = self.available_fog_nodes.pop(self.random.randrange(len(self.available_fog_nodes)))
        signal_number = self.random.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
        os.kill(member.pid, signal_number)
        self.fault_count += 1

        def restore_fog_node():
            if signal_number == signal.SIGSTOP:
                os.kill(member.pid, signal.SIGCONT)
            else:
                self.cluster.restart_member(member)
            self.schedule_task(2, lambda: self.available_fog_nodes.append(member))

        self.schedule_task(self.random.uniform(*OUTAGE_RANGE_S), restore_fog_node)

    def start_short_session(self):
        self.short_sessions.append(self.cluster.start_player())
        self.schedule_task(SESSION_INTERVAL_S / 3, self.short_sessions[-1].stop)
        self.schedule_task(SESSION_INTERVAL_S, self.start_short_session)

    def measure_row(self):
        events = []
        for index, player in enumerate(self.players):
            new_events = player.read_events("play")[self.reported_counts[index] :]
            assert new_events, f"playback stopped: {player.read_log()}"
            self.reported_counts[index] += len(new_events)
            events += new_events
        delays = [event["delay_ms"] for event in events]
        fog_size, size = (sum(event[key] for event in events) for key in ("fog_bytes", "size"))
        return {
            "Faults": self.fault_count,
            "Skips": sum(len(p.read_events("skip")) for p in self.players + self.short_sessions),
            "Fog %": 100 * fog_size / size,
            "p50 ms": get_percentile(delays, 0.5),
            "p99 ms": get_percentile(delays, 0.99),
            "Max ms": max(delays),
        } | {f"{role} MiB": max(map(read_memory_mib, pids)) for role, pids in self.pids.items()}

    def find_problems(self, rows):
        if rows[-1]["Skips"]:
            yield f"{rows[-1]['Skips']} skips"
        for player in self.players + self.short_sessions:
            sequences = [event["sequence"] for event in player.read_events("play")]
            if any(after != before + 1 for before, after in itertools.pairwise(sequences)):
                yield f"{player.events_path} has a gap"
        for decoder in self.decoders:
            if decoder.poll() is not None or decoder.log_path.read_text():
                yield f"ffmpeg failed: see {decoder.log_path}"
        for key in rows[0]:
            early, late = (
                statistics.mean(row[key] for row in part) for part in (rows[2:4], rows[-2:])
            )
            if (key.endswith("MiB") and late > early * MAX_MEMORY_GROWTH) or (
                key in ("p50 ms", "p99 ms") and late > early + MAX_DELAY_GROWTH_MS
            ):
                yield f"{key} grew from {early:.1f} to {late:.1f}"


def run_soak(pool, minutes, seed):
    soak = Soak(pool, seed)
    soak.fail_fog_node()
    soak.start_short_session()
    start_time = time.monotonic()
    rows = []
    for index in range(1, ROW_COUNT + 1):
        minute = minutes * index / ROW_COUNT
        soak.run_tasks_until(start_time + 60 * minute)
        rows.append({"Minute": minute} | soak.measure_row())
        if index == 1:
            print("|", " | ".join(rows[0]), "|\n" + "|---" * len(rows[0]) + "|")
        print(
            "|", " | ".join(f"{round(value, 1):g}" for value in rows[-1].values()), "|", flush=True
        )
    return list(soak.find_problems(rows))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--state-dir", type=Path, required=True, help="needs 140 MB per minute")
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    arguments.state_dir.mkdir(parents=True)
    pool = ProcessPool(arguments.state_dir.resolve())
    try:
        problems = run_soak(pool, arguments.minutes, arguments.seed)
    finally:
        pool.stop_processes()
    print("\n".join(problems) or "No skip, gap, decoding error or growth.")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
