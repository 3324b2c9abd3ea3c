"""What `configure` and `deploy` leave on the machines after a change. No server runs."""

import os
import re
import secrets
import shutil
import tomllib
from pathlib import Path

import pytest
from processes import run_command, run_fogrelay
from test_deployment import install_fake_programs

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mount namespaces need root")

SITE_IPS = ("10.0.1.1", "10.0.1.2")
ORIGIN_IPS = ("10.0.0.1", "10.0.0.2", "10.0.0.3")
SITE_KEY_NAMES = {"cluster_secret", "operators", "viewer_token_public_key"}


class Deployment:
    def __init__(self, directory):
        self.directory, self.cluster = directory, directory / "cluster"
        self.environment = install_fake_programs(directory)

    def run_configure(self, origin_ips=ORIGIN_IPS[:1], site_ips=SITE_IPS, text="", check=True):
        describe_machine = 'host = "{0}"\nadmin_ip = "{0}"\n'.format
        tables = [f"[[origins]]\n{describe_machine(ip)}" for ip in origin_ips]
        for index, ip in enumerate(site_ips):
            tables.append(f"[[sites]]\nid = {index}\negress_mbps = 50\n{describe_machine(ip)}")
        path = self.directory / "deployment.toml"
        path.write_text("".join(tables) + f"[origin]\nmean_rate_kbps = 500\n{text}")
        return run_fogrelay("configure", path, "--output-dir", self.cluster, check=check)

    def run_script(self, name="deploy", cluster=None, check=True):
        return run_command((cluster or self.cluster) / name, env=self.environment, check=check)

    def deploy_machines(self, **options):
        self.run_configure(**options)
        for path in self.directory.glob("etc/*/systemctl-calls"):
            path.write_text("")
        return self.run_script()

    def remove_generated_files(self):
        """Leaves only keys/, as after a restore of a current backup."""
        backup = (self.cluster / "keys").rename(self.directory / "backup")
        shutil.rmtree(self.cluster)
        self.cluster.mkdir()
        backup.rename(self.cluster / "keys")

    def read_file(self, ip, name):
        return (self.directory / "etc" / ip / name).read_text()

    def list_keys(self, ip):
        return set(os.listdir(self.directory / "etc" / ip / "fogrelay" / "keys"))

    def get_off_path(self, ip):
        return self.directory / "etc" / f"{ip}.off"

    def list_etcd_directories(self, ips):
        return {re.search("DATA_DIR=(.*)", self.read_file(ip, "default/etcd"))[1] for ip in ips}


@pytest.fixture
def deployment(tmp_path):
    return Deployment(tmp_path)


def replace_key_file(key_directory: Path, name: str) -> str:
    """Writes another valid version of the file, and returns it."""
    text = secrets.token_hex(32) + "\n"
    if name == "viewer_token_public_key":
        options = ["-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256"]
        private_key = run_command("openssl", "genpkey", *options).stdout
        text = run_command("openssl", "pkey", "-pubout", input=private_key).stdout
    (key_directory / name).write_text(text)
    return text


def stage_keys(cluster):
    """Runs the first step of a rotation, without servers."""
    options = ["--config", cluster / "operator.toml", "--key-dir", cluster / "keys"]
    text = (cluster / "operator.toml").read_text()
    (cluster / "operator.toml").write_text(re.sub(r"10\.0\.(\d)\.", r"127.77.\1.", text))
    run_fogrelay("rotate", *options, "--skip-unreachable", "--sync-command", "false", check=False)
    assert "generations" in (cluster / "keys" / "cluster_secret").read_text()


def test_moved_origin_stops_and_its_machine_loses_its_keys(deployment):
    deployment.deploy_machines(origin_ips=SITE_IPS[:1])
    certificate_path = deployment.directory / "etc" / SITE_IPS[0] / "fogrelay/keys/edge.pem"
    certificate_path.write_text("the operator's own file")
    deployment.deploy_machines()
    assert deployment.list_keys(SITE_IPS[0]) == SITE_KEY_NAMES | {"edge.pem"}
    assert "disable --now fogrelay-origin" in deployment.read_file(SITE_IPS[0], "systemctl-calls")

    deployment.get_off_path(ORIGIN_IPS[0]).touch()
    assert "has left" in deployment.deploy_machines(origin_ips=ORIGIN_IPS[1:2]).stderr
    deployment.get_off_path(ORIGIN_IPS[0]).unlink()
    deployment.run_script()
    assert deployment.list_keys(ORIGIN_IPS[0]) == set()
    assert "disable --now fogrelay-origin" in deployment.read_file(ORIGIN_IPS[0], "systemctl-calls")


def test_machine_with_a_new_admin_ip_keeps_its_services(deployment):
    deployment.deploy_machines()
    (deployment.directory / "etc" / "10.0.2.1").symlink_to(SITE_IPS[0])
    deployment.deploy_machines(site_ips=("10.0.2.1",))
    assert "disable" not in deployment.read_file(SITE_IPS[0], "systemctl-calls")
    assert deployment.list_keys(SITE_IPS[1]) == set()
    deployment.get_off_path(SITE_IPS[0]).touch()
    assert "has left" not in deployment.run_script().stderr


def test_machine_that_is_off_does_not_hold_up_the_others(deployment):
    deployment.deploy_machines()
    deployment.get_off_path(SITE_IPS[0]).touch()
    deployment.run_configure(site_ips=(*SITE_IPS, "10.0.1.3"))
    result = deployment.run_script(check=False)
    assert result.returncode == 75 and SITE_IPS[0] in result.stderr
    assert "fogrelay-edge" in deployment.read_file("10.0.1.3", "systemctl-calls")


def test_only_the_first_deployment_records_its_site_list_version(deployment):
    deployment.run_configure(site_ips=SITE_IPS[:1])
    for site_ips in (SITE_IPS, (*SITE_IPS, "10.0.1.3")):
        deployment.deploy_machines(site_ips=site_ips)
        text = deployment.read_file(ORIGIN_IPS[0], "fogrelay/first-cluster.toml")
        assert tomllib.loads(text)["site_list_version"] == 1
    deployment.deploy_machines(origin_ips=ORIGIN_IPS[1:2])
    with pytest.raises(FileNotFoundError):
        deployment.read_file(ORIGIN_IPS[1], "fogrelay/first-cluster.toml")


def test_later_origin_gets_the_sites_of_the_first_deployment(deployment):
    deployment.deploy_machines(site_ips=SITE_IPS[:1])
    deployment.deploy_machines(origin_ips=ORIGIN_IPS[1:2])
    text = deployment.read_file(ORIGIN_IPS[1], "fogrelay/first-sites.toml")
    assert len(tomllib.loads(text)["sites"]) == 1


def test_comment_of_a_replaced_secret_is_no_generation(tmp_path):
    functions_path = Path(__file__).parents[2] / "src/apps/launcher/scripts/deploy-functions"
    path = tmp_path / "cluster_secret"

    def describe_keys(text):
        path.write_text(text)
        return run_command("sh", "-c", '. "$0"; describe_keys "$1"', functions_path, path).stdout

    secret_line = f"{secrets.token_hex(32)}\n"
    description = describe_keys(secret_line)
    assert len(description.split()) == 2
    assert describe_keys(f"{secret_line}# Replaces: {secrets.token_hex(32)}\n") == description


def test_installed_files_are_readable_with_a_strict_umask(deployment):
    previous_umask = os.umask(0o077)
    try:
        deployment.deploy_machines()
    finally:
        os.umask(previous_umask)
    paths = deployment.directory.glob("etc/*/fogrelay/*.toml")
    statuses = [(path.name == "origin.toml", path.stat()) for path in paths]
    # The input's URL in origin.toml may have a key, so only the service's group reads it.
    assert {
        (is_origin, status.st_gid, status.st_mode & 0o777) for is_origin, status in statuses
    } == {(True, 990, 0o640), (False, 990, 0o644)}


def test_restored_keys_are_no_first_deployment(deployment, tmp_path):
    deployment.deploy_machines()
    backup = (deployment.cluster / "keys").rename(tmp_path / "backup")
    shutil.rmtree(deployment.cluster)
    shutil.rmtree(deployment.directory / "etc" / ORIGIN_IPS[0])
    deployment.run_configure()
    shutil.rmtree(deployment.cluster / "keys")
    backup.rename(deployment.cluster / "keys")
    (deployment.cluster / "cluster.toml").unlink()
    deployment.deploy_machines()
    with pytest.raises(FileNotFoundError):
        deployment.read_file(ORIGIN_IPS[0], "fogrelay/first-cluster.toml")


def test_early_copy_with_a_moved_origin_is_no_first_deployment(deployment, tmp_path):
    deployment.run_configure()
    backup = shutil.copytree(deployment.cluster, tmp_path / "backup", symlinks=True)
    deployment.run_script()
    deployment.cluster = backup
    deployment.deploy_machines(origin_ips=ORIGIN_IPS[1:2])
    with pytest.raises(FileNotFoundError):
        deployment.read_file(ORIGIN_IPS[1], "fogrelay/first-cluster.toml")


def test_copy_from_before_the_first_deployment_is_no_first_deployment(deployment, tmp_path):
    deployment.run_configure()
    backup = shutil.copytree(deployment.cluster, tmp_path / "backup", symlinks=True)
    deployment.run_script()
    assert not list(deployment.directory.glob("etc/*/fogrelay/redeployed"))
    shutil.rmtree(deployment.directory / "etc" / ORIGIN_IPS[0])
    deployment.cluster = backup
    deployment.run_script()
    with pytest.raises(FileNotFoundError):
        deployment.read_file(ORIGIN_IPS[0], "fogrelay/first-cluster.toml")
    for ip in (ORIGIN_IPS[0], SITE_IPS[0]):
        assert deployment.read_file(ip, "fogrelay/redeployed") == ""


def test_other_keys_never_replace_those_of_the_machines(deployment):
    deployment.deploy_machines()
    secret = deployment.read_file(SITE_IPS[0], "fogrelay/keys/cluster_secret")
    shutil.rmtree(deployment.cluster / "keys")
    assert "Restore it from a backup" in deployment.run_configure(check=False).stderr
    assert deployment.run_script(check=False).returncode == 1
    shutil.rmtree(deployment.cluster)
    deployment.run_configure()
    assert "another cluster's" in deployment.run_script(check=False).stderr
    assert deployment.read_file(SITE_IPS[0], "fogrelay/keys/cluster_secret") == secret


def test_only_the_first_of_two_rotations_reaches_the_machines(deployment, tmp_path):
    deployment.deploy_machines()
    earlier, rival = (
        shutil.copytree(deployment.cluster, tmp_path / name, symlinks=True) for name in "ab"
    )
    stage_keys(deployment.cluster)
    stage_keys(rival)
    deployment.run_script("copy-keys")
    for cluster in (earlier, rival):
        assert deployment.run_script("copy-keys", cluster, check=False).returncode == 1
    for ip in (ORIGIN_IPS[0], *SITE_IPS):
        installed_text = deployment.read_file(ip, "fogrelay/keys/cluster_secret")
        assert installed_text == (deployment.cluster / "keys" / "cluster_secret").read_text()


@pytest.mark.parametrize("name", ["viewer_token_public_key", "operators", "input_passphrase"])
def test_backup_does_not_replace_a_key_file_that_has_changed_since(deployment, tmp_path, name):
    deployment.deploy_machines(origin_ips=SITE_IPS[:1])
    backup = shutil.copytree(deployment.cluster, tmp_path / "backup", symlinks=True)
    second_text = replace_key_file(deployment.cluster / "keys", name)
    deployment.run_script("copy-keys")
    result = deployment.run_script(cluster=backup, check=False)
    assert result.returncode == 1 and name in result.stderr
    assert deployment.read_file(SITE_IPS[0], f"fogrelay/keys/{name}") == second_text
    for text in (second_text, replace_key_file(tmp_path, name)):
        (backup / "keys" / name).write_text(text)
        deployment.run_script(cluster=backup)
        assert deployment.read_file(SITE_IPS[0], f"fogrelay/keys/{name}") == text


@pytest.mark.parametrize("script_name", ["deploy", "copy-keys"])
@pytest.mark.parametrize("runs_configure", [False, True])
def test_restore_does_not_replace_the_signing_seed_of_a_rotation(
    deployment: Deployment, tmp_path: Path, script_name: str, runs_configure: bool
) -> None:
    deployment.deploy_machines()
    key_directory = deployment.cluster / "keys"
    installed_directory = tmp_path / "etc" / ORIGIN_IPS[0] / "fogrelay" / "keys"
    backup = shutil.copytree(key_directory, tmp_path / "backup")
    stage_keys(deployment.cluster)
    deployment.run_script("copy-keys")
    seed_text = (installed_directory / "signing_seed").read_text()
    shutil.copytree(backup, key_directory, dirs_exist_ok=True)
    error_text = deployment.run_script(script_name, check=False).stderr
    assert "cluster_secret is newer" in error_text and "signing_seed is newer" in error_text

    shutil.copy(installed_directory / "cluster_secret", key_directory)
    if runs_configure:
        assert deployment.run_configure(check=False).returncode == 1
    assert deployment.run_script(script_name, check=False).returncode == 1
    assert (installed_directory / "signing_seed").read_text() == seed_text
    shutil.copy(installed_directory / "signing_seed", key_directory)
    deployment.deploy_machines()


@pytest.mark.parametrize("name", ["viewer_token_public_key", "signing_seed", "pull_secret"])
def test_key_file_with_which_a_server_cannot_start_is_not_installed(
    deployment: Deployment, name: str
) -> None:
    deployment.deploy_machines(origin_ips=SITE_IPS[:1])
    text = deployment.read_file(SITE_IPS[0], f"fogrelay/keys/{name}")
    (deployment.cluster / "keys" / name).write_text("")
    result = deployment.run_script("copy-keys", check=False)
    assert result.returncode == 1 and "could not start" in result.stderr
    assert deployment.read_file(SITE_IPS[0], f"fogrelay/keys/{name}") == text


def test_version_of_a_machine_that_was_off_does_not_count_as_newer(
    deployment: Deployment, tmp_path: Path
) -> None:
    name, key_directory = "viewer_token_public_key", deployment.cluster / "keys"
    deployment.deploy_machines()
    backup = shutil.copytree(key_directory, tmp_path / "backup")
    second_text = replace_key_file(key_directory, name)
    deployment.run_script()
    deployment.get_off_path(SITE_IPS[1]).touch()
    third_text = replace_key_file(key_directory, name)
    assert deployment.run_script(check=False).returncode == 75
    deployment.get_off_path(SITE_IPS[1]).unlink()

    shutil.copytree(backup, key_directory, dirs_exist_ok=True)
    (key_directory / name).write_text(second_text)
    assert "is newer" in deployment.run_script(check=False).stderr
    shutil.copytree(backup, key_directory, dirs_exist_ok=True)
    (key_directory / name).write_text(third_text)
    deployment.run_script()
    assert deployment.read_file(SITE_IPS[1], f"fogrelay/keys/{name}") == third_text


def test_backup_does_not_replace_a_renewed_key_that_the_operator_has_added(
    deployment: Deployment, tmp_path: Path
) -> None:
    deployment.run_configure()
    path = deployment.cluster / "machines" / SITE_IPS[0] / "keys" / "edge-key.pem"
    path.write_text("first")
    deployment.run_script()
    backup = shutil.copytree(deployment.cluster, tmp_path / "backup", symlinks=True)
    path.write_text("second")
    deployment.run_script()
    assert "edge-key.pem is newer" in deployment.run_script(cluster=backup, check=False).stderr
    assert deployment.read_file(SITE_IPS[0], "fogrelay/keys/edge-key.pem") == "second"


def test_backup_does_not_replace_a_newer_key_file_of_a_role_that_moves(deployment, tmp_path):
    deployment.deploy_machines()
    key_directory = deployment.cluster / "keys"
    backup = shutil.copytree(key_directory, tmp_path / "backup")
    (key_directory / "input_passphrase").write_text("the second passphrase")
    deployment.run_script("copy-keys")
    shutil.copytree(backup, key_directory, dirs_exist_ok=True)
    deployment.run_configure(origin_ips=ORIGIN_IPS[1:2])
    result = deployment.run_script(check=False)
    assert result.returncode == 1 and "input_passphrase" in result.stderr
    (key_directory / "input_passphrase").write_text("the second passphrase")
    deployment.run_script()
    assert deployment.list_keys(ORIGIN_IPS[0]) == set()


def test_backup_from_before_a_rotation_is_refused_if_all_roles_move(deployment, tmp_path):
    deployment.deploy_machines()
    key_directory = deployment.cluster / "keys"
    backup = shutil.copytree(key_directory, tmp_path / "backup")
    stage_keys(deployment.cluster)
    deployment.run_script("copy-keys")
    shutil.copytree(backup, key_directory, dirs_exist_ok=True)
    deployment.run_configure(origin_ips=ORIGIN_IPS[1:2], site_ips=("10.0.1.3",))
    result = deployment.run_script(check=False)
    assert result.returncode == 1 and ORIGIN_IPS[0] in result.stderr


def test_restored_keys_give_a_higher_site_list_version(deployment):
    def read_version():
        cluster = tomllib.loads((deployment.cluster / "cluster.toml").read_text())
        return cluster.get("site_list_version", 0)

    deployment.run_configure(site_ips=SITE_IPS[:1])
    deployment.run_configure()
    assert read_version() == 1
    (deployment.cluster / "cluster.toml").unlink()
    assert "set-sites" in deployment.run_configure().stdout
    assert read_version() > 1


def test_failed_configure_is_not_deployed_and_its_advice_is_kept(deployment):
    deployment.deploy_machines(site_ips=SITE_IPS[:1])
    assert deployment.run_configure(text="buffer_kbits = 1\n", check=False).returncode == 1
    assert "configure` failed" in deployment.run_script(check=False).stderr
    assert "buffer_kbits" not in deployment.read_file(ORIGIN_IPS[0], "fogrelay/origin.toml")
    assert "set-sites" in deployment.run_configure().stdout


def test_malformed_deployment_file_stops_deploy(deployment: Deployment) -> None:
    deployment.deploy_machines()
    assert deployment.run_configure(text="[[sites", check=False).returncode == 1
    assert "configure` failed" in deployment.run_script(check=False).stderr


def test_web_port_is_443_unless_the_settings_close_it(deployment):
    def read_settings():
        return tomllib.loads((deployment.cluster / "cluster.toml").read_text())["settings"]

    deployment.run_configure()
    assert read_settings()["edge_web_port"] == "443"
    deployment.deploy_machines(text="[settings]\nedge_web_port = 0\n")
    assert "edge_web_port" not in read_settings()


def test_only_edges_get_the_overflow_url(deployment):
    url = "https://cdn.example.com/index.m3u8"
    deployment.deploy_machines(text=f'[settings]\noverflow_url = "{url}"\n')
    assert url not in (deployment.cluster / "cluster.toml").read_text()
    edge = tomllib.loads(deployment.read_file(SITE_IPS[0], "fogrelay/edge.toml"))
    assert url in deployment.read_file(SITE_IPS[0], f"fogrelay/{edge['cluster_file']}")


def test_etcd_gets_renewed_certificates_and_keeps_its_cluster(deployment):
    deployment.deploy_machines(origin_ips=ORIGIN_IPS)
    directories = deployment.list_etcd_directories(ORIGIN_IPS)
    deployment.deploy_machines(origin_ips=ORIGIN_IPS)
    assert "restart" not in deployment.read_file(ORIGIN_IPS[0], "systemctl-calls")
    for path in deployment.cluster.glob("keys/etcd-*"):
        path.unlink()
    deployment.deploy_machines(origin_ips=ORIGIN_IPS)
    assert deployment.list_etcd_directories(ORIGIN_IPS) == directories
    for ip in ORIGIN_IPS:
        certificate = (deployment.cluster / "keys" / f"etcd-{ip}.crt").read_text()
        assert deployment.read_file(ip, "etcd/etcd.crt") == certificate
        assert "restart --no-block etcd" in deployment.read_file(ip, "systemctl-calls")
        unit_text = deployment.read_file(ip, "systemd/system/etcd.service.d/fogrelay.conf")
        assert "After=network-online.target" in unit_text and "Restart=always" in unit_text


def test_etcd_is_created_anew_for_a_moved_or_destroyed_origin(deployment):
    moved_ips = (*ORIGIN_IPS[:2], "10.0.0.4")
    deployment.deploy_machines(origin_ips=ORIGIN_IPS)
    directories = deployment.list_etcd_directories(ORIGIN_IPS)
    deployment.run_configure(origin_ips=moved_ips)
    deployment.get_off_path(ORIGIN_IPS[0]).touch()
    assert "needs all three origins" in deployment.run_script(check=False).stderr
    deployment.get_off_path(ORIGIN_IPS[0]).unlink()
    for destroyed_count in range(3):
        for ip in moved_ips[:destroyed_count]:
            shutil.rmtree(deployment.directory / "etc" / ip)
        deployment.run_script()
        (directory,) = deployment.list_etcd_directories(moved_ips)
        assert directory not in directories
        directories.add(directory)
    assert "disable --now etcd" in deployment.read_file(ORIGIN_IPS[2], "systemctl-calls")


def test_moved_origin_gets_the_earlier_track_ids_also_after_a_restore(deployment):
    format_track = (
        '[[origin.tracks]]\nstream = "{}"\ninput = "clock"\nmean_rate_kbps = 500\n'.format
    )
    deployment.run_configure(text="".join(map(format_track, ["rehearsal", "final", "studio"])))
    text = format_track("final") + format_track("studio")
    deployment.run_configure(text=text)
    shutil.rmtree(deployment.cluster / "machines")
    deployment.deploy_machines(origin_ips=ORIGIN_IPS[1:2], text=text)
    tracks = tomllib.loads(deployment.read_file(ORIGIN_IPS[1], "fogrelay/origin.toml"))["tracks"]
    assert [track.get("track_id") for track in tracks] == [2, 3]


def test_origin_that_moves_in_a_restore_stops(deployment):
    deployment.deploy_machines()
    shutil.rmtree(deployment.cluster / "machines")
    (deployment.cluster / "machines.txt").unlink()
    deployment.deploy_machines(origin_ips=ORIGIN_IPS[1:2])
    assert deployment.list_keys(ORIGIN_IPS[0]) == set()
    assert "disable --now fogrelay-origin" in deployment.read_file(ORIGIN_IPS[0], "systemctl-calls")


def test_former_machine_that_was_off_stops_after_a_restore(deployment):
    deployment.deploy_machines()
    off_path = deployment.get_off_path(ORIGIN_IPS[0])
    off_path.touch()
    deployment.run_configure(origin_ips=ORIGIN_IPS[1:2])
    deployment.remove_generated_files()
    assert "has left" in deployment.deploy_machines(origin_ips=ORIGIN_IPS[1:2]).stderr
    deployment.remove_generated_files()
    off_path.unlink()
    deployment.deploy_machines(origin_ips=ORIGIN_IPS[1:2])
    assert deployment.list_keys(ORIGIN_IPS[0]) == set()
    assert "disable --now fogrelay-origin" in deployment.read_file(ORIGIN_IPS[0], "systemctl-calls")
    deployment.remove_generated_files()
    off_path.touch()
    assert "has left" not in deployment.deploy_machines(origin_ips=ORIGIN_IPS[1:2]).stderr


def test_former_machine_whose_directory_is_deleted_is_not_contacted_again(deployment):
    deployment.deploy_machines()
    deployment.get_off_path(SITE_IPS[1]).touch()
    assert "has left" in deployment.deploy_machines(site_ips=SITE_IPS[:1]).stderr
    shutil.rmtree(deployment.cluster / "machines" / SITE_IPS[1])
    assert "has left" not in deployment.deploy_machines(site_ips=SITE_IPS[:1]).stderr


def test_failure_to_disable_a_unit_is_ignored_only_if_its_package_is_removed(deployment):
    deployment.deploy_machines()
    deployment.run_configure(site_ips=SITE_IPS[:1])
    for state, exit_code, key_names in [("loaded", 1, SITE_KEY_NAMES), ("not-found", 0, set())]:
        (deployment.directory / "bin" / "systemctl").write_text(
            f"#!/bin/sh\ncase $1 in disable) exit 1 ;; show) echo {state} ;; esac\n"
        )
        assert deployment.run_script(check=False).returncode == exit_code
        assert deployment.list_keys(SITE_IPS[1]) == key_names


def test_backup_does_not_replace_renewed_etcd_certificates(deployment, tmp_path):
    def renew_certificates():
        for path in deployment.cluster.glob("keys/etcd-*"):
            path.unlink()
        deployment.deploy_machines(origin_ips=ORIGIN_IPS)
        return deployment.read_file(ORIGIN_IPS[0], "etcd/etcd-ca.crt")

    deployment.deploy_machines(origin_ips=ORIGIN_IPS)
    backup = shutil.copytree(deployment.cluster, tmp_path / "backup", symlinks=True)
    certificate = renew_certificates()
    deployment.cluster = backup
    for script_name in ("deploy", "copy-keys"):
        result = deployment.run_script(script_name, check=False)
        assert result.returncode == 1 and "etcd-ca.crt" in result.stderr
        assert deployment.read_file(ORIGIN_IPS[0], "fogrelay/keys/etcd-ca.crt") == certificate
    assert renew_certificates() != certificate


@pytest.mark.parametrize("is_deployed_before_copy", [True, False])
def test_restore_does_not_reinstall_a_replaced_login_key(
    deployment: Deployment, tmp_path: Path, is_deployed_before_copy: bool
) -> None:
    key_directory = deployment.cluster / "keys"
    public_path = key_directory / "viewer_token_public_key"
    private_path = key_directory / "viewer_token_private_key"
    deployment.run_configure()
    backup_directory = shutil.copytree(key_directory, tmp_path / "backup")
    deployment.run_script()
    curve_option = "ec_paramgen_curve:P-256"
    run_command(
        "openssl", "genpkey", "-algorithm", "EC", "-pkeyopt", curve_option, "-out", private_path
    )
    deployment.deploy_machines()
    current_key = public_path.read_text()

    shutil.rmtree(deployment.cluster)
    shutil.copytree(backup_directory, key_directory)
    deployment.run_configure()
    if is_deployed_before_copy:
        assert "is newer" in deployment.run_script(check=False).stderr
    public_path.write_text(current_key)
    deployment.run_script()
    result = deployment.run_configure(check=False)
    assert result.returncode == 1 and "viewer_token_private_key belongs to" in result.stderr
    private_path.unlink()
    deployment.deploy_machines()
    assert deployment.read_file(SITE_IPS[0], "fogrelay/keys/viewer_token_public_key") == current_key


def test_new_cluster_secret_ends_the_credentials_of_operators(
    deployment: Deployment, tmp_path: Path
) -> None:
    key_directory = deployment.cluster / "keys"
    deployment.run_configure()
    arguments = ["--key-dir", key_directory, "--name", "former", "--output", tmp_path / "former"]
    run_fogrelay("token", "operator", *arguments)
    deployment.run_configure()
    assert (key_directory / "operators").read_text().startswith("former ")
    for name in ("keys/signing_seed", "keys/cluster_secret", "cluster.toml"):
        (deployment.cluster / name).unlink()
    result = deployment.run_configure()
    assert (key_directory / "operators").read_text() == ""
    assert "Issue new credentials" in result.stderr
