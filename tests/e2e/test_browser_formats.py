"""Input that browsers cannot play as it is: what the origin and the page do about it."""

import re
import shlex

import pytest
from cluster import wait_for_log
from media_streams import FFMPEG, H264, HEVC, SMALL_CLUSTER, encode_stream
from operator_commands import find_free_port
from processes import REPOSITORY, run_command, run_fogrelay, stop_process, wait_until
from repackaging import decode_frames, probe_stream
from test_player_page import wait_for_text
from test_repackaging import list_audible_intervals
from test_web_page import wait_for_width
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


@pytest.mark.parametrize("shared_browser", ["chromium"], indirect=True)
def test_page_avoids_hevc_and_returns_from_a_rendition_without_video(start_cluster, browser, pool):
    """The three outputs of one FFmpeg have timestamps that differ by 2 ms."""
    urls = [f"udp://127.0.0.1:{find_free_port()}" for _ in range(3)]
    inputs = [argument for url in urls for argument in ("--input", url)]
    rates = ["--mean-rate-kbps", 1000, "--lower-renditions-kbps", "600,200"]
    cluster = start_cluster(*SMALL_CLUSTER, *inputs, *rates)
    video = "-tune zerolatency -bf 0 -g 10 -sc_threshold 0 -b:v 200k"
    outputs = [f"{HEVC}:scenecut=0 {video}", f"{H264} {video} -s 96x64 -ar 44100", "-vn"]
    command = "-re -f lavfi -i testsrc2=s=160x96:r=25 -f lavfi -i sine=r=48000"
    for options, url in zip(outputs, urls, strict=True):
        command += f" {options} -c:a aac -pes_payload_size 0 -f mpegts {url}?pkt_size=1316"
    pool.start_process("encoder", [*FFMPEG, *command.split()])
    browser.open_player_page(cluster.description["web_player_url"])
    wait_for_width(browser, 96)
    browser.execute_script("window.fogrelayPlayer.setMaxBitrate(200)")
    wait_for_text(browser, "message", "Sound only")
    browser.execute_script("window.fogrelayPlayer.setMaxBitrate(0)")
    wait_for_width(browser, 96)


@pytest.mark.parametrize("shared_browser", ["chromium"], indirect=True)
def test_page_returns_to_the_rendition_above_an_hevc_one(start_cluster, browser, pool):
    urls = [f"udp://127.0.0.1:{find_free_port()}" for _ in range(3)]
    inputs = [argument for url in urls for argument in ("--input", url)]
    rates = ["--mean-rate-kbps", 1000, "--lower-renditions-kbps", "800,600"]
    cluster = start_cluster(*SMALL_CLUSTER, *inputs, *rates)
    video = "-tune zerolatency -bf 0 -g 10 -sc_threshold 0 -b:v 200k"
    command = "-re -f lavfi -i testsrc2=s=160x96:r=25 -f lavfi -i sine=r=48000"
    for codec, url in zip([H264, f"{HEVC}:scenecut=0", f"{H264} -s 96x64"], urls, strict=True):
        command += f" {codec} {video} -c:a aac -pes_payload_size 0 -f mpegts {url}?pkt_size=1316"
    pool.start_process("encoder", [*FFMPEG, *command.split()])
    browser.open_player_page(cluster.description["web_player_url"])
    wait_for_width(browser, 160)
    for ceiling_kbps, expected_width in [(800, 96), (0, 160)]:
        browser.execute_script(f"window.fogrelayPlayer.setMaxBitrate({ceiling_kbps})")
        wait_for_width(browser, expected_width)


def test_documented_ladder_command_feeds_several_origins(start_cluster, pool, tmp_path):
    """Two origins start after the encoder, and the third never does."""
    ladder_page, deployment_page = (
        (REPOSITORY / "docs" / name).read_text() for name in ("ingest.md", "deployment.md")
    )
    ladder = re.search(
        r"(?s)ffmpeg -re -i match.mp4 \\\n  -filter_complex.*?-f mpegts ", ladder_page
    )[0]
    fan_out = re.search(r"(?s)\n(send_to_origins\(\) .*?\n}\n)", deployment_page)[1]
    addresses = [f"127.0.0.1:{find_free_port()}" for _ in range(3)]
    ladder = ladder.replace("-re", "-nostdin -v error -stream_loop -1 -re", 1)
    encode_stream(tmp_path / "input.ts", width=256, options="-t 4").rename(tmp_path / "match.mp4")
    passphrase_path = tmp_path / "keys/input_passphrase"
    passphrase_path.parent.mkdir()
    passphrase_path.write_text("0123456789abcdef")
    script = f"cd {tmp_path}; {fan_out} {ladder} - | send_to_origins {' '.join(addresses)}"
    encoder = pool.start_process("encoder", ["timeout", "120", "bash", "-c", script])
    rates = ["--mean-rate-kbps", 4000, "--lower-renditions-kbps", "2400,500"]
    passphrase = ["--input-passphrase-file", passphrase_path]
    for address in addresses[:2]:
        cluster = start_cluster(*SMALL_CLUSTER, "--input", f"srt://{address}", *passphrase, *rates)
        player = cluster.start_player(max_bitrate_kbps=500)
        wait_until(lambda player=player: player.get_played_size() > 20_000, "the lowest rendition")
        assert probe_stream(player.output_path.read_bytes(), "v", "width") == "64"
    stop_process(encoder)
