"""Fetches an origin's log, and adds its manifest to the record directory.

Each audit notes the newest chunk that the players of that directory had played before it began.
"""

import json
import subprocess
import time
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
