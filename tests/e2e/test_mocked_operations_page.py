"""The real dashboard and `status` on mock servers, for states and sizes that `up` cannot give."""

import json
import re

import pytest
from cluster import wait_for_log
from mock_cluster import FOG_NODE_COUNT, VIEWER_COUNT, MockCluster
from operations_page import OperationsPage
from operator_commands import find_free_address
from processes import FOGRELAY, run_fogrelay, stop_process, wait_until

CLOCK_TIME = r".*\d\d:\d\d:\d\d"
FIND_OVERFLOWS = """
    return [...document.querySelectorAll("html, .badge, li, .panel, .value, td, tbody th")]
        .filter((element) => element.scrollWidth > element.clientWidth + 1)
        .map((element) => element.outerHTML.slice(0, 120))"""
GET_VALUES = "return [...document.querySelectorAll('.value')].map((value) => value.textContent)"


@pytest.fixture
def mocks(request, tmp_path):
    cluster = MockCluster(tmp_path, site_count=getattr(request, "param", 64))
    yield cluster
    cluster.stop_servers()


@pytest.fixture
def dashboard(mocks, pool):
    address = find_free_address()
    arguments = [FOGRELAY, "dashboard", "--config", mocks.config_path, "--listen", address]
    process = pool.start_process("dashboard", arguments)
    process.url = f"http://{address}/"
    wait_for_log(process, process.url)
    return process


@pytest.fixture
def page(browser, dashboard):
    operations_page = OperationsPage(browser, dashboard.url)
    operations_page.wait_for_text("headline", "All viewers on time")
    return operations_page


def run_status(mocks, *arguments):
    return run_fogrelay("status", "--config", mocks.config_path, *arguments, check=False).stdout


def test_unknown_figures_are_dashes_with_a_cause_and_a_time(mocks, page):
    assert page.get_count("playing") == VIEWER_COUNT and page.get_count("fog") == FOG_NODE_COUNT
    assert page.get_text("stream-value") == "4.0 Mbps"
    mocks.stop_servers()
    page.wait_for_text("problems", "edges 0-63 (Connection refused)")
    assert page.get_text("headline") == "No server answers"
    assert set(page.browser.execute_script(GET_VALUES)) == {"–"}
    assert re.search("last answer:" + CLOCK_TIME, page.get_text("site-5"))
    update_text = page.get_text("updated")
    assert re.fullmatch("Last update:" + CLOCK_TIME, update_text)
    charts_text = page.get_text("charts")
    wait_until(lambda: page.get_text("charts") != charts_text, "a later poll")
    assert page.get_text("updated") == update_text

    assert "Viewers   - playing" in run_status(mocks) and "STOPPED" not in run_status(mocks)
    summary = json.loads(run_status(mocks, "--json"))["summary"]
    assert summary["playing"] == 0 and {"playing", "delay_p99_ms"} <= set(summary["unknown"])


def test_tracks_show_what_their_input_needs(mocks, page):
    metrics = {
        "origin_track_input_bytes_per_second": 550_000,
        "origin_track_declared_mean_bytes_per_second": 500_000,
        "origin_track_required_bytes_per_second": 525_000,
        "origin_track_required_buffer_bytes": 750_000,
        "origin_track_input_rate_alarm": 1,
    }
    tracks = [{"id": 4, "stream": "<b>final", "rendition": "720p", "metrics": metrics}]
    get_status = mocks.origin.get_status
    mocks.origin.get_status = lambda: get_status() | {"tracks": tracks}
    mocks.origin.metrics["origin_input_rate_alarm"] = 1
    page.wait_for_text("problems", "<b>final/720p needs 4200 kbps, or a buffer of 6000 kbit")
    for text in ["4 <b>final/720p", "above its rate", "4,200 kbps", "none", "6,000 kbit"]:
        assert text in page.get_text("track-4")
    assert page.browser.execute_script(FIND_OVERFLOWS) == []
    assert "now 4400 kbps; declared 4000 kbps and no buffer" in run_status(mocks)


def test_page_withdraws_its_figures_until_the_dashboard_returns(pool, dashboard, page):
    stop_process(dashboard)
    page.wait_for_text("headline", "No contact with the dashboard")
    assert "Check that it is running" in page.get_text("problems")
    assert "Error" not in page.get_text("problems")
    assert set(page.browser.execute_script(GET_VALUES)) == {"–"}
    assert re.fullmatch("Last update:" + CLOCK_TIME, page.get_text("updated"))
    pool.start_process("dashboard", dashboard.args)
    page.wait_for_text("headline", "All viewers on time")
    assert page.get_count("playing") == VIEWER_COUNT and page.get_text("problems") == ""


@pytest.mark.parametrize("mocks", [300], indirect=True)
def test_problems_name_their_sites_and_fit_every_screen(mocks, page):
    for edge in mocks.edges:
        edge.metrics["edge_spare_bytes_per_second"] /= 2
        edge.metrics["edge_viewers_waiting"] = 200_000
    page.wait_for_text("headline", "Edge reserve too low")
    mocks.schedulers[217].error = "<img src=x>" + "x" * 100
    mocks.edges[40].metrics["edge_player_delay_p99_seconds"] = 4.101
    page.wait_for_text("headline", "Viewers are late at site 40")
    page.wait_for_text("problems", "1 of 601 servers not ready: site 217")
    assert "1 of 601 servers not ready: site 217" in run_status(mocks)
    assert "4,101 ms" in page.get_text("site-40") and "<img src=x>" in page.get_text("site-217")
    mocks.edges[99].metrics["edge_player_skipped_chunks_total"] = 4e6
    page.wait_for_text("headline", "Viewers skip chunks at site 99")
    script = "return [...document.querySelectorAll('#sites tr')].map((row) => row.id).slice(0, 4)"
    assert page.browser.execute_script(script) == ["site-99", "site-40", "site-217", "site-0"]
    for width in (1440, 1024, 600, 390, 320):
        page.browser.set_viewport_size(width, 800)
        assert page.browser.execute_script(FIND_OVERFLOWS) == [], f"width {width}"
    assert page.browser.take_console_errors() == []


def test_selection_survives_a_changed_value_and_a_moved_row(mocks, page):
    select_text = """const text = document.querySelector(arguments[0]).firstChild;
        getSelection().setBaseAndExtent(text, 0, text, text.length)"""
    get_selection = "return String(getSelection())"
    page.browser.execute_script(select_text, "#site-40 [data-label=Viewers]")
    mocks.edges[40].metrics["edge_player_delay_p99_seconds"] = 1.6
    page.wait_for_text("headline", "High delay at site 40")
    assert page.browser.execute_script(get_selection) == "300,000"
    page.browser.execute_script(select_text, "#delay-value")
    mocks.edges[40].metrics["edge_player_delay_p99_seconds"] = 12
    page.wait_for_text("delay-value", "12,000 ms")
    assert page.browser.execute_script(get_selection) == "12,000 ms"


@pytest.mark.parametrize("mocks", [4], indirect=True)
def test_history_has_each_failure_and_its_viewers_until_a_stop(mocks, dashboard, page):
    mocks.edges[0].error = "stopped"
    page.wait_for_text("incidents", "site 0")
    wait_until(lambda: re.search(r"at least ([4-9]|\d\d) s", page.get_text("incidents")), "4 s")
    mocks.edges[2].error = "stopped"
    page.wait_for_text("incidents", "Servers are not ready: edge 2")
    rows = [row.split("\t") for row in page.get_text("incidents").strip().splitlines()]
    assert [row[-2:] for row in rows] == [["2", "4,800,000"], ["0", "4,800,000"]]

    mocks.edges[1].metrics["edge_viewers_playing"] = 1
    page.wait_for_count("playing", lambda count: count == VIEWER_COUNT // 4 + 1, "fewer viewers")
    stop_process(dashboard)
    history = json.loads((mocks.config_path.parent / "dashboard" / "history.json").read_text())
    assert history["samples"][-1]["playing"] == VIEWER_COUNT // 4 + 1
