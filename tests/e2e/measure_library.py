"""Measures the CPU time and memory of libfogrelay's example on a 4 Mbps stream from 30 fog nodes.

Usage: /usr/bin/python3 tests/e2e/measure_library.py

Exits with 1 if the median run exceeds 1% of a core or 16 MiB.
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster
from library_example import build_with_cmake, install_library
from processes import ProcessPool, stop_process
from resource_usage import read_cpu_seconds, read_memory_mib

RUN_COUNT = 3
WARM_UP_S = 4
DURATION_S = 15
MAX_CPU_PERCENT = 1
MAX_MEMORY_MIB = 16


def measure_run(pool, program, cluster, index):
    name = f"library-{index}"
    config_path = cluster.write_config(
        name, {"token": cluster.issue_token("viewer", "--subject", name)}
    )
    process = pool.start_process(name, [program, config_path, "/dev/null", 10**12])
    time.sleep(WARM_UP_S)
    start_cpu_seconds = read_cpu_seconds(process.pid)
    time.sleep(DURATION_S)
    cpu_percent = 100 * (read_cpu_seconds(process.pid) - start_cpu_seconds) / DURATION_S
    memory_mib = read_memory_mib(process.pid, "VmHWM")
    written_size = int(Path(f"/proc/{process.pid}/io").read_text().split("wchar:")[1].split()[0])
    stop_process(process)
    mbps = written_size * 8e-6 / (WARM_UP_S + DURATION_S)
    assert mbps > 3.5, f"the player received only {mbps:.1f} Mbps"
    print(f"run {index}: {cpu_percent:.2f}% of a core, {memory_mib:.1f} MiB peak, {mbps:.1f} Mbps")
    return cpu_percent, memory_mib


def main():
    with tempfile.TemporaryDirectory() as directory:
        pool = ProcessPool(Path(directory))
        program = build_with_cmake(
            install_library(pool.directory / "prefix"), pool.directory / "example"
        )
        try:
            cluster = Cluster(pool, pool.directory / "cluster")
            results = [measure_run(pool, program, cluster, index) for index in range(RUN_COUNT)]
        finally:
            pool.stop_processes()
    cpu_percent, memory_mib = map(statistics.median, zip(*results, strict=True))
    return 0 if cpu_percent <= MAX_CPU_PERCENT and memory_mib <= MAX_MEMORY_MIB else 1


if __name__ == "__main__":
    sys.exit(main())
