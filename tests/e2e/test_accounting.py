"""The export of delivered bytes across a scheduler's crash and the loss of its disk, by match,
and under forged receipts."""

import os
import shutil
import signal
import subprocess
import time

import pytest
from cluster import Cluster, Member, wait_for_log, wait_for_playback
from credit_faults import CreditRun
from fleet import export_bytes, parse_csv
from key_rotation import rotate_cluster_keys
from namespaces import Namespace
from open_bugs import OpenBugError
from operator_commands import Operator
from processes import BUILD_DIRECTORY, ProcessPool, stop_process, wait_until

ACCOUNT_BYTES_PER_SECOND = 25e6 / 8


def test_crash_of_a_scheduler_loses_no_credit(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    operator = Operator(cluster)
    (scheduler,) = cluster.get_members("scheduler")
    cluster.kill_member(*cluster.get_members("player"))
    (cluster.directory / "prefixes.csv").write_text("prefix,site_id,isp\n127.0.0.0/8,0,=1+1\n")
    config_path = cluster.directory / "scheduler-0.toml"
    config_path.write_text('prefix_file = "prefixes.csv"\n' + config_path.read_text())
    operator.restart_server(scheduler)
    boxes = cluster.start_fog_nodes(3)
    player = cluster.start_player()
    wait_until(lambda: list(cluster.directory.rglob("scheduler-0/deliveries/*.json")), "a write")

    cluster.kill_member(scheduler)
    result = operator.run_command("fleet", "export", check=False)
    assert result.returncode == 1 and "scheduler 0" in result.stderr and result.stdout == ""
    assert (
        "fog,0\n" in operator.run_command("fleet", "export", "--allow-partial", check=False).stdout
    )
    cluster.restart_member(scheduler)
    operator.wait_until_ready(scheduler)
    stored_count = export_bytes(operator, "source")["fog"]
    assert stored_count > 0
    # The next receipts are credited in memory, and the crash precedes their write.
    wait_until(lambda: scheduler.get_metrics()["scheduler_credited_bytes_total"] > 0, "a receipt")
    cluster.kill_member(scheduler)
    cluster.restart_member(scheduler)
    operator.wait_until_ready(scheduler)
    wait_for_playback([player], 3)
    player.stop()

    played_count = sum(event["fog_bytes"] for event in player.read_events("play"))
    wait_until(
        lambda: export_bytes(operator, "source")["fog"] >= played_count,
        f"the credit of {played_count} played bytes",
        interval_s=1,
    )
    ((isp_name, credited_count),) = export_bytes(operator, "isp").items()
    assert isp_name == "'=1+1" and len(export_bytes(operator, "box")) == len(boxes)
    assert credited_count < sum(box.get_metric("fog_sent_bytes_total") for box in boxes)


def test_scheduler_that_is_down_during_a_key_rotation_loses_no_credit(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 3)
    operator = Operator(cluster)
    (scheduler,) = cluster.get_members("scheduler")
    cluster.kill_member(*cluster.get_members("player"))
    player = cluster.start_player()
    wait_until(lambda: list(cluster.directory.rglob("scheduler-0/deliveries/*.json")), "a write")
    wait_for_playback([player], 3)

    cluster.kill_member(scheduler)
    rotate_cluster_keys(cluster, operator, "--skip-unreachable")
    cluster.restart_member(scheduler)
    operator.wait_until_ready(scheduler)
    wait_for_playback([player], 3)
    player.stop()

    played_count = sum(event["fog_bytes"] for event in player.read_events("play"))
    wait_until(
        lambda: export_bytes(operator, "source")["fog"] >= played_count,
        f"the credit of {played_count} played bytes",
        interval_s=1,
    )
    assert scheduler.get_metrics()["scheduler_invalid_receipts_total"] == 0


def test_scheduler_with_an_empty_disk_restores_its_credit(start_cluster):
    options = ["--site-count", 3, "--fog-count", 6, "--set", "receipt_interval_ms=500"]
    cluster = start_cluster("--mean-rate-kbps", 500, *options)
    operator = Operator(cluster)
    cluster.kill_member(*cluster.get_members("player"))
    player = cluster.start_player()
    wait_until(lambda: export_bytes(operator, "box"), "a credit", interval_s=0.5)
    player.stop()
    for box in cluster.get_members("fog"):
        cluster.kill_member(box)
    credited_counts = export_bytes(operator, "box")
    path = min(cluster.directory.rglob("scheduler-*/deliveries/*.json"))
    state_directory = path.parents[1]
    site_id = int(state_directory.name.removeprefix("scheduler-"))
    copy_directory = state_directory.with_name(f"scheduler-{(site_id + 1) % 3}")
    copy_path = copy_directory / "deliveries" / "copies" / str(site_id) / path.name
    wait_until(lambda: copy_path.exists() and copy_path.read_text() == path.read_text(), "a copy")

    scheduler = cluster.get_members("scheduler")[site_id]
    cluster.kill_member(scheduler)
    shutil.rmtree(state_directory)
    wait_for_log(cluster.restart_member(scheduler), f"restored {path}")
    operator.wait_until_ready(scheduler)
    assert export_bytes(operator, "box") == credited_counts


@pytest.mark.slow
def test_lost_disk_and_reused_machine_change_no_credit(
    pool: ProcessPool, namespace: Namespace
) -> None:
    run = CreditRun(pool, namespace, site_count=3)
    run.move_site(0)
    run.wait_for_copies()
    run.move_site(1)
    run.check_credit()


@pytest.mark.slow
def test_export_keeps_a_removed_site_and_names_a_dead_one(
    pool: ProcessPool, namespace: Namespace
) -> None:
    run = CreditRun(pool, namespace, site_count=4)
    run.remove_site(0)
    credited_counts, errors = run.export_credit()
    assert credited_counts.keys() == run.node_ports.keys() and not errors
    run.lose_site(2)
    assert "site 2 has stopped" in run.export_credit()[1]


@pytest.mark.slow
def test_node_keeps_its_receipts_across_a_restart(pool: ProcessPool, namespace: Namespace) -> None:
    run = CreditRun(pool, namespace, site_count=1)
    run.restart_node_without_schedulers(0, in_break=True)
    run.check_credit()


def test_export_refuses_an_altered_figure(start_cluster) -> None:
    options = ["--site-count", 1, "--fog-count", 1, "--set", "receipt_interval_ms=500"]
    cluster = start_cluster("--mean-rate-kbps", 500, *options)
    operator = Operator(cluster)
    wait_until(lambda: export_bytes(operator, "box"), "a credit", interval_s=0.5)
    (scheduler,) = cluster.get_members("scheduler")
    for member in (*cluster.get_members("fog"), *cluster.get_members("player"), scheduler):
        cluster.kill_member(member, signal.SIGTERM)
    path = min(cluster.directory.rglob("scheduler-0/deliveries/*.json"))
    path.write_text(path.read_text().replace('"",', '"",1', 1))
    cluster.restart_member(scheduler)
    operator.wait_until_ready(scheduler)
    options = ["--by", "box", "--period", path.name[:10]]
    result = operator.run_command("fleet", "export", *options, check=False)
    assert (result.returncode, result.stdout) == (1, "") and path.name in result.stderr

    path.unlink()
    operator.restart_server(scheduler)
    operator.wait_until_ready(scheduler)
    assert parse_csv(operator.run_command("fleet", "export", *options)) == []


def test_export_notices_the_lost_disk_of_the_only_site(start_cluster) -> None:
    options = ["--site-count", 1, "--fog-count", 1, "--set", "receipt_interval_ms=500"]
    cluster = start_cluster("--mean-rate-kbps", 500, *options)
    operator = Operator(cluster)
    wait_until(lambda: export_bytes(operator, "box"), "a credit", interval_s=0.5)
    (scheduler,) = cluster.get_members("scheduler")
    for member in (*cluster.get_members("fog"), *cluster.get_members("player"), scheduler):
        cluster.kill_member(member)
    shutil.rmtree(cluster.directory / "data" / scheduler.name)
    cluster.restart_member(scheduler)
    operator.wait_until_ready(scheduler)
    result = operator.run_command("fleet", "export", "--by", "box", check=False)
    assert result.returncode == 1 and "site 0 has lost its files" in result.stderr
    operator.run_command("fleet", "export", "--by", "edge")


def test_origin_of_another_cluster_reports_no_lost_disk(start_cluster) -> None:
    options = ["--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500]
    cluster = start_cluster(*options)
    origin_directory = cluster.directory / "data" / "origin-0"
    wait_until(lambda: list(origin_directory.glob("scheduler_history_times*")), "the record")
    stop_process(cluster.process)
    for path in (cluster.directory / "keys", origin_directory / "log"):
        shutil.rmtree(path)
    for name in ("edge-0", "scheduler-0"):
        shutil.rmtree(cluster.directory / "data" / name)
    Operator(start_cluster(*options, directory=cluster.directory)).run_command("fleet", "export")


def start_credit_forger(cluster: Cluster) -> subprocess.Popen[bytes]:
    """It claims credit for node 77."""
    token = cluster.issue_token("viewer", "--subject", "owner")
    command = [BUILD_DIRECTORY / "bin" / "credit_forger"]
    command += ["--config", cluster.write_config("forger", {"token": token})]
    command += ["--fog-token", cluster.issue_token("fog", "--node-id", 77)]
    return cluster.pool.start_process("forger", command)


def count_submitted_bytes(scheduler: Member) -> float:
    metrics = scheduler.get_metrics()
    return metrics["scheduler_credited_bytes_total"] + metrics["scheduler_uncredited_bytes_total"]


def test_account_is_limited_across_all_schedulers(start_cluster):
    options = ["--site-count", 4, "--fog-count", 8, "--set", "receipt_interval_ms=500"]
    cluster = start_cluster("--mean-rate-kbps", 500, *options)
    start_time = time.monotonic()
    forger = start_credit_forger(cluster)

    def has_submitted_enough(scheduler):
        return count_submitted_bytes(scheduler) > 30 * ACCOUNT_BYTES_PER_SECOND

    schedulers = cluster.get_members("scheduler")
    wait_until(lambda: all(map(has_submitted_enough, schedulers)), "receipts", 90, 0.5)
    stop_process(forger)
    burst_duration_s = 24 * 0.5  # As docs/fleet.md states it, in receipt intervals.
    max_count = (time.monotonic() - start_time + burst_duration_s) * ACCOUNT_BYTES_PER_SECOND
    credited_count = export_bytes(Operator(cluster), "box")["77"]
    assert 10 * ACCOUNT_BYTES_PER_SECOND < credited_count <= max_count
    print(f"credited {credited_count} bytes of at most {max_count:.0f}")


@pytest.mark.xfail(raises=OpenBugError, strict=True, reason="modified-player-signs-for-nothing.md")
def test_node_that_delivers_nothing_earns_nothing(start_cluster) -> None:
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 2)
    forger = start_credit_forger(cluster)
    (scheduler,) = cluster.get_members("scheduler")
    wait_until(lambda: count_submitted_bytes(scheduler) > 10 * ACCOUNT_BYTES_PER_SECOND, "receipts")
    stop_process(forger)
    if "77" in export_bytes(Operator(cluster), "box"):
        raise OpenBugError("node 77 has credit")


def test_export_separates_the_matches(start_cluster) -> None:
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 1)
    operator = Operator(cluster)
    player = cluster.start_player()
    wait_for_playback([player], 0.1)
    operator.send_control("end-match")
    operator.send_control("start-match")

    def export_rows(*arguments: str) -> list[dict[str, str]]:
        return parse_csv(operator.run_command("fleet", "export", *arguments))

    def find_credited_match() -> dict[str, str] | None:
        row = export_rows("--by", "match")[-1]
        return row if row["match"].startswith("main@") and "0" not in row.values() else None

    row = wait_until(find_credited_match, "a credit in the second match", interval_s=0.5)
    assert export_rows("--by", "match")[0]["match"] == "(unknown)"
    box_rows = export_rows("--by", "box", "--match", row["match"])
    assert sum(int(box_row["bytes"]) for box_row in box_rows) >= int(row["fog_bytes"])
    result = operator.run_command("fleet", "export", "--match", "main@1999", check=False)
    assert result.returncode == 1 and "has no deliveries" in result.stderr


def test_match_gets_no_bytes_of_the_previous_one(start_cluster):
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 2)
    operator = Operator(cluster)
    cluster.kill_member(*cluster.get_members("player"))
    player = cluster.start_player()
    wait_until(lambda: export_bytes(operator, "box"), "a credit", interval_s=0.2)
    played_count = len(player.read_events("play"))
    wait_until(lambda: len(player.read_events("play")) > played_count + 2, "unreported bytes")
    # The nodes stay suspended, so that they deliver nothing in the next match.
    for pid in [player.process.pid, *(box.pid for box in cluster.get_members("fog"))]:
        os.kill(pid, signal.SIGSTOP)
    credited_count = export_bytes(operator, "source")["fog"]
    operator.send_control("end-match")
    operator.send_control("start-match")
    player.process.terminate()
    player.process.send_signal(signal.SIGCONT)
    player.process.wait(30)
    wait_until(lambda: export_bytes(operator, "source")["fog"] > credited_count, "the last bytes")
    row = parse_csv(operator.run_command("fleet", "export", "--by", "match"))[-1]
    for box in cluster.get_members("fog"):
        os.kill(box.pid, signal.SIGCONT)
    assert not row["match"].startswith("main@") or row["fog_bytes"] == "0"


def test_export_gives_each_stream_its_own_bytes(start_cluster):
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 2)
    operator = Operator(cluster)
    cluster.kill_member(*cluster.get_members("player"))
    with (cluster.directory / "origin-0.toml").open("a") as file:
        file.write('\n[[tracks]]\nstream = "derby"\nmean_rate_kbps = 500\n')
    operator.restart_server(*cluster.get_members("origin"))
    wait_until(lambda: "derby" in operator.run_command("status", check=False).stdout, "derby")
    for stream_name in ("main", "derby"):
        operator.send_control("end-match", "--stream", stream_name)
        operator.send_control("start-match", "--stream", stream_name)
    cluster.start_player(stream="derby")

    def find_credited_matches():
        rows = parse_csv(operator.run_command("fleet", "export", "--by", "match"))
        return [row for row in rows if "derby@" in row["match"] and "0" not in row.values()]

    (row,) = wait_until(find_credited_matches, "a credit for the stream derby", interval_s=0.5)
    assert row["match"].startswith("derby@") and "main" not in row["match"]


def test_export_refuses_an_address_that_leads_to_another_server(start_cluster):
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 2, "--fog-count", 0)
    operator = Operator(cluster)
    first, second = (member.admin for member in cluster.get_members("scheduler"))
    text = operator.config_path.read_text()
    operator.config_path.write_text(text.replace(second, first.replace("127.0.0.1", "localhost")))
    result = operator.run_command("fleet", "export", check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert "scheduler 1" in result.stderr
