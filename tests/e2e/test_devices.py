"""The portable library on other systems. `make test-devices` builds it for each of them."""

import hashlib

import pytest
from library_example import build_with_cmake, install_library
from local_player import (
    ExamplePlayer,
    LocalPlayer,
    assert_source_frames,
    finish_decoding,
    write_player_files,
)
from processes import BUILD_DIRECTORY, REPOSITORY, run_command, wait_until
from resource_usage import read_cpu_seconds
from strict_limits import check_limit_with_open_bug

pytestmark = pytest.mark.devices

DEVICE_DIRECTORY = BUILD_DIRECTORY / "devices"
MAX_LIBRARY_SIZE = 2_500_000
FOG_NODE_COUNT = 30
FRAME_COUNT = 500
FRAME_SIZE = 480 * 270 * 3 // 2


@pytest.fixture
def command(request, tmp_path):
    """The command that runs serve_stream for the target `request.param`."""
    program = DEVICE_DIRECTORY / request.param / "serve_stream"
    if request.param == "windows":
        prefix = ["env", f"WINEPREFIX={tmp_path / 'wine'}", "WINEDEBUG=-all"]
        request.addfinalizer(lambda: run_command(*prefix, "wineserver", "--kill", check=False))
        return [*prefix, "wine", program.with_suffix(".exe")]
    if request.param == "armhf":
        return ["qemu-arm", "-cpu", "cortex-a9", "-L", "/usr/arm-linux-gnueabihf", program]
    return [program]


@pytest.fixture
def cluster(start_cluster, stream_path):
    return start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", FOG_NODE_COUNT)


@pytest.fixture
def gstreamer_command(tmp_path):
    prefix = install_library(tmp_path / "prefix")
    build_with_cmake(prefix, tmp_path / "plugin", REPOSITORY / "examples" / "gstreamer")
    variables = [f"GST_PLUGIN_PATH={tmp_path / 'plugin'}", f"GST_REGISTRY={tmp_path / 'registry'}"]
    return ["env", *variables, tmp_path / "plugin" / "play_stream"]


def kill_fifth_of_fog_nodes(cluster):
    for member in cluster.get_members("fog")[::5]:
        cluster.kill_member(member)


def assert_fog_delivery(player, first_index):
    player.assert_no_skips()
    fraction = player.get_fog_fraction(first_index)
    print(f"fog nodes delivered {fraction:.3f} of the bytes")
    assert fraction >= 0.95


@pytest.mark.parametrize(
    "path", ["amd64/libfogrelay.so", "armhf/libfogrelay.so", "windows/libfogrelay.dll"]
)
def test_library_is_small_and_needs_only_system_libraries(path):
    assert (DEVICE_DIRECTORY / path).stat().st_size <= MAX_LIBRARY_SIZE
    lines = run_command("objdump", "-p", DEVICE_DIRECTORY / path).stdout.splitlines()
    names = [line.split()[-1].lower() for line in lines if "NEEDED" in line or "DLL Name" in line]
    system_prefixes = ("ld-linux", "libc.", "libm.", "libstdc++.", "libgcc_s.")
    system_prefixes += ("advapi32.", "kernel32.", "msvcrt.", "mswsock.", "ws2_32.")
    assert names and all(name.startswith(system_prefixes) for name in names), names


def test_macos_library_links():
    path = DEVICE_DIRECTORY / "macos" / "libfogrelay.dylib"
    assert path.stat().st_size <= MAX_LIBRARY_SIZE
    assert "Mach-O 64-bit arm64 dynamically linked" in run_command("file", path).stdout
    assert b"_fogrelay_start_player" in path.with_name("serve_stream").read_bytes()


@pytest.mark.parametrize("command", ["amd64", "armhf", "windows", "musl", "kotlin"], indirect=True)
def test_player_uses_fog_nodes_and_skips_nothing_while_a_fifth_of_them_die(
    command, cluster, stream_path
):
    player = LocalPlayer(cluster, command)
    first_index = player.wait_for_fog_delivery()
    decoder = player.start_decoder(FRAME_COUNT)
    kill_fifth_of_fog_nodes(cluster)
    assert_source_frames(finish_decoding(decoder, FRAME_COUNT), stream_path)
    assert_fog_delivery(player, first_index)
    assert "admitted: Admitted." in player.process.log_path.read_text()


def test_gstreamer_uses_fog_nodes_and_skips_nothing_while_a_fifth_of_them_die(
    gstreamer_command, cluster, stream_path, tmp_path
):
    path = tmp_path / "frames.yuv"
    pipeline = f"tsdemux ! h264parse ! avdec_h264 ! filesink location={path}"
    player = ExamplePlayer(cluster, gstreamer_command, pipeline)
    first_index = player.wait_for_fog_delivery()
    kill_fifth_of_fog_nodes(cluster)
    size = FRAME_COUNT * FRAME_SIZE
    wait_until(lambda: path.stat().st_size >= size, f"{FRAME_COUNT} frames", timeout_s=60)
    with path.open("rb") as file:
        frame_hashes = [hashlib.md5(file.read(FRAME_SIZE)).hexdigest() for _ in range(FRAME_COUNT)]
    assert_source_frames(frame_hashes, stream_path)
    assert_fog_delivery(player, first_index)

    json_path, token_path = write_player_files(cluster)
    run_command(*gstreamer_command, json_path, token_path, 1, "fakesink")  # It stops cleanly.
    result = run_command(*gstreamer_command, token_path, token_path, 1, "fakesink", check=False)
    assert result.returncode == 1 and "the cluster description is invalid" in result.stderr


@pytest.mark.parametrize("command", ["amd64"], indirect=True)
def test_player_takes_one_percent_of_a_core(command, cluster):
    player = LocalPlayer(cluster, command)
    player.wait_for_fog_delivery()
    decoder = player.start_decoder(FRAME_COUNT)
    start_index, start_cpu_s = len(player.list_statistics()), read_cpu_seconds(player.process.pid)
    finish_decoding(decoder, FRAME_COUNT)
    cpu_s = read_cpu_seconds(player.process.pid) - start_cpu_s
    load = cpu_s / (len(player.list_statistics()) - start_index)
    print(f"the player took {load:.2%} of a core")
    assert load < 0.02
    check_limit_with_open_bug(load <= 0.01, f"the player took {load:.2%} of a core")
