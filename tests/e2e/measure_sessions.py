"""Times `fogrelay sessions` on six hours of a full site. Run it with pytest -s."""

import os
import random
import struct
import time
from datetime import UTC, datetime

from cluster import wait_for_log, wait_for_playback
from operator_commands import Operator

PLAYER_COUNT = 40_000
RECORD_SIZE = 56


def test_query_duration(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    operator = Operator(cluster)
    player = cluster.start_player(token=cluster.issue_token("viewer", "--subject", "viewer"))
    wait_for_playback([player], 1)
    wait_for_log(operator.restart_server(cluster.get_members("edge")[0]), "] ready")

    directory = cluster.directory / "data" / "edge-0" / "sessions"
    record = min(directory.iterdir()).read_bytes()[:RECORD_SIZE]
    generator = random.Random(1)
    viewer_ids = [generator.getrandbits(64) for _ in range(PLAYER_COUNT - 1)]
    viewer_ids += struct.unpack_from("Q", record)
    contents = b"".join(struct.pack("Q", value) + record[8:] for value in sorted(viewer_ids))
    middle_minute = int(time.time() // 60) - 200
    paths = [directory / f"{middle_minute + offset:010}.v2" for offset in range(-180, 181)]
    for path in paths:
        path.write_bytes(contents)

    time_text = datetime.fromtimestamp(middle_minute * 60, UTC).strftime("%F %RZ")
    for minute_count in (5, 5, 5, 180, 180, 180):
        for path in paths:
            with path.open("rb") as file:
                os.fsync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        start_time = time.monotonic()
        arguments = ["viewer", "--json", "--at", time_text, "--minutes", minute_count]
        output = operator.run_command("sessions", *arguments).stdout
        assert len(output.splitlines()) == 2 * minute_count + 1
        print(f"--minutes {minute_count}: {time.monotonic() - start_time:.3f} s")
    for path in paths:
        path.unlink()
