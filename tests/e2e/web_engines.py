"""The page in the browser engines of televisions and set-top boxes, each in a network namespace."""

import contextlib
import functools
import http.server
import json
import os
import shutil
import signal
import subprocess
import threading
from pathlib import Path

from browser import CHROMIUM_FLAGS
from namespaces import SERVER_IPV4
from processes import BUILD_DIRECTORY, run_command, wait_for_value
from test_web_page import write_site
from web_viewer import get_fog_fraction

QT_PROGRAM = """
import sys
from PyQt{0}.QtCore import QUrl
from PyQt{0}.QtWebEngineWidgets import QWebEngineView
from PyQt{0}.QtWidgets import QApplication
application = QApplication(["engine"])
view = QWebEngineView()
view.resize(800, 600)
view.load(QUrl(sys.argv[1]))
view.show()
application.exec()
"""
WEBKIT_BROWSER = "/usr/lib/x86_64-linux-gnu/webkit2gtk-4.1/MiniBrowser"
ENGINE_COMMANDS = {
    "chromium69": [BUILD_DIRECTORY / "devices/qt-5.12/bin/python", "-c", QT_PROGRAM.format(5)],
    "chromium87": ["/usr/bin/python3", "-c", QT_PROGRAM.format(5)],
    "chromium102": ["/usr/bin/python3", "-c", QT_PROGRAM.format(6)],
    "chromium": ["chromium", "--no-sandbox", "--remote-debugging-port=0", *CHROMIUM_FLAGS],
    "webkitgtk": ["xvfb-run", "--auto-servernum", WEBKIT_BROWSER, "--autoplay-policy=allow"],
    "wpe": ["cog", "--platform=headless"],
}
ENGINE_ENVIRONMENT = {
    "PATH": os.environ["PATH"],
    "QT_QPA_PLATFORM": "offscreen",
    "QT_QUICK_BACKEND": "software",
    "QTWEBENGINE_CHROMIUM_FLAGS": "--no-sandbox --disable-gpu --disable-dev-shm-usage",
}
PROBE_PATH = Path(__file__).with_name("engine_probe.js")


class SiteHandler(http.server.SimpleHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *arguments):
        pass

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.path == "/segments":
            self.server.segments.append(body)
        else:
            self.server.reports.append(json.loads(body))
        self.send_response(204)
        self.end_headers()


def write_probed_site(cluster, directory):
    write_site(cluster, directory)
    shutil.copy(PROBE_PATH, directory)
    page_path = directory / "index.html"
    script = f'<head><script src="{PROBE_PATH.name}"></script>'
    page_path.write_text(page_path.read_text().replace("<head>", script))
    (directory / "token").write_text(cluster.issue_token("viewer", "--subject", directory.name))
    return directory


class EngineViewer(contextlib.ExitStack):
    """Serves `site_directory` in `internet`, and opens `page` in a new home."""

    def __init__(self, engine, internet, site_directory, page="", handler_class=SiteHandler):
        super().__init__()
        handler = functools.partial(handler_class, directory=site_directory)
        with internet.enter():
            server = self.enter_context(http.server.ThreadingHTTPServer((SERVER_IPV4, 0), handler))
            self.reports, self.segments = server.reports, server.segments = [], []
            threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        self.callback(server.shutdown)
        url = f"http://{SERVER_IPV4}:{server.server_port}/{page}"
        home_directory = site_directory.with_name(f"{site_directory.name}-home")
        home_directory.mkdir()
        environment = ENGINE_ENVIRONMENT | {"HOME": str(home_directory)}
        if engine in ("webkitgtk", "wpe"):  # GStreamer's first scan of its plug-ins blocks a page.
            run_command("env", f"HOME={home_directory}", "gst-inspect-1.0", timeout_s=120)
        self.home = internet.add_home()
        self.process = subprocess.Popen(
            [*self.home.prefix, *ENGINE_COMMANDS[engine], url],
            env=environment,
            stdout=self.enter_context((home_directory / "engine.log").open("wb")),
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        self.callback(self.process.wait)
        self.callback(os.killpg, self.process.pid, signal.SIGKILL)

    def __exit__(self, exception_type, exception, traceback):
        if exception:
            exception.add_note(f"Last report: {self.get_report()}")
        return super().__exit__(exception_type, exception, traceback)

    def get_report(self):
        """The latest report without its picture, or None."""
        return (self.reports[-1] | {"picture": None}) if self.reports else None

    def wait_for_report(self, is_expected, description):
        return wait_for_value(
            self.get_report, lambda report: report and is_expected(report), description, 60, 0.2
        )

    def wait_for_chunks(self, count):
        """Returns the statistics before and after `count` more chunks have played."""
        start = self.wait_for_report(lambda report: report["statistics"], "a player")["statistics"]
        end_count = start["playedCount"] + count
        return start, self.wait_for_report(
            lambda report: report["statistics"]["playedCount"] >= end_count, f"{end_count} chunks"
        )["statistics"]

    def wait_for_fog_delivery(self):
        wait_for_value(
            lambda: get_fog_fraction(*reversed(self.wait_for_chunks(20))),
            lambda fraction: fraction >= 0.95,
            "a fog share of 0.95",
            60,
        )
