#!/usr/bin/env python3
"""Prints one line for each failed test in JUnit files of pytest and CTest."""

import argparse
import re
import textwrap
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

MAX_DETAILED_COUNT = 30
MAX_LINE_WIDTH = 500
PYTEST_LOCATION_PATTERN = re.compile(r"^(?:\S*/)?(test_\w+\.py:\d+):", re.MULTILINE)
CTEST_CAUSE_PATTERN = re.compile(
    r"^[^\n]*(: Failure$|ERROR: |runtime error: ).*", re.MULTILINE | re.DOTALL
)


def describe_failure(case: ElementTree.Element, failure: ElementTree.Element) -> str:
    locations = PYTEST_LOCATION_PATTERN.findall(failure.text or "")
    output = case.findtext("system-out", "")
    cause = CTEST_CAUSE_PATTERN.search(output)
    excerpt = cause[0] if cause else output[-MAX_LINE_WIDTH // 2 :]
    return " ".join([*locations, failure.get("message", ""), excerpt])


def list_cases(paths: list[Path]) -> Iterator[tuple[str, ElementTree.Element]]:
    for path in paths:
        for case in ElementTree.parse(path).iter("testcase"):
            yield f"{path.stem} {case.get('name')}", case


def print_line(text: str) -> None:
    print(" ".join(text.split())[:MAX_LINE_WIDTH])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains the *.xml files")
    cases = list(list_cases(sorted(parser.parse_args().directory.glob("*.xml"))))
    failures = [
        (name, describe_failure(case, child))
        for name, case in cases
        for child in case
        if child.tag in ("failure", "error") or child.get("message") == "Unable to find executable"
    ]
    for name, description in failures[:MAX_DETAILED_COUNT]:
        print_line(f"FAILED {name}: {description}")
    other_names = ", ".join(name for name, _ in failures[MAX_DETAILED_COUNT:])
    for line in textwrap.wrap(other_names, 2 * MAX_LINE_WIDTH, break_on_hyphens=False):
        print("FAILED", line)


if __name__ == "__main__":
    main()
