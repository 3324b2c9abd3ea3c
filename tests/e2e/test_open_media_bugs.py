"""Open bugs of the ingest and the players. journal/bugs says why each remains."""

import pytest
from media_streams import (
    H264,
    KEYFRAME_INTERVAL,
    UdpEncoder,
    encode_stream,
    read_frames,
    remove_repeated_headers,
)
from open_bugs import OpenBugError
from operator_commands import find_free_port
from repackaging import RelayOutput, decode_frames
from test_contribution import get_origin_metric
from test_rendition_splicing import encode_rendition


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="switch-loses-second-language.md")
def test_switch_keeps_every_frame_of_several_batched_languages(tmp_path):
    options = "-map 0 -map 1 -map 1 -map 1 -pes_payload_size 2930 -b:a"
    renditions = [encode_rendition("h264", f"{options} {rate}") for rate in ("128k", "48k")]
    output = RelayOutput(tmp_path, renditions[0], (), renditions[1:])
    expected_count, frame_count = (
        len(decode_frames(stream, "a", stream_index=2))
        for stream in (renditions[0], output.transport_stream)
    )
    if frame_count < expected_count:
        raise OpenBugError(f"the output has {frame_count} of {expected_count} frames")


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="input-state-unknown-to-origin.md")
def test_origin_that_starts_after_the_only_codec_headers_plays(tmp_path):
    frames = remove_repeated_headers(read_frames(encode_stream(tmp_path / "source.ts")), H264)
    if not RelayOutput(tmp_path, b"".join(frames[KEYFRAME_INTERVAL:])).transport_stream:
        raise OpenBugError("the output is empty")


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="any-udp-sender-becomes-backup.md")
def test_stray_udp_sender_does_not_replace_a_paused_encoder(start_cluster, tmp_path):
    frames = read_frames(encode_stream(tmp_path / "source.ts"))[:25]
    port = find_free_port()
    cluster = start_cluster(
        "--site-count", 1, "--fog-count", 0, "--input", f"udp://127.0.0.1:{port}"
    )
    UdpEncoder(port).send_frames(frames)
    stray_encoder = UdpEncoder(port)
    stray_encoder.sockets[0].bind(("127.0.0.2", 0))
    stray_encoder.send_frames(frames)
    change_count = get_origin_metric(cluster, "ingest_sender_changes_total")
    if change_count > 1:
        raise OpenBugError("the stray sender became active")
    assert change_count == 1
