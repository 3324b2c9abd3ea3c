"""The Debian packages and a fresh copy of the sources, run where loopback is the only network."""

import re
import shlex
import shutil
import tomllib

import pytest
from browser import start_browser
from cluster import Cluster, Player, wait_for_log
from namespaces import Namespace, can_create_namespaces
from operations_page import OperationsPage
from processes import BUILD_DIRECTORY, LOW_PRIORITY, REPOSITORY, run_command, wait_until
from source_files import list_source_files

pytestmark = [
    pytest.mark.skipif(not can_create_namespaces(), reason="needs network namespaces"),
    pytest.mark.slow,
]
shares_packages = pytest.mark.xdist_group("packages")


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    """The contents of all three packages."""
    directory = tmp_path_factory.mktemp("packages")
    run_command(*LOW_PRIORITY, "cpack", "-B", directory, cwd=BUILD_DIRECTORY, timeout_s=300)
    paths = sorted(directory.glob("*.deb"))
    assert {path.name.split("_")[0] for path in paths} == {
        "fogrelay",
        "fogrelay-fog",
        "libfogrelay",
    }
    for path in paths:
        run_command("dpkg-deb", "--extract", path, directory / "root")
    return directory / "root"


def assert_plays_offline(pool, program, state_directory):
    namespace = Namespace(pool)
    assert namespace.run_script("ip -brief link show up").split()[::4] == ["lo"]
    arguments = ["--fog-count", 4]
    cluster = Cluster(
        pool, state_directory, arguments, [*namespace.prefix, "env", "-C", "/"], program
    )
    with namespace.enter(), start_browser() as browser:
        page = OperationsPage(browser, cluster.description["operations_url"])
        page.wait_for_video()
        page.wait_for_text("headline", "All viewers on time")
        assert page.get_count("playing") == 1 and browser.take_console_errors() == []


@shares_packages
def test_package_plays_video_offline(package_root, pool, tmp_path):
    assert_plays_offline(pool, package_root / "usr/bin/fogrelay", tmp_path / "state")


def test_source_tree_builds_and_plays_video_offline(pool, tmp_path):
    tree = tmp_path / "source"
    for path in list_source_files(REPOSITORY):
        (tree / path).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / path, tree / path, follow_symlinks=False)
    run_command(*LOW_PRIORITY, "make", "build", cwd=tree, timeout_s=1800)
    # Without DESTDIR, the files with absolute destinations would replace those in /etc.
    options = ["--prefix", "/usr", "--component", "server"]
    run_command("env", f"DESTDIR={tmp_path}", "cmake", "--install", tree / "build", *options)
    shutil.rmtree(tree)
    assert_plays_offline(pool, tmp_path / "usr/bin/fogrelay", tmp_path / "state")


@shares_packages
def test_packaged_units_and_configuration_form_a_cluster(package_root, pool, tmp_path):
    """Follows docs/configuration.md for one machine, with every absolute path below `root`."""
    root = shutil.copytree(package_root, tmp_path / "root", symlinks=True)
    program, config_directory = root / "usr/bin/fogrelay", root / "etc/fogrelay"
    keys = config_directory / "keys"
    public_keys = run_command(program, "keygen", "--key-dir", keys).stdout
    (root / "etc/fogrelay-fog/keys").mkdir()
    for arguments, path in [
        (["fog", "--node-id", 1], root / "etc/fogrelay-fog/keys/token"),
        (["operator"], keys / "control_secret"),
    ]:
        run_command(program, "token", *arguments, "--key-dir", keys, "--output", path)
    login_key_path = tmp_path / "login_private_key"
    run_command("openssl", "ecparam", "-name", "P-256", "-genkey", "-noout", "-out", login_key_path)
    public_key_path = keys / "viewer_token_public_key"
    run_command("openssl", "pkey", "-in", login_key_path, "-pubout", "-out", public_key_path)
    options = ["--private-key-file", login_key_path, "--output", keys / "viewer_token"]
    run_command(program, "token", "viewer", "--subject", "alice", *options)

    # Enables each commented key too, except those for three origins or another login service.
    other_keys = "etcd_endpoints|issuer|audience|jwks_url|required_|bind|enrolment_"
    for path in root.glob("etc/*/*.toml"):
        text = path.read_text().partition("\n# [")[0]  # Optional tables stay disabled.
        text = re.sub(rf"^# (?!{other_keys})(\w+ = )", r"\1", text, flags=re.MULTILINE)
        text = re.sub(r'(\w+_public_key = "REPLACE"\n)+', public_keys, text)
        path.write_text(text.replace('"/var/', f'"{root}/var/'))
    (config_directory / "prefixes.csv").write_text("prefix,site_id\n127.0.0.0/8,0\n")
    shutil.copy(config_directory / "cluster.toml", root / "etc/fogrelay-fog")

    namespace = Namespace(pool)
    processes = {}
    for unit_path in root.glob("lib/systemd/system/*.service"):
        command = re.search(r"^ExecStart=(.*)", unit_path.read_text(), re.MULTILINE)[1]
        arguments = [f"{root}{word}" if word[0] == "/" else word for word in shlex.split(command)]
        processes[unit_path.stem] = pool.start_process(unit_path.stem, namespace.prefix + arguments)
    assert len(processes) == 7
    wait_for_log(processes["fogrelay-origin"], "] ready")
    encoder = """ffmpeg -v error -re -f lavfi -i testsrc2=s=320x180:r=25 -c:v libx264
        -preset ultrafast -tune zerolatency -g 25 -f mpegts"""
    source = tomllib.loads((config_directory / "origin.toml").read_text())["input"]
    source += "?passphrase=" + (keys / "input_passphrase").read_text().strip()
    pool.start_process("encoder", [*namespace.prefix, *encoder.split(), source])
    wait_for_log(processes["fogrelay-fog"], "] ready")
    wait_for_log(processes["fogrelay-packager"], "] ready")
    wait_for_log(processes["fogrelay-enrolment"], "] ready")

    events_path = tmp_path / "events.jsonl"
    command = [
        program,
        "play",
        "--config",
        config_directory / "player.toml",
        "--events",
        events_path,
    ]
    player = Player(pool.start_process("player", namespace.prefix + command), None, events_path)
    wait_until(lambda: any(event["fog_bytes"] for event in player.read_events("play")), "fog bytes")
    control = [program, "control", "--config", config_directory / "operator.toml", "freeze-joins"]
    assert "1 of 1 edges" in run_command(*namespace.prefix, *control).stdout
    assert [name for name, process in processes.items() if process.poll() is not None] == []
