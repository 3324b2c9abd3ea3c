"""`fogrelay bench`: both modes, the distributed form, and seeded random fault scenarios."""

import itertools
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path
from statistics import median

import pytest
from host_stalls import measure_excused_duration_s
from namespaces import Namespace, can_create_namespaces
from operator_commands import find_free_port
from processes import (
    FOGRELAY,
    REPOSITORY,
    is_running,
    run_command,
    run_fogrelay,
    wait_until,
)
from strict_limits import check_strict_limit

SMOKE = REPOSITORY / "scenarios" / "smoke.toml"
RANDOM_TOOL = REPOSITORY / "tools" / "random_scenarios.py"
IN_BOTH_MODES = pytest.mark.parametrize(
    "mode", ["sim", pytest.param("sockets", marks=pytest.mark.real_time)]
)
LATENESS_PATTERN = r"the harness ran ([\d.]+) ms late at p99; the limit is ([\d.]+) ms"
SMALL_SCENARIO = """
name = "small"
duration_s = {duration_s}
[stream]
bitrate_kbps = 1000
{stream_keys}
[origins]
count = {origin_count}
[edges]
site_count = 2
total_mbps = 60
[[fog]]
count = 24
uplink_mbps = [2, 2]
[[players]]
count = 20
join_start_s = 0
join_duration_s = 1
"""


def write_scenario(directory, event="", duration_s=8, origin_count=1, stream_keys=""):
    path = directory / "scenario.toml"
    text = SMALL_SCENARIO.format(
        duration_s=duration_s, origin_count=origin_count, stream_keys=stream_keys
    )
    path.write_text(text + (f"[[events]]\n{event}" if event else ""))
    return path


def run_bench(directory, scenario, *options):
    """Returns the exit code and the report."""
    report_path = directory / "report.json"
    command = [FOGRELAY, "bench", scenario, "--report", report_path, *options]
    result = run_command(*command, check=False, timeout_s=900)
    print(result.stdout, result.stderr)
    return result.returncode, json.loads(report_path.read_text())


def assert_valid_except_for_lateness(report):
    if report["valid"]:
        return
    match = re.fullmatch(LATENESS_PATTERN, report["invalid_reason"])
    assert match, report["invalid_reason"]
    check_strict_limit(False, match[0], excess_s=(float(match[1]) - float(match[2])) / 1000)


def assert_promises_kept(exit_code, report):
    """A late harness excuses no violation."""
    assert report["violation_details"] == []
    assert_valid_except_for_lateness(report)
    assert exit_code == (0 if report["valid"] else 1)


def find_child(process, name):
    children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
    return next(
        (int(pid) for pid in children if Path(f"/proc/{pid}/comm").read_text().strip() == name),
        None,
    )


@IN_BOTH_MODES
def test_smoke_scenario_carries_everyone(tmp_path, mode):
    core_count = len(os.sched_getaffinity(0))
    scale = 0.5 if mode == "sockets" and core_count < 4 else 1
    # By default one thread runs all 200 players, and needs most of an otherwise idle core.
    options = ["--mode", mode, "--scale", scale, "--threads", min(6, core_count)]
    exit_code, report = run_bench(tmp_path, SMOKE, *options)
    assert_promises_kept(exit_code, report)
    assert report["mode"] == mode
    assert report["players"]["carried"] == 200 * scale
    assert report["fog_quality"]["banned"] == {"corrupt": 2 * scale, "lossy": 0, "other": 0}
    assert (tmp_path / "report.html").exists()


def run_with_core_count(directory, role, core_count, seed=1):
    """Returns the exit code, the report, and the first server's busy time in the last 5 s."""
    path = write_scenario(directory)
    path.write_text(
        path.read_text().replace("[edges]", f"[edges]\n{role}_core_count = {core_count}")
    )
    metrics_path = directory / "metrics.jsonl"
    options = ["--mode", "sim", "--metrics", metrics_path, "--seed", seed]
    exit_code, report = run_bench(directory, path, *options)
    rows = [json.loads(line) for line in metrics_path.read_text().splitlines()]
    server_rows = [row for row in rows if row["source"] == f"{role}-0"]
    busy_seconds = max(
        server_rows[-1][name] - server_rows[-6][name]
        for name in ("role_thread_busy_seconds_total", "all_cores_busy_seconds_total")
    )
    return exit_code, report, busy_seconds


def list_max_utilizations(metrics_path, role, resource):
    """For each second, the busy time of the busiest server of `role`."""
    totals_by_server = {}
    for row in map(json.loads, metrics_path.read_text().splitlines()):
        if row["source"].startswith(f"{role}-"):
            totals = totals_by_server.setdefault(row["source"], [])
            totals.append(row[f"{resource}_busy_seconds_total"])
    utilizations = [
        [end - start for start, end in itertools.pairwise(totals)]
        for totals in totals_by_server.values()
    ]
    return [max(second) for second in zip(*utilizations, strict=True)]


@pytest.mark.parametrize(
    ("role", "core_count", "is_saturated"),
    [
        ("edge", 12, False),
        ("edge", 0.005, True),
        ("scheduler", 4, False),
        ("scheduler", 0.001, True),
    ],
)
def test_a_server_with_too_few_cores_drops_its_input(tmp_path, role, core_count, is_saturated):
    exit_code, report, busy_seconds = run_with_core_count(tmp_path, role, core_count)
    # A scheduler that sheds handshakes is briefly idle after each backlog.
    # The next two tests apply the edge's limit of 4.5 s to twenty seeds.
    assert busy_seconds > 4 if is_saturated else busy_seconds < 1
    assert (f"{role}_packets_socket_overflow" in report["harness"]) == is_saturated
    for resource in ("role_thread", "all_cores"):
        utilizations = [row[role][f"{resource}_utilization"]["max"] for row in report["servers"]]
        expected_utilizations = list_max_utilizations(tmp_path / "metrics.jsonl", role, resource)
        assert sum(utilizations[-5:]) / 5 == pytest.approx(
            sum(expected_utilizations[-5:]) / 5, abs=0.1
        )
    overflow_count = sum(row[role]["socket_overflow"]["sum"] for row in report["servers"])
    assert (overflow_count > 0) == is_saturated
    if not is_saturated:
        assert_promises_kept(exit_code, report)
        assert report["players"]["carried"] == 20
        requests = report["edge"]["requests_per_viewer_s"]
        assert 0.5 < requests["mean"] <= requests["worst_second"]


@pytest.fixture(scope="module", name="edge_busy_seconds")
def measure_saturated_edge_on_twenty_seeds(tmp_path_factory):
    directory = tmp_path_factory.mktemp("saturated-edge")
    return [run_with_core_count(directory, "edge", 0.005, seed)[2] for seed in range(1, 21)]


@pytest.mark.xdist_group("saturated_edge")
def test_an_edge_with_too_few_cores_is_busy_on_the_median_seed(edge_busy_seconds):
    assert median(edge_busy_seconds) > 4.5 and min(edge_busy_seconds) > 4, edge_busy_seconds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
@pytest.mark.xdist_group("saturated_edge")
def test_an_edge_with_too_few_cores_is_busy_on_every_seed(edge_busy_seconds):
    assert min(edge_busy_seconds) > 4.5, edge_busy_seconds


@pytest.mark.real_time
def test_smoke_scenario_is_valid_on_sockets_with_the_default_thread_count(tmp_path):
    scale = 0.5 if len(os.sched_getaffinity(0)) < 4 else 1
    exit_code, report = run_bench(tmp_path, SMOKE, "--mode", "sockets", "--scale", scale)
    assert_valid_except_for_lateness(report)
    if not report["valid"]:
        pytest.xfail(report["invalid_reason"])
    assert_promises_kept(exit_code, report)
    assert report["players"]["carried"] == 200 * scale


@IN_BOTH_MODES
def test_short_faults_delay_playback_without_a_gap(tmp_path, mode):
    events = [
        'at_s = 3\nkind = "encoder_stall"\nduration_s = 0.7',
        'at_s = 9\nkind = "delay_spike"\nrole = "edge"\nfraction = 1\n'
        "delay_ms = 500\nduration_s = 1",
        'at_s = 13\nkind = "player_slow"\nfraction = 1\ndownlink_mbps = 0.3\nduration_s = 0.7',
    ]
    scenario = write_scenario(tmp_path, "\n[[events]]\n".join(events), duration_s=18)
    exit_code, report = run_bench(tmp_path, scenario, "--mode", mode)
    assert_promises_kept(exit_code, report)
    assert report["players"]["carried"] == 20
    excused_duration_s = measure_excused_duration_s() if mode == "sockets" else 0
    assert report["gap_ms"]["max"] <= 1000 * excused_duration_s
    assert report["origin_gap_ms"] <= 1000 * excused_duration_s
    delays_ms = [row["p99_ms"] for row in report["timeline"]]
    for start_s, added_ms in [(3, 60), (9, 400), (13, 400)]:
        assert max(delays_ms[start_s - 1 : start_s + 1]) > delays_ms[7] + added_ms


def test_report_shows_the_phase_and_the_site_that_a_fault_delays(tmp_path):
    events = [
        'at_s = 0\nkind = "delay_spike"\nrole = "origin"\nfraction = 1\ndelay_ms = 200\n',
        'at_s = 6\nkind = "kill"\nrole = "edge"\nfraction = 0.5\nsite = 1\n',
    ]
    _, baseline = run_bench(tmp_path, write_scenario(tmp_path), "--mode", "sim")
    scenario = write_scenario(tmp_path, "[[events]]\n".join(events))
    _, report = run_bench(tmp_path, scenario, "--mode", "sim")

    def get_median_ms(source, phase):
        return source["timing"]["chunk_ms"][phase]["p50"]

    phases = ["input_complete", "left_origin", "reached_edge", "reached_fog_node", "decodable"]
    medians_ms = [get_median_ms(baseline, phase) for phase in [*phases, "released"]]
    assert medians_ms == sorted(medians_ms)
    limits_ms = [get_median_ms(baseline, phase) for phase in ("direct_limit", "path_limit")]
    assert medians_ms[0] < limits_ms[0] < limits_ms[1] <= medians_ms[4]
    added_ms = [get_median_ms(report, phase) - get_median_ms(baseline, phase) for phase in phases]
    assert added_ms == pytest.approx([0, 0, 200, 200, 200], abs=20)
    assert report["timing"]["causes"]["all"]["own"]["first_stripe"] > 0.5
    assert baseline["timing"]["join_ms"]["fed_by_fog"]["count"] == 20

    assert sum(site["offered"] for site in report["sites"]) == 20
    for row, timeline_row in zip(baseline["servers"], baseline["timeline"], strict=True):
        utilization = row["edge"]["uplink_utilization"]
        rate_mbps = 30 * (utilization["median"] + utilization["max"])
        assert rate_mbps == pytest.approx(timeline_row["edge_mbps"], abs=0.01)
    players = report["servers"][7]["edge"]["players_admitted"]
    assert (players["max_site"], players["sum"]) == (0, players["max"])


def test_cpu_limit_bounds_what_edges_send(tmp_path):
    event = 'at_s = 3\nkind = "cpu_limit"\nrole = "edge"\nfraction = 1\nrun_fraction = 0.02\n'
    scenario = write_scenario(tmp_path, event + "duration_s = 5", duration_s=20)
    _, report = run_bench(tmp_path, scenario, "--mode", "sim")
    rates_mbps = [row["edge_mbps"] for row in report["timeline"]]
    limit_mbps = 0.02 * 60
    assert 0.5 * limit_mbps < sum(rates_mbps[3:8]) / 5 < 1.1 * limit_mbps
    assert min(rates_mbps[2], rates_mbps[18]) > 1.5 * limit_mbps
    assert report["bound_viewers"] == 48


def test_cpu_limit_of_the_origin_delays_its_input_and_loses_none(tmp_path):
    event = 'at_s = 4\nkind = "cpu_limit"\nrole = "origin"\nperiod_ms = 1000\n'
    exit_code, report = run_bench(tmp_path, write_scenario(tmp_path, event), "--mode", "sim")
    assert (exit_code, report["origin_gap_ms"]) == (0, 0)
    assert report["timeline"][5]["p99_ms"] > report["timeline"][2]["p99_ms"] + 370


def test_rendition_outage_leaves_a_gap_in_one_track(tmp_path):
    event = 'at_s = 3\nkind = "rendition_outage"\nrendition_index = 1\nduration_s = 2\n'
    scenario = write_scenario(tmp_path, event, stream_keys="lower_renditions_kbps = [300]")
    exit_code, report = run_bench(tmp_path, scenario, "--mode", "sim")
    assert (exit_code, report["carried_by_rendition"]) == (0, [20, 0])
    assert 2000 <= report["origin_gap_ms"] <= 3000


def write_slow_line_scenario(directory):
    event = 'at_s = 0\nkind = "player_slow"\nfraction = 0.25\ndownlink_mbps = 0.7\n'
    ladder = "lower_renditions_kbps = [300]"
    return write_scenario(directory, event, duration_s=12, stream_keys=ladder)


@IN_BOTH_MODES
def test_players_on_slow_lines_move_to_a_lower_rendition(tmp_path, mode):
    exit_code, report = run_bench(tmp_path, write_slow_line_scenario(tmp_path), "--mode", mode)
    assert_promises_kept(exit_code, report)
    assert report["carried_by_rendition"] == [15, 5]


@pytest.mark.parametrize("join_start_s", [0.2, 0.85], ids=["after_keyframe", "before_keyframe"])
def test_slow_lines_miss_no_deadline_at_their_join(tmp_path, join_start_s):
    path = write_slow_line_scenario(tmp_path)
    window = f"join_start_s = {join_start_s}\njoin_duration_s = 0.1"
    path.write_text(path.read_text().replace("join_start_s = 0\njoin_duration_s = 1", window))
    for seed in range(1, 21):
        exit_code, report = run_bench(tmp_path, path, "--mode", "sim", "--seed", seed)
        assert (exit_code, report["carried_by_rendition"]) == (0, [15, 5]), f"seed {seed}"


@pytest.mark.sanitize
def test_simulation_depends_on_the_seed_but_not_on_the_thread_count(tmp_path):
    options = [REPOSITORY / "scenarios" / "real-homes.toml", "--mode", "sim", "--scale", "0.04"]
    options += ["--bitrate-scale", "0.1"]
    _, report = run_bench(tmp_path, *options, "--threads", 1)
    assert report["players"]["admitted"] > 0
    assert run_bench(tmp_path, *options, "--threads", 3)[1] == report
    assert run_bench(tmp_path, *options, "--seed", 2)[1]["timeline"] != report["timeline"]


def test_only_lower_renditions_end_chunks_within_a_quarter_of_the_deadline(tmp_path):
    scenario = write_scenario(tmp_path, duration_s=20, stream_keys="lower_renditions_kbps = [400]")
    options = ["--mode", "sim", "--bitrate-scale", 0.1, "--trace", tmp_path / "trace"]
    run_bench(tmp_path, scenario, *options)

    def get_longest_interval_ms(name):
        rows = (tmp_path / "trace" / name).read_text().splitlines()[1:]
        times_ms = [int(row.split(",")[1]) / 1000 for row in rows]
        return max(later - earlier for earlier, later in itertools.pairwise(times_ms))

    limit_ms = 3000 / 4 + 20  # The next chunk starts with the next frame.
    assert get_longest_interval_ms("chunks-1.csv") <= limit_ms
    assert get_longest_interval_ms("chunks.csv") > limit_ms


def test_broken_promise_exits_with_1_and_writes_report_trace_and_metrics(tmp_path):
    scenario = write_scenario(tmp_path, 'at_s = 3\nkind = "kill"\nrole = "edge"\nfraction = 1\n')
    metrics_path = tmp_path / "metrics.jsonl"
    options = ["--mode", "sim", "--trace", tmp_path / "trace", "--metrics", metrics_path]
    exit_code, report = run_bench(tmp_path, scenario, *options)
    assert exit_code == 1
    assert report["valid"] and report["violations"]["timeliness"] > 0
    assert any(",play," in path.read_text() for path in (tmp_path / "trace").glob("shard-*.csv"))
    rows = [json.loads(line) for line in metrics_path.read_text().splitlines()]
    edge_counts = {row["t_s"]: row["node_count"] for row in rows if row["source"] == "edge"}
    assert edge_counts[2] == 2 and 5 not in edge_counts


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--set", "colour=1"], "colour"),
        (["--scale", "0"], "--scale"),
        (["--hosts", "localhost", "--record-dir", "records"], "IP:PORT"),
    ],
)
def test_invalid_option_is_named(tmp_path, options, message):
    arguments = [SMOKE, "--mode", "sockets", "--report", tmp_path / "report.json", *options]
    result = run_fogrelay("bench", *arguments, check=False)
    assert result.returncode != 0 and message in result.stderr


@pytest.mark.real_time
def test_sockets_mode_fails_over_between_origins_on_real_etcd(tmp_path):
    event = 'at_s = 3\nkind = "kill"\nrole = "origin"\ndisk = "empty"\nduration_s = 1\n'
    scenario = write_scenario(tmp_path, event, duration_s=10, origin_count=3)
    exit_code, report = run_bench(tmp_path, scenario, "--mode", "sockets")
    assert_promises_kept(exit_code, report)
    assert report["players"]["carried"] == 20
    assert report["origin_gap_ms"] < (3000 if measure_excused_duration_s() else 1)


@pytest.mark.parametrize(
    ("name", "signal_number", "reason"),
    [("swarm", signal.SIGSTOP, "late"), ("edge-1", signal.SIGKILL, "edge-1 died")],
)
@pytest.mark.real_time
def test_run_is_invalid_if_the_harness_stalls_or_a_process_dies(
    tmp_path, name, signal_number, reason
):
    report_path = tmp_path / "report.json"
    scenario = write_scenario(tmp_path, duration_s=1)
    arguments = [FOGRELAY, "bench", scenario, "--mode", "sockets", "--report", report_path]
    with subprocess.Popen(arguments) as process:
        swarm_pid = wait_until(lambda: find_child(process, "swarm"), "the swarm starts")
        target_pid = wait_until(lambda: find_child(process, name), f"{name} starts")
        time.sleep(4)
        os.kill(target_pid, signal_number)
        if signal_number == signal.SIGSTOP:
            time.sleep(2)
            os.kill(target_pid, signal.SIGCONT)
    report = json.loads(report_path.read_text())
    assert process.returncode == 1
    assert not report["valid"] and reason in report["invalid_reason"]
    assert not is_running(swarm_pid)


@pytest.mark.real_time
def test_dilated_run_waits_for_a_stalled_swarm_and_matches_the_simulator(tmp_path):
    event = 'at_s = 2\nkind = "fog_corrupt"\nfraction = 0.2\nrate = 0.05\n'
    scenario = write_scenario(tmp_path, event)
    _, expected_report = run_bench(tmp_path, scenario, "--mode", "sim")
    path = tmp_path / "dilated.json"
    arguments = ["--mode", "sockets", "--time-dilation", "2", "--report", path]
    with subprocess.Popen([FOGRELAY, "bench", scenario, *arguments]) as process:
        swarm_pid = wait_until(lambda: find_child(process, "swarm"), "the swarm starts")
        time.sleep(18)
        os.kill(swarm_pid, signal.SIGSTOP)
        time.sleep(3)
        os.kill(swarm_pid, signal.SIGCONT)
    report = json.loads(path.read_text())
    assert process.returncode == 0 and report["valid"]
    assert report["harness"]["real_duration_s"] > 2 * (8 + len(report["timeline"])) + 2.9
    assert report["players"]["carried"] == expected_report["players"]["carried"]
    assert report["delay_ms"]["p50"] == pytest.approx(expected_report["delay_ms"]["p50"], rel=0.25)
    assert report["fog_quality"]["banned"]["corrupt"] > 0
    seconds = report["hosts"]["timeline"]
    assert sum(row["real_s"] for row in seconds) == pytest.approx(
        2 * len(seconds) + sum(row["held_clock_s"] for row in seconds), abs=0.5
    )
    threads = {row["thread"]: row for row in report["hosts"]["totals"][0]["threads"]}
    assert threads["swarm-0"]["held_clock_s"] > 2.9
    assert 0 < threads["swarm-0"]["socket_s"] < threads["swarm-0"]["waiting_s"]


@pytest.mark.real_time
def test_dilation_rises_from_its_start_value_until_the_last_join(tmp_path):
    scenario = write_scenario(tmp_path, duration_s=3)
    options = ["--mode", "sockets", "--time-dilation", "3", "--start-dilation", "1"]
    exit_code, report = run_bench(tmp_path, scenario, *options)
    assert_promises_kept(exit_code, report)
    durations_s = [row["real_s"] - row["held_clock_s"] for row in report["hosts"]["timeline"]]
    assert durations_s == pytest.approx([2, 3, 3], abs=0.4)
    result = run_fogrelay("bench", scenario, *options[:-1], "4", check=False)
    assert "--start-dilation must not exceed" in result.stderr


@pytest.mark.parametrize(
    "routing",
    [[], ["--gateway"], ["--gateway", "--time-dilation", "1.5", "--max-lag-ms", "5"]],
    ids=["direct", "gateway", "dilated"],
)
@pytest.mark.real_time
def test_records_of_two_hosts_merge_into_one_report(tmp_path, routing):
    port = find_free_port(count=8)
    scenario = write_scenario(tmp_path)
    record_directory = tmp_path / "records"
    options = ["--mode", "sockets", "--threads", "1", "--record-dir", record_directory]
    options += ["--hosts", f"127.0.0.1:{port},127.0.0.2:{port}", *routing]
    command = [FOGRELAY, "bench", scenario, *options, "--start-time", str(time.time() + 4)]
    hosts = [subprocess.Popen([*command, "--host-index", str(index)]) for index in range(2)]
    assert [host.wait() for host in hosts] == [0, 0]

    exit_code, report = run_bench(tmp_path, scenario, *options, "--merge")
    assert_promises_kept(exit_code, report)
    assert report["players"]["carried"] == 20
    harness = report["harness"]
    assert (harness["players_sharing_signature_checks"] > 0) == ("--time-dilation" in routing)
    assert 0 < harness["socket_bytes_sent_across_hosts"] < harness["socket_bytes_sent"]
    names = [row["thread"] for row in report["hosts"]["totals"][1]["threads"]]
    assert names == ["edge-1", "scheduler-1", "swarm-0", *(["gateway"] if routing else [])]

    arguments = ["bench", scenario, *options, "--merge", "--report", tmp_path / "other.json"]
    assert "other options" in run_fogrelay(*arguments, "--seed", 2, check=False).stderr
    (record_directory / "shard-6.cbor").unlink()
    exit_code, report = run_bench(tmp_path, scenario, *options, "--merge")
    assert exit_code == 1 and "hosts 1" in report["invalid_reason"]
    _, report = run_bench(tmp_path, scenario, *options, "--merge", "--lost-host", 1)
    assert_valid_except_for_lateness(report)


@pytest.mark.parametrize("routing", [["--gateway"], []], ids=["gateway", "direct"])
def test_dilated_run_on_a_lossy_network_loses_nothing_or_is_invalid(tmp_path, pool, routing):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces needs root")
    namespaces = [Namespace(pool), Namespace(pool)]
    namespaces[0].run_script(f"ip link add eth0 type veth peer eth0 netns {namespaces[1].pid}")
    for index, namespace in enumerate(namespaces):
        namespace.run_script(f"""
            ip address add 192.0.2.{index + 1}/24 dev eth0
            ip link set eth0 up mtu 60000
            nft add table ip loss
            nft 'add chain ip loss input {{ type filter hook input priority 0; }}'
            nft 'add rule ip loss input iifname eth0 numgen random mod 100 < 5 drop' """)
    scenario = write_scenario(tmp_path, duration_s=5)
    options = ["--mode", "sockets", "--threads", "1", "--record-dir", tmp_path / "records"]
    options += ["--hosts", "192.0.2.1:7000,192.0.2.2:7000", "--time-dilation", "1.5", *routing]
    command = [FOGRELAY, "bench", scenario, *options, "--start-time", str(time.time() + 4)]
    hosts = [
        subprocess.Popen([*namespace.prefix, *command, "--host-index", str(index)])
        for index, namespace in enumerate(namespaces)
    ]
    assert [host.wait() for host in hosts] == [0, 0]

    exit_code, report = run_bench(tmp_path, scenario, *options, "--merge")
    harness = report["harness"]
    if routing:
        assert_promises_kept(exit_code, report)
        assert report["players"]["carried"] == 20
        assert harness["socket_packets_sent_across_hosts"] > 1000
        assert harness["socket_packets_received"] == harness["socket_packets_sent"]
    else:
        assert exit_code == 1 and "the real network lost" in report["invalid_reason"]


def test_payloads_off_measures_joins_without_a_stream(tmp_path):
    options = ["--mode", "sim", "--payloads-off"]
    exit_code, report = run_bench(tmp_path, write_scenario(tmp_path), *options)
    assert exit_code == 0 and report["payloads"] == "off"
    figures = report["control_plane"]
    assert figures["joins"] == figures["assignment_ms"]["count"] == 20
    assert 10 < figures["answer_ms"]["p50"] < 200
    assert report["harness"]["probe_fog_grants"] >= 20 * 20


@pytest.mark.parametrize("part_index", range(3))
@pytest.mark.slow
def test_random_fault_scenarios_break_no_rule(part_index):
    paths = sorted((REPOSITORY / "scenarios" / "random").glob("*.toml"))[part_index::3]
    command = [sys.executable, RANDOM_TOOL, "--binary", FOGRELAY, "--jobs", 2, *paths]
    result = run_command(*command, check=False, timeout_s=900)
    assert result.returncode == 0, result.stdout + result.stderr


def test_random_scenarios_report_a_failed_assertion_by_class(tmp_path):
    binary = tmp_path / "aborting"
    binary.write_text("#!/bin/sh\necho 'invariant violated: grants fit' >&2\nexit 134\n")
    binary.chmod(0o755)
    result = run_command(sys.executable, RANDOM_TOOL, "--binary", binary, "--count", 5, check=False)
    assert result.returncode == 1
    assert "4 (transient): assertion grants fit" in result.stdout
    assert "assertion fails 3: 1 2 3" in result.stdout
