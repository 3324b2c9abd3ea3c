#!/usr/bin/env python3
"""Prints a schedule without the events, groups and nodes that it does not need to break a rule."""

import argparse
import copy
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

from mixed_schedules import Table
from random_scenarios import format_scenario, run_scenario


def generate_reductions(scenario: Table) -> Iterator[Table]:
    for key in ("events", "fog", "players"):
        for index in range(len(scenario[key])):
            yield scenario | {key: scenario[key][:index] + scenario[key][index + 1 :]}
    for key in ("players", "fog"):
        for index, group in enumerate(scenario[key]):
            if group["count"] > 1:
                reduction = copy.deepcopy(scenario)
                reduction[key][index]["count"] //= 2
                yield reduction


def minimize_scenario(binary: Path, scenario: Table, rule: str) -> Table:
    """No single reduction of the result breaks `rule`."""
    while True:
        for reduction in generate_reductions(scenario):
            if rule in run_scenario(binary, format_scenario(reduction)).failures:
                scenario = reduction
                break
        else:
            return scenario


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help="a scenario from random_scenarios.py --print")
    parser.add_argument("rule", help="a rule as random_scenarios.py reports it")
    parser.add_argument("--binary", type=Path, default=Path("build/bin/fogrelay"))
    arguments = parser.parse_args()
    scenario: Table = {"fog": [], "events": []} | tomllib.loads(arguments.file.read_text())
    failures = run_scenario(arguments.binary, format_scenario(scenario)).failures
    if arguments.rule not in failures:
        parser.error(f"{arguments.file} does not break {arguments.rule}, but {sorted(failures)}")
    text = format_scenario(minimize_scenario(arguments.binary, scenario, arguments.rule))
    example = run_scenario(arguments.binary, text).failures[arguments.rule]
    print(f"# Breaks: {arguments.rule}\n# {example}\n{text}", end="")
    return 0


if __name__ == "__main__":
    sys.exit(main())
