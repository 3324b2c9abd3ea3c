"""A short match day in real time, with as many players for each thread as at its full size."""

import re

import pytest
from processes import REPOSITORY
from strict_limits import check_strict_limit
from test_bench import run_bench

THREAD_COUNT = 3  # One of them runs the fog nodes.
PLAYERS_PER_THREAD = 167
FULL_PLAYER_COUNT = 4000


def write_short_scenario(path):
    """All viewers join within 11 s, and play for another 14 s without a fault."""
    text = (REPOSITORY / "scenarios/match-day.toml").read_text().partition("[[events]]")[0]
    for key, value in {"duration_s": 25, "join_start_s": 1, "join_duration_s": 10}.items():
        text, count = re.subn(rf"^{key} = \d+$", f"{key} = {value}", text, flags=re.MULTILINE)
        assert count > 0, f"match-day.toml has no {key}"
    path.write_text(text)
    return path


@pytest.mark.real_time
@pytest.mark.slow
@pytest.mark.parametrize("shares_checks", [False, True], ids=["own_checks", "shared_checks"])
def test_match_day_is_valid_on_sockets_at_the_full_load_per_thread(tmp_path, shares_checks):
    player_count = PLAYERS_PER_THREAD * (THREAD_COUNT - 1)
    options = ["--mode", "sockets", "--threads", THREAD_COUNT]
    options += ["--scale", player_count / FULL_PLAYER_COUNT]
    options += [] if shares_checks else ["--own-signature-checks"]
    exit_code, report = run_bench(tmp_path, write_short_scenario(tmp_path / "short.toml"), *options)
    assert report["players"]["offered"] == pytest.approx(player_count, rel=0.05)
    assert report["players"]["admitted"] > player_count / 2
    assert (report["harness"]["players_sharing_signature_checks"] > 0) == shares_checks
    assert [report["violations"][name] for name in ("integrity", "order", "hop_count")] == [0, 0, 0]
    check_strict_limit(
        exit_code == 0 and report["players"]["carried"] >= 0.98 * player_count,
        report.get("invalid_reason") or f"{report['players']}, {report['violations']}",
    )
