"""The controls' guards and arguments hold for concurrent operators and at the documented limits."""

import json
import uuid
from concurrent.futures import ThreadPoolExecutor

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
