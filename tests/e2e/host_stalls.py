"""A pytest plugin that measures host stalls, and tells which chunk deadlines they overlap.

stall_monitor.cpp writes the stall log. All times here are Unix times in seconds, as in a player's
events. journal/host-stalls.md explains MIN_STALL_S.
"""

import collections
import math
import os
import subprocess
import tempfile
import time
from pathlib import Path

from expected_failures import record_expected_failure
from processes import BUILD_DIRECTORY

LOG_PATH_VARIABLE = "FOGRELAY_STALL_LOG"
PLAYOUT_DEADLINE_S = 2
# A chunk is excused if one CPU or the disk stalls this long between its origin time and deadline.
MIN_STALL_S = 0.5
MAX_CHUNKS_PER_SECOND = 20  # Of a 4 Mbps stream.

test_start_time = time.time()


def pytest_configure(config):
    monitor_path = BUILD_DIRECTORY / "bin" / "stall_monitor"
    if LOG_PATH_VARIABLE in os.environ:  # An xdist worker shares its controller's monitor.
        return
    if not monitor_path.exists():
        return
    directory = tempfile.TemporaryDirectory()
    config.add_cleanup(directory.cleanup)
    os.environ[LOG_PATH_VARIABLE] = f"{directory.name}/stalls"
    with open(os.environ[LOG_PATH_VARIABLE], "w") as log:
        command = [monitor_path, f"{directory.name}/probe"]
        monitor = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log)
        config.add_cleanup(monitor.communicate)


def pytest_runtest_logstart():
    global test_start_time
    test_start_time = time.time()


def read_stalls(start_time, end_time):
    """Returns (resource, start time, end time) of each stall, clipped to the interval."""
    if LOG_PATH_VARIABLE not in os.environ:
        return []
    clock_offset_s = time.time() - time.monotonic()
    stalls = []
    for line in Path(os.environ[LOG_PATH_VARIABLE]).read_text().split("\n")[:-1]:
        resource, start_text, end_text = line.split()
        start = max(start_time, float(start_text) + clock_offset_s)
        end = min(end_time, float(end_text) + clock_offset_s)
        if start < end:
            stalls.append((resource, start, end))
    return stalls


def measure_stall_s(start_time, end_time):
    """Returns the total stall time in the interval of the resource that stalled the most."""
    durations = collections.Counter()
    for resource, start, end in read_stalls(start_time, end_time):
        durations[resource] += end - start
    return max(durations.values(), default=0)


def is_chunk_excused(origin_time):
    is_excused = measure_stall_s(origin_time, origin_time + PLAYOUT_DEADLINE_S) >= MIN_STALL_S
    if is_excused:
        record_expected_failure("a host stall raised a limit of 0 skips or gaps")
    return is_excused


def count_excused_chunks():
    """Returns how many chunks of the running test one viewer may have skipped: 0 without a stall.

    Only for a viewer that counts its skips. For one that logs them, see assert_no_skips.
    """
    first_origin_time = test_start_time - PLAYOUT_DEADLINE_S
    chunk_count = math.ceil((time.time() - first_origin_time) * MAX_CHUNKS_PER_SECOND)
    if measure_stall_s(first_origin_time, time.time()) < MIN_STALL_S:
        return 0
    return sum(
        is_chunk_excused(first_origin_time + index / MAX_CHUNKS_PER_SECOND)
        for index in range(chunk_count)
    )


def measure_excused_duration_s():
    """Returns the duration of the chunks that count_excused_chunks counts."""
    return count_excused_chunks() / MAX_CHUNKS_PER_SECOND


def describe_longest_stall():
    stalls = read_stalls(test_start_time, time.time())
    resource, start, end = max(stalls, key=lambda stall: stall[2] - stall[1], default=("", 0, 0))
    return f"Longest host stall during the test: {1000 * (end - start):.0f} ms {resource}"
