"""Each query of the package's Grafana dashboard, on a real Prometheus that scrapes a cluster."""

import json
import math
import re
import urllib.parse
import urllib.request

import pytest
from cluster import wait_for_log, wait_for_playback
from operator_commands import find_free_address
from processes import REPOSITORY, wait_until

pytestmark = pytest.mark.real_time

DASHBOARD = json.loads((REPOSITORY / "packaging" / "grafana" / "fogrelay.json").read_text())
VARIABLES = {"$site": ".*", "$stream": ".*", "$__rate_interval": "4s"}


def query_prometheus(address, expression):
    for name, value in VARIABLES.items():
        expression = expression.replace(name, value)
    url = f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": expression})
    with urllib.request.urlopen(url, timeout=5) as response:
        return json.load(response)["data"]["result"]


def test_every_query_has_a_finite_value_and_its_labels(start_cluster, pool, tmp_path):
    cluster = start_cluster("--site-count", 2, "--fog-count", 6)
    wait_for_playback([cluster.start_player()], 1)
    targets = [
        member.admin for member in cluster.members if member.role in ("origin", "edge", "scheduler")
    ]
    job = {
        "job_name": "fogrelay",
        "scrape_interval": "1s",
        "static_configs": [{"targets": targets}],
    }
    config_path = tmp_path / "prometheus.yml"
    config_path.write_text(json.dumps({"scrape_configs": [job]}))
    address = find_free_address()
    options = [
        f"--config.file={config_path}",
        f"--storage.tsdb.path={tmp_path / 'series'}",
        f"--web.listen-address={address}",
    ]
    wait_for_log(pool.start_process("prometheus", ["prometheus", *options]), "Server is ready")

    def get_values(target):
        results = query_prometheus(address, target["expr"])
        for result in results:
            assert set(re.findall(r"{{(\w+)}}", target["legendFormat"])) <= result["metric"].keys()
        return [float(result["value"][1]) for result in results]

    panels = {panel["title"]: panel["targets"] for panel in DASHBOARD["panels"]}
    for target in (target for targets in panels.values() for target in targets):
        wait_until(
            lambda target=target: any(map(math.isfinite, get_values(target))), target["expr"]
        )
    wait_until(lambda: get_values(panels["Viewers"][0]) == [2], "this player and that of `up`")
    wait_until(lambda: get_values(panels["Fog nodes"][0]) == [6], "the fog nodes")
    for variable in DASHBOARD["templating"]["list"][1:]:
        metric, label = re.fullmatch(r"label_values\((\w+), (\w+)\)", variable["query"]).groups()
        assert label in query_prometheus(address, metric)[0]["metric"]
