"""A site's servers restart while their disk is full."""

import contextlib
import json
import shutil
import signal
from pathlib import Path

import pytest
from cluster import Cluster, wait_for_playback
from fleet import export_bytes
from operator_commands import Operator
from processes import run_command, wait_until


@pytest.fixture
def cluster(start_cluster):
    """Its only site has a disk of 32 MiB, at data/site."""
    options = ["--site-count", 1, "--fog-count", 1, "--set", "receipt_interval_ms=500"]
    cluster = start_cluster("--mean-rate-kbps", 500, *options)
    cluster.kill_member(*cluster.get_members("player"))
    disk_path = cluster.directory / "data" / "site"
    disk_path.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk_path)
    try:
        for server in (*cluster.get_members("edge"), *cluster.get_members("scheduler")):
            cluster.kill_member(server, signal.SIGTERM)
            state_path = cluster.directory / "data" / server.name
            state_path.symlink_to(shutil.move(state_path, disk_path))
            cluster.restart_member(server)
            Operator(cluster).wait_until_ready(server)
        yield cluster
    finally:
        run_command("umount", "--lazy", disk_path)


def fill_disk(cluster: Cluster) -> Path:
    path = cluster.directory / "data" / "site" / "filler"
    with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
        while file.write(bytes(4096)):
            continue
    return path


def test_crash_on_a_full_disk_loses_no_audit_entry(cluster: Cluster) -> None:
    operator, (edge,) = Operator(cluster), cluster.get_members("edge")
    filler_path = fill_disk(cluster)
    for viewer_count in range(1, 31):  # Their entries exceed a page of the file system.
        operator.send_control("set-expected-viewers", viewer_count, check=False)
    cluster.kill_member(edge)
    filler_path.unlink()
    cluster.restart_member(edge)
    operator.wait_until_ready(edge)
    entries = map(json.loads, operator.run_command("audit").stdout.splitlines())
    assert sum(entry["action"] == "set-expected-viewers" for entry in entries) == 30


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_restart_on_a_full_disk_loses_no_delivered_bytes(
    cluster: Cluster, signal_number: signal.Signals
) -> None:
    operator, (edge,) = Operator(cluster), cluster.get_members("edge")
    initial_count = sum(export_bytes(operator, "edge").values())
    initial_paths = set((cluster.directory / "data" / edge.name).glob("deliveries/*.json"))
    filler_path = fill_disk(cluster)
    player = cluster.start_player()
    wait_for_playback([player], 0.2)
    player.stop()
    wait_until(lambda: edge.get_metrics()["deliveries_write_failed"], "a failed write")
    directory = cluster.directory / "data" / edge.name / "deliveries"
    wait_until(lambda: set(directory.glob("*.json")) - initial_paths, "a new delivery file")
    cluster.kill_member(edge, signal_number)
    filler_path.unlink()
    cluster.restart_member(edge)
    operator.wait_until_ready(edge)
    assert sum(export_bytes(operator, "edge").values()) > initial_count


def test_crash_on_a_full_disk_loses_no_session_record(cluster: Cluster) -> None:
    operator, (edge,) = Operator(cluster), cluster.get_members("edge")
    fill_disk(cluster)
    for account in ("first", "second"):  # The second process starts on the full disk.
        player = cluster.start_player(token=cluster.issue_token("viewer", "--subject", account))
        wait_for_playback([player], 4)
        assert edge.get_metrics()["edge_sessions_write_failed"] == 1
        cluster.kill_member(edge)
        player.stop()
        cluster.restart_member(edge)
        operator.wait_until_ready(edge)
        assert operator.run_command("sessions", account, "--json", check=False).stdout
