"""The present build, on the files that earlier releases left after two key rotations."""

import hashlib
import json
import shutil
import time

import pytest
from cluster import FogNode, Player, wait_for_log, wait_for_playback
from processes import FOGRELAY, REPOSITORY, run_command, stop_process, wait_until
from stream_checks import assert_no_skips
from test_upgrade import Deployment
from viewer_tokens import sign_token

RELEASE_NAMES = ["release-0.1.0-second", "release-0.2.0", "release-0.3.0"]


class RotatedDeployment(Deployment):
    def __init__(self, pool, namespace, release_name):
        self.pool, self.prefix = pool, namespace.prefix
        # In 0.1.0, controls had no versions, and only sites stored revoked accounts and fog nodes.
        self.has_replicated_controls = release_name != "release-0.1.0-second"
        self.fixture_directory = REPOSITORY / "tests" / "fixtures" / release_name / "rotated"
        self.directory = shutil.copytree(self.fixture_directory / "state", pool.directory / "state")
        self.date = time.strftime("%Y-%m-%d", time.gmtime())
        for path in list(self.directory.glob("data/*/deliveries/*")):
            path.rename(path.with_name(self.date + path.name[len(self.date) :]))
        session_paths = sorted(self.directory.glob("data/edge-0/sessions/*"), reverse=True)
        for age_minutes, path in enumerate(session_paths, start=1):
            path.rename(path.with_stem(f"{int(time.time()) // 60 - age_minutes:010}"))

    def run_as_operator(self, subcommand, *arguments, name="alice", check=True):
        command = [*self.prefix, FOGRELAY, *subcommand.split()]
        return run_command(
            *command, "--config", self.directory / f"{name}.toml", *arguments, check=check
        )

    def start_viewer(self, subject):
        key = (self.directory / "keys" / "viewer_token_secret").read_bytes().strip()
        text = f'cluster_file = "first-cluster.toml"\ntoken = "{sign_token(key, sub=subject)}"\n'
        (self.directory / f"{subject}.toml").write_text(text)
        paths = (self.directory / f"{subject}.ts", self.directory / f"{subject}.jsonl")
        command = self.make_command("play", f"{subject}.toml")
        command += ["--output", paths[0], "--events", paths[1]]
        return Player(self.pool.start_process(subject, command), *paths)

    def assert_same_recording(self):
        self.assert_complete_log(self.fixture_directory)
        path = self.directory / "recording.ts"
        path.unlink(missing_ok=True)
        run_command(*self.make_command("fetch", "origin-0.toml"), "--output", path)
        digest = hashlib.sha256(path.read_bytes()).hexdigest()
        assert digest == (self.fixture_directory / "expected_output.sha256").read_text().strip()

    def repeat_unreplicated_controls(self):
        """The changelog's step for controls that the origin lacks."""
        if self.has_replicated_controls:
            return
        self.run_as_operator("control", "revoke-accounts", "unpaid")
        self.run_as_operator("control", "revoke-nodes", 77)
        self.run_as_operator("control", "start-match")

        def count_unsigned_servers():
            servers = self.get_statuses().values()
            return sum(server["metrics"]["controls_unsigned"] for server in servers)

        wait_until(lambda: count_unsigned_servers() == 0, "the origin's signature of the controls")

    def rotate_keys(self):
        options = ["--key-dir", self.directory / "keys", "--overlap-s", 3]
        self.run_as_operator("rotate", *options)


@pytest.fixture(params=RELEASE_NAMES)
def deployment(pool, internet, request):
    return RotatedDeployment(pool, internet, request.param)


def read_lines(text, omitted_keys=()):
    records = map(json.loads, text.splitlines())
    return [{key: record[key] for key in record if key not in omitted_keys} for record in records]


def test_log_and_records_open_whole(deployment):
    deployment.start_servers()
    wait_until(
        lambda: deployment.run_as_operator("audit", check=False).returncode == 0, "the servers"
    )
    deployment.assert_same_recording()
    expected_audit = read_lines((deployment.fixture_directory / "expected_audit.jsonl").read_text())
    audit = read_lines(deployment.run_as_operator("audit").stdout)
    assert audit[: len(expected_audit)] == expected_audit

    sessions = deployment.run_as_operator("sessions", "fan", "--json").stdout
    expected_sessions = (deployment.fixture_directory / "expected_sessions.jsonl").read_text()
    for expected, actual in zip(
        read_lines(expected_sessions, ("start", "end")), read_lines(sessions), strict=True
    ):
        assert expected.items() <= actual.items()
    options = ["--by", "box", "--period", deployment.date[:7]]
    deliveries = deployment.run_as_operator("fleet export", *options).stdout
    assert deliveries == (deployment.fixture_directory / "expected_deliveries.csv").read_text()

    deployment.repeat_unreplicated_controls()
    deployment.rotate_keys()  # The first generation whose content keys derive from the seed.
    deployment.assert_same_recording()


def test_credentials_and_controls_hold_also_at_a_site_with_an_empty_disk(deployment, stream_path):
    for role in ("edge", "scheduler") if deployment.has_replicated_controls else ():
        shutil.rmtree(deployment.directory / "data" / f"{role}-0")
    deployment.start_servers("--input", stream_path, "--mean-rate-kbps", 4000)
    node = FogNode(
        deployment.pool.start_process("fog", command := deployment.make_command("fog", "fog.toml")),
        command,
    )
    viewer = deployment.start_viewer("fan")
    wait_for_log(deployment.start_viewer("unpaid").process, "revoked account")
    wait_for_playback([viewer], 1)
    wait_until(lambda: node.get_metric("fog_stripes"), "the enrolment of the fog node")
    path = "data/scheduler-0/controls.json"
    expected_controls = json.loads((deployment.fixture_directory / "state" / path).read_text())
    controls = json.loads((deployment.directory / path).read_text())
    for key in ("revoked_nodes", "revoked_operators", "revoked_viewers"):
        assert controls[key] == expected_controls[key]
    if deployment.has_replicated_controls:
        assert controls["versions"] == expected_controls["versions"]
    deployment.repeat_unreplicated_controls()
    for role, server in deployment.get_statuses().items():
        assert server["metrics"]["controls_unsigned"] == 0, role

    for name, exit_code in (("alice", 0), ("bob", 1), ("operator", 1)):
        result = deployment.run_as_operator("control", "resume-joins", name=name, check=False)
        assert result.returncode == exit_code, name
    assert "fogrelay token operator" in result.stderr
    deployment.reissue_control_secret()
    deployment.run_as_operator("control", "resume-joins", name="operator")

    deployment.rotate_keys()
    wait_for_playback([viewer], 1)
    assert_no_skips(viewer)
    assert stop_process(viewer.process) == 0
