#!/usr/bin/env python3
"""Generates small seeded fault scenarios, and runs each one in the simulator.

The class `mild` has faults that the supply can absorb, `transient` has a full system and short
faults, and `severe` has faults of any size. docs/bench.md says which promises must hold in each.
"""

import argparse
import itertools
import json
import os
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import boundary_schedules
import mixed_schedules
import schedule_extensions
import transient_schedules
from mixed_schedules import Table

RUN_TIMEOUT_S = 600
PLAYOUT_DEADLINE_S = 2
MAX_TIMELY_DELAY_MS = 3000
CLASSES = ["mild", "transient", "severe"]
ASSERTION_PREFIX = "invariant violated: "


def format_table(header: str, table: Table) -> str:
    """JSON's numbers, strings, Booleans and arrays are valid TOML."""
    return header + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


def format_scenario(scenario: Table) -> str:
    sections = [format_table("", {key: scenario[key] for key in ("name", "seed", "duration_s")})]
    for key in ("stream", "origins", "edges"):
        sections.append(format_table(f"[{key}]\n", scenario[key]))
    for key in ("fog", "players", "events"):
        sections += [format_table(f"[[{key}]]\n", table) for table in scenario[key]]
    return "\n".join(sections)


def get_class(seed: int, is_transient: bool) -> str:
    """Only a severe scenario may break timeliness."""
    if is_transient:
        return "transient"
    return "severe" if mixed_schedules.is_severe(seed) else "mild"


def get_seed_class(arguments: argparse.Namespace, seed: int) -> str:
    if arguments.schedule_class in ("mixed", "transient", "boundary"):
        return get_class(seed, arguments.schedule_class == "transient")
    return get_class(seed, seed % 5 == 4)


def select_seeds(arguments: argparse.Namespace) -> list[int]:
    selection = "severe" if arguments.schedule_class == "boundary" else arguments.schedule_class
    seeds = (
        seed
        for seed in itertools.count(arguments.first_seed)
        if selection in (None, "mixed", get_seed_class(arguments, seed))
    )
    return list(itertools.islice(seeds, arguments.count))


def get_scenario_text(arguments: argparse.Namespace, source: int | Path) -> str:
    """`source` is a seed or a scenario file."""
    if isinstance(source, Path):
        return source.read_text()
    schedule_class = get_seed_class(arguments, source)
    features = arguments.features
    if features is None:
        features = schedule_extensions.draw_features(source)
    if schedule_class == "transient":
        first_kinds = [kind for kind in transient_schedules.FEATURE_FAULTS if kind in features]
        scenario = transient_schedules.generate_scenario(source, arguments.fault, first_kinds)
    else:
        scenario = mixed_schedules.generate_scenario(source)
    if arguments.schedule_class == "boundary":
        features = [name for name in features if name in boundary_schedules.FEATURES]
        schedule_extensions.add_features(scenario, features, "mild")
        boundary_schedules.replace_events(scenario)
    else:
        schedule_extensions.add_features(scenario, features, schedule_class)
    return format_scenario(scenario)


def get_scenario_class(scenario_text: str) -> str:
    scenario = tomllib.loads(scenario_text)
    return get_class(scenario.get("seed", 1), scenario["name"].startswith("transient"))


@dataclass
class Outcome:
    failures: dict[str, str] = field(default_factory=dict)  # The first case of each broken rule.
    totals: Counter[str] = field(default_factory=Counter)
    excuses: Counter[str] = field(default_factory=Counter)
    skip_counts: Counter[str] = field(default_factory=Counter)  # By the preceding fault.


def count_skips_by_fault(report: Table) -> Counter[str]:
    skip_counts: Counter[str] = Counter()
    for row in report["timeline"]:
        last_deadline_s = row["t_s"] + 1 + PLAYOUT_DEADLINE_S
        labels = [fault["text"] for fault in report["faults"] if fault["start_s"] < last_deadline_s]
        skip_counts[labels[-1] if labels else "no fault"] += row["skips"]
    return +skip_counts


def are_only_slow_lines_late(report: Table) -> bool:
    """Viewers on lines below the lowest rendition must skip. All others keep the promise."""

    def is_timely(key: str) -> bool:
        p99_ms = report["delay_ms"].get(key)
        return p99_ms is not None and p99_ms <= MAX_TIMELY_DELAY_MS

    return is_timely("worst_window_p99_without_slow_lines") and not is_timely("worst_window_p99")


def judge_report(report: Table, severe: bool) -> Outcome:
    liveness = report["liveness"]
    outcome = Outcome(excuses=Counter(report["excused"]))
    if not report["valid"]:
        outcome.failures["invalid"] = report["invalid_reason"]
    admitted_count = report["players"]["admitted"]
    outcome.totals.update(
        admitted=admitted_count,
        skip_free=round(admitted_count * report["skip_free_fraction"]),
        checked_for_liveness=liveness["checked_players"],
        due=report["chunks"]["due"],
        on_time=round(report["chunks"]["due"] * report["on_time_fraction"]),
        skipped=report["chunks"]["skipped"],
    )
    may_be_late = severe or are_only_slow_lines_late(report)
    for entry in report["violation_details"] + liveness["violation_details"]:
        if entry["promise"] != "timeliness" or not may_be_late:
            fields = entry["examples"][0]
            example = " ".join(f"{key}={fields[key]}" for key in fields if key != "evidence")
            outcome.failures[entry["rule"]] = f"x{entry['count']} {example}"
    if not severe and admitted_count == 0:
        outcome.failures["nobody_admitted"] = ""
    if not severe and outcome.failures:
        outcome.skip_counts = count_skips_by_fault(report)
    return outcome


def run_scenario(binary: Path, scenario_text: str) -> Outcome:
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = Path(directory, "scenario.toml")
        report_path = Path(directory, "report.json")
        scenario_path.write_text(scenario_text)
        options = ["--mode", "sim", "--threads", "1", "--quiet", "--report", str(report_path)]
        command = [str(binary.resolve()), "bench", str(scenario_path), *options]
        try:
            result = subprocess.run(
                command, capture_output=True, text=True, check=False, timeout=RUN_TIMEOUT_S
            )
        except subprocess.TimeoutExpired:
            return Outcome({"timeout": f"no report after {RUN_TIMEOUT_S} s"})
        if ASSERTION_PREFIX in result.stderr:
            return Outcome({"assertion": result.stderr.split(ASSERTION_PREFIX)[1].strip()})
        if not report_path.exists():
            return Outcome({"crash": f"exit status {result.returncode}: {result.stderr.strip()}"})
        report = json.loads(report_path.read_text())
        return judge_report(report, get_scenario_class(scenario_text) == "severe")


def print_class_summary(schedule_class: str, outcomes: dict[str, Outcome]) -> None:
    """`outcomes` is by seed or file name."""
    totals = sum((outcome.totals for outcome in outcomes.values()), Counter[str]())
    failure_count = sum(bool(outcome.failures) for outcome in outcomes.values())
    print(
        f"{schedule_class}: {failure_count} of {len(outcomes)} failed; "
        f"{totals['on_time'] / max(1, totals['due']):.3%} of {totals['due']} chunks on time, "
        f"{totals['skipped']} skipped; "
        f"{totals['skip_free'] / max(1, totals['admitted']):.3%} of {totals['admitted']} admitted "
        f"players without a skip, {totals['checked_for_liveness']} checked for liveness"
    )
    for rule in sorted({rule for outcome in outcomes.values() for rule in outcome.failures}):
        names = [name for name, outcome in outcomes.items() if rule in outcome.failures]
        print(f"  {rule} fails {len(names)}: {' '.join(names)}")
    excuses = sum((outcome.excuses for outcome in outcomes.values()), Counter[str]())
    print("  excused:", ", ".join(f"{name} {count}" for name, count in sorted(excuses.items())))


def parse_features(text: str) -> list[str]:
    features = [] if text == "none" else text.split(",")
    for name in features:
        if name not in schedule_extensions.FEATURE_PROBABILITIES:
            raise argparse.ArgumentTypeError(f"unknown feature {name!r}")
    return features


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="*", help="run these files instead of seeds")
    parser.add_argument("--binary", type=Path, default=Path("build/bin/fogrelay"))
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--print", type=int, metavar="SEED", help="print one scenario and exit")
    parser.add_argument(
        "--class",
        dest="schedule_class",
        choices=[*CLASSES, "mixed", "boundary"],
        help="run only this class; mixed is mild and severe, and boundary is severe with outages "
        "around end-match",
    )
    parser.add_argument(
        "--fault",
        choices=[*transient_schedules.FAULT_WEIGHTS, *transient_schedules.FEATURE_FAULTS],
        help="use only this kind of short fault",
    )
    parser.add_argument(
        "--features",
        type=parse_features,
        help=f"none, or a list of {','.join(schedule_extensions.FEATURE_PROBABILITIES)}; "
        "by default each seed draws its own",
    )
    arguments = parser.parse_args()
    if arguments.fault and arguments.schedule_class != "transient":
        parser.error("--fault needs --class transient")
    if arguments.print is None and not arguments.binary.is_file():
        parser.error(f"--binary {arguments.binary} does not exist")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    if arguments.print is not None:
        print(get_scenario_text(arguments, arguments.print), end="")
        return 0
    sources = arguments.files or select_seeds(arguments)
    texts = [get_scenario_text(arguments, source) for source in sources]
    outcomes_by_class: dict[str, dict[str, Outcome]] = {name: {} for name in CLASSES}
    failure_count = 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        outcomes = executor.map(lambda text: run_scenario(arguments.binary, text), texts)
        for source, text, outcome in zip(sources, texts, outcomes, strict=True):
            schedule_class = get_scenario_class(text)
            outcomes_by_class[schedule_class][str(source)] = outcome
            failure_count += bool(outcome.failures)
            for rule, example in outcome.failures.items():
                print(f"{source} ({schedule_class}): {rule} {example}", flush=True)
            for fault, skip_count in outcome.skip_counts.items():
                print(f"{source} ({schedule_class}): {skip_count} skips after {fault}", flush=True)
    for schedule_class, class_outcomes in outcomes_by_class.items():
        if class_outcomes:
            print_class_summary(schedule_class, class_outcomes)
    print(f"{failure_count} of {len(sources)} scenarios failed; --print SEED shows one")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
