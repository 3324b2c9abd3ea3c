"""A measured stall excuses only the chunks whose deadline it overlaps, and no failure repeats."""

import json
import random
import time
from datetime import UTC, datetime

import host_stalls
import pytest
from cluster import Player
from host_stalls import LOG_PATH_VARIABLE, count_excused_chunks, is_chunk_excused
from media_streams import assert_consecutive_frames
from processes import REPOSITORY, run_command
from stream_checks import PACKET_SIZE, assert_flawless_playback, find_contiguous_run

START_TIME = 1_700_000_000
CHUNK_COUNT = 100
CHUNK_DURATION_S = 0.1
CHUNK_SIZE = 200 * PACKET_SIZE
PREAMBLE = bytes(3 * PACKET_SIZE)
STALL = ("cpu3", 4, 5)  # It excuses the origin times from 2.5 to 4.5 s: the chunks 25 to 45.


@pytest.fixture
def write_stalls(tmp_path, monkeypatch):
    """Takes (resource, start, end), in seconds from START_TIME."""

    def write_log(*stalls):
        offset_s = START_TIME - time.time() + time.monotonic()
        lines = [f"{name} {start + offset_s} {end + offset_s}\n" for name, start, end in stalls]
        (tmp_path / "stalls").write_text("".join(lines) + "cpu0 1")  # With an incomplete line.
        monkeypatch.setenv(LOG_PATH_VARIABLE, str(tmp_path / "stalls"))

    return write_log


class RecordedPlayer(Player):
    """The events and output of a correct player that misses the chunks `skipped_sequences`."""

    def __init__(self, directory, skipped_sequences=(), late_sequences=()):
        super().__init__(None, directory / "output.ts", directory / "events.jsonl")
        source = random.Random(1).randbytes(CHUNK_COUNT * CHUNK_SIZE)
        self.source_path = directory / "source.ts"
        self.source_path.write_bytes(source)
        self.events, self.chunks = [], {}
        for sequence in range(CHUNK_COUNT):
            delay_s = 3.5 if sequence in late_sequences else 0.3
            event = {"event": "play", "delay_ms": 1000 * delay_s}
            if sequence in skipped_sequences:
                event, delay_s = {"event": "skip"}, 2
            else:
                has_preamble = sequence in (0, max(skipped_sequences, default=-3) + 3)
                payload = source[sequence * CHUNK_SIZE :][:CHUNK_SIZE]
                self.chunks[sequence] = PREAMBLE * has_preamble + payload
            event_time = START_TIME + sequence * CHUNK_DURATION_S + delay_s
            time_text = datetime.fromtimestamp(event_time, UTC).isoformat()
            self.events.append(event | {"sequence": sequence, "time": time_text})

    def stop(self):
        self.events_path.write_text("".join(json.dumps(event) + "\n" for event in self.events))
        self.output_path.write_bytes(b"".join(self.chunks.values()))

    def is_accepted(self):
        try:
            assert_flawless_playback(self, self.source_path)
        except AssertionError:
            return False
        return True


@pytest.mark.parametrize(
    ("stalls", "is_excused"),
    [
        ([], False),
        ([("cpu0", 0, 10.4), ("cpu0", 12, 20)], False),
        ([("disk", 11, 11.6)], True),
        ([("cpu0", 10, 10.3), ("cpu0", 11, 11.3)], True),
        ([(f"cpu{index}", 11, 11.4) for index in range(32)], False),
    ],
)
def test_only_the_stalls_of_one_resource_before_a_deadline_add_up(write_stalls, stalls, is_excused):
    write_stalls(*stalls)
    assert is_chunk_excused(START_TIME + 10) == is_excused


@pytest.mark.parametrize("fault", ["skipped_sequences", "late_sequences"])
@pytest.mark.parametrize(
    ("stalls", "sequences", "is_accepted"),
    [
        ([], [], True),
        ([], [30, 31], False),
        ([STALL], range(26, 45), True),
        ([STALL], range(23, 45), False),
        ([STALL], range(26, 48), False),
        ([STALL], [30, 70, 71], False),
    ],
)
def test_stall_excuses_only_overlapped_chunks(
    write_stalls, tmp_path, fault, stalls, sequences, is_accepted
):
    write_stalls(*stalls)
    assert RecordedPlayer(tmp_path, **{fault: sequences}).is_accepted() == is_accepted


PLANTED_FAULTS = {
    "foreign_byte": lambda player: player.chunks.update({32: player.chunks[32][:-1] + b"x"}),
    "repeated_bytes": lambda player: player.chunks.update({32: player.chunks[29]}),
    "omitted_bytes": lambda player: player.chunks.update(dict.fromkeys(range(36, 44), b"")),
    "unlogged_skip": lambda player: player.events.pop(30),
    "skip_logged_twice": lambda player: player.events.append(player.events[30]),
    "reordered_plays": lambda player: player.events.insert(33, player.events.pop(34)),
}


@pytest.mark.parametrize("fault", PLANTED_FAULTS)
def test_stall_excuses_no_fault_of_bytes_order_or_logging(write_stalls, tmp_path, fault):
    write_stalls(STALL)
    player = RecordedPlayer(tmp_path, skipped_sequences=[30, 31])
    assert player.is_accepted()
    PLANTED_FAULTS[fault](player)
    assert not player.is_accepted()


@pytest.mark.parametrize(
    ("discard_times_s", "is_accepted"), [([5], True), ([], False), ([8], False)]
)
def test_omitted_input_needs_a_logged_discard_after_a_stall(
    write_stalls, tmp_path, discard_times_s, is_accepted
):
    write_stalls(STALL)
    player = RecordedPlayer(tmp_path)
    del player.chunks[45]
    (tmp_path / "logs").mkdir()
    for time_s in discard_times_s:
        line = (
            f"[{datetime.fromtimestamp(START_TIME + time_s)}] discards the input up to a keyframe"
        )
        (tmp_path / "logs" / "origin-0.log").write_text(line)
    assert player.is_accepted() == is_accepted


@pytest.mark.parametrize(
    ("chunk_index", "first_sequence", "is_accepted"),
    [(40, 2**32, True), (40, 2**32 + 1, False), (70, 2**32, False)],
)
def test_new_epoch_needs_a_stall_and_its_first_chunk(
    write_stalls, tmp_path, chunk_index, first_sequence, is_accepted
):
    write_stalls(STALL)
    player = RecordedPlayer(tmp_path)
    for sequence, event in enumerate(player.events[chunk_index:], first_sequence):
        event["sequence"] = sequence
    assert player.is_accepted() == is_accepted


def test_skip_counter_is_limited_to_the_overlapped_chunks(write_stalls, monkeypatch):
    elapsed_s = time.time() - START_TIME
    monkeypatch.setattr(host_stalls, "test_start_time", time.time() - 10)
    write_stalls(("cpu0", elapsed_s - 30, elapsed_s - 20), ("cpu0", elapsed_s - 5, elapsed_s - 4.6))
    assert count_excused_chunks() == 0
    write_stalls(("cpu0", elapsed_s - 5, elapsed_s - 4))
    assert count_excused_chunks() == pytest.approx(2 * host_stalls.MAX_CHUNKS_PER_SECOND, abs=1)


@pytest.mark.parametrize("hashes", ["abXde", "abde"])
def test_stall_excuses_no_frame_without_a_logged_loss(write_stalls, hashes):
    write_stalls(("cpu0", 0, 10**10))
    assert_consecutive_frames(hashes, "abcde", has_loss=True)
    with pytest.raises(AssertionError):
        assert_consecutive_frames(hashes, "abcde")


@pytest.mark.parametrize("offset", [0, CHUNK_SIZE // 2])
def test_discard_permits_no_foreign_byte_in_a_fetched_log(offset):
    source = random.Random(1).randbytes(3 * CHUNK_SIZE)
    fetched = source[:CHUNK_SIZE] + source[-CHUNK_SIZE:]
    assert find_contiguous_run(fetched, source, 1, preamble_size=0) == 0
    damaged = fetched[:offset] + bytes(PACKET_SIZE) + fetched[offset:]
    assert find_contiguous_run(damaged, source, 1, preamble_size=0) is None


def test_failure_during_a_stall_is_final_and_summarized(pytester, write_stalls, monkeypatch):
    write_stalls(("cpu0", 0, 10**10))
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY / "tests" / "e2e"))
    pytester.makepyfile("""
        import itertools, pytest
        run_numbers = itertools.count(1)

        @pytest.mark.real_time
        def test_example():
            assert next(run_numbers) > 1, "the first run failed"
    """)
    result = pytester.runpytest_subprocess("-p", "host_stalls", "--junitxml=step.xml")
    result.assert_outcomes(failed=1)
    summary = run_command(REPOSITORY / "tools" / "summarize_tests.py", pytester.path).stdout
    assert "the first run failed" in summary.partition("FAILED step test_example: ")[2]
