#!/usr/bin/env python3
"""Generates small seeded fault scenarios, and runs each one in the simulator.

An even seed gives faults that the supply can absorb, so every promise must hold. An odd seed gives
faults of any severity, such as the loss of all edges, so only timeliness may fail. From
FIRST_WIDE_SEED on, odd seeds also have up to 16 sites, long paths and more loss on players' links.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

Table = dict[str, object]

DURATION_S = 32
FIRST_WIDE_SEED = 10_000
NAT_TYPES = ["open", "open", "cone", "port-restricted", "symmetric"]
ROLES = ["origin", "edge", "scheduler", "fog", "player", "site"]
EVENT_KINDS = [
    *["kill", "pause", "partition"] * 3,
    "power_cut",
    "fog_drop",
    "fog_corrupt",
    "fog_slow",
    "edge_slow",
    "player_loss",
    "player_lie",
    "bitrate_change",
    "leave",
]


def is_severe(seed: int) -> bool:
    return seed % 2 == 1


def draw_number(generator: random.Random, low: float, high: float) -> float:
    return round(generator.uniform(low, high), 3)


def generate_access(generator: random.Random) -> Table:
    low_rtt_ms = generator.choice([5, 10, 30])
    return {
        "access_rtt_ms": [low_rtt_ms, low_rtt_ms + generator.choice([5, 30])],
        "jitter_ms": generator.choice([0, 2, 10]),
        "loss": generator.choice([0, 0.002, 0.01]),
        "loss_burst": generator.choice([1, 3]),
        "nat": generator.choice(NAT_TYPES),
    }


def generate_fog_group(generator: random.Random, bitrate_mbps: float) -> Table:
    return {
        "count": generator.randint(12, 30),
        "uplink_mbps": [bitrate_mbps, bitrate_mbps * generator.choice([1, 2, 4])],
        "declared_ratio": generator.choice([1, 1, 1.3]),
        "queue_ms": generator.choice([30, 100]),
        "mean_uptime_s": generator.choice([0, 200]),
        "viewer_fraction": generator.choice([0, 0.3]),
        **generate_access(generator),
    }


def generate_player_group(generator: random.Random) -> Table:
    return {
        "count": generator.randint(8, 16),
        "join_start_s": generator.randint(0, 3),
        "join_duration_s": generator.choice([1, 5, 15]),
        "join_shape": generator.choice(["uniform", "front-loaded"]),
        "mean_session_s": generator.choice([0, 40]),
        "clock_offset_ms": [-3000, 3000],
        "udp_blocked": generator.random() < 0.1,
        "edge_only": generator.random() < 0.1,
        **generate_access(generator),
    }


def generate_outage(generator: random.Random, kind: str, severe: bool) -> Table:
    """A frozen or isolated player cannot avoid skips, so that fault is severe."""
    role = generator.choice(ROLES if severe or kind == "kill" else ROLES[:4] + ROLES[5:])
    event: Table = {"role": role}
    if role == "origin":
        event["fraction"] = 0.3
    if kind == "kill":
        event["disk"] = generator.choice(["kept", "stale", "empty"])
    if kind == "partition":
        event["from_role"] = generator.choice([*ROLES, "all"])
    return event


def generate_event(generator: random.Random, at_s: float, severe: bool) -> Table:
    kind = generator.choice(EVENT_KINDS)
    parameters: dict[str, Table] = {
        "power_cut": {"include_players": generator.random() < 0.5},
        "fog_drop": {
            "drop": generator.choice([0.03, 0.3, 1]),
            "unit": generator.choice(["chunk", "packet"]),
        },
        "fog_corrupt": {
            "rate": generator.choice([0.01, 0.2, 1]),
            "mode": generator.choice(["flip", "replay"]),
        },
        "fog_slow": {"uplink_ratio": draw_number(generator, 0.2, 0.9)},
        "edge_slow": {"capacity_ratio": draw_number(generator, 0.05 if severe else 0.7, 0.9)},
        "player_loss": {"loss": generator.choice([0.1, 0.5]) if severe else 0.05},
        "bitrate_change": {"bitrate_ratio": draw_number(generator, 0.3, 1.6 if severe else 1)},
    }
    is_outage = kind in ("kill", "pause", "partition")
    return {
        "at_s": at_s,
        "kind": kind,
        "fraction": draw_number(generator, 0.05, 1 if severe else 0.2),
        "spread_s": generator.choice([0, 1]),
        "duration_s": generator.choice([0, 0.3, 2, 8]) if severe else generator.choice([0.3, 2, 4]),
        **(generate_outage(generator, kind, severe) if is_outage else parameters.get(kind, {})),
    }


def widen_scenario(generator: random.Random, edges: Table, player_groups: list[Table]) -> None:
    site_count = generator.choice([2, 4, 8, 16])
    edges["site_count"] = site_count
    edges["total_mbps"] = site_count * generator.choice([15, 50])
    edges["inter_site_rtt_ms"] = [5, generator.choice([30, 120])]
    for group in player_groups:
        low_rtt_ms = generator.choice([5, 30, 150, 400])
        group["access_rtt_ms"] = [low_rtt_ms, low_rtt_ms + generator.choice([5, 100])]
        group["jitter_ms"] = generator.choice([0, 10, 40])
        group["loss"] = generator.choice([0.002, 0.05, 0.3])


def format_table(header: str, table: Table) -> str:
    """JSON's numbers, strings, Booleans and arrays are valid TOML."""
    return header + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


def generate_scenario(seed: int) -> str:
    generator = random.Random(seed)
    severe = is_severe(seed)
    bitrate_mbps = generator.choice([1, 2, 4])
    stream: Table = {
        "bitrate_kbps": bitrate_mbps * 1000,
        "peak_ratio": generator.choice([1, 1.2]),
        "keyframe_interval_s": generator.choice([0.5, 1, 2]),
        "keyframe_ratio": generator.choice([1, 4, 8]),
    }
    edges: Table = {
        "site_count": generator.randint(1 if severe else 3, 4),
        "total_mbps": bitrate_mbps * generator.choice([15, 50] if severe else [100]),
        "site_skew": generator.choice([0, 1]),
        "failure_domains_per_site": generator.choice([4, 20]),
    }
    if severe:
        event_times = [draw_number(generator, 0, 24) for _ in range(generator.randint(1, 5))]
    else:
        event_times = [draw_number(generator, start_s, start_s + 2) for start_s in (4, 13, 22)]
    events = [generate_event(generator, at_s, severe) for at_s in sorted(event_times)]
    # A lone origin that loses its disk cannot keep the durability promise.
    has_origin_fault = any("origin" in (e.get("role"), e.get("from_role")) for e in events)
    loses_disk = any(e.get("role") == "origin" and e.get("disk", "kept") != "kept" for e in events)
    needs_replicas = loses_disk or (has_origin_fault and not severe)
    origins: Table = {"count": 3 if needs_replicas else generator.choice([1, 3])}
    fog_groups = [
        generate_fog_group(generator, bitrate_mbps) for _ in range(generator.randint(1, 2))
    ]
    player_groups = [generate_player_group(generator) for _ in range(generator.randint(1, 2))]
    if severe and seed >= FIRST_WIDE_SEED:
        widen_scenario(generator, edges, player_groups)
    sections = [
        format_table("", {"name": f"random-{seed}", "seed": seed, "duration_s": DURATION_S}),
        format_table("[stream]\n", stream),
        format_table("[origins]\n", origins),
        format_table("[edges]\n", edges),
    ]
    sections += [format_table("[[fog]]\n", group) for group in fog_groups]
    sections += [format_table("[[players]]\n", group) for group in player_groups]
    sections += [format_table("[[events]]\n", event) for event in events]
    return "\n".join(sections)


def find_failure(binary: Path, seed: int) -> str | None:
    """Returns a description of what went wrong in the scenario of `seed`, if anything did."""
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = Path(directory, "scenario.toml")
        report_path = Path(directory, "report.json")
        scenario_path.write_text(generate_scenario(seed))
        options = ["--mode", "sim", "--threads", "1", "--quiet", "--report", str(report_path)]
        command = [str(binary.resolve()), "bench", str(scenario_path), *options]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if not report_path.exists():
            return f"exit status {result.returncode}: {result.stderr.strip()}"
        report = json.loads(report_path.read_text())
    if not report["valid"]:
        return f"invalid: {report['invalid_reason']}"
    violations = {
        promise: count
        for promise, count in report["violations"].items()
        if count and not (promise == "timeliness" and is_severe(seed))
    }
    if violations:
        return f"violations {violations}"
    if not is_severe(seed) and report["players"]["admitted"] == 0:
        return "no player was admitted"
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("build/bin/fogrelay"))
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--print", type=int, metavar="SEED", help="print one scenario and exit")
    arguments = parser.parse_args()
    if arguments.print is not None:
        print(generate_scenario(arguments.print), end="")
        return 0
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    failure_count = 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        failures = executor.map(lambda seed: find_failure(arguments.binary, seed), seeds)
        for seed, failure in zip(seeds, failures, strict=True):
            if failure:
                failure_count += 1
                print(f"seed {seed}: {failure}", flush=True)
    print(f"{failure_count} of {len(seeds)} scenarios failed; --print SEED shows one")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
