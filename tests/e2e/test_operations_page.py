"""The operations page and the demo, in a real browser."""

import http.client
import json
import os
import signal
import socket
import time
import urllib.request
from urllib.parse import urlsplit

from browser import start_browser
from cluster import wait_for_log, wait_for_playback
from host_stalls import count_excused_chunks
from operations_page import OperationsPage
from operator_commands import Operator, find_free_address, find_free_port
from processes import FOGRELAY, wait_for_value, wait_until
from selenium.webdriver.common.by import By

NULL_PACKET = b"\x47\x1f\xff\x10".ljust(188, b"\xff")


def post_event(url, headers):
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=5)
    connection.request("POST", "/api/demo/surge", headers=headers)
    return connection.getresponse().status


def is_listening(url):
    with socket.socket() as client:
        return client.connect_ex((urlsplit(url).hostname, urlsplit(url).port)) == 0


def test_demo_absorbs_a_surge_a_power_cut_and_lossy_nodes(start_cluster):
    cluster = start_cluster("--demo")
    operator = Operator(cluster)
    url = cluster.description["operations_url"]
    with start_browser() as browser:
        page = OperationsPage(browser, url)
        page.wait_for_count("playing", lambda count: count == 9, "8 demo viewers and the page's")
        page.wait_for_video()
        page.wait_for_text("headline", "All viewers on time")

        other_host = f"site.example:{urlsplit(url).port}"
        assert post_event(url, {}) == 403
        assert post_event(url, {"Origin": "http://site.example"}) == 403
        assert post_event(url, {"Origin": f"http://{other_host}", "Host": other_host}) == 403
        page.wait_for_video()
        assert page.get_count("playing") == 9 and "s left" not in page.get_text("demo-surge")

        page.start_event("surge")
        page.wait_for_count("playing", lambda count: count == 37, "28 more viewers")
        # The supply carries about 26 viewers of the highest rendition.
        assert 0 < operator.get_summary()["tracks"][0]["viewers"] < 30
        assert page.get_count("share") > 70

        page.start_event("power-cut")
        page.wait_for_text("figures", "lost in the last 30 s")
        operator.wait_for_summary(fog_nodes=57)
        page.wait_for_text("incidents", "Fog nodes were lost")
        page.start_event("lossy-nodes")
        time.sleep(6)  # The playout deadline, a player's report and the page's poll.
        page.wait_for_video()
        assert page.get_count("playing") == 37
        assert page.get_count("skips") <= 37 * count_excused_chunks()
        assert 0 < page.get_count("delay") < 3000
        assert browser.take_console_errors() == []


def test_demo_shows_lossy_nodes_and_a_stalled_origin(start_cluster, browser):
    cluster = start_cluster("--demo")
    page = OperationsPage(browser, cluster.description["operations_url"])
    page.wait_for_count("playing", lambda count: count == 9, "9 viewers")
    page.start_event("lossy-nodes")
    wait_for_value(
        lambda: page.get_text("loss-value"),
        lambda text: text != "–" and float(text.rstrip("%")) > 0.1,
        "a loss above 0.1%",  # A fifth of the nodes lose 3%.
        interval_s=0.3,
    )
    assert browser.execute_script("return document.activeElement.id") == "demo-lossy-nodes"

    os.kill(cluster.get_members("origin")[0].pid, signal.SIGSTOP)
    try:
        page.wait_for_text("headline", "No edge receives the stream")
        assert page.get_count("playing") == 0 and "stalled" in page.get_text("playing-detail")
        assert page.get_text("delay-value") == page.get_text("stream-value") == "–"
        assert "Viewers   0 playing" in Operator(cluster).run_command("status", check=False).stdout
    finally:
        os.kill(cluster.get_members("origin")[0].pid, signal.SIGCONT)


def test_video_appears_when_its_player_starts_after_the_page(start_cluster, pool, browser):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    page_address, player_address = find_free_address(), find_free_address()
    arguments = ["--config", Operator(cluster).config_path, "--listen", page_address]
    arguments += ["--video-url", f"http://{player_address}/"]
    wait_for_log(pool.start_process("dashboard", [FOGRELAY, "dashboard", *arguments]), page_address)
    page = OperationsPage(browser, f"http://{page_address}/")
    page.wait_for_text("video", "does not answer")
    cluster.start_player(arguments=["--listen", player_address])
    page.wait_for_video()


def test_status_and_page_report_an_input_without_video(start_cluster, pool, stream_path):
    url = f"udp://127.0.0.1:{find_free_port()}"
    cluster = start_cluster("--input", url, "--site-count", 1, "--fog-count", 0)
    operator = Operator(cluster)
    sender_port = find_free_port()
    arguments = [*"ffmpeg -v error -re -i".split(), stream_path, *"-c copy -f mpegts".split()]
    with start_browser() as browser, socket.socket(type=socket.SOCK_DGRAM) as sender:
        page = OperationsPage(browser, cluster.description["operations_url"])
        encoder = pool.start_process("encoder", [*arguments, f"{url}?localport={sender_port}"])
        page.wait_for_text("headline", "All viewers on time")
        assert "STOPPED" not in operator.run_command("status").stdout

        def send_null_packets_and_check_headline():
            sender.sendto(7 * NULL_PACKET, ("127.0.0.1", urlsplit(url).port))
            return page.get_text("headline") == "The encoder sends no video"

        encoder.kill()
        encoder.wait()
        sender.bind(("127.0.0.1", sender_port))  # The origin identifies a sender by its address.
        wait_until(send_null_packets_and_check_headline, "the headline", interval_s=0.01)
        assert page.get_count("playing") == 0 and page.get_text("delay-value") == "–"
        page.wait_for_text("headline", "No input from the encoder")
        assert "STOPPED" in operator.run_command("status").stdout


def test_page_shows_controls_and_failures_and_has_no_buttons(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--fog-count", 2)
    url = cluster.description["operations_url"]
    assert post_event(url, {"Origin": url.rstrip("/")}) in (404, 405)
    with start_browser() as browser:
        page = OperationsPage(browser, url)
        page.wait_for_text("origins", "origin 0: active")
        assert browser.find_elements(By.TAG_NAME, "button") == []
        Operator(cluster).send_control("freeze-joins")
        page.wait_for_text("controls", "joins frozen")
        cluster.kill_member(cluster.get_members("edge")[1])
        page.wait_for_text("sites", "unreachable")
        page.wait_for_text("headline", "1 of 5 servers not ready: site 1")
        cluster.kill_member(cluster.get_members("dashboard")[0])
        page.wait_for_text("headline", "No contact with the dashboard")


def test_past_outage_is_listed_after_a_restart_of_the_dashboard(start_cluster):
    cluster = start_cluster("--site-count", 2, "--fog-count", 0)
    url = cluster.description["operations_url"]
    wait_for_playback([cluster.start_player() for _ in range(3)], 1)
    (origin,), (dashboard,) = cluster.get_members("origin"), cluster.get_members("dashboard")
    Operator(cluster).wait_for_summary(playing=4)  # One is the player of `up`.
    time.sleep(5)  # Separates the problems of the start from those of the outage.
    start_time = time.time()
    os.kill(origin.pid, signal.SIGSTOP)
    time.sleep(9)
    os.kill(origin.pid, signal.SIGCONT)

    def list_critical_incidents():
        with urllib.request.urlopen(url + "api/history") as response:
            return [
                item for item in json.load(response)["incidents"] if item["severity"] == "critical"
            ]

    wait_until(
        lambda: all(item["end_time_s"] for item in list_critical_incidents()), "the recovery"
    )
    incidents = list_critical_incidents()
    outage = [item for item in incidents if item["kind"] == "The stream has stopped"][-1]
    assert outage["viewers"] == 4
    assert 0 < outage["start_time_s"] - start_time < 8
    assert 9 <= outage["end_time_s"] - start_time < 16
    cluster.kill_member(dashboard)
    cluster.restart_member(dashboard)
    wait_until(lambda: is_listening(url), "the dashboard")
    assert list_critical_incidents()[: len(incidents)] == incidents
    with start_browser() as browser:
        page = OperationsPage(browser, url)
        page.wait_for_text("incidents", outage["kind"])
        assert time.strftime("%H:%M:%S", time.localtime(outage["start_time_s"])) in page.get_text(
            "incidents"
        )
