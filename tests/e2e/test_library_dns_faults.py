"""No lost, slow or wrong DNS answer delays either of libfogrelay's players."""

import json
import time

import pytest
from library_example import build_with_cmake, install_library
from local_player import write_player_files
from namespaces import ROUTER_IPV4, SERVER_IPV4
from processes import wait_until
from strict_limits import check_strict_limit
from test_irregular_networks import DnsServer

SILENT_SERVER_IPV4 = "198.51.100.54"


@pytest.fixture(scope="module")
def example_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("library")
    return build_with_cmake(install_library(directory / "prefix"), directory / "example").parent


def use_host_names(text):
    named_text = text.replace(f'"{SERVER_IPV4}:', '"site.fogrelay.test:')
    assert named_text != text
    return named_text


def start_in_home(cluster, home, resolver_text, command):
    resolver_path = cluster.directory / "resolv.conf"
    resolver_path.write_text(resolver_text)
    script = f'mount --bind {resolver_path} /etc/resolv.conf; exec "$@"'
    prefix = [*home.prefix, "unshare", "--mount", "sh", "-ec", script, "sh"]
    return cluster.pool.start_process("library", [*prefix, *command])


def create_record_command(cluster, example_directory):
    """The program exits after its first chunk."""
    cluster_path = cluster.directory / "named.toml"
    cluster_path.write_text(use_host_names((cluster.directory / "cluster.toml").read_text()))
    token = cluster.issue_token("viewer", "--subject", "viewer")
    config_path = cluster.write_config("viewer", {"cluster_file": "named.toml", "token": token})
    return [example_directory / "record_stream", config_path, "/dev/null", 1]


def create_serve_command(cluster, example_directory, home):
    """The program destroys its player after 12 s."""
    json_path, token_path = write_player_files(cluster, home)
    description = json.loads(use_host_names(json_path.read_text()))
    json_path.write_text(json.dumps(description | {"addresses": {}}))
    return [example_directory / "serve_stream", json_path, token_path, 12]


@pytest.mark.parametrize("example", ["record_stream", "serve_stream"])
@pytest.mark.parametrize("fault", ["dropped_aaaa", "captive_portal"])
def test_library_does_not_wait_for_a_bad_dns_answer(
    internet, start_servers, example_directory, fault, example
):
    """Otherwise, it waits 15 or 60 s for the AAAA answer, and keeps the portal's address 30 s."""
    cluster, home = start_servers("--site-count", 1), internet.add_home()
    is_portal = fault == "captive_portal"
    dns = DnsServer(internet.create_socket(), ROUTER_IPV4 if is_portal else SERVER_IPV4, is_portal)
    if example == "record_stream":
        command = create_record_command(cluster, example_directory)
    else:
        command = create_serve_command(cluster, example_directory, home)
    resolver_text = f"nameserver {SERVER_IPV4}\noptions timeout:30\n"
    process = start_in_home(cluster, home, resolver_text, command)
    wait_until(lambda: dns.query_count >= 4, "the lookups of the edge and the scheduler")
    dns.ipv4 = SERVER_IPV4
    assert process.wait(timeout=13 if example == "record_stream" else 20) == 0
    last_line = process.log_path.read_text().splitlines()[-1]
    if example == "serve_stream":
        assert int(last_line.split()[0].removeprefix("played=")) > 0


def test_library_passes_over_a_silent_name_server(internet, start_servers, example_directory):
    """With the timeout that c-ares has by default, the second server is asked after 5 s."""
    cluster = start_servers("--site-count", 1)
    dns = DnsServer(internet.create_socket(), SERVER_IPV4, answers_aaaa=True)
    internet.run_script(f"ip address add {SILENT_SERVER_IPV4} dev lo")
    resolver_text = f"nameserver {SILENT_SERVER_IPV4}\nnameserver {SERVER_IPV4}\n"
    command = create_record_command(cluster, example_directory)
    with internet.create_socket() as silent_server:
        silent_server.bind((SILENT_SERVER_IPV4, 53))
        silent_server.settimeout(30)
        process = start_in_home(cluster, internet.add_home(), resolver_text, command)
        silent_server.recv(1500)
        query_time = time.time()
        wait_until(lambda: dns.query_count, "a query at the second server")
        delay_s = time.time() - query_time
        assert process.wait(timeout=30) == 0
    assert delay_s < 4.5
    check_strict_limit(
        delay_s < 1.5, f"the second server was asked after {delay_s:.1f} s", query_time
    )
