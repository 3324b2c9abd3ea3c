"""A broadcaster's origin server: accepts a packager's uploads, and serves them as they arrive."""

import contextlib
import re
import ssl
import threading
from dataclasses import dataclass, field
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

UPLOAD_TIMEOUT_S = 10


@dataclass
class StoredObject:
    content: bytearray = field(default_factory=bytearray)
    is_complete: bool = False


class ObjectHandler(BaseHTTPRequestHandler):
    server: "ObjectServer"
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, format: str, *arguments: object) -> None:
        pass

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            super().handle()

    def send_head(self, status: int, headers: dict[str, str]) -> None:
        self.send_response(status)
        if self.path.endswith(".js"):  # A browser checks the type of a module.
            self.send_header("Content-Type", "text/javascript")
        for name, value in ({"Access-Control-Allow-Origin": "*"} | headers).items():
            self.send_header(name, value)
        self.end_headers()

    def send_body(
        self, body: bytes, status: int = 200, headers: dict[str, str] | None = None
    ) -> None:
        self.send_head(status, {"Content-Length": str(len(body))} | (headers or {}))
        self.wfile.write(body)

    def do_PUT(self) -> None:
        stored = StoredObject()
        if size := self.headers["Content-Length"]:
            self.server.append_bytes(self.path, stored, self.rfile.read(int(size)))
        else:
            while data := self.rfile.read(int(self.rfile.readline() or b"0", 16)):
                self.server.append_bytes(self.path, stored, data)
                self.rfile.readline()
            self.rfile.readline()
        with self.server.condition:
            stored.is_complete = True
            self.server.append_bytes(self.path, stored, b"")
        self.send_body(b"")

    def do_DELETE(self) -> None:
        with self.server.condition:
            self.server.objects.pop(self.path, None)
        self.close_connection = True  # The request may have a body.
        self.send_body(b"")

    def do_GET(self) -> None:
        stored = self.server.objects.get(self.path.partition("?")[0])
        if self.path.partition("?")[0].endswith("/time"):
            self.send_body(f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%S.%f}"[:-3].encode() + b"Z")
        elif stored is None:
            self.send_body(b"", 404)
        elif match := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            body = bytes(stored.content[int(match[1]) : int(match[2]) + 1])
            last = int(match[1]) + len(body) - 1
            self.send_body(body, 206, {"Content-Range": f"bytes {match[1]}-{last}/*"})
        elif stored.is_complete:
            self.send_body(bytes(stored.content))
        else:
            self.stream_object(stored)

    def stream_object(self, stored: StoredObject) -> None:
        self.send_head(200, {"Transfer-Encoding": "chunked"})
        offset = 0

        def has_update() -> bool:
            return stored.is_complete or len(stored.content) > offset

        while True:
            with self.server.condition:
                if not self.server.condition.wait_for(has_update, UPLOAD_TIMEOUT_S):
                    raise ConnectionAbortedError
                data = bytes(stored.content[offset:])
            self.wfile.write(b"%x\r\n%s\r\n" % (len(data), data))
            if not data:
                return
            offset += len(data)


class ObjectServer(ThreadingHTTPServer):
    """Listens on a free loopback port, on its own threads."""

    request_queue_size = 128

    def __init__(self, handler: type[ObjectHandler] = ObjectHandler) -> None:
        super().__init__(("127.0.0.1", 0), handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.objects: dict[str, StoredObject] = {}
        self.condition = threading.Condition()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def put_object(self, path: str, content: bytes) -> None:
        self.append_bytes(path, StoredObject(is_complete=True), content)

    def append_bytes(self, path: str, stored: StoredObject, data: bytes) -> None:
        """Only a segment is visible before it is complete."""
        with self.condition:
            stored.content += data
            if stored.is_complete or path.endswith(".m4s"):
                self.objects[path] = stored
            self.condition.notify_all()
