"""Installs libfogrelay, and builds its example against the installed copy."""

import os
import re

from host_stalls import count_excused_chunks
from processes import BUILD_DIRECTORY, REPOSITORY, run_command
from stream_checks import assert_no_discards, find_contiguous_run

EXAMPLE_DIRECTORY = REPOSITORY / "examples" / "library"


def install_library(prefix):
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix, "--component", "library")
    return prefix


def build_with_cmake(prefix, directory, source_directory=EXAMPLE_DIRECTORY):
    run_command("cmake", "-S", source_directory, "-B", directory, f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", directory)
    return directory / "record_stream"


def build_with_pkg_config(prefix, program_path):
    pkg_config_directory = next(prefix.rglob("fogrelay.pc")).parent
    environment = os.environ | {"PKG_CONFIG_PATH": str(pkg_config_directory)}
    flags = run_command("pkg-config", "--cflags", "--libs", "fogrelay", env=environment).stdout
    run_command(
        *"cc -std=c99 -pedantic -Wall -Wextra -Werror -o".split(),
        program_path,
        EXAMPLE_DIRECTORY / "record_stream.c",
        f"-Wl,-rpath,{pkg_config_directory.parent}",
        *flags.split(),
    )
    return program_path


def assert_flawless_recording(summary, output_path, source_path, cluster_directory):
    """`summary` is the example's standard output. Returns the number of chunks logged as lost."""
    skip_count = int(re.search(r"skipped (\d+)", summary)[1])
    assert skip_count <= count_excused_chunks(), summary
    lost_chunk_count = skip_count + assert_no_discards(cluster_directory)
    output, source = output_path.read_bytes(), source_path.read_bytes()
    run_offset = find_contiguous_run(output, source, lost_chunk_count)
    assert run_offset is not None, f"{output_path} is not a run of {source_path}"
    return lost_chunk_count
