"""The key under which three origins hold their election in etcd."""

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
def test_election_keeps_its_key_through_a_rotation(start_cluster):
    cluster = start_cluster("--origin-count", 3, "--site-count", 1, "--fog-count", 0)
    origins = cluster.get_members("origin")
    config = tomllib.loads((cluster.directory / "origin-0.toml").read_text())
    etcd_address = config["etcd_endpoints"][0]
    first_key = tomllib.loads((cluster.directory / "cluster.toml").read_text())["origin_public_key"]
    rotated_keys = tomllib.loads(rotate_cluster_keys(cluster, Operator(cluster)).stdout)
    epoch = read_epoch(etcd_address, first_key)
    for origin in origins:
        cluster.kill_member(origin)
    for origin in origins:
        cluster.restart_member(origin)
    wait_until(lambda: read_epoch(etcd_address, first_key) > epoch, "an election")
    assert read_epoch(etcd_address, rotated_keys["origin_public_key"]) is None
