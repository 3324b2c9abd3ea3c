"""What crossed the system's boundary in one run. Times are seconds on the recorder's clock.

Each track has its own range of sequence numbers, of stripe mask bits and of input positions, in the
order of the tracks. Those of track 0 are as on the wire.
"""

import bisect
import math
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

# None for each case that holds, or a description of the breach.
Verdicts = Iterator[str | None]
STRIPE_COUNT = 20


class Chunk(NamedTuple):
    """`start` and `end` are positions in the input."""

    t0: float
    start: int
    end: int


class Release(NamedTuple):
    time: float
    sequence: int
    is_played: bool


class RenditionChange(NamedTuple):
    """The player reported that its releases from `release_index` on are of `track`."""

    time: float
    track: int
    release_index: int
    reason: str = ""


class TrackOutage(NamedTuple):
    """The encoder did not send `track`."""

    track: int
    start: float
    end: float


class DownlinkLimit(NamedTuple):
    player: str
    start: float
    end: float
    rate: float  # Bytes per second.


class Fault(NamedTuple):
    """`is_total`: the node is killed, frozen, or cut off from all others."""

    node: str
    start: float
    end: float
    is_total: bool = True
    is_kill: bool = False


class Slowdown(NamedTuple):
    """Multiplies the true capacity of `node` by `ratio`."""

    node: str
    start: float
    end: float
    ratio: float


class Incident(NamedTuple):
    time: float
    node: str
    peer: str


class Refusal(NamedTuple):
    """In force from `start` to `end`. A refusal of direct stripes has no `sequence`."""

    start: float
    end: float
    sequence: int | None = None
    edge: str = ""


class Source(NamedTuple):
    """A stripe that `server` sends for every chunk. An edge's `session_id` is the track."""

    server: str
    session_id: int
    stripe_index: int


class SubscriptionEnd(NamedTuple):
    """A fog node announced that it ends a needed subscription, at once or after a handover."""

    time: float
    fog: str
    player: str
    session_id: int


class Renewals(NamedTuple):
    """Consecutive times at which `player` declared that it needs an accepted subscription."""

    player: str
    source: Source
    times: list[float]
    track: int = 0


class Audit(NamedTuple):
    """The input range that an origin returned for each sequence number; None for other bytes."""

    start: float
    end: float
    origin: str
    ranges: dict[int, tuple[int, int] | None]
    track: int = 0


@dataclass
class Session:
    node: str
    join_time: float
    leave_time: float = math.inf
    answer_time: float = math.inf
    admission_time: float = math.inf
    path_rtt: float = 0.0
    is_browser: bool = False
    is_traced: bool = True  # The record has the stripes that fog nodes sent to the player.
    picture_times: list[float] = field(default_factory=list)  # When a browser presented a frame.
    releases: list[Release] = field(default_factory=list)
    rendition_changes: list[RenditionChange] = field(default_factory=list)  # Only with a ladder.
    max_rate: float = math.inf  # The viewer's ceiling, in bytes per second.
    output_ranges: list[tuple[int, int]] = field(default_factory=list)
    foreign_count: int = 0
    # By sequence number: (time, edge, stripe mask).
    repair_requests: dict[int, list[tuple[float, str, int]]] = field(default_factory=dict)
    # By sequence number of a skipped chunk: how many of its stripes were delivered.
    delivered_counts: dict[int, int] = field(default_factory=dict)
    # (time, edge, stripe mask).
    direct_requests: list[tuple[float, str, int]] = field(default_factory=list)
    direct_grants: list[tuple[float, str, int]] = field(default_factory=list)
    refusals: list[Refusal] = field(default_factory=list)
    # An unavailable edge said that it had no chunk after `sequence`.
    deferrals: list[Refusal] = field(default_factory=list)
    # (time, edge) of each instruction to wait.
    waits: list[tuple[float, str]] = field(default_factory=list)
    # When the player told its viewer that it waits.
    waiting_notice_times: list[float] = field(default_factory=list)
    # (time, fog node, session id).
    unsubscriptions: list[tuple[float, str, int]] = field(default_factory=list)


@dataclass
class Sends:
    times: "array[float]" = field(default_factory=lambda: array("d"))
    sizes: "array[int]" = field(default_factory=lambda: array("I"))


def create_push_times() -> dict[Source, "array[float]"]:
    return defaultdict(array("d").__copy__)


@dataclass
class Record:
    """A node's name is its role, a hyphen and a number."""

    start_time: float
    deadline: float
    keyframe_interval: float
    grace_period: float = 15.0
    chunks: dict[int, Chunk] = field(default_factory=dict)
    # Positions at which a player's output may start, if it does not start with a whole chunk.
    keyframe_starts: set[int] = field(default_factory=set)
    receive_times: dict[int, float] = field(default_factory=dict)  # First known to any edge.
    sessions: list[Session] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    # Ranges of t0 in which the faults leave less supply than the admitted players need.
    shortages: list[tuple[float, float]] = field(default_factory=list)
    audits: list[Audit] = field(default_factory=list)
    disk_loss_times: list[float] = field(default_factory=list)  # Of a majority of the origins.
    caps: dict[str, float] = field(default_factory=dict)  # Bytes per second.
    sends: dict[str, Sends] = field(default_factory=lambda: defaultdict(Sends))
    # Packets by (sender's role, receiver's role, is a stripe).
    packet_counts: Counter[tuple[str, str, bool]] = field(default_factory=Counter)
    grants: list[Incident] = field(default_factory=list)
    subscriptions: list[Incident] = field(default_factory=list)
    evictions: list[Incident] = field(default_factory=list)
    subscription_ends: list[SubscriptionEnd] = field(default_factory=list)
    # By player and source: when it sent a stripe that was no repair.
    push_times: dict[str, dict[Source, "array[float]"]] = field(
        default_factory=lambda: defaultdict(create_push_times)
    )
    renewals: list[Renewals] = field(default_factory=list)
    # By fog node, track and stripe index: when an edge sent a stripe that was no repair.
    feed_times: dict[tuple[str, int, int], list[float]] = field(default_factory=dict)
    true_caps: dict[str, float] = field(default_factory=dict)  # The default is `caps`.
    slowdowns: list[Slowdown] = field(default_factory=list)
    # Periods in which the stream was above its declared rate.
    excess_rate_periods: list[tuple[float, float]] = field(default_factory=list)
    peak_rate: float = 0.0  # The stream's highest rate, in payload bytes per second.
    # The following four are empty without a ladder.
    track_rates: list[float] = field(default_factory=list)  # Mean payload bytes per second.
    frame_starts: list[list[int]] = field(default_factory=list)  # Positions, by track.
    track_outages: list[TrackOutage] = field(default_factory=list)
    downlink_limits: list[DownlinkLimit] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)

    def is_failed(self, node: str, start: float, end: float) -> bool:
        """True if any fault affects `node` at some time from `start` to `end`."""
        return any(f.node == node and f.start <= end and f.end >= start for f in self.faults)

    def get_capacity(self, node: str, start: float, end: float) -> float:
        """The lesser of the cap of `node` and its lowest true capacity from `start` to `end`."""
        slowdowns = [s for s in self.slowdowns if s.node == node]
        times = [start, *(t for s in slowdowns for t in (s.start, s.end) if start < t <= end)]
        ratio = min(math.prod(s.ratio for s in slowdowns if s.start <= t < s.end) for t in times)
        return min(self.caps[node], self.true_caps.get(node, self.caps[node]) * ratio)

    def get_frames(self, track: int, start: int, end: int) -> range:
        """The indices of the frames that overlap the positions from `start` to `end`."""
        starts = self.frame_starts[track]
        return range(bisect.bisect(starts, start) - 1, bisect.bisect_left(starts, end))

    def describe_case(self, time: float, node: str, detail: str) -> str:
        return f"{time - self.start_time:.2f} s, {node}: {detail}"


def get_role(node: str) -> str:
    return node.partition("-")[0]


def qualify_sequence(track: int, sequence: int) -> int:
    return track << 64 | sequence


def qualify_mask(track: int, mask: int) -> int:
    return mask << track * STRIPE_COUNT


def get_track(sequence: int) -> int:
    return sequence >> 64


def format_sequence(sequence: int) -> str:
    suffix = f" of track {get_track(sequence)}" if get_track(sequence) else ""
    return f"{sequence >> 32 & 0xFFFFFFFF}:{sequence & 0xFFFFFFFF}{suffix}"


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
    merged: list[tuple[int, int]] = []
    for start, end in ranges:
        if merged and merged[-1][1] == start:
            merged[-1] = (merged[-1][0], end)
        else:
            merged.append((start, end))
    return merged
