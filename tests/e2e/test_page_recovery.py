"""The page's position controller and stall detector, in Node.js."""

import pytest
from processes import REPOSITORY, run_command

POSITION_SCRIPT = """
    globalThis.HTMLMediaElement = {HAVE_FUTURE_DATA: 3};
    const buffered = {length: 1, start: () => 1, end: () => 3};
    const video = {buffered, currentTime: Number(process.argv[1]), readyState: 2, videoWidth: 640};
    new LivePositionController(video).updatePosition(3);
    console.log(video.currentTime);"""
STALL_SCRIPT = """
    const detector = new StallDetector();
    detector.addSegment(0, 0);
    let index = 1;
    while (index < 20 && !detector.addSegment(index / 4, 5 + index * process.argv[1])) index++;
    console.log(index < 20);"""


def run_module(path, script, argument):
    source = (REPOSITORY / path).read_text() + script
    return run_command("node", "--input-type=module", "--eval", source, argument).stdout.strip()


@pytest.mark.parametrize(("interval_s", "expected_output"), [(0.25, "true"), (0.01, "false")])
def test_a_burst_of_segments_after_an_outage_is_no_stall(interval_s, expected_output):
    output = run_module("web/package/src/stall_detector.js", STALL_SCRIPT, interval_s)
    assert output == expected_output


@pytest.mark.parametrize(("position_s", "expected_position_s"), [(7.7, 2.7), (3.1, 3.1)])
def test_seeks_back_if_the_media_clock_has_passed_the_buffer(position_s, expected_position_s):
    output = run_module("web/player/live_position.js", POSITION_SCRIPT, position_s)
    assert float(output) == pytest.approx(expected_position_s)
