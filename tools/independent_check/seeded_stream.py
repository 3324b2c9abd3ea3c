"""A seeded MPEG transport stream in which each video packet names its own index."""

import math
import random
import socket
import time
from array import array
from collections.abc import Iterator
from ctypes import c_int
from dataclasses import dataclass, field
from itertools import product
from pathlib import Path

PACKET_SIZE = 188
PAYLOAD_SIZE = 184
DATAGRAM_SIZE = 7 * PACKET_SIZE
FRAME_RATE = 50
KEYFRAME_INTERVAL_S = 1.0
RATE_RATIOS = {8: 1.25, 9: 1.25, 10: 0.75, 11: 0.75}  # By second of each 20 s.
VIDEO_PID = 0x100
INDEX_SIZE = 8
# Without zero bytes, a payload holds no H.264 start code.
NONZERO_BYTES = bytes([1, *range(1, 256)])
HIGH_NIBBLES = bytes(value & 0xF0 for value in range(256))
NO_TRACK = -1
ACCESS_UNIT_DELIMITER = bytes.fromhex("0000000109f0")
PARAMETER_SETS = bytes.fromhex("000000016742c01ed900a02ff97011000003000100000300640f162e48")
PARAMETER_SETS += bytes.fromhex("0000000168cb83cb20")


def make_table_packet(pid: int, section: bytes) -> bytes:
    checksum = 0xFFFFFFFF
    for byte in section:
        checksum ^= byte << 24
        for _ in range(8):
            checksum = (checksum << 1) ^ (0x104C11DB7 if checksum >> 31 else 0)
    header = bytes([0x47, 0x40 | pid >> 8, pid & 0xFF, 0x10, 0])
    return (header + section + checksum.to_bytes(4)).ljust(PACKET_SIZE, b"\xff")


TABLE_PACKETS = (
    make_table_packet(0, bytes.fromhex("00b00d0001c100000001f000")),
    make_table_packet(0x1000, bytes.fromhex("02b0120001c10000e100f0001be100f000")),
)


def make_frame_header(frame_index: int) -> bytes:
    is_keyframe = frame_index % FRAME_RATE == 0
    ticks = frame_index * 90_000 // FRAME_RATE
    adaptation = bytes([7, 0x50 if is_keyframe else 0x10]) + (ticks << 15 | 0x7E00).to_bytes(6)
    timestamp = 0x21 << 32 | (ticks >> 15) << 17 | 1 << 16 | (ticks & 0x7FFF) << 1 | 1
    pes_header = bytes.fromhex("000001e00000808005") + timestamp.to_bytes(5)
    return adaptation + pes_header + ACCESS_UNIT_DELIMITER


def clear_continuity_counters(packets: bytes) -> bytes:
    cleared = bytearray(packets)
    cleared[3::PACKET_SIZE] = packets[3::PACKET_SIZE].translate(HIGH_NIBBLES)
    return bytes(cleared)


class SeededStream:
    """Keyframes have three times the mean size. Every 20 s the rate is 1.25, then 0.75 times.

    `data` has one track after the other, each with `frame_count` frames.
    """

    def __init__(self, seed: int, duration_s: float, rates_kbps: tuple[int, ...] = (4000,)) -> None:
        self.generator = random.Random(seed)
        self.track_count, self.frame_count = len(rates_kbps), int(duration_s * FRAME_RATE)
        self.frame_starts: list[int] = []
        self.keyframe_starts: set[int] = set()
        self.slice_checksums: dict[int, int] = {}  # Of decodable frames, by their first packet.
        self.video_counts = counts = array("I", [0])  # Video packets before each packet index.
        data = bytearray()
        for rate_kbps, frame_index in product(rates_kbps, range(self.frame_count)):
            second, phase = divmod(frame_index, FRAME_RATE)
            self.frame_starts.append(len(counts) - 1)
            if phase == 0:
                for table in TABLE_PACKETS:
                    data += table[:3] + bytes([0x10 | second % 16]) + table[4:]
                    counts.append(counts[-1])
                self.keyframe_starts.add(counts[-1])
            start_flag = 0x40
            for payload, has_adaptation in self.make_payloads(rate_kbps, frame_index):
                flags = 0x10 | has_adaptation << 5 | counts[-1] % 16
                data += bytes([0x47, start_flag | VIDEO_PID >> 8, 0, flags]) + payload
                counts.append(counts[-1] + 1)
                start_flag = 0
        self.frame_starts.append(len(counts) - 1)
        self.data = bytes(data)
        del data
        self.normalized_data = self.normalize_output(self.data)

    def make_payloads(self, rate_kbps: int, frame_index: int) -> Iterator[tuple[bytes, bool]]:
        """Yields each packet's payload, and whether it starts with an adaptation field."""
        second, phase = divmod(frame_index, FRAME_RATE)
        ratio = RATE_RATIOS.get(second % 20, 1.0)
        ratio *= 3 if phase == 0 else (FRAME_RATE - 3) / (FRAME_RATE - 1)
        units = PARAMETER_SETS + b"\0\0\1\x65\x88" if phase == 0 else b"\0\0\1\x41\x9a"
        yield self.fill_payload(make_frame_header(frame_index) + units), True
        for _ in range(1, math.floor(rate_kbps * 125 / FRAME_RATE / PACKET_SIZE * ratio)):
            yield self.fill_payload(b""), False

    def fill_payload(self, prefix: bytes) -> bytes:
        """Appends random bytes and the index of the next packet."""
        padding = self.generator.randbytes(PAYLOAD_SIZE - INDEX_SIZE - len(prefix))
        return prefix + padding.translate(NONZERO_BYTES) + b"%08x" % (len(self.video_counts) - 1)

    def normalize_output(self, packets: bytes) -> bytes:
        """With a ladder, a player renumbers the continuity counters."""
        return packets if self.track_count == 1 else clear_continuity_counters(packets)

    def get_frame_starts(self, track: int) -> list[int]:
        """The packet index of each frame of `track`, and of the track's end."""
        return self.frame_starts[track * self.frame_count : (track + 1) * self.frame_count + 1]

    def send_frames(
        self, inputs: list[list[tuple[str, int]]], stopped_track: c_int, log_path: Path
    ) -> None:
        """Acts as the encoder, and logs the time at which it starts to send each frame. `inputs`
        is by track. It omits the track that another process has stored in `stopped_track`."""
        start_time = time.time()
        frame_starts = [self.get_frame_starts(track) for track in range(self.track_count)]
        with socket.socket(type=socket.SOCK_DGRAM) as sender, log_path.open("w", 1) as log:
            for index in range(self.frame_count):
                time.sleep(max(0.0, start_time + index / FRAME_RATE - time.time()))
                send_time = time.time()
                for track, starts in enumerate(frame_starts):
                    if track == stopped_track.value:
                        continue
                    frame = self.data[starts[index] * PACKET_SIZE : starts[index + 1] * PACKET_SIZE]
                    offsets = range(0, len(frame), DATAGRAM_SIZE)
                    for offset, address in product(offsets, inputs[track]):
                        sender.sendto(frame[offset : offset + DATAGRAM_SIZE], address)
                log.write(f"{send_time}\n")


def read_frame_times(log_path: Path) -> list[float]:
    """Reads the log of send_frames."""
    return [float(line) for line in log_path.read_text().split()]


def find_packets(stream_data: bytes, packets: bytes) -> int | None:
    """Returns the packet index at which `stream_data` has `packets`, if one names its index."""
    for index in range(len(packets) // PACKET_SIZE):
        end = (index + 1) * PACKET_SIZE
        try:
            start = int(packets[end - INDEX_SIZE : end], 16) - index
        except ValueError:
            continue
        return start if stream_data.startswith(packets, start * PACKET_SIZE) else None
    return None


@dataclass
class OutputSummary:
    """A player's output as runs of consecutive input packets. A preamble repeats the tables."""

    runs: list[list[int]] = field(default_factory=list)
    foreign_packet_count: int = 0
    remainder: bytes = b""

    def add_bytes(self, stream: SeededStream, data: bytes) -> None:
        data = self.remainder + data
        size = len(data) - len(data) % PACKET_SIZE
        data, self.remainder = stream.normalize_output(data[:size]), data[size:]
        if self.extend_run(stream, data):
            return
        for offset in range(0, size, PACKET_SIZE):
            packet = data[offset : offset + PACKET_SIZE]
            if self.extend_run(stream, packet):
                continue
            if (index := find_packets(stream.normalized_data, packet)) is not None:
                self.runs.append([index, index + 1])
            elif clear_continuity_counters(packet) not in TABLE_PACKETS:
                self.foreign_packet_count += 1

    def extend_run(self, stream: SeededStream, data: bytes) -> bool:
        if not self.runs or not stream.normalized_data.startswith(
            data, self.runs[-1][1] * PACKET_SIZE
        ):
            return False
        self.runs[-1][1] += len(data) // PACKET_SIZE
        return True
