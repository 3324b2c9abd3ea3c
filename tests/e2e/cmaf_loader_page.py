"""An encrypted stream, a cluster, and a page that plays it through the npm package's loaders."""

import hashlib
import json
import re
from datetime import UTC, datetime
from pathlib import Path

from cluster import Cluster
from cmaf_sources import Source, SourceHandler, encrypted_source
from namespaces import SERVER_IPV4
from processes import BUILD_DIRECTORY, wait_for_value, wait_until
from test_cmaf_fallback import kill_servers, start_cdn
from test_cmaf_players import LIBRARY_PATHS
from test_web_page import write_site
from web_viewer import WebViewer, get_fog_fraction, kill_busiest_nodes, send_control

FRAME_RATE = 25


class ExactSource(Source):
    """Corrects two values of shaka-packager's MPD, which journal/cmaf-loaders.md explains."""

    def append_bytes(self, path, stored, data):
        if path.endswith(".mpd") and stored.is_complete:
            times = [
                times[0][1]
                for name, times in self.upload_times.copy().items()
                if name.endswith("/1.m4s")
            ]
            if not times:
                return
            start = datetime.fromtimestamp(min(times) - encrypted_source.SEGMENT_DURATION_S, UTC)
            text = re.sub(
                '(?<=availabilityStartTime=")[^Z]+',
                f"{start:%FT%T.%f}"[:-3],
                stored.content.decode(),
            )
            stored.content[:] = text.replace('startNumber="1"', 'startNumber="0"').encode()
        super().append_bytes(path, stored, data)


class Broadcast:
    """The packager and the servers run in `internet`."""

    def __init__(
        self, internet, player, scheme="cbcs", rates_kbps=(800,), fog_count=0, arguments=()
    ):
        self.player = player
        key_style = "hlsjs" if player == "hlsjs" else "shaka"
        encrypted_source.install_packages()
        with internet.enter():
            self.source = ExactSource(internet.pool)
            self.source.start_shaka_packager(scheme, rates_kbps, key_style)
        manifest = "index.m3u8" if "hls" in player else "live.mpd"
        options = ["--input", f"{self.source.url}/hls/{manifest}", "--host", SERVER_IPV4]
        options += ["--site-count", 1, "--fog-count", fog_count, *arguments]
        directory = internet.pool.directory / "cluster"
        self.cluster = Cluster(internet.pool, directory, options, internet.prefix)

    def start_cdn(self, home, fault=None):
        """It is on the home's loopback, because EME needs a secure context."""
        with home.enter():
            cdn = start_cdn(self.source, fault)
        if not fault:
            cdn.RequestHandlerClass = SourceHandler  # It answers at once for playlists and parts.
        cdn.key_tag, cdn.upload_times = self.source.key_tag, self.source.upload_times
        cdn.manifests = self.source.manifests
        return cdn

    def publish_page(self, options):
        files = {
            "/": Path(__file__).with_name("cmaf_loaders.html"),
            "/cluster.json": write_site(self.cluster, self.cluster.directory / "site")
            / "cluster.json",
        }
        if self.player in LIBRARY_PATHS:
            files["/library.js"] = encrypted_source.NODE_MODULES / LIBRARY_PATHS[self.player]
        for name in ("cmaf.js", "worker.js", "player.wasm"):
            files[f"/{name}"] = BUILD_DIRECTORY / "web" / "package" / name
        for path, file_path in files.items():
            self.source.put_object(path, file_path.read_bytes())
        token = self.cluster.issue_token("viewer", "--subject", "page")
        self.source.put_object("/token", token.encode())
        self.source.put_object("/options.json", json.dumps(options).encode())

    def read_content(self, path):
        if match := re.fullmatch(r"/hls/(\w+)/(\d+)\.(\d)\.m4s", path):
            return self.source.wait_for_part(match[1], int(match[2]), int(match[3]))
        return self.source.wait_for_object(path)


class LoaderViewer(WebViewer):
    def __init__(self, broadcast, home, browser_name):
        super().__init__(home, browser_name)
        self.broadcast = broadcast
        self.cdn = broadcast.start_cdn(home)

    def open_page(self, delay_s, **options):
        """`options` are those of FogrelayGateway."""
        defaults = {"name": self.broadcast.player, "delay": delay_s, "cdnUrl": self.cdn.url}
        self.options = defaults | options
        self.broadcast.publish_page(self.options)
        # Shaka Player fails on a playlist of two segments, also directly from the source.
        self.broadcast.source.wait_for_object("/hls/video0/6.m4s")
        self.get(f"{self.cdn.url}/")
        wait_until(lambda: self.execute_script("return !!window.record"), "the page's script")

    def get_statistics(self):
        return self.execute_script("return window.gateway.getStatistics()")

    def get_state(self):
        return self.execute_script("return window.gateway.getState().name")

    def read_record(self, name):
        return self.execute_script(f"return window.record.{name}")

    def take_stalls_ms(self):
        script = "return window.record.stalls.splice(0).map((x) => (x.end ?? Date.now()) - x.start)"
        return self.execute_script(script)

    def play_video(self, duration_s):
        script = """const quality = document.querySelector("video").getVideoPlaybackQuality();
            return [quality.totalVideoFrames, window.record?.errors ?? []]"""
        end_count = self.execute_script(script)[0] + FRAME_RATE * duration_s
        _, errors = wait_for_value(
            lambda: self.execute_script(script),
            lambda state: state[0] >= end_count or state[1],
            f"{end_count} frames",
            duration_s + 30,
            0.25,
        )
        assert errors == [] and self.execute_script(
            "return !!document.querySelector('video').mediaKeys"
        )

    def wait_until_cdn_is_unused(self):
        def list_requests():
            self.cdn.viewer_paths.clear()
            self.play_video(3)
            return [path for path in self.cdn.viewer_paths if not path.startswith("/hls/time")]

        wait_for_value(list_requests, lambda paths: not paths, "3 s without the CDN", 40)

    def measure_fog_fraction(self, duration_s):
        """Of the bytes from fog nodes, edges and the CDN."""
        start = self.get_statistics()
        self.play_video(duration_s)
        end = self.get_statistics()
        for statistics in (start, end):
            statistics["edgeBytes"] += statistics["cdnBytes"]
        return get_fog_fraction(end, start)

    def wait_for_video(self, track):
        def get_latest_track():
            paths = [path for path, _ in self.read_record("objects.slice(-20)")]
            videos = [path.split("/")[2] for path in paths if re.search(r"video.*m4s", path)]
            return videos[-1:]

        wait_for_value(get_latest_track, [track].__eq__, f"segments of {track}", 45, 0.25)

    def check_objects(self):
        """Compares each response with the source's object, and returns their count."""
        manifests = list(self.broadcast.source.manifests)
        objects = self.read_record("objects")
        manifests += list(self.broadcast.source.manifests)
        manifest_hashes = {hashlib.sha256(content).hexdigest() for content in manifests}
        for path, digest in objects:
            if path.endswith((".mpd", ".m3u8")):
                assert digest in manifest_hashes, path
            elif not path.endswith("/time"):
                assert digest == hashlib.sha256(self.broadcast.read_content(path)).hexdigest(), path
        return len(objects)

    def run_faults(self, nodes):
        """Returns the stalls by fault. The ladder's videos are video0, the higher, and video1."""
        cluster = self.broadcast.cluster

        def switch_rendition():
            self.execute_script("window.gateway.setMaxBitrate(1)")
            self.wait_for_video("video1")
            self.wait_until_cdn_is_unused()
            self.execute_script("window.gateway.setMaxBitrate(0)")
            self.wait_for_video("video0")

        def kill_fog_nodes():
            self.wait_for_fog_delivery()
            kill_busiest_nodes(nodes, len(nodes) // 5)

        def restart_servers():
            servers = kill_servers(cluster)
            self.wait_for_state("interrupted")
            self.play_video(4)
            for member in servers:
                cluster.restart_member(member)

        def change_rollout():
            send_control(cluster, "set-rollout", 0)
            self.wait_for_state("waiting")
            self.play_video(4)
            send_control(cluster, "set-rollout", 100)

        stalls_ms = {}
        self.take_stalls_ms()
        for run_fault in (switch_rendition, kill_fog_nodes, restart_servers, change_rollout):
            run_fault()
            self.wait_for_state("delivering")
            self.wait_until_cdn_is_unused()
            stalls_ms[run_fault.__name__] = self.take_stalls_ms()
        return stalls_ms
