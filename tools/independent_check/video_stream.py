"""A ladder of H.264 from x264, which a browser can decode. Each frame names its packet index."""

import subprocess
import zlib
from collections.abc import Iterator
from pathlib import Path

from seeded_stream import (
    ACCESS_UNIT_DELIMITER,
    FRAME_RATE,
    PAYLOAD_SIZE,
    SeededStream,
    make_frame_header,
)

CLIP_DURATION_S = 20
BUFFER_DURATION_S = 0.8  # To declare: the encoder's buffer, and the step where the clip repeats.
ENCODER_BUFFER_DURATION_S = 0.5
START_CODE = b"\0\0\1"


def get_clip_path(directory: Path, rate_kbps: int) -> Path:
    return directory / f"clip-{rate_kbps}.h264"


def encode_clips(directory: Path, rates_kbps: tuple[int, ...]) -> None:
    """`rates_kbps` are those of the transport stream, which adds 1.5 packets to each frame."""
    for track, rate_kbps in enumerate(rates_kbps):
        video_kbps = int((rate_kbps - 1.5 * 1.504 * FRAME_RATE) * 0.96)
        source = f"testsrc2={640 - 160 * track}x{360 - 90 * track}:{FRAME_RATE}:{CLIP_DURATION_S}"
        parameters = (
            f"keyint={FRAME_RATE}:scenecut=0:aud=1:threads=1:bitrate={video_kbps}"
            f":vbv-maxrate={video_kbps}:vbv-bufsize={int(video_kbps * ENCODER_BUFFER_DURATION_S)}"
        )
        subprocess.run(
            ["ffmpeg", "-v", "error", "-y", "-f", "lavfi", "-i", f"{source},noise=alls=20:allf=t"]
            + ["-preset", "veryfast", "-tune", "zerolatency", "-x264-params", parameters]
            + [str(get_clip_path(directory, rate_kbps))],
            check=True,
        )


class VideoStream(SeededStream):
    """Repeats the clips of encode_clips. A frame's first packet has only a user data message, which
    ends with the packet's index."""

    def __init__(self, directory: Path, duration_s: float, rates_kbps: tuple[int, ...]) -> None:
        delimiter = ACCESS_UNIT_DELIMITER[:-1]
        clips = {rate: get_clip_path(directory, rate).read_bytes() for rate in rates_kbps}
        self.pictures = {
            rate: [unit[1:] for unit in clip.split(delimiter)[1:]] for rate, clip in clips.items()
        }
        super().__init__(0, duration_s, rates_kbps)

    def make_payloads(self, rate_kbps: int, frame_index: int) -> Iterator[tuple[bytes, bool]]:
        pictures = self.pictures[rate_kbps]
        picture = b"\x80" + pictures[frame_index % len(pictures)]
        packet_index = len(self.video_counts) - 1
        self.slice_checksums[packet_index] = zlib.crc32(picture.rpartition(START_CODE)[2])
        header = make_frame_header(frame_index) + START_CODE + b"\x06\x05"
        yield self.fill_payload(header + bytes([PAYLOAD_SIZE - len(header) - 1])), True
        for offset in range(0, len(picture), PAYLOAD_SIZE):
            payload = picture[offset : offset + PAYLOAD_SIZE]
            if size := PAYLOAD_SIZE - len(payload):
                payload = bytes([size - 1, 0]).ljust(size, b"\xff")[:size] + payload
            yield payload, size > 0
