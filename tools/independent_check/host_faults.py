"""Injects a fault into one host's processes, and describes the faults of a run."""

import json
import os
import signal
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from boundary_record import get_role
from host_run import map_stopped_track
from seeded_stream import NO_TRACK

LOCAL_KINDS = ("pause", "cpu_quota", "stopped_track")
EXTERNAL_KINDS = ("pause", "power_loss", "partition", "delay")
CPU_CGROUP_ROOT = Path("/sys/fs/cgroup/cpu")
CPU_PERIOD_US = 100_000


class HostFault(NamedTuple):
    """A line of faults.jsonl. Times are Unix times."""

    kind: str
    host: str
    start: float
    end: float
    role: str = ""  # Empty for all nodes of the host.
    value: float = 0  # The track, or the quota as a fraction of the CPU time used before.


def read_faults(path: Path) -> list[HostFault]:
    faults = [HostFault(**json.loads(line)) for line in path.read_text().splitlines()]
    if unknown_kinds := {fault.kind for fault in faults} - {*LOCAL_KINDS, *EXTERNAL_KINDS}:
        raise ValueError(f"{path} has the unknown kinds {sorted(unknown_kinds)}")
    return faults


def signal_groups(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):  # A player may have left.
            os.killpg(pid, signal_number)


@contextmanager
def pause_processes(pids: list[int]) -> Iterator[None]:
    signal_groups(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_groups(pids, signal.SIGCONT)


def measure_cpu_time_us(pids: list[int]) -> float:
    paths = (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(path.read_text().split()[0]) for path in paths) / 1000


@contextmanager
def limit_cpu(pids: list[int], fraction: float) -> Iterator[None]:
    """The processes share `fraction` of the CPU time that they used in the second before."""
    start_us = measure_cpu_time_us(pids)
    time.sleep(1)
    quota_us = int((measure_cpu_time_us(pids) - start_us) * fraction * CPU_PERIOD_US / 1e6)
    group = CPU_CGROUP_ROOT / f"fogrelay-check-{os.getpid()}"
    group.mkdir()
    try:
        (group / "cpu.cfs_quota_us").write_text(str(max(quota_us, 1000)))
        for pid in pids:
            (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        for member in (group / "cgroup.procs").read_text().split():
            (CPU_CGROUP_ROOT / "cgroup.procs").write_text(member)
        group.rmdir()


@contextmanager
def stop_track(record_directory: Path, track: int) -> Iterator[None]:
    stopped_track = map_stopped_track(record_directory)
    stopped_track.value = track
    try:
        yield
    finally:
        stopped_track.value = NO_TRACK


def inject_fault(
    record_directory: Path, host: str, kind: str, role: str, duration_s: float, value: float
) -> None:
    paths = [p for p in record_directory.glob("*.pid") if role in ("", get_role(p.stem))]
    pids = [int(path.read_text()) for path in paths]
    fault: AbstractContextManager[None]
    if kind == "stopped_track":
        fault = stop_track(record_directory, int(value))
    elif not pids:
        raise ValueError(f"{record_directory} lists no process with the role {role!r}")
    else:
        fault = pause_processes(pids) if kind == "pause" else limit_cpu(pids, value)
    with fault:
        start_time = time.time()
        time.sleep(duration_s)
    entry = HostFault(kind, host, start_time, time.time(), role, value)
    with (record_directory / "faults.jsonl").open("a") as log:
        log.write(json.dumps(entry._asdict()) + "\n")
