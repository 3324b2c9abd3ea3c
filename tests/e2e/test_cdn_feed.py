"""`fogrelay play` feeds its clients only CDN media that matches their program."""

import ssl
import time
from pathlib import Path

import pytest
from cluster import wait_for_log
from cmaf_sources import Source
from media_streams import start_http_player
from operator_commands import Operator, find_free_port
from processes import run_command, wait_until
from test_cmaf import SMALL_CLUSTER, create_certificate
from test_cmaf_fallback import start_cdn

TS_CLUSTER = [*SMALL_CLUSTER, "--mean-rate-kbps", 500]
VIDEO_OPTIONS = "-c:v libx264 -preset ultrafast -threads 1 -g 50 -b:v 200k"
AUDIO_OPTIONS = "-c:a aac -aac_coder fast -b:a 32k"
# Only the variant whose BANDWIDTH exceeds the stream's rate has H.264.
MULTIVARIANT_PLAYLIST = b"""#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="de",LANGUAGE="de",URI="stereo.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",LANGUAGE="en",URI="mono.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=900000,AUDIO="a"
h264.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=500000,AUDIO="a"
hevc.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=64000,AUDIO="a"
mono.m3u8
"""


@pytest.fixture
def source(pool):
    with Source(pool) as server:
        yield server
        server.shutdown()


def format_encoder_command(width: int) -> str:
    return (
        f"ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=s={width}x128:r=25"
        " -re -f lavfi -i sine=r=48000"
    )


def start_recording(cluster, player) -> Path:
    path = cluster.directory / "recording.ts"
    command = ["curl", "--noproxy", "*", "-sNo", path, f"{player.url}stream.ts"]
    cluster.pool.start_process("curl", command)
    wait_until(lambda: path.exists() and path.stat().st_size > 100_000, "video")
    return path


def list_frame_values(path: Path, pid: int, key: str) -> list[str]:
    options = f"-v quiet -select_streams i:{pid} -show_entries frame={key} -of default=nw=1:nk=1"
    return run_command("ffprobe", *options.split(), path, check=False).stdout.split()


def test_open_gops_keep_the_programs_pids_codec_and_languages(
    start_cluster, source, tmp_path
) -> None:
    """English is mono and German is stereo. The CDN has a private certificate authority."""
    command = format_encoder_command(320)
    for name, options in {
        "h264": f"-map 0 {VIDEO_OPTIONS} -x264-params bframes=3:b-adapt=0:open-gop=1",
        "hevc": "-map 0 -s 64x64 -c:v libx265 -preset ultrafast -g 50 -x265-params pools=none",
        "mono": f"-map 1 {AUDIO_OPTIONS}",
        "stereo": f"-map 1 -ac 2 {AUDIO_OPTIONS}",
    }.items():
        command += f" {options} -f hls -method PUT -hls_time 2 -hls_segment_type fmp4"
        command += f" -hls_fmp4_init_filename {name}.mp4 {source.url}/{name}.m3u8"
    source.start_process("packager", command.split())
    source.put_object("/live.m3u8", MULTIVARIANT_PLAYLIST)
    certificate_path, key_path = create_certificate(tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, key_path)
    cdn = start_cdn(source)
    cdn.socket = context.wrap_socket(cdn.socket, server_side=True, do_handshake_on_connect=False)

    input_url = f"udp://127.0.0.1:{find_free_port()}"
    command = (
        f"{format_encoder_command(256)} -map 0 -map 1 -map 1 {VIDEO_OPTIONS} {AUDIO_OPTIONS}"
        " -ac:a:1 2 -metadata:s:a:0 language=eng -metadata:s:a:1 language=ger"
        f" -mpegts_start_pid 481 -mpegts_pmt_start_pid 480 -f mpegts {input_url}?pkt_size=1316"
    )
    source.start_process("encoder", command.split())
    setting = f"cdn_playlist_url=https://127.0.0.1:{cdn.server_port}/live.m3u8"
    cluster = start_cluster("--input", input_url, *TS_CLUSTER, "--set", setting)
    path = start_recording(cluster, start_http_player(cluster, cdn_ca_file=certificate_path))
    wait_until(lambda: "/h2642.m4s" in source.objects, "three segments, of which one has an IDR")
    Operator(cluster).send_control("set-rollout", 0)
    wait_until(lambda: list_frame_values(path, 481, "width").count("320") > 75, "the CDN", 60)
    own_frame_count = list_frame_values(path, 481, "width").count("256")
    for pid, channel_count in {482: "1", 483: "2"}.items():
        values = list_frame_values(path, pid, "channels")
        assert set(values) == {channel_count}
        assert len(values) * 1024 / 48000 > own_frame_count / 25 + 1


def test_frames_after_a_discontinuity_have_their_own_parameter_sets(
    start_cluster, source, tmp_path
) -> None:
    """The picture size alternates, and the timestamps restart, after every 3 segments."""
    for width in (320, 384):
        command = (
            f"{format_encoder_command(width).replace(' -re', '')} -t 6 {VIDEO_OPTIONS}"
            f" {AUDIO_OPTIONS} -f hls -hls_time 2 -hls_segment_type fmp4"
            f" -hls_fmp4_init_filename {width}.mp4 {tmp_path}/{width}.m3u8"
        )
        run_command(*command.split())
        for name in (f"{width}.mp4", *(f"{width}{index}.m4s" for index in range(3))):
            source.put_object(f"/{name}", (tmp_path / name).read_bytes())

    def publish_playlist(segment_count: int) -> None:
        text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n"
        for index in range(segment_count):
            width = (320, 384)[index // 3 % 2]
            if index % 3 == 0:
                text += f'#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI="{width}.mp4"\n'
            text += f"#EXTINF:2,\n{width}{index % 3}.m4s\n"
        source.put_object("/live.m3u8", text.encode())

    publish_playlist(1)
    cluster = start_cluster(*TS_CLUSTER, "--set", f"cdn_playlist_url={source.url}/live.m3u8")
    player = start_http_player(cluster)
    path = start_recording(cluster, player)
    Operator(cluster).send_control("set-rollout", 0)
    wait_for_log(player.process, "the playlist does not advance")
    assert "320" not in list_frame_values(path, 256, "width")
    start_time = time.monotonic()

    def has_both_sizes() -> bool:
        publish_playlist(1 + int(time.monotonic() - start_time) // 2)
        widths = list_frame_values(path, 256, "width")
        return min(widths.count("320"), widths.count("384")) >= 50

    wait_until(has_both_sizes, "both picture sizes", 90)
    assert "muxing a frame failed" not in player.read_log()


def test_encrypted_playlist_is_refused(start_cluster, source) -> None:
    playlist = b'#EXTM3U\n#EXT-X-KEY:METHOD=AES-128,URI="key"\n#EXTINF:2,\n0.ts\n'
    source.put_object("/live.m3u8", playlist)
    cluster = start_cluster(*TS_CLUSTER, "--set", f"cdn_playlist_url={source.url}/live.m3u8")
    player = start_http_player(cluster)
    start_recording(cluster, player)
    Operator(cluster).send_control("set-rollout", 0)
    wait_for_log(player.process, "the playlist is encrypted")
