"""What a login service can answer in place of a key set or a token."""

import http.server
import json
import shutil
import threading
import time
from pathlib import Path

from cluster import wait_for_log, wait_for_playback
from key_rotation import replace_file
from operator_commands import Operator
from processes import REPOSITORY, run_command, wait_until
from test_key_rotation import LoginKey
from viewer_tokens import sign_token

RETRY_AFTER_S = 7  # Without the header, a server asks again after 5 s.


def test_server_waits_for_the_retry_after_time(start_cluster) -> None:
    request_times: list[float] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            request_times.append(time.monotonic())
            self.send_response(429)
            self.send_header("Retry-After", str(RETRY_AFTER_S))
            self.end_headers()

    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 0)
    (edge,) = cluster.get_members("edge")
    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with Path(edge.argv[-1]).open("a") as config_file:
            config_file.write(f'jwks_url = "http://127.0.0.1:{server.server_port}/"\n')
        Operator(cluster).restart_server(edge)
        wait_until(lambda: len(request_times) > 1, "the second request")
        server.shutdown()
    assert request_times[1] - request_times[0] >= RETRY_AFTER_S


def test_page_takes_only_a_json_web_token_as_a_renewal(tmp_path) -> None:
    token = sign_token(b"key")
    answers = ["<html>a.b.c</html>", '{"error": "a.b.c"}', token + "a" * 4096, token + "\n"]
    directory = shutil.copytree(REPOSITORY / "web" / "package" / "src", tmp_path / "src")
    (directory / "package.json").write_text('{"type": "module"}')
    (directory / "main.js").write_text(f"""
        import {{ TokenRenewal }} from "./token_renewal.js";
        const renewals = {json.dumps(answers)}.map((answer) => new TokenRenewal(() => answer));
        console.log(JSON.stringify(await Promise.all(renewals.map((r) => r.renewToken(true)))));
    """)
    tokens = json.loads(run_command("node", directory / "main.js").stdout)
    assert tokens == [None, None, None, token]


def test_key_set_without_a_usable_key_withdraws_the_previous_keys(start_cluster, tmp_path) -> None:
    cluster = start_cluster("--mean-rate-kbps", 500, "--site-count", 1, "--fog-count", 0)
    (edge,) = cluster.get_members("edge")
    login_key, key_set_path = LoginKey(tmp_path, "EC"), tmp_path / "jwks.json"
    replace_file(key_set_path, json.dumps({"keys": [login_key.jwk]}))
    config_path = Path(edge.argv[-1])
    role_text = config_path.read_text().partition("[viewer_tokens]")[0]
    config_path.write_text(f'{role_text}[viewer_tokens]\njwks_file = "{key_set_path}"\n')
    wait_for_log(Operator(cluster).restart_server(edge), "] ready")
    wait_for_playback([cluster.start_player(token=login_key.issue_token())], 0.2)
    replace_file(key_set_path, '{"keys": []}')
    wait_until(lambda: edge.get_metrics()["login_keys_failing"], "the report of the empty set")
    wait_for_log(cluster.start_player(token=login_key.issue_token()).process, "wrong key")
