"""The viewer's page with only the arrows and Enter, and the choices that it remembers."""

import pytest
from page_streams import TONE_FREQUENCIES
from processes import wait_until
from selenium.webdriver import ActionChains, Keys
from test_player_page import evaluate_on_video, select_option, wait_for_text, wait_for_tone
from test_web_controls import cluster, only_chromium, start_playback, wait_for_state  # noqa: F401

pytestmark = [pytest.mark.real_time, pytest.mark.slow, pytest.mark.xdist_group("remote_control")]


def press_key(browser, key):
    ActionChains(browser).send_keys(key).perform()
    return browser.execute_script(
        "return document.activeElement.id || document.activeElement.localName"
    )


def focus_control(browser, element_id):
    assert any(press_key(browser, Keys.RIGHT) == element_id for _ in range(12)), element_id


@only_chromium
def test_arrows_and_enter_reach_every_control(cluster, browser):  # noqa: F811
    browser.set_viewport_size(1920, 1080)
    start_playback(browser, cluster.url)
    wait_for_text(browser, "captions", "CC1")
    wait_until(lambda: browser.find_element("id", "rewind").is_enabled(), "the replay")
    reached_ids = {press_key(browser, Keys.DOWN) for _ in range(12)}
    assert reached_ids >= {
        "match",
        "pause",
        "unmute",
        "rewind",
        "quality",
        "audio",
        "captions",
        "full-screen",
        "summary",
    }
    assert browser.execute_script("return location.search") == ""
    assert float(browser.find_element("id", "pause").value_of_css_property("font-size")[:-2]) >= 28
    focus_control(browser, "unmute")
    press_key(browser, Keys.ENTER)
    wait_until(
        lambda: browser.execute_script("return document.activeElement.id") == "pause", "the focus"
    )
    press_key(browser, Keys.ENTER)
    wait_for_state(browser, "paused")
    press_key(browser, Keys.ENTER)
    wait_for_state(browser, "playing")
    focus_control(browser, "audio")
    for key in (Keys.ENTER, Keys.DOWN, Keys.ENTER):
        press_key(browser, key)
    wait_for_tone(browser, TONE_FREQUENCIES["German"])
    focus_control(browser, "full-screen")
    for is_full_screen in (True, False):
        press_key(browser, Keys.ENTER)
        script = f"return !!document.fullscreenElement == {int(is_full_screen)}"
        wait_until(lambda script=script: browser.execute_script(script), "the change of the screen")
    browser.set_viewport_size(800, 600)


@only_chromium
def test_live_keeps_the_focus_and_full_screen_has_the_match_menu(cluster, browser):  # noqa: F811
    start_playback(browser, cluster.url)
    focus_control(browser, "pause")
    press_key(browser, Keys.ENTER)
    wait_for_state(browser, "paused")
    focus_control(browser, "live")
    press_key(browser, Keys.ENTER)
    wait_for_state(browser, "playing")
    assert browser.execute_script("return document.activeElement.id") == "live"
    focus_control(browser, "full-screen")
    press_key(browser, Keys.ENTER)
    wait_for_text(browser, "full-screen", "Leave full screen")
    focus_control(browser, "match")


@only_chromium
def test_right_arrow_moves_right_in_an_embedded_page(cluster, browser):  # noqa: F811
    start_playback(browser, cluster.url + "?embed")
    focus_control(browser, "unmute")
    next_id = press_key(browser, Keys.RIGHT)
    start_x, end_x = (browser.find_element("id", name).rect["x"] for name in ("unmute", next_id))
    assert start_x < end_x


@only_chromium
def test_invisible_toolbar_of_a_phone_takes_no_tap(cluster, browser):  # noqa: F811
    def tap_button():
        box = browser.find_element("id", "rewind").rect
        point = {"x": box["x"] + box["width"] / 2, "y": box["y"] + box["height"] / 2}
        for kind, points in (("touchStart", [point]), ("touchEnd", [])):
            browser.execute_cdp_cmd(
                "Input.dispatchTouchEvent", {"type": kind, "touchPoints": points}
            )

    def get_opacity():
        return browser.find_element("id", "rewind").value_of_css_property("opacity")

    browser.set_viewport_size(800, 360)
    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    try:
        start_playback(browser, cluster.url)
        wait_until(lambda: browser.find_element("id", "rewind").is_enabled(), "the replay")
        browser.execute_script("""window.clickCount = 0;
            document.getElementById("rewind").onclick = () => window.clickCount++""")
        assert get_opacity() == "0"
        tap_button()
        wait_until(lambda: get_opacity() == "1", "the toolbar")
        assert browser.execute_script("return window.clickCount") == 0
        wait_until(
            lambda: tap_button() or browser.execute_script("return window.clickCount"), "a click"
        )
    finally:
        browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": False})
        browser.set_viewport_size(800, 600)


@only_chromium
def test_menus_forget_the_previous_match(cluster, browser):  # noqa: F811
    start_playback(browser, cluster.url)
    wait_for_text(browser, "captions", "CC1")
    script = """window.fogrelayPlayer.selectStream("unknown");
        return ["audio", "captions"].map((id) => document.getElementById(id).hidden)"""
    assert browser.execute_script(script) == [True, True]
    browser.execute_script("window.fogrelayPlayer.selectStream('main')")
    wait_for_text(browser, "captions", "CC1")


@only_chromium
def test_language_outlasts_a_reload_and_the_sound_button_returns(cluster, browser):  # noqa: F811
    start_playback(browser, cluster.url)
    select_option(browser, "German")
    start_playback(browser, cluster.url + "?stream=main")
    browser.find_element("id", "unmute").click()
    wait_for_tone(browser, TONE_FREQUENCIES["German"])
    evaluate_on_video(browser, "muted = true")
    wait_until(browser.find_element("id", "unmute").is_displayed, "the sound button")


@only_chromium
def test_link_with_a_cut_off_token_is_called_invalid(cluster, browser):  # noqa: F811
    browser.open_player_page(cluster.url + "#token=eyJhbGciOiJFUzI1NiJ9.eyJzdWIi")
    wait_for_text(browser, "message", "This link is invalid")
