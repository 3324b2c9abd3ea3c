"""Runs the page of `fogrelay web` in Chromium, and records its events, frames and datagrams.

DTLS hides a browser's datagrams from the capture, so browser_probe.js reports them from the worker.
"""

import bisect
import json
import os
import signal
import socket
import subprocess
import tempfile
import threading
import time
from http import HTTPStatus
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from commands import run_command, start_thread
from native_player import Player
from wire_decoder import LONG_HEADER_FLAG, is_repair

PROBE_PATH = Path(__file__).with_name("browser_probe.js")
# Chromium resolves no name, and sends no multicast DNS.
CHROMIUM_FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-sync
    --disable-background-networking --disable-component-update --disable-dev-shm-usage
    --no-proxy-server --disable-features=WebRtcHideLocalIpsWithMdns --enable-logging=stderr
    --allow-loopback-in-peer-connection""".split()
CLOSE_DELAY_S = 1.5  # For the page to end its session.
ECHO_TYPE = 0x4F


def expand_rtp_payload(payload: bytes, timestamp: int, headers: dict[int, bytes]) -> bytes:
    """Returns the datagram, or only the header of a stripe. `headers` has the connection's last
    whole stripe headers, by the low 6 bits of the session id. See docs/protocol.md."""
    form = payload[0] >> 6
    if form == 1:
        return payload[:5] + timestamp.to_bytes(4) + payload[5:]
    if form == 3:
        if not is_repair(payload[0]) and not payload[0] & LONG_HEADER_FLAG:
            headers[payload[1] % 64] = payload[:5]
        return payload[:5] + timestamp.to_bytes(4) + payload[5:]
    header = headers.get(payload[0]) if form == 0 else next(iter(headers.values()), None)
    if header is None:
        return b""
    low_bits, modulus = (payload[1], 256) if form == 0 else (payload[0], 64)
    min_sequence = int.from_bytes(header[3:]) - 16
    sequence = min_sequence + (low_bits - min_sequence) % modulus
    return header[:3] + (sequence & 0xFFFF).to_bytes(2)


def make_packet(source: str, destination: str, datagram: bytes) -> bytes:
    """Both addresses are IP:PORT. The length field is 0, because the capture counts the bytes."""
    endpoints = [address.split(":") for address in (source, destination)]
    addresses = b"".join(socket.inet_aton(ip) for ip, _ in endpoints)
    ports = b"".join(int(port).to_bytes(2) for _, port in endpoints)
    return bytes(9) + bytes([socket.IPPROTO_UDP, 0, 0]) + addresses + ports + bytes(4) + datagram


class BrowserPlayer(Player):
    def start_process(
        self, binary: Path, cluster_directory: Path, address: str, server_ips: list[str]
    ) -> None:
        """`address` stands for the player in `packets`. The page reaches only `server_ips`."""
        self.address = address
        self.stripe_headers: dict[int, dict[int, bytes]] = {}  # By connection id.
        self.stop_event = threading.Event()
        self.directory = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        site = Path(self.directory.name) / "site"
        cluster_path = cluster_directory / "cluster.toml"
        run_command(binary, "web", "--cluster-file", cluster_path, "--output-dir", site)
        for path in (site / "watch.js", site / "worker.js"):
            path.write_text(f"{{{PROBE_PATH.read_text()}}}\n{path.read_text()}")
        token = self.issue_token(binary, cluster_directory)
        exclusions = "".join(f", EXCLUDE {ip}" for ip in ["127.0.0.1", *server_ips])
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(
                ["chromium", *CHROMIUM_FLAGS, *(["--no-sandbox"] if os.geteuid() == 0 else [])]
                + [f"--host-resolver-rules=MAP * ~NOTFOUND{exclusions}"]
                + [f"--user-data-dir={self.directory.name}/profile"]
                + [f"http://127.0.0.1:{self.serve_site(site)}/#token={token}"],
                stdout=log,
                stderr=log,
                process_group=0,
            )

    def serve_site(self, site: Path) -> int:
        """Returns the port."""
        player = self

        class Handler(SimpleHTTPRequestHandler):
            def __init__(self, *arguments: Any) -> None:
                super().__init__(*arguments, directory=str(site))

            def do_POST(self) -> None:
                for entry in json.loads(self.rfile.read(int(self.headers["Content-Length"]))):
                    player.add_entry(entry["time"] / 1000, entry)
                self.send_response(HTTPStatus.GONE if player.stop_event.is_set() else HTTPStatus.OK)
                self.end_headers()

            def log_message(self, *_: Any, **__: Any) -> None:
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        start_thread(server.serve_forever)
        return server.server_port

    def add_entry(self, entry_time: float, entry: dict[str, Any]) -> None:
        match entry:
            case {"event": "datagram"}:
                self.add_datagram(entry_time, entry)
            case {"event": "frame", "index": index, "checksum": checksum}:
                self.add_frame(index, checksum)
            case {"event": "start"}:
                self.session.join_time = entry_time
            case {"event": "notice", "name": "waiting"}:
                self.session.waiting_notice_times.append(entry_time)
            case {"event": "picture"}:
                self.session.picture_times.append(entry_time)
            case _:
                self.add_event(entry_time, entry | {"track": entry.get("trackId")})

    def add_frame(self, index: int | None, checksum: int) -> None:
        """`index` is that of the frame's first packet, and `checksum` that of its slice."""
        starts, runs = self.stream.frame_starts, self.output.runs
        if index is None or self.stream.slice_checksums.get(index) != checksum:
            self.output.foreign_packet_count += 1
            return
        frame_index = bisect.bisect(starts, index) - 1
        start, end = starts[frame_index : frame_index + 2]
        runs.append([runs.pop()[0] if runs and runs[-1][1] == start else start, end])

    def add_datagram(self, entry_time: float, entry: dict[str, Any]) -> None:
        datagram = bytes.fromhex(entry["bytes"])
        if "timestamp" in entry:
            headers = self.stripe_headers.setdefault(entry["id"], {})
            datagram = expand_rtp_payload(datagram, entry["timestamp"], headers)
        if datagram and datagram[0] != ECHO_TYPE:
            source, destination = (self.address, entry["peer"])[:: 1 if entry["isSent"] else -1]
            self.packets.append((entry_time, make_packet(source, destination, datagram)))

    def send_signal(self, signal_number: int) -> None:
        """SIGTERM closes the page first, as a viewer would."""
        if signal_number == signal.SIGTERM:
            self.threads.append(start_thread(self.close_page))
        else:
            super().send_signal(signal_number)

    def close_page(self) -> None:
        self.stop_event.set()
        time.sleep(CLOSE_DELAY_S)
        self.send_signal(signal.SIGKILL)
