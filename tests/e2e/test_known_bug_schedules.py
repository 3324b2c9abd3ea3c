"""Saved schedules that break a rule because of an open bug.

Each file of scenarios/known-bugs/ has the line `# Breaks: RULE`. An optional line
`# Also breaks: RULE...` lists the other rules that it may break. Any other failure fails the test.
So do more than the line `# At most: N violations, M skips` allows.
Move a file that breaks no rule any more to scenarios/random/.
"""

import re
import sys

import pytest
from processes import FOGRELAY, REPOSITORY, run_command
from test_bench import RANDOM_TOOL, write_scenario

SCHEDULE_PATHS = sorted((REPOSITORY / "scenarios" / "known-bugs").glob("*.toml"))
RUN_FAILURES = {"assertion", "crash", "invalid", "nobody_admitted", "timeout"}


class ExpectedViolationError(Exception):
    """The schedule broke the rule that it names, and failed in no unlisted way."""


def read_rules(path, label):
    return " ".join(re.findall(rf"^# {label}: (.*)", path.read_text(), re.M)).split()


def format_test_id(path):
    return "-".join([*read_rules(path, "Breaks"), path.stem])


def check_schedule(path, binary=FOGRELAY):
    (rule,) = read_rules(path, "Breaks")
    other_rules = read_rules(path, "Also breaks")
    command = [sys.executable, RANDOM_TOOL, "--binary", binary, path]
    result = run_command(*command, check=False, timeout_s=900)
    output = result.stdout + result.stderr
    failures = set(re.findall(r"^  (\w+) fails 1: ", result.stdout, re.M))
    assert result.returncode == (1 if failures else 0), output
    assert failures <= {rule, *other_rules} - RUN_FAILURES, output
    (limits,) = re.findall(r"^# At most: (\d+) violations, (\d+) skips$", path.read_text(), re.M)
    violation_count = sum(map(int, re.findall(r"\): \w+ x(\d+) ", result.stdout)))
    (skip_count,) = map(int, re.findall(r"chunks on time, (\d+) skipped", result.stdout))
    assert violation_count <= int(limits[0]) and skip_count <= int(limits[1]), output
    if rule in failures:
        raise ExpectedViolationError(output)


@pytest.mark.parametrize("path", SCHEDULE_PATHS, ids=format_test_id)
@pytest.mark.xfail(strict=True, raises=ExpectedViolationError, reason="docs/known-issues.md")
def test_schedule_keeps_its_rule(path):
    check_schedule(path)


@pytest.mark.parametrize(
    ("rule", "limits", "expected_error"),
    [
        ("window_p99_over_3_s", "99 violations, 99999 skips", ExpectedViolationError),
        ("skip_not_logged", "99 violations, 99999 skips", AssertionError),
        ("window_p99_over_3_s", "1 violations, 99999 skips", AssertionError),
        ("window_p99_over_3_s", "99 violations, 1 skips", AssertionError),
    ],
)
def test_only_the_named_rule_is_an_expected_failure(tmp_path, rule, limits, expected_error):
    event = 'at_s = 3\nkind = "kill"\nrole = "edge"\nfraction = 1\n'
    text = write_scenario(tmp_path, event).read_text().replace('"small"', '"transient"')
    path = tmp_path / "transient.toml"
    header = f"# Breaks: {rule}\n# Also breaks: run_p99_over_3_s\n# At most: {limits}\n"
    path.write_text(header + text)
    with pytest.raises(expected_error, match="window_p99_over_3_s"):
        check_schedule(path)


def test_crash_is_never_an_expected_failure(tmp_path):
    path = write_scenario(tmp_path)
    path.write_text("# Breaks: crash\n" + path.read_text())
    with pytest.raises(AssertionError, match="crash exit status 1"):
        check_schedule(path, binary="/bin/false")
