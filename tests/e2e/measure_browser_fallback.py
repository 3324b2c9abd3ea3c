"""Compares the pages and the loaders with the same player on the CDN alone. Run it as root.

Both viewers of a pair start together, each in its own home. For each of them it prints the time to
the first picture, and the total time for which the picture then stood still.
"""

import argparse
import contextlib
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cdn_site import CdnSite, Match, SiteViewer
from namespaces import Internet
from processes import ProcessPool
from test_cdn_fallback import kill_edges, restart_edges
from web_viewer import send_control

# The format of the origin's input, and the player on the CDN alone.
CLIENTS = {
    "ts_page": ("ts", "hlsjs"),
    "cmaf_page": ("dash", "shaka_dash"),
    "hlsjs": ("hls", "hlsjs"),
    "dashjs": ("dash", "dashjs"),
    "shaka_hls": ("hls", "shaka_hls"),
    "shaka_dash": ("dash", "shaka_dash"),
}
CONDITIONS = ["rollout_0", "rollout_100", "outage_at_start", "outage", "narrow_line"]
PAGE_SETTINGS = {  # Those of web/watch/cmaf_delay.js.
    "manifest": {"defaultPresentationDelay": 6, "dash": {"ignoreSuggestedPresentationDelay": True}}
}
SETTLING_DURATION_S = 25  # Before and after an outage.


def open_client(viewer: SiteViewer, client: str, match: Match, uses_fogrelay: bool) -> None:
    if uses_fogrelay and client.endswith("page"):
        viewer.open_page("?stream=main" if client == "ts_page" else "?cmaf=1")
    else:
        settings = json.dumps(PAGE_SETTINGS) if client == "cmaf_page" else ""
        viewer.open_player(CLIENTS[client][1], match, uses_fogrelay, settings=settings)


def describe_viewer(viewer: SiteViewer) -> str:
    record = viewer.execute_script("return window.readFreezes()")
    if record["startupMs"] is None:
        return "no picture"
    freezes = [(round(start / 1000), round(size / 1000, 1)) for start, size in record["freezes"]]
    total_s = sum(duration_ms for _, duration_ms in record["freezes"]) / 1000
    text = f"start {record['startupMs'] / 1000:.1f} s, stalls {total_s:.1f} s {freezes[:8]}"
    return text + ("" if record["hasVideo"] else ", stopped")


def measure_pair(
    pool: ProcessPool, options: argparse.Namespace, client: str, condition: str
) -> str:
    match = Match(format=CLIENTS[client][0], rates_kbps=options.rates_kbps)
    site = CdnSite(Internet(pool), [match], ["--fog-count", options.fog_count])
    site.publish_library(CLIENTS[client][1], None)
    with contextlib.ExitStack() as stack:
        viewer, control = viewers = [stack.enter_context(SiteViewer(site)) for _ in range(2)]
        if condition == "narrow_line":
            for item in viewers:
                item.limit_downlink(match)
        if condition == "rollout_0":
            send_control(site.cluster, "set-rollout", 0)
        if condition == "outage_at_start":
            kill_edges(site.cluster)
        with ThreadPoolExecutor() as executor:
            list(executor.map(open_client, viewers, [client] * 2, [match] * 2, [True, False]))
        if condition == "outage":
            time.sleep(SETTLING_DURATION_S)
            kill_edges(site.cluster)
            time.sleep(options.outage_duration_s)
            restart_edges(site.cluster)
        time.sleep(SETTLING_DURATION_S if condition == "outage" else options.duration_s)
        statistics = viewer.get_statistics()
        return (
            f"{describe_viewer(viewer)}; CDN alone: {describe_viewer(control)}; "
            f"state {viewer.get_state()}, {statistics['skippedCount']} skips, "
            f"{(statistics['fogBytes'] + statistics['edgeBytes']) / 1e6:.1f} MB from fogrelay"
            + (f", {statistics['cdnBytes'] / 1e6:.1f} from the CDN" if client != "ts_page" else "")
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", nargs="+", choices=CLIENTS, default=list(CLIENTS))
    parser.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=CONDITIONS)
    parser.add_argument("--rates-kbps", nargs="+", type=int, default=[4000])
    parser.add_argument("--fog-count", type=int, default=0)
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--outage-duration-s", type=int, default=900)
    options = parser.parse_args()
    for condition in options.conditions:
        for client in options.clients:
            with tempfile.TemporaryDirectory() as directory:
                pool = ProcessPool(Path(directory))
                try:
                    result = measure_pair(pool, options, client, condition)
                    print(f"{client} {condition}: {result}", flush=True)
                finally:
                    pool.stop_processes()


if __name__ == "__main__":
    main()
