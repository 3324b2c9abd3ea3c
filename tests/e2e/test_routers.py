"""The router builds under qemu, and the contents of their packages."""

import json
import lzma
import os
import re
import tarfile
from pathlib import Path

import pytest
from cluster import wait_for_playback
from host_stalls import count_excused_chunks
from nat_types import add_nat_home
from processes import BUILD_DIRECTORY, run_command, stop_process, wait_until
from stream_checks import assert_flawless_playback
from test_player_page import wait_for_frames
from web_viewer import WebViewer

pytestmark = pytest.mark.routers

ROUTER_DIRECTORY = BUILD_DIRECTORY / "routers"
EMULATORS = {
    "amd64": ["qemu-x86_64", "-cpu", "qemu64"],
    "arm64": ["qemu-aarch64", "-cpu", "cortex-a53"],
    "armv7": ["qemu-arm", "-cpu", "cortex-a9,vfp=off,neon=off"],
    "mips": ["qemu-mips", "-cpu", "24Kc"],
    "mipsel": ["qemu-mipsel", "-cpu", "24Kc"],
}
# What rc.common, UCI and procd provide to an init script. The variable UCI_x is the option x.
OPENWRT_MOCK = """
config_load() { :; }
config_get() { eval "$1=\\${UCI_$3-$4}"; }
config_get_bool() { config_get "$@"; }
chown() { :; }
mkdir() { :; }
procd_open_instance() { :; }
procd_set_param() { echo "$@"; }
procd_close_instance() { :; }
. "$0/etc/init.d/fogrelay-fog"
program=$0$program config_path=$0/fog.toml state_directory=$0
start_service
"""


def get_program(architecture):
    return ROUTER_DIRECTORY / architecture / "fogrelay-fog"


def find_package(architecture, suffix):
    return max((ROUTER_DIRECTORY / architecture).glob(f"*{suffix}"), key=os.path.getmtime)


def extract_ipk(architecture, directory):
    run_command("busybox", "tar", "-xzf", find_package(architecture, ".ipk"), "-C", directory)
    for name in ("control", "data"):
        (directory / name).mkdir()
        run_command("busybox", "tar", "-xzf", directory / f"{name}.tar.gz", "-C", directory / name)


@pytest.mark.parametrize("architecture", EMULATORS)
def test_router_build_serves_a_native_player_and_chromium(
    internet, start_servers, stream_path, architecture
):
    cluster = start_servers("--site-count", 1)
    # qemu 7.2 does not convert the byte order of the offloads' control messages.
    nodes = cluster.start_fog_nodes(
        6,
        program=[*EMULATORS[architecture], get_program(architecture)],
        udp_offload=architecture != "mips",
    )
    player = cluster.start_player()
    with WebViewer(add_nat_home(internet, "port_restricted"), "chromium") as viewer:
        viewer.open_player_page(cluster.description["web_player_url"])
        viewer.wait_for_fog_delivery()
        viewer.take_frames()
        wait_for_frames(viewer, 10)
        assert viewer.get_statistics()["skippedCount"] <= count_excused_chunks()
    # The player takes one stripe from each node first, and further ones a few seconds later.
    wait_for_playback([player], 1)
    wait_until(lambda: player.get_fog_fraction(-20) >= 0.95, "a fog share of 0.95", timeout_s=5)
    assert_flawless_playback(player, stream_path)
    assert [stop_process(node.process) for node in nodes] == [0] * len(nodes)


def test_node_on_a_slow_cpu_advertises_less(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    upload_limits = []
    for emulator in ([], [*EMULATORS["amd64"], "-singlestep"]):
        program = [*emulator, get_program("amd64")]
        (node,) = cluster.start_fog_nodes(1, program=program, upload_mbps=100)
        upload_limits.append(8e-6 * node.get_metric("fog_upload_limit_bytes_per_second"))
    assert upload_limits[0] > 90
    assert 1 < upload_limits[1] <= node.get_metric("cpu_limit_mbps") + 0.1 < 50


def test_amd64_build_takes_at_most_4_mib(start_cluster, stream_path):
    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 0)
    (node,) = cluster.start_fog_nodes(1, program=[get_program("amd64")])
    wait_for_playback([cluster.start_player() for _ in range(6)], 4)
    assert node.get_metric("fog_subscribers") >= 6
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) <= 4096


@pytest.mark.parametrize("architecture", EMULATORS)
def test_packages_have_the_static_program_in_at_most_1_mb(architecture, tmp_path):
    program = get_program(architecture)
    assert "INTERP" not in run_command("readelf", "--program-headers", program).stdout
    assert len(lzma.compress(program.read_bytes())) <= 1_000_000
    extract_ipk(architecture, tmp_path)
    assert (tmp_path / "data/usr/bin/fogrelay-fog").read_bytes() == program.read_bytes()
    assert "@" not in (tmp_path / "control/control").read_text()
    config_path = (tmp_path / "control/conffiles").read_text().strip()
    assert (tmp_path / f"data{config_path}").stat().st_mode & 0o777 == 0o600
    for script in ("control/postinst", "control/prerm", "data/etc/init.d/fogrelay-fog"):
        assert os.access(tmp_path / script, os.X_OK)
        run_command("busybox", "ash", "-n", tmp_path / script)

    with tarfile.open(find_package(architecture, ".oci.tar")) as archive:
        archive.extractall(tmp_path / "image")
    (tag,) = run_command("umoci", "list", "--layout", tmp_path / "image").stdout.split()
    bundle = tmp_path / "bundle"
    run_command("umoci", "unpack", "--rootless", "--image", f"{tmp_path}/image:{tag}", bundle)
    process = json.loads((bundle / "config.json").read_text())["process"]
    assert process["user"]["uid"] != 0
    entry_point, *arguments = process["args"]
    command = [*EMULATORS[architecture], f"{bundle}/rootfs{entry_point}", *arguments, "--version"]
    assert run_command(*command).stdout.startswith(f"fogrelay-fog {tag} ")


def test_openwrt_service_turns_uci_options_into_a_valid_configuration(start_cluster, tmp_path):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    issue = ["enrol", "issue", "--key-dir", cluster.directory / "keys", "--node-ids", 17]
    code = run_command(BUILD_DIRECTORY / "bin/fogrelay", *issue).stdout.split(",")[-1].strip()
    extract_ipk("amd64", tmp_path)
    root = tmp_path / "data"

    def start_service(**options):
        defaults = {"enabled": "1", "enrolment_url": "http://127.0.0.1:1", "enrolment_code": code}
        environment = {f"UCI_{key}": value for key, value in (defaults | options).items()}
        command = ["busybox", "ash", "-c", OPENWRT_MOCK, root]
        return run_command(*command, check=False, env=os.environ | environment)

    assert start_service(enabled="0").stdout == ""
    result = start_service(upload_mbps="7.5", monthly_quota_gb="", udp_offload="0")
    assert f"command {root}/usr/bin/fogrelay-fog --config {root}/fog.toml\n" in result.stdout
    assert "user fogrelay-fog\n" in result.stdout
    assert (root / "fog.toml").stat().st_mode & 0o777 == 0o600
    assert "upload_mbps = 7.5\nudp_offload = false\n" in (root / "fog.toml").read_text()
    for options, key in [
        ({"upload_mbps": "7,5"}, "upload_mbps"),
        ({"upload_mbps": "7", "port_mapping": 'upnp" #\\'}, "port_mapping"),
    ]:
        result = start_service(**options)
        assert result.returncode == 1 and result.stdout == "" and key in result.stderr
