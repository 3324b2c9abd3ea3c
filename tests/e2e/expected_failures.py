"""A pytest plugin for real-time tests that continue after an expected failure.

Such a test runs its remaining assertions. If they hold, it is reported as an expected failure, and
not as passed. Tests call strict_limits.py and host_stalls.py, which require a cause.
"""

import pytest

failure_reasons: set[str] = set()


def record_expected_failure(reason: str) -> None:
    failure_reasons.add(reason)


def pytest_runtest_logstart():
    failure_reasons.clear()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    is_real_time = item.get_closest_marker("real_time") is not None
    if is_real_time and report.when != "setup" and report.passed and failure_reasons:
        report.outcome, report.wasxfail = "skipped", "; ".join(sorted(failure_reasons))
    if report.when == "call":
        failure_reasons.clear()
