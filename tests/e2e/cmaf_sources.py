"""HLS and DASH sources on loopback, and a viewer that reads them through `fogrelay play`."""

import json
import re
import struct
import sys
import time
import urllib.error
import urllib.parse
import urllib.request

from cluster import Player, wait_for_log
from operator_commands import find_free_address, find_free_port
from processes import FOGRELAY, REPOSITORY, wait_until

sys.path.append(str(REPOSITORY / "examples" / "cmaf"))
import encrypted_source
from object_server import ObjectHandler, ObjectServer

PART_COUNT = 6
PART_DURATION_S = 0.32
LICENCE = b'{"keys":[{"kty":"oct","kid":"EREREREREREREREREREREQ","k":"IiIiIiIiIiIiIiIiIiIiIg"}]}'
# The players have no common way to signal Clear Key in HLS.
KEY_ATTRIBUTES = {
    "shaka": 'URI="data:text/plain;base64,IiIiIiIiIiIiIiIiIiIiIg==",KEYFORMAT="identity"',
    "hlsjs": 'URI="data:text/plain;base64,EREREREREREREREREREREQ==",KEYFORMAT="org.w3.clearkey"',
}


def list_part_ends(stored, track):
    """The end offset of each complete part of a segment that has one frame in each chunk."""
    chunk_ends, offset = [], 0
    while stored and offset + 8 <= len(stored.content):
        size, kind = struct.unpack(">I4s", stored.content[offset : offset + 8])
        offset += size
        if kind == b"mdat" and offset <= len(stored.content):
            chunk_ends.append(offset)
    chunk_count = 8 if track.startswith("video") else 15
    ends = chunk_ends[chunk_count - 1 :: chunk_count][: PART_COUNT - 1]
    return [*ends, len(stored.content)] if stored and stored.is_complete else ends


class SourceHandler(ObjectHandler):
    """Adds Low-Latency HLS, which neither shaka-packager nor FFmpeg writes, and licences."""

    def do_POST(self):
        self.server.licence_requests.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_body(LICENCE)

    def do_GET(self):
        source = self.server
        if self.headers["User-Agent"] != "fogrelay":
            source.viewer_paths.append(self.path)
            if re.fullmatch(r"/hls/\w+/\d+\.m4s", self.path):  # A CDN holds an early request.
                with source.condition:
                    source.condition.wait_for(lambda: self.path in source.objects, 3)
        path, _, query = self.path.partition("?")
        if path in source.redirects:
            self.send_body(b"", 302, {"Location": source.redirects[path]})
        elif match := re.fullmatch(r"/hls/(\w+)/live\.m3u8", path):
            directives = dict(urllib.parse.parse_qsl(query))
            if "_HLS_msn" in directives:
                index = min(PART_COUNT, int(directives.get("_HLS_part", PART_COUNT - 1)))
                number = int(directives["_HLS_msn"]) + index // PART_COUNT
                source.wait_for_part(match[1], number, index % PART_COUNT)
            self.send_body(source.write_playlist(match[1]))
        elif match := re.fullmatch(r"/hls/(\w+)/(\d+)\.(\d)\.m4s", path):
            part = source.wait_for_part(match[1], int(match[2]), int(match[3]))
            self.send_body(part, 200 if part else 404)
        else:
            super().do_GET()


class Source(ObjectServer):
    """The stream is below /hls/, which is also a route of the player's MPEG-TS output."""

    def __init__(self, pool):
        super().__init__(SourceHandler)
        self.pool = pool
        self.processes = []
        self.viewer_paths = []  # Of the requests that were not an origin's.
        self.licence_requests = []
        self.redirects = {}
        self.manifests = set()  # Every version.
        self.upload_times = {}  # By path: (end offset, time) of each upload.
        self.uses_byte_ranges = False
        self.key_tag = ""
        self.segment_hosts = {}  # By number: the URL of another host, as for an advertisement.

    def append_bytes(self, path, stored, data):
        self.upload_times.setdefault(path, []).append(
            (len(stored.content) + len(data), time.time())
        )
        if path.endswith((".m3u8", ".mpd")):
            self.manifests.add(bytes(stored.content + data))
        super().append_bytes(path, stored, data)

    def start_process(self, name, arguments):
        self.processes.append(self.pool.start_process(name, arguments))

    def start_shaka_packager(self, scheme="cbcs", rates_kbps=(800,), key_style="hlsjs"):
        encrypted_source.install_packages()
        port = find_free_port()
        self.start_process(
            "shaka",
            encrypted_source.list_packager_arguments(
                port, f"{self.url}/hls", scheme, len(rates_kbps)
            ),
        )
        self.start_ffmpeg(encrypted_source.list_udp_output_arguments(port), rates_kbps)
        method = "SAMPLE-AES" if scheme == "cbcs" else "SAMPLE-AES-CTR"
        self.key_tag = f"#EXT-X-KEY:METHOD={method},{KEY_ATTRIBUTES[key_style]}"
        text = "#EXTM3U\n"
        for name in encrypted_source.LANGUAGES:
            text += f'#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="{name}",URI="{name}/live.m3u8"\n'
        for index, rate in enumerate(rates_kbps):
            text += (
                f'#EXT-X-STREAM-INF:BANDWIDTH={(rate + 160) * 1000},AUDIO="a",RESOLUTION=320x180,'
            )
            text += f'CODECS="avc1.42c01e,mp4a.40.2"\nvideo{index}/live.m3u8\n'
        self.put_object("/hls/index.m3u8", text.encode())
        wait_until(lambda: "/hls/video0/2.m4s" in self.objects, "the packager's second segment")

    def start_ffmpeg(self, output_arguments, rates_kbps=(800,)):
        self.start_process(
            "ffmpeg", encrypted_source.list_encoder_arguments(rates_kbps) + output_arguments
        )

    def get_latest_number(self, template):
        """`template` is the path of a track's segments, with {} for the number."""
        pattern = re.escape(template).replace(r"\{\}", r"(\d+)")
        matches = [re.fullmatch(pattern, path) for path in list(self.objects)]
        return max((int(match[1]) for match in matches if match), default=0)

    def wait_for_object(self, path):
        wait_until(lambda: path in self.objects and self.objects[path].is_complete, path)
        return bytes(self.objects[path].content)

    def wait_for_part(self, track, number, index):
        path = f"/hls/{track}/{number}.m4s"
        with self.condition:
            if not self.condition.wait_for(
                lambda: len(list_part_ends(self.objects.get(path), track)) > index, 6
            ):
                return b""
            offsets = [0, *list_part_ends(self.objects[path], track)]
            return bytes(self.objects[path].content[offsets[index] : offsets[index + 1]])

    def write_playlist(self, track):
        with self.condition:
            latest = self.get_latest_number(f"/hls/{track}/{{}}.m4s")
            first = max(2, latest - 6)
            lines = [
                "#EXTM3U",
                "#EXT-X-VERSION:9",
                "#EXT-X-TARGETDURATION:2",
                f"#EXT-X-PART-INF:PART-TARGET={PART_DURATION_S}",
                "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.5",
                f"#EXT-X-MEDIA-SEQUENCE:{first}",
                self.key_tag,
                '#EXT-X-MAP:URI="init.mp4"',
            ]
            for number in range(first, latest + 2):
                lines += self.list_segment_lines(track, number, has_parts=number >= latest - 2)
                if "PRELOAD-HINT" in lines[-1]:
                    break
        playlist = "\n".join([*lines, ""]).encode()
        self.manifests.add(playlist)
        return playlist

    def list_segment_lines(self, track, number, has_parts):
        stored = self.objects.get(f"/hls/{track}/{number}.m4s")
        start_time = self.upload_times["/hls/video0/2.m4s"][0][1] + (number - 2) * 1.92
        date = time.strftime("%FT%T", time.gmtime(start_time))
        lines = [f"#EXT-X-PROGRAM-DATE-TIME:{date}.{int(start_time % 1 * 1000):03}Z"]
        offsets = [0, *list_part_ends(stored, track)]
        host = self.segment_hosts.get(number)
        name = f"{host}/hls/{track}/{number}" if host else number
        for index, end in enumerate(offsets[1:] if has_parts else []):
            location = f'URI="{name}.{index}.m4s"'
            if self.uses_byte_ranges:
                location = f'URI="{name}.m4s",BYTERANGE="{end - offsets[index]}@{offsets[index]}"'
            suffix = "" if index and track.startswith("video") else ",INDEPENDENT=YES"
            lines.append(f"#EXT-X-PART:DURATION={PART_DURATION_S},{location}{suffix}")
        if stored and stored.is_complete:
            return [*lines, "#EXTINF:1.92,", f"{name}.m4s"]
        location = f'URI="{name}.{len(offsets) - 1}.m4s"'
        if self.uses_byte_ranges:
            location = f'URI="{name}.m4s",BYTERANGE-START={offsets[-1]}'
        return [*lines, f"#EXT-X-PRELOAD-HINT:TYPE=PART,{location}"]


def start_nginx(pool, server_directives):
    temporary_paths = "".join(
        f"{kind}_temp_path {pool.directory}/nginx;"
        for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    config_path = pool.directory / "nginx.conf"
    config_path.write_text(
        f"daemon off; master_process off; pid {pool.directory}/nginx.pid; events {{}}"
        f"http {{ access_log off; log_not_found off; {temporary_paths}"
        f"server {{ {server_directives} }} }}"
    )
    pool.start_process("nginx", ["nginx", "-e", "stderr", "-c", config_path])


class NoRedirectHandler(urllib.request.HTTPRedirectHandler):
    def redirect_request(self, *_):
        return None


class Gateway(Player):
    """`fogrelay play --listen`. `keys` go into its configuration file."""

    def __init__(self, cluster, tables="", expects_chunks=True, arguments=(), **keys):
        name = f"gateway-{next(cluster.node_ids)}"
        config_path = cluster.write_config(
            name, {"token": cluster.issue_token("viewer", "--subject", name), **keys}
        )
        config_path.write_text(config_path.read_text() + tables)
        address, events_path = find_free_address(), cluster.directory / f"{name}.jsonl"
        self.url = f"http://{address}"
        command = [
            FOGRELAY,
            "play",
            "--config",
            config_path,
            "--listen",
            address,
            "--events",
            events_path,
            *arguments,
        ]
        super().__init__(cluster.pool.start_process(name, command), None, events_path)
        wait_for_log(self.process, "watch at")
        if expects_chunks:
            wait_until(self.get_played_size, "the first chunk")

    def open_path(self, path, headers=None, **options):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), NoRedirectHandler)
        try:
            return opener.open(
                urllib.request.Request(self.url + path, headers=headers or {}, **options),
                timeout=30,
            )
        except urllib.error.HTTPError as error:
            return error

    def read_object(self, path, byte_range=None):
        with self.open_path(
            path, {"Range": f"bytes={byte_range}"} if byte_range else {}
        ) as response:
            assert response.status in (200, 206), f"{path}: {response.status} {response.read()}"
            assert response.headers["Access-Control-Allow-Origin"] == "*"
            return response.read()

    def wait_for_path(self, path):
        wait_until(lambda: self.open_path(path).status == 200, f"{path} at the gateway")

    def get_status(self):
        with self.open_path("/status.json") as response:
            return json.load(response)
