"""Rotation of the cluster's keys and of the login keys, and operators' credentials."""

import base64
import http.server
import json
import shutil
import ssl
import subprocess
import threading
from functools import partial
from pathlib import Path

import pytest
from cluster import wait_for_log, wait_for_playback
from host_stalls import count_excused_chunks
from key_rotation import add_operator, replace_file, rotate_all_keys, rotate_cluster_keys
from operator_commands import Operator
from processes import FOGRELAY, run_command, run_fogrelay, stop_process, wait_until
from stream_checks import assert_no_skips, assert_no_skips_or_gaps
from web_viewer import WebViewer


def restart_fog_node(cluster, node, name):
    stop_process(node.process)
    node.process = cluster.pool.start_process(name, node.command)
    node.wait_until_ready()


@pytest.mark.slow
def test_rotation_causes_no_skip_and_ends_the_old_secrets(start_cluster, stream_path, tmp_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 2, "--fog-count", 4)
    operator = Operator(cluster)
    named_operator = add_operator(operator, "named")
    old_keys = shutil.copytree(cluster.directory / "keys", tmp_path / "keys")
    online_node, offline_node = cluster.start_fog_nodes(2)
    stop_process(offline_node.process)
    old_fog_token = cluster.issue_token("fog", "--node-id", 77)
    old_viewer_token = cluster.issue_token("viewer", "--subject", "old")
    players = [cluster.start_player(), cluster.start_player(edge_only=True)]
    wait_for_playback(players, 1)

    first_keys = rotate_all_keys(cluster, operator).stdout
    assert "origin_public_key" in first_keys
    restart_fog_node(cluster, offline_node, "offline")
    players.append(cluster.start_player())  # Its cluster file has the first public keys.
    wait_for_playback(players, 2)
    wait_for_log(cluster.start_player(token=old_viewer_token).process, "wrong key")
    old_config_path = shutil.copy(operator.config_path, tmp_path)
    result = run_fogrelay("control", "--config", old_config_path, "resume-joins", check=False)
    assert "HTTP 403" in result.stderr
    named_operator.send_control("resume-joins")
    operator.send_control("resume-joins")

    # The last step waits 45 s for idle fog nodes.
    result = rotate_cluster_keys(cluster, operator, "--retire-fog-tokens", timeout_s=120)
    second_keys = result.stdout
    assert set(first_keys.splitlines()).isdisjoint(second_keys.splitlines())
    entries = map(json.loads, operator.run_command("audit").stdout.splitlines())
    assert [entry["server_count"] for entry in entries if entry["action"] == "rotate"] == [5] * 7
    restart_fog_node(cluster, online_node, "online")
    unused_node = cluster.start_fog_node(token=old_fog_token)
    wait_for_log(unused_node.process, "refuses the token")
    for player in players:
        assert_no_skips_or_gaps(player)

    # The log now has chunks of three generations.
    origin_config_path = cluster.directory / "origin-0.toml"
    run_fogrelay("fetch", "--config", origin_config_path, "--output", tmp_path / "log.ts")
    assert (tmp_path / "log.ts").read_bytes()[-188_000:] in stream_path.read_bytes()
    shutil.copy(old_keys / "cluster_secret", cluster.directory / "keys")
    edge = cluster.get_members("edge")[0]
    wait_until(lambda: edge.get_metrics()["key_files_invalid"], "the refusal of the old file")
    assert edge.get_metrics()["key_generation"] == 2


def test_browser_plays_through_a_rotation_of_three_origins(internet, start_servers):
    cluster = start_servers("--site-count", 1, "--origin-count", 3, fog_count=4)
    command = [*cluster.prefix, FOGRELAY, "rotate", "--key-dir", cluster.directory / "keys"]
    with WebViewer(internet.add_home(), "chromium") as viewer:
        viewer.open_player_page(cluster.description["web_player_url"])
        viewer.wait_for_chunks(20)
        run_command(*command, "--config", cluster.directory / "operator.toml", "--overlap-s", 4)
        _, statistics = viewer.wait_for_chunks(60)
        assert statistics["skippedCount"] <= count_excused_chunks()
        assert statistics["corruptCount"] == 0

        viewer.get("about:blank")
        viewer.open_player_page(cluster.description["web_player_url"])  # With the first keys.
        _, statistics = viewer.wait_for_chunks(20)
        assert statistics["skippedCount"] <= count_excused_chunks()
        assert statistics["corruptCount"] == 0


def test_interrupted_rotation_continues_and_servers_restart_with_it(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    operator = Operator(cluster)
    scheduler = cluster.get_members("scheduler")[0]
    cluster.kill_member(scheduler)
    assert "--skip-unreachable" in rotate_cluster_keys(cluster, operator, check=False).stderr
    arguments = [cluster, operator, "--skip-unreachable", "--sync-command"]
    assert "--sync-command failed" in rotate_cluster_keys(*arguments, "false", check=False).stderr
    # The interrupted rotation's keys were on disk before this command, so they may have leaked.
    progress = rotate_cluster_keys(*arguments, "true").stderr
    assert "generation 1: retired" in progress and "generation 2: retired" in progress
    cluster.restart_member(scheduler)
    for server in cluster.get_members("origin") + cluster.get_members("edge"):
        operator.restart_server(server)
    wait_for_playback([cluster.start_player()], 1)


def test_rotation_skips_a_machine_that_the_sync_command_cannot_reach(start_cluster):
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 0)
    arguments = [cluster, Operator(cluster), "--sync-command", "exit 75"]
    assert "--skip-unreachable" in rotate_cluster_keys(*arguments, check=False).stderr
    assert "generation 2: retired" in rotate_cluster_keys(*arguments, "--skip-unreachable").stderr


def test_rotation_fails_if_no_origin_or_no_server_answers(start_cluster):
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 0)
    for roles, cause in [(["origin"], "no origin has"), (["edge", "scheduler"], "no server")]:
        for role in roles:
            cluster.kill_member(cluster.get_members(role)[0])
        result = rotate_cluster_keys(cluster, Operator(cluster), "--skip-unreachable", check=False)
        assert result.returncode == 1 and cause in result.stderr


def test_rotation_fails_if_the_servers_have_another_operators_keys(start_cluster, tmp_path):
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 0)
    operator = Operator(cluster)
    other_keys = shutil.copytree(cluster.directory / "keys", tmp_path / "other-keys")
    # The other operator's first step reaches the servers while this one's is being copied.
    rotate = f"{FOGRELAY} rotate --config {operator.config_path} --key-dir {cluster.directory}/keys"
    options = ["--key-dir", other_keys, "--overlap-s", 3, "--timeout-s", 30, "--sync-command"]
    sync_command = f"{rotate} --sync-command false; true"
    result = operator.run_command("rotate", *options, sync_command, check=False)
    assert result.returncode == 1 and "has other keys" in result.stderr


def test_operator_keeps_the_credential_if_the_new_one_cannot_be_written(tmp_path):
    arguments = ["token", "operator", "--key-dir", tmp_path, "--name", "first", "--output"]
    run_fogrelay("keygen", "--key-dir", tmp_path)
    run_fogrelay(*arguments, tmp_path / "credential")
    operators_text = (tmp_path / "operators").read_text()
    assert run_fogrelay(*arguments, tmp_path / "absent" / "credential", check=False).returncode == 1
    assert (tmp_path / "operators").read_text() == operators_text


def test_one_operator_is_revoked_and_the_audit_log_has_every_request(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 2, "--fog-count", 0)
    first, second = (add_operator(Operator(cluster), name) for name in ("first", "second"))
    second.send_control("revoke-nodes", "1701,1702")
    assert "5 of 5 servers" in first.send_control("revoke-operator", "second").stdout
    first.wait_until_ready(edge := cluster.get_members("edge")[0])
    wait_for_log(first.restart_server(edge), "] ready")
    result = second.send_control("freeze-joins", check=False)
    assert result.returncode == 1 and result.stderr.count("second is revoked") == 2
    expected_notes = ["revoked fog nodes: 1701, 1702", "revoked operators: second"]
    assert sorted(first.get_summary()["controls"]) == expected_notes

    (origin,) = cluster.get_members("origin")
    wait_until(lambda: origin.get_metrics()["origin_input_bytes_per_second"], "a measured rate")
    result = first.send_control("set-rate", "--mean-kbps", 40_000, check=False)
    assert result.returncode == 1 and "times the measured rate" in result.stderr
    first.send_control("set-rate", "--mean-kbps", 40_000, "--force")

    entries = [json.loads(line) for line in first.run_command("audit").stdout.splitlines()]
    keys = ("operator", "action", "result", "server_count")
    assert [[entry[key] for key in keys] for entry in entries] == [
        ["second", "revoke-nodes", "ok", 4],
        ["first", "revoke-operator", "ok", 5],
        ["second", "freeze-joins", "the operator second is revoked", 2],
        ["first", "set-rate", "ok", 1],
    ]
    assert entries[0]["arguments"] == {"ids": [1701, 1702]}


class LoginKey:
    """A key of the login service, from the openssl program."""

    def __init__(self, directory, key_type):
        self.path = directory / f"{key_type}.pem"
        option = "rsa_keygen_bits:2048" if key_type == "RSA" else "ec_paramgen_curve:P-256"
        run_command(
            "openssl", "genpkey", "-algorithm", key_type, "-pkeyopt", option, "-out", self.path
        )
        command = ["openssl", "pkey", "-in", self.path, "-pubout", "-outform", "DER"]
        der = subprocess.check_output(command)
        if key_type == "RSA":
            numbers = {"n": der[-261:-5], "e": der[-3:]}
        else:
            numbers = {"x": der[-64:-32], "y": der[-32:]}
        self.jwk = {"kty": key_type, "kid": key_type, "crv": "P-256"}
        for name, value in numbers.items():
            self.jwk[name] = base64.urlsafe_b64encode(value).decode().rstrip("=")

    def issue_token(self, claim="plan=sport"):
        arguments = ["--private-key-file", self.path, "--kid", self.jwk["kid"], "--claim", claim]
        return run_fogrelay("token", "viewer", "--subject", "viewer", *arguments).stdout.strip()


@pytest.fixture
def login_server(tmp_path):
    """Serves tmp_path/public over HTTPS, with the certificate tmp_path/login.crt."""
    paths = (tmp_path / "login.crt", tmp_path / "login.key")
    options = "-x509 -newkey rsa:2048 -nodes -subj /CN=login -addext subjectAltName=IP:127.0.0.1"
    run_command("openssl", "req", *options.split(), "-out", paths[0], "-keyout", paths[1])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*paths)
    (tmp_path / "public").mkdir()
    handler = partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path / "public")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_servers_follow_a_key_set_url(start_cluster, stream_path, tmp_path, login_server):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    operator = Operator(cluster)
    old_key, new_key = LoginKey(tmp_path, "RSA"), LoginKey(tmp_path, "EC")
    key_set_path = tmp_path / "public" / "jwks.json"
    replace_file(key_set_path, json.dumps({"keys": [old_key.jwk]}))
    edge = cluster.get_members("edge")[0]
    with Path(edge.argv[-1]).open("a") as config_file:
        config_file.write(f"""
            jwks_url = "https://127.0.0.1:{login_server.server_port}/jwks.json"
            jwks_ca_file = "{tmp_path}/login.crt"
            required_claim = "plan"
            required_value = "sport"
        """)
    wait_for_log(operator.restart_server(edge), "] ready")
    first_player = cluster.start_player(token=old_key.issue_token())
    other_player = cluster.start_player(token=old_key.issue_token("plan=news"))
    wait_for_log(other_player.process, "not entitled")
    wait_for_playback([first_player], 1)

    replace_file(key_set_path, json.dumps({"keys": [new_key.jwk]}))
    (tmp_path / "token").write_text(new_key.issue_token())
    wait_for_playback([first_player, cluster.start_player(token_file=tmp_path / "token")], 1)
    wait_for_log(cluster.start_player(token=old_key.issue_token()).process, "wrong key")
    assert_no_skips(first_player)

    key_set_path.unlink()
    wait_for_log(operator.restart_server(edge), "HTTP status 404")
    wait_for_playback([cluster.start_player(token=new_key.issue_token())], 1)
    assert edge.get_metrics()["login_keys_failing"] == 1


@pytest.mark.slow
def test_rotation_retires_the_fog_tokens_of_a_replaced_enrolment_secret(start_cluster) -> None:
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 0)
    operator, key_directory = Operator(cluster), cluster.directory / "keys"
    old_token = cluster.issue_token("fog", "--node-id", 777)
    (key_directory / "enrolment_secret").unlink()
    run_fogrelay("keygen", "--key-dir", key_directory)
    result = rotate_cluster_keys(cluster, operator, timeout_s=120)
    assert "retired the earlier fog tokens" in result.stderr
    wait_for_log(cluster.start_fog_node(token=old_token).process, "refuses the token")
    assert "fog tokens" not in rotate_cluster_keys(cluster, operator).stderr


@pytest.mark.parametrize("has_new_site_disks", [False, True])
def test_replaced_cluster_secret_keeps_the_revocations(
    start_cluster, has_new_site_disks: bool
) -> None:
    options = ["--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 0]
    cluster = start_cluster(*options)
    Operator(cluster).send_control("revoke-nodes", 777)
    Operator(cluster).send_control("revoke-accounts", "unpaid")
    expected_controls = Operator(cluster).get_summary()["controls"]
    origin_path = cluster.directory / "data" / "origin-0" / "controls.json"
    wait_until(lambda: "revoked_viewers/" in origin_path.read_text(), "the origin's copy")
    stop_process(cluster.process)
    for name in ("edge-0", "scheduler-0") if has_new_site_disks else ():
        shutil.rmtree(cluster.directory / "data" / name)
    for name in ("cluster_secret", "signing_seed"):
        (cluster.directory / "keys" / name).unlink()
    shutil.rmtree(cluster.directory / "data" / "origin-0" / "log")  # It has the old signatures.
    cluster = start_cluster(*options, directory=cluster.directory)
    assert Operator(cluster).get_summary()["controls"] == expected_controls
    node = cluster.start_fog_node(token=cluster.issue_token("fog", "--node-id", 777))
    wait_for_log(node.process, "revoked")
    player = cluster.start_player(token=cluster.issue_token("viewer", "--subject", "unpaid"))
    wait_for_log(player.process, "revoked")
