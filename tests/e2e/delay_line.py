"""Delays the packets to a home, through two TUN devices, which needs no netem in the kernel."""

import collections
import fcntl
import multiprocessing
import os
import select
import struct
import time

from namespaces import SERVER_IPV4

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001


def open_device(namespace):
    with namespace.enter():
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN_WITHOUT_HEADER))
    namespace.run_script("ip link set delay up")
    return descriptor


def forward_packets(source, destination, delay_s):
    # An inherited pipe would keep its reader, for which pytest waits at its exit, from seeing EOF.
    low, high = sorted((source, destination))
    for first, end in ((3, low), (low + 1, high), (high + 1, os.sysconf("SC_OPEN_MAX"))):
        os.closerange(first, end)
    queue = collections.deque()
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([source], [], [], timeout_s)[0]:
            queue.append((time.monotonic() + delay_s, os.read(source, 2000)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(destination, queue.popleft()[1])


def add_distant_home(internet, round_trip_s, source_port=None):
    """One for each `internet`. The delay applies to IPv4 until this process exits.

    With `source_port`, it applies only to the servers' UDP packets from that port.
    """
    home = internet.add_home()
    arguments = open_device(internet), open_device(home.router), round_trip_s
    multiprocessing.Process(target=forward_packets, args=arguments, daemon=True).start()
    home.add_rule("input", "iifname delay drop")
    address = f"203.0.113.{4 * internet.home_count + 2}"
    route_command = f"ip route add {address} dev delay src {SERVER_IPV4}"
    if source_port:
        route_command += f" table 100; ip rule add iif lo ipproto udp sport {source_port} table 100"
    internet.run_script(route_command)
    return home
