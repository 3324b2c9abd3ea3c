"""What the page of `fogrelay web` shows and says, for both formats and outside the rollout."""

import functools

import pytest
from cdn_site import SITE_URL, CdnSite, Match, SiteViewer
from namespaces import Internet
from page_streams import TONE_FREQUENCIES
from processes import wait_until
from test_cdn_fallback import kill_edges
from test_player_page import wait_for_tone
from web_viewer import send_control

pytestmark = pytest.mark.slow
both_formats = pytest.mark.parametrize("input_format", ["ts", "dash"])
both_rollouts = pytest.mark.parametrize("rollout_percent", [0, 100])

PAGE_QUERIES = {"ts": "?stream=main", "dash": "?stream=main&cmaf=1", "hls": "?stream=main&cmaf=1"}


def start_site(internet: Internet, matches: list[Match], rollout_percent: int) -> CdnSite:
    site = CdnSite(internet, matches)
    send_control(site.cluster, "set-rollout", rollout_percent)
    return site


def create_two_matches(input_format: str) -> list[Match]:
    return [Match("main", input_format), Match("second", input_format, width=192)]


@both_formats
@both_rollouts
def test_next_match_plays_the_language_of_the_menu(
    internet: Internet, input_format: str, rollout_percent: int
) -> None:
    with SiteViewer(
        start_site(internet, create_two_matches(input_format), rollout_percent)
    ) as viewer:
        viewer.open_page(PAGE_QUERIES[input_format])
        viewer.wait_for_picture(320)
        wait_until(lambda: len(viewer.list_options("audio")) == 2, "both languages")
        # The labels change if the page starts on the CDN, whose playlist may name no language.
        viewer.execute_script("""const menu = document.getElementById("audio");
            menu.selectedIndex = 1;
            menu.dispatchEvent(new Event("change"))""")
        viewer.click_element("unmute")
        wait_for_tone(viewer, TONE_FREQUENCIES["German"])
        viewer.choose_option("match", "Second")
        viewer.wait_for_picture(192)
        assert viewer.get_text("title") == "Second"
        wait_for_tone(viewer, TONE_FREQUENCIES["German"])
        script = "return document.getElementById('audio').selectedOptions[0]?.text"
        labels = ("Audio: German", "Audio: track 2")
        wait_until(lambda: viewer.execute_script(script) in labels, "the second language")
        wait_for_tone(viewer, TONE_FREQUENCIES["German"])


def test_ended_match_shows_nothing_of_the_previous_one(internet: Internet) -> None:
    site = start_site(internet, create_two_matches("ts"), 100)
    with SiteViewer(site) as viewer:
        viewer.open_page()
        viewer.wait_for_picture(320)
        send_control(site.cluster, "end-match", "--stream", "second")
        viewer.choose_option("match", "Second")
        viewer.wait_for_text("message", "The match has ended")
        assert (viewer.read_video("poster"), viewer.read_video("videoWidth")) == ("", 0)
        assert viewer.list_options("audio") == []


@pytest.mark.parametrize(
    ("input_format", "rollout_percent"), [("ts", 0), ("dash", 0), ("hls", 100)]
)
def test_page_plays_a_match_to_its_end_and_then_says_so(
    internet: Internet, input_format: str, rollout_percent: int
) -> None:
    site = start_site(internet, [Match(format=input_format)], rollout_percent)
    with SiteViewer(site) as viewer:
        viewer.open_page(PAGE_QUERIES[input_format])
        viewer.wait_for_picture(320)
        viewer.execute_script("""const video = document.querySelector("video");
            video.ontimeupdate = () => (window.lastTime = video.currentTime || window.lastTime);
            window.fogrelayPlayer.addEventListener("notice", ({detail}) => {
                const {buffered} = video;
                if (detail.name === "ended") window.endTime ??= buffered.end(buffered.length - 1);
            })""")
        send_control(site.cluster, "end-match")
        viewer.wait_for_text("message", "The match has ended")
        assert viewer.execute_script("return window.endTime - window.lastTime") < 1
        wait_until(lambda: viewer.read_video("readyState") == 0, "the removal of the CDN's video")
        send_control(site.cluster, "start-match")
        viewer.wait_for_picture(320)


@both_formats
def test_page_plays_the_cdn_if_the_edges_fail_between_matches(
    internet: Internet, input_format: str
) -> None:
    site = start_site(internet, [Match(format=input_format)], 0)
    with SiteViewer(site) as viewer:
        send_control(site.cluster, "end-match")
        viewer.open_page(PAGE_QUERIES[input_format])
        viewer.wait_for_text("message", "The match has ended")
        kill_edges(site.cluster)
        viewer.wait_for_picture(320)


def test_paused_cmaf_page_resumes_live_and_learns_the_end(internet: Internet) -> None:
    site = start_site(internet, [Match()], 100)
    with SiteViewer(site) as viewer:
        viewer.open_page(PAGE_QUERIES["dash"])
        viewer.wait_for_picture(320)
        is_live = "return window.fogrelayPlayer.isLive()"
        viewer.execute_script("window.fogrelayPlayer.seekToLive()")
        viewer.read_video("pause()")
        wait_until(lambda: not viewer.execute_script(is_live), "a lag")
        pause_time = viewer.read_video("currentTime")
        script = """const video = document.querySelector("video");
            video.addEventListener("play", () => arguments[0](video.currentTime));
            video.play()"""
        assert viewer.execute_async_script(script) > pause_time + 2
        viewer.wait_for_picture(320)
        viewer.read_video("pause()")
        viewer.wait_for_state("paused")
        send_control(site.cluster, "end-match")
        viewer.wait_for_text("message", "The match has ended")


@pytest.mark.parametrize("input_format", ["ts", "dash", "hls"])
def test_page_outside_the_rollout_names_the_fault_of_the_cdn(
    internet: Internet, input_format: str
) -> None:
    site = start_site(internet, [Match(format=input_format)], 0)
    with SiteViewer(site) as viewer:
        site.set_failing("main", True)
        viewer.open_page(PAGE_QUERIES[input_format])
        viewer.wait_for_text("message", "(CDN) reports an error")
        viewer.wait_for_text("cause", "HTTP status 503")
        site.set_failing("main", False)
        viewer.wait_for_picture(320)
        site.packagers["main"].kill()
        viewer.wait_for_text("message", "interrupted at its source")


@pytest.mark.parametrize("has_edges", [True, False])
def test_link_without_the_format_plays_cmaf_from_the_cdn(
    internet: Internet, has_edges: bool
) -> None:
    site = start_site(internet, [Match(format="hls", rates_kbps=(1500, 150))], 0)
    if not has_edges:
        kill_edges(site.cluster)
    with SiteViewer(site) as viewer:
        viewer.open_page()
        wait_until(lambda: viewer.execute_script("return location.search") == "?cmaf=1", "cmaf=1")
        viewer.wait_for_state("overflow")
        if has_edges:
            wait_until(lambda: len(viewer.list_options("quality")) == 3, "the quality menu")
            viewer.choose_option("quality", viewer.list_options("quality")[-1])
            viewer.wait_for_picture(256)


def test_page_plays_the_cdn_before_the_module_reports_the_outage(internet: Internet) -> None:
    site = CdnSite(internet, [Match(format="ts")], ["--set", "cdn_spread_ms=0"])
    with SiteViewer(site) as viewer:
        viewer.open_page(PAGE_QUERIES["ts"])
        viewer.wait_for_state("playing")
        viewer.execute_script("""const events = (window.events = []), {fogrelayPlayer} = window;
            fogrelayPlayer.addEventListener("notice", ({detail}) => events.push(detail.name));
            document.querySelector("video").onemptied = () => events.push("restart")""")
        kill_edges(site.cluster)
        viewer.wait_for_state("overflow")
        get_events = functools.partial(viewer.execute_script, "return window.events")
        wait_until(lambda: "servers_unreachable" in get_events(), "the notice")
        assert get_events().index("restart") < get_events().index("servers_unreachable")


def test_match_without_a_manifest_does_not_play_another_one(internet: Internet) -> None:
    site = start_site(internet, create_two_matches("dash"), 0)
    main_settings = {"manifestUrl": SITE_URL + site.matches[0].get_manifest_path()}
    site.publish_settings(main_settings)
    with SiteViewer(site) as viewer:
        viewer.open_page("?cmaf=1")
        viewer.wait_for_picture(320)
        viewer.choose_option("match", "Second")
        viewer.wait_for_text("message", "Waiting for admission")
        assert viewer.read_video("videoWidth") == 0

        send_control(site.cluster, "set-rollout", 100)
        viewer.wait_for_picture(192)
        site.publish_settings({"streams": {"second": main_settings}})
        viewer.open_page("?cmaf=1&stream=second")
        viewer.wait_for_text("cause", 'the manifest of the stream "second" is /second/live.mpd')


def test_cmaf_page_repeats_failed_requests_for_its_files(internet: Internet) -> None:
    site = start_site(internet, create_two_matches("dash"), 100)
    with SiteViewer(site) as viewer:
        for name in ("cmaf.json", "cmaf_page.js"):
            site.set_failing(name, True)
            viewer.open_page("?cmaf=1")
            viewer.wait_for_text("cause", name)
            site.set_failing(name, False)
            viewer.wait_for_picture(320)
        site.set_failing("cmaf.json", True)
        viewer.choose_option("match", "Second")
        viewer.wait_for_text("cause", "Cannot load cmaf.json (HTTP status 503)")
        site.set_failing("cmaf.json", False)
        viewer.wait_for_picture(192)


@pytest.mark.parametrize("has_cdn", [True, False])
def test_cmaf_page_plays_whole_segments_with_a_sufficient_delay(
    internet: Internet, has_cdn: bool
) -> None:
    site = start_site(internet, [Match(format="dash" if has_cdn else "hls")], 100)
    if not has_cdn:
        site.publish_settings({})
    with SiteViewer(site) as viewer:
        viewer.open_page(PAGE_QUERIES["dash"])
        viewer.wait_for_state("playing")
        viewer.wait_for_picture(320)
        delay_ms = wait_until(lambda: viewer.get_statistics()["delayMs"], "the delay")
        assert delay_ms > (5500 if has_cdn else 3500)
