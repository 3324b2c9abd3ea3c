"""Makes the Record of one run on real processes. Must run in a private network namespace."""

import multiprocessing
import os
import signal
import sys
import time
from ctypes import c_int
from pathlib import Path

import seeded_stream
from boundary_record import Incident, Record
from cluster_driver import INPUT_PORTS, ClusterConfig, ClusterDriver, Conditions
from commands import run_command
from fault_schedule import FaultSchedule
from link_delay import start_delay
from origin_audit import add_fetch, remove_unpublished_chunks
from packet_capture import capture_packets, open_loopback_tap, read_packets
from seeded_stream import (
    NO_TRACK,
    SeededStream,
)
from wire_decoder import WireDecoder

PLAYOUT_DEADLINE_S = 2.0
LOOPBACK_RTT_S = 0.02  # Allows for the scheduling of the two processes.


def create_record(config: ClusterConfig, stream: SeededStream, start_time: float) -> Record:
    """A record with the configuration, and no fault or observation yet."""
    record = Record(start_time, PLAYOUT_DEADLINE_S, seeded_stream.KEYFRAME_INTERVAL_S)
    record.keyframe_starts = stream.keyframe_starts
    record.peak_rate = config.rates_kbps[0] * 125 * max(seeded_stream.RATE_RATIOS.values())
    record.caps = {f"edge-{i}": config.edge_mbps * 125e3 for i in range(config.site_count)}
    record.caps |= {f"fog-{i}": config.fog_mbps * 125e3 for i in range(config.fog_count)}
    if stream.track_count > 1:
        record.track_rates = [rate * 125 for rate in config.rates_kbps]
        record.frame_starts = [
            [stream.video_counts[index] for index in stream.get_frame_starts(track)]
            for track in range(stream.track_count)
        ]
    return record


def complete_record(record: Record, decoder: WireDecoder) -> None:
    """Call it once `decoder` has read all packets."""
    record.evictions += [
        Incident(notice_time, session.node, session.node)
        for session in record.sessions
        for notice_time in session.waiting_notice_times
        if session.releases and notice_time > session.releases[0].time + PLAYOUT_DEADLINE_S
    ]
    record.notes += [
        f"{decoder.unopened_count} control packets belong to channels that no server accepted",
        f"{remove_unpublished_chunks(record)} fetched chunks had never left the origins",
    ]


def record_live_run(
    binary: Path,
    directory: Path,
    schedule_type: type[FaultSchedule],
    seed: int,
    conditions: Conditions,
) -> tuple[Record, list[str]]:
    """Also returns the nodes that exited by themselves."""
    # With one segment per buffer, the capture sees datagrams as a physical link would carry them.
    run_command("ip", "link", "set", "lo", "up", "mtu", 1500, "gso_max_segs", 1)
    # For limit_downlink. Adding it later would drop the encoder's datagrams for a moment.
    run_command("tc", "qdisc", "add", "dev", "lo", "ingress")
    config = schedule_type.config
    if conditions.delay_s:
        start_delay(conditions.delay_s, [p for ports in config.get_input_ports() for p in ports])
    stream = schedule_type.create_stream(directory, seed)
    inputs = [[("127.0.0.1", port) for port in ports] for ports in config.get_input_ports()]
    stopped_track = multiprocessing.RawValue(c_int, NO_TRACK)
    capture_path, frame_log_path = directory / "packets.bin", directory / "frames.log"
    stop_event = multiprocessing.Event()
    capture = multiprocessing.Process(
        target=capture_packets,
        args=(open_loopback_tap(), capture_path, INPUT_PORTS, stop_event),
        daemon=True,
    )
    encoder = multiprocessing.Process(
        target=stream.send_frames,
        args=(inputs, stopped_track, frame_log_path),
        daemon=True,
    )
    capture.start()
    encoder.start()
    sys.setswitchinterval(0.001)
    key_log_path = directory / "channel_keys.log"
    os.environ["FOGRELAY_KEY_LOG_FILE"] = str(key_log_path)
    driver = ClusterDriver(binary, directory, config, stream, stopped_track, conditions)
    schedule = schedule_type(driver, seed)
    schedule.run_steps()
    driver.stop_players()
    driver.start_audit(driver.find_active_origin())  # Holds the last played chunks.
    driver.join_threads()
    time.sleep(0.5)
    stop_event.set()
    capture.join()
    encoder.terminate()
    os.kill(driver.pids["up"], signal.SIGTERM)
    for disk in driver.disks.values():
        disk.remove_image()
    if capture.exitcode != 0:
        raise RuntimeError("the packet capture is incomplete")

    record = create_record(config, stream, schedule.start_time)
    record.faults, record.shortages = driver.faults, schedule.shortages
    record.track_outages = driver.track_outages
    record.downlink_limits = list(driver.downlink_limits.values())
    frame_times = seeded_stream.read_frame_times(frame_log_path)
    offsets = [time - index / seeded_stream.FRAME_RATE for index, time in enumerate(frame_times)]
    record.notes.append(
        f"the host delayed the encoder by up to {max(offsets) - min(offsets):.2f} s"
    )
    for fetch in driver.fetches:
        add_fetch(record, fetch, stream, frame_times)
    packets = list(read_packets(capture_path))
    for player in driver.players.values():
        player.session.path_rtt = LOOPBACK_RTT_S + 2 * conditions.delay_s
        record.sessions.append(player.finish_session())
        packets += player.packets
    decoder = WireDecoder(record, key_log_path, driver.ports)
    decoder.decode_packets(packets, driver.port_start_times)
    complete_record(record, decoder)
    return record, driver.unexpected_exits
