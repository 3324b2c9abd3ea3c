"""Upgrades a playing cluster from an earlier release to this build, and rolls it back.

Usage: /usr/bin/python3 tests/e2e/measure_upgrade.py EARLIER_FOGRELAY [OPTIONS OF `fogrelay up`]
Native players, a browser and boxes of both versions take part. It prints what each group of
viewers gets in each phase.
"""

import operator
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

from browser import start_browser
from cluster import Cluster, Player, wait_for_log
from operator_commands import Operator, find_free_address
from processes import FOGRELAY, ProcessPool, is_running, run_command, wait_until

PROGRAMS = {"old": Path(sys.argv[1]).resolve(), "new": FOGRELAY}
PLAYER_COUNT = 4  # Of each version.
BOX_COUNT = 12  # Of each version.
STEADY_DURATION_S = 12


def start_player(cluster, program):
    name = f"player-{next(cluster.node_ids)}"
    token = cluster.issue_token("viewer", "--subject", name)
    events_path = cluster.directory / f"{name}.jsonl"
    command = [program, "play", "--config", cluster.write_config(name, {"token": token})]
    command += ["--output", os.devnull, "--events", events_path]
    return Player(cluster.pool.start_process(name, command), None, events_path)


def open_page(cluster, version, browser):
    address = find_free_address()
    arguments = ["--cluster-file", cluster.directory / "cluster.toml", "--listen", address]
    server = cluster.pool.start_process(f"web-{version}", [PROGRAMS[version], "web", *arguments])
    wait_for_log(server, address)
    browser.get(f"http://{address}/#token={cluster.issue_token('viewer', '--subject', version)}")


def restart_member(cluster, member, program):
    os.kill(member.pid, signal.SIGTERM)
    wait_until(lambda: not is_running(member.pid), f"the end of {member.name}")
    member.argv[0] = program
    cluster.restart_member(member)


def restart_origins(cluster, program):
    origins = cluster.get_members("origin")
    for origin in sorted(origins, key=lambda member: member.get_metrics()["origin_active"]):
        restart_member(cluster, origin, program)
        Operator(cluster).wait_until_ready(origin)
        time.sleep(2)


def restart_sites(cluster, program):
    drain = [program, "drain", "--config", cluster.directory / "operator.toml", "--site"]
    sites = zip(cluster.get_members("edge"), cluster.get_members("scheduler"), strict=True)
    for site_id, servers in enumerate(sites):
        run_command(*drain, site_id)
        for server in servers:
            restart_member(cluster, server, program)
        time.sleep(1)
        run_command(*drain, site_id, "--cancel")


def restart_boxes(cluster, program):
    for box in cluster.get_members("fog"):
        restart_member(cluster, box, program)
        time.sleep(1)


def read_counters(players, browsers):
    """Returns the played chunks, skips with gap notices, fog bytes and edge bytes of each group."""
    counters = {}
    for version, group in players.items():
        plays, skips, gaps = (
            [event for player in group for event in player.read_events(kind)]
            for kind in ("play", "skip", "gap")
        )
        fog_size = sum(event["fog_bytes"] for event in plays)
        edge_size = sum(event["size"] for event in plays) - fog_size
        counters[f"{version} players"] = [len(plays), len(skips + gaps), fog_size, edge_size]
        page = browsers[version].execute_script("return window.fogrelayPlayer.getStatistics()")
        keys = ["playedCount", "skippedCount", "fogBytes", "edgeBytes"]
        counters[f"{version} page"] = [page[key] for key in keys]
    return counters


def measure_phases(cluster, browsers):
    cluster.start_fog_nodes(BOX_COUNT)
    players = {
        version: [start_player(cluster, program) for _ in range(PLAYER_COUNT)]
        for version, program in PROGRAMS.items()
    }
    for version, browser in browsers.items():
        open_page(cluster, version, browser)
    time.sleep(5)

    def add_players(cluster, _):
        for version, program in PROGRAMS.items():
            players[version].append(start_player(cluster, program))
        time.sleep(STEADY_DURATION_S)
        assert all(group[-1].get_played_size() for group in players.values()), "a join has failed"

    upgrade_steps = (restart_origins, restart_sites, add_players, restart_boxes)
    phases = [(add_players, "old"), *((step, "new") for step in upgrade_steps)]
    phases += [(step, "old") for step in (restart_sites, restart_origins, add_players)]
    for run_step, version in phases:
        start_time, before = time.monotonic(), read_counters(players, browsers)
        run_step(cluster, PROGRAMS[version])
        time.sleep(3)  # A skip is logged at the playout deadline.
        print(f"{run_step.__name__}, {version}: {time.monotonic() - start_time:.0f} s")
        for group, counters in read_counters(players, browsers).items():
            played, skipped, fog, edge = map(operator.sub, counters, before[group])
            print(
                f"  {group:<12} {played:6.0f} played {skipped:4.0f} skipped"
                f" {fog / max(fog + edge, 1):5.0%} from boxes",
                flush=True,
            )
        print("  problems:", [item["title"] for item in Operator(cluster).get_status()["problems"]])


with tempfile.TemporaryDirectory() as directory, start_browser() as old, start_browser() as new:
    pool = ProcessPool(Path(directory))
    try:
        options = ["--origin-count", 3, "--site-count", 3, "--fog-count", BOX_COUNT, *sys.argv[2:]]
        old_cluster = Cluster(pool, Path(directory) / "cluster", options, program=PROGRAMS["old"])
        measure_phases(old_cluster, {"old": old, "new": new})
    finally:
        pool.stop_processes()
