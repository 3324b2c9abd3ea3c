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
