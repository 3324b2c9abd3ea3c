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
