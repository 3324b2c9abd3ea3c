"""libfogrelay looks up the sites' host names without a thread."""

import contextlib
import re
import socket
import struct
import threading

from library_example import assert_flawless_recording, build_with_pkg_config, install_library
from namespaces import SERVER_IPV4
from processes import run_command

THREAD_TRAP = "#include <stdlib.h>\nint pthread_create(void) { abort(); }\n"
ADDRESS_QUERY = struct.pack(">HH", 1, 1)  # The type A and the class IN.


def answer_queries(server):
    """Gives every name the address SERVER_IPV4, until the socket is closed."""
    with contextlib.suppress(OSError):
        while True:
            query, address = server.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            answer = b"\xc0\x0c" + ADDRESS_QUERY + struct.pack(">IH", 60, 4)
            answers = [answer + socket.inet_aton(SERVER_IPV4)] * question.endswith(ADDRESS_QUERY)
            header = query[:2] + struct.pack(">5H", 0x8180, 1, len(answers), 0, 0)
            server.sendto(b"".join([header, question, *answers]), address)


def test_library_plays_from_named_sites_and_starts_no_thread(
    internet, start_servers, stream_path, tmp_path
):
    program = build_with_pkg_config(install_library(tmp_path / "prefix"), tmp_path / "record")
    run_command(*"cc -shared -fPIC -xc - -o".split(), tmp_path / "trap.so", input=THREAD_TRAP)
    cluster = start_servers("--site-count", 1)
    name_count = 0
    for path in (cluster.directory / "cluster.toml", cluster.directory / "player.toml"):
        pattern = rf"""((edge|scheduler) *= *["']){re.escape(SERVER_IPV4)}"""
        text, count = re.subn(pattern, r"\1site.example", path.read_text())
        path.write_text(text)
        name_count += count
    assert name_count > 0
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    output_path = tmp_path / "output.ts"
    config_path = cluster.directory / "player.toml"
    script = f"""mount --bind {tmp_path}/resolv.conf /etc/resolv.conf
        LD_PRELOAD={tmp_path}/trap.so {program} {config_path} {output_path} 500000"""
    with internet.create_socket() as server:
        server.bind(("127.0.0.1", 53))
        threading.Thread(target=answer_queries, args=[server], daemon=True).start()
        result = run_command(*internet.prefix, "unshare", "--mount", "sh", "-ec", script)
    assert_flawless_recording(result.stdout, output_path, stream_path, cluster.directory)
