"""The test stream, and checks of what a player made of it."""

import fcntl
import math

from processes import REPOSITORY, run_command

PACKET_SIZE = 188
MAX_PREAMBLE_SIZE = 8192


def create_test_stream():
    """Returns the path of 120 s of H.264 and AAC at 4 Mbps, encoded once per build directory."""
    path = REPOSITORY / "build" / "test-stream.ts"
    with path.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not path.exists():
            # The noise makes the encoder use its rate, so no two runs of packets are equal.
            options = """-nostdin -y -v error -f lavfi -i testsrc2=s=480x270,noise=alls=40:allf=t
                -f lavfi -i sine=f=440:r=48000 -t 120 -c:v libx264 -preset ultrafast -g 25
                -b:v 3700k -maxrate 3700k -bufsize 1000k -pix_fmt yuv420p -c:a aac -b:a 128k
                -f mpegts"""
            run_command("ffmpeg", *options.split(), path.with_suffix(".part"), timeout_s=300)
            path.with_suffix(".part").rename(path)
    return path


def find_contiguous_run(output, source):
    """Returns the offset in `source` of what follows the preamble of `output`, or None."""
    body = output[MAX_PREAMBLE_SIZE:]
    assert len(body) > 100 * PACKET_SIZE, f"the output has only {len(output)} bytes"
    offset = source.find(body)
    if offset < 0:
        return None
    # Before the run, only tables and codec headers are allowed: a few packets.
    preamble_size = 16 * PACKET_SIZE
    start = offset - MAX_PREAMBLE_SIZE + preamble_size
    return start if source[start:offset] == output[preamble_size:MAX_PREAMBLE_SIZE] else None


def get_percentile(values, fraction):
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def assert_decodes(path):
    # The file ends wherever the player was stopped, so its last frames are left out.
    duration_s = path.stat().st_size / 500_000 - 1.5
    result = run_command(
        *"ffmpeg -nostdin -v error -xerror -i".split(), path, "-t", duration_s, "-f", "null", "-"
    )
    assert result.stderr == ""


def assert_flawless_playback(player, source_path):
    """Stops the player. It must have played a contiguous run of the source, in time."""
    player.stop()
    assert player.read_events("skip") == []
    events = player.read_events("play")
    sequences = [event["sequence"] for event in events]
    assert sequences == list(range(sequences[0], sequences[0] + len(sequences)))
    assert get_percentile([event["delay_ms"] for event in events], 0.99) < 3000
    assert (
        find_contiguous_run(player.output_path.read_bytes(), source_path.read_bytes()) is not None
    )
