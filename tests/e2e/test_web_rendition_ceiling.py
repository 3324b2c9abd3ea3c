"""The renditions that the browser player offers."""

from test_page_recovery import run_module

CEILING_SCRIPT = """
    const renditions = [4000, 2000, 1000].map((bitrateKbps) => ({bitrateKbps}));
    const ceiling = new RenditionCeiling();
    ceiling.excludeRendition(2000, renditions);
    console.log(...ceiling.selectDecodable(renditions).map((item) => item.bitrateKbps));"""


def test_undecodable_rendition_leaves_the_higher_ones_available():
    output = run_module("web/package/src/rendition_ceiling.js", CEILING_SCRIPT)
    assert output == "4000 1000"
