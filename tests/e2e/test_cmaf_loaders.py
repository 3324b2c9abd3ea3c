"""Web players get an encrypted stream through the npm package's loaders.

measure_cmaf_loaders.py runs every combination of player, browser and scheme.
"""

import pytest
from cmaf_loader_page import Broadcast, LoaderViewer
from strict_limits import check_strict_limit


@pytest.mark.parametrize(
    ("player", "browser_name", "scheme"),
    [
        ("hlsjs", "firefox", "cbcs"),
        ("shaka_hls", "chromium", "cenc"),
        ("shaka_dash", "firefox", "cenc"),
        ("dashjs", "chromium", "cbcs"),
    ],
)
def test_player_decrypts_the_sources_objects_from_fog_nodes(internet, player, browser_name, scheme):
    broadcast = Broadcast(internet, player, scheme, fog_count=22)
    with LoaderViewer(broadcast, internet.add_home(), browser_name) as viewer:
        viewer.open_page(delay_s=2)
        viewer.wait_until_cdn_is_unused()
        viewer.wait_for_fog_delivery()
        fraction = viewer.measure_fog_fraction(5)
        check_strict_limit(fraction >= 0.95, f"fog nodes delivered {fraction:.1%}")
        assert viewer.check_objects() >= 8
