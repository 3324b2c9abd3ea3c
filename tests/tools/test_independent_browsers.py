"""The independent check reads a browser's frames, pictures and stripe headers."""

import re
import zlib

import pytest
from boundary_record import Chunk, Record, Release, Session
from browser_player import BrowserPlayer, expand_rtp_payload
from promise_rules import check_pictures
from seeded_stream import ACCESS_UNIT_DELIMITER, PACKET_SIZE, OutputSummary
from video_stream import START_CODE, VideoStream, get_clip_path

# The sizes leave from 3 to 0 bytes of stuffing, and then almost a packet.
SLICES = [b"\x41" + bytes([size]) * size for size in range(176, 182)]


@pytest.fixture
def stream(tmp_path):
    clip = b"".join(ACCESS_UNIT_DELIMITER + START_CODE + unit for unit in SLICES)
    get_clip_path(tmp_path, 500).write_bytes(clip)
    return VideoStream(tmp_path, 1, (500,))


def test_the_transport_stream_repeats_the_slices_of_the_clip(stream):
    packets = re.findall(rb"(?s).{188}", stream.data)[2:]
    payload = b"".join(p[5 + p[4] :] if p[3] & 0x20 else p[4:] for p in packets)
    units = [unit.rstrip(b"\0") for unit in payload.split(START_CODE) if unit.startswith(b"\x41")]
    assert units == (SLICES * 9)[:50]


def test_a_flipped_bit_in_a_slice_is_a_foreign_packet(stream):
    data = bytearray(stream.data)
    data[3 * PACKET_SIZE + 100] ^= 1
    summary = OutputSummary()
    summary.add_bytes(stream, bytes(data))
    assert summary.foreign_packet_count == 1


def test_a_browsers_frame_with_another_checksum_is_foreign(stream, tmp_path):
    player = BrowserPlayer(Session("player-0", 0), stream, tmp_path)
    starts = stream.frame_starts
    for frame_index, slice_index in [(1, 1), (2, 2), (3, 0), (4, 4)]:
        player.add_frame(starts[frame_index], zlib.crc32(SLICES[slice_index]))
    assert player.output.runs == [[starts[1], starts[3]], [starts[4], starts[5]]]
    assert player.output.foreign_packet_count == 1


@pytest.mark.parametrize("short_header", [b"\x05\x01", b"\x81"])
def test_a_short_stripe_header_continues_the_last_whole_one(short_header):
    headers = {}
    expand_rtp_payload(bytes.fromhex("c0451702fe"), 0, headers)
    assert expand_rtp_payload(short_header, 0, headers) == bytes.fromhex("c045170301")


@pytest.mark.parametrize(("frozen_duration_s", "is_breach"), [(2, False), (7, True)])
def test_a_browser_that_plays_chunks_must_present_pictures(frozen_duration_s, is_breach):
    record, times = Record(0, deadline=2, keyframe_interval=1), [i / 10 for i in range(200)]
    record.chunks = {index: Chunk(t0, index, index + 1) for index, t0 in enumerate(times)}
    session = Session("player-0", 0, is_browser=True)
    session.releases = [Release(t0, index, True) for index, t0 in enumerate(times)]
    session.picture_times = [time for time in times if not 5 < time < 5 + frozen_duration_s]
    record.sessions = [session]
    assert any(check_pictures(record)) == is_breach
