"""Records the IPv4 packets of an interface, before an ingress filter can drop them."""

import contextlib
import socket
import struct
from array import array
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from pathlib import Path

ETH_P_ALL = 3  # A socket for IPv4 alone would see a packet only after the ingress qdisc.
SO_ATTACH_FILTER = 26
SO_RCVBUFFORCE = 33
SO_TIMESTAMPNS = 35
SOL_PACKET = 263
PACKET_STATISTICS = 6
PACKET_IGNORE_OUTGOING = 23
ENTRY_HEADER = struct.Struct("=qqH")  # The kernel's timestamp, and the stored size.
TRUNCATED_SIZE = 44
MAX_PACKET_SIZE = 2048
PACKET_TYPE_OFFSET = 0xFFFFF004  # SKF_AD_OFF + SKF_AD_PKTTYPE.
Packet = tuple[float, bytes]  # The time, and the bytes from the IP header on.


def open_tap(interface: str, option: tuple[int, int, bytes]) -> socket.socket:
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 29)
    tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 200_000))
    tap.setsockopt(*option)
    tap.bind((interface, ETH_P_ALL))
    return tap


def open_loopback_tap() -> socket.socket:
    return open_tap("lo", (SOL_PACKET, PACKET_IGNORE_OUTGOING, struct.pack("i", 1)))


def open_egress_tap(interface: str, ports: range) -> socket.socket:
    """Receives the outgoing packets whose source or destination port is in `ports`."""
    load_word, load_half_word, jump_equal, jump_at_least, accept_size = 0x20, 0x28, 0x15, 0x35, 0x06
    program = [  # Classic BPF: operation, jump if true, jump if false, operand.
        (load_word, 0, 0, PACKET_TYPE_OFFSET),
        (jump_equal, 0, 7, socket.PACKET_OUTGOING),
        (load_half_word, 0, 0, 20),
        (jump_at_least, 0, 1, ports.start),
        (jump_at_least, 0, 3, ports.stop),
        (load_half_word, 0, 0, 22),
        (jump_at_least, 0, 2, ports.start),
        (jump_at_least, 1, 0, ports.stop),
        (accept_size, 0, 0, MAX_PACKET_SIZE),
        (accept_size, 0, 0, 0),
    ]
    code = array("B", b"".join(struct.pack("HBBI", *instruction) for instruction in program))
    descriptor = struct.pack("HP", len(program), code.buffer_info()[0])
    return open_tap(interface, (socket.SOL_SOCKET, SO_ATTACH_FILTER, descriptor))


def capture_packets(
    tap: socket.socket, path: Path, ignored_ports: range, stop_event: Event
) -> None:
    """Stores control datagrams whole. Raises RuntimeError if the kernel dropped a packet."""
    ignored = {port.to_bytes(2) for port in ignored_ports}
    with tap, path.open("wb") as file:
        while not stop_event.is_set():
            with contextlib.suppress(BlockingIOError):
                for _ in range(100):
                    data, controls, _, _ = tap.recvmsg(MAX_PACKET_SIZE, 32)
                    if data[0] >> 4 != 4 or data[22:24] in ignored:
                        continue
                    if data[9] != socket.IPPROTO_UDP or data[28:29] >= b"\x80":
                        data = data[:TRUNCATED_SIZE]
                    file.write(controls[0][2] + struct.pack("=H", len(data)) + data)
        _, drop_count = struct.unpack("=II", tap.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
    if drop_count:
        raise RuntimeError(f"the capture lost {drop_count} packets")


def read_packets(path: Path) -> Iterator[Packet]:
    """Omits a last entry that a crash has truncated. The order is not that of the timestamps,
    because the kernel can pass a reply to the capture before its request."""
    data = path.read_bytes()
    offset = 0
    while offset + ENTRY_HEADER.size <= len(data):
        seconds, nanoseconds, size = ENTRY_HEADER.unpack_from(data, offset)
        offset += ENTRY_HEADER.size + size
        if offset <= len(data):
            yield seconds + nanoseconds * 1e-9, data[offset - size : offset]
