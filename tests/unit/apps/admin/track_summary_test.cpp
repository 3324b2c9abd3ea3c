#include "apps/admin/track_summary.h"

#include <gtest/gtest.h>

namespace fogrelay::admin {
namespace {

TEST(TrackSummaryTest, CountsThePlayersOfAnEdgeThatHasNoViewerMetric) {
  std::vector<TrackSummary> tracks(1);
  ServerStatus status;
  status.name.role = Role::edge;
  MetricCollector sink{status.tracks.emplace_back().metrics};
  sink.add_count("edge_track_players", "", 4);
  count_viewers(tracks, status);
  EXPECT_EQ(tracks[0].viewer_count, 4);
  sink.add_count("edge_track_viewers", "", 3);
  count_viewers(tracks, status);
  EXPECT_EQ(tracks[0].viewer_count, 7);
}

}  // namespace
}  // namespace fogrelay::admin
