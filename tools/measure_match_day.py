#!/usr/bin/env python3
"""Simulates match day's experiments, and prints the range of each figure over the seeds.

See docs/bench.md#match-day-experiments.
"""

import argparse
import hashlib
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from match_day_figures import Figures, compute_figures, count_violations
from match_day_scenarios import EXPERIMENTS, Run
from random_scenarios import format_scenario

REPOSITORY = Path(__file__).resolve().parent.parent
# For each figure: its heading, and its number of decimals.
COLUMNS = {
    "lowered_percent": ("lowered%", 1),
    "lowest_share_percent": ("min-share%", 0),
    "restoration_s": ("restored-s", 0),
    "skipping_percent": ("skipping%", 1),
    "delay_p50_s": ("p50-s", 2),
    "delay_p99_s": ("p99-s", 2),
    "kickoff_share_percent": ("share+10s%", 0),
    "wait_p99_s": ("wait-s", 1),
    "carried_percent": ("carried%", 1),
}
MAX_LISTED_RULE_COUNT = 3


@dataclass(frozen=True)
class Result:
    figures: Figures
    violations: Counter[str]


def simulate_run(binary: Path, run: Run, output_directory: Path, name: str) -> Result:
    """Reuses the report of an earlier run of the same scenario in `output_directory`."""
    text = format_scenario(run.scenario)
    digest = hashlib.sha256(f"{run.scale}\n{text}".encode()).hexdigest()[:6]
    scenario_path = output_directory / f"{name}.{run.scenario['seed']}.{digest}.toml"
    report_path = scenario_path.with_suffix(".json")
    if not report_path.exists():
        scenario_path.write_text(text)
        command = [str(binary), "bench", str(scenario_path), "--report", str(report_path)]
        command += ["--mode", "sim", "--threads", "1", "--scale", str(run.scale), "--quiet"]
        # A broken promise is a result, so only a missing report is an error.
        process = subprocess.run(command, check=False, capture_output=True, text=True)
        if not report_path.exists():
            print(f"{scenario_path}: no report: {process.stderr[-500:]}", file=sys.stderr)
            return Result({}, Counter(no_report=1))
    report = json.loads(report_path.read_text())
    return Result(compute_figures(run.scenario, report), count_violations(report))


def sum_violations(results: list[Result]) -> Counter[str]:
    return sum((result.violations for result in results), Counter())


def list_values(results: list[Result], key: str) -> list[float]:
    return [result.figures[key] for result in results if key in result.figures]


def average_results(results: list[Result]) -> Result:
    values = {key: list_values(results, key) for key in COLUMNS}
    means = {key: statistics.fmean(values[key]) for key in COLUMNS if values[key]}
    return Result(means, sum_violations(results))


def format_range(values: list[float], decimal_count: int) -> str:
    if not values:
        return "-"
    low, high = (f"{value:.{decimal_count}f}" for value in (min(values), max(values)))
    return low if low == high else f"{low}-{high}"


def format_table(rows: dict[str, list[Result]]) -> str:
    """The violations follow the table, each row's on one line."""
    table = [["", *(heading for heading, _ in COLUMNS.values())]]
    violation_lines = []
    for name, results in rows.items():
        cells = [format_range(list_values(results, key), COLUMNS[key][1]) for key in COLUMNS]
        table.append([name, *cells])
        counts = sum_violations(results).most_common()
        items = [f"{rule} {count}" for rule, count in counts[:MAX_LISTED_RULE_COUNT]]
        if len(counts) > len(items):
            items.append(f"{len(counts) - len(items)} more rules")
        if items:
            violation_lines.append(f"{name}: {', '.join(items)}")
    widths = [max(map(len, column)) for column in zip(*table, strict=True)]
    lines = [" ".join(map(str.ljust, cells, widths)).rstrip() for cells in table]
    return "\n".join(lines + (violation_lines or ["No violations."]))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiments", nargs="*", help=f"default: {' '.join(EXPERIMENTS)}")
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "build" / "bin" / "fogrelay")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--output", type=Path, default=REPOSITORY / "build" / "match-day")
    parser.add_argument("--each-run", action="store_true", help="print one row for each run")
    arguments = parser.parse_args()
    if unknown_names := [name for name in arguments.experiments if name not in EXPERIMENTS]:
        parser.error(f"unknown experiments {unknown_names}; expected any of {list(EXPERIMENTS)}")
    if min(arguments.seeds) < 1:
        parser.error(f"--seeds must be positive, but has {min(arguments.seeds)}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    with (
        tempfile.TemporaryDirectory() as temporary_directory,
        ThreadPoolExecutor(arguments.jobs) as executor,
    ):
        # A build may replace the original during the runs.
        binary = Path(shutil.copy(arguments.binary, temporary_directory))
        output_directory = arguments.output / hashlib.sha256(binary.read_bytes()).hexdigest()[:10]
        output_directory.mkdir(parents=True, exist_ok=True)
        futures = {
            (name, seed): {
                run.scenario["seed"]: executor.submit(
                    simulate_run, binary, run, output_directory, name
                )
                for run in EXPERIMENTS[name](seed)
            }
            for name in arguments.experiments or EXPERIMENTS
            for seed in arguments.seeds
        }
        rows: dict[str, list[Result]] = {}
        for (name, _), runs in futures.items():
            results = {run_seed: future.result() for run_seed, future in runs.items()}
            if arguments.each_run:
                rows |= {f"{name}.{run_seed}": [result] for run_seed, result in results.items()}
            else:
                rows.setdefault(name, []).append(average_results(list(results.values())))
    print(format_table(rows))
    print(f"Reports: {output_directory}")
    return int(any(sum_violations(results) for results in rows.values()))


if __name__ == "__main__":
    sys.exit(main())
