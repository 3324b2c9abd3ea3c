"""The path from encoder to player: 2 sites, 30 fog nodes, 4 Mbps of H.264 and AAC."""

import json
import os
import signal
import time

import pytest
from cluster import wait_for_playback
from processes import BUILD_DIRECTORY, run_fogrelay, wait_until
from stream_checks import (
    PACKET_SIZE,
    assert_decodes,
    assert_flawless_playback,
    assert_no_discards,
    find_contiguous_run,
    has_logged_loss,
)


@pytest.mark.sanitize
def test_players_receive_the_input_through_fog_nodes_across_key_rotations(
    start_cluster, stream_path
):
    cluster = start_cluster("--input", stream_path, "--set", "key_rotation_interval_ms=4000")
    players = [cluster.start_player() for _ in range(4)]
    edge_only_player = cluster.start_player(edge_only=True)
    wait_for_playback(players, 20)

    for player in [*players, edge_only_player]:
        assert_flawless_playback(player, stream_path)
        assert_decodes(player.output_path, has_logged_loss(player))
    assert min(player.get_fog_fraction() for player in players) >= 0.8
    assert edge_only_player.get_fog_fraction() == 0


def test_killed_and_frozen_fog_nodes_cause_no_skip(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path)
    players = [cluster.start_player() for _ in range(4)]
    wait_for_playback(players, 5)
    assert min(player.get_fog_fraction(-20) for player in players) >= 0.8

    fog_nodes = cluster.get_members("fog")
    for member in fog_nodes[:6]:
        os.kill(member.pid, signal.SIGKILL)
    for member in fog_nodes[6:10]:
        os.kill(member.pid, signal.SIGSTOP)
    wait_for_playback(players, 7)
    for member in fog_nodes[6:8]:
        os.kill(member.pid, signal.SIGCONT)
    wait_for_playback(players, 4)

    for player in players:
        assert_flawless_playback(player, stream_path)


@pytest.mark.parametrize("flags", [[], ["--replay"]], ids=["alter", "replay"])
def test_corrupt_fog_nodes_never_get_a_byte_played(start_cluster, stream_path, flags):
    cluster = start_cluster("--input", stream_path, "--fog-count", 27)
    faulty_nodes = cluster.start_fog_nodes(3, program=[BUILD_DIRECTORY / "bin/faulty_fog", *flags])
    players = [cluster.start_player() for _ in range(4)]
    wait_for_playback(players, 10)

    assert any("faulty packet" in node.process.log_path.read_text() for node in faulty_nodes)
    for player in players:
        assert_flawless_playback(player, stream_path)


def fetch_manifest(cluster):
    """Returns the origin's stored chunks by sequence number, or None while it is unavailable."""
    path = cluster.directory / "manifest.jsonl"
    arguments = ["--config", cluster.directory / "origin-0.toml", "--manifest", path]
    arguments += ["--output", cluster.directory / "fetched.ts"]
    if run_fogrelay("fetch", *arguments, check=False).returncode != 0:
        return None
    return {entry["sequence"]: entry for entry in map(json.loads, path.read_text().splitlines())}


@pytest.mark.slow
def test_restarted_origin_keeps_its_last_minute_and_raises_sequence_numbers(
    start_cluster, stream_path
):
    cluster = start_cluster("--input", stream_path)
    player = cluster.start_player()
    wait_for_playback([player], 1)
    time.sleep(60)  # The origin retains 75 s of time, whatever the stream's rate.
    wait_for_playback([player], 1)
    (origin,) = cluster.get_members("origin")
    stored_before = fetch_manifest(cluster)
    cluster.kill_member(origin)
    cluster.restart_member(origin)
    stored_after = wait_until(lambda: fetch_manifest(cluster), "a fetch from the new origin")
    wait_for_playback([player], 3)
    player.stop()

    events = player.read_events("play")
    sequences = [event["sequence"] for event in events]
    assert sequences == sorted(set(sequences))
    old_sequences = [sequence for sequence in sequences if sequence >> 32 == sequences[0] >> 32]
    assert len(old_sequences) < len(sequences)

    # Each chunk of the 60 s before the crash is still there: as it was, and as the input has it.
    chunks = stored_before | stored_after
    end_time_ms = chunks[old_sequences[-1]]["origin_time_ms"]
    last_minute = [s for s in old_sequences if chunks[s]["origin_time_ms"] >= end_time_ms - 60_000]
    assert len(last_minute) < len(old_sequences)
    for sequence in last_minute:
        assert stored_after[sequence] == stored_before.get(sequence, stored_after[sequence])
    old_size = sum(c["size"] for s, c in stored_after.items() if s <= old_sequences[-1])
    fetched = (cluster.directory / "fetched.ts").read_bytes()[:old_size]
    source, lost_chunk_count = stream_path.read_bytes(), assert_no_discards(cluster.directory)
    assert find_contiguous_run(fetched, source, lost_chunk_count, preamble_size=0) is not None


def test_contiguity_check_detects_planted_faults(stream_path):
    source = stream_path.read_bytes()
    run = source[5000 * PACKET_SIZE : 6000 * PACKET_SIZE]
    preamble = source[: 3 * PACKET_SIZE]
    assert find_contiguous_run(preamble + run, source) is not None
    for index in (20 * PACKET_SIZE, 500 * PACKET_SIZE):
        flipped = run[:index] + bytes([run[index] ^ 1]) + run[index + 1 :]
        assert find_contiguous_run(preamble + flipped, source) is None
        assert find_contiguous_run(run[:index] + run[index + PACKET_SIZE :], source) is None
