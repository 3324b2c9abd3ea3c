#!/usr/bin/python3
"""Checks fogrelay's promises on separate machines, while you inject faults. See docs/bench.md."""

import argparse
import gc
import signal
import socket
import sys
from pathlib import Path

from cluster_driver import is_origin_active
from host_faults import LOCAL_KINDS, inject_fault
from host_layout import ORIGIN_ADMIN_PORT, PLAYER_INDICES_PER_HOST, Layout, read_layout
from host_records import merge_records
from host_run import HostRun
from recovery_times import format_recovery_table
from rule_report import check_rules, summarize_record


def parse_host_count(text: str) -> tuple[str, int]:
    host, _, count = text.partition("=")
    if not count.isdigit() or not 1 <= int(count) <= PLAYER_INDICES_PER_HOST:
        message = f"{text!r} is not HOST=COUNT with a count from 1 to {PLAYER_INDICES_PER_HOST}"
        raise argparse.ArgumentTypeError(message)
    return socket.gethostbyname(host), int(count)


def prepare_files(options: argparse.Namespace) -> None:
    counts = dict(options.fog_nodes), dict(options.players), dict(options.browsers)
    rates = options.rates_kbps, options.edge_mbps, options.fog_mbps
    hosts = options.encoder, options.origins, options.sites
    layout = Layout(*hosts, *counts, *rates, options.expected_viewers, options.duration_s)
    layout.write_files(options.binary, options.directory)


def run_host(options: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    directories = options.data_directory.resolve(), options.records.resolve() / options.host
    for path in directories:
        path.mkdir(parents=True, exist_ok=True)
    directory, layout = options.directory.resolve(), read_layout(options.directory)
    run = HostRun(options.binary, directory, layout, options.host, *directories, options.start_time)
    run.run_nodes()


def inject_host_fault(options: argparse.Namespace) -> None:
    if not options.if_active_origin or is_origin_active(f"{options.host}:{ORIGIN_ADMIN_PORT}"):
        fault = options.kind, options.role, options.duration_s, options.value
        inject_fault(options.records / options.host, options.host, *fault)


def check_records(options: argparse.Namespace) -> None:
    layout = read_layout(options.directory)
    record, faults = merge_records(layout, options.records)
    exited_nodes = [f"{p.stem} on {p.parent.name}" for p in options.records.glob("*/*.exit")]
    summary, is_valid = summarize_record(record, exited_nodes)
    print(*summary, "", *format_recovery_table(layout, record, faults), sep="\n", flush=True)
    (lines, has_passed), _ = check_rules(record, plants_faults=True)
    print(*lines, "PASS" if is_valid and has_passed else "FAIL", sep="\n")
    sys.exit(0 if is_valid and has_passed else 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("fogrelay"))
    commands, resolve_host = parser.add_subparsers(required=True), socket.gethostbyname
    prepare = commands.add_parser("prepare", help="write the directory that every host needs")
    run = commands.add_parser("run", help="run and record the nodes of this host")
    inject = commands.add_parser("inject", help="inject and record a fault on this host")
    check = commands.add_parser("check", help="judge the records of all hosts")
    for command in (prepare, run, check):
        command.add_argument("directory", type=Path)
    for command in (run, inject, check):
        command.add_argument("--records", type=Path, required=True, help="has a directory per host")
    for command in (run, inject):
        command.add_argument("--host", type=resolve_host, required=True)
    prepare.set_defaults(action=prepare_files)
    prepare.add_argument("--encoder", type=resolve_host, required=True, metavar="HOST")
    prepare.add_argument("--origins", type=resolve_host, nargs=3, required=True, metavar="HOST")
    prepare.add_argument("--sites", type=resolve_host, nargs="+", required=True, metavar="HOST")
    for name in ("--fog-nodes", "--players", "--browsers"):
        prepare.add_argument(name, type=parse_host_count, nargs="+", default=[], metavar="HOST=N")
    prepare.add_argument("--rates-kbps", type=int, nargs=3, default=[4000, 2400, 1200])
    prepare.add_argument("--edge-mbps", type=float, default=40)
    prepare.add_argument("--fog-mbps", type=float, default=15)
    prepare.add_argument("--expected-viewers", type=int, default=0)
    prepare.add_argument("--duration-s", type=int, default=540)
    run.set_defaults(action=run_host)
    run.add_argument("--data-directory", type=Path, required=True)
    run.add_argument("--start-time", type=float, required=True, help="Unix time of the first joins")
    inject.set_defaults(action=inject_host_fault)
    inject.add_argument("kind", choices=LOCAL_KINDS)
    inject.add_argument("duration_s", type=float)
    inject.add_argument("--role", default="", help="default: all nodes of the host")
    inject.add_argument("--value", type=float, default=0, help="the track, or the CPU fraction")
    inject.add_argument("--if-active-origin", action="store_true", help="otherwise do nothing")
    check.set_defaults(action=check_records)
    options = parser.parse_args()
    gc.disable()  # A collection of the record's objects would pause the recorder.
    options.action(options)


if __name__ == "__main__":
    main()
