"""Origins on real processes lose and repeat none of the input that they have received."""

import signal
import time

import pytest
from cluster import wait_for_log, wait_for_playback
from host_stalls import count_excused_chunks
from media_streams import FRAME_RATE, UdpEncoder, encode_stream, read_frames
from operator_commands import Operator, find_free_port
from processes import run_fogrelay, wait_until
from stream_checks import assert_no_skips
from test_contribution import get_origin_metric
from test_ladder_ingest import ORIGIN_ONLY
from test_origin_failover import MAX_PREAMBLE_SIZE, wait_for_leader


class ReplicatingEncoder(UdpEncoder):
    """Sends to three origins. `loss_intervals` has the N of each that loses every Nth datagram."""

    def __init__(self, port):
        super().__init__(port)
        self.loss_intervals = {}
        self.datagram_count = 0

    def send_bytes(self, frame):
        for offset in range(0, len(frame), 1316):
            self.datagram_count += 1
            for index in range(3):
                if self.datagram_count % self.loss_intervals.get(index, 1 << 60):
                    address = ("127.0.0.1", self.port + index)
                    self.sockets[0].sendto(frame[offset : offset + 1316], address)


@pytest.fixture(scope="module")
def frames(tmp_path_factory):
    path = tmp_path_factory.mktemp("source") / "source.ts"
    return read_frames(encode_stream(path, options="-t 60"))


@pytest.fixture
def encoder(frames):
    encoder = ReplicatingEncoder(find_free_port(3))
    encoder.start_sending(frames)
    yield encoder
    encoder.stop_sending()


@pytest.fixture
def replicated_cluster(start_cluster, encoder):
    source = f"udp://127.0.0.1:{encoder.port}"
    return start_cluster(*ORIGIN_ONLY, "--origin-count", 3, "--input", source)


def test_fetch_includes_the_input_that_a_stall_held_back(start_cluster, frames, tmp_path):
    encoder = UdpEncoder(find_free_port())
    source = f"udp://127.0.0.1:{encoder.port}"
    cluster = start_cluster(*ORIGIN_ONLY, "--mean-rate-kbps", 1100, "--input", source)
    encoder.send_frames(frames[: 2 * FRAME_RATE])
    time.sleep(3)
    for frame in frames[2 * FRAME_RATE : 5 * FRAME_RATE]:
        encoder.send_bytes(frame)
        time.sleep(0.002)
    encoder.send_frames(frames[5 * FRAME_RATE : 8 * FRAME_RATE])
    late_size = get_origin_metric(cluster, "origin_discarded_input_bytes_total")
    assert late_size > 0

    def fetch_stream(*arguments):
        path = tmp_path / "fetched.ts"
        config_path = cluster.directory / "origin-0.toml"
        run_fogrelay("fetch", "--config", config_path, "--output", path, *arguments)
        stream = path.read_bytes()
        path.unlink()
        return stream

    expected = b"".join(frames[: 8 * FRAME_RATE])
    wait_until(lambda: fetch_stream() == expected, "a copy of all input")
    assert len(fetch_stream("--manifest", tmp_path / "manifest")) == len(expected) - late_size


def test_rolling_restart_loses_no_input_if_the_encoder_reconnects_slowly(
    replicated_cluster, encoder, frames
):
    origins = replicated_cluster.get_members("origin")
    player = replicated_cluster.start_player()
    wait_for_playback([player], 2)
    leader = wait_for_leader(origins)
    for origin in sorted(origins, key=lambda origin: origin is leader):
        encoder.loss_intervals[origins.index(origin)] = 1
        replicated_cluster.kill_member(origin, signal.SIGTERM)
        wait_for_log(replicated_cluster.restart_member(origin), "caught up with")
        time.sleep(1)
        assert not origin.get_metrics()["ready"]
        encoder.loss_intervals.clear()
        wait_until(lambda o=origin: o.get_metrics()["ready"], "the origin's readiness")
    player.stop()
    is_contiguous = player.output_path.read_bytes()[MAX_PREAMBLE_SIZE:] in b"".join(frames)
    assert is_contiguous or count_excused_chunks() > 0


def test_leader_with_damaged_input_is_replaced(replicated_cluster, encoder):
    origins = replicated_cluster.get_members("origin")
    leader = wait_for_leader(origins)
    encoder.loss_intervals[origins.index(leader)] = 50
    successor = wait_for_leader([origin for origin in origins if origin is not leader])
    assert leader.get_metrics()["ingest_continuity_errors_total"] > 0
    assert successor.get_metrics()["ingest_continuity_errors_total"] == 0


@pytest.mark.slow
def test_restart_between_matches_logs_no_gap_if_the_match_starts_before_the_encoder(
    start_cluster, frames
):
    encoder = ReplicatingEncoder(find_free_port(3))  # Two of its outputs are the renditions.
    arguments = ["--site-count", 2, "--fog-count", 0, "--lower-renditions-kbps", 1200]
    for index in range(2):
        arguments += ["--input", f"udp://127.0.0.1:{encoder.port + index}"]
    cluster = start_cluster(*arguments)
    operator = Operator(cluster)
    (origin,) = cluster.get_members("origin")
    players = [cluster.start_player(edge_only=True) for _ in range(6)]
    for match_index in range(3):
        if match_index > 0:
            cluster.kill_member(origin)
            cluster.restart_member(origin)
            operator.wait_until_ready(origin)
            time.sleep(3)
            operator.send_control("start-match")
            time.sleep(3)
        encoder.stop_event.clear()
        encoder.start_sending(frames[match_index * 20 * FRAME_RATE + 7 :])
        try:
            wait_for_playback(players, 3)
            operator.send_control("end-match")
            time.sleep(1)
        finally:
            encoder.stop_sending()
        time.sleep(2)
    for player in players:
        assert len(player.read_events("ended")) == 3
        assert player.read_events("gap") == []
        assert_no_skips(player)
