"""The browser player's transport: browsers with default settings, in homes behind NATs."""

import time

import pytest
from host_stalls import count_excused_chunks
from media_streams import assert_consecutive_frames
from nat_types import add_nat_home, start_reachable_fog_nodes
from processes import BUILD_DIRECTORY, wait_for_value
from repackaging import decode_hashes
from selenium.common import WebDriverException
from stream_checks import assert_no_discards
from strict_limits import check_strict_limit
from test_guards import get_udp_address
from test_player_page import wait_for_frames
from web_viewer import WebViewer, get_fog_fraction, kill_busiest_nodes, send_control


@pytest.mark.parametrize(
    ("browser_name", "nat_type"),
    [
        ("chromium", "port_restricted"),
        ("firefox", "symmetric"),
        ("chromium_default_priority", "port_restricted"),
    ],
)
def test_fog_nodes_supply_a_browser_without_a_skip_while_a_fifth_die(
    internet, start_servers, browser_name, nat_type
):
    """measure_web_player.py runs each browser behind each type."""
    cluster = start_servers("--site-count", 1)
    nodes = start_reachable_fog_nodes(internet, cluster, nat_type)
    start_time = time.time()
    try:
        with WebViewer(add_nat_home(internet, nat_type), browser_name) as viewer:
            viewer.open_player_page(cluster.description["web_player_url"])
            viewer.wait_for_fog_delivery()
            kill_busiest_nodes(nodes, len(nodes) // 5)
            viewer.wait_for_chunks(40)
            viewer.wait_for_fog_delivery()
            viewer.take_frames()
            wait_for_frames(viewer, 10)
            assert viewer.get_statistics()["skippedCount"] <= count_excused_chunks()
            assert viewer.take_console_errors() == []
    except (AssertionError, WebDriverException) as error:
        if browser_name != "chromium_default_priority":
            raise
        # At niceness 0, the browser competes with the CPU-bound tests.
        check_strict_limit(False, f"{error!r:.200}", start_time)


@pytest.mark.parametrize("browser_name", ["chromium", "firefox"])
def test_a_browser_behind_a_cone_nat_uses_fog_nodes_behind_symmetric_nats(
    internet, start_servers, browser_name
):
    cluster = start_servers("--site-count", 1)
    cluster.start_fog_nodes(20, prefix=add_nat_home(internet, "symmetric").prefix)
    with WebViewer(add_nat_home(internet, "address_restricted"), browser_name) as viewer:
        viewer.open_player_page(cluster.description["web_player_url"])
        viewer.wait_for_fog_delivery()
        assert viewer.get_statistics()["skippedCount"] <= count_excused_chunks()
        assert viewer.take_console_errors() == []


@pytest.mark.parametrize("browser_name", ["chromium", "firefox"])
@pytest.mark.parametrize(
    ("nat_type", "node_nat_type"),
    [("symmetric", "port_restricted"), ("port_restricted", "symmetric")],
)
def test_a_browser_connects_to_no_node_that_its_nat_cannot_reach(
    internet, start_servers, browser_name, nat_type, node_nat_type
):
    cluster = start_servers("--site-count", 1)
    cluster.start_fog_nodes(2, prefix=add_nat_home(internet, node_nat_type).prefix)
    home = add_nat_home(internet, nat_type)
    home.add_rule("forward", "iifname lan ip daddr 203.0.113.0/24 counter")  # Other homes.
    with WebViewer(home, browser_name) as viewer:
        viewer.get(cluster.description["web_player_url"])
        viewer.wait_for_chunks(40)
    assert "counter packets 0 " in home.router.run_script("nft list chain inet router forward")


@pytest.mark.parametrize("browser_name", ["chromium", "firefox"])
def test_a_browser_needs_no_dtls_cookie_and_answers_the_sctp_init_of_a_node(
    internet, start_servers, browser_name
):
    cluster = start_servers("--site-count", 1)
    (edge,) = cluster.get_members("edge")
    home = internet.add_home()
    home.add_rule("forward", f"tcp dport {{ 443, {get_udp_address(edge)[1]} }} drop")
    # The browser's INIT is the application data (type 23) with the record number 1. Its
    # retransmissions have the same size.
    home.router.run_script("nft 'add set inet router sizes { typeof udp length; flags dynamic; }'")
    application_data = "iifname lan meta l4proto udp @th,64,8 23"
    home.add_rule("forward", f"{application_data} udp length @sizes drop")
    home.add_rule("forward", f"{application_data} @th,104,48 1 add @sizes {{ udp length }}")
    with WebViewer(home, browser_name) as viewer:
        viewer.get(cluster.description["web_player_url"])
        viewer.wait_for_chunks(20)
    assert "elements" in home.router.run_script("nft list set inet router sizes")
    with internet.enter():
        metrics = edge.get_metrics()
    assert metrics["webrtc_cookie_demands_total"] == 0
    assert metrics["webrtc_gcm_handshakes_total"] == metrics["webrtc_handshakes_total"]


def test_corrupt_fog_nodes_get_no_byte_to_the_decoder(internet, start_servers, stream_path):
    cluster = start_servers("--site-count", 1, fog_count=17)
    cluster.start_fog_nodes(3, program=[BUILD_DIRECTORY / "bin/faulty_fog"])
    send_control(cluster, "freeze-joins")
    with WebViewer(internet.add_home(), "chromium") as viewer:
        viewer.get(cluster.description["web_player_url"])
        viewer.wait_for_state("waiting")
        viewer.record_segments()
        send_control(cluster, "resume-joins")
        wait_for_value(viewer.get_statistics, lambda values: values["corruptCount"], "corruption")
        _, statistics = viewer.wait_for_chunks(80)
        hashes = decode_hashes(viewer.read_segments())
    assert statistics["skippedCount"] <= count_excused_chunks()
    assert len(hashes) >= 50
    has_loss = statistics["skippedCount"] + assert_no_discards(cluster.directory) > 0
    assert_consecutive_frames(hashes, decode_hashes(stream_path.read_bytes()), has_loss)


@pytest.mark.slow
def test_a_browser_uses_a_websocket_while_udp_is_blocked(internet, start_servers):
    cluster = start_servers("--site-count", 1, fog_count=24)
    home = internet.add_home()
    home.add_rule("forward", "meta l4proto udp drop")
    with WebViewer(home, "firefox") as viewer:
        viewer.open_player_page(cluster.description["web_player_url"])
        wait_for_frames(viewer, 25)
        viewer.wait_for_text("notice", "UDP is probably blocked")
        assert get_fog_fraction(viewer.get_statistics()) == 0
        home.add_rule("forward", "meta l4proto udp accept")
        viewer.wait_for_fog_delivery()
        assert viewer.get_statistics()["skippedCount"] <= count_excused_chunks()
