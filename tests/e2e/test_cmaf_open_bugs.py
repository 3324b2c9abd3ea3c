"""Sources that change while they run."""

import email.utils
import random
import re
import struct
import time
from collections.abc import Iterator

import pytest
from cmaf_sources import Gateway, Source, SourceHandler
from processes import wait_until
from test_cmaf import SMALL_CLUSTER

OBSERVATION_TIME_S = 12
MULTIVARIANT_PATH = "/live/index.m3u8"
MPD_PATH = "/live/index.mpd"


class LiveSourceHandler(SourceHandler):
    def do_GET(self) -> None:
        source = self.server
        match = re.fullmatch(r"/live/(\d+)\.m4s", self.path)
        if match and int(match[1]) < source.get_segment_count():
            source.has_served_segment = True
            self.send_file(random.Random(match[1]).randbytes(20_000), source.segment_time)
        elif self.path == "/live/init.mp4":
            self.send_file(source.format_initialization(), source.initialization_time)
        elif self.path == MPD_PATH:
            self.send_body(source.format_mpd().encode())
        elif self.path == MULTIVARIANT_PATH:
            text = f"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=400000\nvideo.m3u8?{source.query}\n"
            self.send_body(text.encode())
        elif self.path == f"/live/video.m3u8?{source.query}":
            self.send_body(source.format_media_playlist().encode())
        else:
            self.send_body(b"", 503 if "video.m3u8" in self.path else 404)

    def send_file(self, content: bytes, modification_time: int | None) -> None:
        headers = {}
        if modification_time:
            headers["Last-Modified"] = email.utils.formatdate(modification_time, usegmt=True)
        self.send_body(content, 200, headers)


class LiveSource(Source):
    """One track of pseudorandom segments of 1 s, as HLS and as DASH with $Number$."""

    def __init__(self, pool) -> None:
        super().__init__(pool)
        self.RequestHandlerClass = LiveSourceHandler
        self.start_time = int(time.time()) - 20
        self.query = "pipeline=0"  # Of the media playlist. Any other query gets status 503.
        self.movie_header = {"creation_time": 1, "duration": 0}
        self.segment_time: int | None = None  # For Last-Modified.
        self.initialization_time: int | None = None
        self.has_served_segment = False

    def get_segment_count(self) -> int:
        return int(time.time()) - self.start_time

    def format_initialization(self) -> bytes:
        creation_time, duration = self.movie_header["creation_time"], self.movie_header["duration"]
        movie_header = struct.pack(">I4s5I80x", 108, b"mvhd", 0, creation_time, 1, 1000, duration)
        return struct.pack(">I4sI4s", 8, b"ftyp", 116, b"moov") + movie_header

    def format_media_playlist(self) -> str:
        first_number = self.get_segment_count() - 20
        text = "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:1\n"
        text += f'#EXT-X-MEDIA-SEQUENCE:{first_number}\n#EXT-X-MAP:URI="init.mp4"\n'
        return text + "".join(f"#EXTINF:1,\n{first_number + index}.m4s\n" for index in range(20))

    def format_mpd(self) -> str:
        start_date = time.strftime("%FT%TZ", time.gmtime(self.start_time))
        return f"""<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="dynamic"
            availabilityStartTime="{start_date}" minimumUpdatePeriod="PT2S"
            timeShiftBufferDepth="PT20S"><Period id="main" start="PT0S">
            <AdaptationSet mimeType="video/mp4"><Representation id="video" bandwidth="400000">
            <SegmentTemplate timescale="1000" duration="1000" startNumber="0"
            initialization="init.mp4" media="$Number$.m4s"/>
            </Representation></AdaptationSet></Period></MPD>"""


@pytest.fixture
def source(pool) -> Iterator[LiveSource]:
    with LiveSource(pool) as server:
        yield server
        server.shutdown()


def has_segment(gateway: Gateway, number: int) -> bool:
    with gateway.open_path(f"/live/{number}.m4s") as response:
        return response.status == 200


def wait_for_recent_segment(source: LiveSource, gateway: Gateway) -> int:
    """Returns the number of a segment that the gateway serves."""

    def find_segment() -> int | None:
        number = source.get_segment_count() - 3
        return number if has_segment(gateway, number) else None

    return wait_until(find_segment, "a recent segment at the gateway", interval_s=0.2)


@pytest.mark.parametrize("field", ["duration", "creation_time"])
def test_rewritten_movie_header_keeps_the_segments(source, start_cluster, field: str) -> None:
    gateway = Gateway(start_cluster("--input", source.url + MULTIVARIANT_PATH, *SMALL_CLUSTER))
    gateway.wait_for_path("/live/init.mp4")
    time.sleep(4)  # Exceeds max_timestamp_lifetime in initialization_follower.cpp.
    number = wait_for_recent_segment(source, gateway)
    source.movie_header[field] += 5
    deadline = time.monotonic() + OBSERVATION_TIME_S
    while time.monotonic() < deadline:
        assert has_segment(gateway, number), f"segment {number} is gone after a change of {field}"
        time.sleep(0.2)
    with gateway.open_path("/live/init.mp4") as response:
        assert (response.status, response.read()) == (200, source.format_initialization())


def test_origin_follows_a_playlist_to_its_new_query(source, start_cluster) -> None:
    gateway = Gateway(start_cluster("--input", source.url + MULTIVARIANT_PATH, *SMALL_CLUSTER))
    wait_for_recent_segment(source, gateway)
    source.query = "pipeline=1"
    first_number = source.get_segment_count() + 1
    wait_until(
        lambda: has_segment(gateway, max(first_number, source.get_segment_count() - 3)),
        "a segment of the new query",
        timeout_s=OBSERVATION_TIME_S,
        interval_s=0.2,
    )


def test_segments_may_be_older_than_their_initialization_segment(source, start_cluster) -> None:
    source.segment_time = source.start_time - 3600
    source.initialization_time = source.segment_time + 1
    cluster = start_cluster("--input", source.url + MPD_PATH, *SMALL_CLUSTER)
    gateway = Gateway(cluster, expects_chunks=False)
    wait_until(lambda: source.has_served_segment, "the origin's request for a segment")
    wait_until(
        lambda: has_segment(gateway, source.get_segment_count() - 3),
        "a recent segment at the gateway",
        timeout_s=OBSERVATION_TIME_S,
        interval_s=0.2,
    )
