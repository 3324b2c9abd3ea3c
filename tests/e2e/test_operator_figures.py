"""`status`, the metrics, `sessions`, `report` and the operations page against the players' events.

FOGRELAY_OUTAGE_S=120 lengthens the outages.
"""

import contextlib
import json
import os
import shutil
import signal
import threading
import time
import urllib.request
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Any

import pytest
from browser import start_browser
from cluster import Cluster, Member, Player, wait_for_playback
from operations_page import OperationsPage
from operator_commands import Operator
from processes import wait_until
from test_site_list import read_sites, send_sites, write_sites

pytestmark = [pytest.mark.real_time, pytest.mark.slow]

OUTAGE_DURATION_S = float(os.environ.get("FOGRELAY_OUTAGE_S", "7"))
PLAYER_COUNT = 4
VIEWER_STATES = ("playing", "waiting", "on_cdn", "starved", "stalled")
Counts = tuple[int, int]  # Played and skipped chunks.


class Views:
    """A cluster of three sites, whose only viewers since `start_time` are `players`."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.operator = Operator(cluster)
        self.edges: list[Member] = cluster.get_members("edge")
        self.url: str = cluster.description["operations_url"]
        cluster.kill_member(cluster.get_members("player")[0], signal.SIGTERM)
        self.operator.wait_for_summary(playing=0, waiting=0)
        self.operator.send_control("end-match")
        self.operator.send_control("start-match")
        self.start_time = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        self.earlier_counts = self.get_status_counts()
        self.players: list[Player] = [cluster.start_player() for _ in range(PLAYER_COUNT)]
        self.max_viewer_count = 0
        wait_for_playback(self.players, 3)

    def fetch_page_document(self, path: str) -> Any:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"{self.url}api/{path}", timeout=5) as response:
            return json.load(response)

    @contextlib.contextmanager
    def watch_viewer_counts(self) -> Iterator[None]:
        """Keeps the highest sum of the viewers' states that the page or `status` has shown."""
        is_stopping = threading.Event()

        def poll_counts() -> None:
            while not is_stopping.wait(0.5):
                samples = [self.operator.get_summary()]
                with contextlib.suppress(OSError):
                    samples += self.fetch_page_document("cluster")["samples"][-3:]
                counts = [sum(sample[key] or 0 for key in VIEWER_STATES) for sample in samples]
                counts += [track["viewers"] or 0 for track in samples[0]["tracks"]]
                self.max_viewer_count = max(self.max_viewer_count, *counts)

        thread = threading.Thread(target=poll_counts)
        thread.start()
        try:
            yield
        finally:
            is_stopping.set()
            thread.join()

    def signal_edges(self, signal_number: int) -> None:
        for edge in self.edges:
            os.kill(edge.pid, signal_number)

    def kill_edges(self) -> Counts:
        """Returns what the edges had counted."""
        # An edge that is killed between an answer and its write loses that update's counts.
        for player in self.players:
            player.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        counts = self.sum_metrics("edge_recorded_{}_chunks")
        for edge in self.edges:
            self.cluster.kill_member(edge)
        for player in self.players:
            player.process.send_signal(signal.SIGCONT)
        return counts

    def restart_edges(self, edges: list[Member]) -> None:
        for edge in edges:
            self.cluster.restart_member(edge)
        for edge in edges:
            self.operator.wait_until_ready(edge)

    def stop_players(self) -> Counts:
        for player in self.players:
            player.stop()
        self.operator.wait_for_summary(playing=0)
        played_count, skipped_count = (
            sum(len(player.read_events(kind)) for player in self.players)
            for kind in ("play", "skip")
        )
        return played_count, skipped_count

    def get_status_counts(self) -> Counts:
        summary = self.operator.get_summary()
        return summary["played_chunks"], summary["skipped_chunks"]

    def sum_metrics(self, name_format: str) -> Counts:
        scrapes = [edge.get_metrics() for edge in self.edges]
        played_count, skipped_count = (
            sum(int(values[name_format.format(kind)]) for values in scrapes)
            for kind in ("played", "skipped")
        )
        return played_count, skipped_count

    def read_sessions(self) -> list[Any]:
        accounts = [player.events_path.stem for player in self.players]
        results = [
            self.operator.run_command("sessions", account, "--minutes", 20, "--json")
            for account in accounts
        ]
        return [json.loads(line) for result in results for line in result.stdout.splitlines()]

    def read_report(self, *arguments: str, expected_status: int = 0) -> Any:
        path = self.cluster.directory / "match.json"
        result = self.operator.run_command("report", "--output", path, *arguments, check=False)
        assert result.returncode == expected_status, result.stdout + result.stderr
        return json.loads(path.read_text())

    def assert_incomplete(self, site_id: int, cause: str) -> None:
        expected_text = f"INCOMPLETE: site {site_id} {cause}"
        account = self.players[0].events_path.stem
        for arguments in (["report"], ["sessions", account]):
            result = self.operator.run_command(*arguments, check=False)
            assert result.returncode == 1 and expected_text in result.stdout + result.stderr
        assert site_id in self.read_report(expected_status=1)["missing_sites"]
        assert expected_text in self.operator.run_command("status", check=False).stdout


def add_counts(left: Counts, right: Counts) -> Counts:
    return left[0] + right[0], left[1] + right[1]


@pytest.fixture
def views(start_cluster: Any) -> Views:
    return Views(start_cluster("--site-count", 3, "--fog-count", 0))


def test_all_views_have_the_players_plays_and_skips(views: Views) -> None:
    operator, players = views.operator, views.players
    with views.watch_viewer_counts():
        views.signal_edges(signal.SIGSTOP)
        time.sleep(OUTAGE_DURATION_S)
        views.signal_edges(signal.SIGCONT)
        wait_for_playback(players, 4)
        operator.wait_for_summary(playing=PLAYER_COUNT)

        lost_counts = views.kill_edges()  # The counters of Prometheus start at 0 in each process.
        time.sleep(OUTAGE_DURATION_S)
        views.restart_edges(views.edges)
        wait_for_playback(players, 4)
        (dashboard,) = views.cluster.get_members("dashboard")
        operator.restart_server(dashboard)

        operator.send_control("end-match")
        wait_until(lambda: all(player.read_events("ended") for player in players), "the end")
        operator.send_control("start-match")
        wait_for_playback(players, 2)

        operator.send_control("set-rollout", 0)
        wait_until(lambda: operator.get_summary()["waiting"] == PLAYER_COUNT, "the rollout")
        operator.send_control("reset-rollout")
        wait_for_playback(players, 2)

        operator.run_command("drain", "--site", 2)
        sites = "".join(read_sites(views.cluster)[:2])
        send_sites(operator, write_sites(views.cluster, 1, sites))
        wait_for_playback(players, 3)
        counts = views.stop_players()

    assert counts[1] > 10 * PLAYER_COUNT * OUTAGE_DURATION_S
    cluster_counts = add_counts(views.earlier_counts, counts)
    assert views.get_status_counts() == cluster_counts
    assert views.sum_metrics("edge_recorded_{}_chunks") == cluster_counts
    process_counts = views.sum_metrics("edge_player_{}_chunks_total")
    assert add_counts(lost_counts, process_counts) == cluster_counts
    records = views.read_sessions()
    assert sum(record["played"] for record in records) == counts[0]
    assert sum(sum(record["skipped"].values()) for record in records) == counts[1]
    report = views.read_report("--from", views.start_time)
    totals = report["totals"]
    assert (totals["played_chunks"], totals["skipped_chunks"]) == counts
    assert PLAYER_COUNT <= totals["viewers_with_skips"] <= 2 * PLAYER_COUNT  # In two matches.
    assert totals["interrupted_hours"] * 3600 > 2 * PLAYER_COUNT * (OUTAGE_DURATION_S - 6)
    assert views.max_viewer_count == PLAYER_COUNT >= report["peak_viewers"]
    assert max(item["viewers"] or 0 for item in report["incidents"]) == PLAYER_COUNT

    with start_browser() as browser:
        page = OperationsPage(browser, views.url)
        page.wait_for_count("skips", lambda count: count == cluster_counts[1], "the players' skips")
        rows = page.get_text("incidents").splitlines()
        outage_rows = [row for row in rows if row.startswith("No edge answers (critical)")]
        # The newest come first. The dashboard can start before the edges, which is a further one.
        viewer_counts = [row.rpartition("\t")[2] for row in outage_rows[:2]]
        assert viewer_counts == [str(PLAYER_COUNT)] * 2, rows

    text = operator.config_path.read_text()
    operator.config_path.write_text(text.partition("[[sites]]\nid = 2")[0])
    views.assert_incomplete(2, "was removed")


def test_all_views_have_the_players_delay_and_name_a_lost_disk(views: Views) -> None:
    wait_for_playback(views.players, 3)
    first_indices = [len(player.read_events("play")) for player in views.players]
    stop_time = time.monotonic()
    for player in views.players:
        player.process.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    for player in views.players:
        player.process.send_signal(signal.SIGCONT)
    status_delay_ms = metric_delay_ms = 0.0
    while time.monotonic() < stop_time + 10:
        status_delay_ms = max(status_delay_ms, views.operator.get_summary()["delay_p99_ms"])
        for edge in views.edges:
            delay_s = edge.get_metrics()["edge_player_delay_p99_seconds"]
            metric_delay_ms = max(metric_delay_ms, 1000 * delay_s)
        time.sleep(0.3)
    views.stop_players()

    plays = [player.read_events("play") for player in views.players]
    delays_ms = sorted(
        (
            event["delay_ms"]
            for events, index in zip(plays, first_indices, strict=True)
            for event in events[index:]
        ),
        reverse=True,
    )
    # The chunks before the pause count towards the 1%, and a join's backlog is no part of it.
    p99_ms = delays_ms[sum(map(len, plays)) // 100]
    assert p99_ms > 1000
    assert views.read_report()["totals"]["delay_ms"]["p99"] == pytest.approx(p99_ms, rel=0.1)
    samples = views.fetch_page_document("cluster")["samples"][-12:]
    worst_delays_ms = {
        "status": status_delay_ms,
        "metrics": metric_delay_ms,
        "page": max(sample["delay_p99_ms"] or 0 for sample in samples),
        "sessions": max(record["max_delay_ms"] for record in views.read_sessions()),
    }
    assert worst_delays_ms == pytest.approx(dict.fromkeys(worst_delays_ms, delays_ms[0]), rel=0.1)

    edge = min(views.edges, key=lambda edge: edge.get_metrics()["edge_recorded_played_chunks"])
    views.cluster.kill_member(edge)
    shutil.rmtree(views.cluster.directory / "data" / edge.name)
    views.restart_edges([edge])
    views.assert_incomplete(views.edges.index(edge), "has no records before")
    with start_browser() as browser:
        OperationsPage(browser, views.url).wait_for_text("skips-detail", "has no records before")
