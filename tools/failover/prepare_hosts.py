#!/usr/bin/env python3
"""Writes the keys, configuration files and start scripts of a cluster on several machines.

Copy the directory to each machine. There, `start-IP.sh DATA_DIRECTORY RECORD_DIRECTORY` starts that
machine's processes in the background, with `fogrelay` and `etcd` from PATH, and appends their
process ids to RECORD_DIRECTORY/pids. The same command restarts them after a crash.
"""

import argparse
import json
import shlex
import subprocess
from pathlib import Path

ORIGIN_PORT, INPUT_PORT, EDGE_PORT, SCHEDULER_PORT, ADMIN_PORT = 7000, 7001, 7002, 7003, 7004
ETCD_CLIENT_PORT, ETCD_PEER_PORT = 7005, 7006
SCRIPT_HEADER = """#!/bin/sh
data=$(realpath "$1") record=$(realpath "$2")
cd "$(dirname "$0")" || exit
"""


def format_keys(keys: dict[str, object]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


class HostWriter:
    def __init__(self, binary: Path, directory: Path, origin_hosts: list[str]) -> None:
        self.binary = binary
        self.directory = directory
        self.origin_hosts = origin_hosts
        self.scripts: dict[str, str] = {}

    def run_key_command(self, *arguments: str) -> str:
        command = [str(self.binary), *arguments, "--key-dir", str(self.directory / "keys")]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()

    def add_process(self, host: str, name: str, command: str) -> None:
        line = f'{command} >>"$record/{name}.log" 2>&1 &\necho "{name} $!" >>"$record/pids"\n'
        self.scripts[host] = self.scripts.get(host, SCRIPT_HEADER) + line

    def add_node(self, host: str, role: str, index: int, keys: dict[str, object]) -> None:
        name = f"{role}-{index}"
        text = format_keys({"cluster_file": "cluster.toml", **keys})
        (self.directory / f"{name}.toml").write_text(text)
        if role == "player":
            options = f'--output "$record/{name}.ts" --events "$record/{name}.jsonl"'
        else:
            options = f'--state-directory "$data/{name}"'
        subcommand = "play" if role == "player" else role
        self.add_process(host, name, f"fogrelay {subcommand} --config {name}.toml {options}")

    def add_origin(self, index: int) -> None:
        host = self.origin_hosts[index]
        peers = [f"etcd-{i}=http://{h}:{ETCD_PEER_PORT}" for i, h in enumerate(self.origin_hosts)]
        client_url, peer_url = (f"http://{host}:{p}" for p in (ETCD_CLIENT_PORT, ETCD_PEER_PORT))
        etcd_options = [
            *["--name", f"etcd-{index}", "--initial-cluster", ",".join(peers)],
            *["--listen-client-urls", client_url, "--advertise-client-urls", client_url],
            *["--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url],
            *["--heartbeat-interval", "50", "--election-timeout", "500", "--pre-vote"],
        ]
        self.add_process(host, "etcd", f'etcd --data-dir "$data/etcd" {shlex.join(etcd_options)}')
        nearest_hosts = self.origin_hosts[index:] + self.origin_hosts[:index]
        keys = {
            **self.get_server_keys(),
            "origin_index": index,
            "signing_seed_file": "keys/signing_seed",
            "mean_rate_kbps": 4000,
            "input": f"udp://{host}:{INPUT_PORT}",
            "admin_listen": f"127.0.0.1:{ADMIN_PORT}",
            "etcd_endpoints": [f"{member}:{ETCD_CLIENT_PORT}" for member in nearest_hosts],
        }
        self.add_node(host, "origin", index, keys)

    def add_site(self, host: str, site_id: int) -> None:
        keys = {"site_id": site_id, "viewer_tokens.key_file": "keys/viewer_token_secret"}
        self.add_node(host, "edge", site_id, {**self.get_server_keys(), **keys, "egress_mbps": 200})
        secret = {"cluster_secret_file": "keys/cluster_secret"}
        self.add_node(host, "scheduler", site_id, {**secret, **keys})

    def get_server_keys(self) -> dict[str, object]:
        origins = [f"{host}:{ORIGIN_PORT}" for host in self.origin_hosts]
        return {"cluster_secret_file": "keys/cluster_secret", "origins": origins}

    def write_cluster_file(self, site_hosts: list[str]) -> None:
        text = self.run_key_command("keygen") + "\n"
        for site_id, host in enumerate(site_hosts):
            addresses = {"edge": f"{host}:{EDGE_PORT}", "scheduler": f"{host}:{SCHEDULER_PORT}"}
            text += "[[sites]]\n" + format_keys({"id": site_id, **addresses})
        (self.directory / "cluster.toml").write_text(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("fogrelay"))
    parser.add_argument("--origin-hosts", nargs=3, required=True, metavar="IP")
    parser.add_argument("--site-hosts", nargs="+", required=True, metavar="IP")
    parser.add_argument("--fog-hosts", nargs="+", required=True, metavar="IP")
    parser.add_argument("--player-host", required=True, metavar="IP")
    parser.add_argument("--fog-count", type=int, default=30)
    parser.add_argument("--player-count", type=int, default=12)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    writer = HostWriter(arguments.binary, arguments.directory, arguments.origin_hosts)
    writer.write_cluster_file(arguments.site_hosts)
    for index in range(len(arguments.origin_hosts)):
        writer.add_origin(index)
    for site_id, host in enumerate(arguments.site_hosts):
        writer.add_site(host, site_id)
    for index in range(arguments.fog_count):
        token = writer.run_key_command("token", "fog", "--node-id", str(index + 1))
        host = arguments.fog_hosts[index % len(arguments.fog_hosts)]
        keys = {"token": token, "domain_id": index, "upload_mbps": 8}
        writer.add_node(host, "fog", index, keys)
    for index in range(arguments.player_count):
        token = writer.run_key_command("token", "viewer", "--subject", f"viewer-{index}")
        writer.add_node(arguments.player_host, "player", index, {"token": token})
    for host, script in writer.scripts.items():
        path = arguments.directory / f"start-{host}.sh"
        path.write_text(script)
        path.chmod(0o755)


if __name__ == "__main__":
    main()
