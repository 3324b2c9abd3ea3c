"""A media player without a decoder: it loads live HLS, DASH or MPEG-TS, and measures its stalls.

Like common players, it starts three segments behind the live edge, and loads up to that edge. Like
the app around one, it opens its URL again after a long stall.
"""

import contextlib
import http.client
import re
import threading
import time
import urllib.parse
from datetime import datetime
from itertools import count

from local_player import HTTP_OPENER

START_SEGMENT_COUNT = 3
START_BUFFER_S = 2.5
REOPEN_STALL_S = 2
ENTRY_TIMEOUT_S = START_BUFFER_S + REOPEN_STALL_S  # Also between the bytes of MPEG-TS.
RETRY_INTERVAL_S = 0.3
RELOAD_INTERVAL_S = 0.5
FRAME_DURATION_S = 1 / 25
VIDEO_PES_START = b"\x00\x00\x01\xe0"


class StalledError(Exception):
    """The player has stalled for REOPEN_STALL_S."""


class ModelPlayer:
    """`namespace` is the network namespace of its requests."""

    def __init__(self, url: str, namespace) -> None:
        self.url, self.namespace = url, namespace
        self.open_time = self.attempt_time = time.monotonic()
        self.start_delay_s: float | None = None
        self.buffer_end_time: float | None = None  # Set once it plays.
        self.initial_buffer_s = 0.0
        self.past_stall_s = 0.0
        self.reopen_count = 0
        self.is_running = True
        threading.Thread(target=self.run_playback, daemon=True).start()

    def get_present_stall_s(self) -> float:
        return max(0, time.monotonic() - self.buffer_end_time) if self.buffer_end_time else 0

    def get_stall_s(self) -> float:
        return self.past_stall_s + self.get_present_stall_s()

    def add_media(self, duration_s: float) -> None:
        self.attempt_time = now = time.monotonic()
        if self.buffer_end_time:
            self.past_stall_s += self.get_present_stall_s()
            self.buffer_end_time = max(self.buffer_end_time, now) + duration_s
            return
        self.initial_buffer_s += duration_s
        if self.initial_buffer_s >= START_BUFFER_S:
            self.start_delay_s = now - self.open_time
            self.buffer_end_time = now + self.initial_buffer_s

    def check_progress(self) -> None:
        idle_s = time.monotonic() - self.attempt_time
        if not self.is_running or min(idle_s, self.get_present_stall_s()) > REOPEN_STALL_S:
            raise StalledError

    def fetch_url(self, url: str) -> tuple[str, bytes]:
        """Returns the final URL and the body. Retries after an error."""
        while True:
            self.check_progress()
            with (
                contextlib.suppress(OSError, http.client.HTTPException),
                HTTP_OPENER.open(url, timeout=8) as response,
            ):
                return response.url, response.read()
            time.sleep(RETRY_INTERVAL_S)

    def run_playback(self) -> None:
        with self.namespace.enter():
            while self.is_running:
                with contextlib.suppress(StalledError, OSError, http.client.HTTPException):
                    self.play_url()
                self.reopen_count += self.is_running
                time.sleep(RETRY_INTERVAL_S)
                self.attempt_time = time.monotonic()

    def play_url(self) -> None:
        with HTTP_OPENER.open(self.url, timeout=ENTRY_TIMEOUT_S) as response:
            if response.headers["Content-Type"] == "video/mp2t":
                while data := response.read1():
                    self.add_media(data.count(VIDEO_PES_START) * FRAME_DURATION_S)
                return
            url, text = response.url, response.read().decode()
        if "<MPD" in text:
            self.play_dash(url, text)
        elif variant := re.search(r"#EXT-X-STREAM-INF.*\n(.*)", text):
            self.play_hls(urllib.parse.urljoin(url, variant[1]))
        else:
            self.play_hls(url)

    def play_hls(self, playlist_url: str) -> None:
        next_number = None
        while True:
            url, body = self.fetch_url(playlist_url)
            text = body.decode()
            first_number = int(re.findall(r"MEDIA-SEQUENCE:(\d+)", text)[0])
            segments = re.findall(r"#EXTINF:([\d.]+).*\n(?:#.*\n)*(.+)", text)
            if next_number is None:
                next_number = first_number + len(segments) - START_SEGMENT_COUNT
            next_number = max(next_number, first_number)
            if next_number >= first_number + len(segments):
                time.sleep(RELOAD_INTERVAL_S)
                continue
            duration_s, uri = segments[next_number - first_number]
            self.fetch_url(urllib.parse.urljoin(url, uri))
            self.add_media(float(duration_s))
            next_number += 1

    def play_dash(self, url: str, text: str) -> None:
        """Expects one representation with a `$Number$` template, and reads growing segments."""

        def get_attribute(name: str) -> str:
            return re.findall(rf'\b{name}="([^"]*)"', text)[0]

        start_time = datetime.fromisoformat(get_attribute("availabilityStartTime")).timestamp()
        duration_s = int(get_attribute("duration")) / int(get_attribute("timescale"))
        for index in count(int((time.time() - start_time) / duration_s) - START_SEGMENT_COUNT):
            time.sleep(max(0, start_time + index * duration_s + RETRY_INTERVAL_S - time.time()))
            name = get_attribute("media").replace("$Number$", str(index + 1))
            self.fetch_url(urllib.parse.urljoin(url, name))
            self.add_media(duration_s)
