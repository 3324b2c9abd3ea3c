"""`fogrelay play --gateway` plays a stream once, and serves it to devices with a valid token."""

import base64
import contextlib
import http.client
import json
import re
import time
import urllib.parse
import urllib.request
from pathlib import Path

import pytest
from cluster import Player, wait_for_log
from cmaf_sources import Source
from local_player import FRAME_HASH_OPTIONS, HTTP_OPENER, assert_source_frames, finish_decoding
from operator_commands import Operator, find_free_port
from processes import FOGRELAY, run_command, run_fogrelay, wait_until
from stream_checks import assert_no_skips
from strict_limits import check_strict_limit
from test_cmaf import SMALL_CLUSTER, start_ffmpeg_dash
from test_configuration import write_config
from test_home_networks import wait_for_fog_delivery
from viewer_tokens import read_token_key, sign_token

CLOCK_TOLERANCE_S = 30
PUBLIC_KEY_TABLE = '[viewer_tokens]\nalgorithm = "RS256"\nkey_file = "login.pub"\n'
STREAM_PATHS = ["/stream.ts", "/stream.m3u8", "/hls/index.m3u8", "/hls/media.m3u8"]


def encode_base64url(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class LoginService:
    def __init__(self, directory, name="login"):
        self.private_path, self.public_path = directory / f"{name}.pem", directory / f"{name}.pub"
        run_command("openssl", "genrsa", "-out", self.private_path, 2048)
        run_command("openssl", "rsa", "-in", self.private_path, "-pubout", "-out", self.public_path)

    def issue_token(self, valid_s=600, **claims):
        """The gateway accepts the token for `valid_s`, which includes its clock tolerance."""
        claims = {"sub": "viewer", "exp": time.time() + valid_s - CLOCK_TOLERANCE_S} | claims
        parts = ({"alg": "RS256"}, claims)
        message = ".".join(encode_base64url(json.dumps(part).encode()) for part in parts)
        path = self.private_path.with_suffix(".signature")
        run_command("openssl", "sha256", "-sign", self.private_path, "-out", path, input=message)
        return f"{message}.{encode_base64url(path.read_bytes())}"

    def get_json_web_key(self):
        output = run_command(
            "openssl", "rsa", "-in", self.private_path, "-modulus", "-noout"
        ).stdout
        modulus = bytes.fromhex(output.strip().removeprefix("Modulus="))
        return {"kty": "RSA", "e": "AQAB", "n": encode_base64url(modulus)}


class HomeGateway:
    """Each device connects from its own loopback address, 127.0.0.`device_id`."""

    def __init__(self, cluster, text=PUBLIC_KEY_TABLE, **keys):
        self.login = LoginService(cluster.directory)
        self.port = find_free_port()
        self.url = f"http://127.0.0.1:{self.port}"
        path = cluster.directory / "gateway.toml"
        path.write_text(text)
        token = cluster.issue_token("viewer", "--subject", "box")
        config_path = cluster.write_config("box", {"token": token, "stream": "main", **keys})
        command = [FOGRELAY, "play", "--config", config_path, "--gateway", path]
        command += ["--listen", f"127.0.0.1:{self.port}"]
        events_path = cluster.directory / "box.jsonl"
        process = cluster.pool.start_process("box", [*command, "--events", events_path])
        self.player = Player(process, None, events_path)
        wait_for_log(process, "devices watch at")
        wait_until(self.player.get_played_size, "the first chunk")

    def open_target(self, target, device_id=1, method="GET"):
        connection = http.client.HTTPConnection(
            "127.0.0.1", self.port, timeout=30, source_address=(f"127.0.0.{device_id}", 0)
        )
        connection.request(method, target, headers={"Connection": "close", "User-Agent": "device"})
        return connection.getresponse()

    def get_status(self, target, device_id=1, **options):
        with self.open_target(target, device_id, **options) as response:
            return response.status

    def admit_device(self, token, device_id=1):
        """Returns the device's secret path."""
        with self.open_target(f"/?access_token={token}", device_id) as response:
            assert response.status == 302, response.read()
            return response.headers["Location"].removesuffix("/")

    def assert_log_has_no_secret(self, *secrets):
        log = self.player.read_log() + self.player.events_path.read_text()
        assert not any(secret[-40:] in log for secret in secrets), log


def start_decoder(cluster, url, frame_count, *input_options):
    command = ["ffmpeg", "-v", "error", *input_options, "-i", url, "-frames:v", frame_count]
    name = f"ffmpeg-{next(cluster.node_ids)}"
    return cluster.pool.start_process(name, [*command, *FRAME_HASH_OPTIONS])


def read_until_closed(response, timeout_s):
    """Returns the time at which the gateway closed the response."""
    deadline = time.time() + timeout_s
    with response, contextlib.suppress(ConnectionResetError):
        while response.read1(65536):
            assert time.time() < deadline, "the response is still open"
    return time.time()


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster(*SMALL_CLUSTER, "--mean-rate-kbps", 500)


@pytest.fixture
def source(pool):
    with Source(pool) as server:
        yield server
        server.shutdown()


@pytest.mark.sanitize
def test_three_devices_play_one_stream_from_fog_nodes(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 22)
    gateway = HomeGateway(cluster)
    wait_for_fog_delivery([gateway.player])
    start_time = time.time()
    first_index = len(gateway.player.read_events("play"))
    tokens = [gateway.login.issue_token(sub=f"viewer-{index}") for index in range(3)]
    header = ["-headers", f"Authorization: Bearer {tokens[2]}\r\n"]
    decoders = [
        start_decoder(cluster, f"{gateway.url}/stream.ts?access_token={tokens[0]}", 150),
        start_decoder(cluster, f"{gateway.url}/stream.m3u8?access_token={tokens[1]}", 150),
        start_decoder(cluster, f"{gateway.url}/hls/index.m3u8", 150, *header),
    ]
    for decoder in decoders:
        assert_source_frames(finish_decoding(decoder, 150), stream_path)
    assert_no_skips(gateway.player)
    fraction = gateway.player.get_fog_fraction(first_index)
    check_strict_limit(
        fraction >= 0.95, f"fog nodes delivered {fraction:.2f} of the bytes", start_time
    )
    assert gateway.player.read_log().count("admitted the device") == 3
    gateway.assert_log_has_no_secret(*tokens)


@pytest.mark.sanitize
def test_no_path_is_served_without_a_valid_token(small_cluster):
    gateway = HomeGateway(small_cluster)
    login = gateway.login
    invalid_tokens = [
        "",
        "a.b.c",
        login.issue_token(valid_s=-1),
        login.issue_token(nbf=time.time() + 300),
        login.issue_token(streams=["other"]),
        login.issue_token(streams=[]),
        login.issue_token(aud="other"),
        LoginService(small_cluster.directory, "other").issue_token(),
        sign_token(read_token_key(small_cluster)),
        sign_token(login.public_path.read_bytes()),
        sign_token(b"", "none"),
    ]
    token = login.issue_token(streams=["other", "main"])
    base_path = gateway.admit_device(token)
    for path in [*STREAM_PATHS, "/", "/status.json", f"/{'0' * 64}/stream.ts", base_path]:
        for method in ("GET", "HEAD", "POST"):
            assert gateway.get_status(path, method=method) == 401, path
        for invalid_token in invalid_tokens:
            assert gateway.get_status(f"{path}?access_token={invalid_token}") == 401, invalid_token
    for path in STREAM_PATHS:
        assert gateway.get_status(base_path + path) == 200
        assert gateway.get_status(base_path + path, device_id=2) == 401
        assert gateway.open_target(base_path + path, method="OPTIONS").read() == b""
    assert {gateway.get_status(base_path + path) for path in ("/", "/status.json")} == {404}
    response = gateway.open_target(
        f"/stream.m3u8?b=%31&access_token={token}&a&access%5Ftoken={token}"
    )
    assert response.headers["Location"] == f"{base_path}/stream.m3u8?b=%31&a"
    assert response.headers["Access-Control-Allow-Origin"] == "*"
    gateway.assert_log_has_no_secret(token, base_path, *invalid_tokens[2:])


@pytest.mark.sanitize
def test_access_ends_with_the_token_or_its_key_unless_it_is_renewed(small_cluster):
    gateway = HomeGateway(small_cluster)
    expiry_time = time.time() + 6
    token = gateway.login.issue_token(exp=expiry_time - CLOCK_TOLERANCE_S)
    base_paths = [gateway.admit_device(token, device_id) for device_id in (1, 2)]
    expiring, renewed = (
        gateway.open_target(f"{path}/stream.ts", index + 1) for index, path in enumerate(base_paths)
    )
    assert (expiring.status, renewed.status) == (200, 200)
    assert gateway.admit_device(gateway.login.issue_token(), 2) == base_paths[1]
    assert gateway.admit_device(token, 2) == base_paths[1]
    close_time = read_until_closed(expiring, 20)
    assert close_time >= expiry_time
    check_strict_limit(
        close_time < expiry_time + 1, f"{close_time - expiry_time:.1f} s too long", expiry_time
    )
    assert gateway.get_status(f"{base_paths[0]}/stream.m3u8") == 401
    while time.time() < expiry_time + 3:
        assert renewed.read1(65536)
    assert gateway.get_status(f"{base_paths[1]}/stream.m3u8", 2) == 200

    next_login = LoginService(small_cluster.directory, "next")
    next_login.public_path.replace(gateway.login.public_path)
    read_until_closed(renewed, 20)
    assert gateway.get_status(f"{base_paths[1]}/stream.m3u8", 2) == 401
    gateway.admit_device(next_login.issue_token())


def test_devices_and_their_responses_are_bounded(small_cluster):
    gateway = HomeGateway(small_cluster, "max_devices = 2\n" + PUBLIC_KEY_TABLE)
    token = gateway.login.issue_token()
    active_path, idle_path = (gateway.admit_device(token, device_id) for device_id in (1, 2))
    responses = [gateway.open_target(f"{active_path}/stream.ts") for _ in range(13)]
    assert [response.status for response in responses] == [200] * 12 + [429]
    for response in responses[1:]:
        response.close()
    target = f"/stream.ts?access_token={token}"
    assert b"max_devices = 2" in gateway.open_target(target, 3).read()
    wait_until(lambda: gateway.get_status(target, 3) == 302, "the idle device's slot", 40, 0.5)
    assert gateway.get_status(target, 4) == 503
    assert gateway.get_status(f"{idle_path}/stream.m3u8", 2) == 401
    assert gateway.get_status(f"{active_path}/stream.m3u8") == 200


def test_keys_come_from_the_login_service_and_are_stored(small_cluster, source):
    login = LoginService(small_cluster.directory, "remote")
    key_set = json.dumps({"keys": [login.get_json_web_key()]}).encode()
    upload = urllib.request.Request(f"{source.url}/keys.json", key_set, method="PUT")
    HTTP_OPENER.open(upload, timeout=30).close()
    text = f'state_directory = "box"\nviewer_tokens.jwks_url = "{source.url}/keys.json"\n'
    gateway = HomeGateway(small_cluster, text)
    target = f"/stream.ts?access_token={login.issue_token()}"
    wait_until(lambda: gateway.get_status(target) == 302, "the login service's keys")
    assert gateway.get_status(f"/stream.ts?access_token={gateway.login.issue_token()}") == 401
    assert any((small_cluster.directory / "box").glob("jwks-*.json"))


@pytest.mark.sanitize
@pytest.mark.parametrize("is_absolute", [True, False], ids=["absolute_urls", "absolute_paths"])
def test_cmaf_manifests_stay_below_the_secret_path(source, start_cluster, is_absolute):
    options = "-f hls -method PUT -hls_time 1.92 -hls_list_size 2 -hls_segment_type fmp4"
    options += f" -hls_base_url {source.url * is_absolute}/ {source.url}/stream.m3u8"
    source.start_ffmpeg(options.split())
    cluster = start_cluster("--input", f"{source.url}/stream.m3u8", *SMALL_CLUSTER)
    gateway = HomeGateway(cluster, cdn_url=source.url)
    token = gateway.login.issue_token()
    base_path = gateway.admit_device(token)
    source.wait_for_object(f"/stream{source.get_latest_number('/stream{}.m4s') + 3}.m4s")
    for query in ("", "?from=cdn"):
        playlist = gateway.open_target(f"{base_path}/stream.m3u8{query}").read().decode()
        uris = re.findall(r"^[^#\n].*", playlist, re.MULTILINE)
        assert uris, playlist
        for uri in uris:
            url = urllib.parse.urljoin(gateway.url, uri)
            assert url.startswith(f"{gateway.url}{base_path}/stream"), playlist
    assert "/stream.m3u8?from=cdn" in source.viewer_paths
    path = url.removeprefix(gateway.url + base_path)
    assert gateway.open_target(base_path + path).read() == source.wait_for_object(path)
    assert {gateway.get_status(target) for target in (path, "/stream.m3u8", "/absent")} == {401}
    assert "/absent" not in source.viewer_paths
    decoder = start_decoder(cluster, f"{gateway.url}/stream.m3u8?access_token={token}", 100)
    assert len(set(finish_decoding(decoder, 100))) > 95
    assert not any(token in target or base_path in target for target in source.viewer_paths)


@pytest.mark.sanitize
def test_low_latency_dash_segments_are_streamed(source, start_cluster):
    gateway = HomeGateway(start_cluster("--input", start_ffmpeg_dash(source), *SMALL_CLUSTER))
    base_path = gateway.admit_device(gateway.login.issue_token())
    first_number = source.get_latest_number("/hls/0/{}.m4s") + 2
    for number in (first_number, first_number + 1):
        path = f"/hls/0/{number}.m4s"
        source.wait_for_object(f"/hls/0/{number - 1}.m4s")
        assert gateway.open_target(base_path + path).read() == source.wait_for_object(path)
    assert gateway.open_target(f"{base_path}/hls/live.mpd").read() in source.manifests


def test_gateway_refuses_signing_keys_and_incomplete_options(tmp_path):
    write_config(tmp_path, "player", 'cluster_file = "cluster.toml"\ntoken = "a.b.c"\n')
    login = LoginService(tmp_path)
    (tmp_path / "both.pem").write_text(
        login.public_path.read_text() + login.private_path.read_text()
    )
    public_key = login.get_json_web_key()
    secret_key = {"kty": "oct", "k": encode_base64url(bytes(32))}
    (tmp_path / "secret.json").write_text(json.dumps({"keys": [public_key, secret_key]}))
    (tmp_path / "private.json").write_text(json.dumps({"keys": [public_key | {"d": "AQAB"}]}))
    listen, stream = ["--listen", "127.0.0.1:0"], ["--stream", "main"]
    signing_tables = [
        'key_file = "keys/viewer_token_secret"',
        'algorithm = "RS256"\nkey_file = "both.pem"',
        'jwks_file = "secret.json"',
        'jwks_file = "private.json"',
    ]
    cases = [
        *(
            (f"[viewer_tokens]\n{keys}", listen + stream, "issues tokens")
            for keys in signing_tables
        ),
        ("max_devices = 2", listen + stream, "viewer_tokens"),
        ("max_devices = 0\n" + PUBLIC_KEY_TABLE, listen + stream, "max_devices"),
        ("max_device = 2\n" + PUBLIC_KEY_TABLE, listen + stream, "max_device"),
        (PUBLIC_KEY_TABLE, listen, "--stream"),
        (PUBLIC_KEY_TABLE, stream, "--listen"),
    ]
    command = ["play", "--config", tmp_path / "player.toml", "--gateway", tmp_path / "gateway.toml"]
    for text, arguments, expected_error in cases:
        (tmp_path / "gateway.toml").write_text(text)
        result = run_fogrelay(*command, *arguments, check=False, timeout_s=10)
        assert result.returncode != 0
        assert expected_error in result.stderr


def test_revocation_removes_only_the_devices_of_its_account(small_cluster) -> None:
    gateway, operator = HomeGateway(small_cluster), Operator(small_cluster)
    key_set_path = small_cluster.directory / "jwks.json"
    key_set_path.write_text(json.dumps({"keys": [gateway.login.get_json_web_key()]}))
    for scheduler in small_cluster.get_members("scheduler"):
        with Path(scheduler.argv[-1]).open("a") as config_file:
            config_file.write(f'jwks_file = "{key_set_path}"\n')
        wait_for_log(operator.restart_server(scheduler), "] ready")
    token = gateway.login.issue_token(sub="unpaid")
    response = gateway.open_target(f"{gateway.admit_device(token)}/stream.ts")
    other_path = gateway.admit_device(gateway.login.issue_token(sub="paid"), device_id=2)
    operator.send_control("revoke-accounts", "unpaid")
    read_until_closed(response, timeout_s=30)
    with gateway.open_target(f"/?access_token={token}", device_id=3) as refusal:
        assert refusal.status == 401 and b"revoked account" in refusal.read()
    assert gateway.get_status(f"{other_path}/stream.ts", device_id=2) == 200
    operator.send_control("restore-accounts", "unpaid")
    wait_until(lambda: gateway.get_status(f"/?access_token={token}") == 302, "the restoration")


def test_gateway_skips_a_scheduler_without_the_login_key(start_cluster) -> None:
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 2, "--fog-count", 0)
    gateway, operator = HomeGateway(cluster), Operator(cluster)
    key_set_path = cluster.directory / "jwks.json"
    key_set_path.write_text(json.dumps({"keys": [gateway.login.get_json_web_key()]}))
    target = f"/?access_token={gateway.login.issue_token(sub='unpaid')}"
    config_texts = [Path(entry.argv[-1]).read_text() for entry in cluster.get_members("scheduler")]

    def move_login_key(site_index: int) -> None:
        for index, scheduler in enumerate(cluster.get_members("scheduler")):
            key_line = f'jwks_file = "{key_set_path}"\n' if index == site_index else ""
            Path(scheduler.argv[-1]).write_text(config_texts[index] + key_line)
            wait_for_log(operator.restart_server(scheduler), "] ready")

    move_login_key(0)
    operator.send_control("revoke-accounts", "unpaid")
    wait_until(lambda: gateway.get_status(target) == 401, "the revocation")
    move_login_key(1)
    operator.send_control("restore-accounts", "unpaid")
    wait_until(lambda: gateway.get_status(target) == 302, "the restoration")
