"""Measures a host's clock against that of the encoder's host, which is the clock of the record."""

import contextlib
import socket
import statistics
import time
from collections.abc import Callable
from pathlib import Path

CLOCK_PORT = 6999
SAMPLE_INTERVAL_S = 0.5
Clock = Callable[[float], float]  # From a host's time to the record's.


def serve_clock(host: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((host, CLOCK_PORT))
        while True:
            request, address = server.recvfrom(64)
            server.sendto(b"%s %f" % (request, time.time()), address)


def sample_clock(encoder_host: str, path: Path) -> None:
    """Each line of `path` has the times of the request, of the server and of the reply."""
    with socket.socket(type=socket.SOCK_DGRAM) as client, path.open("a", 1) as log:
        client.settimeout(SAMPLE_INTERVAL_S)
        while True:
            client.sendto(b"%f" % time.time(), (encoder_host, CLOCK_PORT))
            with contextlib.suppress(TimeoutError):
                while reply := client.recv(64):
                    log.write(f"{reply.decode()} {time.time()}\n")


def fit_clock(path: Path) -> Clock:
    """Fits the offset and the drift to the quarter of the samples with the shortest round trips."""
    samples = [[float(text) for text in line.split()] for line in path.read_text().splitlines()]
    samples = sorted(samples, key=lambda sample: sample[2] - sample[0])[: len(samples) // 4]
    slope, intercept = statistics.linear_regression(
        [(start + end) / 2 for start, _, end in samples], [sample[1] for sample in samples]
    )
    return lambda host_time: slope * host_time + intercept
