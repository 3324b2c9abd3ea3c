"""The page in the engines of televisions and set-top boxes. `make devices` installs them."""

import functools
import itertools

import numpy
import pytest
from host_stalls import count_excused_chunks
from local_player import assert_source_frames, hash_source_frames
from nat_types import start_reachable_fog_nodes
from processes import run_command
from web_engines import EngineViewer, write_probed_site
from web_viewer import get_fog_fraction, kill_busiest_nodes

pytestmark = pytest.mark.devices

PICTURE_WIDTH, PICTURE_HEIGHT = 120, 68
CHUNK_COUNT = 400
MIN_FRAME_COUNT = 400


def normalize_pictures(pictures):
    centered = pictures - pictures.mean(axis=-1, keepdims=True)
    return centered / numpy.linalg.norm(centered, axis=-1, keepdims=True)


@functools.cache
def read_source_pictures(path, output_path):
    filters = f"format=gbrp,extractplanes=g,scale={PICTURE_WIDTH}:{PICTURE_HEIGHT}:flags=area"
    run_command("ffmpeg", "-v", "error", "-i", path, "-vf", filters, "-f", "rawvideo", output_path)
    pixels = numpy.fromfile(output_path, numpy.uint8).reshape(-1, PICTURE_WIDTH * PICTURE_HEIGHT)
    return normalize_pictures(pixels.astype(numpy.float32))


def assert_source_video(viewer, first_report_index, stream_path, tmp_path):
    """FFmpeg decodes what the engine's decoder got, and the engine's own pictures resemble it."""
    received_path = tmp_path / "received.mp4"
    received_path.write_bytes(b"".join(viewer.segments))
    frame_hashes = hash_source_frames(received_path)
    assert len(frame_hashes) >= MIN_FRAME_COUNT
    assert_source_frames(frame_hashes[-MIN_FRAME_COUNT:], stream_path)

    reports = viewer.reports[first_report_index:]
    pictures = numpy.array([report["picture"] for report in reports if report["picture"]])
    source_pictures = read_source_pictures(stream_path, tmp_path / "source.raw")
    similarities = normalize_pictures(pictures) @ source_pictures.T
    print(f"{len(pictures)} pictures, correlated by at least {similarities.max(axis=1).min():.3f}")
    assert len(pictures) >= 0.9 * len(reports) and similarities.max(axis=1).min() > 0.95
    frame_indices = similarities.argmax(axis=1)
    steps = [
        (end - start) % len(source_pictures) for start, end in itertools.pairwise(frame_indices)
    ]
    assert sum(0 < step < 50 for step in steps) >= 0.9 * len(steps), steps


@pytest.mark.parametrize("engine", ["chromium69", "chromium87", "chromium102"])
def test_engine_uses_fog_nodes_and_skips_nothing_while_a_fifth_of_them_die(
    engine, internet, start_servers, stream_path, tmp_path
):
    cluster = start_servers("--site-count", 1)
    nodes = start_reachable_fog_nodes(internet, cluster, "port_restricted")
    with EngineViewer(engine, internet, write_probed_site(cluster, tmp_path / "site")) as viewer:
        viewer.wait_for_fog_delivery()
        first_report_index = len(viewer.reports)
        kill_busiest_nodes(nodes, len(nodes) // 5)
        start, end = viewer.wait_for_chunks(CHUNK_COUNT)
    report = viewer.reports[-1]
    print(f"fog nodes delivered {get_fog_fraction(end, start):.3f} of the bytes")
    assert f"Chrome/{engine.removeprefix('chromium')}." in report["userAgent"]
    assert report["errors"] == []
    assert end["skippedCount"] <= count_excused_chunks()
    assert get_fog_fraction(end, start) >= 0.95
    if engine == "chromium69":  # This build has no H.264 decoder.
        assert "no decoder for the stream (avc1" in report["state"]["detail"]
    else:
        assert_source_video(viewer, first_report_index, stream_path, tmp_path)


@pytest.mark.parametrize("engine", ["chromium87", "chromium102"])  # Two SCTP implementations.
def test_data_channel_stays_open_under_loss(engine, internet, start_servers, tmp_path):
    cluster = start_servers("--site-count", 1)
    site_directory = write_probed_site(cluster, tmp_path / "site")
    with EngineViewer(engine, internet, site_directory, "?edge_only") as viewer:
        viewer.wait_for_chunks(40)
        viewer.home.add_rule("forward", "iifname wan meta l4proto udp numgen inc mod 50 0 drop")
        start, end = viewer.wait_for_chunks(CHUNK_COUNT)  # Twice Chromium 87's window of 4,096.
    assert end["connectionAttemptCount"] == start["connectionAttemptCount"]
    assert end["skippedCount"] <= count_excused_chunks()


@pytest.mark.parametrize("engine", ["webkitgtk", "wpe"])
def test_webkit_plays_from_an_edge(engine, internet, start_servers, stream_path, tmp_path):
    cluster = start_servers("--site-count", 1)
    with EngineViewer(engine, internet, write_probed_site(cluster, tmp_path / "site")) as viewer:
        viewer.wait_for_report(lambda report: report["state"].get("name") == "playing", "playback")
        first_report_index = len(viewer.reports)
        _, end = viewer.wait_for_chunks(CHUNK_COUNT)
    assert viewer.reports[-1]["errors"] == []
    assert end["skippedCount"] <= count_excused_chunks()
    assert_source_video(viewer, first_report_index, stream_path, tmp_path)
