"""What becomes of the input of a lone origin that restarts."""

import datetime
import random
import signal
import time
import urllib.request

import pytest
from cmaf_fault_sources import KEY
from media_streams import FFMPEG, encode_stream
from open_bugs import OpenBugError
from operator_commands import Operator, find_free_port
from processes import run_fogrelay, wait_until

CLUSTER_OPTIONS = "--site-count 1 --fog-count 0".split()
MPD = """<MPD type="dynamic" availabilityStartTime="{:%FT%TZ}"><Period>
<AdaptationSet contentType="video"><Representation id="0" bandwidth="400000">
<SegmentTemplate media="$Number$.m4s"><SegmentTimeline><S d="20"/></SegmentTimeline>
</SegmentTemplate></Representation></AdaptationSet></Period></MPD>"""


CRASH_BUG = pytest.mark.xfail(
    strict=True, raises=OpenBugError, reason="shutdown-loses-late-input.md"
)


@pytest.mark.parametrize(
    "signal_number",
    [
        pytest.param(signal.SIGTERM, id="shutdown"),
        pytest.param(signal.SIGKILL, id="crash", marks=CRASH_BUG),
    ],
)
def test_origin_stores_the_rest_of_a_confirmed_upload(start_cluster, tmp_path, signal_number):
    address = f"127.0.0.1:{find_free_port()}/{KEY}"
    cluster = start_cluster(
        *CLUSTER_OPTIONS, "--input", f"push://{address}/live.mpd", "--mean-rate-kbps", 500
    )
    origin = cluster.get_members("origin")[0]
    wait_until(lambda: origin.get_metrics()["origin_active"], "an active origin")
    segment = random.Random(1).randbytes(1_000_000)  # The origin sends it in 16 s.
    start_time = datetime.datetime.now(datetime.UTC) - datetime.timedelta(seconds=20)
    for name, content in [("1.m4s", segment), ("live.mpd", MPD.format(start_time).encode())]:
        request = urllib.request.Request(f"http://{address}/{name}", content, method="PUT")
        urllib.request.urlopen(request, timeout=30).close()
    wait_until(lambda: origin.get_metrics()["origin_input_bytes_total"] > 50_000, "the segment")
    wait_until(lambda: origin.get_metrics()["origin_published_chunks_total"] > 0, "a stored chunk")
    cluster.kill_member(origin, signal_number)
    cluster.restart_member(origin)
    Operator(cluster).wait_until_ready(origin)
    run_fogrelay("fetch", "--config", origin.argv[-1], "--output", tmp_path / "objects")
    path = tmp_path / "objects/1.m4s"
    if not path.exists():
        raise OpenBugError("`fetch` lacks the end of the segment")
    assert path.read_bytes() == segment


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="srt-encoder-misses-origin-crash.md")
def test_srt_encoder_notices_a_restart_after_a_crash(pool, start_cluster, tmp_path):
    url = f"srt://127.0.0.1:{find_free_port()}"
    cluster = start_cluster(*CLUSTER_OPTIONS, "--input", url)
    origin = cluster.get_members("origin")[0]
    path = encode_stream(tmp_path / "input.ts")
    command = [*FFMPEG, "-re", "-stream_loop", -1, "-i", path, *"-c copy -f mpegts".split(), url]
    encoder = pool.start_process("encoder", command)
    wait_until(lambda: origin.get_metrics()["origin_input_bytes_total"] > 0, "input")
    crash_time = time.monotonic()
    cluster.kill_member(origin)
    cluster.restart_member(origin)
    wait_until(lambda: encoder.poll() is not None, "the end of the encoder's connection")
    if (delay_s := time.monotonic() - crash_time) > 3:
        raise OpenBugError(f"the encoder's connection ended {delay_s:.1f} s after the crash")
