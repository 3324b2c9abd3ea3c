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
from repackaging import RelayOutput
from test_contribution import get_origin_metric
from test_rendition_splicing import encode_rendition, read_audio_bytes, repacketize_audio


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="wrong-frames-in-unusual-streams.md")
def test_audio_starts_at_a_frame_after_a_join(tmp_path):
    rendition = repacketize_audio(encode_rendition("h264"), 170, min_first_pes_size=0)
    output = RelayOutput(tmp_path, rendition, (), [rendition])
    if not read_audio_bytes(output.transport_stream).startswith(b"\xff\xf1"):
        raise OpenBugError("the output's audio does not start with an ADTS header")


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
