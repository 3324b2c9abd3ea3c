"""Input as encoders send it. In each test one viewer watches throughout, and one joins late.

Each fault runs on three pairs of protocol and codec, or with FOGRELAY_ALL_PAIRS=1 on all six.
"""

import functools
import itertools
import os
import signal
import time

import pytest
from cluster import Cluster
from flv_streams import FLV_HEADER, read_flv_frames
from media_streams import (
    FFMPEG,
    FRAME_RATE,
    H264,
    HEVC,
    KEYFRAME_INTERVAL,
    SMALL_CLUSTER,
    ConnectedEncoder,
    UdpEncoder,
    assert_frame_run,
    encode_stream,
    get_publish_command,
    hash_frames,
    read_frames,
    remove_repeated_headers,
    save_last_hls_period,
    start_http_player,
)
from operator_commands import find_free_port
from processes import ProcessPool, run_command, run_fogrelay, wait_until
from stream_checks import (
    MAX_CHUNK_SIZE,
    PACKET_SIZE,
    assert_no_losses,
    assert_no_skips,
    find_contiguous_run,
    has_logged_loss,
)

pytestmark = pytest.mark.real_time

MAX_PREAMBLE_PACKET_COUNT = 3
FRAME_COUNT_BEFORE_FAULT = 2 * KEYFRAME_INTERVAL
OTHER_PIDS = "-mpegts_pmt_start_pid 0x40 -mpegts_start_pid 0x50 -mpegts_service_id 7"
CODECS = {"h264": H264, "hevc": HEVC}
PAIRS = [("udp", "h264"), ("srt", "hevc"), ("rtmp", "hevc")]
if os.environ.get("FOGRELAY_ALL_PAIRS"):
    PAIRS = list(itertools.product(["udp", "srt", "rtmp"], CODECS))
on_each_pair = pytest.mark.parametrize(("protocol", "codec_name"), PAIRS)


class Broadcast:
    """A small cluster that listens for an encoder, with one viewer."""

    def __init__(self, pool, url_format, kbps=1000):
        self.directory = pool.directory
        self.kbps = kbps
        self.port = find_free_port()
        self.url = url_format.format(f"127.0.0.1:{self.port}")
        arguments = [*SMALL_CLUSTER, "--input", self.url, "--mean-rate-kbps", kbps]
        self.cluster = Cluster(pool, self.directory / "cluster", arguments)
        self.viewer = start_http_player(self.cluster)

    def read_origin_log(self):
        return (self.cluster.directory / self.cluster.get_members("origin")[0].log).read_text()

    def count_discontinuities(self):
        return self.cluster.get_members("origin")[0].get_metrics()["ingest_discontinuities_total"]

    def count_sender_changes(self):
        return self.cluster.get_members("origin")[0].get_metrics()["ingest_sender_changes_total"]

    def wait_for_video(self, player, duration_s):
        target_size = player.get_played_size() + duration_s * self.kbps * 125
        wait_until(lambda: player.get_played_size() >= target_size, f"{duration_s} s of video")

    def add_late_joiner(self):
        self.wait_for_video(self.viewer, 0.6)
        late_joiner = self.cluster.start_player()
        self.wait_for_video(late_joiner, 1)
        return late_joiner

    def assert_hls_shows(self, source_hashes):
        hls_path = save_last_hls_period(self.viewer, self.directory / "hls.mp4")
        assert_frame_run(hash_frames(hls_path), source_hashes, has_logged_loss(self.viewer))


def assert_output_shows(player, source_hashes):
    assert_frame_run(hash_frames(player.output_path), source_hashes, has_logged_loss(player))


def assert_output_is_suffix(player, sent_bytes):
    """Returns the size of the suffix of the input that follows the preamble."""
    tail = sent_bytes[-20 * PACKET_SIZE :]
    wait_until(lambda: player.output_path.read_bytes().endswith(tail), "the last input byte")
    body = player.output_path.read_bytes()[MAX_PREAMBLE_PACKET_COUNT * PACKET_SIZE :]
    if lost_chunk_count := assert_no_losses(player):
        suffix = sent_bytes[-len(body) - lost_chunk_count * MAX_CHUNK_SIZE :]
        assert find_contiguous_run(body, suffix, lost_chunk_count) is not None
    else:
        assert sent_bytes.endswith(body)
    return len(body)


class TsBroadcast(Broadcast):
    """The test sends each frame, over UDP or SRT."""

    def __init__(self, pool, protocol, kbps=1000):
        super().__init__(pool, protocol + "://{}", kbps)
        self.encoder = self.create_encoder()

    def create_encoder(self):
        if self.url.startswith("udp"):
            return UdpEncoder(self.port)
        return ConnectedEncoder(self.cluster.pool, self.url)

    def read_frames(self, path, codec=None):
        """With `codec`, only the first frame has codec headers."""
        return remove_repeated_headers(read_frames(path), codec) if codec else read_frames(path)

    def start_stream(self, frames):
        """Sends whole keyframe intervals until the viewer plays, and returns the other frames."""
        played_size = self.viewer.get_played_size()
        while self.viewer.get_played_size() == played_size:
            assert frames, self.viewer.read_log()
            self.encoder.send_frames(frames[:FRAME_COUNT_BEFORE_FAULT])
            frames = frames[FRAME_COUNT_BEFORE_FAULT:]
        return frames

    def finish_stream(self, frames, source_path):
        """Sends `frames`, which show pictures of `source_path`, and checks every output."""
        size_before_fault = len(self.encoder.sent_bytes)
        self.encoder.start_sending(frames)
        try:
            # A join starts at the edge's newest keyframe, which must be later than frames[0].
            self.wait_for_frames(frames[: KEYFRAME_INTERVAL + 1], size_before_fault)
            late_joiner = self.add_late_joiner()
        finally:
            self.encoder.stop_sending()

        source_hashes = hash_frames(source_path)
        self.assert_viewers_receive(late_joiner, size_before_fault)
        late_joiner.stop()
        assert_output_shows(late_joiner, source_hashes)
        self.assert_hls_shows(source_hashes)

    def wait_for_frames(self, frames, input_offset):
        """Waits until the viewer's output ends after `frames`, which start at `input_offset`."""
        end_offset = input_offset + sum(map(len, frames))

        def has_passed_frames():
            tail = self.viewer.output_path.read_bytes()[-20 * PACKET_SIZE :]
            return tail in self.encoder.sent_bytes[end_offset:]

        # The earlier input may be a copy of the same bytes.
        self.wait_for_video(self.viewer, 0.1)
        wait_until(has_passed_frames, f"output beyond input offset {end_offset}")

    def assert_output_is_current(self, player):
        assert_output_is_suffix(player, self.encoder.sent_bytes)

    def assert_viewers_receive(self, late_joiner, size_before_fault):
        viewer_size = assert_output_is_suffix(self.viewer, self.encoder.sent_bytes)
        late_size = assert_output_is_suffix(late_joiner, self.encoder.sent_bytes)
        assert viewer_size > len(self.encoder.sent_bytes) - size_before_fault > late_size


class FlvBroadcast(TsBroadcast):
    """The origin remuxes RTMP, so pictures are compared instead of bytes."""

    def create_encoder(self):
        return ConnectedEncoder(self.cluster.pool, self.url + "/any/key", FLV_HEADER)

    def read_frames(self, path, _codec=None):
        return read_flv_frames(path)

    def wait_for_frames(self, frames, _input_offset):
        self.wait_for_video(self.viewer, len(frames) / FRAME_RATE)

    def assert_output_is_current(self, player):
        def is_suffix():
            body = player.output_path.read_bytes()[MAX_PREAMBLE_PACKET_COUNT * PACKET_SIZE :]
            return body and self.viewer.output_path.read_bytes().endswith(body)

        wait_until(is_suffix, "the same last bytes at both viewers")
        assert_no_skips(self.viewer)
        assert_no_skips(player)

    def assert_viewers_receive(self, late_joiner, _size_before_fault):
        time.sleep(0.3)  # For the last frames.
        self.assert_output_is_current(late_joiner)


def create_broadcast(pool, protocol, kbps=1000):
    return (FlvBroadcast if protocol == "rtmp" else TsBroadcast)(pool, protocol, kbps)


@pytest.fixture(scope="module")
def get_shared_broadcast(tmp_path_factory):
    """One cluster and one viewer go through all faults of a protocol."""
    pools = []

    @functools.cache
    def get_broadcast(protocol):
        pools.append(ProcessPool(tmp_path_factory.mktemp(protocol)))
        return create_broadcast(pools[-1], protocol)

    yield get_broadcast
    for pool in pools:
        pool.stop_processes()


@pytest.fixture
def protocol():
    return "udp"


@pytest.fixture
def broadcast(get_shared_broadcast, protocol):
    shared_broadcast = get_shared_broadcast(protocol)
    if protocol == "udp":
        shared_broadcast.encoder.set_datagram_format()
    elif protocol == "rtmp":  # The origin closes a connection after 30 s without input.
        shared_broadcast.encoder.reconnect()
    return shared_broadcast


def assert_continuous_playback(broadcast, path, frames):
    frames = broadcast.start_stream(frames)
    discontinuity_count = broadcast.count_discontinuities()
    broadcast.finish_stream(frames, path)
    assert broadcast.count_discontinuities() == discontinuity_count


@pytest.mark.parametrize(
    ("encoder_options", "datagram_format"),
    [
        pytest.param("", {"sizes": [188]}, id="188-bytes"),
        pytest.param("", {"sizes": [1000, 1, 187, 1473]}, id="unaligned"),
        pytest.param("", {"header": b"\x80\x21" + bytes(10)}, id="rtp"),
        pytest.param("-muxrate 1200k -flags +ildct+ilme", {}, id="null-packets-and-interlacing"),
    ],
)
def test_continuous_udp_input(broadcast, tmp_path, encoder_options, datagram_format):
    path = encode_stream(tmp_path / "input.ts", options=encoder_options)
    broadcast.encoder.set_datagram_format(**datagram_format)
    assert_continuous_playback(broadcast, path, read_frames(path))


@on_each_pair
def test_20_mbps(pool, tmp_path, protocol, codec_name):
    path = encode_stream(tmp_path / "input.ts", CODECS[codec_name], kbps=20000)
    broadcast = create_broadcast(pool, protocol, kbps=20000)
    if protocol == "udp":
        broadcast.encoder.set_datagram_format(sizes=[1316, 65507, 9400])
    assert_continuous_playback(broadcast, path, broadcast.read_frames(path))


@pytest.mark.parametrize(("protocol", "codec_name"), sorted({*PAIRS, ("udp", "hevc")}))
def test_codec_headers_are_sent_only_once_and_timestamps_wrap(broadcast, tmp_path, codec_name):
    codec = CODECS[codec_name]
    path = encode_stream(tmp_path / "input.ts", codec, width=288, options="-output_ts_offset 95441")
    assert_continuous_playback(broadcast, path, broadcast.read_frames(path, codec))


@on_each_pair
@pytest.mark.parametrize(
    "fault", ["timestamps-restart", "pids-and-codec-change", "pmt-gains-audio", "reconnection"]
)
def test_encoder_restarts(broadcast, tmp_path, codec_name, fault):
    codec = CODECS[codec_name]
    first_options, second_options = {
        "timestamps-restart": ({"options": "-output_ts_offset 5000"}, {}),
        "pids-and-codec-change": (
            {"codec": H264 if codec == HEVC else HEVC},
            {"options": OTHER_PIDS},
        ),
        "pmt-gains-audio": ({"audio_start_s": None}, {}),
        "reconnection": ({}, {"width": 256}),
    }[fault]
    first_path = encode_stream(tmp_path / "first.ts", **{"codec": codec} | first_options)
    second_path = encode_stream(tmp_path / "second.ts", codec, **second_options)
    frames = broadcast.read_frames(second_path, codec)
    broadcast.start_stream(broadcast.read_frames(first_path))
    time.sleep(0.3)  # SRT delivers with a delay.
    discontinuity_count = broadcast.count_discontinuities()
    if fault == "reconnection":
        broadcast.encoder.reconnect()
    broadcast.finish_stream(frames, second_path)
    assert broadcast.count_discontinuities() > discontinuity_count


@on_each_pair
def test_audio_starts_seconds_after_video(broadcast, tmp_path, codec_name):
    path = encode_stream(tmp_path / "input.ts", CODECS[codec_name], audio_start_s=2)
    frames = broadcast.start_stream(broadcast.read_frames(path))
    broadcast.encoder.send_frames(frames[:30])
    broadcast.finish_stream(frames[30:], path)
    run_command(*FFMPEG, "-i", broadcast.directory / "hls.mp4", *"-map 0:a -f null -".split())


@on_each_pair
def test_stream_pauses_for_longer_than_the_playout_deadline(broadcast, tmp_path, codec_name):
    path = encode_stream(tmp_path / "input.ts", CODECS[codec_name])
    frames = broadcast.start_stream(broadcast.read_frames(path))
    time.sleep(2.5)
    joiner_in_pause = broadcast.cluster.start_player()
    time.sleep(1)
    broadcast.finish_stream(frames, path)
    broadcast.assert_output_is_current(joiner_in_pause)


@pytest.mark.parametrize("protocol", ["rtmp"])
def test_dead_connections_do_not_block_further_reconnections(broadcast, tmp_path):
    frames = broadcast.read_frames(encode_stream(tmp_path / "input.ts"))
    for _ in range(6):
        broadcast.encoder.reconnect()
        count = broadcast.count_sender_changes()
        broadcast.encoder.start_sending(frames)
        wait_until(lambda old=count: broadcast.count_sender_changes() > old, "a takeover", 8)
        time.sleep(0.5)
        broadcast.encoder.stop_sending()


def test_input_that_is_not_a_transport_stream_gets_an_error_with_the_cause(broadcast, tmp_path):
    path = encode_stream(tmp_path / "input.ts")
    mp4_path = tmp_path / "input.mp4"
    run_command(*FFMPEG, "-i", path, "-c", "copy", mp4_path)
    expected_text = "is not an MPEG transport stream: it looks like an MP4"
    result = run_fogrelay("up", "--state-dir", tmp_path / "up", "--input", mp4_path, check=False)
    assert result.returncode == 1 and expected_text in result.stderr

    frames = broadcast.start_stream(read_frames(path))
    UdpEncoder(broadcast.port).send_frames([mp4_path.read_bytes()[:20000]])
    broadcast.finish_stream(frames, path)
    assert expected_text in broadcast.read_origin_log()


@pytest.mark.sanitize
@pytest.mark.parametrize(
    ("url_format", "log_text"),
    [
        ("srt://{}?passphrase=correct-secret", "passphrase"),
        ("rtmp://{}/live/correct", "stream key"),
    ],
    ids=["srt", "rtmp"],
)
def test_encoder_dies_without_closing_and_reconnects_at_once(pool, tmp_path, url_format, log_text):
    first_path = encode_stream(tmp_path / "first.ts")
    second_path = encode_stream(tmp_path / "second.ts", width=256)
    broadcast = Broadcast(pool, url_format)
    wrong_url = broadcast.url.replace("correct", "wrong")
    assert run_command(*get_publish_command(first_path, wrong_url), check=False).returncode != 0
    wait_until(lambda: log_text in broadcast.read_origin_log().lower(), "the logged refusal")
    assert "correct" not in broadcast.read_origin_log().replace("Incorrect", "")
    assert broadcast.viewer.read_events("play") == []

    first_encoder = pool.start_process("first", get_publish_command(first_path, broadcast.url))
    broadcast.wait_for_video(broadcast.viewer, 0.5)
    first_encoder.send_signal(signal.SIGSTOP)  # Unlike a kill, this leaves the connection open.
    pool.start_process("second", get_publish_command(second_path, broadcast.url))
    broadcast.wait_for_video(broadcast.viewer, 0.5)
    late_joiner = broadcast.add_late_joiner()

    source_hashes = hash_frames(second_path)
    broadcast.assert_hls_shows(source_hashes)
    for player in (late_joiner, broadcast.viewer):
        player.stop()
        assert_no_skips(player)
    assert_output_shows(late_joiner, source_hashes)
    viewer_hashes = hash_frames(broadcast.viewer.output_path, tolerates_errors=True)
    viewer_hashes = viewer_hashes[viewer_hashes.index(source_hashes[0]) :]
    assert_frame_run(viewer_hashes, source_hashes, has_logged_loss(broadcast.viewer))


def test_rtmp_audio_starts_after_video(pool, tmp_path):
    path = encode_stream(tmp_path / "input.ts", audio_start_s=1)
    broadcast = Broadcast(pool, "rtmp://{}")
    pool.start_process("encoder", get_publish_command(path, broadcast.url + "/any/key"))
    broadcast.wait_for_video(broadcast.viewer, 1.5)
    late_joiner = broadcast.add_late_joiner()
    late_joiner.stop()
    assert_output_shows(late_joiner, hash_frames(path))
    run_command(*FFMPEG, "-i", late_joiner.output_path, *"-map 0:a -f null -".split())
