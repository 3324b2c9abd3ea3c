"""Connects two network namespaces, so that a server's CPU time excludes its clients' kernel work.

See journal/sender-alone.md.
"""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass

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
class Topology:
    """Where a server and its clients run. The default is loopback, in the caller's namespace."""

    server_ip: str = "127.0.0.1"
    server_namespace: str | None = None
    client_namespace: str | None = None


LOOPBACK = Topology()


def wrap_command(namespace: str | None, command: list[str]) -> list[str]:
    """Returns a command that runs `command` in `namespace`, with the same process id."""
    return ["ip", "netns", "exec", namespace, *command] if namespace else command


def run_command(command: list[str]) -> None:
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"`{' '.join(command)}` (needs root) failed: {result.stderr.strip()}")


def run_ip_commands(namespace: str, *commands: str) -> None:
    for command in commands:
        run_command(["ip", "-netns", namespace, *command.split()])


def select_receive_cores(namespace: str, device: str, cores: list[int]) -> None:
    mask = sum(1 << core for core in cores).to_bytes(4 * (max(cores) // 32 + 1), "big").hex(",", 4)
    script = f"echo {mask} > /sys/class/net/{device}/queues/rx-0/rps_cpus"
    run_command(wrap_command(namespace, ["bash", "-c", script]))


@contextlib.contextmanager
def poll_receive_queue(namespace: str, core: int) -> Iterator[None]:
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
    server, client = (f"fogrelay-{side}-{os.getpid()}" for side in ("server", "client"))
    cores = os.sched_getaffinity(0)
    receive_cores = sorted(cores)[:receive_core_count]
    with contextlib.ExitStack() as stack:
        for namespace in (server, client):
            run_command(["ip", "netns", "add", namespace])
            stack.callback(run_command, ["ip", "netns", "delete", namespace])
        run_ip_commands(server, f"link add veth0 type veth peer name veth0 netns {client}")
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
