"""CPU time and memory of a running process."""

from pathlib import Path


def read_cpu_seconds(pid):
    """Sums the scheduler's run time of all threads, which is exact, unlike the ticks in stat."""
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_memory_mib(pid, field="VmRSS"):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition(f"{field}:")[2].split()[0]) / 1024
