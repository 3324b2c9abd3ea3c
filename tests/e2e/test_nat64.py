"""Viewers in a home that has only IPv6, behind a NAT64 with DNS64."""

import contextlib
import ipaddress
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import browser
import pytest
from namespaces import LIBC, SERVER_IPV4
from open_bugs import OpenBugError
from processes import run_command, wait_until
from web_viewer import WebViewer

PREFIX = ipaddress.IPv6Network("2001:db8:64::/96")
CLONE_NEWNS = 0x20000


def synthesize_address(ipv4):
    return PREFIX[int(ipaddress.IPv4Address(ipv4))]


def add_nat64_home(internet, directory):
    home = internet.add_home()
    home.run_script("ip -4 address flush dev eth0")
    config_path = directory / "tayga.conf"
    config_path.write_text(
        f"tun-device nat64\nipv4-addr 192.168.255.1\nprefix {PREFIX}\n"
        f"map 192.168.255.2 2001:db8:{internet.home_count}:1::2\n"
    )
    home.router.run_script(f"""
        tayga --config {config_path} --mktun
        ip link set nat64 up
        ip route add 192.168.255.0/24 dev nat64
        ip route add {PREFIX} dev nat64""")
    home.add_rule("forward", "iifname nat64 accept")
    internet.pool.start_process("tayga", [*home.router.prefix, "tayga", "-c", config_path, "-d"])
    return home


def answer_queries(server):
    """A DNS64 that knows only ipv4only.arpa. It runs until `server` is closed."""
    address = ipaddress.IPv4Address("192.0.0.170")
    records = {1: address.packed, 28: synthesize_address(address).packed}
    with contextlib.suppress(OSError):
        while True:
            query, source = server.recvfrom(1500)
            question = query[12 : query.index(0, 12) + 5]
            is_known = question.lower().startswith(b"\x08ipv4only\x04arpa\0")
            data = records.get(question[-3], b"") * is_known
            record = struct.pack("!HHHIH", 0xC00C, question[-3], 1, 60, len(data)) + data
            header = query[:2] + struct.pack("!5H", 0x8180, 1, bool(data), 0, 0)
            server.sendto(header + question + record * bool(data), source)


def use_resolver_file(path):
    """Applies only to the calling thread and the processes that it starts."""
    assert LIBC.unshare(CLONE_NEWNS) == 0
    run_command("mount", "--make-rprivate", "/")
    run_command("mount", "--bind", path, "/etc/resolv.conf")


def mark_open_bug(reason):
    return pytest.mark.xfail(raises=OpenBugError, strict=True, reason=reason)


@pytest.mark.parametrize(
    ("browser_name", "has_link_local_ipv4"),
    [
        ("chromium", True),
        pytest.param("chromium", False, marks=mark_open_bug("it gathers no ICE candidate")),
        pytest.param("firefox", True, marks=mark_open_bug("it does not reveal the prefix")),
    ],
)
def test_page_behind_nat64_uses_fog_nodes(
    internet, start_servers, tmp_path, monkeypatch, browser_name, has_link_local_ipv4
):
    """The site has only an IPv4 literal, so no WebSocket can carry the stream."""
    exclusions = f", EXCLUDE ipv4only.arpa*, EXCLUDE {synthesize_address(SERVER_IPV4)}"
    flags = [flag + exclusions * ("resolver-rules" in flag) for flag in browser.CHROMIUM_FLAGS]
    monkeypatch.setattr(browser, "CHROMIUM_FLAGS", flags)
    cluster = start_servers("--site-count", 1)
    cluster.start_fog_nodes(24, prefix=internet.add_home().prefix)
    home = add_nat64_home(internet, tmp_path)
    if has_link_local_ipv4:
        home.run_script("ip address add 169.254.9.2/16 dev eth0")
    url = cluster.description["web_player_url"]
    resolver_path = tmp_path / "resolv.conf"
    resolver_path.write_text(f"nameserver {synthesize_address(SERVER_IPV4)}\n")
    with internet.create_socket() as server, ThreadPoolExecutor(1) as executor:
        server.bind((SERVER_IPV4, 53))
        threading.Thread(target=answer_queries, args=[server], daemon=True).start()
        executor.submit(use_resolver_file, resolver_path).result()
        with executor.submit(WebViewer, home, browser_name).result() as viewer:
            viewer.open_player_page(
                url.replace(SERVER_IPV4, f"[{synthesize_address(SERVER_IPV4)}]")
            )
            try:
                wait_until(lambda: viewer.get_statistics()["playedCount"], "a chunk", 20, 0.2)
            except AssertionError as error:
                raise OpenBugError("the page reaches no IPv4 peer") from error
            viewer.wait_for_fog_delivery()
