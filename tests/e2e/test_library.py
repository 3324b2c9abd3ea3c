"""libfogrelay, as an application uses an installed copy."""

from cluster import wait_for_log
from library_example import (
    assert_flawless_recording,
    build_with_cmake,
    build_with_pkg_config,
    install_library,
)
from operator_commands import Operator
from processes import run_command
from stream_checks import assert_decodes


def test_example_builds_against_the_installed_library_and_records(
    start_cluster, stream_path, tmp_path
):
    prefix = install_library(tmp_path / "staging").rename(tmp_path / "moved")
    symbols = run_command("nm", "-D", "--defined-only", "-j", next(prefix.rglob("*.so"))).stdout
    assert all(symbol.lower().startswith("fogrelay_") for symbol in symbols.split())

    cmake_program = build_with_cmake(prefix, tmp_path / "example")
    pkg_config_program = build_with_pkg_config(prefix, tmp_path / "record_stream")
    output_path = tmp_path / "output.ts"
    (tmp_path / "invalid.toml").write_text("token = [")
    result = run_command(pkg_config_program, tmp_path / "invalid.toml", output_path, 1, check=False)
    assert result.returncode == 1 and "invalid.toml:1" in result.stderr

    cluster = start_cluster("--input", stream_path, "--site-count", 1, "--fog-count", 3)
    result = run_command(cmake_program, cluster.directory / "player.toml", output_path, 1_500_000)
    assert "admitted" in result.stderr
    lost_chunk_count = assert_flawless_recording(
        result.stdout, output_path, stream_path, cluster.directory
    )
    assert_decodes(output_path, has_loss=lost_chunk_count > 0)

    command = [cmake_program, cluster.directory / "player.toml", output_path, 10**12]
    recorder = cluster.pool.start_process("recorder", command)
    wait_for_log(recorder, "admitted")
    Operator(cluster).send_control("end-match")
    assert recorder.wait(timeout=30) == 0
    assert "ended: The match has ended." in recorder.log_path.read_text()
