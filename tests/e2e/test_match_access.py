"""Who watches the next match, and for how long an overflow URL serves a waiting viewer."""

import re
import time

import pytest
from cdn import fetch_url, start_cache, start_packager, wait_for_overflow_url
from cluster import wait_for_log, wait_for_playback
from media_streams import start_http_player
from operator_commands import Operator, find_free_address
from processes import FOGRELAY, wait_for_value, wait_until
from test_control_replication import ENDED_TEXT
from test_packager import send_viewers_to_cache
from test_player_page import wait_for_new_match_clock_frames
from viewer_tokens import read_token_key, sign_token

SMALL_CLUSTER = ["--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500]


def test_expired_token_does_not_follow_an_immediate_change_of_the_match(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    operator = Operator(cluster)
    (edge,) = cluster.get_members("edge")
    end_time = time.time() + 10  # Servers accept a token for 30 s after its "exp".
    token = sign_token(read_token_key(cluster), sub="short", exp=end_time - 30)
    expired_player, valid_player = cluster.start_player(token=token), cluster.start_player()
    wait_for_playback([expired_player, valid_player], 0.2)
    wait_until(lambda: time.time() > end_time, "the expiry")
    operator.send_control("end-match")
    operator.send_control("start-match")
    wait_for_log(expired_player.process, ENDED_TEXT)
    wait_until(lambda: edge.get_metrics()["edge_denied_expired_total"], "the denial")
    played_count = len(valid_player.read_events("play"))
    wait_until(lambda: len(valid_player.read_events("play")) > played_count, "the next match")


def test_token_of_a_removed_login_key_joins_no_further_match(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    operator = Operator(cluster)
    (edge,) = cluster.get_members("edge")
    operator.send_control("end-match")
    old_player = cluster.start_player()
    wait_for_log(old_player.process, ENDED_TEXT)
    (cluster.directory / "keys/viewer_token_secret").write_text("5a" * 32 + "\n")
    token_path = cluster.directory / "new.token"
    token_path.write_text(sign_token(read_token_key(cluster), sub="new"))
    new_player = cluster.start_player(token_file=token_path)
    wait_for_log(new_player.process, ENDED_TEXT)  # The edge has the new key.
    denial_count = edge.get_metrics()["edge_denied_wrong_key_total"]
    operator.send_control("start-match")
    wait_for_playback([new_player], 0.2)
    wait_until(
        lambda: edge.get_metrics()["edge_denied_wrong_key_total"] > denial_count, "the denial"
    )
    assert old_player.read_events("play") == []


def test_overflow_url_does_not_serve_the_next_match(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster)))
    url = wait_for_overflow_url(start_http_player(cluster))
    wait_until(lambda: fetch_url(url).status == 200, "the playlist")
    for control in ("end-match", "start-match"):
        Operator(cluster).send_control(control)
    wait_until(lambda: fetch_url(url).status == 403, "the refusal of the earlier match's URL")
    next_url = wait_for_overflow_url(start_http_player(cluster))
    wait_until(lambda: fetch_url(next_url).status == 200, "the next match's playlist")


def test_overflow_url_ends_with_its_account_and_shares_the_cache(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster)))
    tokens = [cluster.issue_token("viewer", "--subject", name) for name in ("paid", "unpaid")]
    paid_url, unpaid_url = (
        wait_for_overflow_url(start_http_player(cluster, token=token)).replace("index", "0/media")
        for token in tokens
    )
    segment_name = wait_for_value(
        lambda: re.findall(r"(?m)^segment/\S+", fetch_url(paid_url).body.decode()),
        bool,
        "a segment",
    )[-1]

    def fetch_segment(url):
        return fetch_url(url.replace("media.m3u8", segment_name))

    assert fetch_segment(paid_url).headers["x-cache"] == "MISS"
    assert fetch_segment(unpaid_url).headers["x-cache"] == "HIT"
    paid_expiry, paid_id = re.search(r"/signed/(\d+)-(\w{16})", paid_url).groups()
    if f"/{paid_expiry}-" in unpaid_url:  # Unless the key interval has just ended.
        playlist_url = paid_url + "?_HLS_msn=1"
        wait_until(lambda: fetch_url(playlist_url).status == 200, "the playlist")
        assert fetch_url(unpaid_url + "?_HLS_msn=1").headers["x-cache"] == "HIT"

    Operator(cluster).send_control("revoke-accounts", "unpaid")
    wait_until(lambda: fetch_segment(unpaid_url).status == 403, "the refusal", 25)
    assert (
        fetch_segment(re.sub(r"(/signed/\d+-)\w{16}", rf"\g<1>{paid_id}", unpaid_url)).status == 403
    )
    assert fetch_segment(paid_url).status == fetch_url(paid_url).status == 200


@pytest.mark.slow
@pytest.mark.parametrize("shared_browser", ["chromium"], indirect=True)
def test_page_renews_the_overflow_url_before_it_expires(start_cluster, browser):
    cluster = start_cluster(*SMALL_CLUSTER, "--set", "key_rotation_interval_ms=30000")
    page_address = find_free_address()
    arguments = ["--cluster-file", cluster.directory / "cluster.toml", "--listen", page_address]
    wait_for_log(cluster.pool.start_process("web", [FOGRELAY, "web", *arguments]), page_address)
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster)))
    token = cluster.issue_token("viewer", "--subject", "fan")
    browser.open_player_page(f"http://{page_address}/#token={token}")
    wait_for_new_match_clock_frames(browser)
    log_path = cluster.directory / "nginx/access.log"
    first_expiry = re.search(r"/signed/(\d+)", log_path.read_text())[1]
    assert int(first_expiry) <= time.time() + 60
    wait_until(lambda: time.time() > int(first_expiry) + 6, "the expiry", 90)
    wait_for_new_match_clock_frames(browser)
    assert '" 403 ' not in log_path.read_text()
    url = wait_for_overflow_url(start_http_player(cluster))
    signature = re.search(rf"/signed/{first_expiry}-\w+/", log_path.read_text())[0]
    assert fetch_url(re.sub(r"/signed/[\w-]+/", signature, url)).status == 403
