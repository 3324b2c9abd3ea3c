#!/usr/bin/env python3
"""Acts as the encoder: sends an MPEG-TS file at a constant rate to every origin's UDP input."""

import argparse
import contextlib
import socket
import time
from pathlib import Path

DATAGRAM_SIZE = 7 * 188


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", type=Path)
    parser.add_argument("destinations", nargs="+", metavar="IP:PORT")
    parser.add_argument("--bitrate-kbps", type=float, default=4000)
    arguments = parser.parse_args()
    addresses = [(text.split(":")[0], int(text.split(":")[1])) for text in arguments.destinations]
    interval_s = DATAGRAM_SIZE * 8 / (arguments.bitrate_kbps * 1000)
    send_time = time.monotonic()
    with arguments.source.open("rb") as source, socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.setblocking(False)
        while datagram := source.read(DATAGRAM_SIZE):
            send_time += interval_s
            time.sleep(max(0.0, send_time - time.monotonic()))
            for address in addresses:
                with contextlib.suppress(OSError):  # An unreachable origin misses its input.
                    sender.sendto(datagram, address)


if __name__ == "__main__":
    main()
