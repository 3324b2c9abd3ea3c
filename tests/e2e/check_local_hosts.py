#!/usr/bin/python3
"""Runs check_hosts.py and injects its faults on one machine, with a network namespace per host."""

import argparse
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from delay_line import forward_packets, open_device
from namespaces import Namespace
from processes import FOGRELAY, REPOSITORY, ProcessPool, run_command

TOOL = REPOSITORY / "tools" / "independent_check" / "check_hosts.py"
ROUTER_IP = "198.51.100.254"
HOSTS = [f"198.51.100.{index}" for index in range(1, 14)]
ENCODER, ORIGINS, SITES = HOSTS[0], HOSTS[1:4], HOSTS[4:7]
FOG_HOSTS, PLAYER_HOSTS, BROWSER_HOST = HOSTS[7:10], HOSTS[10:12], HOSTS[12]
DURATION_S = 400
DELAY_S = 0.4
# Start in seconds, kind, hosts, duration in seconds, and options of `check_hosts.py inject`.
FAULTS = [
    (30, "power_loss", FOG_HOSTS[:1], 8),
    (45, "power_loss", ORIGINS[:1], 8),
    (63, "power_loss", ORIGINS[1:2], 8),
    (80, "pause", SITES[:1], 0.3),
    (87, "pause", FOG_HOSTS[1:2], 0.3),
    (94, "pause", SITES[1:2], 0.8),
    (104, "partition", SITES[1:2], 8),
    (122, "power_loss", SITES[2:], 5),
    (140, "power_loss", FOG_HOSTS[1:2], 8),
    (170, "partition", PLAYER_HOSTS[:1], 8),
    (190, "partition", ORIGINS[2:], 8),
    (206, "delay", SITES[:1], 5),
    (218, "delay", FOG_HOSTS[1:2], 5),
    (230, "delay", PLAYER_HOSTS[:1], 5),
    (243, "pause", ORIGINS, 0.3, "--if-active-origin"),
    (250, "pause", ORIGINS, 3, "--if-active-origin"),
    (262, "pause", SITES[1:2], 2),
    (274, "pause", SITES[:1], 8),
    (292, "pause", FOG_HOSTS[1:2], 3),
    (308, "pause", [BROWSER_HOST], 8),
    (322, "cpu_quota", SITES[2:], 10, "--role", "edge", "--value", 0.6),
    (340, "cpu_quota", FOG_HOSTS[1:2], 10, "--value", 0.6),
    (362, "stopped_track", [ENCODER], 10, "--value", 0),
]


class LocalHosts:
    """Each host has a link to one router, which applies partitions and delays."""

    def __init__(self, directory):
        self.directory, self.pool = directory, ProcessPool(directory)
        self.cluster_directory, self.record_directory = directory / "cluster", directory / "records"
        self.tool_command = [sys.executable, TOOL, "--binary", shutil.copy(FOGRELAY, directory)]
        self.router = Namespace(self.pool)
        self.namespaces = {host: self.create_namespace(host) for host in HOSTS}
        device = open_device(self.router)
        arguments = device, device, DELAY_S
        multiprocessing.Process(target=forward_packets, args=arguments, daemon=True).start()
        self.router.run_script("""
            echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter
            echo 0 > /proc/sys/net/ipv4/conf/delay/rp_filter
            ip route add default dev delay table 100""")
        options = f"""--encoder {ENCODER} --origins {" ".join(ORIGINS)} --sites {" ".join(SITES)}
            --fog-nodes {FOG_HOSTS[0]}=1 {FOG_HOSTS[1]}=6 {FOG_HOSTS[2]}=17
            --players {PLAYER_HOSTS[0]}=12 {PLAYER_HOSTS[1]}=48 --browsers {BROWSER_HOST}=1
            --rates-kbps 2000 1200 600 --edge-mbps 15 --fog-mbps 4 --duration-s {DURATION_S}"""
        run_command(*self.tool_command, "prepare", self.cluster_directory, *options.split())
        self.start_time = time.time() + 25
        self.runners = {host: self.start_host(host) for host in HOSTS}

    def create_namespace(self, host):
        namespace, link = Namespace(self.pool), f"host{HOSTS.index(host)}"
        self.router.run_script(f"""
            ip link add {link} type veth peer name eth0 netns {namespace.pid}
            ip address add {ROUTER_IP} peer {host} dev {link}
            ip link set {link} up""")
        # With one segment per packet, the capture sees each datagram by itself.
        namespace.run_script(f"""
            ip address add {host} dev eth0
            ip link set eth0 gso_max_segs 1 up
            ip route add default via {ROUTER_IP} dev eth0 onlink""")
        return namespace

    def get_host_command(self, host, *arguments):
        options = ["--host", host, "--records", self.record_directory]
        command = [*self.namespaces[host].prefix, *self.tool_command, *arguments, *options]
        return list(map(str, command))

    def start_host(self, host):
        options = ["--data-directory", self.directory / host, "--start-time", self.start_time]
        command = self.get_host_command(host, "run", self.cluster_directory, *options)
        return self.pool.start_process(f"host-{HOSTS.index(host)}", command)

    def inject_fault(self, host, kind, duration_s, options):
        selector = f"iif host{HOSTS.index(host)}"
        if kind == "delay":
            rules = [f"{selector} table 100"]
        elif kind in ("partition", "power_loss"):
            rules = [f"{selector} blackhole", f"to {host} blackhole"]
        else:
            run_command(*self.get_host_command(host, "inject", kind, duration_s, *options))
            return
        entry = {"kind": kind, "host": host, "start": time.time()}
        self.router.run_script("\n".join(f"ip rule add {rule}" for rule in rules))
        if kind == "power_loss":
            self.runners[host].terminate()  # It sends SIGKILL to its nodes.
            self.runners[host].wait()
        time.sleep(duration_s)
        self.router.run_script("\n".join(f"ip rule delete {rule}" for rule in rules))
        if kind == "power_loss":
            self.runners[host] = self.start_host(host)
        with (self.record_directory / "faults.jsonl").open("a") as log:
            log.write(json.dumps(entry | {"end": time.time()}) + "\n")

    def run_faults(self):
        for start_s, kind, hosts, duration_s, *options in FAULTS:
            time.sleep(max(0, self.start_time + start_s - time.time()))
            print(f"{start_s} s: {kind} of {', '.join(hosts)}", flush=True)
            with ThreadPoolExecutor() as executor:
                fault = kind, duration_s, options
                for future in [executor.submit(self.inject_fault, host, *fault) for host in hosts]:
                    future.result()

    def check_records(self):
        for host, runner in self.runners.items():
            assert runner.wait() == 0, f"check_hosts.py run failed on {host}"
        arguments = ["check", self.cluster_directory, "--records", self.record_directory]
        return subprocess.call([*self.tool_command, *arguments])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for logs and records")
    directory = parser.parse_args().output_directory.resolve()
    if os.getpid() != 1:  # Every process that the run starts ends with the PID namespace.
        flags = ["--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *flags, sys.executable, *sys.argv])
    directory.mkdir(parents=True)
    hosts = LocalHosts(directory)
    hosts.run_faults()
    return hosts.check_records()


if __name__ == "__main__":
    sys.exit(main())
