"""A broadcaster's unencrypted matches, their CDN, and the browsers that watch them.

FFmpeg packages each match as DASH and HLS. nginx is the origin's source, the CDN and the web site.
"""

import json
import shutil
import signal
import urllib.parse
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cluster import Cluster, format_keys
from cmaf_sources import encrypted_source, start_nginx
from namespaces import SERVER_IPV4, Home, Internet
from page_streams import TONE_FREQUENCIES
from processes import BUILD_DIRECTORY, run_command, wait_for_value, wait_until
from test_cmaf_players import LIBRARY_PATHS
from test_web_page import write_site
from web_viewer import WebViewer

TEST_DIRECTORY = Path(__file__).parent
OLDER_PLAYERS_DIRECTORY = TEST_DIRECTORY / "older_players"
SITE_URL = f"http://{SERVER_IPV4}:8080"
SOURCE_URL = "http://127.0.0.1:8080"
MANIFEST_NAMES = {"dash": "live.mpd", "hls": "master.m3u8"}
FRAME_RATE = 25
AUDIO_RATE_KBPS = 48
NARROW_LINE_RATIO = 1.5
# While the file `failing/NAME` exists, viewers get status 503 for each path that starts with /NAME.
NGINX_DIRECTIVES = """
    listen 8080; root {root}; gzip_static on; add_header Cache-Control no-cache;
    types {{ text/html html; text/css css; text/javascript js; application/wasm wasm; }}
    location = /time {{
        set $time "$time_iso8601 $msec";
        if ($time ~ "^(.{{19}})(.+) [0-9]+(.+)$") {{ return 200 $1$3$2; }}
    }}
    location ~ ^/([^/]+) {{
        set $marker $document_root/failing/$1;
        if ($remote_addr = 127.0.0.1) {{ set $marker ""; }}
        if (-f $marker) {{ return 503; }}
    }}"""


@dataclass(frozen=True)
class Match:
    """Rendition `index` is `width - 64 * index` pixels wide. The audio is English and German."""

    name: str = "main"
    format: str = "dash"  # Of the origin's input: "dash", "hls" or "ts".
    width: int = 320
    rates_kbps: Sequence[int] = (300,)
    segment_duration_s: int = 2

    def get_manifest_path(self) -> str:
        return f"/{self.name}/{MANIFEST_NAMES.get(self.format, 'master.m3u8')}"

    def list_encoder_arguments(self) -> list[str]:
        text = f"ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=s=320x90:r={FRAME_RATE}"
        for frequency in (TONE_FREQUENCIES["English"], TONE_FREQUENCIES["German"]):
            text += f" -re -f lavfi -i sine=f={frequency}:r=48000"
        for index, rate in enumerate(self.rates_kbps):
            text += (
                f" -map 0 -filter:v:{index} scale={self.width - 64 * index}:-2 -b:v:{index} {rate}k"
            )
            text += f" -maxrate:v:{index} {rate}k -bufsize:v:{index} {rate // 4}k"
        return (
            f"{text} -map 1 -map 2 -metadata:s:a:0 language=eng -metadata:s:a:1 language=deu"
            " -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -x264-params filler=1"
            f" -g {2 * FRAME_RATE} -c:a aac -aac_coder fast -b:a {AUDIO_RATE_KBPS}k"
        ).split()

    def list_packager_arguments(self, directory: Path) -> list[str]:
        count = len(self.rates_kbps)
        adaptation_sets = f"id=0,streams=v id=1,streams={count} id=2,streams={count + 1}"
        options = f"""-f dash -seg_duration {self.segment_duration_s} -window_size 30
            -hls_playlist 1 -utc_timing_url {SITE_URL}/time"""
        manifest_path = directory / self.name / MANIFEST_NAMES["dash"]
        return [*options.split(), "-adaptation_sets", adaptation_sets, str(manifest_path)]


class CdnSite:
    """`arguments` are those of `fogrelay up`. The first match is the default stream."""

    def __init__(
        self, internet: Internet, matches: Sequence[Match], arguments: Sequence[object] = ()
    ) -> None:
        self.internet, self.matches = internet, matches
        self.directory = internet.pool.directory / "www"
        (self.directory / "failing").mkdir(parents=True)
        with internet.enter():
            start_nginx(internet.pool, NGINX_DIRECTIVES.format(root=self.directory))
        self.packagers = {match.name: self.start_packager(match) for match in matches}
        for match in matches:
            segment_path = self.directory / match.name / "chunk-stream0-00004.m4s"
            wait_until(segment_path.exists, str(segment_path), 60)
        self.cluster = self.start_cluster(arguments)
        write_site(self.cluster, self.directory)
        shutil.copytree(BUILD_DIRECTORY / "web" / "package", self.directory / "package")
        run_command("gzip", "--keep", "--recursive", self.directory / "package")
        shutil.copy(TEST_DIRECTORY / "plain_player.html", self.directory)
        urls = {
            match.name: {"manifestUrl": SITE_URL + match.get_manifest_path()}
            for match in matches
            if match.format != "ts"
        }
        self.publish_settings(urls.pop("main", {}) | {"streams": urls})

    def start_packager(self, match: Match) -> Any:
        (self.directory / match.name).mkdir(exist_ok=True)
        arguments = match.list_encoder_arguments() + match.list_packager_arguments(self.directory)
        return self.internet.pool.start_process(f"packager-{match.name}", arguments)

    def prepare_input(self, match: Match) -> str:
        if match.format != "ts":
            return SOURCE_URL + match.get_manifest_path()
        port = 9000 + self.matches.index(match)
        arguments = match.list_encoder_arguments() + encrypted_source.list_udp_output_arguments(
            port
        )
        self.internet.pool.start_process(f"encoder-{match.name}", self.internet.prefix + arguments)
        return f"udp://127.0.0.1:{port}"

    def start_cluster(self, arguments: Sequence[object]) -> Cluster:
        first_match, *other_matches = self.matches
        options = ["--input", self.prepare_input(first_match), "--host", SERVER_IPV4]
        options += ["--site-count", "1"] + ["--fog-count", "0"] * ("--fog-count" not in arguments)
        if first_match.format == "ts":
            options += ["--mean-rate-kbps", str(get_mean_rate_kbps(first_match))]
            options += ["--set", f"cdn_playlist_url={SITE_URL}/{{stream}}/master.m3u8"]
        pool = self.internet.pool
        cluster = Cluster(
            pool, pool.directory / "cluster", [*options, *arguments], self.internet.prefix
        )
        if other_matches:
            (origin,) = cluster.get_members("origin")
            cluster.kill_member(origin, signal.SIGTERM)
            with (cluster.directory / "origin-0.toml").open("a") as file:
                for match in other_matches:
                    keys = {"stream": match.name, "input": self.prepare_input(match)}
                    keys["mean_rate_kbps"] = get_mean_rate_kbps(match)
                    file.write(f"\n[[tracks]]\n{format_keys(keys)}")
            cluster.restart_member(origin)
        return cluster

    def publish_settings(self, settings: dict[str, Any]) -> None:
        (self.directory / "cmaf.json").write_text(json.dumps(settings))

    def set_failing(self, name: str, is_failing: bool) -> None:
        path = self.directory / "failing" / name
        path.touch() if is_failing else path.unlink()

    def publish_library(self, player: str, library_path: Path | None) -> str:
        """Returns its URL. By default it is the example's release."""
        if library_path is None:
            encrypted_source.install_packages()
            library_path = encrypted_source.NODE_MODULES / LIBRARY_PATHS[player]
        if not (path := self.directory / f"{player}.js").exists():
            shutil.copy(library_path, path)
            run_command("gzip", "--keep", path)
        return f"/{path.name}"


def get_mean_rate_kbps(match: Match) -> int:
    return round(1.1 * match.rates_kbps[0]) + 3 * AUDIO_RATE_KBPS


class SiteViewer(WebViewer):
    def __init__(self, site: CdnSite, home: Home | None = None) -> None:
        super().__init__(home or site.internet.add_home(), "chromium")
        self.site = site
        self.token = site.cluster.issue_token("viewer", "--subject", f"viewer-{self.pid}")
        source = (TEST_DIRECTORY / "freeze_probe.js").read_text()
        self.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": f"{{{source}}}"})

    def limit_downlink(self, match: Match) -> None:
        rate_kbps = round(NARROW_LINE_RATIO * (match.rates_kbps[0] + 2 * AUDIO_RATE_KBPS))
        command = f"tc qdisc add dev lan root tbf rate {rate_kbps}kbit burst 16k latency 100ms"
        self.namespace.router.run_script(command)

    def open_page(self, query: str = "") -> None:
        self.get("about:blank")
        self.open_player_page(f"{SITE_URL}/index.html{query}#token={self.token}")

    def open_player(
        self,
        player: str,
        match: Match,
        has_loader: bool = True,
        library_path: Path | None = None,
        **parameters: str,
    ) -> None:
        """`player` is a key of LIBRARY_PATHS."""
        library_url = self.site.publish_library(player, library_path)
        parameters |= {"player": player, "library": library_url}
        parameters |= {"manifest": match.get_manifest_path(), "token": self.token * has_loader}
        query = urllib.parse.urlencode({key: text for key, text in parameters.items() if text})
        self.get(f"{SITE_URL}/plain_player.html?{query}")

    def get_state(self) -> str | None:
        return self.execute_script(
            "return (window.fogrelayPlayer ?? window.gateway)?.getState().name"
        )

    def get_statistics(self) -> dict[str, Any]:
        return self.execute_script(
            "return (window.fogrelayPlayer ?? window.gateway).getStatistics()"
        )

    def read_video(self, expression: str) -> Any:
        return self.execute_script(f"return document.querySelector('video').{expression}")

    def click_element(self, element_id: str) -> None:
        self.call_browser(lambda: self.browser.find_element("id", element_id).click())

    def list_options(self, menu_id: str) -> list[str]:
        script = """const menu = document.getElementById(arguments[0]);
            return menu.hidden ? [] : [...menu.options].map((option) => option.text)"""
        return self.execute_script(script, menu_id)

    def choose_option(self, menu_id: str, text: str) -> None:
        wait_until(lambda: text in self.list_options(menu_id), f"{text!r} in #{menu_id}")
        script = """const menu = document.getElementById(arguments[0]);
            menu.selectedIndex = [...menu.options].findIndex(({text}) => text === arguments[1]);
            menu.dispatchEvent(new Event("change"))"""
        self.execute_script(script, menu_id, text)

    def wait_for_picture(self, width: int) -> None:
        """Waits until a picture that is `width` pixels wide moves."""
        script = """const [width, resolve] = arguments;
            const video = document.querySelector("video"), startTime = video.currentTime;
            setTimeout(() => resolve(video.currentTime > startTime && !video.seeking
                && !video.paused && video.videoWidth), 300)"""
        wait_for_value(
            lambda: self.execute_async_script(script, width),
            lambda value: value == width,
            f"a moving picture of width {width}",
            45,
        )

    def wait_until_cdn_is_unused(self) -> None:
        def measure_bytes() -> list[int]:
            start, end_time = self.get_statistics(), self.read_video("currentTime") + 4
            wait_until(lambda: self.read_video("currentTime") > end_time, "4 s of video", 30, 0.25)
            end = self.get_statistics()
            return [end[key] - start[key] for key in ("cdnBytes", "storeBytes")]

        self.wait_for_state("delivering")
        wait_for_value(measure_bytes, lambda sizes: sizes[0] == 0 < sizes[1], "no CDN bytes", 45)
