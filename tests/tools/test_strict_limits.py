"""A missed strict limit fails, unless a measured delay of the host or a listed bug explains it."""

import os
import sys
import time

import expected_failures
import pytest
import strict_limits
from host_stalls import LOG_PATH_VARIABLE
from processes import run_command
from strict_limits import check_limit_with_open_bug, check_strict_limit


@pytest.fixture
def failure_reasons(monkeypatch):
    monkeypatch.setattr(expected_failures, "failure_reasons", set())
    return expected_failures.failure_reasons


@pytest.mark.parametrize(
    ("stalls", "options", "is_excused"),
    [
        ([], {}, False),
        ([("cpu1", 5, 0.11)], {}, True),
        ([("disk", 5, 0.06), ("disk", 4, 0.06)], {}, True),
        ([("disk", 8, 0.06), ("disk", 4, 0.06)], {}, False),
        ([("cpu1", 5, 0.06), ("cpu2", 5, 0.06)], {}, False),
        ([("cpu1", 15, 3)], {}, False),
        ([("cpu1", 5, 0.03)], {"excess_s": 0.02}, True),
        ([("cpu1", 5, 0.03)], {"excess_s": 0.04}, False),
    ],
)
def test_miss_needs_a_stall_in_its_interval(
    tmp_path, monkeypatch, failure_reasons, stalls, options, is_excused
):
    """Each stall is (resource, age in seconds, duration in seconds). The interval is 10 s long."""
    now = time.monotonic()
    lines = [f"{name} {now - age_s} {now - age_s + length_s}\n" for name, age_s, length_s in stalls]
    (tmp_path / "stalls").write_text("".join(lines))
    monkeypatch.setenv(LOG_PATH_VARIABLE, str(tmp_path / "stalls"))
    check_strict_limit(True, "late", time.time() - 10)
    assert not failure_reasons
    if is_excused:
        check_strict_limit(False, "late", time.time() - 10, **options)
    else:
        with pytest.raises(AssertionError, match="late; the host delayed the test by"):
            check_strict_limit(False, "late", time.time() - 10, **options)
    assert len(failure_reasons) == is_excused


@pytest.mark.real_time
def test_threads_that_share_a_cpu_have_a_run_queue_delay(monkeypatch):
    monkeypatch.delenv(LOG_PATH_VARIABLE, raising=False)
    program = "import os, time\nos.fork()\nwhile time.process_time() < 0.8: pass"
    start_time = time.time()
    run_command("taskset", "-c", max(os.sched_getaffinity(0)), sys.executable, "-c", program)
    delay_s = strict_limits.measure_host_delay_s(start_time, time.time())
    assert strict_limits.MIN_HOST_DELAY_S < delay_s < time.time() - start_time + 1


def test_open_bug_needs_a_known_issue(tmp_path, monkeypatch, failure_reasons):
    path = tmp_path / "known-issues.md"
    monkeypatch.setattr(strict_limits, "KNOWN_ISSUES_PATH", path)
    path.write_text("| Late | `test_other` |")
    with pytest.raises(AssertionError, match="does not name test_open_bug_needs_a_known_issue"):
        check_limit_with_open_bug(True, "late")
    path.write_text("| Late | `test_open_bug_needs_a_known_issue` |")
    check_limit_with_open_bug(False, "late")
    assert failure_reasons == {"open bug: late"}


@pytest.mark.parametrize(
    ("has_reason", "assertion_holds", "outcome"),
    [(False, True, "passed"), (True, True, "xfailed"), (True, False, "failed")],
)
def test_expected_failure_hides_no_later_failure(pytester, has_reason, assertion_holds, outcome):
    pytester.makeini("[pytest]\nmarkers = real_time")
    pytester.makepyfile(f"""
        import pytest
        from expected_failures import record_expected_failure

        @pytest.mark.real_time
        def test_limit():
            if {has_reason}:
                record_expected_failure("late")
            assert {assertion_holds}
    """)
    result = pytester.runpytest("--junitxml=results.xml", plugins=[expected_failures])
    result.assert_outcomes(**{outcome: 1})
