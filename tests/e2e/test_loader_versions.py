"""The loaders with earlier releases of their players, and with another stream's manifest."""

from pathlib import Path

import pytest
from cdn_site import OLDER_PLAYERS_DIRECTORY, CdnSite, Match, SiteViewer
from cmaf_sources import encrypted_source
from namespaces import Internet
from processes import wait_until

pytestmark = pytest.mark.slow


def install_library(path: str) -> Path:
    encrypted_source.install_packages(OLDER_PLAYERS_DIRECTORY)
    return OLDER_PLAYERS_DIRECTORY / "node_modules" / path


def get_detail(viewer: SiteViewer) -> str:
    return viewer.execute_script("return window.gateway?.getState().detail ?? ''")


@pytest.mark.parametrize(
    ("player", "library_path"),
    [
        ("hlsjs", "hls.js-1.3/dist/hls.min.js"),
        ("hlsjs", "hls.js-1.5/dist/hls.min.js"),
        ("dashjs", "dashjs-4.7/dist/dash.all.min.js"),
        ("shaka_hls", "shaka-player-4.3/dist/shaka-player.compiled.js"),
    ],
)
def test_earlier_release_plays_the_delivered_rendition(
    internet: Internet, player: str, library_path: str
) -> None:
    match = Match(format="hls" if "hls" in player else "dash", rates_kbps=(400, 150))
    with SiteViewer(CdnSite(internet, [match])) as viewer:
        viewer.open_player(player, match, library_path=install_library(library_path))
        viewer.wait_for_state("delivering")
        viewer.wait_for_picture(match.width)
        viewer.wait_until_cdn_is_unused()
        viewer.execute_script("window.gateway.setMaxBitrate(1)")
        viewer.wait_for_picture(match.width - 64)
        viewer.wait_until_cdn_is_unused()


def test_unsupported_release_plays_from_the_cdn_and_is_named(internet: Internet) -> None:
    match = Match(format="hls")
    with SiteViewer(CdnSite(internet, [match])) as viewer:
        viewer.open_player("hlsjs", match, library_path=install_library("hls.js-0.14/dist/hls.js"))
        viewer.wait_for_picture(match.width)
        assert viewer.get_state() == "failed"
        assert get_detail(viewer) == "the loader needs hls.js in version 1, not 0.14.17"
        assert viewer.get_statistics()["playedCount"] == 0


def test_loader_joins_on_a_narrow_line_only_once_the_player_has_caught_up(
    internet: Internet,
) -> None:
    match = Match(format="hls", rates_kbps=(2000,))
    with SiteViewer(CdnSite(internet, [match])) as viewer:
        viewer.limit_downlink(match)
        viewer.open_player("hlsjs", match)
        script = """const {buffered, currentTime} = document.querySelector("video");
            window.gateway.addEventListener("play", () => (window.joinTime ??= performance.now()));
            const endTime = buffered.length && buffered.end(buffered.length - 1);
            return endTime - currentTime > 4 && (window.caughtUpTime = performance.now())"""
        wait_until(lambda: viewer.execute_script("return !!window.player"), "the player")
        wait_until(lambda: viewer.execute_script(script), "a buffer of 4 s", 60, 0.2)
        viewer.wait_for_state("delivering")
        assert viewer.execute_script("return !(window.joinTime < window.caughtUpTime)")


def test_manifest_of_another_stream_is_reported_until_the_stream_changes(
    internet: Internet,
) -> None:
    second_match = Match("second", "hls", width=192)
    with SiteViewer(CdnSite(internet, [Match(format="hls"), second_match])) as viewer:
        viewer.open_player("hlsjs", second_match)
        wait_until(lambda: "/second/master.m3u8" in get_detail(viewer), "the report", 45)
        assert 'stream "main" is /main/master.m3u8' in get_detail(viewer)
        viewer.wait_for_picture(second_match.width)
        played_count = viewer.get_statistics()["playedCount"]
        viewer.wait_for_picture(second_match.width)
        assert viewer.get_statistics()["playedCount"] == played_count

        viewer.execute_script("window.gateway.selectStream('second')")
        viewer.wait_until_cdn_is_unused()
