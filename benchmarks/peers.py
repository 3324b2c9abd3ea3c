"""Runs Debian's nginx, with one pinned worker, as the peer of the edge and of the fog node."""

import contextlib
import os
import re
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from veth_pair import LOOPBACK, Topology, wrap_command

PART_SIZE = 125_000  # 250 ms of the stream.
STREAM_BYTES_PER_SECOND = 500_000
START_TIMEOUT_SECONDS = 10
WRK_TIMEOUT_SECONDS = 180

HTTP_CONFIG = """
http {{
  access_log off; sendfile on; tcp_nopush on; open_file_cache max=16; output_buffers 1 128k;
  keepalive_requests 1000000000; keepalive_timeout 600; client_header_timeout 600;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
  uwsgi_temp_path tmp; scgi_temp_path tmp;
  ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  ssl_conf_command Options KTLS; ssl_buffer_size 128k;
  ssl_certificate certificate.pem; ssl_certificate_key key.pem;
  server {{ listen {ip}:{port} backlog=8192 {tls_flag}; root .; }}
}}
"""
RTMP_CONFIG = """
rtmp {{
  access_log off;
  server {{ listen {ip}:{port}; chunk_size {chunk_size}; application live {{ live on; }} }}
}}
"""


@dataclass(frozen=True)
class Peer:
    port: int
    worker_pid: int
    topology: Topology


def prepare_files(directory: Path) -> None:
    """Writes the part that nginx serves, and a self-signed certificate."""
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "part").write_bytes(os.urandom(PART_SIZE))
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1"
    command += " -subj /CN=localhost -keyout key.pem -out certificate.pem"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)


@contextlib.contextmanager
def start_nginx(
    directory: Path, template: str, topology: Topology = LOOPBACK, **parameters: object
) -> Iterator[Peer]:
    """Runs nginx as a single process on the last core, which is where the roles run too."""
    # While this socket is bound, the kernel gives its port to no other one, but nginx can bind it.
    port_holder = socket.socket()
    port_holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    port_holder.bind(("127.0.0.1", 0))
    port = port_holder.getsockname()[1]
    module = "load_module /usr/lib/nginx/modules/ngx_rtmp_module.so;" * (template == RTMP_CONFIG)
    (directory / "nginx.conf").write_text(
        f"{module} daemon off; master_process off; pid nginx.pid; error_log nginx.log;\n"
        f"events {{ worker_connections 8192; }}\n"
        + template.format(ip=topology.server_ip, port=port, **parameters)
    )
    command = ["/usr/sbin/nginx", "-p", str(directory), "-c", "nginx.conf", "-e", "nginx.log"]
    process = subprocess.Popen(wrap_command(topology.server_namespace, command))
    try:
        os.sched_setaffinity(process.pid, {max(os.sched_getaffinity(0))})
        peer = Peer(port, process.pid, topology)
        wait_until_listening(peer, directory / "nginx.log")
        yield peer
    finally:
        process.terminate()
        process.wait()
        port_holder.close()


def wait_until_listening(peer: Peer, log_path: Path) -> None:
    command = wrap_command(peer.topology.server_namespace, ["ss", "-Hltn", f"sport = {peer.port}"])
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        if subprocess.check_output(command):
            return
        time.sleep(0.05)
    raise RuntimeError(f"nginx does not listen on port {peer.port}; see {log_path}")


def read_cpu_seconds(pid: int) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def read_written_bytes(pid: int) -> int:
    return int(re.findall(r"wchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[0])


def measure_with_wrk(
    peer: Peer, scheme: str, connection_count: int, seconds: int
) -> dict[str, float]:
    """Counts the bytes that nginx writes, headers included, after the handshakes have ended."""
    cores = os.sched_getaffinity(0)
    client_cores = cores - {max(cores)} or cores
    command = ["taskset", "-c", ",".join(map(str, client_cores)), "wrk", "--timeout", "60"]
    command += [f"-t{min(4, len(client_cores))}", f"-c{connection_count}"]
    command += [
        f"-d{WRK_TIMEOUT_SECONDS}",
        f"{scheme}://{peer.topology.server_ip}:{peer.port}/part",
    ]
    command = wrap_command(peer.topology.client_namespace, command)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as wrk:
        warm_up_bytes = 4 * connection_count * PART_SIZE
        while wrk.poll() is None and read_written_bytes(peer.worker_pid) < warm_up_bytes:
            time.sleep(0.1)
        start_bytes = read_written_bytes(peer.worker_pid)
        start_cpu_seconds = read_cpu_seconds(peer.worker_pid)
        time.sleep(seconds)
        byte_count = read_written_bytes(peer.worker_pid) - start_bytes
        cpu_seconds = read_cpu_seconds(peer.worker_pid) - start_cpu_seconds
        has_ended_early = wrk.poll() is not None
        wrk.send_signal(signal.SIGINT)
        output = wrk.communicate()[0]
    if has_ended_early or "Non-2xx" in output:
        raise RuntimeError(f"wrk failed:\n{output}")
    return {
        "cores": cpu_seconds / seconds,
        "viewers_per_core": byte_count / cpu_seconds / STREAM_BYTES_PER_SECOND,
    }
