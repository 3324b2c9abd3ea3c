"""The controls' guards and arguments hold for concurrent operators and at the documented limits."""

import json
import re
import shutil
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from key_rotation import rotate_cluster_keys
from operator_commands import Operator
from processes import wait_until

SMALL_CLUSTER = ["--mean-rate-kbps", 500, "--fog-count", 0]


def test_concurrent_drains_leave_a_ready_site_and_are_audited(start_cluster) -> None:
    operator = Operator(start_cluster(*SMALL_CLUSTER, "--site-count", 2))

    def drain_site(site_id: int) -> int:
        return operator.run_command("drain", "--site", site_id, check=False).returncode

    for _ in range(5):
        with ThreadPoolExecutor() as executor:
            exit_codes = list(executor.map(drain_site, (0, 1)))
        assert exit_codes != [0, 0]
        servers = operator.get_status()["servers"]
        draining_ids = {server["id"] for server in servers if server["controls"]["draining"]}
        assert draining_ids == {site_id for site_id in (0, 1) if exit_codes[site_id] == 0}
        ready_servers = [server for server in servers if server["health"] == "ready"]
        assert {server["role"] for server in ready_servers} == {"origin", "edge", "scheduler"}
        for site_id in (0, 1):
            operator.run_command("drain", "--site", site_id, "--cancel")
    entries = map(json.loads, operator.run_command("audit").stdout.splitlines())
    cancelled_ids = [e["arguments"]["site"] for e in entries if e["action"] == "cancel-drain"]
    assert cancelled_ids[-2:] == [0, 1]


def test_one_command_revokes_the_limit_of_accounts_and_the_audit_has_all(start_cluster) -> None:
    operator = Operator(start_cluster(*SMALL_CLUSTER, "--site-count", 1))
    names = [str(uuid.UUID(int=index)) for index in range(9_999)] + ["[alice,bob]"]
    operator.send_control("revoke-accounts", *names)
    assert operator.get_summary()["controls"] == ["10000 revoked accounts"]
    operator.send_control("restore-accounts", *names)
    assert operator.get_summary()["controls"] == []
    entries = map(json.loads, operator.run_command("audit").stdout.splitlines())
    revocations = [entry for entry in entries if entry["action"] == "revoke-accounts"]
    assert sorted(name for entry in revocations for name in entry["arguments"]["names"]) == sorted(
        names
    )


def test_audit_merges_the_entries_of_different_releases(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 2)
    operator = Operator(cluster)
    operator.send_control("freeze-joins")
    (path,) = cluster.directory.rglob("edge-0/audit.jsonl")
    # A server of 0.1.0 logs the request's time as an argument.
    path.write_text(path.read_text().replace('"arguments":{}', '"arguments":{"time_us":1}'))
    entries = map(json.loads, operator.run_command("audit").stdout.splitlines())
    assert [entry["server_count"] for entry in entries if entry["action"] == "freeze-joins"] == [2]


def test_edge_without_peers_catches_up_only_when_they_return(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 1)
    servers = [cluster.get_members(role)[0] for role in ("edge", "scheduler", "origin")]
    for server in servers:
        cluster.kill_member(server)
    edge, operator = servers[0], Operator(cluster)
    cluster.restart_member(edge)
    wait_until(lambda: "metrics" in operator.get_status()["servers"][1], "the status of the edge")
    wait_until(lambda: edge.get_metrics()["uptime_seconds"] > 4, "4 s of uptime")
    assert edge.get_metrics()["controls_catching_up"] == 1
    cluster.restart_member(servers[2])  # The scheduler stays down.
    operator.wait_until_ready(edge)
    assert edge.get_metrics()["controls_catching_up"] == 0


def test_commands_report_an_operator_file_that_lacks_a_site(start_cluster) -> None:
    operator = Operator(start_cluster(*SMALL_CLUSTER, "--site-count", 2))
    text = operator.config_path.read_text()
    operator.config_path.write_text(text[: text.rindex("[[sites]]")])
    titles = [problem["title"] for problem in operator.get_status()["problems"]]
    assert "The operator file lacks site 1" in titles
    commands = [("fleet", "export"), ("fleet", "list"), ("audit",), ("sessions", "alice")]
    for command in [*commands, ("control", "resume-joins")]:
        result = operator.run_command(*command, check=False)
        assert result.returncode == 1 and "lacks the site ids 1" in result.stderr


def test_rotation_refuses_an_operator_file_that_lacks_a_site(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 2)
    operator, secret_path = Operator(cluster), cluster.directory / "keys" / "cluster_secret"
    text, secret = operator.config_path.read_text(), secret_path.read_text()
    operator.config_path.write_text(text[: text.rindex("[[sites]]")])
    result = rotate_cluster_keys(cluster, operator, check=False)
    assert result.returncode == 1 and "lacks the site ids 1" in result.stderr
    assert secret_path.read_text() == secret
    options = ["--skip-unreachable", "--sync-command", "false"]
    result = rotate_cluster_keys(cluster, operator, *options, check=False)
    assert "lacks the site ids 1" in result.stderr and secret_path.read_text() != secret


def test_site_without_an_origin_can_be_drained(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 2)
    operator, edges = Operator(cluster), cluster.get_members("edge")
    operator.send_control("end-match")
    cluster.kill_member(cluster.get_members("origin")[0])
    wait_until(lambda: not any(edge.get_metrics()["ready"] for edge in edges), "no ready edge")
    for _ in range(2):
        assert operator.run_command("drain", "--site", 0).stdout.count("is drained") == 2


def test_origin_with_an_empty_disk_confirms_no_outdated_controls(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 2)
    operator, (origin,) = Operator(cluster), cluster.get_members("origin")
    stale_edge, current_edge = cluster.get_members("edge")
    operator.send_control("set-reserve", 0.2)
    for server in (stale_edge, *cluster.get_members("scheduler")):
        cluster.kill_member(server)
    operator.run_command("control", "revoke-accounts", "unpaid", check=False)
    expected_digest = current_edge.get_metrics()["controls_digest"]
    for server in (current_edge, origin):
        cluster.kill_member(server)
    shutil.rmtree(cluster.directory / "data" / origin.name)
    for server in (origin, stale_edge):
        cluster.restart_member(server)
    wait_until(lambda: "metrics" in operator.get_status()["servers"][1], "the status of the edge")
    wait_until(lambda: stale_edge.get_metrics()["uptime_seconds"] > 4, "4 s of uptime")
    assert stale_edge.get_metrics()["controls_catching_up"] == 1
    for server in (current_edge, *cluster.get_members("scheduler")):
        cluster.restart_member(server)
    operator.wait_until_ready(stale_edge)
    assert stale_edge.get_metrics()["controls_digest"] == expected_digest


def test_new_origin_waits_for_sites_only_after_the_first_deployment(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 2)
    operator, (origin,) = Operator(cluster), cluster.get_members("origin")
    edge = cluster.get_members("edge")[0]
    for server in (origin, *cluster.get_members("edge"), *cluster.get_members("scheduler")):
        cluster.kill_member(server)
        shutil.rmtree(cluster.directory / "data" / server.name)
    text = (cluster.directory / "cluster.toml").read_text()
    (cluster.directory / "cluster.toml").write_text(f"site_list_version = 2\n{text}")
    (cluster.directory / "first-cluster.toml").write_text(f"site_list_version = 1\n{text}")
    for server in (origin, edge):
        cluster.restart_member(server)
    wait_until(lambda: "metrics" in operator.get_status()["servers"][1], "the status of the edge")
    wait_until(lambda: edge.get_metrics()["uptime_seconds"] > 4, "4 s of uptime")
    assert edge.get_metrics()["controls_catching_up"] == 1
    cluster.kill_member(origin)
    shutil.copy(cluster.directory / "cluster.toml", cluster.directory / "first-cluster.toml")
    cluster.restart_member(origin)
    operator.wait_until_ready(edge)


@pytest.mark.parametrize("is_redeployed", [True, False])
def test_deployed_servers_with_empty_disks_wait_for_the_absent_site(
    start_cluster, tmp_path, is_redeployed: bool
) -> None:
    marker_directory = tmp_path / "deployed" / "started"
    marker_directory.parent.mkdir()
    if not is_redeployed:
        marker_directory.mkdir()
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 2, directory=marker_directory.parent)
    operator, (origin,) = Operator(cluster), cluster.get_members("origin")
    edges, schedulers = cluster.get_members("edge"), cluster.get_members("scheduler")
    operator.send_control("revoke-accounts", "unpaid")
    for server in (origin, *edges, *schedulers):
        cluster.kill_member(server)
    if is_redeployed:
        (cluster.directory / "redeployed").touch()
    for server in (origin, edges[0], schedulers[0]):
        shutil.rmtree(cluster.directory / "data" / server.name)
        cluster.restart_member(server)
    wait_until(lambda: "metrics" in operator.get_status()["servers"][1], "the status of the edge")
    wait_until(lambda: edges[0].get_metrics()["uptime_seconds"] > 4, "4 s of uptime")
    assert edges[0].get_metrics()["controls_catching_up"] == 1
    cluster.restart_member(edges[1])
    operator.wait_until_ready(edges[0])
    operator.wait_for_summary(controls=["1 revoked account"])


def test_set_sites_ends_the_wait_for_the_controls_of_a_lost_site(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 2)
    operator, (origin,) = Operator(cluster), cluster.get_members("origin")
    edges, schedulers = cluster.get_members("edge"), cluster.get_members("scheduler")
    operator.send_control("revoke-accounts", "unpaid")
    for server in (origin, *edges, *schedulers):
        cluster.kill_member(server)
    shutil.rmtree(cluster.directory / "data" / origin.name)
    (cluster.directory / "redeployed").touch()
    for server in (origin, edges[0], schedulers[0]):
        cluster.restart_member(server)
    wait_until(
        lambda: sum("metrics" in server for server in operator.get_status()["servers"]) == 3,
        "the status of three servers",
    )
    assert edges[0].get_metrics()["controls_catching_up"] == 1
    cluster_path = cluster.directory / "cluster.toml"
    for path in (cluster_path, operator.config_path):
        path.write_text(re.sub(r"\[\[sites]]\nid = 1\n.*\n.*\n", "", path.read_text()))
    cluster_path.write_text(f"site_list_version = 1\n{cluster_path.read_text()}")
    seed_options = ["--signing-seed-file", cluster.directory / "keys" / "signing_seed"]
    operator.send_control("set-sites", "--cluster-file", cluster_path, *seed_options)
    operator.wait_until_ready(edges[0])
    operator.wait_for_summary(controls=["1 revoked account"])


def test_last_edge_is_not_drained_after_a_restart_of_the_origin(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 2)
    operator, (origin,) = Operator(cluster), cluster.get_members("origin")
    edge = cluster.get_members("edge")[0]
    operator.run_command("drain", "--site", 1)
    cluster.kill_member(origin)
    for name in ("ready", "edge_origin_current"):
        wait_until(lambda name=name: edge.get_metrics()[name] == 0, f"{name} = 0")
    cluster.restart_member(origin)
    wait_until(lambda: edge.get_metrics()["edge_origin_current"] == 1, "edge_origin_current = 1")
    result = operator.run_command("drain", "--site", 0, "--role", "edge", check=False)
    assert result.returncode == 1 and "no other edge is ready" in result.stderr


def test_origin_that_restarts_alone_keeps_end_match(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 1)
    operator = Operator(cluster)
    origin, edge, scheduler = (cluster.get_members(r)[0] for r in ("origin", "edge", "scheduler"))

    def has_match_ended() -> bool:
        (track,) = operator.get_status()["servers"][0]["tracks"]
        return track["metrics"]["origin_track_match_ended"] == 1

    operator.send_control("end-match")
    for server in (edge, scheduler, origin):
        cluster.kill_member(server)
    cluster.restart_member(origin)
    operator.wait_until_ready(origin)
    assert has_match_ended()


def test_audit_has_each_control_with_its_zero_and_its_own_site(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 1)
    operator = Operator(cluster)
    operator.send_control("set-rollout", 0)
    # The machine has been site 7, and a client has given two controls the same request_id.
    entry = {"time": "2020-01-01T00:00:00.000Z", "server": "edge 7", "operator": "alice"}
    entry |= {"action": "start-drain", "result": "ok", "request_id": "1"}
    with (cluster.directory / "data" / "edge-0" / "audit.jsonl").open("a") as log_file:
        for version in (1, 2):
            print(json.dumps({**entry, "arguments": {}, "version": version}), file=log_file)
    entries = map(json.loads, operator.run_command("audit").stdout.splitlines())
    assert [entry["arguments"] for entry in entries if entry["action"] != "audit"] == [
        {"site": 7},
        {"site": 7},
        {"fraction": 0},
    ]


def test_majority_with_empty_disks_waits_for_a_server_of_the_older_cluster(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 3)
    operator = Operator(cluster)
    operator.send_control("revoke-accounts", "unpaid")
    old_edge, *new_edges = cluster.get_members("edge")
    old_scheduler, *new_schedulers = cluster.get_members("scheduler")
    expected_digest = old_edge.get_metrics()["controls_digest"]
    new_servers = [*cluster.get_members("origin"), *new_edges, *new_schedulers]
    for server in (old_edge, old_scheduler, *new_servers):
        cluster.kill_member(server)
    path = cluster.directory / "cluster.toml"
    path.write_text(f"site_list_version = 1\n{path.read_text()}")
    for server in new_servers:
        shutil.rmtree(cluster.directory / "data" / server.name)
        cluster.restart_member(server)
    edge = new_edges[0]
    wait_until(
        lambda: sum("metrics" in server for server in operator.get_status()["servers"]) == 5,
        "the status of the new servers",
    )
    wait_until(lambda: edge.get_metrics()["uptime_seconds"] > 5, "5 s of uptime")
    assert edge.get_metrics()["controls_catching_up"] == 1
    cluster.restart_member(old_edge)
    operator.wait_until_ready(edge)
    assert edge.get_metrics()["controls_digest"] == expected_digest


def test_list_with_remnants_of_its_format_changes_nothing(start_cluster) -> None:
    operator = Operator(start_cluster(*SMALL_CLUSTER, "--site-count", 1))
    for action, entries, cause in [
        ("revoke-accounts", ["alice", "bob\r"], "carriage return"),
        ("revoke-accounts", ["alice", "-hK2v"], "put -- before"),
        ("restore-accounts", ["alice,bob"], "add --literal"),
        ("restore-operator", ["alice "], "trailing space"),
        ("revoke-nodes", ["\ufeff1", "2"], "byte order mark"),
    ]:
        result = operator.send_control(action, *entries, check=False)
        assert result.returncode != 0 and cause in result.stderr
    assert operator.get_summary()["controls"] == []
    operator.send_control("revoke-accounts", "--literal", "--", "cn=a,dc=b", "-hK2v")
    assert operator.get_summary()["controls"] == ["2 revoked accounts"]
