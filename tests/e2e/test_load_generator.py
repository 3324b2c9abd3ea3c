"""Runs the cases of `make bench` briefly. Their speed is not judged."""

import contextlib
import json
import subprocess
import sys
from pathlib import Path

import pytest
from namespaces import can_create_namespaces
from processes import BUILD_DIRECTORY, REPOSITORY, run_command, wait_until

pytestmark = pytest.mark.real_time

VETH_SCRIPT = """
import subprocess
from veth_pair import create_veth_pair, wrap_command
with create_veth_pair(1, polls_receive_queues=False) as topology:
    command = ["sh", "-c", "readlink /proc/self/ns/net && exec sleep 60"]
    subprocess.run(wrap_command(topology.client_namespace, command))
"""


@pytest.mark.parametrize(
    ("arguments", "keys"),
    [
        ("handshake --join-rate 50", ["answers_per_core_s"]),
        ("kickoff --webrtc 1 --client-count 5 --join-rate 50", ["answers_per_s", "payload_gbps"]),
        ("kickoff --join-rate 200 --server-thread-count 3", ["answers_per_s"]),
        (
            "site --fog-count 2 --webrtc 1 --browser-percent 70 --server-thread-count 3",
            ["delivered_fraction"],
        ),
        ("half_cpu --fog-count 2", ["cores_before"]),
        ("fog --webrtc 1 --client-count 5", ["payload_gbps"]),
        ("scheduler --fog-count 40 --join-rate 20", ["joins_per_s"]),
    ],
)
def test_a_case_completes_with_every_byte_correct(tmp_path, arguments, keys):
    command = [BUILD_DIRECTORY / "bin/fogrelay-load", *arguments.split(), "--seconds", 1]
    figures = json.loads(run_command(*command, "--work-directory", tmp_path).stdout)
    assert all(figures[key] > 0 for key in keys), figures
    assert figures.get("corrupt_count", 0) == 0


def has_process(namespace):
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if str((path / "ns/net").readlink()) == namespace:
                return True
    return False


@pytest.mark.skipif(not can_create_namespaces(), reason="needs network namespaces")
def test_a_killed_benchmark_leaves_no_process_in_its_namespace():
    command = [sys.executable, "-c", VETH_SCRIPT]
    with subprocess.Popen(
        command, cwd=REPOSITORY / "benchmarks", stdout=subprocess.PIPE, text=True
    ) as benchmark:
        namespace = benchmark.stdout.readline().strip()
        assert has_process(namespace)
        benchmark.kill()
    wait_until(lambda: not has_process(namespace), f"{namespace} has no process")
