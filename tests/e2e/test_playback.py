"""The outputs of `fogrelay play`, read by ffmpeg and by slow readers."""

import json
import os
import signal
import socket
import subprocess
import time
import urllib.parse

import pytest
from cluster import Player, wait_for_log, wait_for_playback
from media_streams import (
    FFMPEG,
    SMALL_CLUSTER,
    encode_stream,
    hash_frames,
    open_url,
    start_http_player,
)
from processes import FOGRELAY, run_command, run_fogrelay, wait_until
from stream_checks import PACKET_SIZE, assert_no_losses, assert_no_skips, find_contiguous_run

BYTES_PER_SECOND = 500_000


def cause_skip(cluster, player):
    """Suspends the only edge for longer than the playout deadline."""
    edge = cluster.get_members("edge")[0]
    os.kill(edge.pid, signal.SIGSTOP)
    time.sleep(2.8)
    os.kill(edge.pid, signal.SIGCONT)
    wait_until(lambda: player.read_events("skip"), "a skip")


@pytest.mark.sanitize
def test_ffmpeg_decodes_every_output_of_the_match_clock(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    player = start_http_player(cluster)
    wait_for_playback([player], 2)
    recording_hashes = {}
    for name in ("stream.ts", "stream.m3u8"):
        result = run_command(
            *FFMPEG, "-analyzeduration", "300000", "-i", player.url + name,
            *"-t 1.5 -fps_mode passthrough -map 0:v -map 0:a -f framemd5 -".split(),
        )  # fmt: skip
        assert result.stderr == ""
        lines = result.stdout.splitlines()
        recording_hashes[name] = [line.split()[-1] for line in lines if line.startswith("0,")]
    status = json.load(open_url(player.url + "status.json"))
    player.stop()

    assert status["played_count"] > 0 and status["skipped_count"] <= assert_no_skips(player)
    file_hashes = hash_frames(player.output_path)  # Also the last frame must be whole.
    for hashes in recording_hashes.values():
        start = file_hashes.index(hashes[0])
        assert len(hashes) >= 40 and hashes[:40] == file_hashes[start : start + 40]


def test_stalled_readers_return_to_live_and_harm_no_other_output(start_cluster, pool, stream_path):
    cluster = start_cluster(*SMALL_CLUSTER, "--input", stream_path)
    source = stream_path.read_bytes()
    player = start_http_player(cluster)
    address = urllib.parse.urlsplit(player.url)
    stalled_socket = socket.create_connection((address.hostname, address.port))
    stalled_socket.sendall(b"GET /stream.ts HTTP/1.0\r\n\r\n")
    events_path = cluster.directory / "pipe.jsonl"
    command = [FOGRELAY, "play", "--config", cluster.directory / "player.toml", "--output", "-"]
    pipe_player = subprocess.Popen([*command, "--events", events_path], stdout=subprocess.PIPE)
    pool.processes.append(pipe_player)

    steady_output = open_url(player.url + "stream.ts").read(10 * BYTES_PER_SECOND)
    assert find_contiguous_run(steady_output, source, assert_no_losses(player)) is not None

    # Had the backlog been kept, 4 s of data would end 6 s behind.
    live_offset = source.find(player.output_path.read_bytes()[-10 * PACKET_SIZE :])
    for reader in (stalled_socket.makefile("rb"), pipe_player.stdout):
        tail = reader.read(4 * BYTES_PER_SECOND)[-10 * PACKET_SIZE :]
        assert source.find(tail) > live_offset
    assert_no_skips(player)
    assert_no_skips(Player(pipe_player, None, events_path))
    assert "too slow" in player.read_log()

    pipe_player.stdout.close()
    assert pipe_player.wait(timeout=10) == 0


def test_picture_recovers_at_the_first_keyframe_after_a_skip(start_cluster, tmp_path):
    path = encode_stream(tmp_path / "input.ts")
    cluster = start_cluster(*SMALL_CLUSTER, "--input", path, "--loop-input")
    player = cluster.start_player()
    wait_for_playback([player], 0.2)
    cause_skip(cluster, player)
    wait_for_playback([player], 0.8)
    player.stop()

    source_hashes = set(hash_frames(path))
    hashes = hash_frames(player.output_path, tolerates_errors=True)
    damaged_indices = [index for index, value in enumerate(hashes) if value not in source_hashes]
    assert len(damaged_indices) <= 12  # One keyframe interval, and the reordered frames before it.
    assert set(hashes[-25:]) <= source_hashes


def test_play_names_the_cause_of_a_failure(start_cluster, pool, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    config_path = cluster.directory / "player.toml"
    denied_player = cluster.start_player(token="not-a-token")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for arguments, expected_text in [
            (["--listen", f"127.0.0.1:{listener.getsockname()[1]}"], "Address already in use"),
            (["--listen", "8080"], "--listen 8080 is invalid"),
            (["--output", tmp_path / "missing/out.ts"], "missing/out.ts for writing: No such"),
            (["--output", config_path], "must name different files"),
            (["--output", "/dev/full"], "cannot write to /dev/full: No space left"),
        ]:
            result = run_fogrelay("play", "--config", config_path, *arguments, check=False)
            assert result.returncode == 1 and expected_text in result.stderr
    assert denied_player.process.wait(timeout=30) == 1
    assert "Access is denied" in denied_player.read_log()


def test_play_writes_events_into_a_pipe_and_says_when_no_edge_answers(start_cluster, pool):
    cluster = start_cluster(*SMALL_CLUSTER)
    command = [FOGRELAY, "play", "--config", cluster.directory / "player.toml"]
    result = run_command(*command, "--output", "-", "--events", "/dev/stdout", check=False)
    assert result.returncode == 1 and "must name different files" in result.stderr
    pipe_player = subprocess.Popen(
        [*command, "--events", "/dev/stdout"], stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    pool.processes.append(pipe_player)
    assert json.loads(pipe_player.stdout.readline())["event"] == "play"
    pipe_player.stdout.close()
    assert pipe_player.wait(timeout=10) == 0
    assert b"the reader of --events has closed its pipe" in pipe_player.stderr.read()

    early_player = cluster.start_player()
    wait_for_playback([early_player], 0.2)
    edge = cluster.get_members("edge")[0]
    cluster.kill_member(edge)
    late_player = cluster.start_player()
    wait_for_log(early_player.process, "servers do not answer")
    wait_for_log(late_player.process, "No edge has answered (127.0.0.1:")
    cluster.restart_member(edge)
    for player in (early_player, late_player):
        wait_for_log(player.process, "Playing.")
        assert "No video" not in player.read_log()


def test_output_replaces_a_recording_only_with_overwrite(start_cluster, pool, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    path = tmp_path / "recording.ts"
    path.write_bytes(b"first half")
    command = [FOGRELAY, "play", "--config", cluster.directory / "player.toml", "--output", path]
    result = run_command(*command, check=False)
    assert result.returncode == 1
    assert "pass --overwrite" in result.stderr
    assert path.read_bytes() == b"first half"

    pool.start_process("recorder", [*command, "--overwrite"])
    wait_until(lambda: path.read_bytes().startswith(b"\x47"), "the new recording")
