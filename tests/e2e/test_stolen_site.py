"""A modified server with exactly a site's files, in a cluster of real processes."""

import collections
import json
import re
import shutil
import time
import tomllib
import urllib.error
import urllib.request

import pytest
from cdn import fetch_url, read_pull_secret, start_packager
from cluster import wait_for_log, wait_for_playback
from key_rotation import rotate_cluster_keys
from open_bugs import OpenBugError
from operator_commands import Operator
from processes import BUILD_DIRECTORY, FOGRELAY, run_fogrelay, stop_process, wait_until
from stream_checks import assert_no_skips

ORIGIN_POLL, READER_POLL = 1, 2


class StolenSite:
    """Stops site 1, and runs stolen_site with a copy of its files."""

    def __init__(self, cluster, directory):
        self.cluster, self.directory = cluster, directory
        (directory / "keys").mkdir(parents=True)
        for name in ("cluster.toml", "edge-1.toml", "keys/cluster_secret"):
            shutil.copy(cluster.directory / name, directory / name)
        self.config_path = directory / "edge-1.toml"
        self.address = tomllib.loads((directory / "cluster.toml").read_text())["sites"][1]["edge"]
        for role in ("edge", "scheduler"):
            cluster.kill_member(cluster.get_members(role)[1])

    def start_server(self, *arguments, address=None):
        command = [BUILD_DIRECTORY / "bin/stolen_site", "--config", self.config_path]
        command += ["--bind", address or self.address, *arguments]
        self.process = self.cluster.pool.start_process("stolen-site", command)

    def stop_server(self):
        assert stop_process(self.process) == 0, self.process.log_path.read_text()
        report = json.loads(self.process.log_path.read_text().splitlines()[-1])
        return collections.defaultdict(int, report)

    def run_server(self, *arguments, **options):
        self.start_server(*arguments, **options)
        time.sleep(3)
        return self.stop_server()


@pytest.fixture
def cluster(start_cluster, stream_path):
    return start_cluster("--input", stream_path, "--site-count", 2, "--fog-count", 0)


@pytest.fixture
def site(cluster, tmp_path):
    return StolenSite(cluster, tmp_path / "stolen")


def test_site_neither_forges_nor_replays_nor_suppresses_a_control(cluster, site):
    operator = Operator(cluster)
    origin, edge = cluster.get_members("origin")[0], cluster.get_members("edge")[0]
    operator.send_control("end-match", check=False)
    entries = site.run_server()["snapshot"]
    assert '"match_serials":{"main":1}' in entries[0]["text"]
    operator.send_control("start-match", check=False)
    state = json.loads(entries[0]["text"])
    state["versions"] = {"ended_streams/main": 1 << 57, "joins_frozen": 1 << 57}
    entries.append(entries[0] | {"text": json.dumps(state)})

    player = cluster.start_player(token=cluster.issue_token("viewer", "--subject", "alice"))
    wait_for_playback([player], 1)
    site.start_server("--snapshot", " " + json.dumps(entries))
    for server in (origin, edge, cluster.get_members("scheduler")[0]):
        wait_until(
            lambda server=server: server.get_metrics()["controls_refused_total"], "a refusal"
        )
    wait_for_playback([player], 3)
    assert_no_skips(player)
    assert operator.get_summary()["controls"] == []

    # An edge with an empty disk gets the real controls, although the site offers others.
    operator.send_control("freeze-joins", check=False)
    path = cluster.directory / "data" / origin.name / "controls.json"
    wait_until(lambda: json.loads(path.read_text())["joins_frozen"], "the origin's copy")
    cluster.kill_member(edge)
    shutil.rmtree(cluster.directory / "data" / edge.name)
    wait_for_log(cluster.restart_member(edge), "] ready")
    assert operator.get_summary()["controls"] == ["joins frozen"]


def test_site_has_no_credential_of_an_operator_or_an_origin(cluster, site):
    for command in (
        ["token", "operator", "--key-dir", site.directory / "keys"],
        ["fetch", "--config", site.config_path, "--output", "-"],
    ):
        result = run_fogrelay(*command, check=False)
        assert result.returncode != 0 and "signing_seed" in result.stderr
    for poll_kind in (ORIGIN_POLL, READER_POLL):
        assert site.run_server("--poll-kind", poll_kind)["status_count"] == 0

    cluster.kill_member(cluster.get_members("origin")[0])
    report = site.run_server(address=tomllib.loads(site.config_path.read_text())["origins"][0])
    assert report["connect_count"] > 0 and report["channel_count"] == 0


def test_site_derives_no_content_key_and_gets_no_chunk_after_a_rotation(cluster, site):
    report = site.run_server()
    assert report["chunk_count"] > 0 and report["derived_key_count"] == 0
    rotate_cluster_keys(cluster, Operator(cluster), "--skip-unreachable")
    report = site.run_server()
    assert report["status_count"] == report["chunk_count"] == report["channel_count"] == 0
    wait_for_playback([cluster.start_player()], 1)


@pytest.mark.parametrize("claim", ["sequence", "epoch", "key_id", "catalog", "timeline"])
def test_false_poll_does_not_change_the_publication(cluster, site, claim):
    origin = cluster.get_members("origin")[0]
    player = cluster.start_player()
    wait_for_playback([player], 1)
    epoch = origin.get_metrics()["origin_epoch"]
    report = site.run_server("--false-claim", claim)
    assert report["claim_count"] > 0 and report["timeline_count"] == 0
    assert max(report["key_ids"]) - min(report["key_ids"]) <= 1
    assert origin.get_metrics()["origin_epoch"] == epoch
    wait_for_playback([player], 2)
    assert_no_skips(player)


def test_only_a_packager_reads_the_whole_log(cluster, site):
    wait_for_playback([cluster.start_player()], 15)
    # Twice the 3 s that an edge requests, and 32 chunks.
    assert 3000 < site.run_server()["max_age_ms"] < 12_000
    url = start_packager(cluster).url + "main/0/media.m3u8"
    playlist = fetch_url(url, "-H", f"X-Pull-Secret: {read_pull_secret(cluster)}").body.decode()
    assert sum(map(float, re.findall(r"#EXTINF:([\d.]+)", playlist))) > 12

    (cluster.directory / "keys/pull_secret").write_text("5a" * 32)
    command = [FOGRELAY, "packager", "--config", cluster.directory / "packager.toml"]
    packager = cluster.pool.start_process("other-packager", [*command, "--listen", "127.0.0.1:0"])
    wait_for_log(packager, "set the same pull_secret_file")


def test_forged_lease_opens_no_match_after_a_rotation(cluster, site):
    operator = Operator(cluster)
    command = [BUILD_DIRECTORY / "bin/lease_forger", "--config", site.config_path]
    forgers = [
        cluster.pool.start_process(f"forger-{index}", [*command, "--viewer-id", index, *options])
        for index, options in enumerate([[], ["--reconnect"]], start=1)
    ]
    for forger in forgers:
        wait_for_log(forger, "content key")
    rotate_cluster_keys(cluster, operator, "--skip-unreachable")
    operator.send_control("end-match", check=False)
    time.sleep(2)  # The edge takes a second to load the last key file.
    key_counts = [forger.log_path.read_text().count("content key") for forger in forgers]
    operator.send_control("start-match", check=False)
    wait_for_playback([cluster.start_player()], 3)
    assert all(forger.poll() is None for forger in forgers)
    assert [forger.log_path.read_text().count("content key") for forger in forgers] == key_counts


def start_receipt_forger(cluster, site) -> None:
    """It claims credit for node 8, whose token is genuine, and is renewed."""
    command = [BUILD_DIRECTORY / "bin/receipt_forger", "--config", site.config_path]
    command += ["--token", cluster.issue_token("fog", "--node-id", 8)]
    cluster.pool.start_process("forger", command)


@pytest.mark.xfail(raises=OpenBugError, strict=True, reason="stolen-site-raises-credit.md")
def test_receipts_from_the_files_of_another_site_earn_nothing(cluster, site) -> None:
    scheduler = cluster.get_members("scheduler")[0]
    start_receipt_forger(cluster, site)

    def has_refused_receipt() -> bool:
        arguments = ["fleet", "export", "--by", "box", "--allow-partial", "--exclude-site", 1]
        if "\n8," in Operator(cluster).run_command(*arguments, check=False).stdout:
            raise OpenBugError("site 0 has credited node 8")
        return scheduler.get_metrics()["scheduler_invalid_receipts_total"] > 0

    wait_until(has_refused_receipt, "a refusal", interval_s=0.5)


@pytest.mark.slow
def test_forged_fog_token_and_receipts_end_after_a_rotation(cluster, site):
    scheduler = cluster.get_members("scheduler")[0]
    key_directory = site.directory / "keys"
    (key_directory / "enrolment_secret").write_text("5a" * 32)  # A site lacks the real one.
    forged_token = run_fogrelay("token", "fog", "--key-dir", key_directory, "--node-id", 7).stdout
    forged_node, honest_node = (
        cluster.start_fog_node(token=forged_token.strip()),
        cluster.start_fog_node(),
    )
    for node in (forged_node, honest_node):
        node.wait_until_ready()
    start_receipt_forger(cluster, site)

    def get_forged_credit():
        arguments = ["fleet", "export", "--by", "box", "--allow-partial"]
        result = Operator(cluster).run_command(*arguments, check=False)
        return re.findall(r"(?m)^8,.*,(\d+)$", result.stdout)

    wait_until(get_forged_credit, "the credit")

    options = ["--skip-unreachable", "--retire-fog-tokens"]
    rotate_cluster_keys(cluster, Operator(cluster), *options, timeout_s=120)
    wait_for_log(forged_node.process, "refuses the token")

    def get_invalid_count():
        return scheduler.get_metrics()["scheduler_invalid_receipts_total"]

    wait_until(get_invalid_count, "the end of the receipts under way", 120)
    credits = []
    for _ in range(2):
        count = get_invalid_count() + 5
        wait_until(lambda count=count: get_invalid_count() >= count, "further refusals")
        credits.append(get_forged_credit())
    assert credits[0] == credits[1] != []
    assert honest_node.get_metric("fog_token_refused") == 0


def test_fleet_documents_need_a_credential(cluster):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for path in ("boxes", "deliveries?period=2027-01", "match_deliveries", "full_status"):
        with pytest.raises(urllib.error.HTTPError, match="403"):
            opener.open(f"http://{cluster.get_members('scheduler')[0].admin}/{path}", timeout=5)
    operator = Operator(cluster)
    operator.run_command("fleet", "export")
    (cluster.directory / "keys" / "control_secret").write_text("ab" * 32)  # As 0.3.0 wrote it.
    result = operator.run_command("fleet", "export", check=False)
    assert result.returncode != 0 and "fogrelay token operator" in result.stderr
