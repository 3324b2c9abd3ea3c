"""Boxes that start from one URL and one code, and what operators see of them."""

import shutil
import signal

import pytest
from cluster import FogNode, wait_for_log
from fleet import Fleet, parse_csv, wait_for_states
from key_rotation import rotate_cluster_keys
from operator_commands import Operator, find_free_address
from processes import run_fogrelay, stop_process, wait_until
from test_site_list import read_sites, send_sites, write_sites


def test_box_enrols_once_and_keeps_its_cluster_file_current(start_cluster, pool, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 2, "--fog-count", 0)
    first_site, second_site = read_sites(cluster)
    new_path = write_sites(cluster, 1, second_site)
    write_sites(cluster, 0, first_site).rename(cluster.directory / "cluster.toml")
    fleet = Fleet(cluster, find_free_address())
    boxes = [fleet.start_box(1), cluster.start_fog_node()]
    wait_for_log(boxes[0].process, "the service does not answer")
    service = fleet.start_service()
    absent_box = fleet.start_box(2)
    wait_for_states([*boxes, absent_box], "ready")
    assert stop_process(absent_box.process) == 0 and stop_process(service) == 0

    send_sites(Operator(cluster), new_path)
    wait_until(
        lambda: len(list(cluster.directory.rglob("updated_identity.toml"))) == len(boxes),
        "the stored site lists",
    )
    for role in ("edge", "scheduler"):
        cluster.kill_member(cluster.get_members(role)[0])
    for index, box in enumerate(boxes):
        stop_process(box.process, signal.SIGKILL)
        FogNode(pool.start_process(f"restart-{index}", box.command), box.command).wait_until_ready()

    service = fleet.start_service()
    absent_box = fleet.start_box(2)  # Its only site no longer exists.
    wait_for_states([absent_box], "connecting")
    new_path.rename(cluster.directory / "cluster.toml")
    wait_for_states([absent_box], "ready")


@pytest.mark.slow
def test_idle_box_and_stopped_box_outlast_a_rotation(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    operator = Operator(cluster)
    operator.send_control("end-match")
    fleet = Fleet(cluster, find_free_address())
    fleet.start_service()
    idle_box, stopped_box = cluster.start_fog_node(), fleet.start_box(1)
    wait_for_states([idle_box, stopped_box], "idle")
    stop_process(stopped_box.process)

    # The test's overlap is shorter than the interval of check-ins.
    rotate_cluster_keys(cluster, operator, "--retire-fog-tokens", timeout_s=120)
    operator.send_control("start-match")
    wait_for_states([idle_box, fleet.start_box(1)], "ready")


@pytest.mark.slow
def test_box_enrols_again_after_a_restore_of_earlier_keys(start_cluster, tmp_path):
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 0)
    operator = Operator(cluster)
    fleet = Fleet(cluster, find_free_address())
    service = fleet.start_service()
    box = fleet.start_box(1)
    wait_for_states([box], "ready")
    backup = shutil.copytree(cluster.directory / "keys", tmp_path / "backup")
    rotate_cluster_keys(cluster, operator)
    wait_until(lambda: list(tmp_path.rglob("updated_identity.toml")), "the renewed token")

    stop_process(box.process)
    stop_process(service)
    servers = [m for role in ("origin", "edge", "scheduler") for m in cluster.get_members(role)]
    for server in servers:
        cluster.kill_member(server)
        shutil.rmtree(cluster.directory / "data" / server.name)
    shutil.copytree(backup, cluster.directory / "keys", dirs_exist_ok=True)
    for server in servers:
        cluster.restart_member(server)
    fleet.start_service()
    wait_for_states([fleet.start_box(1)], "ready")


def test_wrong_code_is_explained_and_never_logged(start_cluster, tmp_path):
    cluster = start_cluster("--input", f"udp://{find_free_address()}", "--fog-count", 0)
    fleet = Fleet(cluster, find_free_address())
    fleet.start_service()
    run_fogrelay("keygen", "--key-dir", tmp_path / "other")
    (row,) = parse_csv(
        run_fogrelay("enrol", "issue", "--key-dir", tmp_path / "other", "--node-ids", 1)
    )
    foreign_box = fleet.start_box(1, enrolment_code=row["enrolment_code"])
    wait_for_log(foreign_box.process, "enrolment_code was not issued by this service")
    assert stop_process(foreign_box.process) == 0

    for keys, expected_text in [
        ({"enrolment_code": "3" + fleet.codes[2][1:]}, "typing error"),
        ({"enrolment_url": fleet.url.replace("http", "ftp")}, "expected http://"),
        ({"cluster_file": "cluster.toml"}, "enrolment_url replaces it"),
    ]:
        process = fleet.start_box(2, **keys).process
        assert process.wait(timeout=30) == 1
        log = process.log_path.read_text()
        assert expected_text in log and fleet.codes[2][2:] not in log
    for id_range in ("0-5", "9-1", "1-10000001", "x"):
        options = ["--key-dir", tmp_path / "other", "--node-ids", id_range]
        result = run_fogrelay("enrol", "issue", *options, check=False)
        assert result.returncode == 1 and id_range in result.stderr and result.stdout == ""


def test_operator_sees_states_and_duplicates_without_a_stream(start_cluster):
    cluster = start_cluster(
        "--input", f"udp://{find_free_address()}", "--site-count", 3, "--fog-count", 0
    )
    operator = Operator(cluster)
    operator.send_control("revoke-nodes", 2)
    fleet = Fleet(cluster, find_free_address())
    fleet.start_service()
    copies = [fleet.start_box(1, f"copy-{site_id}", site_id=site_id) for site_id in (0, 1)]
    revoked_box, paused_box = fleet.start_box(2), fleet.start_box(3)
    wait_for_states([revoked_box], "revoked")
    wait_for_log(revoked_box.process, "has revoked this node")
    wait_for_states([paused_box], "connecting")
    paused_box.run_control("pause")
    wait_until(
        lambda: any("another running box" in box.process.log_path.read_text() for box in copies),
        "the duplicate in a box's log",
        timeout_s=60,
    )

    version = run_fogrelay("--version").stdout.split()[1]
    rows = parse_csv(operator.run_command("fleet", "list"))
    assert [list(row.values())[:4] for row in rows] == [
        ["1", version, "connecting", "true"],
        ["2", version, "revoked", "false"],
        ["3", version, "paused", "false"],
    ]
    summary = " ".join(operator.run_command("fleet", "summary").stdout.split())
    assert f"{version} paused 1" in summary and "several boxes use (1): 1" in summary
    status = operator.run_command("status").stdout
    assert "awake: 1 connecting, 1 paused, 1 revoked" in status
    assert "Boxes share an identity" in status
