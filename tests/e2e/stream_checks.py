"""The test stream, and checks of what a player made of it."""

import fcntl
import itertools
import math
import re
from datetime import datetime

from expected_failures import record_expected_failure
from host_stalls import PLAYOUT_DEADLINE_S, count_excused_chunks, is_chunk_excused
from processes import REPOSITORY, run_command

PACKET_SIZE = 188
MAX_PREAMBLE_SIZE = 16 * PACKET_SIZE  # Tables and codec headers.
PROBE_SIZE = 8 * PACKET_SIZE  # A run of this size is unique in the source.
MIN_OUTPUT_SIZE = 144 * PACKET_SIZE
MAX_CHUNK_SIZE = 65_536
MAX_CHUNKS_PER_DISCARD = 16  # The origin's backlog of 1 s and one keyframe interval, at 4 Mbps.
DISCARD_PATTERN = re.compile(r"^\[([^]]+)].* discards the input up to a keyframe", re.MULTILINE)
LATE_SIZE_PATTERN = re.compile(r"a new term is too late to send (\d+) bytes")
MAX_DELAY_MS = 3000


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


def measure_inserted_preamble(output, output_offset, expected_bytes, max_size):
    """Returns the size of a preamble at `output_offset` that `expected_bytes` follow, or 0."""
    for size in range(PACKET_SIZE, max_size + 1, PACKET_SIZE):
        start = output_offset + size
        following_bytes = output[start : start + len(expected_bytes)]
        if following_bytes and expected_bytes.startswith(following_bytes):
            return size
    return 0


def find_contiguous_run(output, source, lost_chunk_count=0, preamble_size=MAX_PREAMBLE_SIZE):
    """Returns the offset in `source` of what follows the preamble of `output`, or None.

    The run may omit `lost_chunk_count` chunks, and have one more preamble for each. A preamble has
    at most `preamble_size` bytes, which are not compared.
    """
    assert len(output) > MIN_OUTPUT_SIZE, f"the output has only {len(output)} bytes"
    output_offset = preamble_size
    body = output[output_offset:]
    start = source_offset = source.find(body[:PROBE_SIZE] if lost_chunk_count else body)
    omitted_size = preamble_count = 0
    while lost_chunk_count and source_offset >= 0 and output_offset < len(output):
        packet = output[output_offset : output_offset + PACKET_SIZE]
        expected_bytes = source[source_offset : source_offset + PROBE_SIZE]
        if expected_bytes.startswith(packet):
            output_offset += PACKET_SIZE
            source_offset += PACKET_SIZE
        elif size := measure_inserted_preamble(
            output, output_offset, expected_bytes, preamble_size
        ):
            output_offset += size
            preamble_count += 1
        else:
            next_offset = source.find(packet, source_offset)
            omitted_size += next_offset - source_offset
            source_offset = next_offset
    if omitted_size or preamble_count:
        record_expected_failure("the output has a loss that was logged in a host stall")
    is_explained = (
        omitted_size <= lost_chunk_count * MAX_CHUNK_SIZE and preamble_count <= lost_chunk_count
    )
    return start if source_offset >= 0 and is_explained else None


def get_percentile(values, fraction):
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def assert_decodes(path, has_loss=False):
    """A logged loss (`has_loss`) in a measured host stall may cause errors, but no fatal one."""
    is_strict = not has_loss or count_excused_chunks() == 0
    # The file ends wherever the player was stopped, so its last frames are left out.
    duration_s = path.stat().st_size / 500_000 - 1.5
    options = "-v error -xerror" if is_strict else "-v fatal"
    result = run_command(
        "ffmpeg", "-nostdin", *options.split(), "-i", path, "-t", duration_s, "-f", "null", "-"
    )
    assert result.stderr == ""


def get_event_time(event):
    return datetime.fromisoformat(event["time"]).timestamp()


def get_origin_time(event):
    """Exact for a `play` event. For other events, it assumes that the deadline has just expired."""
    return get_event_time(event) - event.get("delay_ms", 1000 * PLAYOUT_DEADLINE_S) / 1000


def estimate_origin_time(skip, plays):
    """Interpolates between the adjacent played chunks, because a skip can be logged late."""
    sequence = skip["sequence"]
    epoch_plays = [play for play in plays if play["sequence"] >> 32 == sequence >> 32]
    before = next((play for play in reversed(epoch_plays) if play["sequence"] < sequence), None)
    after = next((play for play in epoch_plays if play["sequence"] > sequence), None)
    if not before or not after:
        return get_origin_time(skip)
    fraction = (sequence - before["sequence"]) / (after["sequence"] - before["sequence"])
    return (1 - fraction) * get_origin_time(before) + fraction * get_origin_time(after)


def assert_no_skips(player):
    """Ignores the skips whose deadline a measured host stall overlaps, and returns their count."""
    skips, plays = player.read_events("skip"), player.read_events("play")
    assert [skip for skip in skips if not is_chunk_excused(estimate_origin_time(skip, plays))] == []
    return len(skips)


def read_origin_logs(cluster_directory):
    return "".join(path.read_text() for path in cluster_directory.glob("logs/origin-*.log"))


def has_logged_loss(player):
    """Returns True if the player has logged a skip, or one of its origins a discard."""
    log = read_origin_logs(player.events_path.parent)
    return bool(player.read_events("skip") or DISCARD_PATTERN.search(log))


def assert_no_discards(cluster_directory):
    """Ignores the input that an origin discards after a measured host stall (docs/origin.md).

    Returns an upper bound of that input, in chunks.
    """
    log = read_origin_logs(cluster_directory)
    times = [datetime.fromisoformat(text).timestamp() for text in DISCARD_PATTERN.findall(log)]
    assert all(is_chunk_excused(time - PLAYOUT_DEADLINE_S) for time in times), log
    late_size = sum(map(int, LATE_SIZE_PATTERN.findall(log)))
    return MAX_CHUNKS_PER_DISCARD * len(times) + late_size // MAX_CHUNK_SIZE


def assert_no_losses(player):
    """Returns how many chunks the player and its origins have logged as lost in host stalls."""
    return assert_no_skips(player) + assert_no_discards(player.events_path.parent)


def assert_no_skips_or_gaps(player):
    assert_no_skips(player)
    gaps = player.read_events("gap")
    assert [gap for gap in gaps if not is_chunk_excused(get_origin_time(gap))] == []


def assert_consecutive_sequences(events):
    """An origin starts a new epoch if a host stall delays the commit of a chunk by 1.25 s."""
    for previous, event in itertools.pairwise(sorted(events, key=lambda event: event["sequence"])):
        if event["sequence"] != previous["sequence"] + 1:
            starts_epoch = (
                event["sequence"] % 2**32 == 0 and event["sequence"] > previous["sequence"]
            )
            follows_stall = is_chunk_excused(get_origin_time(previous))
            assert starts_epoch and follows_stall, f"{event} follows {previous}"


def assert_flawless_playback(player, source_path):
    """Stops the player. It must have played a contiguous run of the source, in time."""
    player.stop()
    lost_chunk_count = assert_no_losses(player)
    plays = player.read_events("play")
    played_sequences = [play["sequence"] for play in plays]
    assert played_sequences == sorted(played_sequences)
    assert_consecutive_sequences(plays + player.read_events("skip"))
    delays_ms = [
        play["delay_ms"]
        for play in plays
        if play["delay_ms"] < MAX_DELAY_MS or not is_chunk_excused(get_origin_time(play))
    ]
    assert get_percentile(delays_ms, 0.99) < MAX_DELAY_MS
    output, source = player.output_path.read_bytes(), source_path.read_bytes()
    run_offset = find_contiguous_run(output, source, lost_chunk_count)
    assert run_offset is not None, f"{player.output_path} is not a run of {source_path}"
