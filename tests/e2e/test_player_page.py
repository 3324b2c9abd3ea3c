"""The page of `fogrelay play --listen`, in Chromium and Firefox."""

import functools
import itertools
import json
import signal
import statistics
import time

import pytest
from browser import wait_for_substring
from host_stalls import measure_excused_duration_s
from media_streams import (
    H264,
    HEVC,
    SMALL_CLUSTER,
    UdpEncoder,
    assert_frame_run,
    encode_stream,
    hash_frames,
    open_url,
    read_frames,
    remove_repeated_headers,
    start_http_player,
)
from operator_commands import find_free_port
from page_streams import (
    CAPTION_TEXT,
    TONE_FREQUENCIES,
    corrupt_payloads,
    disturb_timestamps_and_stop_audio,
    encode_multilingual_stream,
    lose_video_packets,
)
from processes import wait_for_value, wait_until
from strict_limits import check_strict_limit
from test_playback import cause_skip


def select_viewers(*names):
    """Runs a test for each name of the form "<browser>-<format>"."""
    values = [name.split("-") for name in names]
    return pytest.mark.parametrize(
        ("shared_browser", "format_name"), values, indirect=["shared_browser"]
    )


def wait_for_frames(browser, count, predicate=lambda frame: True, timeout_s=30):
    frames = []

    def count_frames():
        frames.extend(filter(predicate, browser.take_frames()))
        return len(frames)

    wait_for_value(count_frames, lambda total: total >= count, f"{count} frames", timeout_s, 0.2)
    return frames


def is_frame_readable(frame):
    return frame["isReadable"]


def wait_for_new_match_clock_frames(browser):
    start_time_ms = time.time() * 1000
    wait_for_frames(browser, 10, lambda frame: (frame["captureTime"] or 0) > start_time_ms)


def get_text(browser, element_id):
    return browser.find_element("id", element_id).text


def wait_for_text(browser, element_id, text):
    wait_for_substring(functools.partial(get_text, browser), element_id, text)


def evaluate_on_video(browser, expression):
    return browser.execute_script(f"return document.querySelector('video').{expression}")


def select_option(browser, text):
    browser.find_element("xpath", f"//option[contains(., '{text}')]").click()


def wait_for_tone(browser, frequency):
    if browser.name == "firefox":  # Its Web Audio does not run without an audio device.
        return
    wait_for_value(
        lambda: browser.execute_script("return window.measureTone()"),
        lambda actual_frequency: abs(actual_frequency - frequency) < 50,
        f"a tone of {frequency} Hz",
    )


@pytest.fixture
def udp_relay(start_cluster):
    """Yields an idle UdpEncoder, and an HTTP player of its stream."""
    encoder = UdpEncoder(find_free_port())
    cluster = start_cluster(*SMALL_CLUSTER, "--input", f"udp://127.0.0.1:{encoder.port}")
    yield encoder, start_http_player(cluster)
    encoder.stop_event.set()


@select_viewers("chromium-ts", "firefox-hls")
def test_page_shows_the_true_delay_and_recovers_from_a_skip_and_a_hung_player(
    start_cluster, browser, format_name
):
    cluster = start_cluster(*SMALL_CLUSTER)
    player = start_http_player(cluster)
    browser.open_player_page(f"{player.url}?format={format_name}")
    frames = wait_for_frames(browser, 60, is_frame_readable)
    capture_times = [frame["captureTime"] for frame in frames]
    assert None not in capture_times and capture_times == sorted(capture_times)

    def read_delays_ms():
        recent_frames = wait_for_frames(browser, 15, is_frame_readable)[-15:]
        delays_ms = [frame["displayTime"] - frame["captureTime"] for frame in recent_frames]
        text = get_text(browser, "delay").replace("–", "nan")  # A stalled page shows no figure.
        return 1000 * float(text.split()[0]), statistics.median(delays_ms)

    def are_delays_close(delays_ms):
        return delays_ms[0] == pytest.approx(delays_ms[1], rel=0.4)

    check_strict_limit(are_delays_close(read_delays_ms()), "the first displayed delay is 40% off")
    # The page's figure lags behind a change of the delay.
    wait_for_value(
        read_delays_ms,
        are_delays_close,
        "a displayed delay within 40% of the measured one",
        timeout_s=5,
    )

    cause_skip(cluster, player)
    wait_for_new_match_clock_frames(browser)
    wait_for_value(lambda: get_text(browser, "skips"), int, "the page's skip count")

    player.process.send_signal(signal.SIGSTOP)
    wait_for_text(browser, "message", "fogrelay play does not answer")
    assert get_text(browser, "delay") == get_text(browser, "notice") == "–"
    player.process.send_signal(signal.SIGCONT)
    wait_for_new_match_clock_frames(browser)
    assert "transcoded" not in get_text(browser, "notice")


@select_viewers("chromium-hls", "firefox-ts")
def test_page_holds_the_picture_while_the_encoder_is_stopped(
    udp_relay, browser, tmp_path, format_name
):
    """Both streams send codec headers once. The first wraps its timestamps and has no audio."""
    first_path = encode_stream(
        tmp_path / "first.ts", audio_start_s=None, options="-output_ts_offset 95440"
    )
    second_path = encode_stream(tmp_path / "second.ts", width=256, options="-mpegts_start_pid 80")
    first_frames, second_frames = (
        remove_repeated_headers(read_frames(path), H264) for path in (first_path, second_path)
    )
    encoder, player = udp_relay
    encoder.send_frames(first_frames[:25])
    encoder.start_sending(first_frames[25:])
    browser.open_player_page(f"{player.url}?format={format_name}&embed")
    wait_for_frames(browser, 50)

    encoder.stop_sending()
    wait_for_text(browser, "message", "interrupted at its source")
    browser.take_frames()
    browser.execute_script(
        "document.onclick = () => document.querySelector('video').requestFullscreen()"
    )
    browser.find_element("id", "message").click()
    wait_until(
        lambda: browser.find_elements("css selector", "#message:popover-open"), "the top layer"
    )
    time.sleep(3)
    assert browser.take_frames() == [] and browser.count_restarts() == 0
    browser.execute_script("return document.exitFullscreen()")

    evaluate_on_video(browser, "pause()")
    encoder.start_sending(second_frames)
    wait_until(
        lambda: json.load(open_url(player.url + "status.json"))["live_duration_ms"] > 2000,
        "2 s of the second stream",
    )
    assert evaluate_on_video(browser, "paused") and browser.take_frames() == []
    evaluate_on_video(browser, "play().catch(() => {})")
    assert {frame["width"] for frame in wait_for_frames(browser, 20)[2:]} == {256}
    assert get_text(browser, "message") == ""


@select_viewers("chromium-ts")
def test_page_resumes_after_the_browser_froze_the_tab(start_cluster, browser, format_name):
    player = start_http_player(start_cluster(*SMALL_CLUSTER))
    browser.open_player_page(f"{player.url}?format={format_name}")
    wait_for_frames(browser, 5)
    browser.execute_cdp_cmd("Page.setWebLifecycleState", {"state": "frozen"})
    time.sleep(1)
    browser.execute_cdp_cmd("Page.setWebLifecycleState", {"state": "active"})
    browser.execute_cdp_cmd("Emulation.setFocusEmulationEnabled", {"enabled": True})  # Shows it.
    wait_for_new_match_clock_frames(browser)


def test_page_explains_a_refused_token_after_other_outputs_would_have_exited(
    start_cluster, browser
):
    cluster = start_cluster(*SMALL_CLUSTER)
    player = start_http_player(cluster, token="not-a-token")
    assert cluster.start_player(token="not-a-token").process.wait(timeout=30) == 1
    browser.get(player.url + "?embed")
    wait_for_text(browser, "message", "malformed. Get a new viewer token")
    assert player.process.poll() is None


@select_viewers("chromium-ts", "chromium-hls", "firefox-hls")
def test_page_offers_sound_each_language_and_captions(
    start_cluster, browser, tmp_path, format_name
):
    path = encode_multilingual_stream(tmp_path / "input.ts")
    player = start_http_player(start_cluster(*SMALL_CLUSTER, "--input", path, "--loop-input"))
    browser.open_player_page(f"{player.url}?format={format_name}")
    wait_for_text(browser, "unmute", "Turn on sound")
    browser.find_element("id", "unmute").click()
    wait_for_tone(browser, TONE_FREQUENCIES["English"])
    wait_for_value(lambda: get_text(browser, "unmute"), lambda text: text == "", "a hidden button")

    wait_for_text(browser, "captions", "CC1")
    select_option(browser, "CC1")
    select_option(browser, "German")
    wait_for_tone(browser, TONE_FREQUENCIES["German"])
    browser.take_frames()
    wait_for_frames(browser, 10)
    expression = "textTracks[0].activeCues[0]?.getCueAsHTML().textContent"
    wait_for_value(
        lambda: evaluate_on_video(browser, expression),
        lambda text: text == CAPTION_TEXT,
        "the caption",
    )
    assert "converted to AAC" in get_text(browser, "notice")
    assert browser.take_console_errors() == []


@select_viewers("chromium-ts", "chromium-hls", "firefox-ts")
def test_page_plays_through_damage_timestamp_steps_and_the_end_of_audio(
    udp_relay, browser, tmp_path, format_name
):
    frames = read_frames(encode_stream(tmp_path / "input.ts", options="-t 20"))
    encoder, player = udp_relay
    browser.open_player_page(f"{player.url}?format={format_name}")
    encoder.start_sending(lose_video_packets(disturb_timestamps_and_stop_audio(frames)))
    wait_until(lambda: player.read_events("play"), "the admission")  # Its retry time is random.
    wait_for_frames(browser, 125, timeout_s=12)
    assert browser.count_restarts() <= 1


@select_viewers("firefox-hls")
def test_page_loses_no_gop_at_a_splice_of_reordered_frames(
    udp_relay, browser, tmp_path, format_name
):
    frames = read_frames(encode_stream(tmp_path / "input.ts", options="-bf 3 -g 25"))
    encoder, player = udp_relay
    browser.open_player_page(f"{player.url}?format={format_name}")
    encoder.start_sending(frames[:50] * 15)
    wait_for_frames(browser, 75)
    assert evaluate_on_video(browser, "buffered.length") == 1 and browser.count_restarts() == 0


@pytest.mark.parametrize(
    ("shared_browser", "codec", "transform_frames"),
    [
        ("chromium", HEVC, list),
        ("chromium", f"{H264} -bf 0 -intra-refresh 1", list),
        ("chromium", H264, corrupt_payloads),
        ("firefox", "-c:v mpeg2video -bf 2", list),
    ],
    indirect=["shared_browser"],
    ids=["hevc", "intra_refresh", "bit_errors", "mpeg2"],
)
def test_page_shows_what_the_browser_cannot_decode(
    udp_relay, browser, tmp_path, codec, transform_frames
):
    frames = read_frames(encode_stream(tmp_path / "input.ts", codec))
    encoder, player = udp_relay
    browser.open_player_page(f"{player.url}?format=hls")
    encoder.start_sending(transform_frames(frames[5:]))
    wait_for_text(browser, "notice", "transcoded for this browser")
    browser.take_frames()
    assert wait_for_frames(browser, 40)[-1]["width"] == 320
    assert browser.count_restarts() <= 1


def encode_open_gop_stream(path, format_name):
    x264_options = {
        "ts": "keyint=24:bframes=7:ref=6",
        "hls": "keyint=26:cabac=0:slices=3:interlaced=1",
    }[format_name]
    codec = f"-c:v libx264 -x264-params open-gop=1:b-adapt=0:scenecut=0:{x264_options}"
    return encode_stream(path, codec)


@select_viewers("chromium-ts", "chromium-hls")
def test_page_needs_no_transcoding_after_it_falls_behind_in_open_gops(
    udp_relay, browser, tmp_path, format_name
):
    frames = read_frames(encode_open_gop_stream(tmp_path / "input.ts", format_name))
    encoder, player = udp_relay
    browser.open_player_page(f"{player.url}?format={format_name}")
    encoder.start_sending(frames * 3)
    # The page is still behind when the stream restarts with an IDR picture, at its frame 300.
    wait_for_frames(browser, 150)
    blocked_ms = {"ts": 1500, "hls": 3000}[format_name]
    browser.execute_script(f"for (const end = Date.now() + {blocked_ms}; Date.now() < end; );")
    browser.take_frames()
    wait_for_frames(browser, 75)
    assert "transcoded" not in get_text(browser, "notice")


@select_viewers("chromium-ts", "chromium-hls")
def test_page_starts_in_an_open_gop(udp_relay, browser, tmp_path, format_name):
    path = encode_open_gop_stream(tmp_path / "input.ts", format_name)
    encoder, player = udp_relay
    browser.open_player_page(f"{player.url}?format={format_name}")
    encoder.start_sending(read_frames(path)[10:])  # Without the only IDR picture.
    wait_for_frames(browser, 65)
    assert browser.count_restarts() == 0

    names = ["init/0.mp4", "segment/0.m4s?start", "segment/1.m4s"]
    hls_path = tmp_path / "hls.mp4"
    hls_path.write_bytes(b"".join(open_url(f"{player.url}hls/{name}").read() for name in names))
    assert_frame_run(hash_frames(hls_path), hash_frames(path))


@pytest.mark.parametrize("shared_browser", ["chromium"], indirect=True)
def test_second_language_plays_on_after_a_pause_of_the_encoder(start_cluster, browser, tmp_path):
    frames = read_frames(encode_multilingual_stream(tmp_path / "input.ts"))
    encoder = UdpEncoder(find_free_port())
    cluster = start_cluster(*SMALL_CLUSTER, "--input", f"udp://127.0.0.1:{encoder.port}")
    try:
        encoder.start_sending(frames * 10)
        browser.open_player_page(f"{start_http_player(cluster).url}?format=hls")
        wait_for_text(browser, "audio", "German")
        select_option(browser, "German")
        browser.take_frames()
        wait_for_frames(browser, 50)
        encoder.stop_sending()
        wait_for_text(browser, "message", "interrupted at its source")
        wait_until(lambda: evaluate_on_video(browser, "readyState") < 3, "the end of the buffer")
        browser.take_frames()
        encoder.start_sending(frames * 10)
        times_ms = [frame["displayTime"] for frame in wait_for_frames(browser, 150)[5:]]
    finally:
        encoder.stop_event.set()
    freeze_ms = max(later - earlier for earlier, later in itertools.pairwise(times_ms))
    assert freeze_ms <= 1500 + 1000 * measure_excused_duration_s()
