"""Web players get an encrypted stream through the npm package's loaders.

measure_cmaf_loaders.py runs every combination of player, browser and scheme.
"""

import shutil
import time

import pytest
from cmaf_loader_page import Broadcast, LoaderViewer, send_control
from cmaf_sources import encrypted_source
from nat_types import start_reachable_fog_nodes
from processes import run_command, wait_until
from strict_limits import check_strict_limit
from test_cmaf_fallback import kill_servers
from test_web_page import example_site  # noqa: F401


@pytest.mark.parametrize(
    ("player", "browser_name", "scheme"),
    [
        ("hlsjs", "firefox", "cbcs"),
        ("shaka_hls", "chromium", "cenc"),
        ("shaka_dash", "firefox", "cenc"),
        ("dashjs", "chromium", "cbcs"),
    ],
)
def test_player_decrypts_the_sources_objects_from_fog_nodes(internet, player, browser_name, scheme):
    broadcast = Broadcast(internet, player, scheme, fog_count=22)
    with LoaderViewer(broadcast, internet.add_home(), browser_name) as viewer:
        viewer.open_page(delay_s=2)
        viewer.wait_until_cdn_is_unused()
        viewer.wait_for_fog_delivery()
        start_time = time.time()
        fraction = viewer.measure_fog_fraction(5)
        check_strict_limit(fraction >= 0.95, f"fog nodes delivered {fraction:.1%}", start_time)
        assert viewer.check_objects() >= 8


@pytest.mark.slow
@pytest.mark.parametrize("player", ["hlsjs", "shaka_dash", "dashjs"])
def test_player_follows_a_switch_and_continues_through_failures(internet, player):
    broadcast = Broadcast(internet, player, rates_kbps=(1200, 400))
    nodes = start_reachable_fog_nodes(internet, broadcast.cluster, "port_restricted")
    with LoaderViewer(broadcast, internet.add_home(), "chromium") as viewer:
        viewer.open_page(delay_s=3)
        viewer.wait_for_video("video0")
        viewer.wait_until_cdn_is_unused()
        start_time = time.time()
        stalls_ms = viewer.run_faults(nodes)
        check_strict_limit(not any(stalls_ms.values()), f"stalls of {stalls_ms} ms", start_time)
        assert sum(map(sum, stalls_ms.values())) < 2000, stalls_ms
        assert viewer.check_objects() >= 40 and viewer.get_statistics()["abortedCount"] == 0


@pytest.mark.slow
def test_admission_outlasts_an_ad_break_from_another_host(internet):
    grace_period_s, segment_count = 5, 7
    arguments = ["--set", f"grace_period_ms={1000 * grace_period_s}"]
    broadcast = Broadcast(internet, "hlsjs", arguments=arguments)
    home = internet.add_home()
    with LoaderViewer(broadcast, home, "chromium") as viewer:
        ad_host = broadcast.start_cdn(home)
        viewer.open_page(delay_s=3)
        viewer.wait_until_cdn_is_unused()
        viewer.execute_script("""const events = (window.record.events = []);
            for (const name of ["notice", "statechange", "skip", "gap"])
                window.gateway.addEventListener(name, ({detail}) => events.push([name, detail]))""")
        first = broadcast.source.get_latest_number("/hls/video0/{}.m4s") + 2
        numbers = range(first, first + segment_count)
        for server in (broadcast.source, viewer.cdn):
            server.segment_hosts.update(dict.fromkeys(numbers, ad_host.url))
        broadcast.source.wait_for_object(f"/hls/video0/{first + 1}.m4s")
        start_time, start = time.monotonic(), viewer.get_statistics()
        broadcast.source.wait_for_object(f"/hls/video0/{numbers[-2]}.m4s")
        assert time.monotonic() - start_time > grace_period_s
        assert viewer.get_statistics()["storeBytes"] - start["storeBytes"] < 400_000  # Playlists.
        viewer.play_video(6)
        viewer.wait_until_cdn_is_unused()
        assert {f"/hls/video0/{number}.0.m4s" for number in numbers} & set(ad_host.viewer_paths)
        assert viewer.read_record("events") == []


def test_edge_chooses_no_video_that_the_player_cannot_play(internet):
    broadcast = Broadcast(internet, "shaka_hls", rates_kbps=(1200, 400))
    with LoaderViewer(broadcast, internet.add_home(), "chromium") as viewer:
        viewer.open_page(delay_s=3)
        viewer.wait_for_state("delivering")
        viewer.wait_for_video("video0")
        viewer.execute_script("window.player.configure('restrictions.maxBandwidth', 800000)")
        viewer.wait_until_cdn_is_unused()
        _, lower = viewer.execute_script("return window.gateway.getStreams()[0].renditions")
        assert viewer.get_statistics()["bitrateKbps"] == lower["bitrateKbps"]


@pytest.mark.parametrize("player", ["hlsjs", "shaka_hls"])
def test_operators_limit_lowers_the_rendition_in_an_outage(internet, player):
    arguments = ["--set", "cdn_max_bitrate_kbps=800"]
    broadcast = Broadcast(internet, player, rates_kbps=(1200, 400), arguments=arguments)
    with LoaderViewer(broadcast, internet.add_home(), "chromium") as viewer:
        viewer.open_page(delay_s=3)
        viewer.wait_for_state("delivering")
        viewer.wait_for_video("video0")
        kill_servers(broadcast.cluster)
        viewer.wait_for_video("video1")
        abr = "window.player.getConfiguration().abr"
        if player != "hlsjs":
            limit_script = f"return {abr}.restrictions.maxBandwidth === 800000"
            wait_until(lambda: viewer.execute_script(limit_script), "the operator's limit")
        viewer.execute_script("window.gateway.destroy()")
        if player == "hlsjs":
            viewer.wait_for_video("video0")
        else:
            # Shaka Player's own estimate on a live stream can stay below the highest rendition.
            assert viewer.execute_script(f"return {abr}.enabled")
            assert viewer.execute_script(f"return {abr}.restrictions.maxBandwidth === Infinity")


def test_backup_replaces_a_silent_cdn_before_the_buffer_has_run_out(internet) -> None:
    broadcast, home = Broadcast(internet, "hlsjs"), internet.add_home()
    send_control(broadcast.cluster, "set-rollout", 0)
    with LoaderViewer(broadcast, home, "chromium") as viewer:
        backup = broadcast.start_cdn(home)
        viewer.open_page(delay_s=2, backupCdnUrl=backup.url)
        viewer.play_video(3)
        # The CDN that gets the next request answers no more.
        script = """const [resolve] = arguments, {fetch} = window;
            let silentOrigin;
            window.fetch = (url, options) => {
                const {origin} = new URL(url, location.href);
                if (origin !== (silentOrigin ??= origin)) return fetch(url, options);
                const startTime = performance.now();
                return new Promise((_, reject) => options.signal.addEventListener("abort", () => {
                    resolve(performance.now() - startTime);
                    reject(options.signal.reason);
                }));
            }"""
        assert viewer.execute_async_script(script) < 3900
        viewer.play_video(4)


READ_SCRIPT = """const [url, headers] = arguments;
    const result = (window.result = {size: 0});
    window.gateway.fetch(url, {headers}).then(async (response) => {
        result.status = response.status;
        for await (const bytes of response.body) result.size += bytes.length;
    }).catch((error) => (result.error = error.message)).finally(() => (result.hasEnded = true))"""


def start_download(viewer, path, headers=None):
    viewer.execute_script(READ_SCRIPT, viewer.options["cdnUrl"] + path, headers or {})


def get_result(viewer):
    wait_until(lambda: viewer.execute_script("return window.result.hasEnded"), "the response")
    return viewer.execute_script("return window.result")


def start_live_download(viewer, headers=None):
    """Returns the path of a segment whose response is in progress."""
    viewer.wait_for_state("delivering")
    path = f"/hls/video0/{viewer.broadcast.source.get_latest_number('/hls/video0/{}.m4s') + 1}.m4s"
    wait_until(lambda: path in viewer.broadcast.source.objects, path)
    start_download(viewer, path, headers)
    wait_until(lambda: viewer.execute_script("return window.result.size"), "the first bytes")
    return path


@pytest.mark.slow
def test_response_continues_only_from_a_cdn_with_the_same_bytes(internet):
    broadcast, home = Broadcast(internet, "none"), internet.add_home()
    with LoaderViewer(broadcast, home, "chromium") as viewer:
        for fault in ("status", "truncation", "other bytes"):
            cdn = broadcast.start_cdn(home, fault)
            viewer.open_page(0, cdnUrl=cdn.url, backupCdnUrl=viewer.cdn.url)
            path = start_live_download(viewer)
            viewer.execute_script("window.gateway.destroy()")
            assert get_result(viewer)["size"] == len(broadcast.read_content(path)), fault
            assert viewer.get_statistics()["continuedCount"] == 1
            wait_until(lambda: viewer.check_objects() == 1, "the response's hash")

        viewer.open_page(0, cdnUrl=broadcast.start_cdn(home, "existing range").url)
        path = start_live_download(viewer, {"Range": "bytes=100-"})
        viewer.execute_script("window.gateway.destroy()")
        assert get_result(viewer)["size"] == len(broadcast.read_content(path)) - 100

        viewer.open_page(0, cdnUrl=cdn.url, stream="other")
        viewer.wait_for_state("waiting")
        viewer.execute_script("window.gateway.selectStream('main')")
        path = start_live_download(viewer)
        get_result(viewer)
        start_download(viewer, path, {"Range": "bytes=10-19"})
        assert get_result(viewer) == {"status": 206, "size": 10, "hasEnded": True}
        start_live_download(viewer)
        kill_servers(broadcast.cluster)
        assert "it has another version" in get_result(viewer)["error"]
        assert viewer.get_statistics()["abortedCount"] == 1

        script = """const options = {clusterUrl: "a", getToken() {}, ...arguments[0]};
            try { new window.gateway.constructor(options) } catch ({message}) { return message }"""
        assert "cdnUrl must be an absolute" in viewer.execute_script(script, {"cdnUrl": "/live"})
        options = {"cdnUrl": cdn.url, "cdnTimeoutMs": 1}
        assert "cdnTimeoutMs must be a number" in viewer.execute_script(script, options)


def test_example_matches_the_players_types_and_bundles(example_site):  # noqa: F811
    encrypted_source.install_packages()
    for name in ("dashjs", "shaka-player"):
        (example_site / "node_modules" / name).symlink_to(encrypted_source.NODE_MODULES / name)
    shutil.copy(encrypted_source.EXAMPLE_DIRECTORY / "players.ts", example_site)
    (example_site / "main.ts").write_text(
        'import * as players from "./players"; Object.assign(window, players);'
    )
    run_command("npx", "--offline", "tsc", "--skipLibCheck", cwd=example_site, timeout_s=300)
    run_command(
        "npx", "--offline", "vite", "build", "--minify=false", cwd=example_site, timeout_s=300
    )
    names = [path.name for path in (example_site / "dist" / "assets").iterdir()]
    assert all(any(name.startswith(prefix) for name in names) for prefix in ("worker", "player"))


def test_revoked_account_gets_nothing_from_the_cdn(internet) -> None:
    broadcast = Broadcast(internet, "hlsjs")
    with LoaderViewer(broadcast, internet.add_home(), "chromium") as viewer:
        viewer.open_page(delay_s=3)
        viewer.wait_for_state("delivering")
        url = viewer.execute_script("return window.gateway.getManifestUrl()")
        send_control(broadcast.cluster, "revoke-accounts", "page")
        viewer.wait_for_state("denied")
        script = "window.gateway.fetch(arguments[0]).then(({status}) => arguments[1](status))"
        assert viewer.execute_async_script(script, url) == 403
