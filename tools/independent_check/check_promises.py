#!/usr/bin/python3
"""Checks fogrelay's promises on real processes and on a simulator trace, without its checker.

Needs root, for a private network namespace. See docs/bench.md.
"""

import argparse
import json
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster_driver import Conditions
from fault_schedule import BrowserSchedule, FaultSchedule, LadderSchedule, SingleTrackSchedule
from live_run import record_live_run
from match_rules import list_breaches, read_match_record
from rule_report import Result, check_rules, summarize_record
from simulator_trace import TraceReader, compare_figures

REPOSITORY = Path(__file__).resolve().parents[2]
SCHEDULES: dict[str, type[FaultSchedule]] = {
    "processes": SingleTrackSchedule,
    "ladder": LadderSchedule,
    "browsers": BrowserSchedule,
}
PARTS = [*SCHEDULES, "simulator", "matches"]
MATCH_SCENARIO = REPOSITORY / "scenarios" / "match-breaks.toml"
# A run with a ladder that lacks one of these has not exercised the rules.
REQUIRED_SWITCH_REASONS = {"raised", "rendition_stopped", "restored", "shortage", "slow_downlink"}


def check_live_run(binary: Path, directory: Path, options: argparse.Namespace) -> Result:
    part, seed = options.only, options.seed
    conditions = Conditions(options.delay_ms / 1000, options.power_loss)
    record, exited_nodes = record_live_run(binary, directory, SCHEDULES[part], seed, conditions)
    (directory / "record.pickle").write_bytes(pickle.dumps(record))
    (lines, has_passed), _ = check_rules(record, plants_faults=True)
    summary, is_valid = summarize_record(record, exited_nodes)
    if record.track_rates:
        reasons = {change.reason for s in record.sessions for change in s.rendition_changes[1:]}
        lines += [f"FAIL: no switch had the reason {r}" for r in REQUIRED_SWITCH_REASONS - reasons]
        is_valid &= REQUIRED_SWITCH_REASONS <= reasons
    title = f"Real processes at {list(SCHEDULES[part].config.rates_kbps)} kbps, seed {seed}:"
    return [title, *summary, *lines], has_passed and is_valid


def run_simulation(binary: Path, directory: Path, *arguments: str | Path) -> tuple[Path, Path]:
    """Returns the paths of the report and of the trace."""
    report_path, trace_directory = directory / "report.json", directory / "trace"
    outputs: list[str | Path] = ["--report", report_path, "--trace", trace_directory]
    with (directory / "bench.log").open("w") as log:
        command: list[str | Path] = [binary, "bench", *arguments, "--mode=sim", *outputs]
        subprocess.run(command, stdout=log, stderr=log)
    return report_path, trace_directory


def check_matches(binary: Path, directory: Path, options: argparse.Namespace) -> Result:
    _, trace_directory = run_simulation(binary, directory, MATCH_SCENARIO, f"--seed={options.seed}")
    record = read_match_record(trace_directory)
    breaches, end_count = list_breaches(record), sum(len(log.end_times) for log in record.logs)
    title = f"Match boundaries, seed {options.seed}: {end_count} ends, {len(breaches)} breaches"
    return [title, *breaches[:5]], end_count > 0 and not breaches


def check_simulation(binary: Path, directory: Path, options: argparse.Namespace) -> Result:
    report_path, trace_directory = run_simulation(
        binary, directory, options.scenario, f"--seed={options.seed}", f"--scale={options.scale}"
    )
    record, report = TraceReader(trace_directory).record, json.loads(report_path.read_text())
    (lines, has_passed), broken_promises = check_rules(record, plants_faults=False)
    for figure, value, reported_value, is_close in compare_figures(record, report):
        result = "agree" if is_close else "DIFFER"
        lines.append(
            f"{figure:26} recomputed {value:<10.6g} report {reported_value:<10.6g} {result}"
        )
        has_passed &= is_close
    reported_promises = {promise for promise, count in report["violations"].items() if count}
    lines.append(
        f"broken promises: found {sorted(broken_promises)}, report {sorted(reported_promises)}"
    )
    title = (
        f"Simulator trace of {options.scenario.name}, scale {options.scale}, seed {options.seed}"
    )
    return [title, *lines], has_passed and broken_promises == reported_promises


def check_part(options: argparse.Namespace) -> bool:
    if os.getpid() != 1 and options.only in SCHEDULES:
        # Every process that the run starts ends with the PID namespace.
        flags = ["--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *flags, sys.executable, *sys.argv])
    directory = Path(tempfile.mkdtemp(prefix="fogrelay-check-"))
    binary = Path(shutil.copy(options.binary, directory))  # A build may replace the original.
    print(f"Logs and records are in {directory}, which is kept after a failure.", flush=True)
    if options.only in SCHEDULES:
        lines, has_passed = check_live_run(binary, directory, options)
    else:
        os.nice(10)
        check_trace = check_matches if options.only == "matches" else check_simulation
        lines, has_passed = check_trace(binary, directory, options)
    print(*lines, sep="\n")
    if has_passed:
        shutil.rmtree(directory)
    return has_passed


def check_all_parts() -> bool:
    """Runs them at the same time, each in a process of its own."""
    commands = [[sys.executable, *sys.argv, f"--only={part}"] for part in PARTS]
    processes = [subprocess.Popen(c, stdout=subprocess.PIPE, text=True) for c in commands]
    for process in processes:
        print(process.communicate()[0])
    return all(process.returncode == 0 for process in processes)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "build/bin/fogrelay")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", choices=PARTS)
    parser.add_argument("--delay-ms", type=float, default=0, help="the one-way delay of each link")
    parser.add_argument(
        "--power-loss", action="store_true", help="a killed server loses its unsynced writes"
    )
    parser.add_argument(
        "--scenario", type=Path, default=REPOSITORY / "scenarios/server-faults.toml"
    )
    parser.add_argument("--scale", type=float, default=0.05)
    options = parser.parse_args()
    has_passed = check_part(options) if options.only else check_all_parts()
    print(f"{options.only or 'all parts'}: {'PASS' if has_passed else 'FAIL'}")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
