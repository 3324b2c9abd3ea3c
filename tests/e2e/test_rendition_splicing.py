"""MPEG-TS and HLS across rendition switches: ffmpeg decodes every moment once, without an error."""

import itertools
import subprocess
from random import Random

import pytest
from media_streams import FFMPEG
from repackaging import (
    FRAME_COUNT,
    FRAME_TICKS,
    STRICT_DECODING,
    RelayOutput,
    decode_frames,
    decode_hashes,
    encode_source,
)
from test_repackaging import list_audible_intervals
from ts_remuxer import (
    AUDIO_PID,
    VIDEO_PID,
    Multiplex,
    draw_boundaries,
    get_pid,
    repacketize_frames,
    split_packets,
)

GOP_SIZE = 25
AAC_FRAME_TICKS = 1920
OPEN_GOP_MPEG2 = "-c:v mpeg2video -bf 2 -sc_threshold 1000000000"
OTHER_PROGRAM = "-s 96x64 -mpegts_service_id 7 -mpegts_pmt_start_pid 256 -mpegts_start_pid 257"


def encode_rendition(video="h264_pyramid", options=""):
    # Without an offset, the muxer shifts the PTS by the reordering delay, which varies.
    return encode_source(video, f"-output_ts_offset 10 {options}")


def switch_renditions(directory, renditions, skipped_range=()):
    output = RelayOutput(directory, renditions[0], skipped_range, renditions[1:])
    # Continuity errors and truncated PES packets are warnings.
    options = "-v warning -err_detect explode -i - -map 0 -f null - -map 0 -c copy -f null -"
    command = [*FFMPEG, *options.split()]
    result = subprocess.run(command, input=output.transport_stream, capture_output=True)
    assert (result.returncode, result.stderr.decode()) == (0, "")
    return output


def select_video_frames(renditions):
    frames = [decode_frames(rendition) for rendition in renditions]
    return [frames[index // GOP_SIZE % len(frames)][index] for index in range(FRAME_COUNT)]


def read_audio_packets(content):
    """Returns the PTS and the size of each frame. The size of an AAC frame excludes ADTS."""
    options = """-v error -select_streams a:0 -show_entries packet=pts_time,size
        -of default=nokey=1:noprint_wrappers=1 -"""
    result = subprocess.run(["ffprobe", *options.split()], input=content, capture_output=True)
    values = result.stdout.split()
    header_size = 7 if content[0] == 0x47 else 0
    return [
        (round(float(time_s) * 90000), int(size) - header_size)
        for time_s, size in zip(values[::2], values[1::2], strict=True)
    ]


def list_steps(frames):
    return [second[0] - first[0] for first, second in itertools.pairwise(frames)]


def assert_seamless_switches(directory, renditions, has_aac=True):
    output = switch_renditions(directory, renditions)
    expected_video = select_video_frames(renditions)
    expected_audio = read_audio_packets(renditions[0])
    assert decode_frames(output.transport_stream) == expected_video
    assert read_audio_packets(output.transport_stream) == expected_audio

    hls = b"".join(output.read_hls("strict"))  # As FFmpeg's HLS demuxer reads it.
    # The last frame stays in the parser.
    video = decode_frames(hls, "v", STRICT_DECODING)[: FRAME_COUNT - 5]
    assert [frame.hash for frame in video] == [frame.hash for frame in expected_video[:-5]]
    audio = read_audio_packets(hls)
    assert set(list_steps(audio)) == {AAC_FRAME_TICKS}
    if has_aac:
        sizes, expected_sizes = ([size for _, size in item] for item in (audio, expected_audio))
        assert str(expected_sizes[5:-15])[1:-1] in str(sizes)
    return output


@pytest.mark.parametrize(
    "encodings",
    [
        [("h264_pyramid", ""), ("h264_pyramid", "-s 96x64"), ("h264_pyramid", "-crf 35")],
        [("h264_pyramid", ""), ("h264", f"{OTHER_PROGRAM} -profile:v baseline")],
        [("hevc", ""), ("hevc", OTHER_PROGRAM)],
        [("h264", "-pes_payload_size 2930"), ("h264", f"-pes_payload_size 1000 {OTHER_PROGRAM}")],
    ],
    ids=["sizes", "reordering", "hevc", "batched audio"],
)
def test_switches_keep_every_frame_and_the_first_pids(tmp_path, encodings):
    renditions = [encode_rendition(*encoding) for encoding in encodings]
    stream = assert_seamless_switches(tmp_path, renditions).transport_stream
    assert {*map(get_pid, split_packets(stream))} <= {*map(get_pid, split_packets(renditions[0]))}


@pytest.mark.parametrize("options", ["-crf 35 -qmin 20", "-s 96x64"])
@pytest.mark.parametrize(
    ("video", "codec"),
    [("h264_open_gop", ""), ("hevc_open_gop", ""), ("h264", OPEN_GOP_MPEG2)],
    ids=["h264", "hevc", "mpeg2"],
)
def test_switch_between_open_gops_shows_only_source_pictures(tmp_path, video, codec, options):
    renditions = [encode_rendition(video, f"{codec} -g 24 {extra}") for extra in ("", options)]
    output = RelayOutput(tmp_path, renditions[0], (), renditions[1:])
    hashes = set(decode_hashes(output.transport_stream))
    assert hashes <= set(decode_hashes(*renditions))
    assert len(hashes) >= FRAME_COUNT - 6 * 4  # Each of 6 switches omits its leading pictures.


@pytest.mark.parametrize("seed", [0, 1, 4, 5, 7, 11])
@pytest.mark.parametrize(
    ("video", "codec"),
    [("h264_open_gop", ""), ("hevc_open_gop", ""), ("h264", OPEN_GOP_MPEG2)],
    ids=["h264", "hevc", "mpeg2"],
)
def test_switch_between_open_gops_in_unaligned_pes_packets_shows_only_source_pictures(
    tmp_path, video, codec, seed
):
    # With `-crf 51`, several pictures share a transport packet.
    originals = [
        encode_rendition(video, f"{codec} -g 24 {extra}") for extra in ("", "-crf 51 -qmin 20")
    ]
    renditions = []
    for multiplex in map(Multiplex, originals):
        frames = multiplex.streams[VIDEO_PID]
        boundaries = draw_boundaries(frames, Random(seed))
        multiplex.streams[VIDEO_PID] = repacketize_frames(frames, boundaries)
        renditions.append(multiplex.serialize_stream())
    output = RelayOutput(tmp_path, renditions[0], (), renditions[1:])
    hashes = set(decode_hashes(output.transport_stream))
    assert hashes <= set(decode_hashes(*originals))
    assert len(hashes) >= FRAME_COUNT - 6 * 4


def test_switch_keeps_every_frame_of_several_batched_languages(tmp_path):
    options = "-map 0 -map 1 -map 1 -map 1 -pes_payload_size 2930 -b:a"
    renditions = [encode_rendition("h264", f"{options} {rate}") for rate in ("128k", "48k")]
    output = RelayOutput(tmp_path, renditions[0], (), renditions[1:])
    expected_count, frame_count = (
        len(decode_frames(stream, "a", stream_index=2))
        for stream in (renditions[0], output.transport_stream)
    )
    assert frame_count == expected_count


def test_other_audio_is_cut_between_pes_packets(tmp_path):
    renditions = [encode_rendition(options=f"-c:a ac3 {extra}") for extra in ("", OTHER_PROGRAM)]
    assert_seamless_switches(tmp_path, renditions, has_aac=False)


@pytest.mark.parametrize("seed", range(4))
def test_video_frames_need_not_start_pes_packets(tmp_path, seed):
    random = Random(seed)
    originals = [encode_rendition("h264", options) for options in ("", "-s 96x64")]
    renditions = []
    for multiplex in map(Multiplex, originals):
        frames = multiplex.streams[VIDEO_PID]
        multiplex.streams[VIDEO_PID] = repacketize_frames(frames, draw_boundaries(frames, random))
        renditions.append(multiplex.serialize_stream())
    stream = RelayOutput(tmp_path, renditions[0], (), renditions[1:]).transport_stream
    hashes = [frame.hash for frame in decode_frames(stream, "v", ["-err_detect", "explode"])]
    assert hashes == [frame.hash for frame in select_video_frames(originals)]


@pytest.mark.parametrize("pid", [VIDEO_PID, AUDIO_PID])
def test_rendition_that_ends_within_a_frame_leaves_only_whole_frames(tmp_path, pid):
    renditions = [
        encode_rendition("h264", f"-pes_payload_size 2930 {options}")
        for options in ("-crf 10", OTHER_PROGRAM)
    ]
    packets = split_packets(renditions[0])
    index = next(
        index
        for index in range(len(packets) * 5 // 12 // 7 * 7, len(packets), 7)
        if all(get_pid(item) == pid and not item[1] & 0x40 for item in packets[index - 3 :][:4])
    )
    output = switch_renditions(tmp_path, renditions, (188 * index, 188 * (index + 7)))
    frames = decode_frames(output.transport_stream)
    assert set(frames) < set(select_video_frames(renditions))
    assert len(frames) > FRAME_COUNT - GOP_SIZE
    assert sum(step != FRAME_TICKS for step in list_steps(frames)) == 1
    assert set(read_audio_packets(output.transport_stream)) < set(read_audio_packets(renditions[0]))


def test_no_audio_precedes_a_keyframe_with_an_earlier_pts(tmp_path):
    """Chromium would remove that audio at the switch, and play the rest early."""
    renditions = [encode_rendition(), encode_rendition("h264", "-profile:v baseline")]
    periods = switch_renditions(tmp_path, renditions).read_hls()
    assert len(periods) == FRAME_COUNT // GOP_SIZE
    for previous, period in itertools.pairwise(periods):
        assert read_audio_packets(previous)[-1][0] < decode_frames(period)[0].pts


def test_languages_keep_their_order_across_switches(tmp_path):
    def encode_languages(*languages):
        options = "-map 0 -map 1 -map 1"
        for index, language in enumerate(languages):
            volume = int(language == "eng")
            options += (
                f" -metadata:s:a:{index} language={language} -filter:a:{index} volume={volume}"
            )
        return encode_rendition("h264", options)

    output = switch_renditions(
        tmp_path, [encode_languages("eng", "ger"), encode_languages("ger", "eng")]
    )
    assert all(list_audible_intervals(period) for period in output.read_hls(rendition="audio0"))
    assert list_audible_intervals(*output.read_hls(rendition="audio1")) == []


def read_audio_bytes(stream):
    return b"".join(pes.payload for pes in Multiplex(stream).streams[AUDIO_PID])


def repacketize_audio(stream, pes_size, min_first_pes_size=700):
    multiplex = Multiplex(stream)
    # A first PES packet below 700 bytes can precede the keyframe at which the player joins.
    boundaries = range(max(pes_size, min_first_pes_size), len(read_audio_bytes(stream)), pes_size)
    multiplex.streams[AUDIO_PID] = repacketize_frames(multiplex.streams[AUDIO_PID], boundaries)
    return multiplex.serialize_stream()


@pytest.mark.parametrize("pes_sizes", [(700, 1100), (170, 170), (61, 2000), (2900, 333)])
def test_switch_keeps_audio_frames_that_span_pes_packets(tmp_path, pes_sizes):
    source = encode_rendition("h264")
    output = switch_renditions(tmp_path, [repacketize_audio(source, size) for size in pes_sizes])
    assert read_audio_bytes(output.transport_stream) == read_audio_bytes(source)
    assert read_audio_packets(output.transport_stream) == read_audio_packets(source)


@pytest.mark.parametrize("pes_size", [61, 700])
def test_skip_leaves_only_whole_audio_frames_if_they_span_pes_packets(tmp_path, pes_size):
    source = encode_rendition("h264")
    rendition = repacketize_audio(source, pes_size)
    offset = len(rendition) * 5 // 12 // 1316 * 1316
    output = switch_renditions(tmp_path, [rendition] * 2, (offset, offset + 1316))
    assert set(read_audio_packets(output.transport_stream)) < set(read_audio_packets(source))
