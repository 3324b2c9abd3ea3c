"""Admission while an edge is overloaded, in the simulator."""

from test_stress import run_stress


def test_a_saturated_edge_admits_nobody_between_the_reports_of_a_skipping_viewer(tmp_path):
    _, report = run_stress(tmp_path, "one-skipping-viewer")
    assert report["skip_free_fraction"] < 1
    assert report["violations"]["admission"] == 0
