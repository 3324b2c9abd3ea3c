"""Fog nodes and players on networks that track, filter or translate packets in unusual ways."""

import socket
import struct
import threading
import tomllib

import pytest
from cluster import wait_for_log, wait_for_playback
from delay_line import add_distant_home
from namespaces import ROUTER_IPV4, SERVER_IPV4, SERVER_IPV6
from nat_types import add_nat_home
from open_bugs import OpenBugError
from processes import wait_until
from test_home_networks import get_metrics, wait_for_fog_delivery
from web_viewer import WebViewer


@pytest.mark.parametrize("client", ["native", "chromium", "firefox"])
@pytest.mark.parametrize("tracking_sides", ["fog", "viewer", "fog_and_viewer"])
def test_holes_are_punched_through_routers_that_track_unsolicited_packets(
    internet, start_servers, tracking_sides, client
):
    cluster = start_servers("--site-count", 1)
    homes = {"fog": internet.add_home(), "viewer": add_distant_home(internet, 0.02)}
    for side in tracking_sides.split("_and_"):
        homes[side].track_unsolicited_packets()
    # The order of the packets needs each node to run within the viewer's round trip of 20 ms.
    cluster.start_fog_nodes(24, prefix=[*homes["fog"].prefix, "chrt", "--rr", "1"])
    if client == "native":
        wait_for_fog_delivery([cluster.start_player(prefix=homes["viewer"].prefix)])
        return
    with WebViewer(homes["viewer"], client) as viewer:
        viewer.open_player_page(cluster.description["web_player_url"])
        viewer.wait_for_fog_delivery()


LATE_PUNCH_BUG = pytest.mark.xfail(raises=OpenBugError, strict=True, reason="punch-order.md")


@pytest.mark.parametrize("is_tracking", [False, pytest.param(True, marks=LATE_PUNCH_BUG)])
def test_player_reaches_nodes_that_punch_late(internet, start_servers, is_tracking):
    """Each introduction reaches its node 0.4 s after the grant has reached the player."""
    cluster = start_servers("--site-count", 1)
    (scheduler,) = cluster.get_members("scheduler")
    site = tomllib.loads((cluster.directory / "cluster.toml").read_text())["sites"][0]
    fog_home = add_distant_home(internet, 0.4, source_port=site["scheduler"].rpartition(":")[2])
    if is_tracking:
        fog_home.track_unsolicited_packets()
    cluster.start_fog_nodes(24, prefix=fog_home.prefix)
    wait_until(lambda: get_metrics(internet, scheduler)["scheduler_fog_nodes"] == 24, "24 nodes")
    player = cluster.start_player(prefix=internet.add_home().prefix)
    wait_for_playback([player], 1)
    try:
        wait_for_fog_delivery([player])
    except AssertionError as error:
        raise OpenBugError("the player's packets have preceded the nodes' punches") from error


@pytest.mark.slow
def test_nat_type_follows_a_lost_port_forwarding(internet, start_servers):
    cluster = start_servers("--site-count", 1)
    (scheduler,) = cluster.get_members("scheduler")
    home = add_nat_home(internet, "full_cone")
    cluster.start_fog_nodes(2, prefix=home.prefix)

    def count_easy_slots():
        return get_metrics(internet, scheduler)["scheduler_free_slots_easy"]

    wait_until(count_easy_slots, "slots that every player can reach")
    home.router.run_script("nft flush chain inet router prerouting; conntrack --flush")
    wait_until(lambda: count_easy_slots() == 0, "a downgraded NAT type", timeout_s=80)
    assert get_metrics(internet, scheduler)["scheduler_fog_nodes"] == 2


def test_sockets_with_stale_nat_mappings_are_replaced(internet, start_servers):
    cluster = start_servers("--site-count", 1, fog_count=20)
    (scheduler,) = cluster.get_members("scheduler")
    home = internet.add_home()
    (node,) = cluster.start_fog_nodes(1, prefix=home.prefix)
    player = cluster.start_player(prefix=home.prefix)
    wait_for_fog_delivery([player])

    def count_nodes():
        return get_metrics(internet, scheduler)["scheduler_fog_nodes"]

    for line in home.run_script("ss -Huan").splitlines():
        home.add_rule("forward", f"udp sport {line.split()[3].rpartition(':')[2]} drop")
    wait_until(lambda: count_nodes() == 20, "the loss of the node")
    for process in (node.process, player.process):
        wait_for_log(process, "moving to port")
    wait_until(lambda: count_nodes() == 21, "the return of the node")
    wait_for_fog_delivery([player])


@pytest.mark.parametrize(
    ("wildcard", "secondary_ip"),
    [("0.0.0.0", "198.51.100.2"), ("[::]", "198.51.100.2"), ("[::]", "2001:db8::2")],
)
def test_wildcard_server_replies_from_the_called_address(
    internet, start_servers, wildcard, secondary_ip
):
    internet.run_script(f"ip address add {secondary_ip} dev lo")
    cluster = start_servers("--site-count", 1)
    (edge,) = cluster.get_members("edge")
    site = tomllib.loads((cluster.directory / "cluster.toml").read_text())["sites"][0]
    port = int(site["edge"].rpartition(":")[2])
    cluster.kill_member(edge)
    edge.argv += ["--bind", f"{wildcard}:{port}"]
    cluster.restart_member(edge)
    wait_until(lambda: f":{port} " in internet.run_script("ss -Huln"), "the edge's socket")
    is_ipv6 = ":" in secondary_ip
    path_probe = b"\x5d" + bytes(63)
    with internet.add_home().create_socket(
        socket.AF_INET6 if is_ipv6 else socket.AF_INET
    ) as client:
        client.settimeout(5)
        for ip in (secondary_ip, SERVER_IPV6 if is_ipv6 else SERVER_IPV4, secondary_ip):
            client.sendto(path_probe, (ip, port))
            assert client.recvfrom(2000)[1][:2] == (ip, port)


class DnsServer:
    """Answers A queries with `ipv4` and a TTL of 0, and AAAA queries only if `answers_aaaa`."""

    def __init__(self, server_socket, ipv4, answers_aaaa):
        self.socket, self.ipv4, self.answers_aaaa = server_socket, ipv4, answers_aaaa
        self.query_count = 0
        self.socket.bind((SERVER_IPV4, 53))
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self):
        while True:
            query, source = self.socket.recvfrom(1500)
            question = query[12 : query.index(0, 12) + 5]
            is_ipv4 = question[-3] == 1
            record = struct.pack("!HHHIH", 0xC00C, 1, 1, 0, 4) + socket.inet_aton(self.ipv4)
            header = query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4, 0, 0)
            if is_ipv4 or self.answers_aaaa:
                self.socket.sendto(header + question + record * is_ipv4, source)
            self.query_count += 1


@pytest.mark.parametrize("fault", ["dropped_aaaa", "captive_portal"])
def test_player_does_not_wait_for_a_bad_dns_answer(internet, start_servers, tmp_path, fault):
    """Otherwise, it waits 60 s for the AAAA answer, and keeps the portal's address for 30 s."""
    cluster = start_servers("--site-count", 1)
    is_portal = fault == "captive_portal"
    dns = DnsServer(internet.create_socket(), ROUTER_IPV4 if is_portal else SERVER_IPV4, is_portal)
    cluster_path, resolver_path = tmp_path / "named.toml", tmp_path / "resolv.conf"
    text = (cluster.directory / "cluster.toml").read_text()
    cluster_path.write_text(text.replace(f'"{SERVER_IPV4}:', '"site.fogrelay.test:'))
    resolver_path.write_text(f"nameserver {SERVER_IPV4}\noptions timeout:30\n")
    script = f'mount --bind {resolver_path} /etc/resolv.conf; exec "$@"'
    prefix = [*internet.add_home().prefix, "unshare", "--mount", "sh", "-ec", script, "sh"]
    player = cluster.start_player(prefix=prefix, cluster_file=str(cluster_path))
    wait_until(lambda: dns.query_count >= 4, "the lookups of the edge and the scheduler")
    dns.ipv4 = SERVER_IPV4
    wait_until(lambda: player.read_events("play"), "the first chunk", timeout_s=15)
