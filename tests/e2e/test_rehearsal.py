"""`fogrelay rehearse` against clusters of separate processes."""

import csv
import json
import re
import selectors
import signal
import socket
import threading
import time
import tomllib

import pytest
from cluster import wait_for_log
from cmaf_sources import Source
from operator_commands import Operator
from processes import FOGRELAY, run_fogrelay, wait_until
from strict_limits import check_strict_limit
from test_cmaf import start_ffmpeg_dash

pytestmark = pytest.mark.real_time


class Rehearsal:
    def __init__(self, cluster, viewer_count, duration_s, *arguments, output="--report"):
        name = f"rehearsal-{next(cluster.node_ids)}"
        self.path = cluster.directory / f"{name}.json"
        command = [FOGRELAY, "rehearse", "--config", cluster.directory / "operator.toml"]
        command += ["--viewer-count", viewer_count, "--duration-s", duration_s, output, self.path]
        self.process = cluster.pool.start_process(name, [*command, *arguments])

    def read_report(self):
        self.process.wait(90)
        assert self.path.exists(), self.process.log_path.read_text()
        return json.loads(self.path.read_text())

    def read_admitted_count(self) -> int:
        """Returns the number of admitted players in the latest progress line."""
        return int(re.findall(r" s: (\d+) admitted", self.process.log_path.read_text())[-1])


class TamperingRelay:
    """Relays one client's UDP to `server`, and changes one byte of the 500th large reply."""

    def __init__(self, server):
        self.server = server
        self.front = socket.socket(type=socket.SOCK_DGRAM)
        self.front.bind(("127.0.0.1", 0))
        self.back = socket.socket(type=socket.SOCK_DGRAM)
        self.back.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self.is_stopped = False
        self.thread = threading.Thread(target=self.relay_datagrams)

    def relay_datagrams(self):
        selector = selectors.DefaultSelector()
        selector.register(self.front, selectors.EVENT_READ)
        selector.register(self.back, selectors.EVENT_READ)
        client, stripe_count = None, 0
        while not self.is_stopped:
            for key, _ in selector.select(0.1):
                datagram, source = key.fileobj.recvfrom(2000)
                if key.fileobj is self.front:
                    client = source
                    self.back.sendto(datagram, self.server)
                    continue
                stripe_count += len(datagram) > 700
                if len(datagram) > 700 and stripe_count == 500:
                    datagram = datagram[:300] + bytes([datagram[300] ^ 1]) + datagram[301:]
                self.front.sendto(datagram, client)

    def __enter__(self):
        self.thread.start()
        return self.front.getsockname()[1]

    def __exit__(self, *exception):
        self.is_stopped = True
        self.thread.join()
        self.front.close()
        self.back.close()


def check_flawless_report(report, viewer_count):
    assert report["players"]["played"] == viewer_count
    assert [report["violations"][name] for name in ("integrity", "order", "skip")] == [0, 0, 0]
    players, edges = report["counts"]["players"], report["counts"]["edges"]
    assert edges["played_chunks"] == pytest.approx(players["played_chunks"], rel=0.01)
    check_strict_limit(edges["admissions"] == viewer_count, f"admissions: {edges}")
    check_strict_limit(report["players"]["carried"] == viewer_count, str(report["players"]))


def test_rehearsal_with_its_own_fog_nodes_is_counted_apart(start_cluster):
    cluster = start_cluster("--site-count", 2, "--fog-count", 0)
    operator = Operator(cluster)
    operator.send_control("start-match")
    rehearsal = Rehearsal(cluster, 20, 12, "--fog-count", 30)
    report = rehearsal.read_report()
    check_flawless_report(report, 20)
    assert rehearsal.process.returncode == (0 if report["valid"] else 1)
    assert report["harness"]["fog_nodes"] == 30
    assert report["timeline"][9]["fog_mbps"] > report["timeline"][9]["edge_mbps"] > 0
    assert "20 admitted, 0 waiting" in rehearsal.process.log_path.read_text()
    assert "<svg" in rehearsal.path.with_suffix(".html").read_text()

    records = operator.run_command("sessions", "fogrelay-rehearsal-3", "--json").stdout
    assert sum(json.loads(line)["played"] for line in records.splitlines()) > 50
    text = operator.run_command("fleet", "export", "--by", "match")
    rows = {row["match"]: row for row in csv.DictReader(text.stdout.splitlines())}
    assert int(rows["rehearsal"]["edge_bytes"]) > 0
    assert int(rows["rehearsal"]["fog_bytes"]) > 0


def test_players_verify_a_cmaf_stream(pool, start_cluster):
    with Source(pool) as source:
        url = start_ffmpeg_dash(source)
        cluster = start_cluster("--input", url, "--site-count", 1, "--fog-count", 0)
        wait_for_log(cluster.process, "player.toml --listen")
        wait_until(
            lambda: Operator(cluster).run_command("preflight", check=False).returncode == 0,
            "the stream",
        )
        report = Rehearsal(cluster, 10, 12, "--fog-count", 5).read_report()
        source.shutdown()
    check_flawless_report(report, 10)


def test_killed_edge_is_an_incident(start_cluster):
    cluster = start_cluster("--site-count", 2, "--fog-count", 0)
    rehearsal = Rehearsal(cluster, 10, 14)
    wait_for_log(rehearsal.process, "5 of 14 s")
    cluster.kill_member(cluster.get_members("edge")[1])
    report = rehearsal.read_report()
    (fault,) = (fault for fault in report["faults"] if "edge 1" in fault["text"].lower())
    assert 4 < fault["start_s"] < 12
    assert fault["is_permanent"]
    assert fault["text"] in rehearsal.path.with_suffix(".html").read_text()
    assert report["timeline"][12]["due"] > 0


def test_wrong_byte_on_the_path_is_reported_and_not_played(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    text = (cluster.directory / "cluster.toml").read_text()
    edge = tomllib.loads(text)["sites"][0]["edge"]
    host, port = edge.split(":")
    with TamperingRelay((host, int(port))) as relay_port:
        path = cluster.directory / "relayed.toml"
        path.write_text(text.replace(edge, f"127.0.0.1:{relay_port}"))
        report = Rehearsal(cluster, 1, 8, "--cluster-file", path).read_report()
    assert report["chunks"]["corrupt"] == 1
    assert report["violations"]["integrity"] == 0


def test_records_of_two_hosts_merge(start_cluster, tmp_path):
    cluster = start_cluster("--site-count", 2, "--fog-count", 0)
    arguments = ["--host-count", 2, "--start-time", int(time.time()) + 4, "--host-index"]
    hosts = [Rehearsal(cluster, 11, 9, *arguments, index, output="--record") for index in (0, 1)]
    exit_codes = [host.process.wait(60) for host in hosts]
    path = tmp_path / "merged.json"
    result = run_fogrelay("rehearse", "--report", path, "--merge", hosts[0].path, check=False)
    assert "--host-index 1 is missing" in result.stderr
    paths = [hosts[1].path, hosts[0].path]
    result = run_fogrelay("rehearse", "--report", path, "--merge", *paths, check=False)
    assert max(exit_codes) == result.returncode
    check_flawless_report(json.loads(path.read_text()), 11)


def test_players_yield_to_a_real_viewer_on_a_full_cluster(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--edge-mbps", 60)
    rehearsal = Rehearsal(cluster, 30, 60, "--join-duration-s", 1)
    wait_for_log(rehearsal.process, "5 of 60 s")
    initial_count = rehearsal.read_admitted_count()
    player = cluster.start_player()
    wait_until(lambda: player.read_events("play"), "the real viewer's playback", 20)
    # A player counts as yielded once its next join is answered, which can follow that playback.
    wait_until(lambda: rehearsal.read_admitted_count() < initial_count, "fewer admitted players")
    rehearsal.process.send_signal(signal.SIGINT)
    report = rehearsal.read_report()
    assert rehearsal.process.returncode == 1
    assert "a signal stopped host 0" in report["invalid_reason"]
    assert report["players"]["admitted"] < 30
    assert report["players"]["yielded"] > 0


def test_tokens_from_a_file_and_refused_tokens(start_cluster, tmp_path):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0)
    Operator(cluster).send_control("set-rollout", 0)
    path = tmp_path / "tokens"
    subjects = ["fogrelay-rehearsal-a", "fogrelay-rehearsal-b", "customer"]
    path.write_text("\r\n".join(cluster.issue_token("viewer", "--subject", s) for s in subjects))
    assert Rehearsal(cluster, 2, 5, "--tokens-file", path).read_report()["players"]["played"] == 2

    run_fogrelay("keygen", "--key-dir", tmp_path / "other-keys")
    for arguments, expected_error in [
        (["--tokens-file", path], 'token 3 is not a JWT whose claim "sub" starts with'),
        (["--key-dir", tmp_path / "other-keys"], "no viewer was admitted: an edge refused"),
        (["--stream", "absent"], "and not absent"),
        (["--site", 7], "the cluster file has no site 7"),
        (["--host-count", 2], "each host needs the same --start-time"),
    ]:
        rehearsal = Rehearsal(cluster, 3, 600, *arguments)
        assert rehearsal.process.wait(30) == 1
        assert expected_error in rehearsal.process.log_path.read_text()
        assert not rehearsal.path.exists()


def test_players_yield_to_a_real_viewer_whose_first_edge_is_drained(start_cluster):
    cluster = start_cluster("--site-count", 2, "--fog-count", 0, "--edge-mbps", 60)
    edges, token = cluster.get_members("edge"), cluster.issue_token("viewer", "--subject", "real")
    for edge in edges:
        Operator(cluster).wait_until_ready(edge)
    player = cluster.start_player(token=token)
    wait_until(lambda: player.read_events("play"), "the real viewer's first session")
    first_site_id = max((0, 1), key=lambda id: edges[id].get_metrics()["edge_admissions_total"])
    player.stop()
    Operator(cluster).run_command("drain", "--site", first_site_id)
    rehearsal = Rehearsal(cluster, 30, 60, "--join-duration-s", 1)
    wait_for_log(rehearsal.process, "5 of 60 s")
    player = cluster.start_player(token=token)
    wait_until(lambda: player.read_events("play"), "the real viewer's playback", 20)
