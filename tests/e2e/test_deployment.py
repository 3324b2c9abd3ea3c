"""Deploys examples/deployment as docs/deployment.md describes, with a namespace per machine."""

import base64
import json
import os
import re
import shlex
import tomllib
from pathlib import Path

import pytest
from cluster import Player, wait_for_log, wait_for_playback
from namespaces import Internet, Namespace
from processes import FOGRELAY, REPOSITORY, ProcessPool, run_command, run_fogrelay, wait_until
from viewer_tokens import sign_token

EXAMPLE_TEXT = (REPOSITORY / "examples" / "deployment" / "deployment.toml").read_text()
NEW_SITE_TEXT = """
[[sites]]
id = 2
host = "198.51.100.12"
admin_ip = "10.0.1.12"
egress_mbps = 1000
"""

# Each machine is a directory that takes the place of /etc, in a mount namespace of its own.
FAKE_PROGRAMS = {
    "ssh": r"""
        if [ "$1" = -l ]; then shift 2; fi
        etc=$MACHINES/${1#root@}
        shift
        if [ -e "$etc.off" ]; then exit 255; fi
        mkdir -p "$etc/fogrelay" "$etc/sysctl.d" "$etc/default"
        printf '%s:x:%s:%s::/:\n' root 0 0 fogrelay 990 990 etcd 991 991 > "$etc/passwd"
        printf '%s:x:%s:\n' root 0 fogrelay 990 > "$etc/group"
        exec unshare --mount sh -ec 'mount --bind "$0" /etc; eval "$1"' "$etc" "$*"
    """,
    "systemctl": 'echo "$@" >> /etc/systemctl-calls',
    "sysctl": "",
}


def install_fake_programs(directory: Path) -> dict[str, str]:
    """Returns the environment in which `deploy` uses them."""
    (directory / "bin").mkdir()
    for name, script in FAKE_PROGRAMS.items():
        (directory / "bin" / name).write_text(f"#!/bin/sh -e\n{script}\n")
        (directory / "bin" / name).chmod(0o755)
    return os.environ | {
        "PATH": f"{directory}/bin:{os.environ['PATH']}",
        "MACHINES": str(directory / "etc"),
        "FOGRELAY_OPERATOR_CONFIG": str(directory / "cluster" / "operator.toml"),
    }


class Machines:
    """Runs what the machines' systemctl was told to start."""

    def __init__(self, pool: ProcessPool, internet: Internet, directory: Path) -> None:
        self.pool, self.internet, self.directory = pool, internet, directory
        self.cluster_directory = directory / "cluster"
        self.started_units: set[tuple[str, str]] = set()
        self.namespaces: dict[str, Namespace] = {}
        internet.run_script("""
            ip link add lan type bridge; ip link set lan up
            for prefix in 192.0.2.254/24 198.51.100.254/24 10.0.255.254/16; do
              ip address add $prefix dev lan
            done""")
        self.environment = install_fake_programs(directory)

    def run_in_cluster_directory(self, *arguments: object, check: bool = True) -> str:
        options = {"cwd": self.cluster_directory, "env": self.environment, "check": check}
        return run_command(*self.internet.prefix, *arguments, **options).stdout

    def add_machine(self, host: str, admin_ip: str) -> None:
        link = f"machine{len(self.namespaces)}"
        namespace = self.namespaces[admin_ip] = Namespace(self.pool)
        self.internet.run_script(f"""
            ip link add {link} type veth peer name eth0 netns {namespace.pid}
            ip link set {link} master lan up""")
        namespace.run_script(f"""
            ip address add {host}/24 dev eth0; ip address add {admin_ip}/16 dev eth0
            ip link set eth0 up; ip route add default via {host.rpartition(".")[0]}.254""")

    def deploy_description(self, text: str) -> None:
        path = self.directory / "deployment.toml"
        path.write_text(text)
        for host, admin_ip in re.findall(r'host = "(.*)"\nadmin_ip = "(.*)"', text):
            if admin_ip not in self.namespaces:
                self.add_machine(host, admin_ip)
        run_fogrelay("configure", path, "--output-dir", self.cluster_directory)
        self.run_in_cluster_directory("./deploy")
        for etc in (self.directory / "etc").iterdir():
            for unit in re.findall(r"etcd|fogrelay-\w+", (etc / "systemctl-calls").read_text()):
                if (etc.name, unit) not in self.started_units:
                    self.started_units.add((etc.name, unit))
                    self.start_unit(etc, unit)

    def start_unit(self, etc: Path, unit: str) -> None:
        state_directory = self.directory / "state" / etc.name / unit
        if unit == "etcd":
            text = (etc / "default" / "etcd").read_text().replace("/etc/", f"{etc}/")
            text = text.replace("/var/lib/etcd", str(state_directory))
            command = ["env", *shlex.split(text, comments=True), "etcd"]
        else:
            text = (REPOSITORY / "packaging" / "systemd" / f"{unit}.service").read_text()
            (line,) = re.findall(r"ExecStart=\S+ (.*)", text)
            command = [str(FOGRELAY), *line.replace("/etc/", f"{etc}/").split()]
            if unit != "fogrelay-enrolment":
                command += ["--state-directory", str(state_directory)]
        prefix = self.namespaces[etc.name].prefix
        self.pool.start_process(f"{etc.name}-{unit}", [*prefix, *command])

    def wait_until_ready(self, server_count: int) -> None:
        def is_ready() -> bool:
            output = self.run_in_cluster_directory(FOGRELAY, "status", "--json", check=False)
            healths = [server["health"] for server in json.loads(output)["servers"]]
            return healths == ["ready"] * server_count

        wait_until(is_ready, f"{server_count} ready servers", 60, interval_s=0.5)


def test_example_plays_and_gains_a_site(pool, internet, tmp_path, stream_path) -> None:
    machines = Machines(pool, internet, tmp_path)
    machines.deploy_description(EXAMPLE_TEXT)
    cluster, run_locally = machines.cluster_directory, machines.run_in_cluster_directory
    edge_keys = {path.name: path.stat() for path in tmp_path.glob("etc/10.0.1.10/fogrelay/keys/*")}
    assert set(edge_keys) == {"cluster_secret", "operators", "viewer_token_public_key"}
    for status in edge_keys.values():
        assert (status.st_uid, status.st_mode & 0o777) == (990, 0o600)

    query = "passphrase=" + (cluster / "keys" / "input_passphrase").read_text().strip()
    outputs = "|".join(f"[f=mpegts:onfail=ignore]srt://192.0.2.{n}:9000?{query}" for n in (1, 2, 3))
    fifo_options = "attempt_recovery=1:recover_any_error=1:recovery_wait_time=1"
    fifo_options += ":drop_pkts_on_overflow=1"
    encoder = f"ffmpeg -re -i {stream_path} -map 0 -c copy -f tee -use_fifo 1 -fifo_options"
    pool.start_process("encoder", [*internet.prefix, *encoder.split(), fifo_options, outputs])
    machines.wait_until_ready(7)

    codes = run_locally(FOGRELAY, "enrol", "issue", "--key-dir", "keys", "--node-ids", 1)
    text = (cluster / "fog.toml").read_text().replace("REPLACE", codes.strip().split(",")[-1])
    (tmp_path / "fog.toml").write_text(text.replace("/var/lib/", ""))
    command = [*internet.prefix, FOGRELAY, "fog", "--config", tmp_path / "fog.toml"]
    wait_for_log(pool.start_process("box", command), "] ready")
    token_options = "--key-dir keys --subject test --output keys/viewer_token"
    run_locally(FOGRELAY, "token", "viewer", *token_options.split())
    paths = (tmp_path / "output.ts", tmp_path / "events.jsonl")
    command = [*internet.prefix, FOGRELAY, "play", "--config", cluster / "player.toml"]
    command += ["--output", paths[0], "--events", paths[1]]
    player = Player(pool.start_process("player", command), *paths)
    wait_for_playback([player], 1)

    # No file of a site signs a token that the servers accept.
    for path in tmp_path.glob("etc/10.0.1.10/fogrelay/keys/*"):
        assert "PRIVATE" not in path.read_text()
        token = sign_token(path.read_bytes().strip(), sub="thief")
        command = [*internet.prefix, FOGRELAY, "play", "--config", tmp_path / f"{path.name}.toml"]
        command[-1].write_text(f'cluster_file = "{cluster}/cluster.toml"\ntoken = "{token}"\n')
        thief = pool.start_process(f"thief-{path.name}", [*command, "--output", "/dev/null"])
        wait_for_log(thief, "wrong key")

    rotate_options = "--key-dir keys --sync-command ./copy-keys --overlap-s 3"
    run_locally(FOGRELAY, "rotate", *rotate_options.split())
    machines.deploy_description(EXAMPLE_TEXT + NEW_SITE_TEXT)
    machines.wait_until_ready(9)
    sites_options = "--cluster-file cluster.toml --signing-seed-file keys/signing_seed"
    assert "6 of 6" in run_locally(FOGRELAY, "control", "set-sites", *sites_options.split())
    wait_for_playback([player], 1)


def test_cluster_with_a_shared_login_secret_must_select_an_algorithm(tmp_path) -> None:
    path, cluster = tmp_path / "deployment.toml", tmp_path / "cluster"

    def configure_algorithm(algorithm):
        """Returns the algorithm of a new token, and the login keys that a site gets."""
        path.write_text(f'{EXAMPLE_TEXT}\n[viewer_tokens]\nalgorithm = "{algorithm}"\n')
        run_fogrelay("configure", path, "--output-dir", cluster)
        token = run_fogrelay("token", "viewer", "--key-dir", cluster / "keys", "--subject", "a")
        header = json.loads(base64.urlsafe_b64decode(token.stdout.split(".")[0] + "=="))
        return header["alg"], [key.name for key in cluster.glob("machines/10.0.1.10/keys/viewer*")]

    assert configure_algorithm("HS256") == ("HS256", ["viewer_token_secret"])
    path.write_text(EXAMPLE_TEXT)
    result = run_fogrelay("configure", path, "--output-dir", cluster, check=False)
    assert result.returncode == 1 and "viewer_tokens.algorithm is required" in result.stderr
    assert configure_algorithm("ES256") == ("ES256", ["viewer_token_public_key"])
    public_key = (cluster / "keys/viewer_token_public_key").read_text()
    assert configure_algorithm("HS256") == ("HS256", ["viewer_token_secret"])
    configure_algorithm("ES256")
    (cluster / "keys/viewer_token_private_key").unlink()  # Only the login service needs it.
    run_fogrelay("configure", path, "--output-dir", cluster)
    assert (cluster / "keys/viewer_token_public_key").read_text() == public_key


def test_tables_are_passed_on_to_the_roles(tmp_path) -> None:
    path, cluster = tmp_path / "deployment.toml", tmp_path / "cluster"
    path.write_text(re.sub(r"(?m)^# (\[+\w+\]+$|[\w.]+ = )", r"\1", EXAMPLE_TEXT))
    result = run_fogrelay("configure", path, "--output-dir", cluster, check=False)
    assert result.returncode == 1 and "packager.crt" in result.stderr
    stem = cluster / "machines" / "10.0.3.1" / "keys" / "packager"
    options = f"-x509 -newkey rsa:2048 -nodes -subj /CN=a -out {stem}.crt -keyout {stem}.key"
    run_command("openssl", "req", *options.split())
    run_fogrelay("configure", path, "--output-dir", cluster)

    site_directory = cluster / "machines" / "10.0.1.10"
    edge = tomllib.loads((site_directory / "edge.toml").read_text())
    assert edge["viewer_tokens"] == tomllib.loads(path.read_text())["viewer_tokens"]
    assert not (site_directory / "keys" / "viewer_token_secret").exists()
    operator = tomllib.loads((cluster / "operator.toml").read_text())
    assert operator["packager_admins"] == ["10.0.3.1:7103"]


@pytest.mark.parametrize(
    ("old_text", "new_text", "message"),
    [
        ('"192.0.2.1"', '"192.0.2.1:7000"', "without a port"),
        ('"10.0.1.11"', '"10.0.1.10"', "has the same role already"),
        ("id = 1", "id = 0", "another site has this id"),
        ("max_streams_per", "max_stream_per", "did you mean max_streams_per_account"),
        ("[enrolment]", "[enrollment]", "unknown key enrollment"),
    ],
)
def test_error_names_the_cause(tmp_path, old_text: str, new_text: str, message: str) -> None:
    path = tmp_path / "deployment.toml"
    path.write_text(EXAMPLE_TEXT.replace(old_text, new_text))
    result = run_fogrelay("configure", path, "--output-dir", tmp_path / "cluster", check=False)
    assert result.returncode == 1 and message in result.stderr
