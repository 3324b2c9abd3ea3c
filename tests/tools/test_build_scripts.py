"""The scripts that fetch the build's dependencies, with stand-ins for apt."""

import os
import subprocess
from pathlib import Path

import pytest

TOOLS_DIRECTORY = Path(__file__).resolve().parents[2] / "tools"
# `update` fails as it does for a vendor's repository without its key.
APT_GET = """
case "$*" in
  indextargets*) echo "deb-src file:/debian bookworm main" ;;
  *update) echo "E: The repository is not signed" >&2; exit 100 ;;
  *--download-only*) echo other > mbedtls_2.28.3.orig.tar.gz; touch sample_1.dsc ;;
  *install*) echo "apt-get has installed" ;;
esac"""


@pytest.fixture
def run_tool(tmp_path):
    for name, script in [("apt-get", APT_GET), ("dpkg-source", 'mkdir "$5"'), ("sudo", '"$@"')]:
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "OS_RELEASE_PATH": "./os-release"}

    def run_with_stand_ins(name, *arguments):
        return subprocess.run(
            [TOOLS_DIRECTORY / name, *arguments],
            cwd=tmp_path,
            env=environment,
            input="missing-package\n",
            capture_output=True,
            text=True,
        )

    return run_with_stand_ins


def test_failing_repository_stops_no_download_but_a_wrong_hash_does(run_tool, tmp_path):
    assert run_tool("fetch-debian-sources", "output", "sample").returncode == 0
    result = run_tool("fetch-debian-sources", "output", "mbedtls")
    assert result.returncode == 1 and "the source of mbedtls differs" in result.stderr
    assert [path.name for path in (tmp_path / "output").iterdir()] == ["sample"]


def test_only_debian_12_installs_and_another_system_learns_what_is_missing(run_tool, tmp_path):
    (tmp_path / "os-release").write_text("VERSION_CODENAME=bookworm")
    assert "apt-get has installed" in run_tool("install-packages", "-").stdout
    (tmp_path / "os-release").write_text('VERSION_CODENAME=noble\nPRETTY_NAME="Ubuntu 24.04"')
    result = run_tool("install-packages", "-")
    assert (result.returncode, result.stdout) == (1, "")
    assert "Ubuntu 24.04" in result.stderr and "missing-package" in result.stderr
