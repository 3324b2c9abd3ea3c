"""A fog node shares a slow uplink with a deep queue, and its owner has declared far too much."""

import contextlib
import itertools
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_for_playback
from host_stalls import measure_stall_s, read_stalls
from namespaces import SERVER_IPV4
from processes import wait_until
from stream_checks import assert_flawless_playback, get_percentile
from strict_limits import check_strict_limit

LINK_MBPS = 8
PLAYER_COUNT = 24  # One stripe each: 5.2 Mbps.
PACKET_SIZE = 1200
SO_TIMESTAMPNS = 35
MAX_DELAY_S = 0.025
ADAPTATION_DURATION_S = 3
BACKLOG_DRAIN_RATIO = 5.2 / 0.8  # The node's rate, divided by what it and a 2 Mbps flow leave.


def list_disturbed_intervals(start_time, end_time):
    """Returns each CPU stall that alone exceeds MAX_DELAY_S, with the drain of its backlog."""
    return [
        (start, end + min(BACKLOG_DRAIN_RATIO * (end - start), ADAPTATION_DURATION_S))
        for resource, start, end in read_stalls(start_time, end_time)
        if resource != "disk" and end - start > MAX_DELAY_S
    ]


def get_adapted_delay_s(samples):
    """Returns the p95 of the delays after ADAPTATION_DURATION_S."""
    delays = [delay for send_time, delay in samples if send_time >= ADAPTATION_DURATION_S]
    return get_percentile(delays, 0.95)


def measure_household_flow(internet, home, flow_mbps, duration_s):
    """Sends a constant rate, like a video call. Returns (send time, one-way delay) in seconds."""
    samples = []
    with internet.create_socket() as receiver, home.create_socket() as sender:
        receiver.bind((SERVER_IPV4, 0))
        receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        receiver.settimeout(2)
        start_time = time.time()
        interval_s = 8 * (PACKET_SIZE + 42) / (flow_mbps * 1e6)

        def send_packets():
            for index in range(round(duration_s / interval_s)):
                wait_s = start_time + index * interval_s - time.time()
                if wait_s < -0.01:
                    continue  # Catching up after a stall would be a burst, and build its own queue.
                time.sleep(max(0, wait_s))
                packet = struct.pack("d", time.time()).ljust(PACKET_SIZE)
                sender.sendto(packet, receiver.getsockname())

        thread = threading.Thread(target=send_packets)
        thread.start()
        try:
            while True:
                packet, control, _, _ = receiver.recvmsg(PACKET_SIZE, 64)
                seconds, nanoseconds = struct.unpack("qq", control[0][2])
                (send_time,) = struct.unpack_from("d", packet)
                samples.append((send_time - start_time, seconds + nanoseconds / 1e9 - send_time))
        except TimeoutError:
            thread.join()
    running_duration_s = duration_s - measure_stall_s(start_time, start_time + duration_s)
    assert len(samples) > 0.9 * running_duration_s / interval_s, "the flow did not load the link"
    delay_s = get_adapted_delay_s(samples)
    check_strict_limit(
        delay_s < MAX_DELAY_S,
        f"the p95 of all packets is {1000 * delay_s:.0f} ms",
        start_time,
        delay_s - MAX_DELAY_S,
    )
    intervals = list_disturbed_intervals(start_time, start_time + duration_s)
    return [
        (send_time, delay_s)
        for send_time, delay_s in samples
        if not any(start <= start_time + send_time <= end for start, end in intervals)
    ]


@pytest.fixture
def loaded_home(internet, start_servers, stream_path):
    """Yields (home, fog node), and then checks that no player has noticed anything."""
    cluster = start_servers("--site-count", 1, fog_count=17)
    home = internet.add_home()
    home.router.run_script(f"tc qdisc add dev wan root tbf rate {LINK_MBPS}mbit burst 4k limit 2m")
    (node,) = cluster.start_fog_nodes(1, prefix=home.prefix, upload_mbps=36)
    players = [cluster.start_player() for _ in range(PLAYER_COUNT)]
    wait_for_playback(players, 3)
    wait_until(lambda: node.get_metric("fog_subscribers") >= 20, "a loaded fog node")
    yield home, node
    for player in players:
        assert_flawless_playback(player, stream_path)


# With 5 Mbps the link is overloaded. With 2 Mbps only the node's bursts can delay the household.
@pytest.mark.parametrize("flow_mbps", [5, 2])
def test_household_flow_waits_under_25_ms_after_three_seconds(internet, loaded_home, flow_mbps):
    home, node = loaded_home
    samples = measure_household_flow(internet, home, flow_mbps, duration_s=13)
    for second, group in itertools.groupby(samples, lambda sample: int(sample[0])):
        delays = [delay for _, delay in group]
        print(f"second {second}: p95 {1000 * get_percentile(delays, 0.95):.1f} ms")
    delay_s = get_adapted_delay_s(samples)
    subscriber_count = node.get_metric("fog_subscribers")
    print(f"p95 after 3 s: {1000 * delay_s:.1f} ms, with {subscriber_count} subscribers")

    assert delay_s < MAX_DELAY_S
    assert subscriber_count > 0


@pytest.mark.quiet_host
def test_household_flow_waits_under_25_ms_on_a_barely_overloaded_link(internet, loaded_home):
    home, node = loaded_home

    def read_limit_after_2_s():
        time.sleep(2)
        return 8e-6 * node.get_metric("fog_upload_limit_bytes_per_second")

    start_time = time.time()
    with ThreadPoolExecutor(1) as executor:
        limit_mbps = executor.submit(read_limit_after_2_s)
        delay_s = get_adapted_delay_s(measure_household_flow(internet, home, 2.95, duration_s=13))
    print(f"after 2 s: {limit_mbps.result():.1f} Mbps; p95 after 3 s: {1000 * delay_s:.1f} ms")
    assert delay_s < MAX_DELAY_S
    assert node.get_metric("fog_subscribers") >= PLAYER_COUNT / 2
    check_strict_limit(
        limit_mbps.result() < 0.8 * LINK_MBPS, "the node has not yielded within 2 s", start_time
    )


def test_fog_node_leaves_the_link_to_a_tcp_upload(internet, loaded_home):
    home, node = loaded_home
    with (
        internet.create_socket(kind=socket.SOCK_STREAM) as listener,
        home.create_socket(kind=socket.SOCK_STREAM) as sender,
    ):
        listener.bind((SERVER_IPV4, 0))
        listener.listen()
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        sender.connect(listener.getsockname())
        sender.setblocking(False)
        receiver, _ = listener.accept()

        def upload_data(duration_s):
            end_time = time.monotonic() + duration_s
            while time.monotonic() < end_time:
                with contextlib.suppress(BlockingIOError):
                    sender.send(bytes(1 << 16))
                with contextlib.suppress(BlockingIOError):
                    receiver.recv(1 << 20, socket.MSG_DONTWAIT)
                time.sleep(0.005)
            return node.get_metric("fog_sent_bytes_total")

        with receiver:
            start_byte_count = upload_data(3)
            rate_mbps = 8e-6 * (upload_data(5) - start_byte_count) / 5
    print(f"TCP upload: after 3 s the fog node sends {rate_mbps:.2f} Mbps")
    assert rate_mbps < 0.1 * LINK_MBPS
