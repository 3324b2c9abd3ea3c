"""Three origins and a real etcd, fed over UDP and judged by check_record.py."""

import json
import os
import shutil
import signal
import sys
import tomllib

from audit_origins import audit_origin
from check_record import MAX_PREAMBLE_SIZE, PACKET_SIZE, check_record, count_mid_epoch_gaps
from cluster import wait_for_playback
from host_stalls import count_excused_chunks
from operator_commands import Operator, find_free_port
from processes import FOGRELAY, REPOSITORY, run_fogrelay, wait_until
from stream_checks import assert_no_skips

MAX_GAP_MS = 3000


def wait_for_leader(origins):
    def find_leader():
        return next((origin for origin in origins if origin.get_metrics()["origin_active"]), None)

    return wait_until(find_leader, "an active origin")


def audit_origins(cluster):
    config_path = cluster.directory / "origin-0.toml"
    for index in range(3):
        wait_until(
            lambda index=index: audit_origin(FOGRELAY, config_path, index, cluster.directory),
            f"a fetch from origin {index}",
        )


def start_fed_cluster(pool, start_cluster, stream_path):
    first_port = find_free_port(3)
    ports = range(first_port, first_port + 3)
    feeder = [sys.executable, REPOSITORY / "tests/e2e/feed_stream.py", stream_path]
    pool.start_process("feeder", [*feeder, *(f"127.0.0.1:{port}" for port in ports)])
    source = f"udp://127.0.0.1:{first_port}"
    return start_cluster("--origin-count", 3, "--fog-count", 4, "--input", source)


def test_stream_survives_killed_and_paused_leaders_and_the_loss_of_etcd(
    pool, start_cluster, stream_path
):
    cluster = start_fed_cluster(pool, start_cluster, stream_path)
    origins, etcd_members = cluster.get_members("origin"), cluster.get_members("etcd")
    players = [cluster.start_player() for _ in range(2)]
    wait_for_playback(players, 4)

    # The leader's machine fails with its etcd member, and the origin returns with an empty disk.
    leader = wait_for_leader(origins)
    etcd_member = etcd_members[origins.index(leader)]
    cluster.kill_member(leader)
    cluster.kill_member(etcd_member)
    shutil.rmtree(cluster.directory / "data" / leader.name)
    wait_for_playback(players, 3)
    survivor = origins[origins.index(leader) - 1]
    wait_until(
        lambda: survivor.get_metrics()["origin_etcd_members_failing"] == 1, "the lost member"
    )
    cluster.restart_member(leader)
    cluster.restart_member(etcd_member)
    audit_origins(cluster)

    leader = wait_for_leader(origins)
    os.kill(leader.pid, signal.SIGSTOP)
    wait_for_playback(players, 3)
    os.kill(leader.pid, signal.SIGCONT)
    wait_until(lambda: not leader.get_metrics()["origin_active"], "the fencing of the old leader")
    wait_for_playback(players, 2)

    assert not leader.get_metrics()["origin_etcd_failing"]
    for member in etcd_members:
        cluster.kill_member(member)
    cluster.kill_member(leader)
    wait_for_playback(players, 2)
    cluster.restart_member(leader)
    wait_for_playback(players, 2)
    wait_until(lambda: origins[0].get_metrics()["origin_etcd_failing"], "the report of lost etcd")

    # A standby takes over without etcd, once the leader has noticed the outage.
    leader = wait_for_leader(origins)
    wait_until(
        lambda: all(origin.get_metrics()["origin_etcd_failing"] for origin in origins),
        "all reports",
    )
    wait_for_playback(players, 1)
    cluster.kill_member(leader)
    wait_for_playback(players, 2)
    cluster.restart_member(leader)
    wait_for_playback(players, 2)
    for player in players:
        player.stop()
    audit_origins(cluster)

    result = check_record(stream_path, cluster.directory)
    assert result["first_violations"] == []
    # If etcd must elect a leader too, a failover can exceed 1 s, and players then log a `gap`.
    assert result["mid_epoch_gap_count"] <= count_excused_chunks()
    assert result["skipped_count"] == sum(map(assert_no_skips, players))
    assert result["epoch_count"] >= 4
    assert all(0 < gap_ms <= MAX_GAP_MS for gap_ms in result["origin_gaps_ms"])
    assert_planted_faults_are_detected(stream_path, cluster.directory, players[0])


def test_failovers_neither_lose_nor_repeat_input(pool, start_cluster, stream_path):
    cluster = start_fed_cluster(pool, start_cluster, stream_path)
    origins = cluster.get_members("origin")
    player = cluster.start_player()
    wait_for_playback([player], 2)
    leader = wait_for_leader(origins)
    os.kill(leader.pid, signal.SIGSTOP)
    wait_for_leader([origin for origin in origins if origin is not leader])
    os.kill(leader.pid, signal.SIGCONT)
    wait_for_playback([player], 2)
    cluster.kill_member(wait_for_leader(origins))
    wait_for_playback([player], 2)
    player.stop()
    audit_origin(
        FOGRELAY, cluster.directory / "origin-0.toml", origins.index(leader), cluster.directory
    )

    assert check_record(stream_path, cluster.directory)["epoch_count"] >= 3
    is_contiguous = player.output_path.read_bytes()[MAX_PREAMBLE_SIZE:] in stream_path.read_bytes()
    assert is_contiguous or count_excused_chunks() > 0


def assert_planted_faults_are_detected(stream_path, directory, player):
    def find_violations(path, edit_contents):
        original = path.read_bytes()
        path.write_bytes(edit_contents(original))
        violations = check_record(stream_path, directory)["violation_counts"]
        path.write_bytes(original)
        return set(violations)

    def edit_lines(edit):
        return lambda data: b"".join(edit(data.splitlines(keepends=True)))

    def edit_audit(edit):
        def edit_contents(data):
            audit = json.loads(data)
            edit(audit["chunks"])
            return json.dumps(audit).encode()

        return edit_contents

    def flip_bit(data, index=5000 * PACKET_SIZE + 100):
        return data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]

    def replace_play_with_gap(lines):
        return [*lines[:8], lines[8].replace(b'"play"', b'"gap"'), *lines[9:]]

    assert find_violations(player.output_path, flip_bit) == {"integrity"}
    assert "order" in find_violations(player.events_path, edit_lines(lambda x: x[:9] + x[8:]))
    assert "skip" in find_violations(player.events_path, edit_lines(lambda x: x[:8] + x[9:]))
    assert "skip" in find_violations(player.events_path, edit_lines(replace_play_with_gap))
    audit_path = max(directory.glob("audit-*.json"))
    assert find_violations(audit_path, edit_audit(lambda x: x.pop(-150))) == {"durability"}
    assert find_violations(audit_path, edit_audit(lambda x: x[-150].update(sha256=""))) == {"reuse"}


def test_only_a_gap_before_the_first_chunk_of_an_epoch_is_expected():
    gap = {"event": "gap", "sequence": (1 << 32) + 7}
    assert count_mid_epoch_gaps([gap, {"event": "play", "sequence": 2 << 32}]) == 0
    assert count_mid_epoch_gaps([gap, {"event": "play", "sequence": gap["sequence"]}, gap]) == 2


def test_sole_survivor_answers_only_a_fetch_that_accepts_an_incomplete_log(
    pool, start_cluster, stream_path
):
    cluster = start_fed_cluster(pool, start_cluster, stream_path)
    origins = cluster.get_members("origin")
    wait_until(lambda: origins[0].get_metrics()["origin_stored_chunks"] > 20, "stored chunks")
    for origin in origins:
        cluster.kill_member(origin)
    cluster.restart_member(origins[0])
    output_path = cluster.directory / "fetched.ts"
    arguments = ["fetch", "--config", cluster.directory / "edge-0.toml", "--origin-index", 0]
    arguments += ["--output", output_path]

    result = run_fogrelay(*arguments, check=False)
    assert result.returncode == 1 and "has not caught up" in result.stderr
    assert not output_path.exists()
    run_fogrelay(*arguments, "--allow-incomplete")
    fetched = output_path.read_bytes()
    assert len(fetched) > 20 * 10_000 and fetched[-100 * PACKET_SIZE :] in stream_path.read_bytes()


def test_servers_follow_a_moved_origin_without_a_restart(start_cluster):
    cluster = start_cluster("--origin-count", 3, "--site-count", 1, "--fog-count", 0)
    origins = cluster.get_members("origin")
    player = cluster.start_player()
    leader = wait_for_leader(origins)
    moved, standby = (origin for origin in origins if origin is not leader)
    cluster.kill_member(moved)
    shutil.rmtree(cluster.directory / "data" / moved.name)
    wait_until(lambda: leader.get_metrics()["origin_peers"] == 1, "the loss of the origin")
    addresses = tomllib.loads((cluster.directory / "origin-0.toml").read_text())["origins"]
    old_text, new_text = f'"{addresses[origins.index(moved)]}"', f'"127.0.0.1:{find_free_port()}"'

    def update_config(member):
        path = cluster.directory / f"{member.name}.toml"
        path.with_suffix(".new").write_text(path.read_text().replace(old_text, new_text))
        path.with_suffix(".new").rename(path)

    def has_failover_problem():
        problems = Operator(cluster).get_status()["problems"]
        return any(problem["title"].startswith("Failover is at risk") for problem in problems)

    for origin in origins:
        update_config(origin)
    cluster.restart_member(moved)
    wait_until(lambda: leader.get_metrics()["origin_peers"] == 2, "the moved origin's answer")
    wait_until(has_failover_problem, "a problem while the edge has the earlier list")
    update_config(cluster.get_members("edge")[0])
    wait_until(lambda: moved.get_metrics()["origin_edges"] == 1, "the edge at the moved origin")
    wait_until(lambda: not has_failover_problem(), "the end of the problem")
    cluster.kill_member(standby)
    wait_for_playback([player], 3)
