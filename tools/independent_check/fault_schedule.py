"""The audience and the faults of a run on real processes. The seed selects the targets."""

import random
import sched
import signal
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path

from cluster_driver import ClusterConfig, ClusterDriver
from seeded_stream import SeededStream
from video_stream import VideoStream, encode_clips


class FaultSchedule(ABC):
    config: ClusterConfig
    duration_s: int
    lasting_player_count: int  # The first players never leave.
    first_player_max_rate_kbps: int | None = None
    browser_indices: frozenset[int] = frozenset()  # In the order in which the players start.

    def __init__(self, driver: ClusterDriver, seed: int) -> None:
        self.driver = driver
        self.random = random.Random(seed)
        self.scheduler = sched.scheduler(time.time)
        self.start_time = time.time()
        self.player_count = 0
        self.lasting_player_indices = list(range(self.lasting_player_count))
        self.shortages: list[tuple[float, float]] = []  # As in Record.

    @classmethod
    def create_stream(cls, directory: Path, seed: int) -> SeededStream:
        duration_s, rates_kbps = cls.duration_s + 70, cls.config.rates_kbps
        if not cls.browser_indices:
            return SeededStream(seed, duration_s, rates_kbps)
        encode_clips(directory, rates_kbps)
        return VideoStream(directory, duration_s, rates_kbps)

    @abstractmethod
    def add_events(self) -> None:
        """Adds the audience and the faults."""

    def add_step(self, offset_s: float, action: Callable[[], None]) -> None:
        self.scheduler.enterabs(self.start_time + offset_s, 0, action)

    def set_audience(self, offset_s: float, player_count: int) -> None:
        self.add_step(offset_s, lambda: setattr(self, "player_count", player_count))

    def add_shortage(self, offset_s: float, duration_s: float) -> None:
        """Includes the chunks that are under way at `offset_s`."""
        start_time = self.start_time + offset_s
        self.shortages.append((start_time - 0.5, start_time + duration_s))

    def take_lasting_player(self) -> str:
        return f"player-{self.lasting_player_indices.pop()}"

    def add_fault(
        self, offset_s: float, duration_s: float, kind: str, role: str, count: int
    ) -> None:
        nodes: list[str] = []

        def begin_faults() -> None:
            if role == "player":
                nodes.append(self.take_lasting_player())
            elif role == "origin" and count == 1:
                nodes.append(self.driver.find_active_origin())
            else:
                nodes.extend(self.random.sample(self.driver.get_working_nodes(role), count))
            for node in nodes:
                self.driver.begin_fault(node, kind)

        def end_faults() -> None:
            for node in nodes:
                self.driver.end_fault(node, kind)
                if role == "origin":  # It must refuse or answer in full, however early.
                    self.driver.start_audit(node)

        self.add_step(offset_s, begin_faults)
        self.add_step(offset_s + duration_s, end_faults)
        self.add_step(offset_s + duration_s + 1.5, self.driver.record_ports)

    def add_loss(self, offset_s: float, duration_s: float, role: str, percent: int) -> None:
        def begin_loss() -> None:
            ports, drop = self.driver.format_ports(role), f"numgen random mod 100 < {percent} drop"
            self.driver.add_filter("loss", [f"th {side}port {ports} {drop}" for side in "sd"])

        self.add_step(offset_s, begin_loss)
        self.add_step(offset_s + duration_s, lambda: self.driver.remove_filter("loss"))

    def add_downlink_limit(self, offset_s: float, duration_s: float, rate_kbps: int) -> None:
        player = self.take_lasting_player()
        self.add_step(offset_s, lambda: self.driver.limit_downlink(player, rate_kbps))
        self.add_step(offset_s + duration_s, lambda: self.driver.restore_downlink(player))

    def add_track_outage(self, offset_s: float, duration_s: float, track: int) -> None:
        self.add_step(offset_s, lambda: self.driver.stop_track(track))
        self.add_step(offset_s + duration_s, self.driver.resume_track)

    def audit_origin(self) -> None:
        self.driver.start_audit(self.random.choice(self.driver.get_working_nodes("origin")))

    def adjust_audience(self) -> None:
        players = self.driver.get_present_players()
        if len(players) < self.player_count:
            is_browser = len(self.driver.players) in self.browser_indices
            self.driver.start_player(
                None if players else self.first_player_max_rate_kbps, is_browser
            )
        for player in players[self.player_count :]:
            self.driver.stop_player(player)

    def replace_oldest_player(self) -> None:
        """Keeps schedulers assigning and edges admitting during every fault."""
        signal_number = self.random.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL])
        self.driver.stop_player(
            self.driver.get_present_players()[self.lasting_player_count], signal_number
        )

    def run_steps(self) -> None:
        self.add_events()
        for index in range(self.duration_s * 5 - 30):
            self.add_step(index / 5, self.adjust_audience)
        for offset_s in range(16, self.duration_s - 6, 3):
            self.add_step(offset_s + 0.1, self.replace_oldest_player)
        for offset_s in (30, 46, 76, 106, 122, 150, self.duration_s):
            self.add_step(offset_s, self.audit_origin)
        self.scheduler.run()


class SingleTrackSchedule(FaultSchedule):
    """The supply carries about 32 players."""

    config = ClusterConfig((4000,), site_count=4, edge_mbps=20, fog_count=40, fog_mbps=3)
    duration_s = 160
    lasting_player_count = 4

    def add_events(self) -> None:
        # Admission is exhausted, and fog failures stay within the 5% reserve.
        self.set_audience(0, 44)
        self.add_fault(16, 10, "kill", "fog", 2)
        self.add_fault(15, 9, "freeze", "scheduler", 2)
        self.add_fault(20, 14, "freeze", "player", 1)
        self.add_fault(36, 24, "freeze", "player", 1)
        self.add_fault(30, 10, "freeze", "fog", 2)
        self.add_fault(32, 6, "wipe", "origin", 1)
        self.add_fault(42, 5, "kill", "scheduler", 4)
        self.add_fault(50, 6, "freeze", "origin", 1)
        self.add_loss(52, 6, "player", 3)
        self.add_fault(61, 10, "isolate", "fog", 2)
        self.add_fault(64, 6, "isolate", "origin", 1)

        # The audience fits into the remaining edges.
        self.set_audience(73, 18)
        self.add_fault(78, 5, "kill", "edge", 1)
        self.add_fault(80, 9, "kill", "fog", 4)
        self.add_fault(89, 5, "freeze", "edge", 1)
        self.add_fault(98, 5, "cut_origins", "edge", 1)
        self.add_fault(106, 5, "mute", "edge", 1)
        self.add_loss(106, 5, "fog", 5)
        self.add_fault(110, 4, "freeze", "player", 1)
        self.add_fault(115, 2, "kill", "origin", 3)

        # Admission is exhausted again, and then far more fog fails than the reserve covers.
        self.set_audience(122, 44)
        self.add_fault(136, 11, "kill", "fog", 20)
        self.add_shortage(136, 16)


class LadderSchedule(FaultSchedule):
    """The supply carries about 32 players at the highest rendition, and the forecast is 40. Each
    phase ends with the 31 s without a fault in which lowered players must be restored."""

    config = ClusterConfig(
        (2000, 1150, 500),
        site_count=3,
        edge_mbps=12,
        fog_count=40,
        fog_mbps=1.5,
        expected_viewers=40,
    )
    duration_s = 180
    lasting_player_count = 14
    first_player_max_rate_kbps = 1200

    def add_jitter(self, offset_s: float) -> float:
        """Varies a fault's position in the keyframe interval."""
        return offset_s + self.random.random()

    def add_events(self) -> None:
        # Spare capacity raises players, joins revoke that, and then admission is exhausted.
        self.set_audience(0, 20)
        self.add_downlink_limit(self.add_jitter(14), 14, 1600)
        self.add_downlink_limit(self.add_jitter(20), 12, 900)
        self.set_audience(22, 68)
        self.add_fault(self.add_jitter(34), 8, "kill", "fog", 2)
        self.add_fault(self.add_jitter(38), 10, "freeze", "player", 1)
        self.add_fault(self.add_jitter(47), 4, "kill", "origin", 1)
        self.add_fault(self.add_jitter(53), 4, "kill", "scheduler", 3)

        # A cut beyond the reserve lowers players, while others wait to join.
        cut_offset_s = self.add_jitter(63)
        self.add_fault(cut_offset_s, 11, "kill", "fog", 12)
        self.add_shortage(cut_offset_s, 6)

        # The audience fits into two edges. Renditions stop while servers fail.
        self.set_audience(111, 18)
        restart_offset_s = self.add_jitter(114)
        self.add_fault(restart_offset_s, 2, "kill", "edge", 3)
        self.add_shortage(restart_offset_s, 8)
        self.add_track_outage(restart_offset_s + 0.5, 11, 0)
        self.add_track_outage(self.add_jitter(129), 12, 1)
        self.add_fault(self.add_jitter(130), 3, "freeze", "origin", 1)
        self.add_fault(self.add_jitter(132), 5, "freeze", "player", 1)
        self.add_fault(self.add_jitter(140), 4, "freeze", "edge", 1)


class BrowserSchedule(LadderSchedule):
    """The same faults with real video. Browsers 9 to 11 are frozen, and 1 never is. Those from 14
    on join a full system, wait, and leave."""

    browser_indices = frozenset({1, 9, 10, 11, 16, 66, 80})

    def add_events(self) -> None:
        super().add_events()
        self.add_fault(self.add_jitter(80), 22, "freeze", "player", 1)
