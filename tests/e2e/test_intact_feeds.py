"""Ordinary feeds whose picture, sound and channel must reach the viewer."""

import contextlib
import re
import shutil
import time
from pathlib import Path

import pytest
from cluster import wait_for_log
from flv_streams import FLV_HEADER, read_flv_frames
from media_streams import (
    FFMPEG,
    H264,
    HEVC,
    KEYFRAME_INTERVAL,
    ConnectedEncoder,
    UdpEncoder,
    assert_frame_run,
    encode_stream,
    get_publish_command,
    hash_frames,
    read_frames,
    remove_repeated_headers,
)
from operator_commands import Operator, find_free_port
from processes import run_command, wait_until
from repackaging import RelayOutput, decode_hashes, encode_source, probe_stream
from stream_checks import has_logged_loss
from test_contribution import assert_new_viewer_sees, get_origin_metric
from test_delivery import fetch_manifest
from test_ingest import Broadcast
from test_repackaging import list_audible_intervals
from ts_remuxer import get_pid, split_packets

MINIMAL_CLUSTER = ["--site-count", 1, "--fog-count", 0]


@pytest.mark.parametrize("codec", [H264, HEVC], ids=["h264", "hevc"])
def test_backup_that_sent_its_codec_headers_once_plays_after_a_takeover(pool, tmp_path, codec):
    primary_path = encode_stream(tmp_path / "primary.ts", codec)
    backup_path = encode_stream(tmp_path / "backup.ts", codec, width=256)
    broadcast = Broadcast(pool, "udp://{}")
    primary, backup = UdpEncoder(broadcast.port), UdpEncoder(broadcast.port)
    primary.start_sending(read_frames(primary_path))
    broadcast.wait_for_video(broadcast.viewer, 0.3)
    backup.start_sending(remove_repeated_headers(read_frames(backup_path), codec))
    try:
        wait_until(lambda: "is a backup" in broadcast.read_origin_log(), "the discarded headers")
        primary.stop_sending()
        wait_until(lambda: broadcast.count_sender_changes() > 1, "the takeover")
        broadcast.wait_for_video(broadcast.viewer, 1)
        late_joiner = broadcast.add_late_joiner()
        source_hashes = hash_frames(backup_path)
        broadcast.assert_hls_shows(source_hashes)
        for player in (late_joiner, broadcast.viewer):
            player.stop()
            hashes = hash_frames(player.output_path, tolerates_errors=True)
            assert_frame_run(
                hashes[-2 * KEYFRAME_INTERVAL :], source_hashes, has_logged_loss(player)
            )
    finally:
        backup.stop_sending()


def test_rtmp_backup_is_kept_while_its_encoder_starts(pool, tmp_path):
    primary_path = encode_stream(tmp_path / "primary.ts")
    backup_path = encode_stream(tmp_path / "backup.ts", width=256)
    broadcast = Broadcast(pool, "rtmp://{}/live/key")
    primary = pool.start_process("primary", get_publish_command(primary_path, broadcast.url))
    backup = ConnectedEncoder(pool, broadcast.url, FLV_HEADER)
    frames = read_flv_frames(backup_path)
    broadcast.wait_for_video(broadcast.viewer, 0.3)
    backup.send_frames(frames[:1])
    broadcast.wait_for_video(broadcast.viewer, 4)
    assert "is closed" not in broadcast.read_origin_log()
    backup.start_sending(frames[1:])
    try:
        primary.kill()
        wait_until(lambda: broadcast.count_sender_changes() > 1, "the takeover")
        broadcast.wait_for_video(broadcast.viewer, 1)
        assert_new_viewer_sees(broadcast.cluster, backup_path)
    finally:
        backup.stop_sending()


def test_dead_rtmp_publishers_do_not_exclude_one_that_is_starting(pool, tmp_path):
    frames = read_flv_frames(encode_stream(tmp_path / "input.ts"))
    broadcast = Broadcast(pool, "rtmp://{}/live/key")
    for index in range(10):
        encoder = ConnectedEncoder(pool, broadcast.url, FLV_HEADER)
        encoder.send_bytes(frames[0][:64])  # Less than a frame.
        time.sleep(0.5)
        encoder.send_bytes(frames[0][64:])
        encoder.start_sending(frames[1:])
        wait_until(lambda count=index: broadcast.count_sender_changes() > count, "a takeover", 10)
        encoder.stop_sending()


def test_rtmp_with_open_gops_and_no_idr_picture_plays(pool, start_cluster, tmp_path):
    codec = f"{H264} -x264-params open-gop=1:scenecut=0:b-adapt=0:bframes=3"
    source_path = encode_stream(tmp_path / "source.ts", codec)
    path = tmp_path / "input.flv"
    remove_headers = "-c copy -bsf:v filter_units=remove_types=5|7|8".split()
    run_command(*FFMPEG, "-i", source_path, "-ss", 1, *remove_headers, path)
    url = f"rtmp://127.0.0.1:{find_free_port()}/live/key"
    cluster = start_cluster(*MINIMAL_CLUSTER, "--input", url)
    pool.start_process("encoder", get_publish_command(path, url))
    assert_new_viewer_sees(cluster, source_path)


def test_srt_loses_nothing_at_the_highest_latency(pool, start_cluster, tmp_path):
    """Small datagrams fill the receive buffer, which counts packets, at a low rate."""
    path = encode_stream(tmp_path / "input.ts", kbps=3000)
    url = f"srt://127.0.0.1:{find_free_port()}"
    cluster = start_cluster(*MINIMAL_CLUSTER, "--input", url)
    command = get_publish_command(path, url + "?pkt_size=188&peerlatency=8000000")
    pool.start_process("encoder", [*command[:5], "-stream_loop", -1, *command[5:]])
    size = path.stat().st_size
    wait_until(lambda: get_origin_metric(cluster, "ingest_bytes_total") > size / 2, "6 s", 60)
    assert get_origin_metric(cluster, "ingest_continuity_errors_total") == 0


@pytest.mark.parametrize(
    ("loses_disk", "restarts_edge"), [(False, False), (True, False), (True, True)]
)
def test_origin_that_restarts_during_an_outage_keeps_its_program(
    start_cluster, tmp_path, loses_disk, restarts_edge
):
    source_paths = [encode_stream(tmp_path / f"{width}.ts", width=width) for width in (320, 256)]
    path = tmp_path / "multiplex.ts"
    run_command(
        *FFMPEG, "-i", source_paths[0], "-i", source_paths[1], *"-map 0 -map 1 -c copy".split(),
        *"-program program_num=5:st=0:st=1 -program program_num=9:st=2:st=3".split(), path,
    )  # fmt: skip
    packets = split_packets(path.read_bytes())
    frame_size = len(packets) // 300

    def list_frames(omitted_pids=()):
        return [
            b"".join(
                packet
                for packet in packets[index : index + frame_size]
                if get_pid(packet) not in omitted_pids
            )
            for index in range(0, len(packets), frame_size)
        ]

    port = find_free_port()
    cluster = start_cluster(*MINIMAL_CLUSTER, "--input", f"udp://127.0.0.1:{port}")
    encoder = UdpEncoder(port)
    encoder.send_frames(list_frames()[:25])
    wait_until(lambda: list(cluster.directory.rglob("input_program_0")), "the stored choice")
    (origin,) = cluster.get_members("origin")
    if loses_disk:
        encoder.send_frames(list_frames()[25:50])  # The edge polls ten times in that second.
        wait_until(lambda: list(cluster.directory.rglob("input-programs.json")), "the edge's copy")
        cluster.kill_member(origin)
        shutil.rmtree(next(cluster.directory.rglob("input_program_0")).parent)
        if restarts_edge:
            wait_for_log(Operator(cluster).restart_server(*cluster.get_members("edge")), "listens")
        cluster.restart_member(origin)
    else:
        Operator(cluster).restart_server(origin)
    wait_until(lambda: is_active(cluster), "the restarted origin")
    encoder.send_frames(list_frames(omitted_pids={0x100, 0x101})[:50])
    encoder.start_sending(list_frames()[50:])
    try:
        assert_new_viewer_sees(cluster, source_paths[0])
    finally:
        encoder.stop_sending()


def test_restarted_origin_keeps_codec_headers_that_were_sent_once(start_cluster, tmp_path):
    source_path = encode_stream(tmp_path / "source.ts", kbps=300, options="-t 60")
    port = find_free_port()
    cluster = start_cluster(*MINIMAL_CLUSTER, "--input", f"udp://127.0.0.1:{port}")
    encoder = UdpEncoder(port)
    encoder.start_sending(remove_repeated_headers(read_frames(source_path), H264))
    try:
        wait_until(lambda: list(cluster.directory.rglob("codec_headers_0.json")), "stored headers")
        Operator(cluster).restart_server(*cluster.get_members("origin"))
        wait_until(lambda: is_active(cluster), "the restarted origin")
        metric_name = "ingest_random_access_points_total"
        wait_until(lambda: get_origin_metric(cluster, metric_name) >= 3, "keyframes")
        assert_new_viewer_sees(cluster, source_path)
    finally:
        encoder.stop_sending()


class ThreeOriginEncoder(UdpEncoder):
    def send_bytes(self, frame):
        for offset in range(0, len(frame), 1316):
            for port in range(self.port, self.port + 3):
                self.sockets[-1].sendto(frame[offset : offset + 1316], ("127.0.0.1", port))


def test_replaced_origins_get_codec_headers_from_the_others(start_cluster, tmp_path):
    source_path = encode_stream(tmp_path / "source.ts", kbps=300, options="-t 90")
    port = find_free_port(3)
    options = ["--origin-count", 3, "--input", f"udp://127.0.0.1:{port}"]
    cluster = start_cluster(*MINIMAL_CLUSTER, *options)

    def wait_for_keyframes(origin):
        def has_keyframes():
            with contextlib.suppress(OSError):  # The origin may not listen yet.
                return origin.get_metrics().get("ingest_random_access_points_total", 0) >= 3
            return False

        wait_until(has_keyframes, f"keyframes in {origin.name}")

    encoder = ThreeOriginEncoder(port)
    encoder.start_sending(remove_repeated_headers(read_frames(source_path), H264))
    try:
        for origin in cluster.get_members("origin"):
            wait_for_keyframes(origin)
            cluster.kill_member(origin)
            shutil.rmtree(cluster.directory / "data" / origin.name)
            cluster.restart_member(origin)
            wait_for_keyframes(origin)
        assert_new_viewer_sees(cluster, source_path)
    finally:
        encoder.stop_sending()


def test_hls_languages_keep_their_playlists_if_the_pmt_reorders_them(tmp_path):
    def encode_languages(english_index):
        spanish_index = 1 - english_index
        options = f"""-map 0 -map 1 -map 1 -metadata:s:a:{english_index} language=eng
            -metadata:s:a:{spanish_index} language=spa -ar:a:{spanish_index} 32000"""
        return encode_source("h264", options)

    output = RelayOutput(tmp_path, encode_languages(0) + encode_languages(1))
    periods = output.read_hls(rendition="audio1")
    assert [probe_stream(period, "a", "sample_rate") for period in periods] == ["32000"] * 2


def test_origin_with_an_empty_disk_learns_the_program_from_the_others(start_cluster):
    source = f"udp://127.0.0.1:{find_free_port()}"
    cluster = start_cluster(*MINIMAL_CLUSTER, "--origin-count", 3, "--input", source)
    paths = [cluster.directory / f"data/origin-{index}/input_program_0" for index in range(3)]
    paths[1].write_text("9\n")
    Operator(cluster).restart_server(cluster.get_members("origin")[1])
    wait_until(lambda: all(map(Path.exists, paths)), "the choice in each origin")
    assert [path.read_text() for path in paths] == ["9\n"] * 3


def test_manifest_has_sequence_numbers_in_parts_that_a_double_holds(start_cluster):
    cluster = start_cluster(*MINIMAL_CLUSTER)
    for entry in wait_until(lambda: fetch_manifest(cluster), "a manifest").values():
        assert divmod(entry["sequence"], 2**32) == (entry["epoch"], entry["index"])
        parts = (entry["predecessor_epoch"], entry["predecessor_index"])
        assert divmod(entry["predecessor"], 2**32) == parts


def test_configured_program_ends_an_earlier_choice(start_cluster):
    source = f"udp://127.0.0.1:{find_free_port()}"
    cluster = start_cluster(*MINIMAL_CLUSTER, "--input", source, "--input-program", 5)
    path = cluster.directory / "data/origin-0/input_program_0"
    path.write_text("9\n")
    Operator(cluster).restart_server(*cluster.get_members("origin"))
    wait_until(lambda: not path.exists(), "the removal of the choice")


def is_active(cluster):
    with contextlib.suppress(OSError):
        return get_origin_metric(cluster, "origin_active")


@pytest.mark.parametrize(
    "options",
    [
        "-ac 1",
        "-ac 3 -channel_layout 3.0",
        "-ac 4 -channel_layout quad",
        "-ac 5",
        "-ac 6",
        "-ac 8",
        "-ac 6 -b:a 1000k",
    ],
)
def test_multichannel_opus_keeps_its_sound_and_its_silence(tmp_path, options):
    source = encode_source("h264", f"-c:a libopus {options} -af volume=0:enable='between(t,2,4)'")
    [period] = RelayOutput(tmp_path, source).read_hls()
    assert list_audible_intervals(period) == pytest.approx([0, 21, 40, 60], abs=1)


def test_opus_with_an_unknown_channel_mapping_is_omitted(tmp_path):
    source = encode_source("h264", "-c:a libopus -ac 3 -mapping_family 255")
    [period] = RelayOutput(tmp_path, source).read_hls()
    assert b"mp4a" not in period[: period.index(b"moof")]
    assert decode_hashes(period)[:100] == decode_hashes(source)[:100]


def test_origin_adds_aac_for_nine_languages(start_cluster, tmp_path):
    languages = "eng ger fre spa ita por dut pol swe".split()
    options = "-map 0" + " -map 1" * 9 + " -c:a mp2 -b:a 32k"
    for index, language in enumerate(languages):
        options += f" -metadata:s:a:{index} language={language}"
    path = encode_stream(tmp_path / "input.ts", kbps=300, options=options)
    cluster = start_cluster(*MINIMAL_CLUSTER, "--input", path, "--loop-input", "--add-aac-audio")
    player = cluster.start_player()
    wait_until(lambda: player.get_played_size() > 300_000, "1 s of output")
    player.stop()
    track_path = tmp_path / "track.ts"
    run_command(*FFMPEG, "-i", player.output_path, *"-map 0:a:17 -c copy".split(), track_path)
    assert probe_stream(track_path.read_bytes(), "a", "language", "stream_tags") == "swe"
    assert list_audible_intervals(track_path.read_bytes())


def test_audio_keeps_its_mp4_track_id_in_a_period_without_video(tmp_path):
    """FFmpeg's HLS client keeps the tracks of the first initialization section."""
    first, last = encode_source("h264"), encode_source("h264", "-output_ts_offset 100")
    radio = encode_source("h264", "-vn -output_ts_offset 50")
    periods = RelayOutput(tmp_path, first + radio + last).read_hls()
    assert len(periods) == 3
    hashes = decode_hashes(b"".join(periods), input_options=["-xerror"])
    assert len(hashes) >= 290 and set(hashes) <= set(decode_hashes(first))


def test_looped_file_that_becomes_empty_is_not_read_in_a_busy_loop(start_cluster, tmp_path):
    path = encode_stream(tmp_path / "input.ts")
    cluster = start_cluster(*MINIMAL_CLUSTER, "--input", path, "--loop-input")
    wait_until(lambda: get_origin_metric(cluster, "ingest_bytes_total"), "input")
    io_path = Path(f"/proc/{cluster.get_members('origin')[0].pid}/io")

    def count_read_calls():
        return int(re.search(r"syscr: (\d+)", io_path.read_text())[1])

    start_count, start_time = count_read_calls(), time.monotonic()
    path.write_bytes(b"")
    time.sleep(3)
    assert (count_read_calls() - start_count) / (time.monotonic() - start_time) < 2000
