"""What the origin says and does about input that browsers cannot play."""

import re
import shlex

import pytest
from cluster import wait_for_log
from media_streams import FFMPEG, SMALL_CLUSTER, encode_stream
from processes import run_command, run_fogrelay, wait_until
from repackaging import decode_frames, probe_stream
from test_repackaging import list_audible_intervals
from ts_remuxer import VIDEO_PID, get_pid, split_packets

SECOND_LANGUAGE = """-map 0 -map 1 -map 1 -c:a:0 ac3 -c:a:1 mp2 -filter:a:0 volume=0
    -metadata:s:a:0 language=eng -metadata:s:a:1 language=ger"""


def read_status(cluster):
    config_path = cluster.directory / "operator.toml"
    return run_fogrelay("status", "--config", config_path, check=False).stdout


def test_up_and_status_name_the_formats_and_a_command_that_works(start_cluster, tmp_path):
    path = encode_stream(tmp_path / "input.ts", "-c:v mpeg2video", options=SECOND_LANGUAGE)
    cluster = start_cluster(*SMALL_CLUSTER, "--input", path)
    wait_for_log(cluster.process, "Not every browser plays AC-3 audio or MP2 or MP3 audio")
    status = read_status(cluster)
    assert "--add-aac-audio" in status and "No browser plays MPEG-2 video" in status
    paths = {"INPUT": path, "OUTPUT": tmp_path / "output.ts"}
    arguments = shlex.split(re.search("ffmpeg (.* OUTPUT)", status)[1])
    run_command(*FFMPEG, *(paths.get(argument, argument) for argument in arguments))
    output = paths["OUTPUT"].read_bytes()
    codecs = [probe_stream(output, selector, "codec_name") for selector in ("v", "a:0", "a:1")]
    assert codecs == ["h264", "aac", "aac"]


def test_origin_adds_aac_for_each_language_and_keeps_the_other_packets(start_cluster, tmp_path):
    path = encode_stream(tmp_path / "input.ts", options=SECOND_LANGUAGE)
    cluster = start_cluster(*SMALL_CLUSTER, "--input", path, "--loop-input", "--add-aac-audio")
    player = cluster.start_player()
    wait_until(lambda: player.get_played_size() > 400_000, "2 s of output")
    player.stop()
    assert "every browser" not in read_status(cluster)
    output = player.output_path.read_bytes()
    assert probe_stream(output, "a:3", "codec_name") == "aac"
    assert probe_stream(output, "a:3", "language", "stream_tags") == "ger"

    def list_video_packets(stream):
        return b"".join(item for item in split_packets(stream) if get_pid(item) == VIDEO_PID)

    assert list_video_packets(output) in list_video_packets(path.read_bytes())
    tracks = []
    for index in range(4):
        track_path = tmp_path / f"audio{index}.ts"
        options = f"-map 0:a:{index} -c copy -copyts".split()
        run_command(*FFMPEG, "-i", player.output_path, *options, track_path)
        tracks.append(track_path.read_bytes())
    assert [bool(list_audible_intervals(track)) for track in tracks] == [False, True] * 2
    original_end, added_end = (decode_frames(tracks[index], "a")[-1].pts for index in (1, 3))
    assert added_end == pytest.approx(original_end, abs=9000)
