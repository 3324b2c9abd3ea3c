"""tools/minimize_schedule.py, with a program that stands in for the simulator."""

import subprocess
import sys
import tomllib
from pathlib import Path

TOOLS = Path(__file__).parents[2] / "tools"
SIMULATOR_SCRIPT = """#!/bin/sh
grep -q end-match "$2" && grep -qF '[[players]]' "$2" && echo 'invariant violated: a bug' >&2
"""


def minimize_schedule(directory, rule):
    binary = directory / "simulator"
    binary.write_text(SIMULATOR_SCRIPT)
    binary.chmod(0o755)
    path = directory / "schedule.toml"
    print_command = [sys.executable, TOOLS / "random_scenarios.py", "--print", "100000009"]
    path.write_bytes(subprocess.check_output(print_command))
    command = [sys.executable, TOOLS / "minimize_schedule.py", "--binary", binary, path, rule]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_keeps_only_what_breaks_the_rule(tmp_path):
    output = minimize_schedule(tmp_path, "assertion").stdout
    assert output.startswith("# Breaks: assertion\n# a bug\n")
    scenario = tomllib.loads(output)
    assert [event["action"] for event in scenario["events"]] == ["end-match"]
    assert [group["count"] for group in scenario["players"]] == [1]
    assert "fog" not in scenario


def test_refuses_a_rule_that_the_schedule_does_not_break(tmp_path):
    result = minimize_schedule(tmp_path, "skip_not_logged")
    assert result.returncode == 2
    assert "does not break skip_not_logged, but ['assertion']" in result.stderr
