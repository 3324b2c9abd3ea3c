"""Each test here is expected to fail. journal/bugs/ describes the bugs."""

import pytest
from media_streams import SMALL_CLUSTER, encode_stream
from open_bugs import OpenBugError
from test_page_recovery import run_module
from test_player_page import evaluate_on_video, wait_for_frames
from test_web_controls import only_chromium, start_playback

CEILING_SCRIPT = """
    const renditions = [4000, 2000, 1000].map((bitrateKbps) => ({bitrateKbps}));
    const ceiling = new RenditionCeiling();
    ceiling.excludeRendition(2000, renditions);
    console.log(...ceiling.selectDecodable(renditions).map((item) => item.bitrateKbps));"""


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="undecodable-rendition-is-a-ceiling.md")
def test_undecodable_rendition_leaves_the_higher_ones_available():
    output = run_module("web/package/src/rendition_ceiling.js", CEILING_SCRIPT)
    if output != "4000 1000":
        raise OpenBugError(f"the available bitrates are {output}")


@pytest.mark.xfail(raises=OpenBugError, reason="open-gop-ends-replay.md")
@only_chromium
def test_replay_plays_open_gops(start_cluster, browser, tmp_path):
    """Passes if the seek reaches a GOP without leading frames."""
    path = encode_stream(tmp_path / "input.ts", options="-t 40 -bf 3 -g 25 -x264-params open-gop=1")
    cluster = start_cluster(*SMALL_CLUSTER, "--input", path, "--loop-input")
    start_playback(browser, cluster.description["web_player_url"])
    wait_for_frames(browser, 150)
    restart_count = browser.count_restarts()
    evaluate_on_video(browser, "currentTime -= 3.3")
    browser.take_frames()
    wait_for_frames(browser, 25)
    if browser.count_restarts() > restart_count:
        raise OpenBugError("the page has restarted at the live position")
