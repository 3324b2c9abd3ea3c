"""Sites with host names or two address families, and what a node reports when it cannot send."""

import re

import pytest
from cluster import wait_for_log, wait_for_playback
from namespaces import SERVER_IPV4, SERVER_IPV6
from open_bugs import OpenBugError
from processes import FOGRELAY, run_fogrelay, wait_until
from stream_checks import assert_flawless_playback
from test_home_networks import get_metrics, wait_for_fog_delivery

SITE_NAME = "site.fogrelay.test"
SERVICE_PATTERN = rf'"{SERVER_IPV4}:(\d+)"'


def use_hosts_file(namespace, path):
    """Processes that start in `namespace` from now on see `path` as /etc/hosts."""
    script = f'mount --bind {path} /etc/hosts && exec "$@"'
    namespace.prefix = [*namespace.prefix, "unshare", "--mount", "sh", "-c", script, "sh"]
    return namespace


def replace_addresses(path, replacement):
    path.write_text(re.sub(SERVICE_PATTERN, replacement, path.read_text()))


def restart_member(cluster, member):
    cluster.kill_member(member)
    return cluster.restart_member(member)


def restart_with_prefix_table(cluster, site_ids_by_prefix):
    """Without a table, each home selects a random site, because all round-trip times are equal."""
    rows = "".join(f"{prefix},{site_id}\n" for prefix, site_id in site_ids_by_prefix.items())
    (cluster.directory / "prefixes.csv").write_text("prefix,site_id\n" + rows)
    for scheduler in cluster.get_members("scheduler"):
        config_path = cluster.directory / f"{scheduler.name}.toml"
        config_path.write_text('prefix_file = "prefixes.csv"\n' + config_path.read_text())
    members = cluster.get_members("edge") + cluster.get_members("scheduler")
    for process in [restart_member(cluster, member) for member in members]:
        wait_for_log(process, "] ready")


def wait_for_pool_size(internet, cluster, site_id, node_count):
    scheduler = cluster.get_members("scheduler")[site_id]
    wait_until(
        lambda: get_metrics(internet, scheduler)["scheduler_fog_nodes"] == node_count,
        f"{node_count} fog nodes at site {site_id}",
    )


@pytest.mark.parametrize(
    "service",
    [rf'"{SITE_NAME}:\1"', rf'["{SERVER_IPV4}:\1", "[{SERVER_IPV6}]:\1"]'],
    ids=["host_name", "two_addresses"],
)
def test_each_home_uses_the_family_that_works(
    internet, start_servers, stream_path, tmp_path, service
):
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text(f"{SERVER_IPV4} {SITE_NAME}\n{SERVER_IPV6} {SITE_NAME}\n")
    # Four nodes must hold 20 stripes. Widening them on demand can exceed the timeout of 15 s.
    cluster = start_servers("--site-count", 2, "--set", "stripes_per_node=6")
    use_hosts_file(cluster, hosts_path)
    replace_addresses(cluster.directory / "cluster.toml", service)
    restart_with_prefix_table(cluster, {"203.0.113.0/24": 1, "2001:db8::/32": 1})

    def add_home(removed_family=None):
        home = use_hosts_file(internet.add_home(), hosts_path)
        if removed_family:
            home.run_script(f"ip -{removed_family} address flush dev eth0")
        return home

    static_program = [FOGRELAY.with_name("fogrelay-fog")]
    program = static_program if static_program[0].exists() else [FOGRELAY, "fog"]
    for removed_family in (4, 6):
        cluster.start_fog_nodes(4, prefix=add_home(removed_family).prefix, program=program)
    wait_for_pool_size(internet, cluster, site_id=1, node_count=8)
    broken_ipv4 = add_home()
    broken_ipv4.add_rule("forward", "meta nfproto ipv4 drop")
    homes = (add_home(4), add_home(6), broken_ipv4)
    players = [cluster.start_player(prefix=home.prefix) for home in homes]
    wait_for_fog_delivery(players)
    for player in players:
        assert_flawless_playback(player, stream_path)
        assert "tcp_fallback" not in player.read_log()


@pytest.mark.xfail(raises=OpenBugError, strict=True, reason="lending-nodes.md")
def test_player_gets_all_stripes_from_few_borrowed_nodes(internet, start_servers):
    """The player can use four of the other site's eight nodes, which hold three stripes each."""
    cluster = start_servers("--site-count", 2)
    replace_addresses(
        cluster.directory / "cluster.toml", rf'["{SERVER_IPV4}:\1", "[{SERVER_IPV6}]:\1"]'
    )
    restart_with_prefix_table(
        cluster, {"203.0.113.0/24": 1, "2001:db8:2::/48": 1, "2001:db8:3::/48": 0}
    )
    homes = [internet.add_home() for _ in range(3)]
    for home, removed_family in zip(homes, (6, 4, 4), strict=True):
        home.run_script(f"ip -{removed_family} address flush dev eth0")
    for home in homes[:2]:
        cluster.start_fog_nodes(4, prefix=home.prefix)
    wait_for_pool_size(internet, cluster, site_id=1, node_count=8)
    player = cluster.start_player(prefix=homes[2].prefix)
    wait_for_fog_delivery([player], minimum_fraction=0.5)
    try:
        wait_for_fog_delivery([player])
    except AssertionError as error:
        raise OpenBugError("the borrowed nodes have not been assigned more stripes") from error


def test_a_player_reports_an_unknown_name_and_plays_once_it_resolves(
    internet, start_servers, tmp_path
):
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("")
    cluster = start_servers("--site-count", 1)
    replace_addresses(cluster.directory / "cluster.toml", rf'"{SITE_NAME}:\1"')
    player = use_hosts_file(cluster, hosts_path).start_player()
    wait_for_log(player.process, f"cannot resolve {SITE_NAME}:")
    hosts_path.write_text(f"{SERVER_IPV4} {SITE_NAME}\n")
    wait_for_playback([player], 1)


def test_a_server_on_all_addresses_answers_the_machines_own_name(start_servers, tmp_path):
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text(f"127.0.1.1 {SITE_NAME}\n")
    cluster = start_servers("--site-count", 1)
    (edge,) = cluster.get_members("edge")
    config_path = cluster.directory / f"{edge.name}.toml"
    port = re.search(r'edge = ".*:(\d+)"', (cluster.directory / "cluster.toml").read_text())[1]
    text = re.sub(r"(?m)^bind = .*\n", "", config_path.read_text())
    config_path.write_text(f'bind = "0.0.0.0:{port}"\n{text}')
    restart_member(cluster, edge)
    replace_addresses(cluster.directory / "cluster.toml", rf'"{SITE_NAME}:\1"')
    player = use_hosts_file(cluster, hosts_path).start_player()
    wait_for_playback([player], 1)
    assert "TCP" not in player.read_log()


def test_an_edge_logs_that_it_cannot_reach_its_origins_family(start_servers):
    cluster = start_servers("--site-count", 1)
    (edge,) = cluster.get_members("edge")
    replace_addresses(cluster.directory / f"{edge.name}.toml", rf'"[{SERVER_IPV6}]:\1"')
    wait_for_log(restart_member(cluster, edge), "the destination's address family is IPv6")

    replace_addresses(cluster.directory / "cluster.toml", r'"198.51.100.256:\1"')
    result = run_fogrelay(*edge.argv[1:], "--check", check=False)
    assert result.returncode != 0
    assert "198.51.100.256" in result.stderr


@pytest.mark.parametrize("host", [SERVER_IPV4, SERVER_IPV6], ids=["ipv4", "ipv6"])
def test_datagrams_that_the_qdisc_drops_are_counted_and_logged(internet, start_servers, host):
    cluster = start_servers("--site-count", 1, host=host)
    (edge,) = cluster.get_members("edge")
    wait_for_playback([cluster.start_player(prefix=internet.add_home().prefix)], 1)
    assert get_metrics(internet, edge)["udp_dropped_datagrams_total"] == 0
    internet.run_script("tc qdisc replace dev home1 root pfifo limit 0")
    wait_until(
        lambda: get_metrics(internet, edge)["udp_dropped_datagrams_total"] > 100, "counted drops"
    )
    with open(edge.log) as log:
        wait_until(lambda: "No buffer space available" in log.read(), "the warning")
