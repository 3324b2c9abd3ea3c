#!/usr/bin/env python3
"""Prints a schedule without the events, groups and nodes that it does not need to break a rule."""

import argparse
import sys
import tomllib
from pathlib import Path

from mixed_schedules import Table
from random_scenarios import format_scenario, run_scenario


def minimize_scenario(binary: Path, scenario: Table, rule: str) -> Table:
    """One pass over the groups and events. Fewer nodes make each later run cheaper."""

    def try_replace(key: str, index: int, tables: list[Table]) -> bool:
        nonlocal scenario
        reduction = scenario | {key: scenario[key][:index] + tables + scenario[key][index + 1 :]}
        if rule not in run_scenario(binary, format_scenario(reduction)).failures:
            return False
        scenario = reduction
        return True

    for key in ("fog", "players", "events"):
        for index in reversed(range(len(scenario[key]))):
            table = scenario[key][index]
            if try_replace(key, index, []):
                continue
            count = table.get("count", 0) // 2
            while count > 0 and try_replace(key, index, [table | {"count": count}]):
                count //= 2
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
