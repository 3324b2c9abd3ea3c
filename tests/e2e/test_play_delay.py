"""A play event's delay_ms includes the time for which the player has deferred its input."""

from datetime import datetime
from itertools import pairwise

from cluster import wait_for_playback
from stream_checks import get_percentile


def read_origin_times_ms(player):
    return {
        event["sequence"]: 1000 * datetime.fromisoformat(event["time"]).timestamp()
        - event["delay_ms"]
        for event in player.read_events("play")
    }


def test_players_agree_on_the_origin_time_of_each_chunk(start_cluster):
    cluster = start_cluster("--site-count", 1, "--fog-count", 24)
    players = [cluster.start_player() for _ in range(2)]
    wait_for_playback(players, 10)
    first, second = map(read_origin_times_ms, players)
    differences = [first[sequence] - second[sequence] for sequence in first if sequence in second]
    # The error of a player's clock estimate is equal for consecutive chunks.
    changes = [abs(later - earlier) for earlier, later in pairwise(differences)]
    assert get_percentile(changes, 0.8) < 5
