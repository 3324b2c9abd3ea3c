"""Compares the page's CPU time with that of hls.js in low-latency mode. It needs root.

Both run side by side, each in an engine of its own, on the match clock. Their videos are paused,
so the engines receive and buffer the stream, and decode nothing. With --playing, both play, and
the threads that decode and composite are not counted.
"""

import argparse
import collections
import contextlib
import re
import time
from pathlib import Path

from cluster import wait_for_log
from measure_web_player import start_servers
from media_streams import open_url
from nat_types import start_reachable_fog_nodes
from processes import FOGRELAY
from web_engines import ENGINE_COMMANDS, PROBE_PATH, EngineViewer, SiteHandler, write_probed_site

HLS_ADDRESS = "127.0.0.1:8090"  # In the servers' namespace.
MEDIA_THREADS = r"^gpu|^audio|/(av:|Media|Audio|Compositor|VideoFrameComp)"
HLS_PAGE = f"""<!doctype html><script src="{PROBE_PATH.name}"></script><video muted></video>
<script type="module">
import Hls from "./hls.js";
const hls = new Hls({{ lowLatencyMode: true, maxBufferLength: 600, maxBufferSize: 1e9 }});
hls.loadSource("hls/media.m3u8");
hls.attachMedia(document.querySelector("video"));
document.querySelector("video").play();
</script>"""


class HlsProxy(SiteHandler):
    """Gives the playlist of `fogrelay play` the page's origin."""

    def do_GET(self):
        if not self.path.startswith("/hls/"):
            return super().do_GET()
        body = open_url(f"http://{HLS_ADDRESS}{self.path}").read()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Cache-Control", "no-store")
        self.end_headers()
        self.wfile.write(body)


def list_descendants(pid):
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    children = [child for path in paths for child in path.read_text().split()]
    return [pid, *(descendant for child in children for descendant in list_descendants(child))]


def read_thread_seconds(root_pid):
    """By the process's type and the thread's name."""
    seconds = collections.Counter()
    for pid in list_descendants(root_pid):
        with contextlib.suppress(OSError):  # The process or a thread has ended.
            types = re.findall(
                r"--(?:utility-sub-)?type=(\w+)", Path(f"/proc/{pid}/cmdline").read_text()
            )
            for task in Path(f"/proc/{pid}/task").iterdir():
                name = "main" if task.name == str(pid) else (task / "comm").read_text().strip()
                runtime_ns = int((task / "schedstat").read_text().split()[0])
                seconds[f"{types[-1] if types else 'browser'}/{name}"] += runtime_ns / 1e9
    return seconds


def print_usage(viewers, duration_s, is_playing):
    starts = {name: read_thread_seconds(viewer.process.pid) for name, viewer in viewers.items()}
    start_ends = {name: viewer.get_report()["bufferedEnd"] for name, viewer in viewers.items()}
    time.sleep(duration_s)
    for name, viewer in viewers.items():
        seconds = read_thread_seconds(viewer.process.pid) - starts[name]
        if is_playing:
            seconds -= {
                key: value for key, value in seconds.items() if re.search(MEDIA_THREADS, key)
            }
        assert viewer.get_report()["bufferedEnd"] - start_ends[name] > duration_s - 4, name
        threads = [f"{key} {value / duration_s:.1%}" for key, value in seconds.most_common(8)]
        print(f"{name}: {seconds.total() / duration_s:.1%} of a core; {', '.join(threads)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--engine", choices=ENGINE_COMMANDS, default="chromium")
    parser.add_argument("--duration-s", type=float, default=15, help="of each of three samples")
    parser.add_argument(
        "--query", action="append", help="a variant of the page; see engine_probe.js"
    )
    parser.add_argument("--playing", action="store_true")
    arguments = parser.parse_args()
    mode = "playing" if arguments.playing else "paused"
    with start_servers() as (internet, cluster), contextlib.ExitStack() as stack:
        start_reachable_fog_nodes(internet, cluster, "port_restricted")
        options = [
            "--config",
            cluster.directory / "player.toml",
            "--listen",
            HLS_ADDRESS,
        ]
        process = cluster.pool.start_process("hls", [*internet.prefix, FOGRELAY, "play", *options])
        wait_for_log(process, "Admitted")
        pages = [f"hls.html?{mode}", *(f"?{mode}&{query}" for query in arguments.query or [""])]
        viewers = {}
        for index, page in enumerate(pages):
            site = write_probed_site(cluster, cluster.directory / f"site-{index}")
            (site / "hls.html").write_text(HLS_PAGE)
            viewers[page] = stack.enter_context(
                EngineViewer(arguments.engine, internet, site, page, HlsProxy)
            )
        for page in pages[1:]:
            viewers[page].wait_for_fog_delivery()
        time.sleep(15)  # The engines finish their start, and optimize the hot code.
        for _ in range(3):
            print_usage(viewers, arguments.duration_s, arguments.playing)


if __name__ == "__main__":
    main()
