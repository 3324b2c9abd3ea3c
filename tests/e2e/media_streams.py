"""Generated transport streams, an encoder that sends them, and checks of decoded video."""

import itertools
import re
import socket
import subprocess
import threading
import time
import urllib.request

from cluster import wait_for_log
from host_stalls import measure_excused_duration_s, measure_stall_s
from processes import run_command
from stream_checks import PACKET_SIZE

FRAME_RATE = 25
KEYFRAME_INTERVAL = 10
MAX_LATENESS_S = 0.1  # After a longer measured host stall, an Encoder resumes without a burst.
SMALL_CLUSTER = ["--site-count", 1, "--fog-count", 3]
FFMPEG = ["ffmpeg", "-nostdin", "-y", "-v", "error"]
H264 = "-c:v libx264 -preset ultrafast -bf 2"
HEVC = "-c:v libx265 -preset ultrafast -x265-params log-level=error:open-gop=0"
PARAMETER_SET_PATTERNS = {
    H264: rb"(?s)\x00\x00\x01[\x67\x68].*?(?=\x00\x00\x01)",
    HEVC: rb"(?s)\x00\x00\x01[\x40\x42\x44].*?(?=\x00\x00\x01)",
}


def encode_stream(path, codec=H264, width=320, kbps=1000, audio_start_s=0, options=""):
    """Writes 12 s in which no two frames are equal. With audio_start_s=None, it has no audio."""
    picture = f"testsrc2=s={width}x180:r={FRAME_RATE},noise=alls={min(kbps // 100, 99)}:allf=t"
    arguments = ["-f", "lavfi", "-i", picture]
    if audio_start_s is not None:
        arguments += ["-itsoffset", audio_start_s, "-f", "lavfi", "-i", "sine=r=48000"]
    arguments += f"""-t 12 {codec} -g {KEYFRAME_INTERVAL} -pix_fmt yuv420p -b:v {kbps * 0.9}k
        -maxrate {kbps * 0.9}k -bufsize {kbps / 4}k -c:a aac -b:a 48k -pes_payload_size 0
        {options} -f mpegts""".split()
    run_command(*FFMPEG, *arguments, path)
    return path


def get_publish_command(path, url, container=None):
    container = container or ("flv" if url.startswith("rtmp") else "mpegts")
    return [*FFMPEG, "-re", "-i", path, "-c", "copy", "-f", container, url]


def read_frames(path):
    """Cuts the file before each video PES packet but the first."""
    stream = path.read_bytes()
    start_pattern = re.compile(rb"(?s)\x47[\x40-\x5f].{2,186}?\x00\x00\x01\xe0")
    offsets = [
        offset
        for offset in range(0, len(stream), PACKET_SIZE)
        if start_pattern.match(stream, offset, offset + PACKET_SIZE)
    ]
    return [stream[start:end] for start, end in itertools.pairwise([0, *offsets[1:], len(stream)])]


def remove_repeated_headers(frames, codec):
    """Overwrites the parameter sets after the first frame with zeros, which decoders ignore."""
    pattern = re.compile(PARAMETER_SET_PATTERNS[codec])
    result = frames[:1] + [
        pattern.sub(lambda match: bytes(len(match[0])), frame[:PACKET_SIZE]) + frame[PACKET_SIZE:]
        for frame in frames[1:]
    ]
    assert result[KEYFRAME_INTERVAL] != frames[KEYFRAME_INTERVAL]
    return result


def hash_frames(path, tolerates_errors=False):
    """Returns the hash of each decoded picture. ffmpeg must print no warning or error."""
    # With frame threads, FFmpeg can carry a frame's damage into a later, intact keyframe.
    result = run_command(
        *FFMPEG, "-v", "warning", "-threads", 1 if tolerates_errors else "auto", "-i", path,
        *"-fps_mode passthrough -autoscale 0".split(),
        *"-map 0:v:0 -map 0:a? -f framemd5 -".split(),
    )  # fmt: skip
    assert tolerates_errors or result.stderr == ""
    return [line.split()[-1] for line in result.stdout.splitlines() if line.startswith("0,")]


def assert_consecutive_frames(hashes, source_hashes, has_loss=False):
    """After a logged loss (`has_loss`), the frames that a host stall excuses may be damaged."""
    source_indices = {value: index for index, value in enumerate(source_hashes)}
    indices = [source_indices[value] for value in hashes if value in source_indices]
    assert indices and indices == sorted(set(indices))
    excused_count = measure_excused_duration_s() * FRAME_RATE if has_loss else 0
    assert len(hashes) - len(indices) <= excused_count, f"damaged frames besides {indices}"
    assert indices[-1] + 1 - indices[0] - len(indices) <= excused_count, f"gaps in {indices}"


def assert_frame_run(hashes, source_hashes, has_loss=False):
    # The last reordered frames of a cut stream can have gaps between them.
    assert len(hashes) >= KEYFRAME_INTERVAL
    assert_consecutive_frames(hashes[:-3], source_hashes, has_loss)


class Encoder:
    """Sends frames in real time. A subclass defines send_bytes."""

    def __init__(self):
        self.sent_bytes = bytearray()
        self.stop_event = threading.Event()
        self.thread = None

    def send_frames(self, frames):
        send_time = time.monotonic()
        for frame in frames:
            time.sleep(max(0, send_time - time.monotonic()))
            lateness_s = time.monotonic() - send_time
            if lateness_s > MAX_LATENESS_S:
                stall_s = measure_stall_s(time.time() - lateness_s, time.time())
                send_time += max(0, stall_s - MAX_LATENESS_S)
            send_time += 1 / FRAME_RATE
            self.sent_bytes += frame
            self.send_bytes(frame)
            if self.stop_event.is_set():
                return

    def start_sending(self, frames):
        self.thread = threading.Thread(target=self.send_frames, args=[frames], daemon=True)
        self.thread.start()

    def stop_sending(self):
        self.stop_event.set()
        self.thread.join()
        self.stop_event.clear()


class UdpEncoder(Encoder):
    def __init__(self, port):
        super().__init__()
        self.port = port
        self.set_datagram_format()
        self.sockets = []
        self.reconnect()

    def set_datagram_format(self, sizes=(1316,), header=b""):
        """`sizes` repeats. A datagram also ends where a frame does."""
        self.datagram_sizes = itertools.cycle(sizes)
        self.datagram_header = header

    def reconnect(self):
        """Changes the source port."""
        self.sockets.append(socket.socket(type=socket.SOCK_DGRAM))

    def send_bytes(self, frame):
        while frame:
            size = next(self.datagram_sizes)
            self.sockets[-1].sendto(self.datagram_header + frame[:size], ("127.0.0.1", self.port))
            frame = frame[size:]


class ConnectedEncoder(Encoder):
    """Sends over SRT or RTMP. ffmpeg provides the protocol, and passes the bytes unchanged."""

    def __init__(self, pool, url, file_header=b""):
        super().__init__()
        self.pool = pool
        self.url = url
        self.file_header = file_header
        self.process = None

    def reconnect(self):
        """Leaves the previous connection open and silent."""
        self.process = None

    def send_bytes(self, frame):
        if not self.process:
            options = """-nofind_stream_info -f data -raw_packet_size 65536 -i pipe:0 -map 0
                -c copy -flush_packets 1 -f data"""
            # ffmpeg ignores SIGTERM while it waits for input.
            command = ["timeout", "--kill-after=0.1", "0", *FFMPEG, *options.split(), self.url]
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE)
            self.pool.processes.append(self.process)
            self.process.stdin.write(self.file_header)
        self.process.stdin.write(frame)
        self.process.stdin.flush()


def start_http_player(cluster, **keys):
    """Returns a Player with the further attribute `url`."""
    player = cluster.start_player(arguments=["--listen", "127.0.0.1:0"], **keys)
    wait_for_log(player.process, "watch at ")
    player.url = re.search(r"watch at (\S+)", player.read_log())[1]
    return player


def open_url(url):
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=20)


def save_last_hls_period(player, path):
    """Writes the last initialization section and the complete segments that use it."""
    playlist = open_url(player.url + "stream.m3u8").read().decode()
    period = playlist.rpartition("#EXT-X-MAP")[2]
    names = re.findall(r"hls/(?:init|segment)/[\w.]+", period)
    path.write_bytes(b"".join(open_url(player.url + name).read() for name in names))
    return path
