"""A cluster from `fogrelay up`, and further nodes that join it."""

import itertools
import json
import operator
import os
import signal
import urllib.request
from dataclasses import dataclass

from processes import FOGRELAY, is_running, run_command, run_fogrelay, stop_process, wait_until


def wait_for_log(process, text, timeout_s=30):
    def has_text():
        has_exited = process.poll() is not None  # First, since the text may precede an exit.
        log = process.log_path.read_text()
        assert text in log or not has_exited, f"{process.args} exited: {log}"
        return text in log

    wait_until(has_text, f"{text!r} in {process.log_path}", timeout_s)


def format_keys(keys):
    return "".join(f"{key} = {json.dumps(value, default=str)}\n" for key, value in keys.items())


@dataclass
class Member:
    """An entry of cluster.json."""

    role: str
    name: str
    pid: int
    argv: list
    log: str
    admin: str | None = None

    def get_metrics(self):
        """Returns values by name, without the prefix "fogrelay_" and without labels."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.admin}/metrics", timeout=5) as response:
            lines = response.read().decode().splitlines()
        return {
            line.split()[0].partition("{")[0].removeprefix("fogrelay_"): float(line.split()[-1])
            for line in lines
            if line and not line.startswith("#")
        }


class Player:
    def __init__(self, process, output_path, events_path):
        self.process = process
        self.output_path = output_path
        self.events_path = events_path

    def read_events(self, kind):
        text = self.events_path.read_text() if self.events_path.exists() else ""
        events = map(json.loads, text.split("\n")[:-1])
        return [event for event in events if event["event"] == kind]

    def read_log(self):
        return self.process.log_path.read_text()

    def get_played_size(self):
        assert self.process.poll() is None, f"the player exited: {self.read_log()}"
        return sum(event["size"] for event in self.read_events("play"))

    def get_fog_fraction(self, first_index=0):
        """The share that fog nodes delivered, from the play event at `first_index`."""
        events = self.read_events("play")[first_index:]
        return sum(event["fog_bytes"] for event in events) / sum(event["size"] for event in events)

    def stop(self):
        assert stop_process(self.process) == 0, self.read_log()


def wait_for_playback(players, duration_s):
    """Waits until each player has played `duration_s` more of a 4 Mbps stream."""
    targets = [player.get_played_size() + duration_s * 500_000 for player in players]
    wait_until(
        lambda: all(map(operator.ge, map(Player.get_played_size, players), targets)),
        f"{duration_s} s of playback in {[player.events_path.name for player in players]}",
        timeout_s=duration_s + 30,
        interval_s=0.25,
    )


class FogNode:
    def __init__(self, process, command):
        self.process = process
        self.command = command

    def run_control(self, *arguments):
        """Runs an owner's command, and returns the status that it prints."""
        lines = run_command(*self.command, *arguments).stdout.splitlines()
        return dict(line.split(": ", 1) for line in lines)

    def get_metric(self, name):
        return float(self.run_control("status")[name])

    def wait_until_ready(self):
        wait_for_log(self.process, "] ready")


class Cluster:
    """`prefix` is a command that runs its arguments, such as one that enters a namespace."""

    def __init__(self, pool, directory, arguments=(), prefix=(), program=FOGRELAY):
        self.pool = pool
        self.directory = directory
        self.prefix = list(prefix)
        self.node_ids = itertools.count(10_000)
        self.process = pool.start_process(
            f"{directory.name}-up", [*prefix, program, "up", "--state-dir", directory, *arguments]
        )
        json_path = directory / "cluster.json"
        wait_until(lambda: json_path.exists() or self.process.poll() is not None, "up", 100)
        assert self.process.poll() is None, self.process.log_path.read_text()
        self.description = json.loads(json_path.read_text())
        self.members = [Member(**entry) for entry in self.description["processes"]]

    def get_members(self, role):
        return [member for member in self.members if member.role == role]

    def kill_member(self, member, signal_number=signal.SIGKILL):
        os.kill(member.pid, signal_number)
        wait_until(lambda: not is_running(member.pid), f"the end of {member.name}")

    def restart_member(self, member):
        process = self.pool.start_process(member.name, [*self.prefix, *member.argv])
        member.pid = process.pid
        return process

    def issue_token(self, kind, *arguments):
        result = run_fogrelay("token", kind, "--key-dir", self.directory / "keys", *arguments)
        return result.stdout.strip()

    def write_config(self, name, keys):
        path = self.directory / f"{name}.toml"
        path.write_text(format_keys({"cluster_file": "cluster.toml", **keys}))
        return path

    def start_player(self, prefix=None, arguments=(), **keys):
        """Starts a viewer with a token of its own. `keys` go into its configuration file."""
        name = f"player-{next(self.node_ids)}"
        if "token_file" not in keys:
            keys.setdefault("token", self.issue_token("viewer", "--subject", name))
        output_path = self.directory / f"{name}.ts"
        events_path = self.directory / f"{name}.jsonl"
        command = [FOGRELAY, "play", "--config", self.write_config(name, keys), *arguments]
        command += ["--output", output_path, "--events", events_path]
        process = self.pool.start_process(name, [*(prefix or self.prefix), *command])
        return Player(process, output_path, events_path)

    def start_fog_node(self, program=(FOGRELAY, "fog"), prefix=None, **keys):
        """Enrols and starts one more fog node. `keys` go into its configuration file."""
        node_id = next(self.node_ids)
        name = f"fog-{node_id}"
        defaults = {
            "token": self.issue_token("fog", "--node-id", node_id),
            "domain_id": node_id,
            "upload_mbps": 36,
            "state_directory": f"data/{name}",
        }
        command = [*(prefix or self.prefix), *program]
        command += ["--config", self.write_config(name, defaults | keys)]
        return FogNode(self.pool.start_process(name, command), command)

    def start_fog_nodes(self, count, **options):
        nodes = [self.start_fog_node(**options) for _ in range(count)]
        for node in nodes:
            node.wait_until_ready()
        return nodes
