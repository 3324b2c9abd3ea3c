"""Viewers without UDP, in a deployment with the defaults, whose networks filter TCP ports."""

import socket
import sys

import browser
import pytest
from cluster import Player, wait_for_log, wait_for_playback
from namespaces import SERVER_IPV4
from processes import FOGRELAY, run_fogrelay
from stream_checks import assert_no_skips
from test_deployment import Machines
from web_viewer import WebViewer

EDGE_IP = "198.51.100.10"
DEPLOYMENT_TEXT = f"""
[[origins]]
host = "192.0.2.1"
admin_ip = "10.0.0.1"

[[sites]]
id = 0
host = "{EDGE_IP}"
admin_ip = "10.0.1.10"
egress_mbps = 1000

[origin]
mean_rate_kbps = 4200
"""
TCP_FILTERS = {"only_web_ports": "!= { 80, 443 }", "no_port_443": "443"}


def start_stream(machines, stream_path):
    machines.deploy_description(DEPLOYMENT_TEXT)
    passphrase = (machines.cluster_directory / "keys" / "input_passphrase").read_text().strip()
    encoder = f"ffmpeg -re -i {stream_path} -map 0 -c copy -f tee -use_fifo 1 -fifo_options"
    fifo_options = "attempt_recovery=1:recover_any_error=1:recovery_wait_time=1"
    output = f"[f=mpegts]srt://192.0.2.1:9000?passphrase={passphrase}"
    machines.pool.start_process(
        "encoder", [*machines.internet.prefix, *encoder.split(), fifo_options, output]
    )
    machines.wait_until_ready(3)
    token_options = "--key-dir keys --subject test --output keys/viewer_token"
    machines.run_in_cluster_directory(FOGRELAY, "token", "viewer", *token_options.split())


def add_filtered_home(internet, tcp_filter):
    home = internet.add_home()
    home.add_rule("forward", "meta l4proto udp drop")
    home.add_rule("forward", f"iifname lan tcp dport {tcp_filter} drop")
    return home


def check_native_playback(machines, home):
    paths = (machines.directory / "output.ts", machines.directory / "events.jsonl")
    command = [FOGRELAY, "play", "--config", machines.cluster_directory / "player.toml"]
    command += ["--output", paths[0], "--events", paths[1]]
    player = Player(machines.pool.start_process("player", [*home.prefix, *command]), *paths)
    wait_for_playback([player], 3)
    assert_no_skips(player)


@pytest.mark.parametrize("client", ["native", "chromium", "firefox"])
@pytest.mark.parametrize("network", TCP_FILTERS)
def test_viewer_plays_behind_a_port_filter(
    pool, internet, tmp_path, stream_path, monkeypatch, network, client
):
    machines = Machines(pool, internet, tmp_path)
    start_stream(machines, stream_path)
    home = add_filtered_home(internet, TCP_FILTERS[network])
    if client == "native":
        check_native_playback(machines, home)
        return
    exclusion = f", EXCLUDE {EDGE_IP}"
    flags = [flag + exclusion * ("resolver-rules" in flag) for flag in browser.CHROMIUM_FLAGS]
    monkeypatch.setattr(browser, "CHROMIUM_FLAGS", flags)
    cluster, site = machines.cluster_directory, tmp_path / "site"
    run_fogrelay("web", "--cluster-file", cluster / "cluster.toml", "--output-dir", site)
    (site / "token").write_text((cluster / "keys" / "viewer_token").read_text())
    command = [sys.executable, "-u", "-m", "http.server", "-b", SERVER_IPV4, "-d", site, 80]
    wait_for_log(pool.start_process("site", [*internet.prefix, *command]), "Serving HTTP")
    with WebViewer(home, client) as viewer:
        viewer.open_player_page(f"http://{SERVER_IPV4}/")
        viewer.wait_for_chunks(40)


def test_edge_serves_beside_a_web_server_on_port_443(pool, internet, tmp_path, stream_path):
    machines = Machines(pool, internet, tmp_path)
    machines.add_machine(EDGE_IP, "10.0.1.10")
    with machines.namespaces["10.0.1.10"].create_socket(kind=socket.SOCK_STREAM) as web_server:
        web_server.bind((EDGE_IP, 443))
        web_server.listen()
        start_stream(machines, stream_path)
        check_native_playback(machines, add_filtered_home(internet, "80"))
    (log_path,) = tmp_path.rglob("*fogrelay-edge*.log")
    assert "edge_web_port = 443 is unavailable" in log_path.read_text()
