"""`fogrelay packager` behind nginx, and waiting viewers who are sent there."""

import concurrent.futures
import gzip
import itertools
import re
import signal
import time

import pytest
from cdn import (
    enable_tls,
    fetch_url,
    read_pull_secret,
    start_cache,
    start_packager,
    wait_for_overflow_url,
)
from cluster import wait_for_log
from media_streams import FFMPEG, encode_stream, start_http_player
from operator_commands import Operator, find_free_address
from processes import FOGRELAY, run_command, run_fogrelay, stop_process, wait_until
from test_configuration import write_config
from test_origin_failover import wait_for_leader
from test_player_page import (
    evaluate_on_video,
    get_text,
    wait_for_frames,
    wait_for_new_match_clock_frames,
    wait_for_text,
)

LADDER = "--site-count 1 --fog-count 0 --mean-rate-kbps 1500 --lower-renditions-kbps 500".split()


def list_variants(url):
    return re.findall(r"RESOLUTION=(\w+)\n(\S+)", fetch_url(url + "index.m3u8").body.decode())


def send_viewers_to_cache(cluster, cache_url):
    operator = Operator(cluster)
    operator.send_control("freeze-joins")
    operator.send_control("set-overflow-url", cache_url + "index.m3u8")


def test_nginx_caches_the_ladder_and_ffmpeg_plays_each_rendition(start_cluster):
    cluster = start_cluster(*LADDER)
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster)))
    url = wait_for_overflow_url(start_http_player(cluster)).removesuffix("index.m3u8")
    wait_until(lambda: len(dict(list_variants(url))) == 2, "two resolutions")

    playlist_url = url + list_variants(url)[0][1]
    response = fetch_url(playlist_url, "-H", "Accept-Encoding: br, gzip")
    assert response.headers["cache-control"] == "public, max-age=1"
    assert response.headers["access-control-allow-origin"] == "*"
    playlist = gzip.decompress(response.body).decode()
    assert fetch_url(playlist_url, "-H", "Accept-Encoding: gzip;q=0").body.startswith(b"#EXTM3U")

    # Concurrent requests for what does not exist yet reach the packager once.
    next_number = int(re.search(r"MEDIA-SEQUENCE:(\d+)", playlist)[1]) + playlist.count("#EXTINF")
    part_url = playlist_url.replace("media.m3u8", re.search(r'HINT.*URI="(.*)"', playlist)[1])
    for resource_url, lifetime in [
        (part_url, "max-age=3600, immutable"),
        (f"{playlist_url}?_HLS_msn={next_number + 1}&_HLS_part=0", "max-age=12"),
    ]:
        with concurrent.futures.ThreadPoolExecutor(6) as executor:
            responses = list(executor.map(fetch_url, [resource_url] * 6))
        assert {(item.status, item.body) for item in responses} == {(200, responses[0].body)}
        assert sorted(item.headers["x-cache"] for item in responses) == ["HIT"] * 5 + ["MISS"]
        assert responses[0].headers["cache-control"] == f"public, {lifetime}"
    for _ in range(2):
        response = fetch_url(re.sub(r"\d+\.m4s", "99999.m4s", part_url))
        assert (response.status, response.headers["x-cache"]) == (404, "MISS")
        assert response.headers["access-control-allow-origin"] == "*"

    options = "-t 3 -map 0:v -map 0:a -f framemd5 -".split()
    result = run_command(*FFMPEG, "-xerror", "-i", url + "index.m3u8", *options)
    assert result.stderr == ""
    assert all(result.stdout.count(f"\n{index},") >= 30 for index in range(4))


def test_packager_needs_the_secret_and_speaks_both_http_versions_over_tls(start_cluster):
    cluster = start_cluster(*LADDER)
    trust = enable_tls(cluster)
    with (cluster.directory / "packager.toml").open("a") as file:
        file.write('allowed_origin = "https://www.example.com"\n')
    url = start_packager(cluster, curl_options=trust).url
    assert url.startswith("https://")

    for version in ("1.1", "2"):
        options = [*trust, f"--http{version}"]
        for header in ("X-Other: 1", f"X-Pull-Secret: {read_pull_secret(cluster)[:-1]}"):
            response = fetch_url(url + "index.m3u8", *options, "-H", header)
            assert (response.status, response.headers["cache-control"]) == (403, "no-store")
        options += ["-H", f"X-Pull-Secret: {read_pull_secret(cluster)}"]
        response = fetch_url(url + "index.m3u8", *options)
        assert (response.version, response.status) == (f"HTTP/{version}", 200)
        assert response.headers["access-control-allow-origin"] == "https://www.example.com"
        assert response.headers["access-control-allow-credentials"] == "true"
        playlist_url = url + response.body.decode().split()[-1]
        segment_uri = re.findall(r"segment/\S+", fetch_url(playlist_url, *options).body.decode())
        segment_url = playlist_url.replace("media.m3u8", segment_uri[-1])
        segment = fetch_url(segment_url, *options).body
        assert segment[4:8] == b"moof" and len(segment) > 20_000
        assert int(fetch_url(segment_url, *options, "-I").headers["content-length"]) == len(segment)
        assert fetch_url(url + "other/index.m3u8", *options).status == 404
        assert fetch_url(url, *options, "-X", "DELETE").status == 405
        assert fetch_url(url, *options, "-d", "body").status == 413
        assert fetch_url(url, *options, "-H", f"X-Large: {'a' * 20_000}").status == 431
        preflight = fetch_url(url + "index.m3u8", *options, "-X", "OPTIONS")
        assert "Authorization" in preflight.headers["access-control-allow-headers"]


@pytest.mark.parametrize(
    ("lines", "expected_message"),
    [
        ("", "pull_secret"),
        ('pull_secret = "short"', "expected 16 to 256"),
        ('pull_secret_file = "keys/pull_secret"\nlisten = "0.0.0.0:8100"', "needs the table [tls]"),
        ('pull_secret_file = "keys/pull_secret"\nallowed_origin = "a.example"', "allowed_origin"),
    ],
)
def test_unsafe_configuration_is_refused(tmp_path, lines, expected_message):
    text = f"""cluster_file = "cluster.toml"
        cluster_secret_file = "keys/cluster_secret"
        origins = ["127.0.0.1:7002"]
        {lines}"""
    path = write_config(tmp_path, "packager", text)
    result = run_fogrelay("packager", "--config", path, "--check", check=False)
    assert result.returncode == 1 and expected_message in result.stderr


@pytest.mark.parametrize("shared_browser", ["chromium"], indirect=True)
def test_waiting_viewer_plays_from_the_cdn_until_admitted(start_cluster, browser):
    cluster = start_cluster(*LADDER)
    operator = Operator(cluster)
    operator.send_control("freeze-joins")
    player = start_http_player(cluster)
    packager_address = find_free_address()
    packager = start_packager(cluster, packager_address)
    overflow_url = start_cache(cluster, packager) + "index.m3u8"
    browser.open_player_page(player.url)
    wait_for_text(browser, "message", "Waiting for admission")
    response = fetch_url(player.url + "stream.m3u8")
    assert response.status == 503 and b"Waiting for admission" in response.body

    result = operator.send_control("set-overflow-url", "javascript:alert(1)", check=False)
    assert result.returncode == 1 and "expected a percent-encoded http" in result.stderr
    operator.send_control("set-overflow-url", overflow_url)
    wait_for_new_match_clock_frames(browser)
    assert overflow_url in operator.run_command("status").stdout
    assert wait_for_overflow_url(player) in get_text(browser, "notice")
    stop_process(packager)
    start_packager(cluster, packager_address)
    wait_for_new_match_clock_frames(browser)
    assert player.read_events("play") == []

    def is_cdn_idle():
        size = (cluster.directory / "nginx/access.log").stat().st_size
        time.sleep(1.5)
        return (cluster.directory / "nginx/access.log").stat().st_size == size

    operator.send_control("resume-joins")
    wait_until(lambda: player.read_events("play") and is_cdn_idle(), "the return from the CDN")
    wait_for_new_match_clock_frames(browser)
    assert b"#EXTINF" in fetch_url(player.url + "stream.m3u8").body


def test_cache_serves_only_the_signed_stream_of_a_waiting_viewer(start_cluster, tmp_path):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500)
    derby_path = encode_stream(tmp_path / "derby.ts", width=256, options="-t 60")
    with (cluster.directory / "origin-0.toml").open("a") as file:
        file.write(f'[[tracks]]\nstream = "derby"\nmean_rate_kbps = 1200\ninput = "{derby_path}"\n')
    operator = Operator(cluster)
    operator.restart_server(*cluster.get_members("origin"))
    config_path = cluster.directory / "packager.toml"
    config_path.write_text(config_path.read_text().replace("allow_unsigned_paths = true", ""))
    packager = start_packager(cluster)
    secret_header = f"X-Pull-Secret: {read_pull_secret(cluster)}"
    for path in ("index.m3u8", "main/0/media.m3u8"):
        assert fetch_url(packager.url + path, "-H", secret_header).status == 403
    cache_url = start_cache(cluster, packager)
    send_viewers_to_cache(cluster, cache_url)
    token = cluster.issue_token("viewer", "--subject", "fan", "--stream", "derby")
    url = wait_for_overflow_url(start_http_player(cluster, token=token, stream="derby"))
    main_url = wait_for_overflow_url(start_http_player(cluster))
    wait_until(lambda: b"RESOLUTION=256x" in fetch_url(url).body, "the playlist of derby")
    wait_until(lambda: fetch_url(main_url).status == 200, "the cached playlist of main")

    expiry = re.search(r"/signed/(\d+)", url)[1]
    for forbidden_url in [
        cache_url + "index.m3u8",
        cache_url + "main/index.m3u8",
        url.replace("/derby/", "/main/"),
        url.replace("/derby/", "/derby/../main/"),
        url.replace("/derby/", "/derby/%2e%2e/main/"),
        url.replace("/derby/", "/"),
        url.replace(expiry, str(int(expiry) + 3600)),
    ]:
        response = fetch_url(forbidden_url, "--path-as-is")
        assert (response.status, response.headers["access-control-allow-origin"]) == (403, "*")

    options = ["--key-dir", cluster.directory / "keys", "--overlap-s", 3, "--sync-command", "true"]
    operator.run_command("rotate", *options)
    wait_until(lambda: fetch_url(url).status == 403, "the refusal of a retired signature")
    assert fetch_url(wait_for_overflow_url(start_http_player(cluster))).status == 200


@pytest.mark.parametrize("shared_browser", ["chromium"], indirect=True)
def test_clients_play_on_through_a_failover_and_stop_at_the_end(start_cluster, browser, tmp_path):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500)
    operator = Operator(cluster)
    trust = enable_tls(cluster)
    admin_address = find_free_address()
    text = operator.config_path.read_text()
    operator.config_path.write_text(f'packager_admins = ["{admin_address}"]\n{text}')
    backup = start_packager(cluster, curl_options=trust)
    options = (find_free_address(), trust, ["--admin-listen", admin_address])
    primary = start_packager(cluster, *options)
    send_viewers_to_cache(cluster, start_cache(cluster, primary, backup))
    player = start_http_player(cluster)
    frames_path = tmp_path / "frames.txt"
    frames_path.touch()
    arguments = [wait_for_overflow_url(player), *"-map 0:v -c copy -flush_packets 1".split()]
    ffmpeg = cluster.pool.start_process(
        "ffmpeg", [*FFMPEG, "-i", *arguments, "-f", "framecrc", frames_path]
    )
    browser.open_player_page(player.url)

    def read_timestamps():
        return list(map(int, re.findall(r"^0, +(-?\d+),", frames_path.read_text(), re.MULTILINE)))

    def wait_for_both_clients():
        frame_count = len(read_timestamps())
        wait_until(lambda: len(read_timestamps()) > frame_count + 75, "two segments in FFmpeg")
        wait_for_new_match_clock_frames(browser)

    wait_for_both_clients()
    restart_count = browser.count_restarts()
    stop_process(primary, signal.SIGKILL)
    assert "not ready: packager 0" in operator.run_command("status", check=False).stdout
    wait_for_both_clients()
    start_packager(cluster, *options)
    stop_process(backup, signal.SIGKILL)
    wait_for_both_clients()
    assert browser.count_restarts() == restart_count

    operator.send_control("end-match")
    assert ffmpeg.wait(30) == 0
    assert len({later - earlier for earlier, later in itertools.pairwise(read_timestamps())}) == 1


def test_packager_without_an_origin_refuses_requests_until_it_returns(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500)
    url = start_packager(cluster).url
    secret = ["-H", f"X-Pull-Secret: {read_pull_secret(cluster)}"]

    def get_playlist():
        return fetch_url(url + "main/0/media.m3u8", *secret)

    first_uri = re.search(rb"segment/\S+", get_playlist().body)[0]
    (origin,) = cluster.get_members("origin")
    cluster.kill_member(origin)
    wait_until(lambda: fetch_url(url + "readyz").status == 503, "the end of readiness")
    assert get_playlist().status == 502
    cluster.restart_member(origin)
    wait_until(lambda: b"DISCONTINUITY\n" in get_playlist().body, "the next period")
    assert first_uri in get_playlist().body and fetch_url(url + "readyz").status == 200


def test_packager_that_starts_after_an_origin_failover_has_the_earlier_segments(start_cluster):
    cluster = start_cluster(
        *"--site-count 1 --fog-count 0 --mean-rate-kbps 500 --origin-count 3".split()
    )
    secret = ["-H", f"X-Pull-Secret: {read_pull_secret(cluster)}"]
    url = start_packager(cluster).url + "main/0/"

    def get_playlist():
        return fetch_url(url + "media.m3u8", *secret).body.decode()

    wait_until(lambda: get_playlist().count("#EXTINF") >= 2, "two segments")
    name = re.findall(r"segment/\S+", get_playlist())[-1]
    expected_body = fetch_url(url + name, *secret).body
    cluster.kill_member(wait_for_leader(cluster.get_members("origin")))
    wait_until(lambda: "DISCONTINUITY\n" in get_playlist().partition(name)[2], "the next period")
    response = fetch_url(f"{start_packager(cluster).url}main/0/{name}", *secret)
    assert (response.status, response.body == expected_body) == (200, True)


def test_stalled_packager_judges_neither_a_signature_nor_the_match(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500)
    url = start_packager(cluster).url
    secret = ["-H", f"X-Pull-Secret: {read_pull_secret(cluster)}"]
    playlist_url = url + "main/0/media.m3u8"
    access_url = url + f"signed/4000000000-{'0' * 32}/main/access"
    Operator(cluster).send_control("end-match")
    wait_until(lambda: b"ENDLIST" in fetch_url(playlist_url, *secret).body, "the end")
    assert fetch_url(access_url, *secret).status == 403
    cluster.kill_member(*cluster.get_members("origin"))
    wait_until(lambda: fetch_url(url + "readyz").status == 503, "the end of readiness")
    assert [fetch_url(item, *secret).status for item in (playlist_url, access_url)] == [502, 502]


def test_cache_uses_a_restarted_packager_as_soon_as_the_other_one_fails(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500)
    packagers = [start_packager(cluster, find_free_address()) for _ in range(2)]
    send_viewers_to_cache(cluster, start_cache(cluster, *packagers))
    url = wait_for_overflow_url(start_http_player(cluster))
    # The cache stores no 400, so each request needs a packager.
    url = url.replace("index.m3u8", "0/media.m3u8?_HLS_msn=invalid")
    for packager in packagers:
        stop_process(packager, signal.SIGKILL)
        assert fetch_url(url).status == 400
        start_packager(cluster, packager.address)


def test_cache_asks_the_other_packager_for_the_verdict_of_a_stopped_one(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500)
    primary, backup = (start_packager(cluster) for _ in range(2))
    url = start_cache(cluster, primary, backup) + f"signed/4000000000-{'0' * 32}/main/index.m3u8"
    primary.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    status = fetch_url(url).status
    duration_s = time.monotonic() - start_time
    primary.send_signal(signal.SIGCONT)
    assert status == 403 and duration_s < 12


def test_cache_fails_over_soon_from_a_stopped_packager(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500)
    primary, backup = (start_packager(cluster) for _ in range(2))
    send_viewers_to_cache(cluster, start_cache(cluster, primary, backup))
    url = wait_for_overflow_url(start_http_player(cluster))
    assert fetch_url(url).status == 200  # Caches the verdict on the signature.
    primary.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    status = fetch_url(url.replace("index.m3u8", "0/media.m3u8")).status
    duration_s = time.monotonic() - start_time
    primary.send_signal(signal.SIGCONT)
    assert status == 200 and duration_s <= 6


def test_cache_holds_a_reload_for_a_later_segment(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500)
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster)))
    url = wait_for_overflow_url(start_http_player(cluster)).replace("index.m3u8", "0/media.m3u8")
    playlist = fetch_url(url).body.decode()
    for _ in range(2):  # The second request waits for two whole segments.
        number = int(re.search(r"MEDIA-SEQUENCE:(\d+)", playlist)[1]) + playlist.count("#EXTINF")
        playlist = fetch_url(f"{url}?_HLS_msn={number + 1}").body.decode()
        assert f"segment/{number}.m4s" in playlist


def test_cache_sends_one_request_to_the_packager_during_a_long_hold(
    pool, start_cluster, stream_path
):
    input_url = f"udp://{find_free_address()}"
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--input", input_url)
    options = ["-re", "-i", stream_path, "-c", "copy", "-f", "mpegts"]
    encoder = pool.start_process("encoder", [*FFMPEG, *options, f"{input_url}?pkt_size=1316"])
    packager = start_packager(cluster)
    send_viewers_to_cache(cluster, start_cache(cluster, packager))
    url = wait_for_overflow_url(start_http_player(cluster)).replace("index.m3u8", "0/media.m3u8")
    fetch_url(url)
    encoder.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    part_name = re.search(r'PRELOAD-HINT:TYPE=PART,URI="(.*)"', fetch_url(url).body.decode())[1]
    with concurrent.futures.ThreadPoolExecutor(20) as executor:
        for _ in range(20):
            executor.submit(fetch_url, url.replace("media.m3u8", part_name))
        time.sleep(7)  # nginx's default lock lasts 5 s.
        port = packager.address.rpartition(":")[2]
        connections = run_command("ss", "-Htn", "state", "established", f"sport = :{port}").stdout
        encoder.send_signal(signal.SIGCONT)
    assert 1 <= len(connections.splitlines()) <= 3


def test_cache_serves_the_end_of_the_match_after_a_restart_of_the_primary(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500)
    primary, backup = (start_packager(cluster, find_free_address()) for _ in range(2))
    send_viewers_to_cache(cluster, start_cache(cluster, primary, backup))
    url = wait_for_overflow_url(start_http_player(cluster)).replace("index.m3u8", "0/media.m3u8")
    stop_process(primary)
    Operator(cluster).send_control("end-match")
    start_packager(cluster, primary.address)
    wait_until(lambda: b"ENDLIST" in fetch_url(url).body, "the backup's last playlist")


def test_key_of_another_type_than_the_certificate_is_refused(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500)
    enable_tls(cluster)
    run_command("openssl", "genrsa", "-out", cluster.directory / "packager.key")
    path = cluster.directory / "packager.toml"
    result = run_fogrelay("packager", "--config", path, "--check", check=False)
    assert result.returncode == 1 and "does not match the certificate" in result.stderr


@pytest.mark.parametrize("shared_browser", ["chromium"], indirect=True)
def test_browser_player_passes_a_cookie_check_and_returns_to_live(start_cluster, browser):
    cluster = start_cluster("--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500)
    page_address = find_free_address()
    arguments = ["--cluster-file", cluster.directory / "cluster.toml", "--listen", page_address]
    wait_for_log(cluster.pool.start_process("web", [FOGRELAY, "web", *arguments]), page_address)
    with (cluster.directory / "packager.toml").open("a") as file:
        file.write(f'allowed_origin = "http://{page_address}"\n')
    directives = f"""error_page 401 @refusal;
        if ($cookie_viewer != paid) {{ return 401; }}
        location @refusal {{
            add_header Access-Control-Allow-Origin http://{page_address} always;
            add_header Access-Control-Allow-Credentials true always;
            return 401;
        }}"""
    send_viewers_to_cache(cluster, start_cache(cluster, start_packager(cluster), None, directives))
    token = cluster.issue_token("viewer", "--subject", "fan")
    browser.get(f"http://{page_address}/cluster.json")
    browser.add_cookie({"name": "viewer", "value": "paid"})
    browser.open_player_page(f"http://{page_address}/#token={token}")
    wait_for_new_match_clock_frames(browser)
    assert " 401 " in (cluster.directory / "nginx/access.log").read_text()

    evaluate_on_video(browser, "pause()")
    time.sleep(6)
    browser.take_frames()
    evaluate_on_video(browser, "play()")
    frame = wait_for_frames(browser, 10, lambda frame: frame["captureTime"])[-1]
    assert time.time() * 1000 - frame["captureTime"] < 5000
    browser.delete_all_cookies()
