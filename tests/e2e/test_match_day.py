"""A whole match day on real processes, from the enrolment of the boxes to the accounts."""

import pytest
from cluster import wait_for_log, wait_for_playback
from fleet import Fleet, count_stripe_packets, export_bytes, read_stripe_bytes, wait_for_states
from key_rotation import add_operator, rotate_all_keys
from operator_commands import Operator
from processes import wait_until
from stream_checks import assert_no_skips_or_gaps

BOX_PORTS = {node_id: 6000 + node_id for node_id in range(1, 17)}
VIEWER_COUNT = 16  # With 64 Mbps, they need more than the edges' egress.
ENCODER_HOSTS = ["127.0.0.2", "127.0.0.3"]
INPUT_URL = "udp://127.0.0.1:5000"


def start_encoders(pool, operator, stream_path):
    for count, host in enumerate(ENCODER_HOSTS, 1):
        output = ["-c", "copy", "-f", "mpegts", f"{INPUT_URL}?pkt_size=1316&localaddr={host}"]
        command = [*"ffmpeg -v error -re -stream_loop -1 -i".split(), stream_path, *output]
        pool.start_process(f"encoder-{count}", command)
        wait_until(lambda count=count: len(get_encoders(operator)) == count, host, interval_s=0.2)


def get_encoders(operator):
    """Returns {host: is the primary} for the encoders that send video."""
    encoders = operator.get_status()["matches"]["main"]["encoders"]
    return {
        entry["address"].split(":")[0]: entry["primary"] for entry in encoders if entry["sending"]
    }


def switch_encoders(operator):
    assert get_encoders(operator) == dict(zip(ENCODER_HOSTS, [True, False], strict=True))
    operator.send_control("switch-encoder")
    wait_until(lambda: get_encoders(operator).get(ENCODER_HOSTS[1]), "the switch", interval_s=0.2)
    status = operator.run_command("status").stdout
    assert f"primary {ENCODER_HOSTS[1]}:" in status and f"backup {ENCODER_HOSTS[0]}:" in status


def revoke_busiest_box(operator, boxes):
    node_id = max(boxes, key=lambda node_id: boxes[node_id].get_metric("fog_subscribers"))
    operator.send_control("revoke-nodes", node_id)
    box = boxes.pop(node_id)
    wait_for_states([box], "revoked")
    wait_until(lambda: box.get_metric("fog_subscribers") == 0, "the handover", interval_s=0.2)


def revoke_operator(operator):
    colleague = add_operator(operator, "bob")
    colleague.send_control("resume-joins")
    operator.send_control("revoke-operator", "bob")
    assert "bob is revoked" in colleague.send_control("end-match", check=False).stderr


def revoke_account(operator, viewer):
    operator.send_control("revoke-accounts", viewer.events_path.stem)
    wait_for_log(viewer.process, "revoked account")
    assert viewer.process.wait(timeout=30) == 1


def assert_accounts_match_packets(operator, counters):
    counted = read_stripe_bytes(counters)
    totals = {"edge": counted.pop("edges"), "fog": sum(counted.values())}
    credited = {f"box{node_id}": count for node_id, count in export_bytes(operator, "box").items()}
    exported_totals = export_bytes(operator, "source")
    print(
        {
            name: count / (counted | totals)[name]
            for name, count in (credited | exported_totals).items()
        }
    )
    assert totals["fog"] > 2 * totals["edge"] > 0
    assert credited == pytest.approx(dict(counted), rel=0.01)
    assert exported_totals == pytest.approx(totals, rel=0.01)
    assert sum(export_bytes(operator, "edge").values()) == exported_totals["edge"]
    assert export_bytes(operator, "isp") == {"(unknown)": exported_totals["fog"]}


@pytest.mark.slow
def test_match_day(namespace, start_cluster, pool, stream_path):
    counters = count_stripe_packets(namespace, BOX_PORTS)
    supply = ["--site-count", 2, "--edge-mbps", 30, "--fog-count", 0]
    cluster = start_cluster("--input", INPUT_URL + "?sources=" + ",".join(ENCODER_HOSTS), *supply)
    cluster.kill_member(*cluster.get_members("player"))
    operator = Operator(cluster)
    operator.send_control("end-match")  # The previous one.

    fleet = Fleet(cluster, "127.0.0.1:8070")
    fleet.start_service()
    boxes = {
        node_id: fleet.start_box(
            node_id, bind=f"127.0.0.1:{port}", upload_mbps=7, site_id=node_id % 2, domain_id=node_id
        )
        for node_id, port in BOX_PORTS.items()
    }
    wait_for_states(boxes.values(), "idle")

    operator.send_control("wake-fleet")
    start_encoders(pool, operator, stream_path)
    wait_for_states(boxes.values(), "ready", timeout_s=60)
    operator.send_control("start-match")
    viewers = [
        cluster.start_player(bind=f"127.0.0.1:{4000 + index}", site_id=index % 2)
        for index in range(VIEWER_COUNT)
    ]
    # A revoked account's last report earns boxes no credit. Among so few viewers and seconds, that
    # alone would be up to 3% of a box's bytes.
    revoked_viewer = cluster.start_player(bind="127.0.0.1:4999", edge_only=True)
    wait_for_playback([*viewers, revoked_viewer], 3)

    rotate_all_keys(cluster, operator)
    viewers.append(cluster.start_player(bind=f"127.0.0.1:{4000 + VIEWER_COUNT}"))
    revoke_operator(operator)
    revoke_busiest_box(operator, boxes)
    revoke_account(operator, revoked_viewer)
    switch_encoders(operator)
    wait_for_playback(viewers, 3)

    operator.send_control("end-match")
    for viewer in viewers:
        wait_for_log(viewer.process, "The match has ended.")
    for viewer in viewers:
        viewer.stop()
        assert_no_skips_or_gaps(viewer)
        assert "resumes automatically" not in viewer.read_log()
    assert_accounts_match_packets(operator, counters)
    assert operator.get_status()["fleet"]["state"] == "idle"
