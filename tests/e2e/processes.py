"""Child processes and polling for the end-to-end tests."""

import os
import signal
import subprocess
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("FOGRELAY_BUILD_DIRECTORY", REPOSITORY / "build"))
FOGRELAY = BUILD_DIRECTORY / "bin" / "fogrelay"
# The command prefix for CPU-bound work in a real-time test, which must not delay the other tests.
LOW_PRIORITY = ["nice", "-n", "19"]


def wait_for_value(read_value, predicate, description, timeout_s=30, interval_s=0.05):
    """Returns the first result of read_value() that `predicate` accepts."""
    deadline = time.monotonic() + timeout_s
    while not predicate(value := read_value()):
        assert time.monotonic() < deadline, (
            f"timeout after {timeout_s} s: {description}; last value: {value!r:.150}"
        )
        time.sleep(interval_s)
    return value


def wait_until(predicate, description, timeout_s=30, interval_s=0.05):
    """Returns the first true result of predicate()."""
    return wait_for_value(predicate, bool, description, timeout_s, interval_s)


def run_command(*arguments, check=True, timeout_s=60, **options):
    """Runs a command to its end and captures its output as text."""
    result = subprocess.run(
        list(map(str, arguments)), capture_output=True, text=True, timeout=timeout_s, **options
    )
    assert not check or result.returncode == 0, f"{result.args}: {result.stderr}"
    return result


def run_fogrelay(*arguments, **options):
    return run_command(FOGRELAY, *arguments, **options)


def is_running(pid):
    """A process keeps its ports and locks until its last thread ends, even if it is a zombie."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return "\nState:\tZ" not in status or "\nThreads:\t1\n" not in status


def stop_process(process, signal_number=signal.SIGTERM):
    """Returns the exit code. Kills a process that ignores the signal."""
    process.send_signal(signal_number)
    process.send_signal(signal.SIGCONT)
    try:
        return process.wait(timeout=15)
    except subprocess.TimeoutExpired:
        process.kill()
        return process.wait()


class ProcessPool:
    """Starts processes with their output in <directory>/<name>.log, and stops them all."""

    def __init__(self, directory):
        self.directory = directory
        self.processes = []

    def start_process(self, name, arguments):
        log_path = self.directory / f"{name}.log"
        with log_path.open("ab") as log:
            process = subprocess.Popen(
                list(map(str, arguments)), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        process.log_path = log_path
        self.processes.append(process)
        return process

    def stop_processes(self):
        while self.processes:
            stop_process(self.processes.pop())
