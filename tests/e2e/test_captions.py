"""Captions and cues of irregular streams in the pages."""

import pytest
from cdn import start_cache, start_packager
from media_streams import FFMPEG, SMALL_CLUSTER, encode_stream, start_http_player
from page_streams import (
    ACCESS_UNIT_DELIMITER,
    CAPTION_TEXT,
    FRAME_RATE,
    TONE_FREQUENCIES,
    create_caption_sei,
    encode_multilingual_stream,
)
from processes import run_command, wait_until
from repackaging import encode_source
from test_packager import send_viewers_to_cache
from test_page_recovery import CAPTIONS_SCRIPT, run_module
from test_player_page import evaluate_on_video, select_option, wait_for_text, wait_for_tone
from test_web_controls import RECORD_CUES, only_chromium, start_playback
from ts_remuxer import VIDEO_PID, Multiplex

FILTER_SCRIPT = """
    const filter = new CaptionFilter();
    for (const pair of process.argv.slice(1))
        if (filter.acceptPair(...Buffer.from(pair, "hex"))) console.log(pair);"""
BUFFER_SCRIPT = """
    Object.assign(video, {
        currentTime: 2,
        buffered: {length: 2, start: (index) => [1, 50][index], end: (index) => [3, 60][index]},
    });
    listeners.BUFFER_APPENDED("", {});"""


def encode_single_caption(path, duration_s=4):
    """Only the frames of one caption at 2 s, and of a text service, have SEI."""
    video_path = path.with_suffix(".h264")
    source_path = encode_stream(path, options=f"-bf 0 -t {duration_s}")
    run_command(*FFMPEG, "-i", source_path, "-c:v", "copy", video_path)
    frames = video_path.read_bytes().split(ACCESS_UNIT_DELIMITER)[1:]
    for index, pair in enumerate([b"\x14\x25", b"\x14\x70", b"Go", b"\x14\x2a", b"xx"]):
        frame_index = 2 * FRAME_RATE + index
        frames[frame_index] = create_caption_sei(pair) + frames[frame_index]
    video_path.write_bytes(b"".join(ACCESS_UNIT_DELIMITER + frame for frame in frames))
    run_command(*FFMPEG, "-r", FRAME_RATE, "-i", video_path, "-c:v", "copy", path)
    return path


@pytest.mark.real_time
@only_chromium
def test_caption_without_further_data_lasts_until_the_encoder_restarts(
    start_cluster, browser, tmp_path
):
    path = encode_single_caption(tmp_path / "input.ts")
    cluster = start_cluster(*SMALL_CLUSTER, "--input", path, "--loop-input")
    start_playback(browser, cluster.description["web_player_url"])
    wait_for_text(browser, "captions", "CC1")
    select_option(browser, "CC1")
    wait_until(lambda: evaluate_on_video(browser, "textTracks[0].cues.length") > 1, "two cues")
    start_s, end_s, text = (
        evaluate_on_video(browser, f"textTracks[0].cues[0].{name}")
        for name in ("startTime", "endTime", "text")
    )
    assert text == "Go" and 1.5 < end_s - start_s < 2.5


@pytest.mark.real_time
@only_chromium
def test_caption_without_further_data_is_erased_after_16_seconds(start_cluster, browser, tmp_path):
    path = encode_single_caption(tmp_path / "input.ts", duration_s=22)
    cluster = start_cluster(*SMALL_CLUSTER, "--input", path, "--loop-input")
    start_playback(browser, cluster.description["web_player_url"])
    wait_until(lambda: evaluate_on_video(browser, "textTracks.length"), "a caption", 60)
    wait_for_text(browser, "captions", "CC1")
    select_option(browser, "CC1")
    script = """const {textTracks: [{cues: [cue]}], currentTime} = document.querySelector("video");
        return currentTime > cue.endTime + 0.5 && cue.endTime - cue.startTime"""
    assert 15.5 < wait_until(lambda: browser.execute_script(script), "the cue's end", 60) < 16.5


@pytest.mark.real_time
@only_chromium
def test_interleaved_repetitions_of_two_cues_are_emitted_once(start_cluster, browser, tmp_path):
    multiplex = Multiplex(encode_source("h264", "-s 96x64"))
    for event_id in (1, 2):
        pts = multiplex.streams[VIDEO_PID][75 + event_id].pts
        command = f"05 {event_id:08x} 7f cf fe{pts:08x} 0001 0000"
        section = bytes.fromhex(f"fc3000 00 0000000000 00 fff00f {command} 0000")
        multiplex.add_section_stream(0x86, 0x200 + event_id, section)
    path = tmp_path / "input.ts"
    path.write_bytes(multiplex.serialize_stream())
    cluster = start_cluster(*SMALL_CLUSTER, "--input", path, "--loop-input")
    start_playback(browser, cluster.description["web_player_url"])
    browser.execute_script("window.eval(arguments[0])", RECORD_CUES)
    wait_until(lambda: browser.execute_script("return window.cues.length") >= 4, "four cues")
    cues = browser.execute_script("return window.cues")
    assert len({(cue["eventId"], cue["timeSeconds"]) for cue in cues}) == len(cues)


def test_filter_omits_program_data_and_the_text_of_either_channel():
    # XDS, then T3 with an erase command for CC3, then CC4, and a row address that resumes T3.
    pairs = "1525 4141 0103 7878 0f1d 152a 7878 152c 7878 1d25 4242 1470 7878 1525 4343".split()
    output = run_module("web/player/caption_filter.js", FILTER_SCRIPT, *pairs)
    assert output.split() == "1525 4141 152c 1d25 4242 1525 4343".split()


def test_overflow_decodes_the_captions_of_a_repeated_frame_once():
    times = "40 40.04 40.08 40.05 40.09 40.13".split()
    output = run_module("web/player/overflow_captions.js", CAPTIONS_SCRIPT, *times)
    assert output.split() == ["40", "40.04", "40.08", "40.13"]


def test_overflow_captions_advance_with_the_buffer():
    script = CAPTIONS_SCRIPT + BUFFER_SCRIPT
    assert run_module("web/player/overflow_captions.js", script) == "2.75"


@pytest.mark.real_time
@only_chromium
def test_page_of_the_native_player_offers_captions_and_languages_in_the_overflow(
    start_cluster, browser, tmp_path
):
    path = encode_multilingual_stream(tmp_path / "input.ts")
    cluster = start_cluster(*SMALL_CLUSTER, "--input", path, "--loop-input")
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster)))
    browser.open_player_page(start_http_player(cluster).url)
    wait_for_text(browser, "captions", "CC1")
    wait_for_text(browser, "audio", "German")
    browser.find_element("id", "unmute").click()
    select_option(browser, "CC1")
    select_option(browser, "German")
    wait_for_tone(browser, TONE_FREQUENCIES["German"])
    expression = "textTracks[0].activeCues[0]?.getCueAsHTML().textContent"
    wait_until(lambda: evaluate_on_video(browser, expression) == CAPTION_TEXT, "the caption")
