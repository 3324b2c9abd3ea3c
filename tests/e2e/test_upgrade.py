"""The present build, on the unchanged files of release 0.1.0."""

import json
import shutil
import time

import pytest
from cluster import FogNode, wait_for_log
from library_example import assert_flawless_recording, build_with_cmake, install_library
from processes import FOGRELAY, REPOSITORY, run_command, wait_until

RELEASE_DIRECTORY = REPOSITORY / "tests" / "fixtures" / "release-0.1.0"
INPUT_URL = "udp://127.0.0.1:14100"


class Deployment:
    """A copy of the state directory. Its files have fixed ports, so it needs a namespace."""

    def __init__(self, pool, namespace):
        self.pool = pool
        self.prefix = namespace.prefix
        self.directory = shutil.copytree(RELEASE_DIRECTORY / "state", pool.directory / "state")

    def make_command(self, subcommand, config_name):
        return [*self.prefix, FOGRELAY, subcommand, "--config", self.directory / config_name]

    def start_role(self, role, *arguments):
        command = self.make_command(role, f"{role}-0.toml")
        return self.pool.start_process(role, [*command, *arguments])

    def start_servers(self, *origin_arguments):
        self.start_role("edge")
        self.start_role("scheduler")
        wait_for_log(self.start_role("origin", *origin_arguments), "] ready")
        wait_until(lambda: len(self.get_statuses()) == 3, "the status of each server")

    def reissue_control_secret(self):
        path = self.directory / "keys" / "control_secret"
        run_command(FOGRELAY, "token", "operator", "--key-dir", path.parent, "--output", path)

    def get_statuses(self):
        result = run_command(*self.make_command("status", "operator.toml"), "--json", check=False)
        servers = json.loads(result.stdout)["servers"]
        return {server["role"]: server for server in servers if "controls" in server}

    def assert_complete_log(self, fixture_directory=RELEASE_DIRECTORY):
        path = self.directory / "manifest.jsonl"
        run_command(*self.make_command("fetch", "origin-0.toml"), "--manifest", path)
        expected_lines = (fixture_directory / "expected_manifest.jsonl").read_text().splitlines()
        for expected, actual in zip(expected_lines, path.read_text().splitlines(), strict=True):
            assert json.loads(expected).items() <= json.loads(actual).items()

    def assert_controls_in_force(self):
        servers = self.get_statuses()
        for role in ("origin", "edge", "scheduler"):
            path = RELEASE_DIRECTORY / "state" / "data" / f"{role}-0" / "controls.json"
            expected = json.loads(path.read_text())
            expected.pop("site_list", None)
            assert expected.items() <= servers[role]["controls"].items()
        assert servers["origin"]["metrics"]["origin_declared_peak_bytes_per_second"] == 600_000


@pytest.fixture
def deployment(pool, internet):
    return Deployment(pool, internet)


def test_roles_keep_the_log_the_controls_and_the_usage(deployment):
    first_month = time.strftime("%Y-%m", time.gmtime())
    node = FogNode(deployment.start_role("fog"), deployment.make_command("fog", "fog-0.toml"))
    wait_for_log(node.process, "uses UDP")
    status = node.run_control("status")
    assert {"state": "paused", "upload_cap_mbps": "12.5"}.items() <= status.items()
    # The stored month is 9999-12, and its usage counts for the month of the clock.
    assert status["month"] in (first_month, time.strftime("%Y-%m", time.gmtime()))
    assert float(status["used_gb"]) >= 0.000008

    deployment.start_servers()
    deployment.assert_complete_log()
    deployment.assert_controls_in_force()
    assert deployment.get_statuses()["edge"]["metrics"]["edge_site_list_version"] == 7
    deployment.reissue_control_secret()
    run_command(*deployment.make_command("control", "operator.toml"), "include-sites", 0)
    node.run_control("resume")
    wait_until(lambda: node.get_metric("fog_stripes"), "the enrolment of the fog node")


def test_origin_keeps_a_log_with_zstd_chunks(deployment):
    log_directory = deployment.directory / "data" / "origin-0" / "log"
    shutil.rmtree(log_directory)
    shutil.copytree(RELEASE_DIRECTORY / "zstd" / "log", log_directory)
    wait_for_log(deployment.start_role("origin", "--set", "pack_chunks=true"), "] ready")
    deployment.assert_complete_log(RELEASE_DIRECTORY / "zstd")


def test_up_keeps_the_log_and_the_controls(deployment, start_cluster):
    options = ["--site-count", 1, "--fog-count", 0, "--base-port", 14000, "--input", INPUT_URL]
    start_cluster(*options, prefix=deployment.prefix, directory=deployment.directory)
    deployment.assert_complete_log()
    deployment.assert_controls_in_force()


def test_c_example_records_with_the_old_and_the_new_header(deployment, stream_path, tmp_path):
    prefix = install_library(tmp_path / "library")
    library_directory = next(prefix.rglob("libfogrelay.so")).parent
    example_directory = RELEASE_DIRECTORY / "example"
    old_program = tmp_path / "record_stream"
    run_command(
        *["cc", "-o", old_program, example_directory / "record_stream.c"],
        *[f"-I{RELEASE_DIRECTORY / 'include'}", f"-L{library_directory}", "-lfogrelay"],
        f"-Wl,-rpath,{library_directory}",
    )
    new_program = build_with_cmake(prefix, tmp_path / "example", example_directory)

    deployment.start_servers("--input", stream_path)
    deployment.reissue_control_secret()
    run_command(*deployment.make_command("control", "operator.toml"), "resume-joins")
    for program in (old_program, new_program):
        output_path = tmp_path / "output.ts"
        arguments = [deployment.directory / "player.toml", output_path, 500_000]
        result = run_command(*deployment.prefix, program, *arguments)
        assert_flawless_recording(result.stdout, output_path, stream_path, deployment.directory)
