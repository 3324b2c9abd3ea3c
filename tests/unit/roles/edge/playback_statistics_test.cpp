#include "roles/edge/players/playback_statistics.h"

#include <gtest/gtest.h>

#include "support/metric_map.h"

namespace fogrelay::edge {
namespace {

TEST(PlaybackStatisticsTest, OneClientsFloodOfReportsCountsAsOnePlayer) {
  PlaybackStatistics statistics;
  TimePoint now{100s};
  for (PeerIndex peer = 1; peer <= 200; ++peer)
    statistics.add_update(now, peer, {.played_count = 40, .max_delay = 500ms});
  for (int count = 0; count < 2000; ++count) {
    statistics.add_update(now += 1ms, 0, {.skipped_count = ~0U, .max_delay = Duration::max()});
  }
  statistics.advance_time(now);
  MetricMap metrics;
  statistics.collect_metrics(metrics);
  EXPECT_EQ(metrics.values["edge_players_skipping"], 1);
  EXPECT_EQ(metrics.values["edge_player_delay_p99_seconds"], 0.5);
}

}  // namespace
}  // namespace fogrelay::edge
