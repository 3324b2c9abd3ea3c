"""Delays the UDP packets on loopback through a TUN device, which needs no netem in the kernel."""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import select
import struct
import time
from pathlib import Path

from commands import run_command

DELAY_DEVICE = "delay"
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
MAX_PACKET_SIZE = 2048
READ_BATCH_SIZE = 64


def forward_packets(descriptor: int, delay_s: float) -> None:
    queue: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        select.select([descriptor], [], [], timeout_s)
        with contextlib.suppress(BlockingIOError):
            for _ in range(READ_BATCH_SIZE):
                queue.append((time.monotonic() + delay_s, os.read(descriptor, MAX_PACKET_SIZE)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


def start_delay(delay_s: float, undelayed_ports: list[int]) -> None:
    """Loopback must have an ingress qdisc. The delay follows the capture, and lasts until this
    process exits. Delayed packets arrive on DELAY_DEVICE."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    request = struct.pack("16sH", DELAY_DEVICE.encode(), IFF_TUN_WITHOUT_HEADER)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    for name in ("accept_local", "route_localnet"):
        Path(f"/proc/sys/net/ipv4/conf/{DELAY_DEVICE}/{name}").write_text("1")
    run_command("ip", "link", "set", DELAY_DEVICE, "up", "txqueuelen", 10_000)
    prefix = "filter add dev lo ingress protocol ip"
    commands = [f"qdisc add dev {DELAY_DEVICE} ingress"]
    commands += [
        f"{prefix} prio 1 u32 match ip dport {port} 0xffff flowid 1:1" for port in undelayed_ports
    ]
    commands += [
        f"{prefix} prio 2 u32 match ip protocol 17 0xff"
        f" action mirred egress redirect dev {DELAY_DEVICE}"
    ]
    run_command("tc", "-batch", "-", stdin="\n".join(commands))
    multiprocessing.Process(target=forward_packets, args=(descriptor, delay_s), daemon=True).start()
