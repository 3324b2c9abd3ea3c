"""The simulator's durability audit reads every running origin, also under a cpu_limit."""

import pytest
from test_bench import run_bench, write_scenario


# The seed determines which origins have a time slice between the audit and the end of the run.
@pytest.mark.parametrize("seed", range(21))
def test_final_audit_reads_cpu_limited_origins(tmp_path, seed):
    event = (
        'at_s = 4\nkind = "cpu_limit"\nrole = "origin"\nfraction = 1\n'
        "run_fraction = 0.25\nperiod_ms = 100\n"
    )
    scenario = write_scenario(tmp_path, event, origin_count=3)
    _, report = run_bench(tmp_path, scenario, "--mode", "sim", "--seed", seed)
    assert report["harness"]["durability_audits"] == 1
    assert report["violations"]["durability"] == 0


@pytest.mark.parametrize(("disk", "is_valid"), [("kept", True), ("empty", False)])
def test_run_is_invalid_if_only_one_verified_log_remains(tmp_path, disk, is_valid):
    """The first origin stays down, so it may be the only holder of the second one's lost chunks."""
    events = [
        'at_s = 3\nkind = "kill"\nrole = "origin"\nduration_s = 0\n',
        f'at_s = 6\nkind = "kill"\nrole = "origin"\nduration_s = 1\ndisk = "{disk}"\n',
    ]
    scenario = write_scenario(tmp_path, "[[events]]\n".join(events), duration_s=14, origin_count=3)
    _, report = run_bench(tmp_path, scenario, "--mode", "sim")
    assert report["valid"] == is_valid
    assert is_valid or "no durability audit followed" in report["invalid_reason"]
    assert report["violations"]["durability"] == 0
