"""FLV as an RTMP publisher sends it. FFmpeg 5.1 cannot write the HEVC tags of Enhanced RTMP."""

import json

from media_streams import FFMPEG
from processes import run_command

FLV_HEADER = b"FLV\x01\x05\x00\x00\x00\x09" + bytes(4)
AUDIO_TAG_TYPE, VIDEO_TAG_TYPE = 8, 9
AAC_48_KHZ_MONO = b"\x11\x88"
# Needs RTMP's extended timestamp field, and is 1.7 s before the wraparound of MPEG-TS timestamps.
START_TIME_MS = 95_441_000


def create_tag(tag_type, time_ms, body):
    time_field = time_ms.to_bytes(4)
    tag = bytes([tag_type]) + len(body).to_bytes(3) + time_field[1:] + time_field[:1] + bytes(3)
    return tag + body + (len(tag) + len(body)).to_bytes(4)


def create_video_header(is_hevc, is_keyframe, packet_type, offset_ms=0):
    flags = 0x10 if is_keyframe else 0x20
    if not is_hevc:
        return bytes([flags | 7, packet_type]) + offset_ms.to_bytes(3)
    if packet_type == 1 and offset_ms == 0:
        packet_type = 3
    offset_field = offset_ms.to_bytes(3) if packet_type == 1 else b""
    return bytes([0x80 | flags | packet_type]) + b"hvc1" + offset_field


def probe_file(path, section):
    result = run_command(*"ffprobe -v error -of json".split(), f"-show_{section}", path)
    return json.loads(result.stdout)[section]


def read_flv_frames(ts_path):
    """Returns each video frame's tag with the audio before it. Codec headers come only once."""
    mp4_path = ts_path.with_suffix(".mp4")
    is_hevc = probe_file(ts_path, "streams")[0]["codec_name"] == "hevc"
    remove_headers = "-bsf:v filter_units=remove_types=" + ("32-34" if is_hevc else "7-8")
    run_command(*FFMPEG, "-i", ts_path, "-c", "copy", *remove_headers.split(), mp4_path)
    mp4 = mp4_path.read_bytes()
    box_offset = mp4.rindex(b"hvcC" if is_hevc else b"avcC") - 4
    config = mp4[box_offset + 8 : box_offset + int.from_bytes(mp4[box_offset : box_offset + 4])]

    frames = []
    tags = create_tag(VIDEO_TAG_TYPE, START_TIME_MS, create_video_header(is_hevc, True, 0) + config)
    audio_headers = [b"\xaf\x00" + AAC_48_KHZ_MONO]
    for packet in sorted(probe_file(mp4_path, "packets"), key=lambda item: float(item["dts_time"])):
        dts_ms, pts_ms = (round(float(packet[key]) * 1000) for key in ("dts_time", "pts_time"))
        payload = mp4[int(packet["pos"]) : int(packet["pos"]) + int(packet["size"])]
        if packet["codec_type"] == "video":
            header = create_video_header(is_hevc, "K" in packet["flags"], 1, pts_ms - dts_ms)
            frames.append(
                tags + create_tag(VIDEO_TAG_TYPE, START_TIME_MS + dts_ms, header + payload)
            )
            tags = b""
        else:
            for body in [*audio_headers, b"\xaf\x01" + payload]:
                tags += create_tag(AUDIO_TAG_TYPE, START_TIME_MS + dts_ms, body)
            audio_headers = []
    return frames
