"""Runs offline_relay, and decodes its outputs with ffmpeg."""

import collections
import functools
import subprocess

from media_streams import FFMPEG
from processes import BUILD_DIRECTORY, run_command
from synthetic_h264 import generate_pictures
from ts_remuxer import VIDEO_PID, Multiplex, Pes

FRAME_TICKS = 3600
FRAME_COUNT = 150
X264 = "-c:v libx264 -preset veryfast -sc_threshold 0"
X265 = "-c:v libx265 -preset ultrafast -x265-params log-level=error:pools=1:frame-threads=1"
VIDEO_OPTIONS = {
    "h264": f"{X264} -bf 0",
    "h264_pyramid": f"{X264} -bf 3 -x264-params b-adapt=0:slices=2",
    "h264_open_gop": f"{X264} -bf 3 -flags +ildct -x264-params b-adapt=0:open-gop=1:keyint=24",
    "hevc": f"{X265}:open-gop=0",
    "hevc_open_gop": f"{X265}:open-gop=1",
}
STRICT_DECODING = ["-xerror", "-err_detect", "explode"]

Frame = collections.namedtuple("Frame", "pts hash")


@functools.cache
def encode_source(video="h264_pyramid", options=""):
    """Returns 6 s in which no two video frames and no two audio frames are equal."""
    arguments = f"""-f lavfi -i testsrc2=s=160x96:r=25 -f lavfi -i anoisesrc=a=0.2:seed=1 -t 6
        -threads 1 -g 25 {VIDEO_OPTIONS[video]} -c:a aac -aac_pns 0 -ac 2 -pes_payload_size 0
        {options} -f mpegts -"""
    return subprocess.run([*FFMPEG, *arguments.split()], capture_output=True, check=True).stdout


def create_broadcast_multiplex(has_fields):
    """Returns AAC and the open GOPs of synthetic_h264, with one PES packet per picture."""
    multiplex = Multiplex(encode_source())
    start_time = multiplex.streams[VIDEO_PID][0].dts
    multiplex.streams[VIDEO_PID] = []
    for *times, unit in generate_pictures(FRAME_COUNT, has_fields):
        dts, pts = (start_time + time * FRAME_TICKS // 2 for time in times)
        multiplex.streams[VIDEO_PID].append(Pes(VIDEO_PID, 0xE0, dts, pts, dts, unit))
    return multiplex


def decode_frames(content, kind="v", input_options=(), stream_index=0):
    """Returns the frames of one video ("v") or audio ("a") stream, with times in ticks."""
    arguments = f"""-threads 1 -copyts -i - -map 0:{kind}:{stream_index} -fps_mode passthrough
        -autoscale 0 -enc_time_base 1:90000 -f framemd5 -"""
    result = subprocess.run(
        [*FFMPEG, *input_options, *arguments.split()], input=content, capture_output=True
    )
    assert result.returncode == 0, result.stderr
    rows = [line.split(",") for line in result.stdout.decode().splitlines() if line[0] != "#"]
    return [Frame(int(row[2]), row[5].strip()) for row in rows]


def decode_hashes(*contents, **options):
    return [frame.hash for content in contents for frame in decode_frames(content, **options)]


def probe_stream(content, selector, entry, section="stream"):
    """Returns one value of the first stream that `selector` matches, as ffprobe prints it."""
    options = f"-v error -select_streams {selector} -show_entries {section}={entry} -of flat -"
    result = subprocess.run(["ffprobe", *options.split()], input=content, capture_output=True)
    return result.stdout.decode().splitlines()[0].partition("=")[2].strip('"')


class RelayOutput:
    """What a player makes of `stream`, if it misses the bytes in `skipped_range`.

    At each keyframe, the player switches to the next of `stream` and `other_renditions`.
    """

    def __init__(self, directory, stream, skipped_range=(), other_renditions=()):
        self.directory = directory
        directory.mkdir(exist_ok=True)
        paths = []
        for content in (stream, *other_renditions):
            paths.append(directory / f"input{len(paths) or ''}.ts")
            paths[-1].write_bytes(content)
        inputs = ",".join(map(str, paths))
        result = run_command(
            BUILD_DIRECTORY / "bin/offline_relay", inputs, directory, *skipped_range
        )
        assert "repackaging restarts" not in result.stdout + result.stderr
        self.transport_stream = (directory / "stream.ts").read_bytes()

    def read_hls(self, variant="normal", rendition=""):
        """Returns one MP4 file per period, or for the variant "start", per segment."""
        paths = sorted((self.directory / "hls" / rendition).glob(f"*.{variant}.mp4"))
        return [path.read_bytes() for path in paths]

    def read_playlist(self, name):
        return (self.directory / "hls" / name).read_text()
