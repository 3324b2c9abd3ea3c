"""Measures how long the threads of a process tree wait for a CPU, until standard input is closed.

Usage: run_queue_monitor.py ROOT_PID. Prints "THREAD START_S END_S DELAY_S" for each thread and
sampling interval with a delay, on the monotonic clock.
"""

import contextlib
import os
import select
import sys
import time

SAMPLING_INTERVAL_S = 0.25
MIN_DELAY_S = 0.002


def read_fields(path: str) -> list[bytes]:
    """Returns no fields if the thread has ended."""
    try:
        with open(path, "rb", buffering=0) as file:
            return file.read().split()
    except (FileNotFoundError, ProcessLookupError):
        return []


def read_total_delays_s(pid: int) -> dict[str, float]:
    """Returns the time that each thread of `pid` and its descendants has spent in a run queue."""
    delays_s = {}
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            directory = f"/proc/{pid}/task/{thread_id}"
            if fields := read_fields(f"{directory}/schedstat"):
                delays_s[thread_id] = int(fields[1]) / 1e9
            for child_pid in set(map(int, read_fields(f"{directory}/children"))) - {os.getpid()}:
                delays_s |= read_total_delays_s(child_pid)
    return delays_s


def is_background_thread(thread_id: str, root_pid: int) -> bool:
    """True if the product has lowered the thread by 19 levels, and so has chosen to let it wait."""
    try:
        priority, root_priority = (
            os.getpriority(os.PRIO_PROCESS, pid) for pid in (int(thread_id), root_pid)
        )
        program_name = os.path.basename(os.readlink(f"/proc/{thread_id}/exe"))
    except OSError:
        return False
    return priority >= min(root_priority + 19, 19) and program_name.startswith("fogrelay")


def report_delays(root_pid: int) -> None:
    start_time, previous_delays_s = time.monotonic(), read_total_delays_s(root_pid)
    while not select.select([sys.stdin], [], [], SAMPLING_INTERVAL_S)[0]:
        delays_s, end_time = read_total_delays_s(root_pid), time.monotonic()
        for thread_id, total_s in delays_s.items():
            # A sample can omit a thread, so an unknown one may be older than the interval.
            delay_s = total_s - previous_delays_s.get(thread_id, total_s)
            if delay_s >= MIN_DELAY_S and not is_background_thread(thread_id, root_pid):
                print(f"{thread_id} {start_time:.3f} {end_time:.3f} {delay_s:.4f}")
        sys.stdout.flush()
        start_time, previous_delays_s = end_time, delays_s


if __name__ == "__main__":
    report_delays(int(sys.argv[1]))
