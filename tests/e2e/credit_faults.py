#!/usr/bin/python3
"""Compares `fleet export` with the kernel's count of stripe bytes, after a random list of faults.

Run it as root. It exits with 1 if the export has less than 99.9% of the fog nodes' bytes without
naming the gap, or if it has more than a fog node or the edges have sent.
"""

import argparse
import itertools
import random
import re
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster, FogNode, Member, wait_for_log, wait_for_playback
from fleet import count_stripe_packets, parse_csv, read_stripe_bytes, wait_for_states
from key_rotation import rotate_cluster_keys
from namespaces import Namespace
from operator_commands import Operator
from processes import ProcessPool, stop_process, wait_until

MIN_CREDITED_FRACTION = 0.999
MAX_DEAD_SITE_LOSS_S = 10  # Of all players' bytes, if the export names the site.
NODES_PER_SITE = 2
RECEIPT_PERIOD_S = 3
# A copy follows a write within 5 s, and a node repeats a receipt after 6 s.
SETTLE_DURATION_S = 14
CREDIT_TIMEOUT_S = 30  # Beyond that, for a slow machine.
ROLES = ("edge", "scheduler")


class CreditRun:
    """A cluster with viewers at each site. A machine is the pair of a site's state directories."""

    def __init__(self, pool: ProcessPool, namespace: Namespace, site_count: int) -> None:
        """The calling thread must have entered `namespace`."""
        options = ["--site-count", site_count, "--fog-count", 0, "--mean-rate-kbps", 500]
        options += ["--set", f"receipt_interval_ms={1000 * RECEIPT_PERIOD_S // 3}"]
        self.cluster = Cluster(pool, pool.directory / "cluster", options)
        self.cluster.kill_member(*self.cluster.get_members("player"), signal.SIGTERM)
        self.operator = Operator(self.cluster)
        self.site_ids = list(range(site_count))
        self.dead_site_ids: list[int] = []
        self.spare_machines: list[Path] = []
        self.machine_indices = itertools.count()
        self.days = {time.strftime("%F", time.gmtime())}
        ports = range(6000, 6000 + NODES_PER_SITE * site_count)
        self.nodes = [
            self.cluster.start_fog_node(bind=f"127.0.0.1:{port}", site_id=port % site_count)
            for port in ports
        ]
        self.node_ports = {
            int(Path(node.command[-1]).stem.removeprefix("fog-")): port
            for node, port in zip(self.nodes, ports, strict=True)
        }
        self.counters = count_stripe_packets(namespace, self.node_ports)
        wait_for_states(self.nodes, "ready")
        self.initial_edge_count = self.export_credit("edge")[0].total()  # For the stopped player.
        self.players = [
            self.cluster.start_player(bind=f"127.0.0.1:{4000 + site_id}", site_id=site_id)
            for site_id in self.site_ids
        ]
        self.start_time = time.monotonic()
        wait_for_playback(self.players, 0.01)
        wait_until(lambda: self.export_credit()[0], "a credit", interval_s=1)
        if site_count > 1:
            self.wait_for_copies()

    def wait_for_copies(self) -> None:
        """Waits until each site has credit, and the next site has a copy of all its files."""
        data_directory = self.cluster.directory / "data"

        def has_copies(site_id: int, next_id: int) -> bool:
            names, copied_names = (
                {path.name for path in data_directory.glob(f"scheduler-{pattern}/*.json")}
                for pattern in (f"{site_id}/deliveries", f"{next_id}/deliveries/copies/{site_id}")
            )
            return bool(names) and names <= copied_names

        next_ids = [*self.site_ids[1:], self.site_ids[0]]
        wait_until(lambda: all(map(has_copies, self.site_ids, next_ids)), "the copies", 60, 0.5)

    def get_servers(self, site_id: int) -> list[Member]:
        return [self.cluster.get_members(role)[site_id] for role in ROLES]

    def remove_machine(self, site_id: int) -> Path:
        """Kills the site's servers, and returns the new path of their state directories."""
        machine = self.cluster.directory / f"machine-{next(self.machine_indices)}"
        machine.mkdir()
        for server in self.get_servers(site_id):
            self.cluster.kill_member(server)
            (self.cluster.directory / "data" / server.name).rename(machine / server.role)
        return machine

    def install_machine(self, site_id: int, machine: Path | None = None) -> None:
        for server in self.get_servers(site_id):
            if machine:
                (machine / server.role).rename(self.cluster.directory / "data" / server.name)
            self.cluster.restart_member(server)

    def delete_site_tables(self, site_id: int) -> None:
        self.site_ids.remove(site_id)
        cluster_path = self.cluster.directory / "cluster.toml"
        for path in (cluster_path, self.operator.config_path):
            pattern = rf"site_list_version = .*\n|\[\[sites]]\nid = {site_id}\n.*\n.*\n"
            path.write_text(re.sub(pattern, "", path.read_text()))
        version = len(self.cluster.get_members("edge")) - len(self.site_ids)
        cluster_path.write_text(f"site_list_version = {version}\n{cluster_path.read_text()}")
        seed_path = self.cluster.directory / "keys" / "signing_seed"
        options = ["--cluster-file", cluster_path, "--signing-seed-file", seed_path]
        self.operator.send_control("set-sites", *options)

    def lose_disks(self, site_id: int) -> None:
        shutil.rmtree(self.remove_machine(site_id))
        self.install_machine(site_id)

    def move_site(self, site_id: int) -> None:
        """Moves it to the machine that an earlier fault has freed, or to an empty one."""
        machine = self.spare_machines.pop() if self.spare_machines else None
        self.spare_machines.append(self.remove_machine(site_id))
        self.install_machine(site_id, machine)

    def remove_site(self, site_id: int) -> None:
        self.operator.run_command("drain", "--site", site_id)
        self.delete_site_tables(site_id)
        self.spare_machines.append(self.remove_machine(site_id))

    def lose_site(self, site_id: int) -> None:
        shutil.rmtree(self.remove_machine(site_id))
        self.dead_site_ids.append(site_id)
        self.delete_site_tables(site_id)

    def rotate_keys(self, _site_id: int) -> None:
        rotate_cluster_keys(self.cluster, self.operator)

    def stop_scheduler(self, site_id: int) -> None:
        self.run_outage([site_id], lambda: time.sleep(4 * RECEIPT_PERIOD_S))

    def restart_node_without_schedulers(self, site_id: int, in_break: bool = False) -> None:
        """Unless `in_break`, the stripes that are in transit at the handover earn nothing."""

        def restart_node() -> None:
            time.sleep(2 * RECEIPT_PERIOD_S)
            if in_break:
                self.end_match()
            node = self.nodes[site_id]
            node.run_control("pause")  # Its players then sign for their last bytes.
            wait_until(lambda: node.get_metric("fog_subscribers") == 0, "the handover")
            assert stop_process(node.process, signal.SIGTERM) == 0
            node = FogNode(self.cluster.pool.start_process("fog", node.command), node.command)
            self.nodes[site_id] = node
            wait_for_states([node], "paused")
            node.run_control("resume")

        self.run_outage(self.site_ids, restart_node)

    def end_match(self) -> None:
        self.operator.send_control("end-match")
        for player in self.players:
            wait_for_log(player.process, "The match has ended")

    def run_outage(self, site_ids: list[int], run_meanwhile: Callable[[], None]) -> None:
        schedulers = [self.cluster.get_members("scheduler")[site_id] for site_id in site_ids]
        for scheduler in schedulers:
            self.cluster.kill_member(scheduler)
        run_meanwhile()
        for scheduler in schedulers:
            self.cluster.restart_member(scheduler)

    def export_credit(self, grouping: str = "box") -> tuple[Counter[int], str]:
        """Returns the bytes by the id in each row, and the errors of an incomplete export."""
        self.days.add(time.strftime("%F", time.gmtime()))
        byte_counts: Counter[int] = Counter()
        errors = ""
        for day in self.days:
            options = ["--by", grouping, "--period", day, "--allow-partial"]
            result = self.operator.run_command("fleet", "export", *options, check=False)
            errors += result.stderr if result.returncode != 0 else ""
            for row in parse_csv(result):
                byte_counts[int(next(iter(row.values())))] += int(row["bytes"])
        return byte_counts, errors

    def check_credit(self) -> str:
        """Stops the players, and returns a summary. Raises AssertionError for a wrong export."""
        playback_duration_s = time.monotonic() - self.start_time
        # A player cannot sign for the stripes that are in transit at its exit.
        self.end_match()
        for player in self.players:
            player.stop()
        time.sleep(SETTLE_DURATION_S)
        sent_counts = read_stripe_bytes(self.counters)
        edge_sent_count = sent_counts.pop("edges")
        deadline = time.monotonic() + CREDIT_TIMEOUT_S
        while (
            self.export_credit()[0].total() < MIN_CREDITED_FRACTION * sent_counts.total()
            and time.monotonic() < deadline
        ):
            time.sleep(1)
        credited_counts, errors = self.export_credit()
        edge_count = self.export_credit("edge")[0].total() - self.initial_edge_count
        fraction = credited_counts.total() / sent_counts.total()
        summary = (
            f"fog nodes: {fraction:.3%} of {sent_counts.total()} bytes; "
            f"edges: {edge_count / edge_sent_count:.1%} of {edge_sent_count} bytes\n{errors}"
        )
        for node_id, byte_count in credited_counts.items():
            assert byte_count <= sent_counts[f"box{node_id}"], f"node {node_id}; {summary}"
        assert edge_count <= edge_sent_count, summary
        pattern = r"site (\d+) (?:has stopped|was removed while)"
        named_ids = {int(text) for text in re.findall(pattern, errors)}
        assert named_ids <= set(self.dead_site_ids) and bool(named_ids) == bool(errors), summary
        # Only a site with an open file may lack credit, although the export names each dead one.
        stopped_ids = set(re.findall(r"site (\d+) has stopped", errors))
        lost_fraction = len(stopped_ids) * MAX_DEAD_SITE_LOSS_S / playback_duration_s
        assert fraction >= MIN_CREDITED_FRACTION - lost_fraction, summary
        return summary


def run_random_faults(run: CreditRun, seed: int, fault_count: int) -> str:
    generator = random.Random(seed)
    for _ in range(fault_count):
        faults = [run.lose_disks, run.move_site, run.rotate_keys, run.stop_scheduler]
        faults += [run.lose_disks, run.move_site, run.restart_node_without_schedulers]
        if len(run.site_ids) > 2:
            faults += [run.remove_site, run.remove_site, run.lose_site]
        fault, site_id = generator.choice(faults), generator.choice(run.site_ids)
        print(f"{fault.__name__}({site_id})", flush=True)
        fault(site_id)
        # Two copies survive one fault at a time. An adoption waits for four receipt periods.
        time.sleep(SETTLE_DURATION_S + generator.uniform(1, 2) * RECEIPT_PERIOD_S)
    return run.check_credit()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--fault-count", type=int, default=8)
    arguments = parser.parse_args()
    pool = ProcessPool(Path(tempfile.mkdtemp(prefix="fogrelay-credit-")))
    try:
        namespace = Namespace(pool)
        with namespace.enter():
            run = CreditRun(pool, namespace, site_count=4)
            print(run_random_faults(run, arguments.seed, arguments.fault_count))
    except AssertionError as error:
        print(f"seed {arguments.seed} has failed: {error}\nlogs: {pool.directory}")
        return 1
    finally:
        pool.stop_processes()
    shutil.rmtree(pool.directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
