"""Every role's metrics and health, against the reference and the alert rules."""

import re
import urllib.request

from cdn import start_packager
from cluster import Member
from operator_commands import find_free_address
from processes import REPOSITORY, wait_until


def test_reference_and_alerts_match_the_exported_metrics(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    homes = [Member(role, role, 0, [], "", find_free_address()) for role in ("fog", "player")]
    packager = Member("packager", "packager", 0, [], "", find_free_address())
    start_packager(cluster, arguments=["--admin-listen", packager.admin])
    cluster.start_fog_nodes(1, admin_listen=homes[0].admin)
    player = cluster.start_player(arguments=["--admin-listen", homes[1].admin])
    wait_until(lambda: len(player.read_events("play")) > 1, "playback")

    exported_names = set()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for member in [*homes, packager, *(member for member in cluster.members if member.admin)]:
        exported_names |= set(member.get_metrics())
        for path, expected_body in [("healthz", b"ok\n"), ("readyz", b"ready\n")]:
            assert opener.open(f"http://{member.admin}/{path}", timeout=5).read() == expected_body

    reference = (REPOSITORY / "docs" / "metrics.md").read_text()
    assert set(re.findall(r"^\| `(\w+)`", reference, re.MULTILINE)) == exported_names
    rules = (REPOSITORY / "packaging" / "prometheus" / "alerts.yml").read_text()
    assert set(re.findall(r"fogrelay_(\w+)", rules)) <= exported_names
    runbook = (REPOSITORY / "docs" / "runbook.md").read_text()
    assert set(re.findall(r"alert: (\w+)", rules)) == set(re.findall(r"`(Fogrelay\w+)`", runbook))
