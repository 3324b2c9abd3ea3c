"""Computes match day's figures from a report of `fogrelay bench`. See docs/bench.md."""

import math
from collections import Counter
from typing import Any

from match_day_scenarios import Scenario, find_fault

FOG_SUPPLY_SHARE = (
    0.9  # Of the bound, in these scenarios. A power cut takes nothing from the edges.
)
SHARE_DELAY_S = 10  # After the last join.

Report = dict[str, Any]
Figures = dict[str, float]


def compute_played_share(scenario: Scenario, report: Report, second: int) -> float:
    """In percent: of the intact supply's bound before a power cut, and then of the report's."""
    bound = report["bound_viewers"]
    fault = find_fault(scenario)
    if fault is not None and second < fault["at_s"]:
        bound /= 1 - FOG_SUPPLY_SHARE * fault["fraction"]
    rates = report["renditions_kbps"]
    counts = report["timeline"][second]["carried_by_rendition"]
    played_rate = sum(count * rate for count, rate in zip(counts, rates, strict=True))
    return float(100 * played_rate / (bound * rates[0]))


def compute_restoration_s(lowered_counts: list[int], fault_s: float) -> float:
    """From the fault until, after the peak, no more viewers are lowered than before the fault."""
    first_second = int(fault_s)
    seconds = range(first_second, len(lowered_counts))
    peak_second = max(seconds, key=lowered_counts.__getitem__)
    for second in range(peak_second, len(lowered_counts)):
        if lowered_counts[second] <= lowered_counts[first_second]:
            return max(0, second - fault_s)
    return math.inf


def convert_to_seconds(milliseconds: int | None) -> float:
    return math.inf if milliseconds is None else milliseconds / 1000


def compute_figures(scenario: Scenario, report: Report) -> Figures:
    """Omits each figure that the scenario does not define."""
    lowered_counts = [row["lowered"] for row in report["timeline"][:-1]]
    offered_count = report["players"]["offered"]
    figures = {
        "lowered_percent": 100 * max(lowered_counts) / offered_count,
        "skipping_percent": 100 - 100 * report["skip_free_fraction"],
        "delay_p50_s": convert_to_seconds(report["delay_ms"]["p50"]),
        "delay_p99_s": convert_to_seconds(report["delay_ms"]["p99"]),
        "wait_p99_s": convert_to_seconds(report["join_ms"]["wait_p99"]),
        "carried_percent": 100 * report["players"]["carried"] / offered_count,
    }
    fault = find_fault(scenario)
    if fault is not None:
        figures["restoration_s"] = compute_restoration_s(lowered_counts, fault["at_s"])
    if fault is not None and fault["kind"] == "pause":
        return figures  # The report's bound is that of the paused supply.
    if fault is not None:
        figures["lowest_share_percent"] = min(
            compute_played_share(scenario, report, second)
            for second in range(int(fault["at_s"]), len(lowered_counts))
        )
    join_end_s = max(
        group["join_start_s"] + group["join_duration_s"] for group in scenario["players"]
    )
    second = math.ceil(join_end_s + SHARE_DELAY_S)
    if second < (len(lowered_counts) if fault is None else fault["at_s"]):
        figures["kickoff_share_percent"] = compute_played_share(scenario, report, second)
    return figures


def count_violations(report: Report) -> Counter[str]:
    """By rule, those of liveness included."""
    details = report["violation_details"] + report["liveness"]["violation_details"]
    counts = Counter({detail["rule"]: detail["count"] for detail in details})
    if not report["valid"]:
        counts["invalid_run"] = 1
    return counts
