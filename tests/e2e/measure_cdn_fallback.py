"""Compares each client that is not a browser with a viewer of the CDN alone.

Each combination of a format and a condition runs in its own process and network namespaces, and
each viewer has its own home. It prints the rows of journal/cdn-fallback-table.md. Run it as root.
"""

import argparse
import itertools
import json
import re
import tempfile
import time
import urllib.parse
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cluster import Cluster, wait_for_log
from cmaf_sources import ObjectHandler, ObjectServer
from library_example import build_with_cmake, install_library
from local_player import LocalPlayer, install_node_example
from model_player import ModelPlayer
from namespaces import SERVER_IPV4, Home, Internet
from operator_commands import Operator
from processes import FOGRELAY, ProcessPool, run_command, wait_until
from test_home_gateway import PUBLIC_KEY_TABLE, LoginService

CONDITIONS = ["rollout-0", "rollout-100", "outage-at-start", "long-outage", "narrow-line"]
CLIENTS = {
    "hls": ["CDN alone", "play", "home gateway", "library"],
    "dash": ["CDN alone", "play", "home gateway", "library"],
    "ts": ["CDN alone", "play", "play /stream.ts", "home gateway", "library", "Node.js"],
}
HLS_OPTIONS = "-f hls -method PUT -hls_time 2 -hls_list_size 8 -hls_flags delete_segments"
PACKAGER_OPTIONS = {
    "hls": f"-an {HLS_OPTIONS} -hls_segment_type fmp4",
    "dash": "-an -tag:v avc1 -f dash -method PUT -seg_duration 2 -ldash 1 -streaming 1"
    " -frag_type every_frame -use_timeline 0 -window_size 15 -media_seg_name $Number$.m4s",
    "ts": HLS_OPTIONS,
}
LISTEN_ADDRESS = "127.0.0.1:8080"
INPUT_URL = "udp://127.0.0.1:5000"
CLIP_DURATION_S = 32
NARROW_LINE_RATIO = 1.5
WIDE_LINE_RATIO = 12.5
FINAL_DURATION_S = 20  # At the end of a run, in which the viewer should have left the CDN.


class CdnHandler(ObjectHandler):
    def do_GET(self) -> None:
        if self.path.endswith((".m4s", ".ts")):
            self.server.media_requests.append((time.monotonic(), self.client_address[0]))
        super().do_GET()


class Cdn(ObjectServer):
    def __init__(self) -> None:
        self.media_requests: list[tuple[float, str]] = []
        super().__init__(CdnHandler)
        self.url = f"http://{SERVER_IPV4}:{self.server_port}"

    def server_bind(self) -> None:
        self.socket.bind((SERVER_IPV4, 0))
        self.server_port = self.socket.getsockname()[1]


@dataclass
class Viewer:
    client: str
    home: Home
    public_ip: str
    player: ModelPlayer

    def count_line_bytes(self) -> int:
        return json.loads(self.home.router.run_script("tc -json -s qdisc show dev lan"))[0]["bytes"]


class Cell:
    """The calling thread must be in `internet`."""

    def __init__(self, pool, internet, options, stream_format: str) -> None:
        self.pool, self.internet, self.options = pool, internet, options
        self.is_cmaf = stream_format != "ts"
        self.cdn = Cdn()
        self.manifest_path = "/live.mpd" if stream_format == "dash" else "/live.m3u8"
        self.manifest_url = self.cdn.url + self.manifest_path
        command = ["ffmpeg", "-v", "error", "-re", "-stream_loop", -1, "-i", options.clip_path]
        command += ["-c", "copy", *PACKAGER_OPTIONS[stream_format].split(), self.manifest_url]
        if not self.is_cmaf:
            command += ["-c", "copy", "-f", "mpegts", f"{INPUT_URL}?pkt_size=1316"]
        pool.start_process("packager", command)
        wait_until(lambda: len(self.cdn.objects) > 6, "five segments")
        arguments = ["--input", self.manifest_url if self.is_cmaf else INPUT_URL]
        arguments += ["--host", SERVER_IPV4, "--site-count", 1, "--fog-count", options.fog_count]
        arguments += ["--mean-rate-kbps", options.rate_kbps + 200]
        if not self.is_cmaf:
            arguments += ["--set", f"cdn_playlist_url={self.manifest_url}?name={{stream}}"]
        self.cluster = Cluster(pool, pool.directory / "cluster", arguments, internet.prefix)
        self.login = LoginService(self.cluster.directory)

    def start_client(self, client: str, home: Home) -> str:
        """Returns the URL for a media player in `home`."""
        cluster, directory = self.cluster, self.options.directory
        if client == "CDN alone":
            return self.manifest_url
        if client == "library":
            arguments = [self.manifest_url] if self.is_cmaf else []
            command = [*home.prefix, directory / "example/serve_stream"]
            return LocalPlayer(cluster, command, *arguments, duration_s=10**5).url
        if client == "Node.js":
            command = [*home.prefix, "node", directory / "serve_stream.js"]
            return LocalPlayer(cluster, command, duration_s=10**5).url
        name = re.sub(r"\W+", "-", client)
        keys = {"token": cluster.issue_token("viewer", "--subject", name), "stream": "main"}
        keys |= {"cdn_url": self.cdn.url} if self.is_cmaf else {}
        command = [*home.prefix, FOGRELAY, "play", "--config", cluster.write_config(name, keys)]
        path = self.manifest_path if self.is_cmaf else "/stream.m3u8"
        if client == "home gateway":
            (cluster.directory / "gateway.toml").write_text(PUBLIC_KEY_TABLE)
            command += ["--gateway", cluster.directory / "gateway.toml"]
            path += "?" + urllib.parse.urlencode({"access_token": self.login.issue_token(10**5)})
        process = self.pool.start_process(name, [*command, "--listen", LISTEN_ADDRESS])
        wait_for_log(process, "watch at")
        return f"http://{LISTEN_ADDRESS}{client.partition(' ')[2] if '/' in client else path}"

    def add_viewer(self, client: str, line_ratio: float) -> Viewer:
        home = self.internet.add_home()
        rate_kbps = round(line_ratio * self.options.rate_kbps)
        home.router.run_script(
            f"tc qdisc add dev lan root tbf rate {rate_kbps}kbit burst 16k latency 100ms"
        )
        public_ip = f"203.0.113.{4 * self.internet.home_count + 2}"
        return Viewer(client, home, public_ip, ModelPlayer(self.start_client(client, home), home))

    def run_condition(self, condition: str, clients: list[str]) -> list[str]:
        (edge,) = self.cluster.get_members("edge")
        time.sleep(5)
        if condition == "rollout-0":
            Operator(self.cluster).send_control("set-rollout", 0)
        elif condition == "outage-at-start":
            self.cluster.kill_member(edge)
        line_ratio = NARROW_LINE_RATIO if condition == "narrow-line" else WIDE_LINE_RATIO
        viewers = [self.add_viewer(client, line_ratio) for client in clients]
        if condition == "long-outage":
            time.sleep(20)
            self.cluster.kill_member(edge)
        if "outage" in condition:
            time.sleep(self.options.outage_s if condition == "long-outage" else 20)
            self.cluster.restart_member(edge)
        time.sleep(self.options.duration_s - FINAL_DURATION_S)
        final_time, sizes = time.monotonic(), [viewer.count_line_bytes() for viewer in viewers]
        time.sleep(FINAL_DURATION_S)
        return [
            self.format_result(viewer, final_time, size)
            for viewer, size in zip(viewers, sizes, strict=True)
        ]

    def format_result(self, viewer: Viewer, final_time: float, line_size: int) -> str:
        player = viewer.player
        line_kbps = (viewer.count_line_bytes() - line_size) / 125 / (time.monotonic() - final_time)
        segment_count = sum(
            request_time > final_time and ip == viewer.public_ip
            for request_time, ip in self.cdn.media_requests
        )
        start = "no video" if player.start_delay_s is None else f"{player.start_delay_s:.1f}"
        return (
            f"{viewer.client} | {start} | {player.get_stall_s():.1f} | {player.reopen_count} | "
            f"{segment_count} | {line_kbps / self.options.rate_kbps:.2f}"
        )


def measure_cell(options: argparse.Namespace, stream_format: str, condition: str) -> str:
    directory = options.directory / f"{stream_format}-{condition}"
    directory.mkdir()
    pool = ProcessPool(directory)
    try:
        internet = Internet(pool)
        with internet.enter():
            cell = Cell(pool, internet, options, stream_format)
            rows = cell.run_condition(condition, CLIENTS[stream_format])
    finally:
        pool.stop_processes()
    return "\n".join(f"| {stream_format} | {condition} | {row} |" for row in rows)


def prepare_programs(options: argparse.Namespace) -> None:
    directory, rate = options.directory, f"{options.rate_kbps}k"
    options.clip_path = directory / "clip.mp4"
    arguments = "-f lavfi -i testsrc2=size=640x360:rate=25,noise=alls=30:allf=t -f lavfi -i sine"
    arguments += f" -t {CLIP_DURATION_S} -c:v libx264 -preset ultrafast -g 50 -sc_threshold 0"
    arguments += " -c:a aac -ar 48000"
    arguments += f" -b:a 64k -b:v {rate} -maxrate {rate} -bufsize {options.rate_kbps // 4}k"
    run_command("ffmpeg", *arguments.split(), options.clip_path, timeout_s=300)
    options.rate_kbps = round(options.clip_path.stat().st_size / 125 / CLIP_DURATION_S)
    build_with_cmake(install_library(directory / "prefix"), directory / "example")
    install_node_example(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--formats", nargs="+", choices=CLIENTS, default=list(CLIENTS))
    parser.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=CONDITIONS)
    parser.add_argument("--rate-kbps", type=int, default=4000, help="the encoder's target")
    parser.add_argument("--fog-count", type=int, default=0)
    parser.add_argument("--duration-s", type=int, default=80, help="after any outage")
    parser.add_argument("--outage-s", type=int, default=900, help="of long-outage")
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="a new directory that keeps the logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ProcessPoolExecutor(options.jobs) as executor:
        options.directory = options.directory or Path(directory)
        options.directory.mkdir(exist_ok=True)
        prepare_programs(options)
        print(f"The stream has {options.rate_kbps} kbps.\n")
        print(
            "| Format | Condition | Client | Start (s) | Stall (s) | Reopened "
            f"| CDN segments in the last {FINAL_DURATION_S} s | Line load then (streams) |"
        )
        print("|---" * 8 + "|", flush=True)
        cells = itertools.product(options.formats, options.conditions)
        for future in [executor.submit(measure_cell, options, *cell) for cell in cells]:
            print(future.result(), flush=True)


if __name__ == "__main__":
    main()
