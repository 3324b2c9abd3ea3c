"""`fogrelay preflight` and `fogrelay status --fail-on-critical`."""

import re
import signal

import pytest
from cdn import start_packager
from operator_commands import Operator, find_free_address
from processes import run_fogrelay, wait_until

pytestmark = pytest.mark.real_time


@pytest.fixture
def operator(start_cluster):
    operator = Operator(start_cluster("--site-count", 2, "--fog-count", 6))
    operator.wait_for_summary(fog_nodes=6)
    wait_until(lambda: list_failures(operator) == [], "a passing preflight")
    return operator


def list_failures(operator, *arguments):
    result = operator.run_command("preflight", *arguments, check=False)
    failures = re.findall(r"^FAILED +(.*)", result.stdout, re.M)
    assert result.returncode == (1 if failures else 0), result.stdout + result.stderr
    return failures


def test_each_control_of_a_rehearsal_fails_until_it_is_undone(operator):
    for control, undo in [
        (["freeze-joins"], "resume-joins"),
        (["exclude-sites", 1], "include-sites"),
    ]:
        operator.send_control(*control)
        assert any(undo in text for text in list_failures(operator))
        operator.send_control(undo, *control[1:])
    wait_until(lambda: list_failures(operator) == [], "a passing preflight")


def test_forecast_is_compared_with_the_live_supply(operator):
    output = operator.run_command("preflight").stdout
    capacity = int(re.search(r"6 fog nodes .* carry (\d+) viewers", output)[1])
    assert list_failures(operator, "--viewers", capacity * 9 // 10) == []
    assert "expected viewers" in list_failures(operator, "--viewers", capacity * 2)[0]
    operator.send_control("set-expected-viewers", capacity * 2)
    assert f"of {capacity * 2} expected viewers" in list_failures(operator)[0]


def test_credential_of_another_cluster_fails(operator, tmp_path):
    key_directory = tmp_path / "other-keys"
    run_fogrelay("keygen", "--key-dir", key_directory)
    secret_path = operator.cluster.directory / "keys" / "control_secret"
    secret_path.write_text(run_fogrelay("token", "operator", "--key-dir", key_directory).stdout)
    assert "refuse the credential" in list_failures(operator)[0]


def test_stopped_encoder_is_critical(start_cluster):
    operator = Operator(
        start_cluster(
            "--site-count", 1, "--fog-count", 0, "--input", f"udp://{find_free_address()}"
        )
    )
    operator.wait_for_summary(stream="no_input")
    assert operator.run_command("status").returncode == 0
    assert operator.run_command("status", "--fail-on-critical", check=False).returncode == 1
    assert any("No input" in text for text in list_failures(operator))


def test_dead_scheduler_fails_the_preflight(operator):
    assert operator.run_command("status", "--fail-on-critical").returncode == 0
    operator.cluster.kill_member(operator.cluster.get_members("scheduler")[1], signal.SIGKILL)
    assert any("Unreachable: scheduler 1" in text for text in list_failures(operator))


def test_preflight_passes_with_a_packager(operator):
    address = find_free_address()
    start_packager(operator.cluster, arguments=["--admin-listen", address])
    path = operator.config_path
    path.write_text(f'packager_admins = ["{address}"]\n{path.read_text()}')
    wait_until(lambda: list_failures(operator) == [], "a passing preflight")


def test_rollout_needs_a_cdn(operator):
    operator.send_control("set-rollout", 0)
    assert "get no video" in list_failures(operator)[0]
    assert operator.run_command("status", "--fail-on-critical", check=False).returncode == 1
    operator.send_control("set-overflow-url", "https://cdn.example/index.m3u8")
    wait_until(lambda: list_failures(operator, "--viewers", 10**6) == [], "a passing preflight")
