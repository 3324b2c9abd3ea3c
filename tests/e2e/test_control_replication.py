"""Controls are state of the cluster: servers that missed one get it before they admit anyone."""

import shutil
import time

import pytest
from cluster import Cluster, Member, Player, wait_for_log, wait_for_playback
from key_rotation import add_operator, rotate_cluster_keys
from operator_commands import Operator, find_free_address
from processes import wait_until
from test_site_list import read_sites, start_server, write_sites
from viewer_tokens import read_token_key, sign_token

ENDED_TEXT = "The match has ended."
SMALL_CLUSTER = ["--mean-rate-kbps", 500, "--fog-count", 0]


def start_viewers(cluster: Cluster, cluster_file: str) -> tuple[Player, Player]:
    """Returns the players of the revoked account and of another."""
    token = cluster.issue_token("viewer", "--subject", "unpaid")
    revoked_player = cluster.start_player(cluster_file=cluster_file, token=token)
    return revoked_player, cluster.start_player(cluster_file=cluster_file)


def assert_controls_hold(revoked_player: Player, other_player: Player) -> None:
    wait_for_log(revoked_player.process, "revoked account")
    wait_for_log(other_player.process, ENDED_TEXT)
    for player in (revoked_player, other_player):
        assert player.read_events("play") == [] and "Admitted" not in player.read_log()


def get_digest(server: Member) -> float:
    return server.get_metrics()["controls_digest"]


def test_new_site_and_site_with_an_empty_disk_have_the_controls(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 2)
    operator = Operator(cluster)
    operator.send_control("revoke-accounts", "unpaid")
    operator.send_control("end-match")
    sites = read_sites(cluster)

    # Each pair of viewers knows only the site under test, and asks from before its start.
    new_site = f'[[sites]]\nid = 2\nedge = "{find_free_address()}"\n'
    new_site += f'scheduler = "{find_free_address()}"\n'
    new_viewers = start_viewers(cluster, write_sites(cluster, 9, new_site).name)
    cluster_path = write_sites(cluster, 1, "".join(sites) + new_site)
    new_scheduler = start_server(cluster, "scheduler", 2, cluster_path)
    new_edge = start_server(cluster, "edge", 2, cluster_path)
    assert_controls_hold(*new_viewers)
    assert new_scheduler.get_metrics()["scheduler_fleet_idle"] == 1

    (origin,) = cluster.get_members("origin")
    edge, scheduler = cluster.get_members("edge")[1], cluster.get_members("scheduler")[1]
    for server in (origin, edge, scheduler):
        cluster.kill_member(server)
    for server in (edge, scheduler):
        shutil.rmtree(cluster.directory / "data" / server.name)
    viewers = start_viewers(cluster, write_sites(cluster, 8, sites[1]).name)
    for server in (edge, scheduler):
        cluster.restart_member(server)
    wait_for_log(viewers[0].process, "revoked account")  # Without any origin.
    cluster.restart_member(origin)
    assert_controls_hold(*viewers)

    # The operator file lacks the new site, so these two reach it only through the others.
    operator.wait_until_ready(edge)
    operator.send_control("start-match")
    operator.send_control("restore-accounts", "unpaid")
    wait_until(lambda: get_digest(new_edge) == get_digest(edge), "the undo at the new site")
    restored_player, _ = start_viewers(cluster, "cluster-9.toml")
    wait_for_playback([restored_player, new_viewers[1], viewers[1]], 0.1)


def test_returning_edge_takes_an_undo_and_does_not_spread_its_old_controls(start_cluster) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 2)
    operator = Operator(cluster)
    other_edge, edge = cluster.get_members("edge")
    operator.send_control("freeze-joins")
    frozen_digest = get_digest(edge)
    cluster.kill_member(edge)
    assert operator.send_control("resume-joins", check=False).returncode == 1
    wait_for_log(cluster.restart_member(edge), "received newer controls")
    wait_until(lambda: get_digest(edge) == get_digest(other_edge) != frozen_digest, "the undo")
    assert operator.get_summary()["controls"] == []


def test_next_match_needs_a_token_that_has_not_expired(start_cluster, tmp_path) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 1)
    operator = Operator(cluster)
    operator.send_control("end-match")
    end_time = time.time() + 6  # Servers accept a token for 30 s after its "exp".
    short_token = sign_token(read_token_key(cluster), sub="short", exp=end_time - 30)
    token_path = tmp_path / "token"
    token_path.write_text(short_token)
    expired_player = cluster.start_player(token=short_token)
    renewing_player = cluster.start_player(token_file=token_path)
    for player in (expired_player, renewing_player):
        wait_for_log(player.process, ENDED_TEXT)
    token_path.write_text(sign_token(read_token_key(cluster), sub="short"))
    wait_until(lambda: time.time() > end_time, "the expiry")

    operator.send_control("start-match")
    (edge,) = cluster.get_members("edge")
    wait_until(lambda: edge.get_metrics()["edge_denied_expired_total"], "the denial")
    wait_for_playback([renewing_player], 0.2)
    assert expired_player.read_events("play") == []


@pytest.mark.parametrize("replaced_key", ["credential", "signing_seed"])
def test_control_that_the_origin_missed_outlasts_the_key_that_signed_it(
    start_cluster, replaced_key
) -> None:
    cluster = start_cluster(*SMALL_CLUSTER, "--site-count", 1)
    operator = Operator(cluster)
    (origin,), (edge,) = cluster.get_members("origin"), cluster.get_members("edge")
    signer = add_operator(operator, "alice") if replaced_key == "credential" else operator
    wait_until(lambda: edge.get_metrics()["controls_catching_up"] == 0, "the edge's controls")
    cluster.kill_member(origin)
    signer.send_control("revoke-accounts", "unpaid")
    if replaced_key == "credential":
        path = cluster.directory / "keys" / "alice_credential"
        old_credential = path.read_text()
        add_operator(operator, "alice")
        path.write_text(old_credential)
        assert signer.send_control("freeze-joins", check=False).returncode == 1
    else:
        result = rotate_cluster_keys(cluster, operator, "--skip-unreachable", check=False)
        assert result.returncode == 1 and "Start an origin" in result.stderr
        assert "No origin has signed" in operator.run_command("status", check=False).stdout
    cluster.restart_member(origin)
    wait_until(lambda: edge.get_metrics()["controls_unsigned"] == 0, "the origin's checkpoint")
    if replaced_key == "signing_seed":
        rotate_cluster_keys(cluster, operator)

    for role in ("edge", "scheduler"):
        cluster.kill_member(cluster.get_members(role)[0])
        shutil.rmtree(cluster.directory / "data" / cluster.get_members(role)[0].name)
    for role in ("edge", "scheduler"):
        cluster.restart_member(cluster.get_members(role)[0])
    revoked_player, other_player = start_viewers(cluster, "cluster.toml")
    wait_for_playback([other_player], 0.2)
    wait_for_log(revoked_player.process, "revoked account")
