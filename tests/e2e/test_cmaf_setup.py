"""`fogrelay up` checks a CMAF source's ladder, and programs for MPEG-TS name their limit."""

import time
import tomllib
import urllib.error
import urllib.request

import pytest
from cluster import wait_for_log
from cmaf_sources import Gateway, Source
from library_example import build_with_pkg_config, install_library
from operator_commands import find_free_address
from processes import FOGRELAY, run_command, wait_until

SMALL_CLUSTER = ["--site-count", 1, "--fog-count", 0]
SEGMENT_SIZES = {"low": 125_000, "high": 375_000}  # 500 and 1,500 kbit/s.


@pytest.fixture
def source(pool):
    with Source(pool) as server:
        yield server
        server.shutdown()


def publish_ladder(source, bandwidths):
    """Stores an MPD, a multivariant playlist, and two minutes of segments of 2 s."""
    start_time = time.strftime("%FT%TZ", time.gmtime(time.time() - 8))
    mpd = f'<MPD type="dynamic" availabilityStartTime="{start_time}"><Period>'
    mpd += '<AdaptationSet contentType="video">'
    mpd += '<SegmentTemplate duration="2" media="$RepresentationID$/$Number$.m4s"/>'
    playlist = "#EXTM3U\n"
    for (name, size), bandwidth in zip(SEGMENT_SIZES.items(), bandwidths, strict=True):
        mpd += f'<Representation id="{name}" bandwidth="{bandwidth}"/>'
        playlist += f"#EXT-X-STREAM-INF:BANDWIDTH={bandwidth}\n{name}/media.m3u8\n"
        source.put_object(
            f"/{name}/media.m3u8", b"#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n1.m4s\n"
        )
        for number in range(1, 61):
            source.put_object(f"/{name}/{number}.m4s", bytes([number]) * size)
    source.put_object("/live.mpd", f"{mpd}</AdaptationSet></Period></MPD>".encode())
    source.put_object("/index.m3u8", playlist.encode())


def read_tracks(cluster):
    config = tomllib.loads((cluster.directory / "origin-0.toml").read_text())
    return [config, *config["tracks"]]


@pytest.mark.parametrize("manifest", ["live.mpd", "index.m3u8"])
@pytest.mark.parametrize("bandwidths", [(90_000, 70_000), (1_500_000, 500_000)], ids=str)
def test_up_corrects_bandwidths_that_invert_the_ladder(source, start_cluster, manifest, bandwidths):
    publish_ladder(source, bandwidths)
    cluster = start_cluster("--input", f"{source.url}/{manifest}", *SMALL_CLUSTER)
    high, low = read_tracks(cluster)
    assert 1500 < high["mean_rate_kbps"] < 2000 and 500 < low["mean_rate_kbps"] < 1000
    assert (high["input_program"], low["input_program"]) == (2, 1)
    if manifest == "live.mpd":
        gateway = Gateway(cluster)
        wait_until(lambda: gateway.get_played_size() > 800_000, "two segments")
        paths = [f"/high/{number}.m4s" for number in range(1, 30)]
        path = next(path for path in paths if gateway.open_path(path).status == 200)
        assert gateway.read_object(path) == source.wait_for_object(path)


def test_up_keeps_bandwidths_that_the_segments_confirm(source, start_cluster):
    publish_ladder(source, (600_000, 2_000_000))
    high, low = read_tracks(start_cluster("--input", f"{source.url}/live.mpd", *SMALL_CLUSTER))
    assert (high["mean_rate_kbps"], low["mean_rate_kbps"]) == (2247, 777)
    assert "input_program" not in high


def test_packager_names_a_cmaf_stream(source, pool, start_cluster):
    publish_ladder(source, (500_000, 1_500_000))
    cluster = start_cluster("--input", f"{source.url}/live.mpd", *SMALL_CLUSTER)
    config_path = cluster.directory / "packager.toml"
    address = find_free_address()
    config_path.write_text(f'listen = "{address}"\n{config_path.read_text()}')
    packager = pool.start_process("packager", [FOGRELAY, "packager", "--config", config_path])
    message = "stream main is CMAF, and a packager handles only MPEG-TS"
    wait_for_log(packager, message)
    secret = (cluster.directory / "keys" / "pull_secret").read_text().strip()
    request = urllib.request.Request(
        f"http://{address}/index.m3u8", None, {"X-Pull-Secret": secret}
    )
    with pytest.raises(urllib.error.HTTPError) as error:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20)
    assert error.value.status == 404 and message in error.value.read().decode()


def test_library_fails_with_a_cmaf_stream(source, start_cluster, tmp_path):
    publish_ladder(source, (500_000, 1_500_000))
    cluster = start_cluster("--input", f"{source.url}/live.mpd", *SMALL_CLUSTER)
    program = build_with_pkg_config(install_library(tmp_path / "prefix"), tmp_path / "record")
    output_path = tmp_path / "output.ts"
    result = run_command(program, cluster.directory / "player.toml", output_path, 1, check=False)
    assert result.returncode == 1 and "this is a CMAF stream" in result.stderr
    assert output_path.read_bytes() == b""
