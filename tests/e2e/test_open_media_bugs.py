"""Open bugs of the ingest and the players. journal/bugs says why each remains."""

import pytest
from open_bugs import OpenBugError
from repackaging import RelayOutput
from test_rendition_splicing import encode_rendition, read_audio_bytes, repacketize_audio


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="wrong-frames-in-unusual-streams.md")
def test_audio_starts_at_a_frame_after_a_join(tmp_path):
    rendition = repacketize_audio(encode_rendition("h264"), 170, min_first_pes_size=0)
    output = RelayOutput(tmp_path, rendition, (), [rendition])
    if not read_audio_bytes(output.transport_stream).startswith(b"\xff\xf1"):
        raise OpenBugError("the output's audio does not start with an ADTS header")
