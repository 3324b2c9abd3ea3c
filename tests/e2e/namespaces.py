"""A private internet of network namespaces: servers, and homes behind nftables routers.

No namespace is connected to the machine's own network. Each lives as long as its holder process.
"""

import contextlib
import ctypes
import os
import socket

from processes import run_command, wait_until

SERVER_IPV4 = "198.51.100.1"
SERVER_IPV6 = "2001:db8::1"
ROUTER_IPV4 = "192.168.1.1"
HOME_IPV4 = "192.168.1.2"
CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)

# Unsolicited packets are dropped before they create a connection tracking entry, as in a router.
ROUTER_RULES = """
table inet router {
  chain input { type filter hook input priority 0; iifname wan meta l4proto { tcp, udp } drop; }
  chain output { type filter hook output priority 0; }
  chain forward {
    type filter hook forward priority 0; policy drop;
    iifname lan accept; ct state established,related accept; ct status dnat accept;
  }
  chain prerouting { type nat hook prerouting priority -100; }
  chain postrouting { type nat hook postrouting priority 100; }
}
"""


def can_create_namespaces():
    return run_command("unshare", "--net", "true", check=False).returncode == 0


def enter_namespace(file):
    if LIBC.setns(file.fileno(), CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "setns")


class Namespace:
    def __init__(self, pool):
        self.pid = pool.start_process("namespace", ["unshare", "--net", "sleep", "infinity"]).pid
        self.path = f"/proc/{self.pid}/ns/net"
        wait_until(lambda: os.readlink(self.path) != os.readlink("/proc/self/ns/net"), "unshare")
        self.prefix = ["nsenter", f"--net={self.path}"]
        self.run_script("""
            ip link set lo up
            echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad
            echo 1 > /proc/sys/net/ipv4/ip_forward
            echo 1 > /proc/sys/net/ipv6/conf/all/forwarding""")

    def run_script(self, script, **options):
        return run_command(*self.prefix, "sh", "-ec", script, **options).stdout

    @contextlib.contextmanager
    def enter(self):
        """The calling thread creates its sockets in this namespace."""
        with open("/proc/thread-self/ns/net") as original, open(self.path) as target:
            enter_namespace(target)
            try:
                yield
            finally:
                enter_namespace(original)

    def create_socket(self, family=socket.AF_INET, kind=socket.SOCK_DGRAM, protocol=0):
        with self.enter():
            return socket.socket(family, kind, protocol)


class Home(Namespace):
    """One host behind a router with a NAT for IPv4 and a stateful firewall for IPv6."""

    def __init__(self, pool, internet, index, is_symmetric):
        super().__init__(pool)
        self.router = Namespace(pool)
        subnet = f"2001:db8:{index}"
        internet.run_script(f"""
            ip link add name home{index} up type veth peer name wan netns {self.router.pid}
            ip address add 203.0.113.{4 * index + 1}/30 dev home{index}
            ip address add {subnet}::1/64 dev home{index}
            ip route replace 203.0.113.{4 * index}/30 dev home{index} src {SERVER_IPV4}
            ip route add {subnet}:1::/64 via {subnet}::2 src {SERVER_IPV6}""")
        self.router.run_script(f"""
            ip link set wan up
            ip address add 203.0.113.{4 * index + 2}/30 dev wan
            ip address add {subnet}::2/64 dev wan
            ip route add default via 203.0.113.{4 * index + 1}
            ip route add default via {subnet}::1
            ip link add name lan up type veth peer name eth0 netns {self.pid}
            ip address add {ROUTER_IPV4}/24 dev lan
            ip address add {subnet}:1::1/64 dev lan""")
        self.router.run_script("nft -f -", input=ROUTER_RULES)
        self.add_rule(
            "postrouting",
            f"meta nfproto ipv4 oifname wan masquerade {'fully-random' * is_symmetric}",
        )
        self.run_script(f"""
            ip link set eth0 up
            ip address add {HOME_IPV4}/24 dev eth0
            ip address add {subnet}:1::2/64 dev eth0
            ip route add default via {ROUTER_IPV4}
            ip route add default via {subnet}:1::1""")

    def add_rule(self, chain, rule):
        """The rule precedes all others of the router's chain."""
        self.router.run_script("nft -f -", input=f"insert rule inet router {chain} {rule}\n")

    def track_unsolicited_packets(self):
        """Each then leaves a conntrack entry, as on a Linux router without an input filter."""
        self.router.run_script("nft flush chain inet router input")

    def rebind_ports(self):
        """Gives each of the home's sockets another public port, as after a router's restart."""
        self.add_rule("postrouting", "oifname wan udp sport 32768-65535 masquerade to :2000-2999")
        self.router.run_script("conntrack --flush")


class Internet(Namespace):
    def __init__(self, pool):
        super().__init__(pool)
        self.pool = pool
        self.home_count = 0
        self.run_script(f"ip address add {SERVER_IPV4} dev lo; ip address add {SERVER_IPV6} dev lo")

    def add_home(self, is_symmetric=False):
        self.home_count += 1
        return Home(self.pool, self, self.home_count, is_symmetric)
