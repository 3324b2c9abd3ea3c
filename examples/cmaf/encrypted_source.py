"""The commands of an encrypted Low-Latency DASH source: FFmpeg, and shaka-packager."""

import fcntl
import platform
import subprocess
from pathlib import Path

EXAMPLE_DIRECTORY = Path(__file__).resolve().parent
NODE_MODULES = EXAMPLE_DIRECTORY / "node_modules"
KEY_ID = "11" * 16
KEY = "22" * 16
SEGMENT_DURATION_S = 1.92  # A whole number of video frames and of audio frames.
LANGUAGES = ["en", "de"]


def install_packages(directory: Path = EXAMPLE_DIRECTORY) -> None:
    lock_path = directory / "package-lock.json"
    installed_path = directory / "node_modules" / ".package-lock.json"
    with lock_path.open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if (
            not installed_path.exists()
            or installed_path.stat().st_mtime < lock_path.stat().st_mtime
        ):
            command = ["npm", "ci", "--silent", "--ignore-scripts", "--no-audit", "--no-fund"]
            subprocess.run(command, cwd=directory, check=True)


def list_encoder_arguments(rates_kbps: list[int], size: str = "320x180") -> list[str]:
    """A live test picture at each rate, and a tone for each language. The output must follow."""
    text = (
        f"ffmpeg -nostdin -v warning -re -f lavfi -i testsrc2=s={size}:r=25"
        " -re -f lavfi -i sine=r=48000"
        " -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 48"
        " -x264-params filler=1 -c:a aac -b:a 64k"
    )
    for index, rate in enumerate(rates_kbps):
        text += f" -map 0 -b:v:{index} {rate}k -maxrate:v:{index} {rate}k"
        text += f" -bufsize:v:{index} {rate // 4}k"
    return (text + " -map 1" * len(LANGUAGES)).split()


def list_udp_output_arguments(port: int) -> list[str]:
    options = "-muxdelay 0 -pes_payload_size 0 -flush_packets 1 -f mpegts"
    return [*options.split(), f"udp://127.0.0.1:{port}?pkt_size=1316"]


def list_packager_arguments(port: int, url: str, scheme: str, video_count: int = 1) -> list[str]:
    """Uploads `url`/live.mpd, and `url`/TRACK/NUMBER.m4s for video0, video1, ..., en and de."""
    architecture = "arm64" if platform.machine() == "aarch64" else "x64"
    arguments = [str(NODE_MODULES / "shaka-packager" / "bin" / f"packager-linux-{architecture}")]
    for index, track in enumerate([*(f"video{index}" for index in range(video_count)), *LANGUAGES]):
        arguments.append(
            f"in=udp://127.0.0.1:{port}?buffer_size=4000000,stream={index},"
            f"init_segment={url}/{track}/init.mp4,segment_template={url}/{track}/$Number$.m4s"
            + (f",language={track}" if track in LANGUAGES else "")
        )
    return [
        *arguments,
        "--enable_raw_key_encryption",
        f"--keys=key_id={KEY_ID}:key={KEY}",
        "--clear_lead=0",
        f"--protection_scheme={scheme}",
        f"--segment_duration={SEGMENT_DURATION_S}",
        "--low_latency_dash_mode=true",
        "--io_block_size=65536",
        "--time_shift_buffer_depth=300",
        f"--utc_timings=urn:mpeg:dash:utc:http-xsdate:2014={url}/time",
        f"--mpd_output={url}/live.mpd",
    ]
