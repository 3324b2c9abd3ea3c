#!/usr/bin/python3
"""Measures each role beside its peers and writes bench.json. docs/results.md has the method."""

import argparse
import functools
import json
import os
import resource
import statistics
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import peers
from veth_pair import LOOPBACK, Topology, count_backlog_overflows, create_veth_pair, wrap_command

Figures = dict[str, float]
Case = Callable[[], Figures]

SMOKE_SCENARIO_PATH = Path(__file__).resolve().parents[1] / "scenarios" / "smoke.toml"
FULL_SIZE_CORE_COUNT = 24
TINY_SCALE = 0.005
MAX_BURST_MS = 10
# Per player and second: from 60,000 to 800,000 requests a second for a full site.
REPAIR_RATES = "1.5,3,4.5,7,10,12.5,14,15.5,17.5,20"
SENDER_ONLY_CASE_NAMES = ("edge", "nginx_tls", "nginx_tls_wrk")
MIN_DELIVERED_FRACTION = 0.97  # A 5 s window cuts up to two of its 90 chunks.


class Runner:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.build_directory.resolve() / "benchmark-files"
        self.core_count = len(os.sched_getaffinity(0))
        self.scale = min(
            TINY_SCALE if arguments.tiny else 1.0, self.core_count / FULL_SIZE_CORE_COUNT
        )
        self.topology: Topology = LOOPBACK

    def scale_count(self, count: int) -> int:
        return max(1, round(count * self.scale))

    def run_load(self, benchmark: str, **options: object) -> Figures:
        command = [str(self.directory.parent / "bin/fogrelay-load"), benchmark]
        options = {"seconds": self.arguments.seconds, "work_directory": self.directory} | options
        if self.topology.client_namespace:
            options["server_ip"] = self.topology.server_ip
            options["client_namespace"] = self.topology.client_namespace.get_path()
        if self.arguments.program_directory:
            options["program_directory"] = self.arguments.program_directory
        for name, value in options.items():
            command += ["--" + name.replace("_", "-"), str(value)]
        for setting in self.arguments.set:
            command += ["--set", *setting.split("=", 1)]
        command = wrap_command(self.topology.server_namespace, command)
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(result.stderr.strip())
        figures: Figures = json.loads(result.stdout)
        if figures.get("corrupt_count", 0) > 0:
            raise RuntimeError(f"wrong data was delivered: {figures}")
        return figures

    def run_sender_only(self, case: Case, receive_core_count: int) -> Figures:
        """Runs `case` across a veth pair, where its server does not do its clients' kernel work."""
        core_count = self.scale_count(receive_core_count)
        polls_receive_queues = not (self.arguments.no_receive_polling or self.arguments.tiny)
        with create_veth_pair(core_count, polls_receive_queues) as self.topology:
            try:
                server, client = self.topology.server_namespace, self.topology.client_namespace
                assert server and client
                previous_count = count_backlog_overflows()
                # The last two are losses of the benchmark, and not of the server.
                return case() | {
                    "server_socket_overflow_count": server.count_socket_overflows(),
                    "client_socket_overflow_count": client.count_socket_overflows(),
                    "client_backlog_overflow_count": count_backlog_overflows() - previous_count,
                }
            finally:
                self.topology = LOOPBACK

    def run_edge_browsers(self, thread_count: int) -> Figures:
        return self.run_load(
            "edge",
            webrtc=True,
            client_count=self.scale_count(1000),
            server_thread_count=self.scale_count(thread_count),
            client_thread_count=self.scale_count(8),
        )

    def run_edge(self, thread_count: int, has_receive_offload: bool) -> Figures:
        return self.run_load(
            "edge",
            client_count=self.scale_count(4000),
            server_thread_count=self.scale_count(thread_count),
            client_thread_count=self.scale_count(8),
            receive_offload=has_receive_offload,
        )

    def run_smallest_edge(self) -> Figures:
        """Uses one thread, unless one core of this machine cannot carry the load."""
        figures = self.run_edge(1, has_receive_offload=True)
        if figures["delivered_fraction"] >= MIN_DELIVERED_FRACTION:
            return figures | {"thread_count": 1}
        return self.run_edge(3, has_receive_offload=True) | {"thread_count": self.scale_count(3)}

    def run_rate_cap(self) -> Figures:
        figures = self.run_load(
            "rate_cap",
            client_count=self.scale_count(1000),
            server_thread_count=self.scale_count(4),
            client_thread_count=self.scale_count(8),
        )
        if figures["peak_burst_ms"] > MAX_BURST_MS and not self.arguments.tiny:
            raise RuntimeError(f"the edge exceeded its cap by over {MAX_BURST_MS} ms: {figures}")
        return figures

    def run_site(
        self,
        fog_count: int,
        thread_count: int,
        browser_percent: int = 0,
        benchmark: str = "site",
        client_thread_count: int = 10,
        **options: object,
    ) -> Figures:
        return self.run_load(
            benchmark,
            webrtc=browser_percent > 0,
            browser_percent=browser_percent,
            fog_count=self.scale_count(fog_count),
            server_thread_count=self.scale_count(thread_count),
            client_thread_count=self.scale_count(client_thread_count),
            **options,
        )

    def run_match_day(self, benchmark: str, thread_count: int, **options: object) -> Figures:
        return self.run_site(4000, thread_count, 70, benchmark, 14, match_day=True, **options)

    def run_request_steps(self, thread_count: int) -> Figures:
        return self.run_match_day(
            "requests",
            thread_count,
            repair_rates="1.5,18" if self.arguments.tiny else REPAIR_RATES,
            seconds=min(3, self.arguments.seconds),
        )

    def run_kickoff(self, join_rate: int) -> Figures:
        return self.run_load(
            "kickoff",
            webrtc=True,
            join_rate=self.scale_count(join_rate),
            client_count=self.scale_count(1000),
            server_thread_count=self.scale_count(6),
            client_thread_count=self.scale_count(16),
        )

    def run_scheduler(self, fog_count: int, join_rate: int) -> Figures:
        if self.arguments.tiny:
            join_rate = self.scale_count(join_rate)
        return self.run_load(
            "scheduler", fog_count=max(40, self.scale_count(fog_count)), join_rate=join_rate
        )

    def run_large_site(self) -> Figures:
        tiny = self.arguments.tiny
        return self.run_load(
            "large_site",
            client_count=40 if tiny else self.scale_count(400_000),
            seconds=self.arguments.seconds if tiny else 90,
            server_pair_count=max(2, self.scale_count(10)),
            client_thread_count=self.scale_count(8),
        )

    def run_origin(self, stream_mbps: int) -> Figures:
        return self.run_load(
            "origin",
            client_count=self.scale_count(300),
            stream_mbps=stream_mbps,
            client_thread_count=self.scale_count(20),
        )

    def run_sockets_mode(self) -> Figures:
        """`fogrelay bench` fails if its harness runs over 10 ms late at p99."""
        report_path = self.directory / "smoke.json"
        report_path.unlink(missing_ok=True)
        scale = 0.2 if self.arguments.tiny else 1 if self.core_count >= 4 else 0.5
        command = [str(self.directory.parent / "bin/fogrelay"), "bench", str(SMOKE_SCENARIO_PATH)]
        command += ["--mode", "sockets", "--scale", str(scale), "--report", str(report_path)]
        result = subprocess.run([*command, "--quiet"], capture_output=True, text=True, check=False)
        if result.returncode != 0 and not (self.arguments.tiny and report_path.exists()):
            raise RuntimeError((result.stdout + result.stderr).strip())
        harness = json.loads(report_path.read_text())["harness"]
        return {"lateness_p99_ms": harness["lateness_p99_ms"]}

    def run_http(self, uses_tls: bool, uses_wrk: bool) -> Figures:
        count = self.scale_count(4000)
        with peers.start_nginx(
            self.directory, peers.HTTP_CONFIG, self.topology, tls_flag="ssl" * uses_tls
        ) as peer:
            if uses_wrk:
                scheme = "https" if uses_tls else "http"
                return peers.measure_with_wrk(peer, scheme, count, self.arguments.seconds)
            return self.run_load(
                "http",
                port=peer.port,
                pid=peer.worker_pid,
                tls=uses_tls,
                client_count=count,
                client_thread_count=self.scale_count(8),
            )

    def run_rtmp(self, chunk_size: int, client_count: int, thread_count: int) -> Figures:
        with peers.start_nginx(self.directory, peers.RTMP_CONFIG, chunk_size=chunk_size) as peer:
            return self.run_load(
                "rtmp",
                port=peer.port,
                pid=peer.worker_pid,
                client_count=client_count,
                client_thread_count=self.scale_count(thread_count),
            )

    def list_cases(self) -> dict[str, Case]:
        cases: dict[str, Case] = {
            "edge": self.run_smallest_edge,
            "nginx_tls": lambda: self.run_http(uses_tls=True, uses_wrk=False),
            "nginx_tls_wrk": lambda: self.run_http(uses_tls=True, uses_wrk=True),
            "edge_without_gro": lambda: self.run_edge(8, has_receive_offload=False),
            "edge_rate_cap": self.run_rate_cap,
            "nginx_http": lambda: self.run_http(uses_tls=False, uses_wrk=False),
            "nginx_http_wrk": lambda: self.run_http(uses_tls=False, uses_wrk=True),
            "nginx_rtmp_tuned": lambda: self.run_rtmp(60_000, self.scale_count(1000), 8),
            "edge_browsers": lambda: self.run_edge_browsers(3),
            "handshake": lambda: self.run_load(
                "handshake",
                join_rate=self.scale_count(3000),
                client_thread_count=self.scale_count(8),
            ),
            "kickoff": lambda: self.run_kickoff(1500),
            "kickoff_tripled": lambda: self.run_kickoff(4500),
            "site": lambda: self.run_site(4000, 8),
            "site_eighth": lambda: self.run_site(500, 1),
            "fog": lambda: self.run_load("fog", client_count=175),
            "fog_browsers": lambda: self.run_load("fog", client_count=175, webrtc=True),
            "fog_floor": lambda: self.run_load("send_floor", client_count=175),
            "nginx_rtmp": lambda: self.run_rtmp(4096, 9, 1),
            "player": lambda: self.run_load("player", fog_count=24),
            "scheduler": lambda: self.run_scheduler(4000, 5100),
            "scheduler_tenth": lambda: self.run_scheduler(400, 5100),
            "scheduler_overload": lambda: self.run_scheduler(4000, 20_000),
            "large_site": self.run_large_site,
            "origin": lambda: self.run_origin(4),
            "origin_40_mbps": lambda: self.run_origin(40),
            "sockets_mode": self.run_sockets_mode,
        }
        sender_only_cases = {name: cases[name] for name in SENDER_ONLY_CASE_NAMES} | {
            "edge_browsers": lambda: self.run_edge_browsers(1),
            "site": lambda: self.run_site(4000, 4),
            "site_8_cores": lambda: self.run_site(4000, 8),
            "site_browsers": lambda: self.run_site(4000, 5, browser_percent=70),
            "site_32_gbps": lambda: self.run_site(8000, 8),
            "site_half_cpu": lambda: self.run_site(4000, 4, benchmark="half_cpu"),
            "site_8_cores_half_cpu": lambda: self.run_site(4000, 8, benchmark="half_cpu"),
            "site_match_day": lambda: self.run_match_day("site", 6),
            "site_match_day_half_cpu": lambda: self.run_match_day("half_cpu", 6),
            "site_requests": lambda: self.run_request_steps(12),
            "site_requests_6_cores": lambda: self.run_request_steps(6),
        }
        for name, case in sender_only_cases.items():
            receive_core_count = 4 if name.startswith("site") else 1
            cases[name + "_sender_only"] = functools.partial(
                self.run_sender_only, case, receive_core_count
            )
        return cases


def compute_headlines(runs: dict[str, list[Figures]]) -> dict[str, float | None]:
    """Uses each case's median. A headline is None if one of its cases has no result."""

    def get_median(case: str, key: str) -> float:
        return statistics.median(run[key] for run in runs[case])

    def get_capacity(case: str) -> float:
        return get_median(case, "viewers_per_core")

    def compare_with_nginx(case: str, peer: str, suffix: str = "") -> float:
        peer_capacity = max(get_capacity(peer + client + suffix) for client in ("", "_wrk"))
        return get_capacity(case + suffix) / peer_capacity

    formulas: dict[str, Callable[[], float]] = {
        "edge_ratio_to_nginx_tls": lambda: compare_with_nginx("edge", "nginx_tls"),
        "edge_ratio_to_nginx_tls_sender_only": lambda: compare_with_nginx(
            "edge", "nginx_tls", "_sender_only"
        ),
        "edge_browsers_ratio_to_nginx_tls_sender_only": lambda: compare_with_nginx(
            "edge_browsers", "nginx_tls", "_sender_only"
        ),
        "edge_ratio_to_nginx_tls_without_gro": lambda: compare_with_nginx(
            "edge_without_gro", "nginx_tls"
        ),
        "edge_ratio_to_nginx_http": lambda: compare_with_nginx("edge", "nginx_http"),
        "edge_ratio_to_nginx_rtmp": lambda: get_capacity("edge") / get_capacity("nginx_rtmp_tuned"),
        "edge_viewers_per_core": lambda: get_capacity("edge"),
        "edge_browsers_viewers_per_core": lambda: get_capacity("edge_browsers"),
        "browser_handshakes_per_core_s": lambda: get_median("handshake", "answers_per_core_s"),
        "site_kickoff_answer_p99_ms": lambda: get_median("kickoff", "answer_p99_ms"),
        "kickoff_tripled_answers_per_s": lambda: get_median("kickoff_tripled", "answers_per_s"),
        "site_core_count": lambda: get_median("site_sender_only", "cores"),
        "site_browsers_core_count": lambda: get_median("site_browsers_sender_only", "cores"),
        "site_32_gbps_core_count": lambda: get_median("site_32_gbps_sender_only", "cores"),
        "match_day_site_core_count": lambda: get_median("site_match_day_sender_only", "cores"),
        "match_day_feed_delay_p99_ms": lambda: get_median(
            "site_match_day_sender_only", "feed_delay_p99_ms"
        ),
        "match_day_answered_repair_fraction": lambda: get_median(
            "site_match_day_sender_only", "answered_repair_fraction"
        ),
        "edge_requests_per_s": lambda: get_median(
            "site_requests_sender_only", "answered_repairs_per_s"
        ),
        "site_half_cpu_delivered_fraction": lambda: get_median(
            "site_match_day_half_cpu_sender_only", "shortage_delivered_fraction"
        ),
        "site_without_repairs_half_cpu_delivered_fraction": lambda: get_median(
            "site_half_cpu_sender_only", "shortage_delivered_fraction"
        ),
        "site_8_cores_half_cpu_delivered_fraction": lambda: get_median(
            "site_8_cores_half_cpu_sender_only", "shortage_delivered_fraction"
        ),
        "site_resident_mib": lambda: get_median("site_sender_only", "resident_mib"),
        "site_gbps": lambda: get_median("site", "wire_gbps"),
        "site_loopback_core_count": lambda: get_median("site", "cores"),
        "site_thread_efficiency": lambda: get_capacity("site") / get_capacity("site_eighth"),
        "site_added_feed_delay_p99_ms": lambda: (
            get_median("site", "feed_delay_storm_p99_ms")
            - get_median("site", "feed_delay_before_p99_ms")
        ),
        "fog_cpu_ratio_to_nginx_rtmp": lambda: (
            get_median("fog", "cores") / get_median("nginx_rtmp", "cores")
        ),
        "fog_cpu_ratio_to_floor": lambda: (
            get_median("fog", "cores") / get_median("fog_floor", "cores")
        ),
        "fog_resident_mib": lambda: get_median("fog", "resident_mib"),
        "fog_browsers_cpu_ratio_to_native": lambda: (
            get_median("fog_browsers", "cores") / get_median("fog", "cores")
        ),
        "fog_browsers_resident_mib": lambda: get_median("fog_browsers", "resident_mib"),
        "player_cores": lambda: get_median("player", "cores"),
        "player_resident_mib": lambda: get_median("player", "resident_mib"),
        "large_site_joined_fraction": lambda: get_median("large_site", "joined_fraction"),
        "large_site_answer_p99_ms": lambda: max(
            get_median("large_site", f"{name}_p99_ms")
            for name in ("admission", "assignment", "renewal")
        ),
        "scheduler_joins_per_s": lambda: get_median("scheduler", "joins_per_s"),
        "scheduler_join_p99_ms": lambda: get_median("scheduler", "join_p99_ms"),
        "scheduler_join_cost_ratio_at_10x_pool": lambda: (
            get_median("scheduler", "join_cost_us") / get_median("scheduler_tenth", "join_cost_us")
        ),
        "scheduler_overload_answered_heartbeats": lambda: get_median(
            "scheduler_overload", "answered_heartbeat_fraction"
        ),
        "origin_delay_p99_ms": lambda: get_median("origin", "delay_p99_ms"),
        "origin_40_mbps_delay_p99_ms": lambda: get_median("origin_40_mbps", "delay_p99_ms"),
        "origin_40_mbps_unqueued_delay_p99_ms": lambda: get_median(
            "origin_40_mbps", "unqueued_delay_p99_ms"
        ),
    }
    headlines: dict[str, float | None] = {}
    for name, formula in formulas.items():
        try:
            headlines[name] = formula()
        except (KeyError, TypeError):  # TypeError: an infinite delay is null.
            headlines[name] = None
    return headlines


def parse_arguments(arguments: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help="default: all")
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--program-directory", help="measure the programs of another build")
    parser.add_argument("--repeat-count", type=int, default=1, help="rounds over all cases")
    parser.add_argument("--seconds", type=int, default=5, help="measured time of each case")
    parser.add_argument(
        "--no-receive-polling",
        action="store_true",
        help="the sender_only cases also pay for interrupting the receiving cores",
    )
    parser.add_argument(
        "--tiny", action="store_true", help="test the cases with a tiny load, and judge no timing"
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser.parse_args(arguments)


def main() -> int:
    arguments = parse_arguments()
    runner = Runner(arguments)
    cases = runner.list_cases()
    if unknown_names := set(arguments.cases) - set(cases):
        sys.exit(f"unknown cases {sorted(unknown_names)}; expected some of {list(cases)}")
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    peers.prepare_files(runner.directory)
    if runner.scale < 1:
        print(f"{runner.core_count} cores: the loads are scaled by {runner.scale:.2f}")

    runs: dict[str, list[Figures]] = {}
    errors: list[str] = []
    for name in (arguments.cases or list(cases)) * arguments.repeat_count:
        try:
            figures = cases[name]()
        except RuntimeError as error:
            errors.append(f"{name}: {error}")
            print(f"FAILED {errors[-1]}", flush=True)
            continue
        runs.setdefault(name, []).append(figures)
        values = (f"{key} {value:.4g}" for key, value in figures.items() if value is not None)
        is_overloaded = figures.get("delivered_fraction", 1) < MIN_DELIVERED_FRACTION
        print(f"{name}{' (OVERLOADED)' * is_overloaded}: {', '.join(values)}", flush=True)

    headlines = compute_headlines(runs)
    report = headlines | {"scale": runner.scale, "errors": errors, "runs": runs}
    (arguments.build_directory / "bench.json").write_text(json.dumps(report, indent=2) + "\n")
    for name, value in headlines.items():
        if value is not None:
            print(f"{name:42} {value:.4g}")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
