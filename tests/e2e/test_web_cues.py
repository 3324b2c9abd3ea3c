"""The browser player's events for cues that arrive more than once."""

import pytest
from media_streams import SMALL_CLUSTER
from processes import wait_until
from repackaging import encode_source
from test_web_controls import ID3_TAG, METADATA_PID, RECORD_CUES, only_chromium, start_playback
from ts_remuxer import VIDEO_PID, Multiplex, Pes

pytestmark = [pytest.mark.real_time, pytest.mark.slow]


@only_chromium
def test_page_emits_no_copy_of_an_immediate_splice_or_a_tag(start_cluster, browser, tmp_path):
    multiplex = Multiplex(encode_source("h264"))
    section = bytes.fromhex("fc3000 00 0000000000 00 fff00a 05 0000002a 7f df 0001 0000 0000")
    multiplex.add_section_stream(0x86, 0x200, section)
    multiplex.add_section_stream(0x15, METADATA_PID, section)
    del multiplex.tables[METADATA_PID]
    multiplex.streams[METADATA_PID] = [
        Pes(METADATA_PID, 0xBD, frame.pts, frame.pts, frame.pts, ID3_TAG)
        for frame in 2 * multiplex.streams[VIDEO_PID][12::25]
    ]
    path = tmp_path / "input.ts"
    path.write_bytes(multiplex.serialize_stream())
    cluster = start_cluster(*SMALL_CLUSTER, "--input", path, "--loop-input")
    start_playback(browser, cluster.description["web_player_url"])
    browser.execute_script("window.eval(arguments[0])", RECORD_CUES)

    def list_times(cue_format):
        cues = browser.execute_script("return window.cues")
        return [cue["timeSeconds"] for cue in cues if cue["format"] == cue_format]

    wait_until(lambda: len(set(list_times("id3"))) >= 3, "three ID3 tags")
    tag_times = list_times("id3")
    assert tag_times == sorted(set(tag_times))
    assert len(list_times("scte35")) <= 1
