"""The independent check of match boundaries accepts an exact log, and detects each fault."""

import pytest
from match_rules import MatchRecord, add_events, list_breaches

EXACT_LOG = [
    (1, "play", 1),
    (2, "skip", 2),
    (3, "play", 3),
    (11, "end_session", 0),
    (21, "play", 7),
]


def check_log(events):
    """Chunks 1 to 3 are the first match, and 4 to 6 its break, committed at the time 10."""
    record = MatchRecord(list(range(1, 10)), spans=[(1, 0, 0), (4, 10, 1), (7, 20, 2)])
    rows = [
        {"time_us": str(time), "node": "9", "event": event, "sequence": str(sequence), "value": "2"}
        for time, event, sequence in [(0, "join", 0), *events]
    ]
    add_events(record, rows)
    return list_breaches(record)


def test_exact_log_has_no_breach():
    assert check_log(EXACT_LOG) == []


@pytest.mark.parametrize(
    ("events", "expected_detail"),
    [
        ([*EXACT_LOG, (22, "skip", 4)], "released 0:4 of a break"),
        ([*EXACT_LOG, (22, "skip", 2)], "released 0:2 twice"),
        (EXACT_LOG[:2] + EXACT_LOG[3:], "omitted 0:3 of match 0"),
        ([*EXACT_LOG[:3], (9, "end_session", 0)], "reported the end of match 0 before its record"),
    ],
)
def test_planted_fault_is_a_breach(events, expected_detail):
    assert check_log(events) == [f"player 9 {expected_detail}"]
