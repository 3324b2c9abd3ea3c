"""What ffmpeg decodes from the input, it also decodes from the browser player's MP4."""

import itertools
import struct
import subprocess
from random import Random

import pytest
from media_streams import FFMPEG
from processes import BUILD_DIRECTORY
from repackaging import (
    FRAME_COUNT,
    FRAME_TICKS,
    STRICT_DECODING,
    VIDEO_OPTIONS,
    RelayOutput,
    create_broadcast_multiplex,
    decode_frames,
    decode_hashes,
    encode_source,
    probe_stream,
)
from test_repackaging import assert_same_frames, assert_same_timing, list_audible_intervals
from ts_remuxer import AUDIO_PID, VIDEO_PID, Multiplex, remultiplex_randomly


def remux_stream(stream, audio_index=0, decodable_audio=()):
    """Returns the MP4 file and its MIME type."""
    command = [BUILD_DIRECTORY / "bin/offline_remux", str(audio_index), *decodable_audio]
    result = subprocess.run(command, input=stream, capture_output=True, check=True)
    return result.stdout, result.stderr.decode()


@pytest.mark.parametrize("video", VIDEO_OPTIONS)
@pytest.mark.parametrize("has_dts", [True, False])
def test_frames_and_timing_survive_any_legal_multiplex(video, has_dts):
    source = encode_source(video)
    multiplex = Multiplex(source)
    if has_dts:
        output, _ = remux_stream(remultiplex_randomly(multiplex, Random(video)))
    else:
        for pes in multiplex.streams[VIDEO_PID]:
            pes.dts = pes.pts
        output, _ = remux_stream(multiplex.serialize_stream())
    assert_same_frames(decode_hashes(output, input_options=STRICT_DECODING), decode_hashes(source))
    assert_same_timing(output, source)


def test_two_fields_are_one_sample():
    stream = create_broadcast_multiplex(has_fields=True).serialize_stream()
    assert_same_frames(decode_hashes(remux_stream(stream)[0]), decode_hashes(stream))


@pytest.mark.parametrize(
    ("video", "options", "codec"),
    [
        ("h264", "-profile:v baseline", "avc1.42"),
        ("h264_open_gop", "-pix_fmt yuv422p10le", "avc1.7a"),
        ("hevc", "-pix_fmt yuv420p10le", "hvc1.2."),
    ],
)
def test_sample_entry_has_the_cropped_size(video, options, codec):
    output, mime_type = remux_stream(encode_source(video, f"-t 1 -s 150x84 {options}"))
    assert mime_type.startswith(f'video/mp4; codecs="{codec}')
    assert struct.unpack_from(">HH", output, output.index(codec[:4].encode()) + 28) == (150, 84)


@pytest.mark.parametrize("layout", ["mono", "stereo", "4.0", "5.1", "7.1"])
def test_audio_that_stops_becomes_valid_silence(layout):
    multiplex = Multiplex(encode_source("h264", f"-ac 0 -af aformat=channel_layouts={layout}"))
    del multiplex.streams[AUDIO_PID][94:]  # After 2 s.
    output, _ = remux_stream(multiplex.serialize_stream())
    assert len(decode_hashes(output, kind="a", input_options=STRICT_DECODING)) >= 275
    assert list_audible_intervals(output) == pytest.approx([0, 20], abs=1)


def test_second_aac_track_is_selectable_and_other_codecs_are_omitted():
    source = encode_source("h264", "-map 0 -map 1 -map 1 -map 1 -c:a:1 mp2 -filter:a:2 volume=0")
    assert list_audible_intervals(remux_stream(source, 0)[0]) != []
    assert list_audible_intervals(remux_stream(source, 1)[0]) == []
    assert "mp4a" not in remux_stream(encode_source("h264", "-c:a ac3"))[1]


def test_a_new_audio_configuration_does_not_hold_the_video_back():
    multiplex = Multiplex(encode_source("h264"))
    mono_frames = Multiplex(encode_source("h264", "-ac 1")).streams[AUDIO_PID]
    multiplex.streams[AUDIO_PID][60:] = mono_frames[60:]  # Between two keyframes.
    _, mime_types = remux_stream(multiplex.serialize_stream())
    assert mime_types.splitlines()[0].count("video/mp4") == 2


@pytest.mark.parametrize(
    ("options", "codec"),
    [
        ("-c:a aac -mpegts_flags latm", "mp4a.40.2"),
        ("-c:a mp2", "mp3"),
        ("-c:a mp2 -ac 1 -ar 24000 -b:a 64k", "mp3"),
        ("-c:a libmp3lame -ar 44100", "mp3"),
        ("-c:a libmp3lame -ar 22050", "mp3"),
        *itertools.chain.from_iterable(
            [(f"-c:a ac3 {layout}", "ac-3"), (f"-c:a eac3 {layout}", "ec-3")]
            for layout in ["-ac 1 -ar 44100", "-ac 2", "-ac 4 -ar 32000", "-ac 6"]
        ),
    ],
)
def test_audio_that_the_browser_decodes_is_carried_and_continued_by_silence(options, codec):
    source = encode_source("h264", f"{options} -t 4")
    multiplex = Multiplex(source)
    packets = multiplex.streams[AUDIO_PID]
    del packets[len(packets) // 2 :]
    output, mime_type = remux_stream(multiplex.serialize_stream(), 0, [codec])
    assert mime_type.strip().endswith(f',{codec}"')
    options = ["-xerror", "-err_detect", "explode+crccheck"]
    frames = decode_frames(output, "a", options)
    assert frames[-1].pts - frames[0].pts > 3.8 * 90000
    decoder = ["-c:a", "mp3float"] if codec == "mp3" else []  # As for MP2 in MP4.
    expected_hashes = decode_hashes(source, kind="a", input_options=decoder)[5 : len(packets) - 2]
    assert "".join(expected_hashes) in "".join(frame.hash for frame in frames)
    assert list_audible_intervals(output) == pytest.approx([0, 20], abs=1)
    for entry in ("channels", "sample_rate"):
        assert probe_stream(output, "a", entry) == probe_stream(source, "a", entry)


@pytest.mark.parametrize(
    ("video", "options"),
    [
        ("h264", "-s 180x144"),
        ("h264_open_gop", "-s 176x144"),  # This ratio, 16:11, has an index in the SPS.
        ("hevc", "-s 180x144"),
        ("hevc", "-s 180x144 -x265-params log-level=error:scaling-list=default:temporal-layers=1"),
    ],
)
def test_sample_entry_has_the_aspect_ratio(tmp_path, video, options):
    source = encode_source(video, f"-t 2 -aspect 16:9 {options}")
    expected_ratio = tuple(map(int, probe_stream(source, "v", "sample_aspect_ratio").split(":")))
    for output in (remux_stream(source)[0], RelayOutput(tmp_path, source).read_hls()[0]):
        assert struct.unpack_from(">II", output, output.index(b"pasp") + 4) == expected_ratio


@pytest.mark.parametrize("video", ["h264_pyramid", "hevc"])
@pytest.mark.parametrize("delay_frame_count", [1, 2])
def test_b_frames_whose_pts_precedes_their_dts_keep_their_timing(video, delay_frame_count):
    source = encode_source(video)
    multiplex = Multiplex(source)
    for pes in multiplex.streams[VIDEO_PID]:
        pes.dts += delay_frame_count * FRAME_TICKS
    assert_same_timing(remux_stream(multiplex.serialize_stream())[0], source)


@pytest.mark.parametrize("interval", [5, 9, 23])
def test_no_frame_names_a_picture_that_the_decoder_lacks_after_a_loss(interval):
    """Chromium ends playback at each of the errors that this FFmpeg only logs."""
    multiplex = Multiplex(encode_source("h264_pyramid", "-preset medium -refs 4 -g 150"))
    del multiplex.streams[VIDEO_PID][interval::interval]
    output, _ = remux_stream(multiplex.serialize_stream())
    command = [*FFMPEG, *STRICT_DECODING, *"-threads 1 -i - -an -f null -".split()]
    assert subprocess.run(command, input=output, capture_output=True).stderr.decode() == ""
    assert len(decode_hashes(output)) >= FRAME_COUNT * (1 - 1.5 / interval)
