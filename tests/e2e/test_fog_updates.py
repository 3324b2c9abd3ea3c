"""Signed updates of a fleet of real fog nodes."""

import functools
import http.server
import re
import signal
import threading
import time
from pathlib import Path

import pytest
from cluster import FogNode, wait_for_log, wait_for_playback
from operator_commands import Operator
from processes import BUILD_DIRECTORY, run_command, run_fogrelay, stop_process, wait_until
from stream_checks import assert_no_skips

STATIC_FOG = BUILD_DIRECTORY / "bin" / "fogrelay-fog"
VERSION = re.search(r"\d+\.\d+\.\d+", run_fogrelay("--version").stdout)[0]
NEW_VERSION = re.sub(r"\d", "9", VERSION)


class UpdateHandler(http.server.SimpleHTTPRequestHandler):
    def copyfile(self, source, outputfile):
        if not self.path.endswith(".toml"):
            outputfile.write(source.read(100_000))
            self.server.download_started.set()
            self.server.download_allowed.wait()
        super().copyfile(source, outputfile)

    def log_message(self, *arguments):
        pass


class UpdateService(http.server.ThreadingHTTPServer):
    """An operator's key and web server. Downloads stall while `download_allowed` is clear."""

    request_queue_size = 128

    def __init__(self, parent_directory):
        self.directory = parent_directory / "public"
        self.key_path = parent_directory / "update_key"
        super().__init__(
            ("127.0.0.1", 0), functools.partial(UpdateHandler, directory=self.directory)
        )
        self.download_started = threading.Event()
        self.download_allowed = threading.Event()
        self.download_allowed.set()
        key_line = run_fogrelay("update", "keygen", "--key-file", self.key_path).stdout
        self.node_keys = {
            "update_url": f"http://127.0.0.1:{self.server_port}",
            "update_public_key": key_line.split('"')[1],
            "update_interval_s": 1,
        }

    def run_update(self, command, *arguments, **options):
        flags = ["--key-file", self.key_path, "--directory", self.directory]
        return run_fogrelay("update", command, *flags, *arguments, **options)


@pytest.fixture
def service(tmp_path):
    with UpdateService(tmp_path) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.download_allowed.set()
        server.shutdown()


@pytest.fixture
def new_program(tmp_path):
    path = tmp_path / "new-program"
    old_text, new_text = (f"{version}\0".encode() for version in (VERSION, NEW_VERSION))
    path.write_bytes(STATIC_FOG.read_bytes().replace(old_text, new_text))
    return path


def compile_program(path, statement):
    source = f"#include <stdlib.h>\n#include <unistd.h>\nint main() {{ {statement} }}"
    run_command("cc", "-xc", "-", "-o", path, input=source)
    return path


def start_fleet(start_cluster, service, node_count):
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 0)
    return cluster, cluster.start_fog_nodes(node_count, program=[STATIC_FOG], **service.node_keys)


def read_version(node, state):
    """Returns None unless the node runs and is in `state`."""
    status = run_command(*node.command, "status", check=False).stdout
    match = re.search(f"^version: (.*)\nfleet_state: {state}$", status, re.MULTILINE)
    return match and match[1]


def wait_for_version(nodes, version, state="idle"):
    for node in nodes:
        description = f"{node.process.log_path.name} to be {state} with version {version}"
        wait_until(lambda node=node: read_version(node, state) == version, description, 60, 0.2)


def list_updated_nodes(nodes):
    return [node for node in nodes if "updating to" in node.process.log_path.read_text()]


def cut_power(pool, node):
    """Kills the supervisor, which its children do not outlive, and starts it again."""
    stop_process(node.process, signal.SIGKILL)
    return FogNode(pool.start_process(f"restarted-{node.process.pid}", node.command), node.command)


def test_fleet_updates_in_stages_and_only_between_matches(start_cluster, service, new_program):
    cluster, nodes = start_fleet(start_cluster, service, 30)
    operator = Operator(cluster)
    service.run_update("start", "--percent", 10, new_program)
    time.sleep(3)
    assert list_updated_nodes(nodes) == []

    operator.send_control("end-match")
    wait_until(lambda: all(read_version(node, "idle") for node in nodes), "an idle fleet", 60, 1)
    wait_until(lambda: len(list_updated_nodes(nodes)) >= 3, "the first stage")
    time.sleep(3)
    assert len(list_updated_nodes(nodes)) == 3
    wait_for_version(list_updated_nodes(nodes), NEW_VERSION)

    service.download_allowed.clear()
    service.download_started.clear()
    service.run_update("start", "--percent", 100)
    assert service.download_started.wait(10)
    service.run_update("halt")
    service.download_allowed.set()
    time.sleep(3)
    assert len(list_updated_nodes(nodes)) == 3

    service.run_update("start", "--percent", 100)
    wait_for_version(nodes, NEW_VERSION)
    operator.send_control("start-match")
    wait_for_version(nodes, NEW_VERSION, "ready")
    player = cluster.start_player()
    wait_for_playback([player], 0.5)
    assert player.get_fog_fraction(-10) > 0.9
    assert_no_skips(player)
    assert [stop_process(node.process) for node in nodes] == [0] * 30


def test_failed_updates_leave_every_node_running(
    start_cluster, pool, service, new_program, tmp_path
):
    cluster, nodes = start_fleet(start_cluster, service, 30)
    operator = Operator(cluster)
    operator.send_control("end-match")
    wait_for_version(nodes, VERSION)

    def assert_unchanged_after(log_text):
        for node in nodes:
            wait_for_log(node.process, log_text)
        wait_for_version(nodes, VERSION)

    service.run_update("start", "--percent", 100, compile_program(tmp_path / "crash", "abort();"))
    assert_unchanged_after("it has ended 3 times")
    manifest_path = service.directory / "update.toml"
    earlier_manifest = manifest_path.read_text()
    hanging_program = compile_program(tmp_path / "hang", "pause();")
    service.run_update("start", "--percent", 100, "--ready-timeout-s", 5, hanging_program)
    assert_unchanged_after("it has not been ready for 5 s")
    manifest_path.write_text(earlier_manifest)
    assert_unchanged_after("precedes the accepted serial")
    manifest_path.unlink()

    operator_key = service.key_path.read_text()
    service.key_path.write_text("ab" * 32)
    service.run_update("start", "--percent", 100, new_program)
    assert_unchanged_after("signature is invalid")
    manifest_path.unlink()
    service.key_path.write_text(operator_key)

    service.download_allowed.clear()
    service.download_started.clear()
    output = service.run_update("start", "--percent", 100, new_program).stdout
    assert service.download_started.wait(10)
    published_path = service.directory / output.split()[-2]
    nodes = [cut_power(pool, node) for node in nodes]
    wait_for_version(nodes, VERSION)
    published_path.write_bytes(new_program.read_bytes()[:-1])
    service.download_allowed.set()
    assert_unchanged_after("has another hash")

    published_path.write_bytes(new_program.read_bytes())
    for index, node in enumerate(nodes):
        wait_for_log(node.process, "updating to")
        nodes[index] = cut_power(pool, node)
    wait_for_version(nodes, NEW_VERSION)


def test_node_returns_to_its_last_confirmed_download(
    start_cluster, pool, service, new_program, tmp_path
):
    cluster, (node,) = start_fleet(start_cluster, service, 1)
    operator = Operator(cluster)
    service.run_update("start", "--percent", 100, new_program)
    operator.send_control("end-match")
    wait_for_version([node], NEW_VERSION)
    operator.send_control("start-match")
    wait_for_log(node.process, "confirmed program", 60)
    operator.send_control("end-match")
    service.run_update("start", "--percent", 100, compile_program(tmp_path / "exit", "exit(0);"))
    wait_for_log(node.process, "it has ended 3 times", 60)
    wait_for_version([node], NEW_VERSION)

    (stored_path,) = cluster.directory.glob("data/*/updates/*/fogrelay-fog")
    assert stop_process(node.process) == 0
    stored_path.write_bytes(b"")
    node = FogNode(pool.start_process("restarted", node.command), node.command)
    wait_for_version([node], VERSION)
    assert "its file is damaged" in node.process.log_path.read_text()


def test_update_command_refuses_what_would_harm_the_fleet(service, new_program, tmp_path):
    def assert_refused(text, *arguments):
        result = service.run_update(*arguments, check=False)
        assert result.returncode != 0 and text in result.stderr

    assert_refused("does not exist", "halt")
    assert_refused("is no ELF program", "start", "--percent", 1, Path(__file__))
    truncated_path = tmp_path / "truncated-program"
    truncated_path.write_bytes(new_program.read_bytes()[:-1])
    assert_refused("is truncated", "start", "--percent", 1, truncated_path)
    assert_refused("second program", "start", "--percent", 1, new_program, STATIC_FOG)
    assert_refused("--percent", "start", "--percent", 101, new_program)
    assert not (service.directory / "update.toml").exists()
    service.run_update("start", "--percent", 1, new_program)
    service.key_path.write_text("ab" * 32)
    assert_refused("signature is invalid", "halt")
    service.directory = tmp_path
    assert_refused("which is public", "start", "--percent", 1, new_program)
