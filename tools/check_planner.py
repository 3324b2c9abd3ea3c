#!/usr/bin/env python3
"""Compares `fogrelay plan` with the simulator on seeded random supplies.

The simulator's reports are kept in the output directory, so a second run with a changed planner
simulates nothing. Delete the directory after a change to the roles.
"""

import argparse
import json
import os
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from mixed_schedules import Table
from random_scenarios import format_scenario

REPOSITORY = Path(__file__).resolve().parent.parent
NAT_TYPES = ["cone", "port-restricted", "symmetric"]
LADDER_RATIOS = [0.6, 0.3, 0.125]
CUT_TIME_S = 50  # 20 s after the last join, so that the raises have ended.
MAX_ERROR = 0.05
MIN_ACCURATE_SHARE = 0.95


def draw_nat_shares(generator: random.Random, has_nats: bool) -> dict[str, float]:
    if not has_nats:
        return {"open": 1}
    weights = [generator.uniform(0.15, 0.6), generator.uniform(0.2, 0.6), generator.uniform(0, 0.3)]
    return {nat: weight / sum(weights) for nat, weight in zip(NAT_TYPES, weights, strict=True)}


def draw_players(generator: random.Random, viewer_count: int, has_nats: bool) -> list[Table]:
    browser_share = generator.choice([0, 0, 1 / 3, 2 / 3, 1])
    edge_only_share = generator.choice([0, 0, generator.uniform(0.01, 0.08)])
    tcp_share = generator.choice([0, 0, generator.uniform(0.005, 0.03)])
    groups: list[tuple[float, Table]] = [
        (edge_only_share, {"edge_only": True}),
        (tcp_share, {"udp_blocked": True}),
    ]
    for nat, nat_share in draw_nat_shares(generator, has_nats).items():
        for client, client_share in (("native", 1 - browser_share), ("browser", browser_share)):
            share = (1 - edge_only_share - tcp_share) * nat_share * client_share
            groups.append((share, {"nat": nat, "client": client}))
    common: Table = {
        "join_start_s": 0,
        "join_duration_s": 30,
        "join_shape": generator.choice(["uniform", "front-loaded"]),
        "mean_session_s": generator.choice([0, 0, 0, 900, 1800]),
        "loss": generator.choice([0.002, 0.002, 0.01]),
    }
    return [
        {"count": count, **keys, **common}
        for share, keys in groups
        if (count := round(share * viewer_count))
    ]


def draw_supply(seed: int) -> Table:
    """Returns a scenario whose audience does not fit at the highest rendition."""
    generator = random.Random(seed)
    bitrate_kbps = generator.choice([1000, 1500, 2000])
    fog_count = generator.randint(60, 220)
    uplink_mbps = generator.uniform(3, 8) * bitrate_kbps / 1000
    uplink_spread = generator.choice([0, 0.4, 0.7])
    edge_mbps = fog_count * uplink_mbps * generator.uniform(0.06, 0.25)
    has_nats = generator.random() < 0.6
    has_ladder = generator.random() < 0.5
    stream_count = (fog_count * uplink_mbps + edge_mbps) * 1000 / bitrate_kbps
    viewer_count = round(stream_count * generator.uniform(1, 1.9 if has_ladder else 1.3))
    stream: Table = {"bitrate_kbps": bitrate_kbps}
    if generator.random() < 0.5:
        stream |= {"peak_ratio": 1.25, "keyframe_ratio": 4}
    if has_ladder:
        ratios = LADDER_RATIOS[: generator.randint(1, len(LADDER_RATIOS))]
        stream["lower_renditions_kbps"] = [round(bitrate_kbps * ratio) for ratio in ratios]
        stream["expected_viewers"] = round(viewer_count * generator.choice([0, 0.5, 1, 1, 1, 2]))
    return {
        "name": f"supply-{seed}",
        "seed": seed,
        "duration_s": CUT_TIME_S + 6,
        "stream": stream,
        "origins": {},
        "edges": {"site_count": generator.randint(1, 6), "total_mbps": round(edge_mbps, 1)},
        "fog": [
            {
                "count": count,
                "nat": nat,
                "uplink_mbps": [
                    round(uplink_mbps * (1 + sign * uplink_spread), 2) for sign in (-1, 1)
                ],
            }
            for nat, share in draw_nat_shares(generator, has_nats).items()
            if (count := round(share * fog_count))
        ],
        "players": draw_players(generator, viewer_count, has_nats),
        "events": [{"at_s": CUT_TIME_S, "kind": "power_cut", "fraction": 0.05, "spread_s": 2}],
    }


@dataclass(frozen=True)
class Comparison:
    """Both lists have the viewers at each rendition. The simulated one is from before the cut."""

    seed: int
    rates_kbps: list[float]
    planned_counts: list[int]
    simulated_counts: list[int]
    carried_count: int

    def get_viewer_error(self) -> float:
        return sum(self.planned_counts) / max(1, self.carried_count) - 1

    def get_rate_error(self) -> float:
        """Returns the error of the sum of all viewers' bitrates."""
        planned_kbps, simulated_kbps = (
            sum(count * rate for count, rate in zip(counts, self.rates_kbps, strict=True))
            for counts in (self.planned_counts, self.simulated_counts)
        )
        return planned_kbps / max(1, simulated_kbps) - 1


def compare_supply(binary: Path, output_directory: Path, seed: int) -> Comparison:
    scenario_path = output_directory / f"{seed}.toml"
    report_path = scenario_path.with_suffix(".json")
    scenario_path.write_text(format_scenario(draw_supply(seed)))
    if not report_path.exists():
        command: list[str | Path] = [binary, "bench", scenario_path, "--mode=sim", "--threads=1"]
        command += ["--report", report_path, "--metrics", scenario_path.with_suffix(".jsonl")]
        # A run that breaks a promise exits with 1, and still has a report.
        subprocess.run([*command, "--quiet"], check=False, stdout=subprocess.DEVNULL)
    report = json.loads(report_path.read_text())
    plan = json.loads(subprocess.check_output([binary, "plan", scenario_path, "--json"]))
    row = report["timeline"][CUT_TIME_S - 1]
    return Comparison(
        seed=seed,
        rates_kbps=plan["renditions_kbps"],
        planned_counts=plan["carried_by_rendition"],
        simulated_counts=row.get("carried_by_rendition", [row["carried"]]),
        carried_count=report["players"]["carried"],
    )


def format_summary(name: str, errors: list[float]) -> str:
    counts = [
        f"{sum(abs(error) <= limit for error in errors)} within {limit:.0%}"
        for limit in (0.03, MAX_ERROR, 0.1)
    ]
    return (
        f"{name}: of {len(errors)}, {', '.join(counts)}; {min(errors):+.1%} to {max(errors):+.1%}"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--output", type=Path, default=REPOSITORY / "build" / "supplies")
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "build" / "bin" / "fogrelay")
    arguments = parser.parse_args()

    arguments.output.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    comparisons = []
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for row in executor.map(partial(compare_supply, arguments.binary, arguments.output), seeds):
            comparisons.append(row)
            print(
                f"seed {row.seed}: viewers {row.get_viewer_error():+.1%}, "
                f"total bitrate {row.get_rate_error():+.1%}, planned {row.planned_counts}, "
                f"simulated {row.simulated_counts}, carried {row.carried_count}",
                flush=True,
            )
    errors = [row.get_viewer_error() for row in comparisons]
    print(format_summary("Viewers", errors))
    print(format_summary("Total bitrate", [row.get_rate_error() for row in comparisons]))
    accurate_count = sum(abs(error) <= MAX_ERROR for error in errors)
    return 0 if accurate_count >= MIN_ACCURATE_SHARE * len(errors) else 1


if __name__ == "__main__":
    sys.exit(main())
