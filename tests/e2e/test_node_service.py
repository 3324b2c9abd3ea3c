"""The npm package's player for Node.js. `make test-devices` also runs it in Node.js 8."""

import urllib.error

import pytest
from local_player import (
    HTTP_OPENER,
    LocalPlayer,
    assert_source_frames,
    install_node_example,
    write_player_files,
)
from nat_types import add_nat_home, start_reachable_fog_nodes
from processes import BUILD_DIRECTORY, run_command, wait_until
from web_viewer import kill_busiest_nodes, send_control

NODE_8 = BUILD_DIRECTORY / "devices/node-8/bin/node"


@pytest.fixture(params=["node", pytest.param(NODE_8, marks=pytest.mark.devices, id="node8")])
def command(request, tmp_path):
    return [request.param, install_node_example(tmp_path / "app")]


def test_service_uses_fog_nodes_behind_nats_and_skips_nothing_while_a_fifth_of_them_die(
    command, internet, start_servers, stream_path
):
    cluster = start_servers("--site-count", 1)
    nodes = start_reachable_fog_nodes(internet, cluster, "port_restricted")
    player = LocalPlayer(cluster, command, home=add_nat_home(internet, "port_restricted"))
    first_index = player.wait_for_fog_delivery()
    kill_busiest_nodes(nodes, len(nodes) // 5)
    assert_source_frames(player.decode_frames(500), stream_path)
    player.assert_no_skips()
    assert player.get_fog_fraction(first_index) >= 0.95


def test_service_uses_tcp_while_udp_is_blocked(command, internet, start_servers, stream_path):
    cluster = start_servers("--site-count", 1)
    home = internet.add_home()
    home.add_rule("forward", "meta l4proto udp drop")
    player = LocalPlayer(cluster, command, home=home)
    for _ in range(2):  # A second reader also starts at a keyframe.
        assert_source_frames(player.decode_frames(50), stream_path)


def test_service_guards_its_url_redirects_a_waiting_viewer_and_ends(
    command, start_cluster, stream_path
):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    overflow_url = cluster.description["web_player_url"] + "index.html"
    send_control(cluster, "set-overflow-url", overflow_url)
    send_control(cluster, "freeze-joins")
    player = LocalPlayer(cluster, command)
    with pytest.raises(urllib.error.HTTPError, match="404"):
        HTTP_OPENER.open(f"{player.base_url[:-1]}x/stream.ts", timeout=30)
    wait_until(lambda: HTTP_OPENER.open(player.url, timeout=30).url == overflow_url, "a redirect")

    json_path, token_path = write_player_files(cluster)
    run_command(*command, json_path, token_path, 1)  # No socket or timer keeps the process alive.
    result = run_command(*command, token_path, token_path, 1, check=False)
    assert result.returncode == 1 and "the cluster description is invalid" in result.stderr
