"""Plays an encrypted ladder through each loader, with 40 ms of round trip and 1% loss.

It prints the share of fog nodes, the delay from the packager's upload to the screen, and the
stalls. Run it as root.
"""

import argparse
import itertools
import re
import struct
import tempfile
from pathlib import Path

from cmaf_loader_page import Broadcast, LoaderViewer
from delay_line import add_distant_home
from namespaces import Internet
from nat_types import start_reachable_fog_nodes
from processes import ProcessPool
from stream_checks import get_percentile
from test_cmaf_players import LIBRARY_PATHS

VIDEO_TIMESCALE = 90_000


def list_upload_times(source):
    """The time at which the source had each frame of the highest video, by its time in ms."""
    times = {}
    for path, stored in list(source.objects.items()):
        if not re.fullmatch(r"/hls/video0/\d+\.m4s", path):
            continue
        content, offset = bytes(stored.content), 0
        while offset + 8 <= len(content):
            size, kind = struct.unpack_from(">I4s", content, offset)
            if kind == b"moof" and (start := content.find(b"tfdt", offset)) > 0:
                (ticks,) = struct.unpack_from(
                    ">Q" if content[start + 4] else ">I", content, start + 8
                )
                upload_time = next(time for end, time in source.upload_times[path] if end > offset)
                times[round(1000 * ticks / VIDEO_TIMESCALE)] = upload_time
            offset += size
    return times


def measure_delays_s(viewer):
    times = list_upload_times(viewer.broadcast.source)
    return [
        display_time - times[min(times, key=lambda time_ms: abs(time_ms - 1000 * media_time))]
        for media_time, display_time in viewer.read_record("frames")
    ]


def measure_combination(pool, options, player, browser_name, scheme):
    internet = Internet(pool)
    settings = [text for setting in options.set for text in ("--set", setting)]
    broadcast = Broadcast(internet, player, scheme, (options.rate_kbps, 800), arguments=settings)
    nodes = start_reachable_fog_nodes(internet, broadcast.cluster, "port_restricted")
    home = add_distant_home(internet, 0.04)
    home.add_rule("forward", "oifname lan numgen random mod 100 0 drop")
    with LoaderViewer(broadcast, home, browser_name) as viewer:
        viewer.open_page(options.delay_s)
        viewer.wait_until_cdn_is_unused()
        viewer.wait_for_video("video0")
        viewer.wait_for_fog_delivery()
        viewer.play_video(10)  # The player approaches its target delay.
        viewer.read_record("frames.splice(0)")
        viewer.take_stalls_ms()
        fraction = viewer.measure_fog_fraction(options.duration_s)
        delays_s, stalls_ms = measure_delays_s(viewer), {"steady": viewer.take_stalls_ms()}
        if options.faults:
            stalls_ms |= viewer.run_faults(nodes)
        return (
            f"{viewer.check_objects()} equal objects, fog {fraction:.1%}, delay p50 "
            f"{get_percentile(delays_s, 0.5):.2f} s, p99 {get_percentile(delays_s, 0.99):.2f} s, "
            f"stalls in ms {stalls_ms}, {viewer.get_statistics()['skippedCount']} skips"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--players", nargs="+", default=LIBRARY_PATHS)
    parser.add_argument("--browsers", nargs="+", default=["chromium", "firefox"])
    parser.add_argument("--schemes", nargs="+", default=["cbcs", "cenc"])
    parser.add_argument("--rate-kbps", type=int, default=3800)
    parser.add_argument("--delay-s", type=float, default=2.5, help="the player's target")
    parser.add_argument("--duration-s", type=int, default=30)
    parser.add_argument("--set", nargs="+", default=[], help="settings, such as low_delay=true")
    parser.add_argument("--faults", action="store_true")
    options = parser.parse_args()
    for combination in itertools.product(options.players, options.browsers, options.schemes):
        with tempfile.TemporaryDirectory() as directory:
            pool = ProcessPool(Path(directory))
            try:
                print(*combination, measure_combination(pool, options, *combination), flush=True)
            finally:
                pool.stop_processes()


if __name__ == "__main__":
    main()
