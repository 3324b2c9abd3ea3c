"""A packager beside a Cluster, and nginx as its cache."""

import collections
import re
import socket
import subprocess

from cluster import wait_for_log
from operator_commands import find_free_port
from processes import FOGRELAY, REPOSITORY, run_command, wait_for_value, wait_until

Response = collections.namedtuple("Response", "version status headers body")


def fetch_url(url, *curl_options):
    command = ["curl", "-sSi", "--noproxy", "*", "--max-time", "20", *curl_options, url]
    output = subprocess.run(command, capture_output=True, check=True).stdout
    head, _, body = output.partition(b"\r\n\r\n")
    status_line, *lines = head.decode().split("\r\n")
    fields = (line.split(": ", 1) for line in lines)
    version, status = status_line.split()[:2]
    return Response(version, int(status), {name.lower(): value for name, value in fields}, body)


def start_packager(cluster, address="127.0.0.1:0", curl_options=(), arguments=()):
    """Returns the process, with the attributes `url` and `address`, once it has a playlist."""
    options = ["--config", cluster.directory / "packager.toml", "--listen", address, *arguments]
    process = cluster.pool.start_process(
        f"packager-{next(cluster.node_ids)}", [FOGRELAY, "packager", *options]
    )
    wait_for_log(process, "index.m3u8")
    process.url = re.search(r"(\S+)index.m3u8", process.log_path.read_text())[1]
    process.address = process.url.split("/")[2]
    wait_until(lambda: fetch_url(process.url + "readyz", *curl_options).status == 200, "readiness")
    return process


def read_pull_secret(cluster):
    return (cluster.directory / "keys/pull_secret").read_text().strip()


def enable_tls(cluster):
    """Gives later packagers a certificate, and returns the options with which curl trusts it."""
    certificate_path, key_path = (cluster.directory / f"packager.{kind}" for kind in ("crt", "key"))
    options = """req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=packager
        -addext subjectAltName=IP:127.0.0.1,DNS:packager.example.com"""
    run_command("openssl", *options.split(), "-out", certificate_path, "-keyout", key_path)
    with (cluster.directory / "packager.toml").open("a") as file:
        file.write(f'tls.certificate_file = "{certificate_path}"\ntls.key_file = "{key_path}"\n')
    return ["--cacert", certificate_path]


def wait_for_overflow_url(player):
    """Returns the URL to which a waiting player redirects HLS clients."""
    url = player.url + "stream.m3u8"
    wait_for_value(lambda: fetch_url(url).status, lambda status: status == 307, "a redirect")
    return fetch_url(url).headers["location"]


def start_cache(cluster, packager, backup=None, server_directives="", verdict_lifetime_s=20):
    """Runs nginx with the packaged configuration, edited as it says, and returns its URL."""
    directory = cluster.directory / "nginx"
    directory.mkdir()
    port = find_free_port()
    text = (REPOSITORY / "packaging/nginx-cache.conf").read_text()
    text = text.replace("127.0.0.1:8101", "CACHE_ADDRESS")
    text = text.replace("127.0.0.1:8100", packager.address)
    text = text.replace("204 20s;", f"204 {verdict_lifetime_s}s;")
    if backup:
        text = text.replace("# server packager-2.example.com:8100", f"server {backup.address}")
    if packager.url.startswith("https"):
        text = text.replace("default http;", "default https;")
        trust_path = cluster.directory / "packager.crt"
        text = text.replace("/etc/ssl/certs/ca-certificates.crt", str(trust_path))
    text = text.replace("CACHE_ADDRESS;", f"127.0.0.1:{port}; {server_directives}")
    text = text.replace("PULL_SECRET", read_pull_secret(cluster))
    text = text.replace("/var/cache/nginx-fogrelay", "cache")
    for module in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"):
        text += f"{module}_temp_path {module};\n"
    (directory / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid nginx.pid; events {{}}
        http {{ access_log access.log; {text} }}""")
    command = ["/usr/sbin/nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf"]
    cluster.pool.start_process("nginx", command)

    def is_listening():
        with socket.socket() as client:
            return client.connect_ex(("127.0.0.1", port)) == 0

    wait_until(is_listening, "nginx")
    return f"http://127.0.0.1:{port}/"
