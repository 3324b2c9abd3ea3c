"""Traffic stays inside the viewer's site and ISP."""

import json
import re
import urllib.request
from collections import Counter
from statistics import mean, median

import pytest
from browser import BROWSER_CLASSES
from cluster import wait_for_log, wait_for_playback
from processes import REPOSITORY, run_fogrelay, wait_until
from stream_checks import assert_flawless_playback
from test_bench import run_bench
from test_home_networks import get_metrics
from viewer_tokens import read_token_key, sign_token
from web_viewer import WebViewer

PREFIXES = """\ufeffPrefix;Site ID;ISP\r
127.1.0.0/16;0;"North ""N"" Cable"\r
127.2.0.0/16;1;Télé Sud\r
127.9.0.0/16;{player_site_id};Télé Sud\r
"""
SCENARIO = """
name = "locality"
duration_s = 18
stream.bitrate_kbps = 4000
[edges]
{edges}
[[fog]]
count = {fog_count}
uplink_mbps = [4, 4]
[[players]]
count = {player_count}
join_start_s = 1
join_duration_s = 5
"""
POWER_CUT = '[[events]]\nat_s = 10\nkind = "power_cut"\nfraction = 0.1\nspread_s = 2\n'
SCHEDULER_KILL = '[[events]]\nat_s = {}\nkind = "kill"\nrole = "scheduler"\nfraction = {}\n'


def read_byte_counts(schedulers):
    """Returns scheduler_fog_bytes_total by fog_isp, player_isp and crosses_sites."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    pattern = r'fog_isp="(.*)",player_isp="(.*)",crosses_sites="(.*)"} (.*)'
    byte_counts = Counter()
    for scheduler in schedulers:
        with opener.open(f"http://{scheduler.admin}/metrics", timeout=5) as response:
            for *labels, value in re.findall(pattern, response.read().decode()):
                byte_counts[tuple(labels)] += float(value)
    return +byte_counts


def run_scenario(directory, *options, suffix="", bitrate_scale=0.1, **fields):
    path = directory / "locality.toml"
    path.write_text(SCENARIO.format(**fields) + suffix)
    exit_code, report = run_bench(
        directory, path, "--mode", "sim", "--bitrate-scale", bitrate_scale, "--threads", 1, *options
    )
    assert exit_code == 0, report["violation_details"]
    return report


def restart_with_prefix_file(cluster, scheduler):
    config_path = cluster.directory / f"{scheduler.name}.toml"
    config_path.write_text('prefix_file = "prefixes.csv"\n' + config_path.read_text())
    cluster.kill_member(scheduler)
    process = cluster.restart_member(scheduler)
    wait_for_log(process, "] ready")
    return process


@pytest.mark.slow
def test_prefix_table_overrides_claims_and_a_reload_moves_a_viewer(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 2, "--fog-count", 0)
    for member in cluster.get_members("player"):
        cluster.kill_member(member)
    prefix_path = cluster.directory / "prefixes.csv"
    prefix_path.write_text(PREFIXES.format(player_site_id=1))
    schedulers = cluster.get_members("scheduler")
    for scheduler in schedulers:
        process = restart_with_prefix_file(cluster, scheduler)

    def read_metric(name):
        return [scheduler.get_metrics()[name] for scheduler in schedulers]

    nodes = []
    for site_id in (0, 1):
        nodes += cluster.start_fog_nodes(4, bind=f"127.{site_id + 1}.0.1:0", site_id=1 - site_id)
    wait_until(lambda: read_metric("scheduler_fog_nodes") == [4, 4], "four fog nodes per site")
    wait_until(lambda: all(node.get_metric("fog_stripes") == 6 for node in nodes), "their stripes")
    player = cluster.start_player(bind="127.9.0.1:0", site_id=0)
    wait_until(lambda: read_metric("scheduler_slots_needed") == [0, 20], "stripes of site 1", 60)
    local_route = ("Télé Sud", "Télé Sud", "false")
    wait_until(lambda: read_byte_counts(schedulers)[local_route] > 1e6, "reported bytes")

    prefix_path.write_text(PREFIXES.format(player_site_id="north"))
    wait_for_log(process, 'prefixes.csv: line 4: site_id "north" is invalid')
    wait_until(lambda: read_metric("scheduler_prefix_file_invalid") == [1, 1], "two errors")
    assert read_metric("scheduler_prefixes") == [3, 3]

    prefix_path.write_text(PREFIXES.format(player_site_id=0))
    wait_until(lambda: read_metric("scheduler_slots_needed") == [20, 0], "stripes of site 0", 60)
    new_route = (r"North \"N\" Cable", "Télé Sud", "false")
    wait_until(lambda: new_route in read_byte_counts(schedulers), "bytes between the ISPs")
    assert read_metric("scheduler_prefix_file_invalid") == [0, 0]
    wait_for_playback([player], 1)
    assert_flawless_playback(player, stream_path)


@pytest.mark.real_time
@pytest.mark.parametrize("browser_name", BROWSER_CLASSES)
def test_page_connects_only_to_the_scheduler_of_its_site(internet, start_servers, browser_name):
    site_count, join_count = 3, 6
    cluster = start_servers("--site-count", site_count)
    for member in cluster.get_members("player"):
        cluster.kill_member(member)
    schedulers = cluster.get_members("scheduler")

    def write_table(site_id, prefix_count):
        """The further prefixes show in scheduler_prefixes which table a scheduler has."""
        rows = [f"10.{index}.0.0/16,0" for index in range(prefix_count - 1)]
        text = "\n".join(["prefix,site_id", f"0.0.0.0/0,{site_id}", *rows, ""])
        (cluster.directory / "prefixes.csv").write_text(text)

    def read_metric(name):
        return [get_metrics(internet, scheduler)[name] for scheduler in schedulers]

    def count_foreign_handshakes(viewer, site_id, prefix_count):
        write_table(site_id, prefix_count)
        wait_until(lambda: set(read_metric("scheduler_prefixes")) == {prefix_count}, "the table")
        before = read_metric("webrtc_handshakes_total")
        assignment_count = read_metric("scheduler_assignments_total")[site_id]
        viewer.open_player_page(f"{cluster.description['web_player_url']}#token={token}")
        wait_until(
            lambda: read_metric("scheduler_assignments_total")[site_id] > assignment_count,
            f"an assignment of site {site_id}",
            45,
        )
        viewer.get("about:blank")
        after = read_metric("webrtc_handshakes_total")
        return sum(after) - sum(before) - (after[site_id] - before[site_id])

    write_table(0, 1)
    for scheduler in schedulers:
        restart_with_prefix_file(cluster, scheduler)
    token = sign_token(read_token_key(cluster))
    with WebViewer(internet.add_home(), browser_name) as viewer:
        counts = [
            count_foreign_handshakes(viewer, index % site_count, index + 1)
            for index in range(join_count)
        ]
    assert sum(read_metric("webrtc_site_queries_total")) >= join_count
    # The token's first scheduler is foreign in four joins. A page that stalls for a second, as at
    # the browser's start, probes over a connection too.
    assert sum(count > 0 for count in counts) <= 2, counts


def test_locate_prints_locations_or_the_invalid_line(tmp_path):
    path = REPOSITORY / "tests" / "fuzz" / "corpus" / "prefix_csv" / "prefixes.csv"
    result = run_fogrelay("locate", "--prefix-file", path, "192.0.2.1", "203.0.113.1")
    assert result.stdout.splitlines() == [
        "prefixes: 5, sites: 3, ISPs: 3",
        "192.0.2.1: site 0, failure domain 12, ISP North Cable",
        "203.0.113.1: site unknown, failure domain unknown, ISP Mobile One",
    ]
    (tmp_path / "prefixes.csv").write_text("prefix,site_id\n192.0.2.1/24,0\n")
    result = run_fogrelay("locate", "--prefix-file", tmp_path / "prefixes.csv", check=False)
    assert result.returncode == 1 and 'line 2: prefix "192.0.2.1/24"' in result.stderr


def test_local_viewers_play_through_a_blackout_without_schedulers(tmp_path):
    edges = "site_count = 12\ntotal_mbps = 480\nisp_shares = [0.5, 0.5]"
    events = SCHEDULER_KILL.format(9, 1) + POWER_CUT
    report = run_scenario(tmp_path, edges=edges, suffix=events, fog_count=600, player_count=200)
    assert report["players"]["carried"] == 200 and report["skip_free_fraction"] == 1
    assert report["fog_cross_site_fraction"] < 0.05 and report["cross_isp_fraction"] < 0.1


def test_homes_outside_the_table_find_their_site_by_round_trip_time(tmp_path):
    edges = "site_count = 12\ntotal_mbps = 480\nunknown_location_fraction = 1"
    reports = [
        run_scenario(tmp_path, "--seed", seed, edges=edges, fog_count=480, player_count=200)
        for seed in range(1, 11)
    ]
    assert [report["players"]["carried"] for report in reports] == [200] * 10
    assert mean(report["fog_cross_site_fraction"] for report in reports) < 0.05


@pytest.mark.parametrize("unknown_fraction", [0, 1])
def test_browsers_find_their_site(tmp_path, unknown_fraction):
    edges = f"site_count = 4\ntotal_mbps = 240\nunknown_location_fraction = {unknown_fraction}"
    suffix = 'client = "browser"'
    report = run_scenario(
        tmp_path, edges=edges, suffix=suffix, bitrate_scale=1, fog_count=160, player_count=30
    )
    assert report["players"]["carried"] == 30 and report["fog_cross_site_fraction"] < 0.2


def test_further_schedulers_of_a_large_site_share_its_homes(tmp_path):
    edges = "site_count = 3\nsite_skew = 2\nfog_site_skew = -2\ntotal_mbps = 480\n"
    edges += "scheduler_core_count = 4\nmax_scheduler_core_count = 1"
    path = tmp_path / "metrics.jsonl"
    report = run_scenario(tmp_path, "--metrics", path, edges=edges, fog_count=480, player_count=200)
    assert report["players"]["carried"] == 200 and report["fog_cross_site_fraction"] < 0.1
    # Site 0 has 73% of the homes, and the entries 0, 3 and 4.
    last_rows = {row["source"]: row for row in map(json.loads, path.read_text().splitlines())}
    counts = [last_rows[f"scheduler-{index}"]["scheduler_tickets_total"] for index in range(5)]
    assert all(0.15 < counts[index] / sum(counts) < 0.35 for index in (0, 3, 4)), counts


def test_homes_of_dead_schedulers_stay_local(tmp_path):
    edges = "site_count = 12\ntotal_mbps = 480"
    events = SCHEDULER_KILL.format(0, 0.15)
    report = run_scenario(tmp_path, edges=edges, suffix=events, fog_count=480, player_count=200)
    assert report["players"]["carried"] == 200 and report["fog_cross_site_fraction"] < 0.06


def measure_needed_slot_share(directory, *options):
    edges = "site_count = 16\ntotal_mbps = 480\nsite_skew = 2\nfog_site_skew = 1"
    metrics_path = directory / "metrics.jsonl"
    options = ["--metrics", metrics_path, *options]
    run_scenario(directory, *options, edges=edges, fog_count=160, player_count=200)
    rows = map(json.loads, metrics_path.read_text().splitlines())
    totals = [row for row in rows if row["source"] == "scheduler"][-1]
    return totals["scheduler_slots_needed"] / totals["scheduler_slots"]


@pytest.fixture(scope="module", name="slot_shares")
def measure_slot_shares_of_ten_seeds(tmp_path_factory):
    directory = tmp_path_factory.mktemp("lending")
    return [measure_needed_slot_share(directory, "--seed", seed) for seed in range(1, 11)]


@pytest.mark.xdist_group("lending")
def test_pools_lend_all_slots_where_the_viewers_are_at_other_sites(slot_shares):
    assert median(slot_shares) > 0.995 and min(slot_shares) > 0.95, slot_shares


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
@pytest.mark.xdist_group("lending")
def test_pools_lend_all_slots_on_every_seed(slot_shares):
    assert min(slot_shares) > 0.995, slot_shares
