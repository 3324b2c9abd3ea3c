"""tools/measure_match_day.py, on synthetic reports."""

import math
from collections import Counter

import pytest
from match_day_figures import compute_figures, compute_restoration_s
from match_day_scenarios import EXPERIMENTS, find_fault, read_scenario
from measure_match_day import Result, average_results, format_table


def create_report():
    """191 of 200 viewers play the higher rendition, and 20 fewer from second 46 to 48."""
    lowered_counts = [20 if 46 <= second <= 48 else 0 for second in range(55)]
    return {
        "bound_viewers": 191,
        "renditions_kbps": [4000, 1000],
        "players": {"offered": 200, "carried": 191},
        "skip_free_fraction": 0.99,
        "delay_ms": {"p50": 300, "p99": None},
        "join_ms": {"wait_p99": 1500},
        "timeline": [
            {"lowered": count, "carried_by_rendition": [191 - count, count]}
            for count in lowered_counts
        ],
    }


def test_figures_of_a_cut():
    figures = compute_figures(read_scenario("match-day-ten-sites", 1), create_report())
    assert figures == pytest.approx(
        {
            "lowered_percent": 10,
            "lowest_share_percent": 100 * 176 / 191,
            "restoration_s": 5,
            "skipping_percent": 1,
            "delay_p50_s": 0.3,
            "delay_p99_s": math.inf,
            "kickoff_share_percent": 95.5,
            "wait_p99_s": 1.5,
            "carried_percent": 95.5,
        }
    )


@pytest.mark.parametrize(
    ("lowered_counts", "expected_s"),
    [([1, 1, 1, 9, 2, 1], 3.5), ([1, 1, 1, 9, 2, 2], math.inf), ([1, 1, 1, 0], 0)],
)
def test_restoration_ends_at_the_count_from_before_the_fault(lowered_counts, expected_s):
    assert compute_restoration_s(lowered_counts, fault_s=1.5) == expected_s


def test_seed_determines_the_cut_between_two_keyframes():
    runs = [EXPERIMENTS["cut-offset"](seed)[0] for seed in (1, 2, 3, 1)]
    times = [find_fault(run.scenario)["at_s"] for run in runs]
    assert times[0] == times[3] and len(set(times)) == 3
    assert all(44 <= time <= 46 for time in times)


def test_table_has_the_range_of_the_seeds_means_and_the_violations():
    runs = [Result({"lowered_percent": value}, Counter(no_edge_asked=1)) for value in (1, 3)]
    lines = format_table({"cut": [average_results(runs), runs[1]]}).splitlines()
    assert lines[1].split()[:3] == ["cut", "2.0-3.0", "-"]
    assert lines[2] == "cut: no_edge_asked 3"
