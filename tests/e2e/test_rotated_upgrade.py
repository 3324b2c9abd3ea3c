"""The present build, on the files that release 0.3.0 left after two key rotations."""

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

FIXTURE_DIRECTORY = REPOSITORY / "tests" / "fixtures" / "release-0.3.0" / "rotated"


class RotatedDeployment(Deployment):
    def __init__(self, pool, namespace):
        self.pool, self.prefix = pool, namespace.prefix
        self.directory = shutil.copytree(FIXTURE_DIRECTORY / "state", pool.directory / "state")
        self.date = time.strftime("%Y-%m-%d", time.gmtime())
        for path in list(self.directory.glob("data/*/deliveries/*")):
            path.rename(path.with_name(self.date + path.name[len(self.date) :]))
        (path,) = self.directory.glob("data/edge-0/sessions/*")
        path.rename(path.with_stem(f"{int(time.time()) // 60 - 1:010}"))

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
        self.assert_complete_log(FIXTURE_DIRECTORY)
        path = self.directory / "recording.ts"
        path.unlink(missing_ok=True)
        run_command(*self.make_command("fetch", "origin-0.toml"), "--output", path)
        digest = hashlib.sha256(path.read_bytes()).hexdigest()
        assert digest == (FIXTURE_DIRECTORY / "expected_output.sha256").read_text().strip()

    def rotate_keys(self):
        options = ["--key-dir", self.directory / "keys", "--overlap-s", 3]
        self.run_as_operator("rotate", *options)


@pytest.fixture
def deployment(pool, internet):
    return RotatedDeployment(pool, internet)


def read_lines(text, omitted_keys=()):
    records = map(json.loads, text.splitlines())
    return [{key: record[key] for key in record if key not in omitted_keys} for record in records]


def test_log_and_records_open_whole(deployment):
    deployment.start_servers()
    wait_until(
        lambda: deployment.run_as_operator("audit", check=False).returncode == 0, "the servers"
    )
    deployment.assert_same_recording()
    expected_audit = read_lines((FIXTURE_DIRECTORY / "expected_audit.jsonl").read_text())
    audit = read_lines(deployment.run_as_operator("audit").stdout)
    assert audit[: len(expected_audit)] == expected_audit

    sessions = deployment.run_as_operator("sessions", "fan", "--json").stdout
    expected_sessions = (FIXTURE_DIRECTORY / "expected_sessions.jsonl").read_text()
    for expected, actual in zip(
        read_lines(expected_sessions, ("start", "end")), read_lines(sessions), strict=True
    ):
        assert expected.items() <= actual.items()
    options = ["--by", "box", "--period", deployment.date[:7]]
    deliveries = deployment.run_as_operator("fleet export", *options).stdout
    assert deliveries == (FIXTURE_DIRECTORY / "expected_deliveries.csv").read_text()

    deployment.rotate_keys()  # The first generation whose content keys derive from the seed.
    deployment.assert_same_recording()


def test_credentials_and_controls_hold_also_at_a_site_with_an_empty_disk(deployment, stream_path):
    for role in ("edge", "scheduler"):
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
    for role, server in deployment.get_statuses().items():
        assert server["metrics"]["controls_unsigned"] == 0, role
    path = "data/scheduler-0/controls.json"
    expected_controls = json.loads((FIXTURE_DIRECTORY / "state" / path).read_text())
    controls = json.loads((deployment.directory / path).read_text())
    for key in ("revoked_nodes", "revoked_operators", "revoked_viewers", "versions"):
        assert controls[key] == expected_controls[key]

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
