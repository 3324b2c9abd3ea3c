"""An edge without an origin knows which stream a viewer gets who names none."""

from cluster import wait_for_log, wait_for_playback
from operator_commands import Operator
from processes import wait_until
from test_control_replication import ENDED_TEXT


def test_edge_that_restarts_without_an_origin_reports_the_end_of_the_match(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500)
    (origin,), (edge,) = cluster.get_members("origin"), cluster.get_members("edge")
    wait_for_playback([cluster.start_player()], 0.2)
    wait_until(lambda: any(cluster.directory.rglob("default-stream")), "the edge's record")
    Operator(cluster).send_control("end-match")
    cluster.kill_member(origin)
    cluster.kill_member(edge)
    cluster.restart_member(edge)
    wait_for_log(cluster.start_player().process, ENDED_TEXT)
