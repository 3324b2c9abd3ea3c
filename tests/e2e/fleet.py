"""An enrolment service for a Cluster, the boxes that use it, and counters of their packets."""

import csv
import json
from collections import Counter

from cluster import FogNode, format_keys, wait_for_log
from namespaces import Namespace
from processes import BUILD_DIRECTORY, FOGRELAY, run_command, run_fogrelay, wait_until

STATIC_FOG = BUILD_DIRECTORY / "bin" / "fogrelay-fog"
IPV4_UDP_OVERHEAD = 28
STRIPE_HEADER_SIZES = {0xC: 9, 0xD: 15}  # By the first 4 bits.


def parse_csv(result):
    return list(csv.DictReader(result.stdout.splitlines()))


def wait_for_states(boxes, state, timeout_s=60):
    def has_state(box):
        return f"state: {state}\n" in run_command(*box.command, "status", check=False).stdout

    wait_until(lambda: all(map(has_state, boxes)), f"boxes in the state {state}", timeout_s, 0.25)


def export_bytes(operator, grouping):
    """Returns the bytes of each row by its first cell, over all days that have a file."""
    byte_counts = {}
    for day in {path.name[:10] for path in operator.cluster.directory.rglob("deliveries/*.json")}:
        result = operator.run_command("fleet", "export", "--by", grouping, "--period", day)
        for row in parse_csv(result):
            name = next(iter(row.values()))
            byte_counts[name] = byte_counts.get(name, 0) + int(row["bytes"])
    return byte_counts


class Fleet:
    def __init__(self, cluster, address):
        self.cluster = cluster
        self.url = f"http://{address}"
        keys = {f"{name}_file": f"keys/{name}" for name in ("cluster_secret", "enrolment_secret")}
        self.config_path = cluster.write_config("enrolment", keys | {"listen": address})
        options = ["--key-dir", cluster.directory / "keys", "--node-ids", "1-100"]
        rows = parse_csv(run_fogrelay("enrol", "issue", *options))
        self.codes = {int(row["node_id"]): row["enrolment_code"] for row in rows}

    def start_service(self):
        command = [*self.cluster.prefix, FOGRELAY, "enrol", "serve", "--config", self.config_path]
        process = self.cluster.pool.start_process("enrolment", command)
        wait_for_log(process, "] ready")
        return process

    def start_box(self, node_id, name=None, prefix=(), **keys):
        name = name or f"box-{node_id}"
        defaults = {
            "enrolment_url": self.url,
            "enrolment_code": self.codes[node_id],
            "upload_mbps": 36,
            "state_directory": f"data/{name}",
        }
        path = self.cluster.directory / f"{name}.toml"
        path.write_text(format_keys(defaults | keys))
        command = [*prefix, STATIC_FOG, "--config", path]
        return FogNode(self.cluster.pool.start_process(name, command), command)


class PacketCounters:
    """The kernel's counts of the IP packets that match each of `rules`, by name."""

    def __init__(self, namespace, hook, rules):
        self.namespace = namespace
        counters = "".join(f"counter {name} {{}}\n" for name in rules)
        statements = "".join(f"{rule} counter name {name}\n" for name, rule in rules.items())
        chain = f"chain counting {{ type filter hook {hook} priority 10\n{statements}}}\n"
        namespace.run_script("nft -f -", input=f"table inet counting {{\n{counters}{chain}}}\n")

    def read_counts(self):
        """Returns {name: (packet count, byte count)}."""
        entries = json.loads(self.namespace.run_script("nft --json list counters"))["nftables"]
        counters = [entry["counter"] for entry in entries if "counter" in entry]
        return {counter["name"]: (counter["packets"], counter["bytes"]) for counter in counters}


def count_stripe_packets(namespace: Namespace, box_ports: dict[int, int]) -> PacketCounters:
    """Players must have ports from 4000 on, and boxes from 6000 on. `box_ports` is by node id."""
    senders = {f"box{node_id}": port for node_id, port in box_ports.items()}
    rules = {
        f"{name}_{header_size}": f"udp dport 4000-4999 @th,64,4 {bits} udp sport {ports}"
        for name, ports in (senders | {"edges": "!= 6000-6999"}).items()
        for bits, header_size in STRIPE_HEADER_SIZES.items()
    }
    namespace.run_script("ip link set lo gso_max_segs 1")  # A batch would count as one packet.
    return PacketCounters(namespace, "input", rules)


def read_stripe_bytes(counters: PacketCounters) -> Counter[str]:
    """Returns the stripe data of "edges" and of each "boxID" that has sent any."""
    byte_counts: Counter[str] = Counter()
    for rule_name, (packet_count, byte_count) in counters.read_counts().items():
        name, header_size = rule_name.split("_")
        byte_counts[name] += byte_count - packet_count * (IPV4_UDP_OVERHEAD + int(header_size))
    return +byte_counts
