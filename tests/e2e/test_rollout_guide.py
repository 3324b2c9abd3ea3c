"""Follows docs/own-players.md from an encrypted stream and a deployment to a rollout of 1%."""

import hashlib
import itertools
import re
import shlex
import textwrap
import tomllib

import pytest
from cmaf_loader_page import Broadcast, ExactSource, LoaderViewer
from cmaf_sources import encrypted_source
from processes import FOGRELAY, REPOSITORY
from test_deployment import Machines

GUIDE_TEXT = (REPOSITORY / "docs" / "own-players.md").read_text()
MACHINE_KEYS = 'host = "198.51.100.10"\nadmin_ip = "10.0.1.10"'


def read_code_block(language):
    return textwrap.dedent(re.search(rf"```{language}\n(.*?) *```", GUIDE_TEXT, re.DOTALL)[1])


class DeployedCluster:
    """The part of `Cluster` that `Broadcast` needs."""

    def __init__(self, machines):
        self.machines, self.directory = machines, machines.cluster_directory

    def run_line(self, line):
        arguments = shlex.split(line, comments=True)[1:]
        return self.machines.run_in_cluster_directory(FOGRELAY, *arguments)

    def issue_token(self, *arguments):
        return self.run_line(f"fogrelay token {shlex.join(arguments)} --key-dir keys").strip()

    def find_account(self, min_position, max_position):
        """Returns a token subject with a position in that range, as in edge/players/rollout.h."""
        key_ring = tomllib.loads((self.directory / "keys" / "cluster_secret").read_text())
        secret = bytes.fromhex(key_ring["generations"][0]["secret"])
        for subject in map("account-{}".format, itertools.count()):
            digest = hashlib.blake2b(
                b"\x09viewer id" + subject.encode(), key=secret, digest_size=32
            )
            account_id = int.from_bytes(digest.digest()[:8])
            if min_position < account_id * 0x9E3779B97F4A7C15 % 2**64 / 2**64 < max_position:
                return subject


class DeployedBroadcast(Broadcast):
    """One machine has the packager, the origin and a site."""

    def __init__(self, machines):
        self.player = "shaka_dash"
        encrypted_source.install_packages()
        machines.add_machine(*re.findall('"(.*)"', MACHINE_KEYS))
        with machines.namespaces["10.0.1.10"].enter():
            self.source = ExactSource(machines.pool)
            self.source.start_shaka_packager("cbcs", (1200, 400), "shaka")
        origin_table = re.sub(
            r"https://[^\"]+", f"{self.source.url}/hls/live.mpd", read_code_block("toml")
        )
        site_table = f"[[sites]]\nid = 0\n{MACHINE_KEYS}\negress_mbps = 100\n"
        machines.deploy_description(f"[[origins]]\n{MACHINE_KEYS}\n{site_table}{origin_table}")
        machines.wait_until_ready(3)
        self.cluster = DeployedCluster(machines)


@pytest.mark.slow
def test_only_one_percent_of_the_accounts_leave_the_cdn(pool, internet, tmp_path):
    broadcast = DeployedBroadcast(Machines(pool, internet, tmp_path))
    cluster = broadcast.cluster
    stop_line, preflight_line, start_line = read_code_block("sh").splitlines()

    def change_account(min_position, max_position):
        subject = cluster.find_account(min_position, max_position)
        token = cluster.issue_token("viewer", "--subject", subject)
        broadcast.source.put_object("/token", token.encode())
        viewer.execute_script("window.gateway.refreshToken()")

    def assert_playback_from_cdn():
        viewer.wait_for_state("waiting")
        played_count = viewer.get_statistics()["playedCount"]
        viewer.play_video(5)  # A waiting player asks again after 3 s.
        assert viewer.get_state() == "waiting"
        assert viewer.get_statistics()["playedCount"] == played_count

    cluster.run_line(stop_line)
    with LoaderViewer(broadcast, internet.add_home(), "chromium") as viewer:
        viewer.open_page(delay_s=3)
        change_account(0.01, 0.02)
        assert_playback_from_cdn()
        cluster.run_line(preflight_line)
        cluster.run_line(start_line)
        assert_playback_from_cdn()

        change_account(0.005, 0.01)
        viewer.wait_for_state("delivering")
        viewer.wait_until_cdn_is_unused()
        cluster.run_line(stop_line)
        assert_playback_from_cdn()
        assert viewer.check_objects() > 0
