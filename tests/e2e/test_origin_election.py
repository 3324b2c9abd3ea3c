"""The keys under which three origins hold their election in etcd."""

import base64
import json
import tomllib
import urllib.request

import pytest
from key_rotation import rotate_cluster_keys
from operator_commands import Operator
from processes import wait_until


def read_epoch(etcd_address, origin_public_key):
    """Returns None if the election of that signing key has never been held."""
    key = base64.b64encode(f"/fogrelay/{origin_public_key}/epoch".encode()).decode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    body = json.dumps({"key": key}).encode()
    with opener.open(f"http://{etcd_address}/v3/kv/range", body, timeout=10) as response:
        entries = json.load(response).get("kvs")
    return entries and int(base64.b64decode(entries[0]["value"]).split()[0])


@pytest.mark.slow
def test_campaign_also_wins_the_election_of_a_rotated_key(start_cluster):
    """An origin of an earlier release knows only the key in its cluster file."""
    cluster = start_cluster("--origin-count", 3, "--site-count", 1, "--fog-count", 0)
    origins = cluster.get_members("origin")
    rotated_keys = tomllib.loads(rotate_cluster_keys(cluster, Operator(cluster)).stdout)
    for origin in origins:
        cluster.kill_member(origin)
    for origin in origins:
        cluster.restart_member(origin)
    config = tomllib.loads((cluster.directory / "origin-0.toml").read_text())
    etcd_address = config["etcd_endpoints"][0]
    wait_until(lambda: read_epoch(etcd_address, rotated_keys["origin_public_key"]), "an election")
