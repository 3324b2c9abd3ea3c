"""Several renditions and streams at the origin, as encoders send them."""

import re
import shlex
import signal
import time

import pytest
from host_stalls import measure_excused_duration_s
from media_streams import FFMPEG, encode_stream, get_publish_command, hash_frames
from operator_commands import Operator, find_free_address
from processes import REPOSITORY, run_command, run_fogrelay, stop_process, wait_until
from stream_checks import assert_no_skips

ORIGIN_ONLY = ["--site-count", 1, "--fog-count", 0]
DOCUMENTED_URL = "srt://127.0.0.1:9000"


def read_documented_commands(url, source_path):
    """Returns the arguments of `fogrelay up` after its state directory, and the ffmpeg command."""
    section = (REPOSITORY / "docs" / "ingest.md").read_text().partition("## Renditions")[2]
    script = re.search(r"(?s)```sh\n(.*?)```", section)[1].replace("\\\n", "")
    script = script.replace(DOCUMENTED_URL, str(url)).replace("match.mp4", str(source_path))
    up_command, ffmpeg_command = map(shlex.split, script.splitlines())
    return up_command[4:], [*FFMPEG, *ffmpeg_command[1:]]


def read_origin_log(cluster):
    return (cluster.directory / cluster.get_members("origin")[0].log).read_text()


def get_origin_metrics(cluster):
    return cluster.get_members("origin")[0].get_metrics()


def wait_for_keyframes(cluster, count):
    wait_until(
        lambda: get_origin_metrics(cluster).get("ingest_random_access_points_total", 0) >= count,
        f"{count} keyframes",
        timeout_s=60,
        interval_s=0.25,
    )


def get_problem_titles(cluster):
    return [problem["title"] for problem in Operator(cluster).get_status()["problems"]]


def fetch_track(cluster, track_id, **options):
    path = cluster.directory / f"track-{track_id}.ts"
    arguments = ["--config", cluster.directory / "origin-0.toml", "--track-id", track_id]
    return path, run_fogrelay("fetch", *arguments, "--output", path, **options)


def assert_aligned_ladder(cluster, expected_widths):
    keyframe_sets = []
    for track_id, expected_width in enumerate(expected_widths):
        path, _ = fetch_track(cluster, track_id)
        options = "-v quiet -select_streams v -skip_frame nokey -show_entries frame=pts,width"
        output = run_command("ffprobe", *options.split(), path).stdout
        assert set(re.findall(r"width=(\d+)", output)) == {str(expected_width)}
        assert len(hash_frames(path, tolerates_errors=True)) >= 50
        keyframe_sets.append(set(re.findall(r"pts=(\d+)", output)))
    assert len(set.intersection(*keyframe_sets)) >= 3
    assert "misaligned" not in read_origin_log(cluster)


def test_documented_multiplex_meets_its_declared_contract(start_cluster, pool, tmp_path):
    source_path = encode_stream(tmp_path / "source.ts", kbps=4000)
    up_arguments, encoder_command = read_documented_commands(
        f"srt://{find_free_address()}", source_path
    )
    cluster = start_cluster(*ORIGIN_ONLY, *up_arguments)
    pool.start_process("encoder", encoder_command)
    wait_for_keyframes(cluster, 3 * 9)
    operator = Operator(cluster)
    tracks = operator.get_summary()["tracks"]
    assert [track["name"] for track in tracks] == ["main/4000k", "main/2400k", "main/500k"]
    # After a host stall, the encoder sends the delayed part of these 9 s in a burst.
    max_rate_ratio = 1.1 + measure_excused_duration_s() / 9
    for track in tracks:
        assert track["declared_kbps"] <= track["planning_kbps"] <= track["declared_kbps"] + 10
        assert 0.5 < track["required_kbps"] / track["declared_kbps"] < max_rate_ratio
        assert track["required_buffer_kbit"] > 0
    assert "Track     1 main/2400k: " in operator.run_command("status").stdout
    assert_aligned_ladder(cluster, [320, 160, 80])

    operator.send_control("set-rate", "--track-id", 1, "--mean-kbps", 2000, "--buffer-kbit", 1760)
    planning_rates = [track["planning_kbps"] for track in operator.get_summary()["tracks"]]
    assert planning_rates == pytest.approx([4000, 2200, 500], abs=10)
    result = operator.send_control("set-rate", "--track-id", 3, "--mean-kbps", 900, check=False)
    assert "the origins have the tracks 0, 1, 2" in result.stderr
    assert "no track with the id 3" in fetch_track(cluster, 3, check=False)[1].stderr


def test_multiplex_file_gives_every_rendition(start_cluster, tmp_path):
    up_arguments, encoder_command = read_documented_commands(
        tmp_path / "ladder.ts", encode_stream(tmp_path / "source.ts", options="-t 5")
    )
    run_command(*[argument for argument in encoder_command if argument != "-re"])
    cluster = start_cluster(*ORIGIN_ONLY, *up_arguments)
    wait_for_keyframes(cluster, 3 * 5)
    assert_aligned_ladder(cluster, [320, 160, 80])


def test_match_clock_generates_a_ladder_and_a_restart_adds_a_stream(start_cluster, tmp_path):
    cluster = start_cluster(*ORIGIN_ONLY, "--lower-renditions-kbps", "1200,500")
    wait_for_keyframes(cluster, 3 * 6)
    assert_aligned_ladder(cluster, [1280, 640, 320])
    stored_stream = fetch_track(cluster, 2)[0].read_bytes()

    other_path = encode_stream(tmp_path / "other.ts")
    with (cluster.directory / "origin-0.toml").open("a") as config_file:
        config_file.write(
            f'[[tracks]]\nstream = "derby"\nrendition = "sd"\ntrack_id = 9\n'
            f'mean_rate_kbps = 1200\ninput = "{other_path}"\n'
        )
    operator = Operator(cluster)
    operator.restart_server(cluster.get_members("origin")[0])
    operator.wait_until_ready(cluster.get_members("origin")[0])
    assert operator.get_summary()["tracks"][3]["name"] == "derby/sd"
    wait_until(lambda: fetch_track(cluster, 9)[0].stat().st_size > 0, "a chunk of the new stream")
    assert other_path.read_bytes().startswith(fetch_track(cluster, 9)[0].read_bytes())
    assert fetch_track(cluster, 2)[0].read_bytes().startswith(stored_stream)


def test_misaligned_and_stopped_renditions_are_named(start_cluster, pool, tmp_path):
    urls = [f"udp://{find_free_address()}" for _ in range(2)]
    paths = [
        encode_stream(tmp_path / "top.ts", options="-t 40"),
        encode_stream(tmp_path / "low.ts", kbps=400, options="-t 40"),
    ]
    cluster = start_cluster(
        *ORIGIN_ONLY, "--input", urls[0], "--input", urls[1],
        "--mean-rate-kbps", 1200, "--lower-renditions-kbps", 600,
    )  # fmt: skip
    commands = list(map(get_publish_command, paths, urls))
    commands[1][-1:-1] = ["-output_ts_offset", 0.2]
    pool.start_process("top-encoder", commands[0])
    low_encoder = pool.start_process("low-encoder", commands[1])

    def wait_for_problem(title, is_expected=True):
        wait_until(
            lambda: (title in get_problem_titles(cluster)) == is_expected, title, interval_s=0.25
        )

    wait_for_problem("Rendition main/600k is misaligned")
    assert "renditions 1200k and 600k of stream main are misaligned" in read_origin_log(cluster)
    stop_process(low_encoder)
    wait_for_problem("Rendition main/600k has no input")
    pool.start_process("backup-encoder", commands[1])
    wait_for_problem("Rendition main/600k has no input", is_expected=False)


def test_input_of_a_long_encoder_stall_is_discarded_up_to_a_keyframe(start_cluster, pool, tmp_path):
    url = f"rtmp://{find_free_address()}/live/key"
    source_path = encode_stream(tmp_path / "source.ts", options="-t 40")
    cluster = start_cluster(*ORIGIN_ONLY, "--input", url, "--mean-rate-kbps", 1100)
    player = cluster.start_player()
    encoder = pool.start_process("encoder", get_publish_command(source_path, url))
    wait_until(lambda: player.get_played_size() > 250_000, "2 s of playback")
    encoder.send_signal(signal.SIGSTOP)
    time.sleep(3)
    target_size = player.get_played_size() + 250_000
    encoder.send_signal(signal.SIGCONT)
    wait_until(lambda: player.get_played_size() > target_size, "playback after the stall")
    assert get_origin_metrics(cluster)["origin_discarded_input_bytes_total"] > 250_000
    assert "discards the input up to a keyframe" in read_origin_log(cluster)
    assert_no_skips(player)


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ("--lower-renditions-kbps 500,1200", "1200 is invalid: expected less than 500"),
        ("--input clock --input clock", "--input has 2 values"),
        ("--input udp://127.0.0.1:9 --lower-renditions-kbps 500 --input-program 2,2", "another"),
        (
            "--input udp://127.0.0.1:8 --input udp://127.0.0.1:9 --lower-renditions-kbps 500 "
            "--origin-count 3",
            "at least 3 apart",
        ),
    ],
)
def test_up_refuses_an_inconsistent_ladder(tmp_path, arguments, expected_message):
    result = run_fogrelay("up", "--state-dir", tmp_path, *arguments.split(), check=False)
    assert result.returncode == 1 and expected_message in result.stderr
