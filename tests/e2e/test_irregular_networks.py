"""Fog nodes and players on networks that track, filter or translate packets in unusual ways."""

import pytest
from delay_line import add_distant_home
from test_home_networks import wait_for_fog_delivery
from web_viewer import WebViewer


@pytest.mark.parametrize("client", ["native", "chromium", "firefox"])
@pytest.mark.parametrize("tracking_sides", ["fog", "viewer", "fog_and_viewer"])
def test_holes_are_punched_through_routers_that_track_unsolicited_packets(
    internet, start_servers, tracking_sides, client
):
    cluster = start_servers("--site-count", 1)
    homes = {"fog": internet.add_home(), "viewer": add_distant_home(internet, 0.02)}
    for side in tracking_sides.split("_and_"):
        homes[side].track_unsolicited_packets()
    cluster.start_fog_nodes(24, prefix=homes["fog"].prefix)
    if client == "native":
        wait_for_fog_delivery([cluster.start_player(prefix=homes["viewer"].prefix)])
        return
    with WebViewer(homes["viewer"], client) as viewer:
        viewer.open_player_page(cluster.description["web_player_url"])
        viewer.wait_for_fog_delivery()
