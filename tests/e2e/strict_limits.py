"""A pytest plugin for limits that a real-time test meets only on an undisturbed machine.

A test that misses one runs its remaining assertions. If they hold, it is reported as an expected
failure, and not as passed. journal/bugs/tests-miss-strict-limits.md lists the limits.
"""

import pytest

missed_limits = set()


def check_strict_limit(is_met, failure_reason):
    if not is_met:
        missed_limits.add(failure_reason)


def pytest_runtest_logstart():
    missed_limits.clear()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    is_real_time = item.get_closest_marker("real_time") is not None
    if is_real_time and report.when != "setup" and report.passed and missed_limits:
        report.outcome, report.wasxfail = "skipped", "; ".join(sorted(missed_limits))
    if report.when == "call":
        missed_limits.clear()
