"""`fogrelay up`, keys and the command line."""

import os
import re
import signal
import socket
import stat
import urllib.request
from pathlib import Path

import pytest
from cluster import Cluster, wait_for_playback
from namespaces import Namespace, can_create_namespaces
from operator_commands import Operator, find_free_port
from processes import REPOSITORY, is_running, run_command, run_fogrelay, stop_process, wait_until

SMALL_CLUSTER = ["--site-count", 1, "--fog-count", 2]


@pytest.mark.sanitize
def test_default_cluster_serves_video_keeps_secrets_and_stops(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    url = cluster.description["player_url"]
    wait_until(lambda: url in cluster.process.log_path.read_text(), "the printed URL")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert b"<video" in opener.open(url, timeout=10).read()
    wait_for_playback([cluster.start_player()], 1)

    pids = [member.pid for member in cluster.members]
    sockets = [
        line.split()[4]
        for line in run_command("ss", "-Hlntup").stdout.splitlines()
        if any(f"pid={pid}," in line for pid in pids)
    ]
    assert sockets and all(address.startswith("127.0.0.1:") for address in sockets)

    key_paths = list((cluster.directory / "keys").iterdir())
    token_paths = [cluster.directory / name for name in ("player.toml", "fog-0.toml")]
    assert all(stat.S_IMODE(path.stat().st_mode) == 0o600 for path in key_paths + token_paths)
    secrets = [path.read_text().strip() for path in key_paths]
    secrets += [path.read_text().split('token = "')[1].split('"')[0] for path in token_paths]
    public_text = str(cluster.description) + (cluster.directory / "cluster.toml").read_text()

    second = run_fogrelay("up", "--state-dir", cluster.directory, check=False)
    assert second.returncode == 1 and "another process uses" in second.stderr

    dead_node, frozen_node = cluster.get_members("fog")
    cluster.kill_member(dead_node)
    os.kill(frozen_node.pid, signal.SIGSTOP)
    assert stop_process(cluster.process, signal.SIGINT) == 0
    assert not any(map(is_running, pids))
    for member in cluster.members:
        log = Path(member.log).read_text()
        assert member is dead_node or member.role not in ("edge", "fog") or "stopped" in log
        public_text += log
    assert not any(secret in public_text for secret in secrets)


def test_children_end_when_up_is_killed_and_the_next_run_keeps_the_keys(start_cluster, stream_path):
    cluster = start_cluster(*SMALL_CLUSTER, "--input", stream_path)
    token = cluster.issue_token("viewer", "--subject", "returning viewer")
    cluster.process.kill()
    wait_until(lambda: not any(is_running(m.pid) for m in cluster.members), "the children's end")

    (cluster.directory / "cluster.json").unlink()
    cluster = start_cluster(*SMALL_CLUSTER, "--input", stream_path, directory=cluster.directory)
    wait_for_playback([cluster.start_player(token=token)], 1)


def test_next_run_starts_a_match_that_had_ended(start_cluster, stream_path):
    cluster = start_cluster(*SMALL_CLUSTER, "--input", stream_path)
    Operator(cluster).send_control("end-match")
    stop_process(cluster.process)

    (cluster.directory / "cluster.json").unlink(missing_ok=True)
    cluster = start_cluster(*SMALL_CLUSTER, "--input", stream_path, directory=cluster.directory)
    wait_for_playback([cluster.start_player()], 1)


def test_srt_input_needs_the_passphrase(start_cluster, pool, stream_path, tmp_path):
    (tmp_path / "passphrase").write_text("correct passphrase\r\n")
    url = f"srt://127.0.0.1:{find_free_port()}"
    cluster = start_cluster(
        *SMALL_CLUSTER, "--input", url, "--input-passphrase-file", tmp_path / "passphrase"
    )
    encoder = [
        *"ffmpeg -nostdin -v error -re -i".split(),
        stream_path,
        "-c",
        "copy",
        "-f",
        "mpegts",
    ]
    assert run_command(*encoder, "-passphrase", "another passphrase", url, check=False).returncode
    pool.start_process("encoder", [*encoder, "-passphrase", "correct passphrase", url])
    wait_for_playback([cluster.start_player()], 2)


@pytest.mark.skipif(not can_create_namespaces(), reason="needs network namespaces")
def test_generated_passphrase_applies_to_other_machines_only(pool, stream_path, tmp_path):
    server, studio = Namespace(pool), Namespace(pool)
    server.run_script(f"""ip link add wan type veth peer name wan netns {studio.pid}
        ip address add 192.0.2.1/24 dev wan; ip link set wan up""")
    studio.run_script("ip address add 192.0.2.2/24 dev wan; ip link set wan up")
    arguments = [*SMALL_CLUSTER, "--input", "srt://0.0.0.0:9000"]
    cluster = Cluster(pool, tmp_path / "state", arguments, server.prefix)
    passphrase = (cluster.directory / "keys/input_passphrase").read_text().strip()

    def can_publish(namespace, host, *options):
        encoder = ["ffmpeg", "-nostdin", "-i", stream_path, *"-t 0.1 -c copy -f mpegts".split()]
        command = [*namespace.prefix, *encoder, *options, f"srt://{host}:9000"]
        return run_command(*command, check=False).returncode == 0

    assert can_publish(server, "127.0.0.1") and can_publish(server, "192.0.2.1")
    assert not can_publish(studio, "192.0.2.1")
    assert can_publish(studio, "192.0.2.1", "-passphrase", passphrase)
    assert passphrase not in cluster.process.log_path.read_text()


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--input", "absent.ts"], "absent.ts"),
        (["--input", REPOSITORY / "LICENSE"], "LICENSE"),
        (["--set", "playout_deadline_ms=soon"], 'playout_deadline_ms = "soon"'),
        (["--set", "playout_deadline_ms"], "KEY=VALUE"),
        (["--site-count", 0], "--site-count"),
        (["--origin-count", 2], "--origin-count"),
        (["--host", "0.0.0.0"], "--host"),
        (["--base-port", 65534], "--base-port 65534"),
    ],
)
def test_invalid_arguments_name_their_cause(tmp_path, arguments, expected_message):
    result = run_fogrelay("up", "--state-dir", tmp_path, *arguments, check=False)
    assert result.returncode != 0 and expected_message in result.stderr


def test_port_in_use_is_named(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        result = run_fogrelay("up", "--state-dir", tmp_path, "--base-port", port, check=False)
    assert result.returncode == 1 and f"127.0.0.1:{port}" in result.stderr


def test_ports_are_reserved_against_other_launchers(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--fog-count", 0, "--site-count", 5)
    first_port = int(cluster.description["player_url"].rstrip("/").rpartition(":")[2])
    for port in (first_port, first_port + 23):  # Two pages, and two ports for each of 11 servers.
        with socket.socket(socket.AF_UNIX) as probe, pytest.raises(OSError, match="in use"):
            probe.bind(f"\0fogrelay-ports-{port // 16}".ljust(108, "\0"))


def test_keygen_never_replaces_a_key(tmp_path):
    first = run_fogrelay("keygen", "--key-dir", tmp_path / "keys")
    second = run_fogrelay("keygen", "--key-dir", tmp_path / "keys")
    assert "origin_public_key" in first.stdout and second.stdout == first.stdout
    assert first.stderr.count("created") == 6 and second.stderr == ""


def test_version_and_help():
    assert re.fullmatch(r"fogrelay [\d.]+ \(commit \S+\)\n", run_fogrelay("--version").stdout)
    for command in ("up", "origin", "edge", "scheduler", "fog", "play", "keygen", "token"):
        assert "Usage" in run_fogrelay(command, "--help").stdout
