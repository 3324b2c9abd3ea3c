"""Adding and removing a site while viewers play."""

from cluster import Member, wait_for_log, wait_for_playback
from operator_commands import CONTROL_TIMEOUT_S, Operator, find_free_address
from processes import FOGRELAY, wait_until
from stream_checks import assert_flawless_playback


def start_server(cluster, role, site_id, cluster_path):
    """Starts a server with the configuration of site 0, but another id and cluster file."""
    name, admin = f"{role}-{site_id}", find_free_address()
    text = (cluster.directory / f"{role}-0.toml").read_text()
    config_path = cluster.directory / f"{name}.toml"
    config_path.write_text(text.replace("cluster.toml", cluster_path.name))
    argv = [FOGRELAY, role, "--config", config_path, "--site-id", site_id, "--admin-listen", admin]
    argv += ["--state-directory", cluster.directory / "data" / name]
    process = cluster.pool.start_process(name, argv)
    wait_for_log(process, "] ready")
    return Member(role, name, process.pid, argv, process.log_path, admin)


def test_viewers_follow_a_site_that_replaces_the_only_one(start_cluster, stream_path):
    supply = ["--site-count", 1, "--fog-count", 12, "--fog-mbps", 1]
    cluster = start_cluster("--input", stream_path, *supply)
    operator = Operator(cluster)
    players = [cluster.start_player() for _ in range(3)]
    old_edge, old_scheduler = cluster.get_members("edge") + cluster.get_members("scheduler")
    keys, _, rest = (cluster.directory / "cluster.toml").read_text().partition("[[sites]]")
    old_site = "[[sites]]" + rest.partition("[settings]")[0]
    new_site = f'[[sites]]\nid = 1\nedge = "{find_free_address()}"\n'
    new_site += f'scheduler = "{find_free_address()}"\n'

    def write_sites(version, sites):
        path = cluster.directory / f"cluster-{version}.toml"
        path.write_text(f"{keys}site_list_version = {version}\n{sites}")
        return path

    def send_sites(path, seed_name="signing_seed", **options):
        seed_path = cluster.directory / "keys" / seed_name
        return operator.send_control(
            "set-sites", "--cluster-file", path, "--signing-seed-file", seed_path, **options
        )

    first_path = write_sites(1, old_site + new_site)
    scheduler = start_server(cluster, "scheduler", 1, first_path)
    edge = start_server(cluster, "edge", 1, first_path)
    with operator.config_path.open("a") as file:
        file.write(f'[[sites]]\nid = 1\nedge_admin = "{edge.admin}"\n')
        file.write(f'scheduler_admin = "{scheduler.admin}"\n')
    result = send_sites(first_path, "cluster_secret", check=False)
    assert result.returncode == 1 and "not signed with the origin's key" in result.stderr
    assert edge.get_metrics()["edge_fog_feeds"] == 0

    send_sites(first_path)
    wait_until(
        lambda: 0 < edge.get_metrics()["edge_fog_feeds"] < 12
        and 0 < scheduler.get_metrics()["scheduler_fog_nodes"] < 12,
        "a share of the fog nodes at the new site",
        CONTROL_TIMEOUT_S,
    )
    players.append(cluster.start_player())  # Its file lists only the old site.
    wait_for_playback(players, 3)

    operator.run_command("drain", "--site", 0, "--timeout-s", 20)
    send_sites(write_sites(2, new_site))
    result = send_sites(write_sites(1, new_site), check=False)
    assert result.returncode == 1 and "needs a version above 2" in result.stderr
    wait_for_playback(players, 3)
    for member in (old_edge, old_scheduler):
        cluster.kill_member(member)
    wait_for_playback(players, 2)
    operator.wait_for_summary(playing=5, fog_nodes=12, controls=["site list version 2"])
    for player in players:
        assert_flawless_playback(player, stream_path)

    operator.restart_server(edge)
    operator.wait_until_ready(edge)
    assert edge.get_metrics()["edge_site_list_version"] == 2
