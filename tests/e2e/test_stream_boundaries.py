"""The first audio frame of a player's output, and its last video frame before a loss."""

import itertools
import subprocess

import pytest
from media_streams import FFMPEG, encode_stream, get_publish_command, hash_frames
from operator_commands import find_free_address
from processes import wait_until
from repackaging import STRICT_DECODING, RelayOutput, decode_hashes
from test_rendition_splicing import encode_rendition, read_audio_bytes, repacketize_audio
from ts_remuxer import (
    AUDIO_PID,
    PACKET_SIZE,
    VIDEO_PID,
    Multiplex,
    get_pid,
    list_frame_offsets,
    repacketize_frames,
    split_packets,
)

DATAGRAM_SIZE = 7 * PACKET_SIZE
NULL_PACKET = b"\x47\x1f\xff\x10".ljust(PACKET_SIZE, b"\xff")


@pytest.mark.parametrize("is_ladder", [False, True])
@pytest.mark.parametrize("pes_size", [61, 170])
@pytest.mark.parametrize(
    "options",
    ["", "-c:a mp2", "-c:a libmp3lame -reservoir 0", "-c:a ac3", "-c:a eac3", "-mpegts_flags latm"],
)
def test_audio_starts_at_a_frame_after_a_join(tmp_path, options, pes_size, is_ladder):
    source = encode_rendition("h264", options)
    rendition = repacketize_audio(source, pes_size, min_first_pes_size=0)
    # The player joins at the second keyframe.
    packets = split_packets(rendition)
    video_indices = [index for index, packet in enumerate(packets) if starts_video_pes(packet)]
    stream = b"".join(packets[:2] + packets[video_indices[20] : video_indices[50]])
    output = RelayOutput(tmp_path, stream, (), [stream] * is_ladder).transport_stream

    audio = read_audio_bytes(output)
    frames = Multiplex(source).streams[AUDIO_PID]
    assert len(audio) > 5000
    assert read_audio_bytes(source).index(audio) in list_frame_offsets(frames)
    command = [*FFMPEG, *"-v warning -i - -map 0:a -frames:a 10 -f null -".split()]
    result = subprocess.run(command, input=output, capture_output=True)
    assert (result.returncode, result.stderr.decode()) == (0, "")


def starts_video_pes(packet):
    return get_pid(packet) == VIDEO_PID and packet[1] & 0x40 != 0


@pytest.mark.parametrize("is_ladder", [False, True])
@pytest.mark.parametrize("video", ["h264", "hevc"])
@pytest.mark.parametrize("pes_index", [80, 81])
def test_frame_before_a_skip_is_shown_exactly_if_it_is_whole(tmp_path, pes_index, video, is_ladder):
    """Each frame has two PES packets, and the skip starts at the one with `pes_index`."""
    source = encode_rendition(video, "-bf 0" if video == "hevc" else "")
    multiplex = Multiplex(source)
    offsets = list_frame_offsets(multiplex.streams[VIDEO_PID])
    middles = [(start + end) // 2 for start, end in itertools.pairwise(offsets)]
    multiplex.streams[VIDEO_PID] = repacketize_frames(
        multiplex.streams[VIDEO_PID], offsets + middles
    )
    # In a ladder, the frames 50 to 74 are again those of the first rendition.
    pes_index += 50
    packets = split_packets(multiplex.serialize_stream())
    index = [index for index, packet in enumerate(packets) if starts_video_pes(packet)][pes_index]
    padding = [NULL_PACKET] * (-index % 7)
    stream = b"".join(packets[:index] + padding + packets[index:])
    offset = (index + len(padding)) * PACKET_SIZE
    output = RelayOutput(tmp_path, stream, (offset, offset + DATAGRAM_SIZE), [stream] * is_ladder)

    frames = decode_hashes(source)
    expected = frames[: pes_index // 2] + frames[75:]
    # The file's last frame has no successor.
    assert decode_hashes(*output.read_hls(), input_options=STRICT_DECODING) == expected[:-1]
    if is_ladder:
        assert decode_hashes(output.transport_stream, input_options=STRICT_DECODING) == expected


def test_stopped_rtmp_rendition_plays_its_last_frame(start_cluster, pool, tmp_path):
    urls = [f"rtmp://{find_free_address()}/live/key" for _ in range(2)]
    paths = [
        encode_stream(tmp_path / "top.ts", options="-bf 0 -t 8.2"),
        encode_stream(tmp_path / "low.ts", kbps=400, options="-bf 0 -t 40"),
    ]
    cluster = start_cluster(
        "--site-count", 1, "--fog-count", 0, "--input", urls[0], "--input", urls[1],
        "--mean-rate-kbps", 1200, "--lower-renditions-kbps", 600,
    )  # fmt: skip
    player = cluster.start_player()
    for index, (path, url) in enumerate(zip(paths, urls, strict=True)):
        pool.start_process(f"encoder-{index}", get_publish_command(path, url))
    wait_until(
        lambda: (
            "rendition_stopped" in [event["reason"] for event in player.read_events("rendition")]
        ),
        "the switch",
    )
    player.stop()
    assert hash_frames(paths[0])[-1] in hash_frames(player.output_path, tolerates_errors=True)
