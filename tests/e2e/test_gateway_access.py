"""Who may read the CMAF gateway of `fogrelay play --listen`."""

from cmaf_sources import Gateway
from operator_commands import Operator
from processes import wait_until
from test_cmaf import SMALL_CLUSTER, start_ffmpeg_dash
from test_home_gateway import source  # noqa: F401

MANIFEST_PATH = "/hls/live.mpd"


def test_only_listed_pages_and_those_on_loopback_read_the_gateway(
    source,  # noqa: F811
    start_cluster,
) -> None:
    cluster = start_cluster("--input", start_ffmpeg_dash(source), *SMALL_CLUSTER)
    arguments = ["--allow-origin", "https://tv.example"]
    gateway = Gateway(cluster, arguments=arguments, cdn_url=source.url)
    for origin in ("https://tv.example", "http://localhost:3000"):
        response = gateway.open_path(MANIFEST_PATH, {"Origin": origin})
        assert response.status == 200 and response.headers["Access-Control-Allow-Origin"] == "*"
        assert "Origin" in response.headers.get_all("Vary")
    for headers in ({"Origin": "https://other.example"}, {"Host": "other.example"}):
        for method in ("GET", "OPTIONS"):
            response = gateway.open_path(MANIFEST_PATH, headers, method=method)
            assert response.status == 403 and "Access-Control-Allow-Origin" not in response.headers


def test_revoked_account_gets_nothing_from_the_cdn(source, start_cluster) -> None:  # noqa: F811
    cluster = start_cluster("--input", start_ffmpeg_dash(source), *SMALL_CLUSTER)
    source.put_object("/ads/1.mp4", b"advertisement")
    token = cluster.issue_token("viewer", "--subject", "unpaid")
    admitted_gateway = Gateway(cluster, token=token, cdn_url=source.url)
    Operator(cluster).send_control("revoke-accounts", "unpaid")
    new_gateway = Gateway(cluster, expects_chunks=False, token=token, cdn_url=source.url)

    def list_statuses() -> list[int]:
        gateways, paths = (admitted_gateway, new_gateway), (MANIFEST_PATH, "/ads/1.mp4")
        return [gateway.open_path(path).status for gateway in gateways for path in paths]

    wait_until(lambda: list_statuses() == [403] * 4, "the refusals")
    Operator(cluster).send_control("restore-accounts", "unpaid")
    wait_until(lambda: list_statuses() == [403, 403, 200, 200], "the new player's admission")
