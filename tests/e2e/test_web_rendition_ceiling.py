"""The renditions that the browser player offers."""

import pytest
from media_streams import HEVC, SMALL_CLUSTER, encode_stream
from processes import wait_until
from test_page_recovery import run_module
from test_player_page import wait_for_text
from test_web_controls import only_chromium
from web_viewer import send_control

CEILING_SCRIPT = """
    const renditions = [4000, 2000, 1000].map((bitrateKbps) => ({bitrateKbps}));
    const ceiling = new RenditionCeiling();
    ceiling.excludeRendition(2000, renditions);
    console.log(...ceiling.selectDecodable(renditions).map((item) => item.bitrateKbps));"""


def test_undecodable_rendition_leaves_the_higher_ones_available():
    output = run_module("web/package/src/rendition_ceiling.js", CEILING_SCRIPT)
    assert output == "4000 1000"


@pytest.mark.real_time
@only_chromium
def test_page_is_not_unsupported_while_it_leaves_an_undecodable_rendition(
    start_cluster, browser, tmp_path
):
    options = """-map 0 -map 0 -map 1 -c:v:1 libx264 -g 50 -sc_threshold 0
        -x265-params log-level=error:open-gop=0:scenecut=0
        -program program_num=1:st=0:st=2 -program program_num=2:st=1:st=2"""
    path = encode_stream(tmp_path / "input.ts", HEVC, kbps=350, options=options)
    cluster = start_cluster(
        *SMALL_CLUSTER, "--input", path, "--loop-input", "--lower-renditions-kbps", 500
    )
    send_control(cluster, "freeze-joins")
    browser.open_player_page(cluster.description["web_player_url"])
    wait_for_text(browser, "message", "Waiting for admission")
    browser.execute_script("""window.states = [];
        fogrelayPlayer.addEventListener("statechange", ({detail}) => states.push(detail))""")
    send_control(cluster, "resume-joins")
    script = """return states.some(({detail}) => detail.includes("no decoder"))
        && states.at(-1).name === "playing" && states.map(({name}) => name)"""
    names = wait_until(lambda: browser.execute_script(script), "the return to H.264")
    assert "unsupported" not in names
