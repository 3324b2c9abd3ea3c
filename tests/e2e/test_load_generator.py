"""Runs the cases of `make bench` briefly. Their speed is not judged."""

import collections
import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from namespaces import can_create_namespaces
from processes import BUILD_DIRECTORY, REPOSITORY, run_command, wait_until

sys.path.append(str(REPOSITORY / "benchmarks"))
import run_benchmarks
from open_bugs import OpenBugError

pytestmark = pytest.mark.real_time

CASE_NAMES = list(run_benchmarks.Runner(run_benchmarks.parse_arguments([])).list_cases())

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
        (
            "site --match-day 1 --fog-count 5 --webrtc 1 --browser-percent 70",
            ["answered_repairs_per_s", "feed_delivered_fraction", "delivered_fraction"],
        ),
        ("half_cpu --fog-count 2", ["cores_before"]),
        ("fog --webrtc 1 --client-count 5", ["payload_gbps"]),
        ("player --fog-count 24", ["cores"]),
        ("scheduler --fog-count 40 --join-rate 20", ["joins_per_s"]),
    ],
)
def test_a_case_completes_with_every_byte_correct(tmp_path, arguments, keys):
    command = [BUILD_DIRECTORY / "bin/fogrelay-load", *arguments.split(), "--seconds", 1]
    figures = json.loads(run_command(*command, "--work-directory", tmp_path).stdout)
    assert all(figures[key] > 0 for key in keys), figures
    assert figures.get("corrupt_count", 0) == 0


def run_benchmark_script(directory, *arguments):
    (directory / "bin").symlink_to(BUILD_DIRECTORY / "bin")
    command = [sys.executable, REPOSITORY / "benchmarks/run_benchmarks.py", *arguments]
    run_command(*command, "--build-directory", directory, timeout_s=300)
    return json.loads((directory / "bench.json").read_text())


@pytest.mark.parametrize("name", CASE_NAMES)
def test_each_case_of_make_bench_yields_the_figures_of_its_headlines(tmp_path, name):
    if name.endswith("_sender_only") and not can_create_namespaces():
        pytest.skip("needs network namespaces")
    [figures] = run_benchmark_script(tmp_path, name, "--tiny", "--seconds", 1)["runs"][name]
    assert figures
    # Only the keys of this case are real. Every other case has every key.
    runs = {other_name: [collections.defaultdict(lambda: 1)] for other_name in CASE_NAMES}
    headlines = run_benchmarks.compute_headlines(runs | {name: [dict.fromkeys(figures, 1)]})
    assert [key for key, value in headlines.items() if value is None] == []


requires_full_site = pytest.mark.skipif(
    "FOGRELAY_TEST_FULL_SITE" not in os.environ,
    reason="needs root and 24 idle cores; set FOGRELAY_TEST_FULL_SITE=1",
)


@requires_full_site
def test_edge_on_six_cores_answers_the_repairs_of_a_peak(tmp_path):
    report = run_benchmark_script(tmp_path, "site_match_day_sender_only")
    assert report["match_day_answered_repair_fraction"] >= 0.999


@requires_full_site
@pytest.mark.xfail(strict=False, raises=OpenBugError, reason="edge-with-half-its-cpu-time.md")
def test_edge_with_half_its_cpu_time_carries_match_day(tmp_path):
    case_name = "site_match_day_half_cpu_sender_only"
    [figures] = run_benchmark_script(tmp_path, case_name)["runs"][case_name]
    if figures["shortage_delivered_fraction"] < 0.45 or figures["recovery_s"] > 2:
        raise OpenBugError(f"{case_name} gave {figures}")


@requires_full_site
def test_edge_with_half_its_cpu_time_delivers_40_percent(tmp_path):
    report = run_benchmark_script(tmp_path, "site_half_cpu_sender_only")
    assert report["site_without_repairs_half_cpu_delivered_fraction"] >= 0.4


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
