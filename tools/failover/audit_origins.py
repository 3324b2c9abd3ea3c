#!/usr/bin/env python3
"""Fetches each origin's log at intervals, and adds its manifest to the record directory.

Each audit notes the newest chunk that the players of that directory had played before it began.
"""

import argparse
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check_record import parse_json_lines, read_player_events


def audit_origin(binary: Path, config_path: Path, origin_index: int, directory: Path) -> bool:
    """Returns False if the origin is down or has not caught up."""
    played_sequences = [
        event["sequence"]
        for events in read_player_events(directory).values()
        for event in events
        if event["event"] == "play"
    ]
    command = [str(binary), "fetch", "--config", str(config_path), "--manifest", "-"]
    command += ["--origin-index", str(origin_index)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        print(time.strftime("%T"), result.stderr.strip(), flush=True)
        return False
    audit = {
        "origin_index": origin_index,
        "played_sequence": max(played_sequences, default=0),
        "chunks": parse_json_lines(result.stdout),
    }
    path = directory / f"audit-{time.time_ns()}-{origin_index}.json"
    path.with_suffix(".part").write_text(json.dumps(audit))
    path.with_suffix(".part").rename(path)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("fogrelay"))
    parser.add_argument("--config", type=Path, required=True, help="an origin's or edge's file")
    parser.add_argument("--origin-count", type=int, default=3)
    parser.add_argument("--interval-s", type=float, default=15)
    parser.add_argument("--count", type=int, default=1, help="audits of each origin")
    arguments = parser.parse_args()

    def run_audits(origin_index: int) -> None:
        for audit_index in range(arguments.count):
            time.sleep(arguments.interval_s if audit_index > 0 else 0)
            audit_origin(
                arguments.binary, arguments.config, origin_index, arguments.record_directory
            )

    with ThreadPoolExecutor(arguments.origin_count) as executor:
        list(executor.map(run_audits, range(arguments.origin_count)))


if __name__ == "__main__":
    main()
