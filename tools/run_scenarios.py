#!/usr/bin/env python3
"""Runs the scenarios behind docs/results.md, and prints their reports as a Markdown table.

A case is a scenario name, optionally followed by settings and options:
final,max_extra_stripes=0,--scale=0.5.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
TARGET_CASES = [
    "final",
    "final-provisioned",
    "fog-rich",
    "all-droppers",
    "beyond-reserve",
    "server-faults",
    "oversold",
    "real-homes",
]
COLUMNS = [
    "Case",
    "Seed",
    "Carried",
    "Bound",
    "Played share",
    "On time",
    "Skip-free",
    "p99 / worst window, ms",
    "Answer / wait / first play p99, ms",
    "Edge share",
    "Cross-site",
    "Broken promises",
]


def run_case(arguments: argparse.Namespace, case: str, seed: int) -> None:
    name, *settings = case.split(",")
    report_path = arguments.output / f"{case.replace('/', '-')}.{arguments.mode}.{seed}.json"
    command = [arguments.binary, "bench", REPOSITORY / "scenarios" / f"{name}.toml"]
    command += ["--mode", arguments.mode, "--seed", str(seed), "--report", report_path]
    command += [item if item.startswith("--") else f"--set={item}" for item in settings]
    # A broken promise is a result: the table names it.
    subprocess.run(command, check=False, stdout=sys.stderr)


def format_row(case: str, report: dict[str, Any]) -> list[str]:
    def join_times(table: str, *keys: str) -> str:
        values = [report[table][key] for key in keys]
        return " / ".join("∞" if value is None else f"{value:,}" for value in values)

    broken_promises = [name for name, count in report["violations"].items() if count]
    return [
        case,
        str(report["seed"]),
        f"{report['players']['carried']:,}",
        f"{report['bound_viewers']:,}",
        f"{report['played_share']:.1%}",
        f"{report['on_time_fraction']:.4%}",
        f"{report['skip_free_fraction']:.2%}",
        join_times("delay_ms", "p99", "worst_window_p99"),
        join_times("join_ms", "answer_p99", "wait_p99", "first_play_p99"),
        f"{report['edge']['egress_share']:.1%}",
        f"{report['cross_site_fraction']:.0%}",
        ", ".join(broken_promises + ([] if report["valid"] else ["(invalid run)"])) or "none",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=TARGET_CASES)
    parser.add_argument("--mode", choices=["sim", "sockets"], default="sim")
    parser.add_argument("--seeds", type=int, nargs="*", default=[], help="none: only print")
    parser.add_argument("--output", type=Path, default=REPOSITORY / "build" / "results")
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "build" / "bin" / "fogrelay")
    arguments = parser.parse_args()

    arguments.output.mkdir(parents=True, exist_ok=True)
    for case in arguments.cases:
        for seed in arguments.seeds:
            run_case(arguments, case, seed)
    rows = [COLUMNS, ["---"] * len(COLUMNS)]
    for path in sorted(arguments.output.glob(f"*.{arguments.mode}.*.json")):
        rows.append(format_row(path.name.rsplit(".", 3)[0], json.loads(path.read_text())))
    for row in rows:
        print("| " + " | ".join(row) + " |")


if __name__ == "__main__":
    main()
