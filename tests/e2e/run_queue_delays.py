"""A pytest plugin that measures how long the threads of a real-time test wait for a CPU.

The test's threads are those of this process and its descendants. Times are Unix times in seconds.
"""

import collections
import itertools
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

MONITOR_PATH = Path(__file__).with_name("run_queue_monitor.py")

log_path: Path | None = None  # Of the running test.


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item):
    global log_path
    if item.get_closest_marker("real_time") is None:
        yield
        return
    command = [sys.executable, MONITOR_PATH, str(os.getpid())]
    with tempfile.NamedTemporaryFile() as log:
        monitor = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log)
        log_path = Path(log.name)
        yield
        log_path = None
        monitor.terminate()
        monitor.communicate()


def measure_run_queue_delay_s(start_time: float, end_time: float, window_s: float) -> float:
    """Returns the longest total delay of one thread in `window_s` of the interval."""
    clock_offset_s = time.time() - time.monotonic()
    samples_by_thread = collections.defaultdict(list)
    for line in log_path.read_text().split("\n")[:-1] if log_path else []:
        thread_id, *fields = line.split()
        start, end, delay_s = map(float, fields)
        if end + clock_offset_s > start_time and start + clock_offset_s < end_time:
            samples_by_thread[thread_id].append((end, delay_s))
    longest_delay_s = 0.0
    for samples in samples_by_thread.values():
        for index, (first_end, _) in enumerate(samples):
            window = itertools.takewhile(
                lambda sample, limit=first_end + window_s: sample[0] < limit, samples[index:]
            )
            longest_delay_s = max(longest_delay_s, sum(delay_s for _, delay_s in window))
    return longest_delay_s
