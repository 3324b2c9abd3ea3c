"""Connects two network namespaces, so that a server's CPU time excludes its clients' kernel work.

See journal/sender-alone.md.
"""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

# Addresses that are reserved for documentation and for benchmarks.
SERVER_IP = "192.0.2.1"
GATEWAY_IP = "192.0.2.2"
CLIENT_PREFIX = "198.18.0.0/15"
# A bridge forwards a copy of a broadcast. The original references its socket, which would keep the
# namespace, and thus the loop, alive after its deletion.
SEND_FRAME_SCRIPT = """
import socket, sys
frame = bytes.fromhex("ffffffffffff 020000000002 88b5") + bytes(46)
socket.socket(socket.AF_PACKET, socket.SOCK_RAW).sendto(frame, (sys.argv[1], 0))
"""


@dataclass(frozen=True)
class Namespace:
    """A network namespace without a name. The kernel deletes it with its last process."""

    owner_pid: int

    def get_path(self) -> str:
        return f"/proc/{self.owner_pid}/ns/net"

    def count_socket_overflows(self) -> int:
        """Returns the number of UDP datagrams that a full receive buffer has dropped."""
        lines = Path(f"/proc/{self.owner_pid}/net/snmp").read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith("Udp:"))
        return int(values[names.index("RcvbufErrors")])


@dataclass(frozen=True)
class Topology:
    """Where a server and its clients run. The default is loopback, in the caller's namespace."""

    server_ip: str = "127.0.0.1"
    server_namespace: Namespace | None = None
    client_namespace: Namespace | None = None


LOOPBACK = Topology()


def wrap_command(namespace: Namespace | None, command: list[str]) -> list[str]:
    """The result runs `command` in `namespace`, keeps its process id, and dies with the caller."""
    prefix = ["nsenter", f"--net={namespace.get_path()}"] if namespace else []
    return ["setpriv", "--pdeathsig", "KILL", *prefix, *command]


@contextlib.contextmanager
def create_namespace() -> Iterator[Namespace]:
    """The owner exits at the end of its input, and thus also if the caller is killed."""
    script = "mount -t sysfs sysfs /sys && echo ready && exec cat"
    with subprocess.Popen(
        ["unshare", "--net", "--mount", "sh", "-c", script],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as owner:
        assert owner.stdout
        if (line := owner.stdout.readline().strip()) != "ready":
            raise RuntimeError(f"cannot create a network namespace (needs root): {line}")
        yield Namespace(owner.pid)


def count_backlog_overflows() -> int:
    """Returns the number of packets that the full receive queue of any core has dropped."""
    lines = Path("/proc/net/softnet_stat").read_text().splitlines()
    return sum(int(line.split()[1], 16) for line in lines)


def run_command(command: list[str]) -> None:
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"`{' '.join(command)}` (needs root) failed: {result.stderr.strip()}")


def run_ip_commands(namespace: Namespace, *commands: str) -> None:
    for command in commands:
        run_command(wrap_command(namespace, ["ip", *command.split()]))


def select_receive_cores(namespace: Namespace, device: str, cores: list[int]) -> None:
    mask = sum(1 << core for core in cores).to_bytes(4 * (max(cores) // 32 + 1), "big").hex(",", 4)
    device_path = Path(f"/proc/{namespace.owner_pid}/root/sys/class/net/{device}")
    (device_path / "queues/rx-0/rps_cpus").write_text(mask)


@contextlib.contextmanager
def poll_receive_queue(namespace: Namespace, core: int) -> Iterator[None]:
    """Keeps the receive queue of `core` scheduled.

    A sender interrupts a core whose queue is idle. In a virtual machine that costs more than the
    send itself. One frame that circulates through a bridge prevents it.
    """
    bridge, ports = f"bridge{core}", (f"loop{core}a", f"loop{core}b")
    run_ip_commands(
        namespace,
        f"link add {bridge} type bridge mcast_snooping 0",
        f"link add {ports[0]} type veth peer name {ports[1]}",
        *(f"link set {port} master {bridge}" for port in ports),
    )
    for device in (*ports, bridge):
        select_receive_cores(namespace, device, [core])
        run_ip_commands(namespace, f"link set {device} addrgenmode none", f"link set {device} up")
    try:
        run_command(wrap_command(namespace, [sys.executable, "-c", SEND_FRAME_SCRIPT, ports[0]]))
        yield
    finally:
        run_ip_commands(namespace, f"link delete {ports[0]}")


@contextlib.contextmanager
def create_veth_pair(receive_core_count: int, polls_receive_queues: bool) -> Iterator[Topology]:
    """The first `receive_core_count` cores do the clients' kernel work. Servers use the last."""
    cores = os.sched_getaffinity(0)
    receive_cores = sorted(cores)[:receive_core_count]
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(create_namespace())
        client = stack.enter_context(create_namespace())
        run_ip_commands(
            server, f"link add veth0 type veth peer name veth0 netns {client.owner_pid}"
        )
        for namespace, ip in ((server, SERVER_IP), (client, GATEWAY_IP)):
            run_ip_commands(
                namespace, f"address add {ip}/24 dev veth0", "link set lo up", "link set veth0 up"
            )
        run_ip_commands(server, f"route add {CLIENT_PREFIX} via {GATEWAY_IP}")
        run_ip_commands(client, f"route add local {CLIENT_PREFIX} dev lo")
        select_receive_cores(client, "veth0", receive_cores)
        if polls_receive_queues:
            for core in receive_cores:
                stack.enter_context(poll_receive_queue(client, core))
        stack.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, cores - set(receive_cores) or cores)
        yield Topology(SERVER_IP, server, client)
