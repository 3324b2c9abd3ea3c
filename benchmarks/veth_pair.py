"""Connects two network namespaces, so that a server's CPU time excludes its clients' kernel work.

See journal/sender-alone.md.
"""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass

# Addresses that are reserved for documentation and for benchmarks.
SERVER_IP = "192.0.2.1"
GATEWAY_IP = "192.0.2.2"
CLIENT_PREFIX = "198.18.0.0/15"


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


def format_cpu_mask(cores: list[int]) -> str:
    """Returns the format of sysfs: hexadecimal groups of 32 bits."""
    mask = sum(1 << core for core in cores)
    return mask.to_bytes(4 * (max(cores) // 32 + 1), "big").hex(",", 4)


@contextlib.contextmanager
def create_veth_pair() -> Iterator[Topology]:
    """The first half of the cores processes what the clients receive. Servers use the last ones."""
    server, client = (f"fogrelay-{side}-{os.getpid()}" for side in ("server", "client"))
    cores = sorted(os.sched_getaffinity(0))
    receive_mask = format_cpu_mask(cores[: max(1, len(cores) // 2)])
    with contextlib.ExitStack() as stack:
        for namespace in (server, client):
            run_command(["ip", "netns", "add", namespace])
            stack.callback(run_command, ["ip", "netns", "delete", namespace])
        for arguments in (
            f"{server} link add veth0 type veth peer name veth0 netns {client}",
            f"{server} address add {SERVER_IP}/24 dev veth0",
            f"{client} address add {GATEWAY_IP}/24 dev veth0",
            f"{server} link set lo up",
            f"{client} link set lo up",
            f"{server} link set veth0 up",
            f"{client} link set veth0 up",
            f"{server} route add {CLIENT_PREFIX} via {GATEWAY_IP}",
            f"{client} route add local {CLIENT_PREFIX} dev lo",
        ):
            run_command(["ip", "-netns", *arguments.split()])
        script = f"echo {receive_mask} > /sys/class/net/veth0/queues/rx-0/rps_cpus"
        run_command(wrap_command(client, ["bash", "-c", script]))
        yield Topology(SERVER_IP, server, client)
