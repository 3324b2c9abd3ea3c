"""The loss of a third of the fog nodes on real processes. See journal/step-down.md."""

import ctypes
import os
import signal
import threading
import time
from contextlib import contextmanager

import pytest
from measure_screen_delay import sample_picture_ages
from processes import BUILD_DIRECTORY, wait_until
from stream_checks import assert_decodes, assert_no_skips, get_percentile
from strict_limits import check_strict_limit
from test_web_controls import only_chromium

# After its feeds, the edge could replace a fifth of the viewers' stripes.
FULL_CLUSTER = "--site-count 1 --fog-count 40 --edge-mbps 22 --lower-renditions-kbps 500".split()
NATIVE_PLAYER_COUNT = 11
LOST_FOG_COUNT = 14
SAMPLE_DURATION_S = 8
DataCallback = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t)
SkipCallback = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_uint64, ctypes.c_char_p)


@contextmanager
def run_library_player(cluster):
    """Yields the received bytes and the skipped sequence numbers, which both keep growing."""
    output, skipped_sequences = bytearray(), []
    callbacks = [
        DataCallback(lambda _, data, size: output.extend(ctypes.string_at(data, size))),
        SkipCallback(lambda _, sequence, __: skipped_sequences.append(sequence)),
    ]
    table = (ctypes.c_void_p * 5)(None, *(ctypes.cast(item, ctypes.c_void_p) for item in callbacks))
    library = ctypes.CDLL(BUILD_DIRECTORY / "lib" / "libfogrelay.so")
    library.fogrelay_create_player_from_file.restype = ctypes.c_void_p
    keys = {"token": cluster.issue_token("viewer", "--subject", "library")}
    config_path = bytes(cluster.write_config("library", keys))
    player = ctypes.c_void_p(library.fogrelay_create_player_from_file(config_path, table))
    thread = threading.Thread(target=library.fogrelay_run_player, args=[player])
    thread.start()
    try:
        yield output, skipped_sequences
    finally:
        library.fogrelay_stop_player(player)
        thread.join()
        library.fogrelay_destroy_player(player)


def start_audience(cluster, browser):
    players = [cluster.start_player() for _ in range(NATIVE_PLAYER_COUNT)]
    wait_until(lambda: all(player.get_played_size() for player in players), "all players", 60)
    browser.open_player_page(cluster.description["web_player_url"])
    wait_until(browser.take_frames, "the first frame", 60)
    time.sleep(SAMPLE_DURATION_S)  # The page adapts its buffer.
    browser.take_frames()
    return players


def measure_screen_delay_p99_ms(browser):
    ages_ms = sample_picture_ages(browser.take_frames(), time.time() * 1000 - 200)
    print(f"camera to screen: p50 {get_percentile(ages_ms, 0.5)} ms, max {max(ages_ms)} ms")
    return get_percentile(ages_ms, 0.99)


def has_stepped_down(player):
    return any(event["reason"] == "shortage" for event in player.read_events("rendition"))


@pytest.mark.slow
@only_chromium
def test_loss_of_a_third_of_the_fog_nodes_causes_no_skip(start_cluster, browser, tmp_path):
    cluster = start_cluster(*FULL_CLUSTER)
    with run_library_player(cluster) as (output, skipped_sequences):
        players = start_audience(cluster, browser)
        start_time = time.time()
        time.sleep(SAMPLE_DURATION_S)
        # Without the scheduler, the idle slots of the other nodes cannot hide the loss.
        cluster.kill_member(cluster.get_members("scheduler")[0])
        for member in cluster.get_members("fog")[::2][:LOST_FOG_COUNT]:
            os.kill(member.pid, signal.SIGKILL)
        time.sleep(2 * SAMPLE_DURATION_S)
        delay_ms = measure_screen_delay_p99_ms(browser)
        statistics = browser.execute_script("return fogrelayPlayer.getStatistics()")
    assert any(map(has_stepped_down, players))
    for player in players:
        assert_no_skips(player)
    output_path = tmp_path / "library.ts"
    output_path.write_bytes(output)
    assert_decodes(output_path, has_loss=bool(skipped_sequences))
    check_strict_limit(
        not skipped_sequences, f"the library skipped {skipped_sequences}", start_time
    )
    check_strict_limit(
        statistics["skippedCount"] == 0, f"the page skipped: {statistics}", start_time
    )
    check_strict_limit(
        delay_ms < 2500, f"the p99 from camera to screen is {delay_ms} ms", start_time
    )


@only_chromium
def test_low_delay_setting_keeps_a_full_cluster_below_one_second(start_cluster, browser):
    cluster = start_cluster(*FULL_CLUSTER, "--set", "low_delay=true")
    players = start_audience(cluster, browser)
    start_time = time.time()
    time.sleep(SAMPLE_DURATION_S)
    delay_ms = measure_screen_delay_p99_ms(browser)
    delays_ms = [event["delay_ms"] for player in players for event in player.read_events("play")]
    assert get_percentile(delays_ms, 0.5) < 400
    check_strict_limit(
        delay_ms < 1000, f"the p99 from camera to screen is {delay_ms} ms", start_time
    )
