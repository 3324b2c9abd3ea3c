"""The page's position controller, in Node.js with a mock of the video element."""

import pytest
from processes import REPOSITORY, run_command

SCRIPT = """
    globalThis.HTMLMediaElement = {HAVE_FUTURE_DATA: 3};
    const buffered = {length: 1, start: () => 1, end: () => 3};
    const video = {buffered, currentTime: Number(process.argv[1]), readyState: 2, videoWidth: 640};
    new LivePositionController(video).updatePosition(3);
    console.log(video.currentTime);"""


@pytest.mark.parametrize(("position_s", "expected_position_s"), [(7.7, 2.7), (3.1, 3.1)])
def test_seeks_back_if_the_media_clock_has_passed_the_buffer(position_s, expected_position_s):
    script = (REPOSITORY / "web/player/live_position.js").read_text() + SCRIPT
    result = run_command("node", "--input-type=module", "--eval", script, position_s)
    assert float(result.stdout) == pytest.approx(expected_position_s)
