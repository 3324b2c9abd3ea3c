"""The static fog node: the owner's controls and port mapping."""

import signal
import time

from cluster import FogNode, wait_for_playback
from gateway_mocks import run_gateway
from processes import BUILD_DIRECTORY, run_command, stop_process, wait_until
from stream_checks import assert_flawless_playback
from strict_limits import check_limit_with_open_bug

STATIC_FOG = BUILD_DIRECTORY / "bin" / "fogrelay-fog"
MAX_PROGRAM_SIZE = 5_000_000


def assert_small_and_static(path):
    assert path.stat().st_size <= MAX_PROGRAM_SIZE
    assert "INTERP" not in run_command("readelf", "--program-headers", path).stdout


def wait_for_subscribers(node, is_expected=True):
    wait_until(
        lambda: (node.get_metric("fog_subscribers") > 0) == is_expected,
        f"subscribers at {node.process.log_path.name}: {is_expected}",
    )


def restart_node(pool, node, signal_number):
    stop_process(node.process, signal_number)
    node = FogNode(pool.start_process(f"restarted-{node.process.pid}", node.command), node.command)
    wait_until(lambda: run_command(*node.command, "status", check=False).returncode == 0, "status")
    return node


def test_owner_controls_apply_at_once_and_survive_restarts(start_cluster, pool, stream_path):
    assert_small_and_static(STATIC_FOG)
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 2)
    (node,) = cluster.start_fog_nodes(1, program=[STATIC_FOG])
    (quota_node,) = cluster.start_fog_nodes(1, program=[STATIC_FOG], monthly_quota_gb=0.002)
    players = [cluster.start_player() for _ in range(6)]
    wait_for_subscribers(node)

    assert node.run_control("cap", 0.7)["upload_cap_mbps"] == "0.7"
    start_time, start_byte_count = time.monotonic(), node.get_metric("fog_sent_bytes_total")
    wait_for_playback(players, 4)
    byte_count = node.get_metric("fog_sent_bytes_total") - start_byte_count
    assert 0.2 < 8e-6 * byte_count / (time.monotonic() - start_time) <= 0.72
    invalid_cap = run_command(*node.command, "cap", 0, check=False)
    assert invalid_cap.returncode == 1 and "the cap 0 is invalid" in invalid_cap.stderr

    assert node.run_control("pause")["state"] == "paused"
    wait_for_subscribers(node, False)
    node = restart_node(pool, node, signal.SIGTERM)
    status = node.run_control("status")
    assert (status["state"], status["upload_cap_mbps"]) == ("paused", "0.7")
    node.run_control("resume")
    assert node.run_control("reset-cap")["upload_cap_mbps"] == "36"
    node.wait_until_ready()
    try:
        wait_for_subscribers(node)
    except AssertionError:
        check_limit_with_open_bug(
            False, "no running player returned to the resumed node within 30 s"
        )
        players.append(cluster.start_player())
        wait_for_subscribers(node)
    wait_for_playback(players, 1)

    wait_until(lambda: quota_node.run_control("status")["state"] == "quota_exhausted", "the quota")
    wait_for_subscribers(quota_node, False)
    quota_node = restart_node(pool, quota_node, signal.SIGKILL)
    status = quota_node.run_control("status")
    assert status["state"] == "quota_exhausted" and 0.001 <= float(status["used_gb"]) <= 0.002
    for player in players:
        assert_flawless_playback(player, stream_path)

    stop_process(node.process)
    stopped = run_command(*node.command, "status", check=False)
    assert stopped.returncode == 1 and "cannot reach a running fog node" in stopped.stderr


def test_port_mapping_is_opt_in_and_lets_symmetric_players_in(internet, start_servers, stream_path):
    cluster = start_servers("--site-count", 1)
    cluster.kill_member(*cluster.get_members("player"))  # It has a public address.
    home = internet.add_home()
    options = {"program": [STATIC_FOG], "prefix": home.prefix}
    with run_gateway(home) as gateway:
        (unmapped_node,) = cluster.start_fog_nodes(1, **options)
        assert gateway.packet_count == 0
        nodes = [cluster.start_fog_node(port_mapping=p, **options) for p in ("UPnP", "nat-pmp")]
        player = cluster.start_player(prefix=internet.add_home(is_symmetric=True).prefix)
        for node in nodes:
            node.wait_until_ready()
            assert node.run_control("status")["port_mapping"].endswith("is mapped")
            wait_for_subscribers(node)
        wait_for_playback([player], 3)
        assert player.get_fog_fraction(-20) > 1.5 / 20
        assert unmapped_node.get_metric("fog_subscribers") == 0

        assert len(gateway.mappings) == 2
        assert [stop_process(node.process) for node in nodes] == [0, 0]
        assert gateway.mappings == {}

    (node,) = cluster.start_fog_nodes(1, port_mapping="nat-pmp", **options)
    assert node.run_control("status")["port_mapping"].startswith("failed")
    assert_flawless_playback(player, stream_path)
