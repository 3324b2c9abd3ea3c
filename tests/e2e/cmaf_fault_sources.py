"""Real packagers that restart, behind nginx or a relay of uploads, and a record of their output."""

import contextlib
import http.client
import itertools
import threading
import time
from dataclasses import dataclass, field
from http.server import ThreadingHTTPServer

from cmaf_sources import ObjectHandler, encrypted_source, start_nginx
from operator_commands import find_free_port
from processes import wait_until
from test_cmaf import DASH_OPTIONS, LOW_LATENCY_OPTIONS
from test_cmaf_push import KEY, find_free_ports

FFMPEG_OPTIONS = {
    "ffmpeg-chunks": f"{DASH_OPTIONS} {LOW_LATENCY_OPTIONS} URL/live.mpd",
    "ffmpeg-numbers": f"{DASH_OPTIONS} -use_timeline 0 URL/live.mpd",
    "ffmpeg-timeline": f"{DASH_OPTIONS} -use_timeline 1 URL/live.mpd",
    "ffmpeg-hls": "-f hls -method PUT -hls_time 1.92 -hls_segment_type fmp4 -start_number 1"
    " -hls_list_size 10 -hls_segment_filename URL/%d.m4s URL/live.m3u8",
}
PACKAGERS = [*FFMPEG_OPTIONS, "shaka-chunks", "shaka-hls"]


def is_manifest(path):
    return path.endswith((".mpd", ".m3u8"))


@dataclass
class Run:
    """What one start of the packager has written. Each key is a path of the stream."""

    index: int
    start_time: float = field(default_factory=time.time)
    objects: dict = field(default_factory=dict)  # Segments and initialization segments.
    lost_paths: set = field(default_factory=set)
    # Each origin that was up has answered with status 200. None for a pulled source.
    confirmed_paths: set | None = None


class FaultSource(ThreadingHTTPServer):
    """The part that both transports share. Each run has other bytes under the same names."""

    request_queue_size = 128

    def __init__(self, pool, packager, handler_type):
        super().__init__(("127.0.0.1", 0), handler_type)
        self.pool = pool
        self.packager = packager
        self.manifest_path = "/live/live.m3u8" if packager.endswith("hls") else "/live/live.mpd"
        tracks = ["video0/", "en/", "de/"] if packager.startswith("shaka") else ["0/", "1/", "2/"]
        self.track_prefixes = [
            f"/live/{track}" for track in ([""] if packager == "ffmpeg-hls" else tracks)
        ]
        self.runs = []
        self.manifests = set()  # Every version.
        self.processes = []
        self.width = 320
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def start_run(self, changes_initialization=True):
        run = Run(len(self.runs))
        self.width += 2 * changes_initialization
        self.runs.append(run)
        url = self.prepare_run(run)
        encoder = encrypted_source.list_encoder_arguments([400])
        encoder += ["-vf", f"scale={self.width}:180,hue=h={37 * run.index},setsar=1"]
        encoder += ["-af", f"volume={1 + run.index / 16}"]
        if self.packager in FFMPEG_OPTIONS:
            encoder += FFMPEG_OPTIONS[self.packager].replace("URL", url).split()
        else:
            encrypted_source.install_packages()
            port = find_free_port()
            arguments = encrypted_source.list_packager_arguments(port, url, "cbcs")
            if self.packager == "shaka-hls":
                arguments = [
                    text for text in arguments if not text.startswith(("--low", "--utc", "--mpd"))
                ]
                arguments += ["--hls_playlist_type=LIVE"]
                arguments += [f"--hls_master_playlist_output={url}/live.m3u8"]
            self.processes.append(self.pool.start_process("shaka", arguments))
            encoder += encrypted_source.list_udp_output_arguments(port)
        self.processes.append(self.pool.start_process("ffmpeg", encoder))

    def kill_run(self):
        for process in self.processes:
            process.kill()
            process.wait()
        self.processes.clear()

    def get_latest_number(self):
        """Of the present run's video."""
        prefix = self.track_prefixes[0]
        return next(
            number
            for number in itertools.count()
            if not self.has_object(f"{prefix}{number + 1}.m4s")
        )

    def wait_for_segments(self, count):
        number = self.get_latest_number() + count
        wait_until(lambda: self.get_latest_number() >= number, f"segment {number}", 30 + 2 * count)


class ManifestHandler(ObjectHandler):
    def do_GET(self):
        try:
            content = (self.server.directory / self.path[1:].partition("?")[0]).read_bytes()
        except FileNotFoundError:
            return self.send_body(b"", 404)
        self.server.manifests.add(content)
        return self.send_body(content)


class NginxSource(FaultSource):
    """The packager writes into nginx's directory. The files of earlier runs stay there."""

    def __init__(self, pool, packager):
        super().__init__(pool, packager, ManifestHandler)
        self.directory = pool.directory / "www"
        for prefix in self.track_prefixes:
            (self.directory / prefix[1:]).mkdir(parents=True, exist_ok=True)
        port = find_free_port()
        self.input_url = f"http://127.0.0.1:{port}{self.manifest_path}"
        # Manifests pass through this server, which records each version that an origin gets.
        start_nginx(
            pool,
            f"listen 127.0.0.1:{port}; root {self.directory};"
            "if (-f $request_filename.lost) { return 404; }"
            f"location ~ (mpd|m3u8)$ {{ proxy_pass http://127.0.0.1:{self.server_port}; }}",
        )

    def prepare_run(self, _run):
        for path in self.directory.rglob("*.lost"):
            path.unlink()
        return str(self.directory / "live")

    def has_object(self, path):
        with contextlib.suppress(FileNotFoundError):
            return (self.directory / path[1:]).stat().st_mtime >= self.runs[-1].start_time
        return False

    def lose_segment(self, path):
        self.runs[-1].lost_paths.add(path)
        (self.directory / f"{path[1:]}.lost").touch()

    def kill_run(self):
        super().kill_run()
        for file_path in self.directory.rglob("*.m[4p][s4]"):
            if self.has_object(path := f"/{file_path.relative_to(self.directory)}"):
                self.runs[-1].objects[path] = file_path.read_bytes()


class RelayHandler(ObjectHandler):
    """Forwards each upload to all origins as it arrives. Its path starts with the run's index."""

    def read_blocks(self):
        """Raises ConnectionError if the packager was killed before the body's end."""
        if size := self.headers["Content-Length"]:
            yield self.rfile.read(int(size))
            return
        while line := self.rfile.readline():
            block = self.rfile.read(int(line, 16))
            self.rfile.readline()
            if int(line, 16) == 0:
                return
            yield block
        raise ConnectionAbortedError

    def do_PUT(self):
        _, run_index, path = self.path.split("/", 2)
        run, path, content = self.server.runs[int(run_index)], f"/{path}", b""
        with contextlib.ExitStack() as stack:
            connections = []
            for port in self.server.origin_ports:
                connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
                stack.callback(connection.close)
                with contextlib.suppress(OSError):
                    connection.putrequest("PUT", f"/{KEY}{path}")
                    connection.putheader("Transfer-Encoding", "chunked")
                    connection.endheaders()
                    connections.append(connection)
            for block in filter(None, self.read_blocks()):
                content += block
                if not is_manifest(path):
                    run.objects[path] = content
                self.send_block(connections, block)
                while connections and path in run.lost_paths:
                    connections.pop().close()
            if is_manifest(path):
                self.server.manifests.add(content)
            self.send_block(connections, b"")
            if sum(map(self.is_confirmed, connections)) >= len(self.server.origin_ports) - 1:
                run.confirmed_paths.add(path)
        self.send_body(b"")

    @staticmethod
    def send_block(connections, block):
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.sock.sendall(b"%x\r\n%s\r\n" % (len(block), block))

    @staticmethod
    def is_confirmed(connection):
        with contextlib.suppress(OSError, http.client.HTTPException):
            return connection.getresponse().status == 200
        return False


class PushSource(FaultSource):
    def __init__(self, pool, packager):
        super().__init__(pool, packager, RelayHandler)
        self.origin_ports = find_free_ports(3)
        self.input_url = f"push://127.0.0.1:{self.origin_ports[0]}/{KEY}{self.manifest_path}"

    def prepare_run(self, run):
        run.confirmed_paths = set()
        return f"http://127.0.0.1:{self.server_port}/{run.index}/live"

    def has_object(self, path):
        return path in self.runs[-1].objects

    def lose_segment(self, path):
        """Its connections to the origins close after the first block."""
        self.runs[-1].lost_paths.add(path)
