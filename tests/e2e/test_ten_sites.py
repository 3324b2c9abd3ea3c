"""Match day's kickoff and its cut of 5% on ten simulated sites. See docs/bench.md.

One run serves every test, because it takes 6 CPU-minutes. Smaller sites have other limits.
"""

import pytest
from match_day_figures import compute_figures, count_violations
from match_day_scenarios import SCENARIO_DIRECTORY, read_scenario
from test_bench import run_bench

SCENARIO_NAME = "match-day-ten-sites"
SEED = 1
OPEN_TARGET = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")

pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("ten_sites")]


@pytest.fixture(scope="module", name="report")
def simulate_ten_sites(tmp_path_factory):
    path = SCENARIO_DIRECTORY / f"{SCENARIO_NAME}.toml"
    options = ["--mode", "sim", "--seed", SEED, "--threads", 4]
    return run_bench(tmp_path_factory.mktemp("ten-sites"), path, *options)[1]


@pytest.fixture(name="figures")
def compute_ten_site_figures(report):
    return compute_figures(read_scenario(SCENARIO_NAME, SEED), report)


def test_ten_sites_break_no_rule(report):
    assert count_violations(report) == {}


@pytest.mark.parametrize(
    ("name", "maximum"),
    [
        ("wait_p99_s", 1.5),
        ("lowered_percent", 2),
        ("delay_p50_s", 0.55),
        pytest.param("delay_p50_s", 0.3, marks=OPEN_TARGET),
        ("delay_p99_s", 1.3),
        pytest.param("delay_p99_s", 0.7, marks=OPEN_TARGET),
    ],
)
def test_figure_is_within_its_maximum(figures, name, maximum):
    assert figures[name] <= maximum


@pytest.mark.parametrize(
    ("name", "minimum"),
    [
        ("kickoff_share_percent", 84),
        pytest.param("kickoff_share_percent", 87, marks=OPEN_TARGET),
        ("lowest_share_percent", 85),
        ("carried_percent", 99.5),
    ],
)
def test_figure_reaches_its_minimum(figures, name, minimum):
    assert figures[name] >= minimum
