"""Runs the cases of `make bench` briefly. Their speed is not judged."""

import json

import pytest
from processes import BUILD_DIRECTORY, run_command

pytestmark = pytest.mark.real_time


@pytest.mark.parametrize(
    ("arguments", "keys"),
    [
        ("handshake --join-rate 50", ["answers_per_core_s"]),
        ("kickoff --webrtc 1 --client-count 5 --join-rate 50", ["answers_per_s", "payload_gbps"]),
        ("site --fog-count 2", ["payload_gbps"]),
        ("fog --webrtc 1 --client-count 5", ["payload_gbps"]),
        ("scheduler --fog-count 40 --join-rate 20", ["joins_per_s"]),
    ],
)
def test_a_case_completes_with_every_byte_correct(tmp_path, arguments, keys):
    command = [BUILD_DIRECTORY / "bin/fogrelay-load", *arguments.split(), "--seconds", 1]
    figures = json.loads(run_command(*command, "--work-directory", tmp_path).stdout)
    assert all(figures[key] > 0 for key in keys), figures
    assert figures.get("corrupt_count", 0) == 0
