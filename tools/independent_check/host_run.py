"""Runs one host's nodes, and writes what they send and receive to its record directory."""

import json
import math
import mmap
import multiprocessing
import os
import pickle
import signal
import subprocess
import time
from ctypes import c_int
from dataclasses import dataclass, field
from itertools import cycle
from pathlib import Path

from boundary_record import Session, get_role
from browser_player import BrowserPlayer
from cluster_driver import FIRST_INPUT_PORT
from commands import run_command, start_thread
from host_clock import sample_clock, serve_clock
from host_layout import TRACED_PORTS, Layout
from live_run import create_record
from native_player import NativePlayer, Player
from origin_audit import add_fetch, fetch_log
from packet_capture import capture_packets, open_egress_tap
from seeded_stream import NO_TRACK, SeededStream, read_frame_times

JOIN_WINDOW_S = 15
REPLACEMENT_INTERVAL_S = 10
REPLACED_FRACTION = 0.25  # The other players of a host never leave.
AUDIT_INTERVAL_S = 8
ENCODER_LEAD_S = 8
SHUTDOWN_DELAY_S = 20  # For the audits of the last played chunks.


def sleep_until(end_time: float) -> None:
    time.sleep(max(0.0, end_time - time.time()))


def map_stopped_track(record_directory: Path) -> c_int:
    """The track that the encoder omits, which is shared between processes."""
    with (record_directory / "stopped_track").open("a+b") as file:
        file.truncate(mmap.PAGESIZE)
        return c_int.from_buffer(mmap.mmap(file.fileno(), 0))


@dataclass
class HostRun:
    binary: Path
    directory: Path
    layout: Layout
    host: str
    data_directory: Path
    record_directory: Path
    start_time: float  # When the first players join.
    processes: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)

    def get_end_time(self) -> float:
        return self.start_time + self.layout.duration_s

    def add_process(self, node: str, process: subprocess.Popen[bytes]) -> None:
        self.processes[node] = process
        (self.record_directory / f"{node}.pid").write_text(str(process.pid))

    def remove_process(self, node: str) -> bool:
        """Returns False, and records the exit, if the process has exited by itself."""
        (self.record_directory / f"{node}.pid").unlink()
        if (status := self.processes.pop(node).poll()) is not None:
            (self.record_directory / f"{node}.exit").write_text(str(status))
        return status is None

    def start_node(self, node: str) -> None:
        role, machine = get_role(node), self.directory / "machines" / self.host
        state_directory = str(self.data_directory / node)
        config_path = self.directory / f"{node}.toml" if role == "fog" else machine / f"{role}.toml"
        command = [str(self.binary), role, f"--config={config_path}"]
        command += ["--state-directory", state_directory]
        variables = {"FOGRELAY_KEY_LOG_FILE": str(self.record_directory / "channel_keys.log")}
        if role == "etcd":
            text = (machine / "etcd.env").read_text().replace("/etc/etcd", str(machine / "keys"))
            variables = dict(line.split("=", 1) for line in text.splitlines() if line[0] != "#")
            command, variables["ETCD_DATA_DIR"] = ["etcd"], state_directory
        with (self.record_directory / f"{node}.log").open("a") as log:
            process = subprocess.Popen(
                command, env=os.environ | variables, stdout=log, stderr=log, process_group=0
            )
        self.add_process(node, process)

    def run_servers(self) -> None:
        for node in self.layout.get_nodes(self.host):
            self.start_node(node)
        sleep_until(self.get_end_time() + SHUTDOWN_DELAY_S)

    def run_encoder(self) -> None:
        """Also audits the origins in turn."""
        stream, origin_hosts = self.layout.create_stream(self.directory), self.layout.origin_hosts
        tracks, frame_log_path = range(stream.track_count), self.record_directory / "frames.log"
        inputs = [[(host, FIRST_INPUT_PORT + track) for host in origin_hosts] for track in tracks]
        stopped_track = map_stopped_track(self.record_directory)
        stopped_track.value = NO_TRACK
        sleep_until(self.start_time - ENCODER_LEAD_S)
        arguments = inputs, stopped_track, frame_log_path
        multiprocessing.Process(target=stream.send_frames, args=arguments, daemon=True).start()
        record = create_record(self.layout.get_config(), stream, self.start_time)
        config_path = self.directory / "machines" / self.layout.site_hosts[0] / "edge.toml"
        offsets_s = [*range(0, self.layout.duration_s, AUDIT_INTERVAL_S)]
        offsets_s += [self.layout.duration_s + SHUTDOWN_DELAY_S // 4] * len(origin_hosts)
        for offset_s, index in zip(offsets_s, cycle(range(len(origin_hosts)))):
            sleep_until(self.start_time + offset_s)
            for track in tracks:
                path = self.data_directory / "fetch"
                if fetch := fetch_log(self.binary, config_path, f"origin-{index}", track, path):
                    add_fetch(record, fetch, stream, read_frame_times(frame_log_path))
        (self.record_directory / "audits.pickle").write_bytes(pickle.dumps(record))

    def start_player(self, stream: SeededStream, node: str) -> Player:
        port, is_browser = self.layout.get_ports()[node], self.host in self.layout.browser_counts
        address, is_traced = f"{self.host}:{port}", is_browser or port in TRACED_PORTS
        session = Session(node, time.time(), is_browser=is_browser, is_traced=is_traced)
        player: Player
        if is_browser:
            player = BrowserPlayer(session, stream, self.record_directory)
            player.start_process(self.binary, self.directory, address, self.layout.site_hosts)
        else:
            player = NativePlayer(session, stream, self.record_directory)
            keys = {"bind": address, "site_id": port % len(self.layout.site_hosts)}
            player.start_process(self.binary, self.directory, keys)
        self.add_process(node, player.process)
        return player

    def stop_player(self, player: Player) -> None:
        player.session.leave_time = time.time()
        if self.remove_process(player.session.node):
            player.send_signal(signal.SIGTERM)

    def run_players(self) -> None:
        """Replaces a player at intervals, so that edges admit and schedulers assign throughout."""
        stream, nodes = self.layout.create_stream(self.directory), self.layout.get_nodes(self.host)
        count = (self.layout.player_counts | self.layout.browser_counts)[self.host]
        offsets_s = [index * JOIN_WINDOW_S / count for index in range(count)]
        first_offset_s = 2 * JOIN_WINDOW_S + self.layout.get_hosts().index(self.host)
        last_offset_s = self.layout.duration_s - REPLACEMENT_INTERVAL_S
        offsets_s += range(first_offset_s, last_offset_s, REPLACEMENT_INTERVAL_S)
        players: list[Player] = []
        for offset_s, node in zip(offsets_s, nodes, strict=False):
            sleep_until(self.start_time + offset_s)
            if len(players) >= count:
                self.stop_player(players[-math.ceil(count * REPLACED_FRACTION)])
            players.append(self.start_player(stream, node))
        sleep_until(self.get_end_time())
        for player in (player for player in players if player.session.leave_time == math.inf):
            self.stop_player(player)
        results = [(player.finish_session(), player.packets) for player in players]
        (self.record_directory / "players.pickle").write_bytes(pickle.dumps(results))

    def run_nodes(self) -> None:
        """After a crash of the host, the same call restarts its servers or fog nodes."""
        addresses = json.loads(run_command("ip", "-json", "address", "show", "to", self.host))
        (interface,) = (entry["ifname"] for entry in addresses if "ifname" in entry)
        stop_event = multiprocessing.Event()
        path = self.record_directory / f"packets-{time.time_ns()}.bin"
        arguments = open_egress_tap(interface, TRACED_PORTS), path, range(0), stop_event
        capture = multiprocessing.Process(target=capture_packets, args=arguments, daemon=True)
        capture.start()
        start_thread(sample_clock, self.layout.encoder_host, self.record_directory / "clock.log")
        try:
            if self.host == self.layout.encoder_host:
                start_thread(serve_clock, self.host)
                self.run_encoder()
            elif self.host in self.layout.player_counts | self.layout.browser_counts:
                self.run_players()
            else:
                self.run_servers()
        finally:
            for node, process in list(self.processes.items()):
                if self.remove_process(node):
                    os.killpg(process.pid, signal.SIGKILL)
        stop_event.set()
        capture.join()
        if capture.exitcode != 0:
            (self.record_directory / "capture.exit").write_text(str(capture.exitcode))
