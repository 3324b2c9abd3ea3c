"""Limits of real-time tests whose miss can have a known cause. See journal/strict-limits.md."""

import math
import os
import re
import time

import host_stalls
from expected_failures import record_expected_failure
from processes import REPOSITORY
from run_queue_delays import measure_run_queue_delay_s
from run_queue_monitor import SAMPLING_INTERVAL_S

WINDOW_S = host_stalls.PLAYOUT_DEADLINE_S
MIN_HOST_DELAY_S = 0.1
KNOWN_ISSUES_PATH = REPOSITORY / "docs" / "known-issues.md"


def measure_host_delay_s(start_time: float, end_time: float) -> float:
    """Returns the most time in WINDOW_S for which the host did not run a CPU, disk or thread."""
    stall_durations_s = [
        host_stalls.measure_stall_s(start, min(start + WINDOW_S, end_time))
        for _, start, _ in host_stalls.read_stalls(start_time, end_time)
    ]
    return max([measure_run_queue_delay_s(start_time, end_time, WINDOW_S), *stall_durations_s])


def check_strict_limit(
    is_met: bool,
    failure_reason: str,
    start_time: float | None = None,
    excess_s: float = math.inf,
) -> None:
    """Fails on a miss, unless the host has delayed the test by MIN_HOST_DELAY_S.

    Only a delay from the Unix time `start_time` until now counts. Its default is the test's start.
    For a limit below MIN_HOST_DELAY_S, pass the amount of the miss as `excess_s`: that suffices.
    """
    if is_met:
        return
    end_time = time.time()
    time.sleep(2 * SAMPLING_INTERVAL_S)  # The monitors log a delay only after its end.
    delay_s = measure_host_delay_s(start_time or host_stalls.test_start_time, end_time)
    description = f"{failure_reason}; the host delayed the test by {1000 * delay_s:.0f} ms"
    assert delay_s >= min(excess_s, MIN_HOST_DELAY_S), f"{description}, which does not explain it"
    record_expected_failure(description)


def check_limit_with_open_bug(is_met: bool, failure_reason: str) -> None:
    """For a limit that the product misses in some runs on an undisturbed host.

    A miss is an expected failure. docs/known-issues.md must name the running test.
    """
    test_name = re.search(r"::(\w+)", os.environ["PYTEST_CURRENT_TEST"])[1]
    assert f"`{test_name}`" in KNOWN_ISSUES_PATH.read_text(), (
        f"{KNOWN_ISSUES_PATH} does not name {test_name}"
    )
    if not is_met:
        record_expected_failure(f"open bug: {failure_reason}")
