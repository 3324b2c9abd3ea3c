"""A browser in a network namespace, on the page of `fogrelay web`."""

import base64
import functools

from browser import start_browser, wait_for_substring
from processes import FOGRELAY, run_command, wait_for_value

RECORD_SEGMENTS = """
    const {appendBuffer} = SourceBuffer.prototype;
    window.appendedSegments = [];
    SourceBuffer.prototype.appendBuffer = function (bytes) {
        window.appendedSegments.push(bytes.slice());
        appendBuffer.call(this, bytes);
    };"""


def get_fog_fraction(end, start=None):
    """The share of fog nodes in the bytes between two results of get_statistics."""
    fog, edge = (end[key] - (start[key] if start else 0) for key in ("fogBytes", "edgeBytes"))
    return fog / (fog + edge)


def send_control(cluster, *arguments):
    config_path = cluster.directory / "operator.toml"
    run_command(*cluster.prefix, FOGRELAY, "control", "--config", config_path, *arguments)


def kill_busiest_nodes(nodes, count):
    for node in sorted(nodes, key=lambda node: node.get_metric("fog_subscribers"))[-count:]:
        node.process.kill()


class WebViewer:
    """Also has the methods of the browser, which it calls in the namespace."""

    def __init__(self, namespace, browser_name):
        self.namespace = namespace
        with namespace.enter():
            self.browser = start_browser(browser_name, uses_mdns=True)
        self.pid = getattr(self.browser, "service", self.browser).process.pid

    def __getattr__(self, name):
        return functools.partial(self.call_browser, getattr(self.browser, name))

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.call_browser(self.browser.__exit__, *exception)

    def call_browser(self, method, *arguments):
        with self.namespace.enter():
            return method(*arguments)

    def get_statistics(self):
        return self.execute_script("return window.fogrelayPlayer.getStatistics()")

    def get_state(self):
        return self.execute_script("return window.fogrelayPlayer.getState().name")

    def get_text(self, element_id):
        return self.execute_script(f"return document.getElementById('{element_id}').textContent")

    def wait_for_text(self, element_id, text):
        wait_for_substring(self.get_text, element_id, text, 45, 0.2)

    def wait_for_state(self, name):
        wait_for_value(self.get_state, lambda state: state == name, f"the state {name}", 45, 0.2)

    def wait_for_chunks(self, count):
        """Returns the statistics before and after `count` more chunks have played."""
        start = self.get_statistics()
        end_count = start["playedCount"] + count
        return start, wait_for_value(
            self.get_statistics,
            lambda end: end["playedCount"] >= end_count,
            f"{end_count} played chunks",
            45,
            0.25,
        )

    def wait_for_fog_delivery(self):
        wait_for_value(
            lambda: get_fog_fraction(*reversed(self.wait_for_chunks(20))),
            lambda fraction: fraction >= 0.95,
            "a fog share of 0.95",
        )

    def record_segments(self):
        self.execute_script("window.eval(arguments[0])", RECORD_SEGMENTS)

    def read_segments(self):
        """Returns what the page has passed to its decoder since record_segments, as MP4."""
        texts = self.execute_script("return window.appendedSegments.map((x) => x.toBase64())")
        return b"".join(map(base64.b64decode, texts))
