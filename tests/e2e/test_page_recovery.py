"""The page's modules, in Node.js."""

import re

import pytest
from processes import REPOSITORY, run_command

POSITION_SCRIPT = """
    globalThis.HTMLMediaElement = {HAVE_FUTURE_DATA: 3};
    const buffered = {length: 1, start: () => 1, end: () => 3};
    const video = {buffered, currentTime: Number(process.argv[1]), readyState: 2, videoWidth: 640};
    new LivePositionController(video).updatePosition(3);
    console.log(video.currentTime);"""
# The media arrives 0.4 s late once in each keyframe interval. Prints the share of the last 10 s at
# the normal rate, and the mean lag behind the undelayed media.
HOLD_SCRIPT = """
    globalThis.HTMLMediaElement = {HAVE_FUTURE_DATA: 3};
    let timeMs = 0, endSeconds = 10, normalCount = 0, lagSeconds = 0;
    performance.now = () => timeMs;
    const buffered = {length: 1, start: () => 0, end: () => endSeconds};
    const video = {buffered, currentTime: 9.7, playbackRate: 1, readyState: 4, videoWidth: 640};
    const controller = new LivePositionController(video);
    for (; timeMs < 25000; timeMs += 20) {
        if (timeMs % (1000 * process.argv[1]) >= 400 || timeMs < 1000) {
            endSeconds = 10 + timeMs / 1000;
        } else {
            controller.handleHeldChunk();
        }
        video.readyState = endSeconds - video.currentTime < 0.05 ? 2 : 4;
        if (video.readyState === 4) video.currentTime += 0.02 * video.playbackRate;
        controller.updatePosition(endSeconds);
        if (timeMs < 15000) continue;
        normalCount += video.playbackRate === 1;
        lagSeconds += 10 + timeMs / 1000 - video.currentTime;
    }
    console.log(normalCount / 500, lagSeconds / 500);"""
GAP_SCRIPT = """
    const buffered = {length: 2, start: (index) => [0, 1.4][index]};
    const video = {buffered, played: {length: 1, start: () => Number(process.argv[1])}};
    const guard = new VideoGapGuard(video);
    for (const position of [0.9, 1.2, 1.5, 1.8]) {
        video.currentTime = position;
        guard.checkPlayback(process.argv[2] === "True");
        if (video.currentTime !== position) console.log(position);
    }"""
STALL_SCRIPT = """
    const detector = new StallDetector();
    detector.addSegment(0, 0);
    let index = 1;
    while (index < 20 && !detector.addSegment(index / 4, 5 + index * process.argv[1])) index++;
    console.log(index < 20);"""
LOADER_SCRIPT = """
    const inFlightFragments = {main: {state: "IDLE"}, audio: {state: "PARSED"}};
    class BaseLoader {
        load(context, config, {onSuccess}) { onSuccess({data: ""}); }
        abort() {}
    }
    const loader = new (createPlaylistLoader(BaseLoader, () => ({inFlightFragments})))();
    loader.load({type: process.argv[1]}, {}, {onSuccess: () => console.log("delivered")});
    loader.abort();"""
SYNC_POSITION_SCRIPT = """
    class Hls {
        media = {currentTime: Number(process.argv[1])};
        latestLevelDetails = {edge: 30};
        streamController = {getNextPart() {}};
        audioStreamController = {getNextPart() {}};
        get liveSyncPosition() { return 29; }
    }
    console.log(createHlsPlayer(Hls, {}).liveSyncPosition);"""
# Two segments with parts of 0.32, 0.32, 0.32 and 0.08 s.
NEXT_PART_SCRIPT = """
    const [loadedCount, selectedIndex] = process.argv.slice(1).map(Number);
    class Hls {
        streamController = {getNextPart: () => selectedIndex};
        audioStreamController = {getNextPart: () => selectedIndex};
    }
    const parts = [0, 1, 2, 3, 0, 1, 2, 3].map((index, position) =>
        ({index, duration: index === 3 ? 0.08 : 0.32, loaded: position < loadedCount}));
    const {streamController, audioStreamController} = createHlsPlayer(Hls, {});
    const controllers = [streamController, audioStreamController];
    console.log(controllers.map((controller) => controller.getNextPart(parts)).join(" "));"""
DATES_SCRIPT = r"""
    const dates = new ContinuousDates();
    const formatSegment = (seconds) =>
        `#EXT-X-PROGRAM-DATE-TIME:${new Date(1000 * seconds).toISOString()}\n` +
        `#EXT-X-PART:DURATION=0.4\n#EXT-X-PART:DURATION=1.6\n#EXTINF:2.0,\na\n`;
    for (const [sequence, times] of [[1, [10, 12, 18]], [3, [18, 20]]]) {
        const playlist = `#ORIGIN-TIMES-MS:${times.map((s) => ` ${s}000 ${s}900`).join("")}\n` +
            `#EXT-X-MEDIA-SEQUENCE:${sequence}\n${times.map(formatSegment).join("")}`;
        console.log(...dates.rewritePlaylist(playlist).match(/\d+(?=\.000Z)/g));
    }
    console.log(dates.getOriginTime(16300), dates.getOriginTime(16500));"""
LIVE_SEEK_SCRIPT = """
    const sourceBuffer = {addEventListener() {}, appendBuffer() {}, buffered: []};
    globalThis.MediaSource = class extends Blob {
        readyState = "open";
        addEventListener() {}
        addSourceBuffer() { return sourceBuffer; }
    };
    const {MediaBuffer} = await import(process.argv[1]);
    const video = {buffered: []};
    const buffer = new MediaBuffer(video, {mimeType: "video/mp4"});
    buffer.appendSegment({timeSeconds: 20, rawAudioSeconds: null, bytes: new Uint8Array()});
    const [start, end] = process.argv.slice(2).map(Number);
    video.buffered = {length: 1, start: () => start, end: () => end};
    buffer.isLive = false;
    buffer.seekToLive();
    console.log(video.currentTime);"""
CAPTIONS_SCRIPT = """
    const listeners = {};
    const captions = {addFrame: (frame) => console.log(frame.timeSeconds), clearCaptions() {}};
    const video = {};
    new OverflowCaptions(video, captions).addListeners(
        {on(name, listener) { listeners[name] = listener; }},
        new Proxy({}, {get: (target, name) => name}));
    for (const pts of process.argv.slice(1)) {
        const samples = [{pts: Number(pts), bytes: new Uint8Array(5)}];
        listeners[pts === "reload" ? "MANIFEST_LOADING" : "FRAG_PARSING_USERDATA"]("", {samples});
    }"""
OUTDATED_PLAYLIST_SCRIPT = r"""
    const {OverflowMonitor} = await import(process.argv[1]);
    const monitor = new OverflowMonitor();
    for (const number of [1000, 999, 995, 1001, 1]) {
        const playlist = `#EXT-X-MEDIA-SEQUENCE:${number}\n#EXTINF:2.0,\na\n`;
        if (monitor.acceptPosition(playlist, process.argv[2])) console.log(number);
    }"""
PROBE_SCRIPT = """
    globalThis.origin = "https://page.example";
    globalThis.fetch = async (url) => { console.log(url); throw new Error("refused"); };
    const createSocket = () => new EventTarget();
    console.log(await probeHost("edge:1"));
    const socket = createWebSocket("edge:1");
    console.log(await probeHost("edge:1"));
    socket.dispatchEvent(new Event("open"));
    console.log(await probeHost("edge:1"));"""
RELAY_SCRIPT = """
    globalThis.WebSocket = class {};
    setRelayPort({postMessage() {}});
    const socket = createSocket("ws://edge/");
    socket.close();
    console.log(socket instanceof WebSocket, createSocket("ws://edge/") instanceof WebSocket);
    process.exit();"""
RELAY_START_SCRIPT = """
    const handlers = {};
    globalThis.setTimeout = (handler) => handlers.timeout = handler;
    globalThis.HTMLVideoElement = class { mozPaintedFrames() {} };
    globalThis.Worker = class {
        set onmessage(handler) { handler(); }
        postMessage() { console.log("port"); }
    };
    globalThis.SharedWorker = class {
        port = {set onmessage(handler) { handlers.message = handler; }};
        set onerror(handler) { handlers.error = handler; }
    };
    startWorker().then(() => console.log("started"));
    await new Promise(setImmediate);
    console.log("event");
    handlers[process.argv[1]]?.();"""
END_SCRIPT = """
    const status = {interruption: "The end.", interruptionCause: "ended"};
    for (const isAtEnd of [false, true])
        console.log(deriveState(status, {isAdvancing: true, hasPicture: true, isAtEnd}).name);"""


def run_script(source, *arguments):
    return run_command("node", "--input-type=module", "--eval", source, *arguments).stdout.strip()


def run_module(path, script, *arguments):
    """`script` must define what the module imports."""
    source = re.sub(r"(?m)^import .*", "", (REPOSITORY / path).read_text())
    return run_script(source + script, *arguments)


@pytest.mark.parametrize(("interval_s", "expected_output"), [(0.25, "true"), (0.01, "false")])
def test_a_burst_of_segments_after_an_outage_is_no_stall(interval_s, expected_output):
    output = run_module("web/package/src/stall_detector.js", STALL_SCRIPT, interval_s)
    assert output == expected_output


@pytest.mark.parametrize(
    ("loaded_count", "selected_index", "expected_index"),
    [(3, 4, 3), (2, 4, 2), (4, 4, 4), (1, 4, 4), (0, 4, 4), (0, 0, 0), (8, -1, -1)],
)
def test_last_part_of_a_segment_is_omitted_only_by_a_seek(
    loaded_count, selected_index, expected_index
):
    output = run_module(
        "web/player/hls_player.js", NEXT_PART_SCRIPT, loaded_count, f" {selected_index}"
    )
    assert output == f"{expected_index} {expected_index}"


@pytest.mark.parametrize(("position_s", "expected_position_s"), [(7.7, 2.7), (3.1, 3.1)])
def test_seeks_back_if_the_media_clock_has_passed_the_buffer(position_s, expected_position_s):
    output = run_module("web/player/live_position.js", POSITION_SCRIPT, position_s)
    assert float(output) == pytest.approx(expected_position_s)


@pytest.mark.parametrize("keyframe_interval_s", [1, 2, 4])
def test_keyframe_hold_adds_only_its_own_delay_at_a_steady_rate(keyframe_interval_s):
    output = run_module("web/player/live_position.js", HOLD_SCRIPT, keyframe_interval_s)
    normal_rate_share, lag_s = map(float, output.split())
    assert normal_rate_share == 1
    assert lag_s == pytest.approx(0.7, abs=0.08)


@pytest.mark.parametrize(
    ("played_start_s", "can_seek", "expected_output"),
    [(0, True, "1.5"), (1.45, True, ""), (0, False, "")],
)
def test_seeks_once_after_playing_through_a_video_gap(played_start_s, can_seek, expected_output):
    output = run_module("web/player/live_position.js", GAP_SCRIPT, played_start_s, can_seek)
    assert output == expected_output


@pytest.mark.parametrize(("kind", "expected_output"), [("level", "delivered"), ("audioTrack", "")])
def test_an_audio_part_defers_only_the_audio_playlist(kind, expected_output):
    assert run_module("web/player/playlist_loader.js", LOADER_SCRIPT, kind) == expected_output


@pytest.mark.parametrize(
    ("position_s", "expected_output"), [(20, "29"), (30.02, "null"), (40, "29")]
)
def test_an_underrun_past_the_playlist_causes_no_seek_back(position_s, expected_output):
    assert (
        run_module("web/player/hls_player.js", SYNC_POSITION_SCRIPT, position_s) == expected_output
    )


def test_playlist_dates_follow_the_media_time_across_a_pause():
    output = run_module("web/player/continuous_dates.js", DATES_SCRIPT)
    assert output.splitlines() == ["10 12 14", "14 16", "20300 21000"]


@pytest.mark.parametrize(
    ("range_s", "expected_position_s"), [((1, 20), 19.7), ((19.9, 20), 19.9), ((1, 19), 18.7)]
)
def test_live_button_seeks_to_buffered_media(range_s, expected_position_s):
    url = (REPOSITORY / "web/package/src/media_buffer.js").as_uri()
    assert float(run_script(LIVE_SEEK_SCRIPT, url, *range_s)) == pytest.approx(expected_position_s)


def test_overflow_captions_omit_a_repeated_part_and_restart_with_the_timeline():
    events = "40 41 40 5 reload 1".split()
    output = run_module("web/player/overflow_captions.js", CAPTIONS_SCRIPT, *events)
    assert output.split() == ["40", "41", "5", "1"]


@pytest.mark.parametrize(
    ("directory", "expected_numbers"),
    [(f"/signed/1-{'0' * 32}/", "1000 999 1001 1"), ("/other/", "1000 999 995 1001 1")],
)
def test_overflow_refuses_an_outdated_playlist_of_a_packager(directory, expected_numbers):
    url = (REPOSITORY / "web/player/overflow_monitor.js").as_uri()
    assert run_script(OUTDATED_PLAYLIST_SCRIPT, url, directory).split() == expected_numbers.split()


def test_an_edge_is_probed_until_a_websocket_has_opened():
    output = run_module("web/package/src/websocket_opening.js", PROBE_SCRIPT)
    assert output.split() == ["true", "https://edge:1/", "false", "true"]


def test_a_relay_that_does_not_answer_is_replaced_by_direct_sockets():
    assert run_module("web/package/src/websocket_relay.js", RELAY_SCRIPT) == "false true"


@pytest.mark.parametrize("event_name", ["message", "error", "timeout"])
def test_player_starts_after_the_relay_has_answered_or_failed(event_name):
    output = run_module("web/package/src/worker_loading.js", RELAY_START_SCRIPT, event_name)
    assert output.split() == ["event", *["port"] * (event_name == "message"), "started"]


def test_state_is_ended_as_soon_as_the_last_frames_have_played():
    assert run_module("web/package/src/player_state.js", END_SCRIPT).split() == ["playing", "ended"]
