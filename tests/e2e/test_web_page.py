"""What the browser player tells a viewer, `fogrelay web`, and the npm package."""

import json
import os
import shutil
import sys
import time
import urllib.error
from urllib.parse import urljoin

import pytest
from cluster import wait_for_log
from host_stalls import count_excused_chunks
from media_streams import FFMPEG, H264, HEVC, SMALL_CLUSTER, encode_stream, open_url
from namespaces import SERVER_IPV4
from operator_commands import find_free_port
from processes import (
    BUILD_DIRECTORY,
    LOW_PRIORITY,
    REPOSITORY,
    run_command,
    run_fogrelay,
    stop_process,
    wait_until,
)
from test_home_networks import get_metrics
from test_player_page import wait_for_frames, wait_for_text
from viewer_tokens import read_token_key, sign_token
from web_viewer import WebViewer, send_control

SITE_URL = f"http://{SERVER_IPV4}:8000/"


def serve_directory(cluster, directory):
    command = [sys.executable, "-u", "-m", "http.server", "--directory", directory]
    wait_for_log(cluster.pool.start_process("site", [*cluster.prefix, *command]), "Serving")


def write_site(cluster, output_directory):
    cluster_path = cluster.directory / "cluster.toml"
    run_fogrelay("web", "--cluster-file", cluster_path, "--output-dir", output_directory)
    return output_directory


def publish_file(path, text):
    """All versions have one Last-Modified header, as if they were written in the same second."""
    temporary_path = path.with_suffix(".part")
    temporary_path.write_text(text)
    os.utime(temporary_path, (1e9, 1e9))
    temporary_path.replace(path)


def wait_for_width(viewer, width):
    viewer.take_frames()
    wait_for_frames(viewer, 10, lambda frame: frame["width"] == width)


def test_only_the_whole_link_gets_a_token(start_cluster, stream_path):
    url = start_cluster(*SMALL_CLUSTER, "--input", stream_path).description["web_player_url"]
    assert open_url(url + "token?viewer=1").read().count(b".") == 2
    for path, status in [("/token?viewer=1", 404), (f"/{'0' * 20}/", 404), ("token?viewer=a", 400)]:
        with pytest.raises(urllib.error.HTTPError, match=str(status)):
            open_url(urljoin(url, path))


def test_waiting_viewer_plays_the_overflow_url_and_two_matches(internet, start_servers, tmp_path):
    cluster = start_servers("--site-count", 1)
    site = write_site(cluster, tmp_path / "site")
    source_path = encode_stream(tmp_path / "overflow.ts", width=256)
    options = "-c copy -hls_list_size 0".split()
    run_command(*FFMPEG, "-stream_loop", 9, "-i", source_path, *options, site / "overflow.m3u8")
    serve_directory(cluster, site)
    send_control(cluster, "freeze-joins")
    with WebViewer(internet.add_home(), "firefox") as viewer:
        viewer.open_player_page(f"{SITE_URL}#token={sign_token(read_token_key(cluster))}")
        viewer.wait_for_text("message", "Waiting for admission")
        send_control(cluster, "set-overflow-url", SITE_URL + "overflow.m3u8")
        viewer.wait_for_state("overflow")
        wait_for_width(viewer, 256)
        send_control(cluster, "resume-joins")
        viewer.wait_for_state("playing")
        wait_for_width(viewer, 480)
        send_control(cluster, "end-match")
        viewer.wait_for_state("ended")
        send_control(cluster, "start-match")
        viewer.wait_for_state("playing")


def test_ceiling_switches_renditions_in_one_media_source(internet, start_cluster):
    arguments = [*SMALL_CLUSTER, "--host", SERVER_IPV4, "--lower-renditions-kbps", "1200,500"]
    cluster = start_cluster(*arguments, prefix=internet.prefix)
    url = cluster.description["web_player_url"]
    with WebViewer(internet.add_home(), "chromium") as viewer:
        viewer.open_player_page(url + "?stream=main&max_bitrate_kbps=1500")
        width = wait_for_frames(viewer, 10)[-1]["width"]
        assert viewer.get_statistics()["bitrateKbps"] == 1200
        viewer.execute_script("window.fogrelayPlayer.setMaxBitrate(600)")
        wait_for_frames(viewer, 10, lambda frame: frame["width"] < width)
        viewer.wait_for_text("rendition", "0.5 Mbps")
        assert viewer.count_restarts() == 0
        assert viewer.get_statistics()["skippedCount"] <= count_excused_chunks()

        viewer.get(url + "?stream=<b>")
        viewer.wait_for_text("cause", '"<b>" is not a stream name')
        viewer.get(url + "?stream=other")
        viewer.wait_for_text("message", "does not exist")


def test_page_names_each_cause_and_recovers(internet, start_cluster, pool):
    url = "udp://127.0.0.1:9000"
    arguments = [*SMALL_CLUSTER, "--input", url, "--host", SERVER_IPV4]
    cluster = start_cluster(*arguments, prefix=internet.prefix)
    source = "-re -f lavfi -i testsrc2=s=320x180:r=25 -f lavfi -i sine -g 10 -pes_payload_size 0"
    with WebViewer(internet.add_home(), "chromium") as viewer:
        viewer.open_player_page(cluster.description["web_player_url"])
        for options, state, text in [
            (f"{HEVC} -c:a aac", "unsupported", "no decoder for the stream (hvc1."),
            ("-c:v mpeg2video -c:a aac", "unsupported", "MPEG-2"),
            (f"{H264} -c:a ac3", "playing", "no decoder for AC-3"),
            ("-vn -c:a eac3", "unsupported", "no decoder for E-AC-3"),
        ]:
            command = [*FFMPEG, *f"{source} {options} -f mpegts {url}".split()]
            encoder = pool.start_process("encoder", [*internet.prefix, *command])
            viewer.wait_for_text("cause", text)
            viewer.wait_for_state(state)
            stop_process(encoder)
        viewer.wait_for_text("message", "interrupted at its source")
        cluster.kill_member(cluster.get_members("edge")[0])
        viewer.wait_for_text("message", "servers do not answer")


def test_open_page_follows_the_new_address_of_an_edge(internet, start_servers, tmp_path):
    cluster = start_servers("--site-count", 1)
    path = write_site(cluster, tmp_path / "site") / "cluster.json"
    description = json.loads(path.read_text())
    edge_addresses = description["sites"][0]["edge"]
    description["sites"][0]["edge"] = ["edge.example:7000"]

    def publish_addresses(addresses):
        publish_file(
            path, json.dumps(description | {"addresses": {"edge.example:7000": addresses}})
        )

    publish_addresses([f"{SERVER_IPV4}:999"])
    serve_directory(cluster, path.parent)
    with WebViewer(internet.add_home(), "chromium") as viewer:
        viewer.open_player_page(f"{SITE_URL}#token={sign_token(read_token_key(cluster))}")
        viewer.wait_for_text("message", "servers do not answer")
        publish_addresses(edge_addresses)
        viewer.wait_for_state("playing")


@pytest.fixture(scope="module")
def example_site(tmp_path_factory):
    directory = tmp_path_factory.mktemp("example")
    shutil.copytree(REPOSITORY / "examples/web", directory, dirs_exist_ok=True)
    version = run_fogrelay("--version").stdout.split()[1]
    package_path = BUILD_DIRECTORY / f"fogrelay-player-{version}.tgz"
    options = "--no-save --prefer-offline --ignore-scripts --no-audit --no-fund".split()
    run_command("npm", "install", *options, package_path, cwd=directory, timeout_s=300)
    run_command(*LOW_PRIORITY, "npm", "run", "build", cwd=directory, timeout_s=600)
    return directory


def test_example_reports_errors_renews_its_token_and_leaves(
    example_site, internet, start_servers, tmp_path
):
    cluster = start_servers("--site-count", 1)
    site = shutil.copytree(example_site / "dist", tmp_path / "example")
    serve_directory(cluster, site)
    with WebViewer(internet.add_home(), "chromium") as viewer:
        publish_file(site / "token", sign_token(read_token_key(cluster), exp=time.time() - 600))
        viewer.get(SITE_URL)
        viewer.wait_for_text("state", "Cannot load the cluster description (HTTP status 404)")
        publish_file(site / "cluster.json", "{}")
        viewer.wait_for_text("state", "the cluster description is invalid")

        description_path = write_site(cluster, tmp_path / "site") / "cluster.json"
        publish_file(site / "cluster.json", description_path.read_text())
        viewer.open_player_page(SITE_URL)
        viewer.wait_for_text("state", "expired")
        publish_file(site / "token", sign_token(read_token_key(cluster)))
        viewer.wait_for_text("state", "playing")
        wait_for_frames(viewer, 10)

        def count_players():
            return get_metrics(internet, cluster.get_members("edge")[0])["edge_players_admitted"]

        assert count_players() == 2  # With the native player of `up`.
        viewer.execute_script("document.getElementById('leave').click()")
        viewer.wait_for_text("state", "destroyed")
        wait_until(lambda: count_players() == 1, "the session's end within the grace period", 10)


@pytest.mark.parametrize("shared_browser", ["chromium"], indirect=True)
def test_example_plays_from_fogrelay_web_under_the_development_server(
    example_site, start_cluster, stream_path, pool, browser
):
    cluster = start_cluster(*SMALL_CLUSTER, "--input", stream_path)
    port = find_free_port()
    command = ["node", example_site / "node_modules/vite/bin/vite.js", example_site]
    wait_for_log(
        pool.start_process("vite", [*command, "--host", "127.0.0.1", "--port", port]), "ready"
    )
    browser.get(f"http://127.0.0.1:{port}/?site={cluster.description['web_player_url']}")
    wait_for_text(browser, "state", "playing")
