"""The configuration reference, and errors in the files of each role."""

import os
import re
import subprocess
import tomllib
from pathlib import Path

import pytest
from processes import BUILD_DIRECTORY, REPOSITORY, run_command, run_fogrelay

READER_PATHS = [
    "apps/config/cluster_config.cpp",
    "apps/player_host/player_config.cpp",
    "apps/fleet/enrolment_server.cpp",
    "apps/fog_service/fog_config.cpp",
    "apps/server/server_config.cpp",
    "apps/server/track_config.cpp",
    "apps/server/login_keys.cpp",
    "apps/config/key_ring_file.cpp",
]
CLUSTER = """
[[sites]]
id = 0
edge = "127.0.0.1:7000"
scheduler = "127.0.0.1:7001"
"""
SERVER = """
cluster_file = "cluster.toml"
cluster_secret_file = "keys/cluster_secret"
state_directory = "state"
"""
VIEWER_TOKENS = 'viewer_tokens.key_file = "keys/viewer_token_secret"\n'
ETCD_TLS = 'etcd_tls = { ca_file = "absent.crt", certificate_file = "a", key_file = "b" }'
CONFIGS = {
    "origin": SERVER
    + 'signing_seed_file = "keys/signing_seed"\norigins = ["127.0.0.1:7002"]\n'
    + "mean_rate_kbps = 4000\n",
    "edge": SERVER + VIEWER_TOKENS + 'site_id = 0\norigins = ["127.0.0.1:7002"]\negress_mbps = 9\n',
    "scheduler": SERVER + VIEWER_TOKENS + "site_id = 0\n",
    "fog": f'cluster_file = "cluster.toml"\ntoken = "1.{"0" * 32}"\nupload_mbps = 9\n',
}


def write_config(directory, role, text):
    public_keys = run_fogrelay("keygen", "--key-dir", directory / "keys").stdout
    (directory / "cluster.toml").write_text(public_keys + CLUSTER)
    config_path = directory / f"{role}.toml"
    config_path.write_text(text)
    return config_path


def test_reference_covers_every_key_and_setting():
    source = "".join((REPOSITORY / "src" / path).read_text() for path in READER_PATHS)
    keys = set(re.findall(r'(?:\.(?:find|get)_\w+\(|read_\w+\(\w*table, )\s*"(\w+)"', source))
    settings = set(re.findall(r"^(\w+) =", run_fogrelay("settings").stdout, re.MULTILINE))
    assert {"egress_mbps", "signing_seed", "edge"} <= keys and "max_packet_size" in settings

    reference = (REPOSITORY / "docs" / "configuration.md").read_text()
    assert keys - set(re.findall(r"`(\w+)`", reference)) == set()
    setting_table = reference.partition("## System settings")[2].partition("\n## ")[0]
    assert set(re.findall(r"^\| `(\w+)`", setting_table, re.MULTILINE)) == settings


@pytest.mark.parametrize(
    ("role", "old_text", "new_text", "expected_message"),
    [
        ("edge", "egress_mbps = 9", 'egress_mbps = "9 Mbps"', 'egress_mbps = "9 Mbps" is invalid'),
        ("edge", "egress_mbps = 9", 'egress_mbps = "9"', "without quotes"),
        ("edge", 'cluster_file = "cluster.toml"', "", "the key cluster_file is missing"),
        ("edge", CONFIGS["edge"], "", "is empty"),
        ("edge", "egress_mbps", "egres_mbps", "egress_mbps is missing; is egres_mbps at"),
        ("edge", "site_id", "admin_listne = 1\nsite_id", "did you mean admin_listen?"),
        ("edge", "site_id", 'settings.overflow_url = "cdn.example"\nsite_id', "https:// URL"),
        ("edge", "site_id", 'settings.overflow_url = "https://"\nsite_id', "https:// URL"),
        ("edge", "site_id", 'viewer_tokens.jwks_url = "http://a.example"\nsite_id', "https://"),
        ("edge", "site_id", 'viewer_tokens.jwks_url = "http://127.0.0.1.a/"\nsite_id', "https://"),
        ("edge", "site_id", 'viewer_tokens.required_claim = "a"\nsite_id', "required_value"),
        ("edge", "127.0.0.1:7002", "origin.example", 'not "origin.example"'),
        ("edge", "keys/cluster_secret", "keys/signing_seed", "does not belong to the cluster"),
        ("edge", "site_id = 0", "site_id = 0\nsite = 1", "unknown key site = 1"),
        ("scheduler", "site_id = 0", "site_id = 3", "site_id = 3 is invalid"),
        ("scheduler", "site_id", 'viewer_tokens.algorithm = "es256"\nsite_id', "P-256 public key"),
        ("scheduler", "site_id", 'viewer_tokens.algorithm = "none"\nsite_id', '"none" is invalid'),
        ("origin", "keys/signing_seed", "keys/absent", "keys/absent: No such file"),
        ("origin", "4000", '4000\ninput = "srt://:9000"', "input_passphrase_file is missing"),
        ("origin", "4000", f"4000\n{ETCD_TLS}", "absent.crt: No such file"),
        ("origin", "4000", "4000\npeak_rate_kbps = 3000", "peak_rate_kbps = 3000 is invalid"),
        ("origin", "4000", "4000\nbuffer_kbit = 2", "buffer_kbit = 2 is invalid"),
        ("origin", "4000", '4000\nstream = "a b"', 'stream = "a b" is invalid'),
        ("origin", "4000", "4000\n[[tracks]]\nmean_rate_kbps = 4000", "has the name main/4000k"),
        ("origin", "4000", "4000\n[[tracks]]\nmean_rate_kbps = 900\ntrack_id = 0", "has the id 0"),
        ("origin", "4000", "4000\n[[tracks]]\nmean_rate_kbps = 900\nrate = 1", "unknown key"),
        ("origin", '2"]', '2", "[::1]:1", "[::1]:2"]\norigin_index = 0', "three origins need etcd"),
        ("fog", '"1.', '"1:', "token = (not shown) is invalid"),
        ("fog", "= 9", "= 9\nmonthly_quota_gb = 5", "it needs state_directory"),
    ],
)
def test_error_names_the_file_and_the_cause(tmp_path, role, old_text, new_text, expected_message):
    config_path = write_config(tmp_path, role, CONFIGS[role].replace(old_text, new_text, 1))
    result = run_fogrelay(role, "--config", config_path, check=False, timeout_s=10)
    assert result.returncode == 1
    assert str(config_path) in result.stderr and expected_message in result.stderr


@pytest.mark.parametrize("role", ["origin", "edge", "scheduler"])
def test_check_validates_without_starting(tmp_path, role):
    arguments = [role, "--config", write_config(tmp_path, role, CONFIGS[role]), "--check"]
    run_fogrelay(*arguments, timeout_s=10)
    assert not (tmp_path / "state").exists()
    (tmp_path / "keys" / "cluster_secret").unlink()
    assert "cluster_secret: No such file" in run_fogrelay(*arguments, check=False).stderr


def test_only_controls_read_the_control_secret(tmp_path):
    config_path = tmp_path / "operator.toml"
    config_path.write_text('control_secret_file = "absent"\norigin_admins = ["127.0.0.1:1"]\n')
    run_fogrelay("dashboard", "--config", config_path, "--check", timeout_s=10)
    result = run_fogrelay("control", "--config", config_path, "reset-rate", check=False)
    assert result.returncode == 1 and "absent: No such file" in result.stderr


def test_logs_carry_a_priority_only_in_the_journal(tmp_path):
    text = CONFIGS["origin"] + 'bind = "127.0.0.1:0"\nadmin_listen = "192.0.2.1:1"\n'
    command = [BUILD_DIRECTORY / "bin/fogrelay", "origin", "--config"]
    command.append(write_config(tmp_path, "origin", text))
    for inode_offset, expected_prefixes in [(0, ("<6>rec", "<3>fog")), (1, ("[20", "fogrelay:"))]:
        with (tmp_path / "log").open("w+") as log:
            status = os.fstat(log.fileno())
            environment = {"JOURNAL_STREAM": f"{status.st_dev}:{status.st_ino + inode_offset}"}
            subprocess.run(command, stderr=log, env=environment, timeout=10, check=False)
            log.seek(0)
            lines = log.readlines()
        assert lines[0].startswith(expected_prefixes[0])
        assert lines[-1].startswith(expected_prefixes[1])


def test_only_a_secret_from_keygen_is_an_hs256_key_by_default(tmp_path: Path) -> None:
    config_path = write_config(tmp_path, "edge", CONFIGS["edge"])
    key_path = tmp_path / "keys" / "viewer_token_secret"
    arguments = ["edge", "--config", config_path, "--check"]
    run_fogrelay(*arguments)
    private_key = run_command("openssl", "ecparam", "-name", "prime256v1", "-genkey").stdout
    public_key = run_command("openssl", "pkey", "-pubout", input=private_key).stdout
    key_path.write_text(public_key)
    run_fogrelay(*arguments)
    # As a secret, this public text would let anyone issue tokens.
    key_path.write_text("".join(public_key.splitlines()[1:-1]))
    assert 'needs algorithm = "HS256"' in run_fogrelay(*arguments, check=False).stderr
    config_path.write_text('viewer_tokens.algorithm = "HS256"\n' + config_path.read_text())
    run_fogrelay(*arguments)


@pytest.mark.parametrize("role", ["edge", "scheduler"])
def test_sample_file_gives_a_site_only_the_public_login_key(role: str) -> None:
    text = (REPOSITORY / "packaging" / "config" / f"{role}.toml").read_text()
    assert tomllib.loads(text)["viewer_tokens"] == {"key_file": "keys/viewer_token_public_key"}
