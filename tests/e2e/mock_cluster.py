"""Mock admin interfaces of a large cluster, on loopback, for `fogrelay dashboard` and `status`."""

import json
import selectors
import socketserver
import threading
import time

VIEWER_COUNT = 19_200_000
FOG_NODE_COUNT = 14_400_000
# Cluster totals, which the sites share equally. For a counter, the increase per second.
TOTALS = {
    "edge_players_admitted": VIEWER_COUNT,
    "edge_viewers_playing": VIEWER_COUNT,
    "edge_viewers_waiting": 0,
    "edge_players_starved": 0,
    "edge_player_fog_stripes": 19 * VIEWER_COUNT,
    "edge_direct_stripes": VIEWER_COUNT,
    "edge_player_played_chunks_total": 18 * VIEWER_COUNT,
    "edge_player_skipped_chunks_total": 0,
    "edge_repair_stripes_total": 40e6,
    "edge_sent_bytes_total": 700e9,
    "edge_egress_cap_bytes_per_second": 1200e9,
    "edge_spare_bytes_per_second": 500e9,
    "edge_reserve_bytes_per_second": 450e9,
    "scheduler_fog_nodes": FOG_NODE_COUNT,
    "scheduler_demoted_nodes": 192_000,
    "scheduler_banned_nodes": 0,
    "scheduler_slots": 20 * VIEWER_COUNT,
    "scheduler_slots_needed": 19 * VIEWER_COUNT,
    "scheduler_expected_stripes_total": 6e9,
    "scheduler_lost_stripes_total": 36e6,
}
PER_SERVER_METRICS = {
    "origin_input_bytes_per_second": 500_000,
    "origin_input_has_video": 1,
    "origin_declared_mean_bytes_per_second": 500_000,
    "edge_origin_current": 1,
    "edge_player_delay_p99_seconds": 0.28,
}
NO_CONTROLS = {
    "joins_frozen": False,
    "draining": False,
    "revoked_nodes": [],
    "excluded_sites": [],
    "fog_loss_reserve": None,
    "declared_rates": None,
}


class StatusHandler(socketserver.StreamRequestHandler):
    """Does not parse the request: one thread must answer 601 a second."""

    def handle(self):
        while self.rfile.readline().strip():
            pass
        error = self.server.error
        body = error or json.dumps(self.server.get_status())
        status = "503 Service Unavailable" if error else "200 OK"
        self.wfile.write(f"HTTP/1.0 {status}\r\n\r\n{body}".encode())


class MockServer(socketserver.TCPServer):
    """Answers with `metrics`, or with HTTP 503 if `error` is set."""

    def __init__(self, role, server_id, metrics):
        super().__init__(("127.0.0.1", 0), StatusHandler)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.role = role
        self.id = server_id
        self.metrics = {name: value for name, value in metrics.items() if name.startswith(role)}
        self.error = None
        self.start_time = time.monotonic()

    def get_status(self):
        uptime_s = time.monotonic() - self.start_time
        viewer_metrics = {n: v for n, v in self.metrics.items() if n.startswith("edge_viewers_")}
        return {
            "viewers": [{"stream": "main", "client": "native", "metrics": viewer_metrics}],
            "role": self.role,
            "id": self.id,
            "ready": True,
            "drained": False,
            "active": self.role == "origin",
            "uptime_s": uptime_s,
            "controls": NO_CONTROLS,
            "banned_nodes": [],
            "demoted_nodes": [],
            "metrics": {
                name: round(value * uptime_s) if name.endswith("_total") else value
                for name, value in self.metrics.items()
            },
        }


class MockCluster:
    def __init__(self, directory, site_count):
        metrics = {name: total / site_count for name, total in TOTALS.items()} | PER_SERVER_METRICS
        self.origin = MockServer("origin", 0, metrics)
        self.edges = [MockServer("edge", index, metrics) for index in range(site_count)]
        self.schedulers = [MockServer("scheduler", index, metrics) for index in range(site_count)]
        self.servers = [self.origin, *self.edges, *self.schedulers]
        self.config_path = directory / "operator.toml"
        self.config_path.write_text(
            f'origin_admins = ["{self.origin.address}"]\n'
            + "".join(
                f'[[sites]]\nid = {edge.id}\nedge_admin = "{edge.address}"\n'
                f'scheduler_admin = "{scheduler.address}"\n'
                for edge, scheduler in zip(self.edges, self.schedulers, strict=True)
            )
        )
        self.is_stopping = False
        self.thread = threading.Thread(target=self.serve_requests)
        self.thread.start()

    def serve_requests(self):
        with selectors.DefaultSelector() as selector:
            for server in self.servers:
                selector.register(server, selectors.EVENT_READ)
            while not self.is_stopping:
                for key, _ in selector.select(0.1):
                    key.fileobj.handle_request()

    def stop_servers(self):
        self.is_stopping = True
        self.thread.join()
        for server in self.servers:
            server.server_close()
