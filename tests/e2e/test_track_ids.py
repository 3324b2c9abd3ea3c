"""A track keeps its id when [[tracks]] are removed or reordered."""

import json
import re
from functools import partial

import pytest
from operator_commands import find_free_port
from processes import FOGRELAY, run_fogrelay, stop_process, wait_until
from test_configuration import SERVER, write_config


def format_origin(renditions, origin_count):
    """Each of `renditions` has the form [STREAM/]NAME[=TRACK_ID]."""
    first_port = find_free_port(origin_count + 1)
    origins = [f"127.0.0.1:{first_port + 1 + index}" for index in range(origin_count)]
    text = f'{SERVER}signing_seed_file = "keys/signing_seed"\norigins = {origins}\n'
    if origin_count > 1:
        text += f'origin_index = 0\netcd_endpoints = ["127.0.0.1:{first_port}"]\n'
    for name, _, track_id in (rendition.partition("=") for rendition in renditions):
        stream, _, rendition_name = name.rpartition("/")
        text += f'[[tracks]]\nrendition = "{rendition_name}"\nmean_rate_kbps = 1000\n'
        text += f'stream = "{stream}"\n' if stream else ""
        text += f'input = "udp://127.0.0.1:{find_free_port()}"\n'
        text += f"track_id = {track_id}\n" if track_id else ""
    return text


def read_track_ids(pool, config_path, renditions, origin_count=1):
    """Runs an origin with `renditions`, and returns their ids in the same order."""
    config_path.write_text(format_origin(renditions, origin_count))
    process = pool.start_process("origin", [FOGRELAY, "origin", "--config", config_path])

    def find_listing():
        assert process.poll() is None, process.log_path.read_text()
        arguments = ["--origin-index", 0, "--track-id", 99, "--allow-incomplete", "--output", "-"]
        result = run_fogrelay("fetch", "--config", config_path, *arguments, check=False)
        return re.search(r"only ([\d, ]+)", result.stderr)

    listing = wait_until(find_listing, "the origin's list of tracks")
    stop_process(process)
    return [int(text) for text in listing[1].split(",")]


def test_lone_origin_keeps_the_id_of_each_name(pool, tmp_path):
    config_path = write_config(tmp_path, "origin", "")
    for renditions, expected_ids in [
        (["high", "middle", "low"], [0, 1, 2]),
        (["low", "high", "middle"], [2, 0, 1]),
        (["low", "renamed", "middle"], [2, 0, 1]),
        (["middle"], [1]),
        (["middle", "new", "low"], [1, 3, 2]),
    ]:
        assert read_track_ids(pool, config_path, renditions) == expected_ids, renditions


def test_only_rendition_of_a_stream_keeps_its_id_under_a_new_name(pool, tmp_path):
    config_path = write_config(tmp_path, "origin", "")
    for renditions, expected_ids in [
        (["final/high", "derby/high"], [0, 1]),
        (["derby/middle", "final/middle"], [1, 0]),
        (["final/low"], [0]),
    ]:
        assert read_track_ids(pool, config_path, renditions) == expected_ids, renditions


@pytest.mark.parametrize("track_ids", [(0, 1), (1,)], ids=["with_its_log", "without_its_log"])
def test_default_fetch_omits_a_removed_track(pool, tmp_path, stream_path, track_ids):
    config_path = write_config(tmp_path, "origin", "")

    def fetch_epoch(*arguments):
        command = ["fetch", "--config", config_path, "--manifest", "-", *arguments]
        lines = run_fogrelay(*command, check=False).stdout.splitlines()
        return json.loads(lines[-1])["epoch"] if lines else None

    for track_id in track_ids:
        text = format_origin([f"high={track_id}"], 1)
        config_path.write_text(re.sub(r"udp://[\d.:]+", str(stream_path), text))
        process = pool.start_process("origin", [FOGRELAY, "origin", "--config", config_path])
        epoch = wait_until(partial(fetch_epoch, "--track-id", track_id), "a published chunk")
        assert fetch_epoch() == epoch
        stop_process(process)

    # One of three origins elects no leader, so it has no catalog.
    config_path.write_text(format_origin(["high=1"], 3))
    pool.start_process("origin", [FOGRELAY, "origin", "--config", config_path])
    fetch_survivor_epoch = partial(fetch_epoch, "--origin-index", 0, "--allow-incomplete")
    assert wait_until(fetch_survivor_epoch, "a copy of the stored log") == epoch


def test_one_of_three_origins_refuses_to_start_until_moved_tracks_have_ids(pool, tmp_path):
    config_path = write_config(tmp_path, "origin", "")
    assert read_track_ids(pool, config_path, ["high", "low"], 3) == [0, 1]
    config_path.write_text(format_origin(["low"], 3))
    result = run_fogrelay("origin", "--config", config_path, check=False)
    assert result.returncode == 1 and "track_id = 1 for main/low" in result.stderr
    assert read_track_ids(pool, config_path, ["low=1"], 3) == [1]
