"""The end of a match as viewers see it, and the idle fleet between matches."""

import time

import pytest
from cluster import wait_for_log, wait_for_playback
from fleet import Fleet, PacketCounters, wait_for_states
from namespaces import SERVER_IPV4
from operator_commands import Operator
from processes import wait_until
from stream_checks import assert_no_skips
from test_player_page import wait_for_frames
from web_viewer import WebViewer, send_control

ENDED_TEXT = "The match has ended."
MONTH_S = 31 * 86400


def test_one_match_ends_while_another_plays(start_cluster):
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 2, "--fog-count", 0)
    operator = Operator(cluster)
    with (cluster.directory / "origin-0.toml").open("a") as file:
        file.write('\n[[tracks]]\nstream = "derby"\nmean_rate_kbps = 500\n')
    operator.restart_server(*cluster.get_members("origin"))
    derby_player = cluster.start_player(stream="derby")
    wait_for_playback([derby_player], 0.1)
    main_player = cluster.start_player()
    wait_for_playback([main_player], 0.1)
    result = operator.send_control("end-match", check=False)
    assert result.returncode == 1 and "the streams derby, main" in result.stderr

    assert "idle-fleet" not in operator.send_control("end-match", "--stream", "main").stdout
    wait_until(lambda: main_player.read_events("ended"), "the event of the end")
    wait_for_playback([derby_player], 0.5)
    assert derby_player.read_events("ended") == []
    assert "idle-fleet" in operator.send_control("end-match", "--stream", "derby").stdout
    wait_for_log(derby_player.process, ENDED_TEXT)
    for edge in cluster.get_members("edge"):
        operator.restart_server(edge)
        operator.wait_until_ready(edge)
    wait_for_log(cluster.start_player().process, ENDED_TEXT)

    played_count = len(main_player.read_events("play"))
    operator.send_control("start-match", "--stream", "main")
    wait_until(lambda: len(main_player.read_events("play")) > played_count, "the next match")
    for player in (main_player, derby_player):
        assert_no_skips(player)
        assert "resumes" not in player.read_log()


def test_both_pages_show_the_end_and_play_the_next_match(internet, start_servers):
    cluster = start_servers("--site-count", 1)
    page_address = f"{SERVER_IPV4}:8000"
    wait_for_playback([cluster.start_player(arguments=["--listen", page_address])], 0.1)
    with WebViewer(internet.add_home(), "chromium") as viewer:
        for url in (f"http://{page_address}/", cluster.description["web_player_url"]):
            viewer.open_player_page(url)
            wait_for_frames(viewer, 10)
            send_control(cluster, "end-match")
            viewer.wait_for_text("message", ENDED_TEXT)
            assert page_address in url or viewer.get_state() == "ended"
            viewer.take_frames()
            send_control(cluster, "start-match")
            wait_for_frames(viewer, 25)
            wait_until(lambda: viewer.get_text("message") == "", "the removal of the message")


@pytest.mark.slow
def test_idle_box_behind_a_nat_sends_little_and_wakes_within_a_minute(internet, start_servers):
    cluster = start_servers("--site-count", 1)
    send_control(cluster, "end-match")
    fleet = Fleet(cluster, f"{SERVER_IPV4}:8070")
    fleet.start_service()
    home = internet.add_home()
    box = fleet.start_box(1, prefix=home.prefix)
    wait_for_log(box.process, "idle until the next match")
    counters = PacketCounters(home.router, "forward", {"idle": ""})
    start_time = time.monotonic()
    wait_until(lambda: counters.read_counts()["idle"][0] >= 2, "a check-in", interval_s=0.5)
    assert counters.read_counts()["idle"][1] / (time.monotonic() - start_time) * MONTH_S < 50e6

    home.rebind_ports()
    send_control(cluster, "start-match")
    wait_for_states([box], "ready", timeout_s=60)
    player = cluster.start_player(prefix=internet.add_home().prefix)
    wait_until(lambda: any(event["fog_bytes"] for event in player.read_events("play")), "fog bytes")
