"""Runs `fogrelay up` and players, injects faults, and records what the clients receive."""

import json
import math
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from ctypes import c_int
from dataclasses import dataclass
from pathlib import Path

from boundary_record import (
    DownlinkLimit,
    Fault,
    Session,
    TrackOutage,
    get_role,
)
from browser_player import BrowserPlayer
from commands import run_command, start_thread
from link_delay import DELAY_DEVICE
from native_player import NativePlayer, Player
from origin_audit import Fetch, fetch_log
from seeded_stream import NO_TRACK, SeededStream
from volatile_disk import VolatileDisk

ORIGIN_COUNT = 3
FIRST_INPUT_PORT, BASE_PORT, FIRST_PLAYER_PORT = 9000, 10_000, 20_000
INPUT_PORTS = range(FIRST_INPUT_PORT, BASE_PORT)
DOWNLINK_QUEUE_MS = 100
RESERVED_PORTS_PATH = Path("/proc/sys/net/ipv4/ip_local_reserved_ports")  # Per network namespace.


def is_origin_active(admin_address: str) -> bool:
    with urllib.request.urlopen(f"http://{admin_address}/metrics", timeout=2) as response:
        return bool(re.search(rb"^\w*origin_active(\{.*\})? 1$", response.read(), re.MULTILINE))


@dataclass(frozen=True)
class ClusterConfig:
    rates_kbps: tuple[int, ...]  # By track, in descending order.
    site_count: int
    edge_mbps: float
    fog_count: int
    fog_mbps: float
    expected_viewers: int = 0

    def get_input_ports(self) -> list[list[int]]:
        """By track and origin."""
        first_ports = [FIRST_INPUT_PORT + 10 * track for track in range(len(self.rates_kbps))]
        return [list(range(port, port + ORIGIN_COUNT)) for port in first_ports]

    def list_servers(self) -> list[str]:
        counts = {"origin": ORIGIN_COUNT, "edge": self.site_count, "scheduler": self.site_count}
        return [f"{role}-{index}" for role, count in counts.items() for index in range(count)]

    def format_options(self) -> list[str]:
        """The options of `fogrelay up`."""
        return (
            [f"--origin-count={ORIGIN_COUNT}", f"--base-port={BASE_PORT}"]
            + [f"--input=udp://127.0.0.1:{ports[0]}" for ports in self.get_input_ports()]
            + [f"--mean-rate-kbps={self.rates_kbps[0]}"]
            + [f"--lower-renditions-kbps={rate}" for rate in self.rates_kbps[1:]]
            + [f"--site-count={self.site_count}", f"--fog-count={self.fog_count}"]
            + [f"--edge-mbps={self.edge_mbps}", f"--fog-mbps={self.fog_mbps}"]
            + [f"--set=expected_viewers={self.expected_viewers}"]
        )


@dataclass(frozen=True)
class Conditions:
    delay_s: float  # One way, of all UDP packets but the encoder's.
    has_power_loss: bool  # A killed server loses its unsynced writes.


class ClusterDriver:
    def __init__(
        self,
        binary: Path,
        directory: Path,
        config: ClusterConfig,
        stream: SeededStream,
        stopped_track: c_int,
        conditions: Conditions,
    ) -> None:
        """`stopped_track` is shared with the encoder's process."""
        self.binary, self.directory, self.config = binary, directory, config
        self.stream, self.stopped_track = stream, stopped_track
        self.state_directory = directory / "cluster"
        self.players: dict[str, Player] = {}
        self.faults: list[Fault] = []
        self.track_outages: list[TrackOutage] = []
        self.downlink_limits: dict[str, DownlinkLimit] = {}  # By player.
        self.fetches: list[Fetch] = []
        self.ports: dict[int, str] = {}
        self.port_start_times: dict[int, float] = {}  # When the process of each port started.
        self.start_times: dict[str, float] = {}
        self.pids: dict[str, int] = {}
        self.threads: list[threading.Thread] = []
        self.unexpected_exits: list[str] = []
        self.ingress_device = DELAY_DEVICE if conditions.delay_s else "lo"
        self.disks = {
            node: VolatileDisk(self.state_directory / "data" / node, directory / f"{node}.ext4")
            for node in (config.list_servers() if conditions.has_power_loss else [])
        }
        self.start_process(
            "up",
            [str(binary), "up", f"--state-dir={self.state_directory}", *config.format_options()],
        )
        path = self.state_directory / "cluster.json"
        deadline = time.time() + 60
        while not path.exists():
            if time.time() > deadline:
                raise RuntimeError(f"the cluster is not ready; see {directory / 'up.log'}")
            time.sleep(0.1)
        self.processes = {p["name"]: p for p in json.loads(path.read_text())["processes"]}
        self.pids |= {name: process["pid"] for name, process in self.processes.items()}
        for name in ("player-page", "operator"):  # They would be viewers without a record.
            os.kill(self.pids.pop(name), signal.SIGTERM)
        time.sleep(2)
        self.record_ports()

    def start_process(self, name: str, arguments: list[str]) -> None:
        self.start_times[name] = time.time()
        with (self.directory / f"{name}.log").open("a") as log:
            self.pids[name] = subprocess.Popen(arguments, stdout=log, stderr=log).pid

    def record_ports(self) -> None:
        names = {pid: name for name, pid in self.pids.items()}
        for port, pid in re.findall(r":(\d+) .*pid=(\d+)", run_command("ss", "-Huanp")):
            if int(pid) in names and int(port) not in INPUT_PORTS:
                self.ports[int(port)] = names[int(pid)]
                self.port_start_times.setdefault(
                    int(port), self.start_times.get(names[int(pid)], 0)
                )
        # Packets to a dead node's port are evidence, so no later process may reuse that port.
        RESERVED_PORTS_PATH.write_text(",".join(map(str, self.ports)))

    def start_player(self, max_rate_kbps: int | None, is_browser: bool) -> None:
        name, port = f"player-{len(self.players)}", FIRST_PLAYER_PORT + len(self.players)
        max_rate, address = (max_rate_kbps or math.inf) * 125, f"127.0.0.1:{port}"
        session = Session(name, time.time(), max_rate=max_rate, is_browser=is_browser)
        player: Player
        if is_browser:
            player = BrowserPlayer(session, self.stream, self.directory)
            player.start_process(self.binary, self.state_directory, address, [])
        else:
            keys = {"bind": address, "site_id": len(self.players) % self.config.site_count}
            keys |= {"max_bitrate_kbps": max_rate_kbps} if max_rate_kbps else {}
            player = NativePlayer(session, self.stream, self.directory)
            player.start_process(self.binary, self.state_directory, keys)
        self.players[name], self.ports[port], self.pids[name] = player, name, player.process.pid

    def get_present_players(self) -> list[Player]:
        return [p for p in self.players.values() if p.session.leave_time == math.inf]

    def stop_player(self, player: Player, signal_number: int = signal.SIGTERM) -> None:
        player.session.leave_time = time.time()
        self.signal_node(player.session.node, signal_number)

    def signal_node(self, node: str, signal_number: int) -> None:
        """Signal 0 only verifies that the process runs."""
        status_path = Path(f"/proc/{self.pids[node]}/status")
        player = self.players.get(node)
        if not status_path.exists() or "State:\tZ" in status_path.read_text():
            status = f" (status {player.process.poll()})" if player else ""
            self.unexpected_exits.append(node + status)
        elif player:
            player.send_signal(signal_number)
        else:
            os.kill(self.pids[node], signal_number)

    def begin_fault(self, node: str, kind: str) -> None:
        """`kind`: kill, wipe (kill and empty the disk), freeze, isolate, mute or cut_origins."""
        is_total, is_kill = kind not in ("mute", "cut_origins"), kind in ("kill", "wipe")
        self.faults.append(Fault(node, time.time(), math.inf, is_total, is_kill))
        if is_kill or kind == "freeze":
            self.signal_node(node, signal.SIGKILL if is_kill else signal.SIGSTOP)
            return
        own, origins = (self.format_ports(prefix) for prefix in (node, "origin"))
        outbound, inbound = f"th sport {own} drop", f"th dport {own} drop"
        rules = {
            "isolate": [outbound, inbound],
            "mute": [outbound],
            "cut_origins": [f"th dport {origins} {outbound}", f"th sport {origins} {inbound}"],
        }
        self.add_filter(node, rules[kind])

    def end_fault(self, node: str, kind: str) -> None:
        if kind == "kill" and node in self.disks:
            self.disks[node].discard_unsynced_writes()
        elif kind == "wipe" and node in self.disks:
            self.disks[node].discard_all_files()
        elif kind == "wipe":
            shutil.rmtree(self.state_directory / "data" / node)
        index = max(index for index, fault in enumerate(self.faults) if fault.node == node)
        self.faults[index] = self.faults[index]._replace(end=time.time())
        if kind in ("kill", "wipe"):
            self.start_process(node, self.processes[node]["argv"])
        elif kind == "freeze":
            self.signal_node(node, signal.SIGCONT)
        else:
            self.remove_filter(node)

    def stop_track(self, track: int) -> None:
        self.track_outages.append(TrackOutage(track, time.time(), math.inf))
        self.stopped_track.value = track

    def resume_track(self) -> None:
        self.stopped_track.value = NO_TRACK
        self.track_outages[-1] = self.track_outages[-1]._replace(end=time.time())

    def limit_downlink(self, player: str, rate_kbps: int) -> None:
        """Once for each player. The queue comes after the capture, on a device of its own."""
        self.downlink_limits[player] = DownlinkLimit(player, time.time(), math.inf, rate_kbps * 125)
        (port,) = (port for port, node in self.ports.items() if node == player)
        run_command("ip", "link", "add", player, "up", "type", "ifb")
        commands = [
            f"qdisc add dev {player} root tbf rate {rate_kbps}kbit burst 3000"
            f" latency {DOWNLINK_QUEUE_MS}ms",
            f"filter add dev {self.ingress_device} ingress protocol ip"
            f" u32 match ip dport {port} 0xffff action mirred egress redirect dev {player}",
        ]
        run_command("tc", "-batch", "-", stdin="\n".join(commands))

    def restore_downlink(self, player: str) -> None:
        run_command("tc", "qdisc", "delete", "dev", player, "root")
        self.downlink_limits[player] = self.downlink_limits[player]._replace(end=time.time())

    def format_ports(self, name_or_role: str) -> str:
        ports = [p for p, node in self.ports.items() if name_or_role in (node, get_role(node))]
        return "{" + ", ".join(map(str, ports)) + "}"

    def add_filter(self, name: str, rules: list[str]) -> None:
        body = "".join(f"meta l4proto {{tcp, udp}} {rule}\n" for rule in rules)
        chain = f"chain faults {{\ntype filter hook input priority 0\n{body}}}"
        run_command("nft", "-f", "-", stdin=f"table ip {name} {{\n{chain}\n}}\n")

    def remove_filter(self, name: str) -> None:
        run_command("nft", "delete", "table", "ip", name)

    def get_working_nodes(self, role: str) -> list[str]:
        failed_nodes = {fault.node for fault in self.faults if fault.end == math.inf}
        return [n for n in self.processes if get_role(n) == role and n not in failed_nodes]

    def find_active_origin(self) -> str:
        for node in self.get_working_nodes("origin"):
            if is_origin_active(self.processes[node]["admin"]):
                return node
        raise RuntimeError("no working origin reports origin_active 1")

    def start_audit(self, origin: str) -> None:
        """Fetches the origin's logs in the background. An origin may refuse while it catches up."""
        for track in range(self.stream.track_count):
            self.threads.append(start_thread(self.fetch_log, origin, track, len(self.threads)))

    def fetch_log(self, origin: str, track: int, fetch_index: int) -> None:
        config_path = self.state_directory / "edge-0.toml"
        path = self.directory / f"fetch-{fetch_index}"
        if fetch := fetch_log(self.binary, config_path, origin, track, path):
            self.fetches.append(fetch)

    def join_threads(self) -> None:
        for thread in self.threads:
            thread.join(timeout=15)

    def stop_players(self) -> None:
        for player in self.get_present_players():
            self.stop_player(player)
        self.join_threads()
        for role in ("origin", "edge", "scheduler", "fog"):
            for node in self.get_working_nodes(role):
                self.signal_node(node, 0)
