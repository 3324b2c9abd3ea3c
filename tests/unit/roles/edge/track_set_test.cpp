#include "roles/edge/stream/track_set.h"

#include <gtest/gtest.h>

namespace fogrelay::edge {
namespace {

// An edge that has just started, and has a chunk of only the first of two renditions.
class TrackSetTest : public testing::Test {
 protected:
  TrackSetTest() { add_chunk({0}); }

  void add_chunk(TrackId id) {
    const ChunkHeader header{.sequence = SequenceNumber::from_parts(1, 5),
                             .declared_mean_rate = Bitrate::from_mbps(2)};
    tracks.add_track(id).meter.add_chunk(header, 25'000);
    tracks.update_streams(now, catalog);
  }

  TimePoint now{1s};
  Settings settings;
  Catalog catalog{.streams = {{"main", {{.id = {0}}, {.id = {1}}}}}};
  TrackSet tracks{settings, {0}};
};

TEST_F(TrackSetTest, RenditionsBecomeLiveTogether) {
  EXPECT_FALSE(tracks.add_track({0}).is_live);
  add_chunk({1});
  EXPECT_TRUE(tracks.add_track({0}).is_live);
  EXPECT_TRUE(tracks.add_track({1}).is_live);
}

TEST_F(TrackSetTest, ARenditionWithoutChunksDelaysTheOthersOnlyUntilATimeout) {
  tracks.update_streams(now + 400ms, catalog);
  EXPECT_TRUE(tracks.add_track({0}).is_live);
  EXPECT_FALSE(tracks.add_track({1}).is_live);
}

}  // namespace
}  // namespace fogrelay::edge
