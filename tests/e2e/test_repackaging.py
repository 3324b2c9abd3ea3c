"""What ffmpeg decodes from the input, it also decodes from the player's MPEG-TS and HLS."""

import array
import datetime
import re
import subprocess
from random import Random

import pytest
from cluster import wait_for_playback
from media_streams import FFMPEG, SMALL_CLUSTER, assert_frame_run, start_http_player
from processes import run_command
from repackaging import (
    FRAME_COUNT,
    STRICT_DECODING,
    VIDEO_OPTIONS,
    RelayOutput,
    create_broadcast_multiplex,
    decode_frames,
    decode_hashes,
    encode_source,
)
from synthetic_h264 import GOP_SIZE, create_parameter_sets
from ts_remuxer import (
    AUDIO_PID,
    PMT_PID,
    TICKS_PER_SECOND,
    VIDEO_PID,
    Multiplex,
    get_pid,
    list_frame_offsets,
    parse_pes,
    remultiplex_randomly,
    repacketize_frames,
    shift_timestamps,
    split_packets,
)

# The last frame stays in the parser, and up to this many frames are presented from it on.
TAIL_FRAME_COUNT = 5
MILLISECOND = TICKS_PER_SECOND // 1000
# Open GOPs in CAVLC, with a square of noise that x264 encodes as PCM macroblocks.
CAVLC_WITH_PCM = """
    -vf split[a][b];[b]crop=32:32,geq=random(1)*255:random(1)*255[c];[a][c]overlay=112:64
    -preset medium -x264-params cabac=0:qp=4:psy=0:b-adapt=0:open-gop=1"""
PCM_OPTIONS = {
    "pcm": f"{CAVLC_WITH_PCM}:partitions=all",
    "interlaced_pcm": f"-pix_fmt yuv422p10le {CAVLC_WITH_PCM}:interlaced=1:slices=2",
}


def assert_same_frames(hashes, expected_hashes):
    count = len(expected_hashes) - TAIL_FRAME_COUNT
    assert count > 0 and hashes[:count] == expected_hashes[:count]
    assert len(hashes) >= len(expected_hashes) - 1


def measure_time_offsets(output, source, kind):
    """Returns, for each frame of `source` that is in `output`, the change of its timestamp."""
    times = {frame.hash: frame.pts for frame in decode_frames(output, kind)}
    return [
        times[frame.hash] - frame.pts
        for frame in decode_frames(source, kind)
        if frame.hash in times
    ]


def assert_same_timing(output, source):
    video_offsets = measure_time_offsets(output, source, "v")
    audio_offsets = measure_time_offsets(output, source, "a")
    assert len(audio_offsets) >= 275  # Of 283.
    offsets = video_offsets + audio_offsets
    assert max(video_offsets) - min(video_offsets) <= MILLISECOND
    assert max(offsets) - min(offsets) <= 12 * MILLISECOND


def measure_loudness(content):
    """Returns the peak amplitude of each 100 ms, as a share of full scale."""
    command = [*FFMPEG, *"-i - -map 0:a:0 -ac 1 -ar 48000 -f f32le -".split()]
    samples = array.array(
        "f", subprocess.run(command, input=content, capture_output=True, check=True).stdout
    )
    return [max(samples[index : index + 4800]) for index in range(0, len(samples), 4800)]


def list_audible_intervals(*contents):
    """Returns the start and the end of each, in tenths of a second."""
    flags = "".join("01"[peak > 0.01] for content in contents for peak in measure_loudness(content))
    return [position for match in re.finditer("1+", flags) for position in match.span()]


@pytest.mark.parametrize("seed", range(15))
def test_any_legal_multiplex_gives_the_same_frames(tmp_path, seed):
    random = Random(seed)
    source = encode_source(list(VIDEO_OPTIONS)[seed % len(VIDEO_OPTIONS)])
    stream = remultiplex_randomly(Multiplex(source), random)
    expected_hashes = decode_hashes(stream)
    assert len(expected_hashes) == FRAME_COUNT

    output = RelayOutput(tmp_path / "whole", stream)
    [period] = output.read_hls()
    assert decode_hashes(output.transport_stream) == expected_hashes
    assert_same_frames(decode_hashes(period, input_options=STRICT_DECODING), expected_hashes)
    assert_same_timing(period, source)

    output = RelayOutput(tmp_path / "late", stream, (0, random.randrange(len(stream) // 2)))
    [period] = output.read_hls()
    hashes = decode_hashes(output.transport_stream)
    assert len(hashes) >= 50 and hashes == expected_hashes[-len(hashes) :]
    assert_same_frames(decode_hashes(period), hashes)


@pytest.mark.parametrize("video", ["h264_pyramid", "h264_open_gop", "hevc"])
def test_reordered_frames_without_a_dts_keep_their_timing(tmp_path, video):
    source = encode_source(video)
    multiplex = Multiplex(source)
    for pes in multiplex.streams[VIDEO_PID]:
        pes.dts = pes.pts
    [period] = RelayOutput(tmp_path, multiplex.serialize_stream()).read_hls()
    assert_same_frames(decode_hashes(period), decode_hashes(source))
    assert_same_timing(period, source)


@pytest.mark.parametrize("audio_delay_ms", [0, 300])
@pytest.mark.parametrize("step_ms", [-40, -100, -5000, 1500, 3_600_000])
def test_a_timestamp_step_costs_no_frame(tmp_path, step_ms, audio_delay_ms):
    source = encode_source()
    multiplex = Multiplex(source)
    for pes in multiplex.streams[AUDIO_PID]:
        pes.send_time += audio_delay_ms * MILLISECOND
    packets = multiplex.list_packets()
    shift_timestamps(
        packets[packets.index(multiplex.streams[VIDEO_PID][60]) :], step_ms * MILLISECOND
    )
    [period] = RelayOutput(tmp_path, multiplex.serialize_stream()).read_hls()
    assert_same_frames(decode_hashes(period), decode_hashes(source))
    assert_same_timing(period, source)


@pytest.mark.parametrize("pid", [VIDEO_PID, AUDIO_PID])
@pytest.mark.parametrize("error_ms", [-40, -300, 1000, 60_000])
def test_one_wrong_timestamp_moves_no_other_frame(tmp_path, pid, error_ms):
    source = encode_source("h264")
    multiplex = Multiplex(source)
    shift_timestamps([multiplex.streams[pid][60]], error_ms * MILLISECOND)
    [period] = RelayOutput(tmp_path, multiplex.serialize_stream()).read_hls()
    assert_same_frames(decode_hashes(period), decode_hashes(source))
    assert_same_timing(period, source)


def test_audio_with_a_time_base_of_its_own_is_played(tmp_path):
    multiplex = Multiplex(encode_source())
    shift_timestamps(multiplex.streams[AUDIO_PID][100:], 100 * TICKS_PER_SECOND)
    [period] = RelayOutput(tmp_path, multiplex.serialize_stream()).read_hls()
    assert_same_timing(period, encode_source())


def test_audio_before_its_first_timestamp_is_played(tmp_path):
    multiplex = Multiplex(encode_source())
    for pes in multiplex.streams[AUDIO_PID][:30]:
        pes.pts = pes.dts = None
    [period] = RelayOutput(tmp_path, multiplex.serialize_stream()).read_hls()
    assert_same_timing(period, encode_source())


def test_one_frame_per_second_keeps_its_timing(tmp_path):
    source = encode_source("h264", "-r 1 -g 2 -t 8")
    [period] = RelayOutput(tmp_path, source).read_hls()
    assert decode_hashes(period) == decode_hashes(source)[:-1]
    assert_same_timing(period, source)


def test_missing_audio_becomes_silence(tmp_path):
    multiplex = Multiplex(encode_source())
    audio = multiplex.streams[AUDIO_PID]
    multiplex.streams[AUDIO_PID] = audio[72:96] + audio[190:237]
    [period] = RelayOutput(tmp_path, multiplex.serialize_stream()).read_hls()
    assert_same_frames(decode_hashes(period), decode_hashes(encode_source()))
    assert list_audible_intervals(period) == pytest.approx([15, 21, 41, 51], abs=1)
    assert len(measure_loudness(period)) >= 59


@pytest.mark.parametrize(
    ("video", "options", "period_count"),
    [
        ("h264", "-coder cavlc", 1),
        ("h264", "-refs 4", 1),
        ("hevc", "-preset fast", 1),
        ("h264", "-s 128x64", 2),
    ],
)
def test_parameter_sets_change_in_band(tmp_path, video, options, period_count):
    multiplex = Multiplex(encode_source(video))
    multiplex.streams[VIDEO_PID][50:] = Multiplex(encode_source(video, options)).streams[VIDEO_PID][
        50:
    ]
    parameter_set = rb"(?s)\x00\x00\x01([\x67\x68]|[\x40\x42\x44]\x01).*?(?=\x00\x00\x01)"
    for pes in multiplex.streams[VIDEO_PID][51:]:
        pes.payload = re.sub(parameter_set, b"", pes.payload)
    stream = multiplex.serialize_stream()
    output = RelayOutput(tmp_path, stream)
    expected_hashes = decode_hashes(stream)
    assert len(output.read_hls()) == period_count
    assert_same_frames(decode_hashes(*output.read_hls()), expected_hashes)
    assert_same_frames(decode_hashes(output.read_hls("start")[4]), expected_hashes[100:])


@pytest.mark.parametrize(
    "video", ["frames", "fields", "h264_open_gop", "hevc_open_gop", *PCM_OPTIONS]
)
def test_a_strict_decoder_can_start_in_each_open_gop(tmp_path, video):
    if video in VIDEO_OPTIONS:
        stream = encode_source(video)
    elif video in PCM_OPTIONS:
        stream = encode_source("h264_pyramid", PCM_OPTIONS[video])
    else:
        stream = create_broadcast_multiplex(has_fields=video == "fields").serialize_stream()
    expected_hashes = decode_hashes(stream, input_options=STRICT_DECODING)
    assert len(set(expected_hashes)) == FRAME_COUNT
    output = RelayOutput(tmp_path, stream)
    [period] = output.read_hls()
    assert_same_frames(decode_hashes(period, input_options=STRICT_DECODING), expected_hashes)
    assert_same_timing(period, stream)
    for content in output.read_hls("start")[1:3]:
        hashes = decode_hashes(content, input_options=STRICT_DECODING)
        end = expected_hashes.index(hashes[-1]) + 1
        assert hashes[-68:] == expected_hashes[end - 68 : end]


@pytest.mark.parametrize("repeats_headers", [True, False])
def test_keyframe_inside_a_pes_packet_is_output_once_after_a_skip(tmp_path, repeats_headers):
    source = encode_source("h264")
    multiplex = Multiplex(source)
    frames = multiplex.streams[VIDEO_PID]
    for frame in [] if repeats_headers else frames[1:]:
        frame.payload = re.sub(rb"(?s)\0\0\x01[\x67\x68].*?(?=\0\0\x01)", b"", frame.payload)
    boundaries = [max(0, offset - 30) for offset in list_frame_offsets(frames)]
    multiplex.streams[VIDEO_PID] = repacketize_frames(frames, boundaries)
    stream = multiplex.serialize_stream()
    offset = len(stream) * 5 // 12
    output = RelayOutput(tmp_path, stream, (offset, offset + 1316)).transport_stream
    keyframe = frames[3 * GOP_SIZE].payload
    slice_start = keyframe[keyframe.index(b"\0\0\1\x65") :][:40]
    assert output.count(slice_start) == stream.count(slice_start) > 0
    hashes, expected_hashes = decode_hashes(output), decode_hashes(source)
    assert hashes[-3 * GOP_SIZE :] == expected_hashes[3 * GOP_SIZE :]


def test_the_two_fields_of_a_frame_are_one_sample(tmp_path):
    [period] = RelayOutput(
        tmp_path, create_broadcast_multiplex(has_fields=True).serialize_stream()
    ).read_hls()
    command = [*FFMPEG, *"-i - -map 0:v -c copy -f framecrc -".split()]
    listing = subprocess.run(command, input=period, capture_output=True, check=True).stdout
    assert listing.count(b"\n0,") == FRAME_COUNT - 1


@pytest.mark.parametrize("video", ["h264", "h264_pyramid", "h264_open_gop"])
def test_lost_packets_cost_only_their_frames(tmp_path, video):
    packets = split_packets(encode_source(video))
    candidates = [
        index
        for index, packet in enumerate(packets)
        if index > 100 and get_pid(packet) in (VIDEO_PID, AUDIO_PID) and not packet[1] & 0x40
    ]
    lost_indices = Random(1).sample(candidates, 15)
    stream = b"".join(packet for index, packet in enumerate(packets) if index not in lost_indices)
    output = RelayOutput(tmp_path, stream)
    [period] = output.read_hls()
    assert len(decode_hashes(period)) >= len(decode_hashes(stream)) - 1
    assert len(decode_hashes(period, kind="a", input_options=STRICT_DECODING)) >= 278
    strict_hashes = decode_hashes(*output.read_hls("strict"), input_options=STRICT_DECODING)
    assert len(strict_hashes) >= FRAME_COUNT - 1 - len(lost_indices)


@pytest.mark.parametrize("video", ["h264_pyramid", "h264_open_gop"])
def test_a_strict_decoder_continues_after_a_skip(tmp_path, video):
    source = encode_source(video)
    output = RelayOutput(tmp_path, source, (len(source) * 40 // 100, len(source) * 42 // 100))
    first_period, second_period = output.read_hls("strict")
    content = first_period + second_period[second_period.index(b"moof") - 4 :]
    hashes = decode_hashes(content, input_options=STRICT_DECODING)
    assert len(set(hashes) & set(decode_hashes(source))) >= 125


def test_a_strict_decoder_continues_after_a_lost_reference_picture(tmp_path):
    multiplex = Multiplex(encode_source("h264_open_gop"))
    del multiplex.streams[VIDEO_PID][58]
    [period] = RelayOutput(tmp_path, multiplex.serialize_stream()).read_hls("strict")
    hashes = decode_hashes(period, input_options=STRICT_DECODING)
    assert_same_frames(hashes[71:], decode_hashes(encode_source("h264_open_gop"))[72:])


@pytest.mark.parametrize("delay_ms", [1000, 2500])
def test_audio_that_is_sent_after_its_video_is_complete(tmp_path, delay_ms):
    multiplex = Multiplex(encode_source())
    for pes in multiplex.streams[AUDIO_PID]:
        pes.send_time += delay_ms * MILLISECOND
    [period] = RelayOutput(tmp_path, multiplex.serialize_stream()).read_hls()
    assert_same_timing(period, encode_source())


@pytest.mark.parametrize(
    ("delay_s", "joins_late"), [(4.5, True), (9, True), (-5, True), (7, False)]
)
def test_audio_that_is_sent_seconds_from_its_video_is_in_sync(tmp_path, delay_s, joins_late):
    source = encode_source("h264", "-t 24")
    multiplex = Multiplex(source)
    for pes in multiplex.streams[AUDIO_PID]:
        pes.send_time += int(delay_s * TICKS_PER_SECOND)
    stream = multiplex.serialize_stream()
    [period] = RelayOutput(tmp_path, stream, (0, len(stream) // 3 * joins_late)).read_hls()
    video_offsets, audio_offsets = (measure_time_offsets(period, source, kind) for kind in "va")
    assert len(video_offsets) >= 250 and len(audio_offsets) >= 450
    offsets = video_offsets + audio_offsets
    assert max(offsets) - min(offsets) <= 12 * MILLISECOND


@pytest.mark.parametrize(
    ("video", "late_pids", "delay_fraction"),
    [
        ("h264", [0], 0.05),
        ("h264", [PMT_PID], 0.05),
        ("h264_pyramid", [0, PMT_PID], 0.6),
        ("hevc", [0], 1),
        ("h264", [PMT_PID], 1),
    ],
)
def test_late_or_missing_tables_cost_no_frame(tmp_path, video, late_pids, delay_fraction):
    source = encode_source(video)
    packets = split_packets(source)
    stream = b"".join(
        packet
        for index, packet in enumerate(packets)
        if get_pid(packet) not in late_pids or index >= delay_fraction * len(packets)
    )
    output = RelayOutput(tmp_path, stream)
    [period] = output.read_hls()
    assert decode_hashes(output.transport_stream) == decode_hashes(source)
    assert_same_frames(decode_hashes(period), decode_hashes(source))
    assert_same_timing(period, source)


@pytest.mark.parametrize(("frame_count", "min_duration_s"), [(0, 8), (75, 13)])
def test_audio_continues_without_the_declared_video(tmp_path, frame_count, min_duration_s):
    multiplex = Multiplex(encode_source(options="-t 16"))
    del multiplex.streams[VIDEO_PID][frame_count:]
    [period] = RelayOutput(tmp_path, multiplex.serialize_stream()).read_hls()
    start, end = list_audible_intervals(period)
    assert end - start >= 10 * min_duration_s


def test_video_resumes_in_sync_after_a_long_gap(tmp_path):
    source = encode_source("h264", "-t 16")
    multiplex = Multiplex(source)
    del multiplex.streams[VIDEO_PID][50:350]
    stream = multiplex.serialize_stream()
    [period] = RelayOutput(tmp_path, stream).read_hls()
    assert_same_frames(decode_hashes(period), decode_hashes(stream))
    assert list_audible_intervals(period) == pytest.approx([0, 160], abs=1)
    video_offset, audio_offset = (measure_time_offsets(period, source, kind)[-1] for kind in "va")
    assert abs(video_offset - audio_offset) <= 12 * MILLISECOND


def test_a_viewer_starts_at_an_intra_picture_without_an_sps_or_a_recovery_point(tmp_path):
    source = encode_source("h264_open_gop")
    multiplex = Multiplex(source)
    for pes in multiplex.streams[VIDEO_PID][1:]:
        pes.payload = re.sub(rb"(?s)\0\0\x01[\x06\x67\x68].*?(?=\0\0\x01)", b"", pes.payload)
    stream = multiplex.serialize_stream()
    output = RelayOutput(tmp_path, stream, (0, len(stream) // 3))
    assert_same_frames(decode_hashes(*output.read_hls()), decode_hashes(source)[72:])
    assert len(output.read_hls("start")) > 1


def test_an_intra_second_field_after_an_sps_is_not_a_random_access_point(tmp_path):
    multiplex = create_broadcast_multiplex(has_fields=True)
    fields = multiplex.streams[VIDEO_PID]
    for pes in fields[1 :: 2 * GOP_SIZE]:
        pes.payload = pes.payload[:6] + create_parameter_sets() + pes.payload[6:]
    stream = multiplex.serialize_stream()
    # The viewer joins in the datagram after the start of the second GOP's first field.
    join_offset = stream.index(fields[2 * GOP_SIZE].payload[:100])
    output = RelayOutput(tmp_path, stream, (0, join_offset)).transport_stream
    first_pes = output[output.index(b"\0\0\1\xe0") :]
    assert parse_pes(VIDEO_PID, first_pes).dts == fields[4 * GOP_SIZE].dts


@pytest.mark.parametrize(
    ("video", "options", "pid", "stream_type"),
    [
        ("h264", "", VIDEO_PID, 0x06),
        ("hevc", "", VIDEO_PID, 0x06),
        ("h264", "", AUDIO_PID, 0x04),
        ("h264", "-c:a mp2", AUDIO_PID, 0x0F),
        ("h264", "-mpegts_flags latm", AUDIO_PID, 0x0F),
        ("h264", "-c:a ac3", AUDIO_PID, 0x04),
    ],
)
def test_a_stream_with_a_wrong_type_in_the_pmt_plays(tmp_path, video, options, pid, stream_type):
    source = encode_source(video, options)
    multiplex = Multiplex(source)
    multiplex.set_stream_type(pid, stream_type)
    # Audio that precedes the first video packet has a period of its own.
    period = RelayOutput(tmp_path, multiplex.serialize_stream()).read_hls()[-1]
    assert_same_frames(decode_hashes(period), decode_hashes(source))
    start, end = list_audible_intervals(period)
    assert end - start >= 55  # LATM repeats its configuration every 0.43 s.


def test_an_encoder_restart_with_other_formats_starts_one_period(tmp_path):
    sources = [encode_source(), encode_source("hevc", "-ar 44100 -ac 1")]
    periods = RelayOutput(tmp_path, b"".join(sources)).read_hls()
    for period, source in zip(periods, sources, strict=True):
        assert_same_frames(decode_hashes(period), decode_hashes(source))
        assert len(measure_time_offsets(period, source, "a")) >= 250


@pytest.mark.parametrize(
    "options",
    [
        "-c:a mp2", "-c:a libmp3lame -ar 44100", "-c:a ac3 -ac 6", "-c:a eac3", "-c:a libopus",
        "-c:a dca -strict -2", "-mpegts_flags latm", "-ac 6 -channel_layout 5.1(side)",
        "-c:a s302m -strict -2", "-c:a pcm_bluray -mpegts_m2ts_mode 1",
    ],
)  # fmt: skip
def test_other_audio_is_converted_to_aac(tmp_path, options):
    source = encode_source(
        "h264", f"{options} -af volume=0:enable='between(t,2,4)' -pes_payload_size 2930"
    )
    [period] = RelayOutput(tmp_path, source).read_hls()
    assert b"mp4a" in period[: period.index(b"moof")]
    assert list_audible_intervals(period) == pytest.approx([0, 21, 40, 60], abs=1)


def test_audio_continues_through_a_change_of_its_configuration(tmp_path):
    multiplex = Multiplex(encode_source())
    multiplex.streams[AUDIO_PID][105:] = Multiplex(encode_source(options="-ac 6")).streams[
        AUDIO_PID
    ][105:]
    periods = RelayOutput(tmp_path, multiplex.serialize_stream()).read_hls()
    assert len(periods) == 2
    assert list_audible_intervals(*periods) == pytest.approx([0, 61], abs=1)
    assert_same_frames(decode_hashes(*periods), decode_hashes(encode_source()))


@pytest.mark.parametrize("options", ["-vn", "-c:v mpeg2video"])
def test_audio_is_carried_without_usable_video(tmp_path, options):
    source = encode_source("h264", options)
    [period] = RelayOutput(tmp_path, source).read_hls()
    assert b"vide" not in period[: period.index(b"moof")]
    offsets = measure_time_offsets(period, source, "a")
    assert len(offsets) >= 275 and len(set(offsets)) == 1


def test_each_language_is_a_rendition(tmp_path):
    options = "-map 0 -map 1 -map 1 -map 1 -c:a:2 mp2"
    languages = ["eng", "deu", "fra"]
    for index, language in enumerate(languages):
        options += f" -metadata:s:a:{index} language={language}"
        options += f" -filter:a:{index} volume=0:enable='gt(t,{index + 1})'"
    source = encode_source("h264", options)
    output = RelayOutput(tmp_path, source)
    entries = re.findall(
        r'LANGUAGE="(\w+)".*URI="(\w+)/media.m3u8"', output.read_playlist("index.m3u8")
    )
    assert [language for language, _ in entries] == languages
    for index, (_, rendition) in enumerate(entries):
        intervals = list_audible_intervals(*output.read_hls(rendition=rendition))
        assert intervals == pytest.approx([0, 10 * index + 11], abs=1)
    assert_same_frames(decode_hashes(*output.read_hls(rendition="video")), decode_hashes(source))


def test_ffmpeg_plays_the_second_language_of_a_remultiplexed_stream(start_cluster, tmp_path):
    source = encode_source(
        "h264_pyramid",
        "-t 40 -map 0 -map 1 -map 1 -c:a:1 ac3 -filter:a:0 volume=0 -metadata:s:a:1 language=deu",
    )
    (tmp_path / "input.ts").write_bytes(remultiplex_randomly(Multiplex(source), Random(5)))
    player = start_http_player(start_cluster(*SMALL_CLUSTER, "--input", tmp_path / "input.ts"))
    wait_for_playback([player], 0.3)
    for name in ("stream.ts", "stream.m3u8"):
        options = """-t 2 -map 0:v -map 0:a:m:language:deu -vf setpts=N/25/TB -fps_mode passthrough
            -c:v rawvideo -c:a pcm_s16le -f nut""".split()
        run_command(
            *FFMPEG,
            "-analyzeduration",
            1_500_000,
            "-i",
            player.url + name,
            *options,
            tmp_path / "output",
        )
        content = (tmp_path / "output").read_bytes()
        assert_frame_run(decode_hashes(content), decode_hashes(source))
        assert len(list_audible_intervals(content)) == 2


def test_captions_are_carried_and_declared(tmp_path):
    multiplex = Multiplex(encode_source("h264"))
    # Resume caption loading, the text "GOAL", end of caption, and erase displayed memory.
    pairs = {30: "9420", 31: "c74f", 32: "c14c", 33: "942f", 70: "942c", 71: "942f"}
    for index, pair in pairs.items():
        pes = multiplex.streams[VIDEO_PID][index]
        sei = bytes.fromhex(f"000001 06 0411 b50031 47413934 03 42ff fc{pair} ff0221 ff 80")
        pes.payload = pes.payload[:6] + sei + pes.payload[6:]
    output = RelayOutput(tmp_path, multiplex.serialize_stream())
    assert re.findall('INSTREAM-ID="(.*)"', output.read_playlist("index.m3u8")) == [
        "CC1",
        "SERVICE1",
    ]
    command = [*FFMPEG, *"-f lavfi -i movie=hls/000.normal.mp4[out0+subcc] -map s -f srt -".split()]
    assert b"GOAL" in subprocess.run(command, cwd=tmp_path, capture_output=True, check=True).stdout


def test_a_splice_cue_becomes_a_date_range_at_its_frame(tmp_path):
    multiplex = Multiplex(encode_source("h264_pyramid"))
    pts = multiplex.streams[VIDEO_PID][75].pts
    command = f"05 0000002a 7f ef fe{pts:08x} fe{30 * TICKS_PER_SECOND:08x} 0001 0000"
    multiplex.add_section_stream(
        0x86, 0x200, bytes.fromhex(f"fc3000 00 0000000000 00 fff014 {command} 0000")
    )
    playlists = RelayOutput(tmp_path, multiplex.serialize_stream()).read_playlist("media.m3u8")
    date = re.search(r"DATE-TIME:(.*)\n(#.*\n)*segment/3.m4s", playlists)[1]
    section = multiplex.tables[0x200][5:].rstrip(b"\xff").hex().upper()
    date_ms = round(datetime.datetime.fromisoformat(date).timestamp() * 1000)
    assert set(re.findall("#EXT-X-DATERANGE:(.*)", playlists)) == {
        f'ID="42-{date_ms}",START-DATE="{date}",PLANNED-DURATION=30.000,SCTE35-OUT=0x{section}'
    }
