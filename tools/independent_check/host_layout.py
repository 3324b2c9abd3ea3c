"""Which host runs which nodes in a run on separate machines, and the files that they need."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path

from cluster_driver import FIRST_INPUT_PORT, ClusterConfig
from commands import format_toml, run_command
from video_stream import BUFFER_DURATION_S, VideoStream, encode_clips

ORIGIN_PORT, EDGE_PORT, SCHEDULER_PORT = 7000, 7001, 7002  # As `fogrelay configure` sets them.
ORIGIN_ADMIN_PORT = 7100
# The capture has every packet from or to these ports: the servers', and one player's and one fog
# node's of each host. Reading all stripes of all players would take too long.
TRACED_PORTS = range(EDGE_PORT, ORIGIN_ADMIN_PORT)
FIRST_TRACED_PORT, FIRST_UNTRACED_PORT = 7010, 10_000
PLAYER_INDICES_PER_HOST = 200
STREAM_MARGIN_S = 40  # The encoder outlasts the players.


@dataclass
class Layout:
    """Hosts are IPv4 addresses. The counts are by host."""

    encoder_host: str
    origin_hosts: list[str]
    site_hosts: list[str]
    fog_counts: dict[str, int]
    player_counts: dict[str, int]
    browser_counts: dict[str, int]
    rates_kbps: list[int]
    edge_mbps: float
    fog_mbps: float
    expected_viewers: int
    duration_s: int

    def get_config(self) -> ClusterConfig:
        site_count, fog_count = len(self.site_hosts), sum(self.fog_counts.values())
        rates_kbps = tuple(self.rates_kbps)
        return ClusterConfig(rates_kbps, site_count, self.edge_mbps, fog_count, self.fog_mbps)

    def get_hosts(self) -> list[str]:
        hosts = [self.encoder_host, *self.origin_hosts, *self.site_hosts, *self.fog_counts]
        return [*hosts, *self.player_counts, *self.browser_counts]

    def get_nodes(self, host: str) -> list[str]:
        """Includes the names of all players that `host` may start."""
        if host in self.origin_hosts:
            return [f"{role}-{self.origin_hosts.index(host)}" for role in ("etcd", "origin")]
        if host in self.site_hosts:
            return [f"{role}-{self.site_hosts.index(host)}" for role in ("edge", "scheduler")]
        player_hosts = [*self.player_counts, *self.browser_counts]
        index_counts = dict.fromkeys(player_hosts, PLAYER_INDICES_PER_HOST)
        for role, counts in (("fog", self.fog_counts), ("player", index_counts)):
            if host in counts:
                first_index = sum(list(counts.values())[: list(counts).index(host)])
                return [f"{role}-{first_index + index}" for index in range(counts[host])]
        return []

    def get_ports(self) -> dict[str, int]:
        """Of fog nodes and players. No two have the same port."""
        ports: dict[str, int] = {}
        for index, host in enumerate([*self.fog_counts, *self.player_counts, *self.browser_counts]):
            traced_node, *other_nodes = self.get_nodes(host)
            ports[traced_node] = FIRST_TRACED_PORT + index
            for node in other_nodes:
                ports[node] = FIRST_UNTRACED_PORT + len(ports)
        return ports

    def create_stream(self, directory: Path) -> VideoStream:
        return VideoStream(directory, self.duration_s + STREAM_MARGIN_S, tuple(self.rates_kbps))

    def format_deployment(self) -> str:
        tables: list[tuple[str, dict[str, object]]] = [
            ("[[origins]]", {"host": host, "admin_ip": host}) for host in self.origin_hosts
        ]
        for index, host in enumerate(self.site_hosts):
            keys = {"id": index, "host": host, "admin_ip": host, "egress_mbps": self.edge_mbps}
            tables.append(("[[sites]]", keys))
        for track, rate_kbps in enumerate(self.rates_kbps):
            keys = {"mean_rate_kbps": rate_kbps, "buffer_kbit": int(rate_kbps * BUFFER_DURATION_S)}
            keys["input"] = f"udp://:{FIRST_INPUT_PORT + track}?sources={self.encoder_host}"
            tables.append(("[[origin.tracks]]", keys))
        # The capture knows each edge by one port.
        settings: dict[str, object] = {
            "expected_viewers": self.expected_viewers,
            "edge_web_port": 0,
        }
        tables.append(("[settings]", settings))
        return "".join(f"{title}\n{format_toml(keys)}" for title, keys in tables)

    def write_files(self, binary: Path, directory: Path) -> None:
        if len(set(hosts := self.get_hosts())) < len(hosts):
            raise ValueError(f"each host must have one role, but the hosts are {hosts}")
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "layout.json").write_text(json.dumps(asdict(self), indent=2))
        (directory / "deployment.toml").write_text(self.format_deployment())
        run_command(binary, "configure", directory / "deployment.toml", "--output-dir", directory)
        fog_ports = [port for node, port in self.get_ports().items() if node.startswith("fog")]
        for index, port in enumerate(fog_ports):
            options = ["--key-dir", directory / "keys", "--node-id", index + 1]
            keys = {
                "cluster_file": "cluster.toml",
                "token": run_command(binary, "token", "fog", *options).strip(),
                "bind": f"0.0.0.0:{port}",
                "admin_listen": f"127.0.0.1:{port}",
                "site_id": index % len(self.site_hosts),
                "domain_id": index,
                "upload_mbps": self.fog_mbps,
            }
            (directory / f"fog-{index}.toml").write_text(format_toml(keys))
        encode_clips(directory, tuple(self.rates_kbps))


def read_layout(directory: Path) -> Layout:
    return Layout(**json.loads((directory / "layout.json").read_text()))
