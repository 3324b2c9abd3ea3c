// What viewers get when the origin restarts with other streams or track ids.
#include <gtest/gtest.h>

#include "unit/roles/player/small_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

constexpr std::uint16_t first_id = SmallCluster::track_id.value;
constexpr std::uint16_t second_id = first_id + 1;

bool drop_datagram(const Address& /*source*/, Bytes& /*datagram*/) { return false; }

origin::TrackConfig make_track(std::uint16_t id, const std::string& stream_name, double mbps = 4) {
  return {{id}, {Bitrate::from_mbps(mbps), Bitrate::from_mbps(mbps)}, stream_name};
}

class StreamChangeTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.run_for(6s);
    ASSERT_TRUE(is_playing(viewer) && is_playing(named_viewer));
  }
  void restart_origin(std::vector<origin::TrackConfig> tracks) {
    cluster.set_tracks(std::move(tracks));
    cluster.start_origin();
  }
  bool is_playing(const TestNode& player) {
    const int initial_count = player.played_count;
    cluster.run_for(1s);
    return player.played_count > initial_count + 5;
  }

  SmallCluster cluster{{.overflow_url = "https://cdn.example/live"}, 40, 0, 2};
  TestNode& viewer = cluster.add_viewer("", "default");
  TestNode& named_viewer = cluster.add_viewer("main", "named");
};

TEST_F(StreamChangeTest, NewNameOnANewTrackEndsTheMatch) {
  const int initial_difference = viewer.played_count - named_viewer.played_count;
  viewer.filter_datagram = drop_datagram;
  cluster.run_for(3s);
  restart_origin({make_track(second_id, "final")});
  cluster.run_for(3s);
  viewer.filter_datagram = {};
  cluster.run_for(12s);
  EXPECT_EQ(viewer.released_count_at_end, named_viewer.played_count + initial_difference);
  EXPECT_TRUE(is_playing(viewer));
  restart_origin({make_track(second_id + 1, "replay")});
  cluster.run_for(12s);
  EXPECT_TRUE(is_playing(viewer));
}

TEST_F(StreamChangeTest, ViewerPlaysOnlyTheStreamThatItNames) {
  restart_origin({make_track(first_id, "final")});
  cluster.run_for(12s);
  EXPECT_FALSE(is_playing(named_viewer));
  EXPECT_TRUE(named_viewer.notices.contains(PlayerNotice::ended));
  EXPECT_TRUE(is_playing(viewer));
}

TEST_F(StreamChangeTest, EdgeWithoutTheNewCatalogDisclosesNoKey) {
  const TestNode& restricted = cluster.add_viewer("", "restricted:main");
  cluster.run_for(4s);
  ASSERT_TRUE(is_playing(restricted));
  const std::uint32_t epoch = restricted.last_sequence.get_epoch();
  restart_origin({make_track(first_id, "final")});
  // The edges subscribe before the origin becomes active, and then receive only its stripes.
  cluster.run_for(350ms);
  for (TestNode* edge : cluster.get_edges()) {
    edge->filter_datagram = [&, end_time = cluster.get_time() + 2s](const Address& source,
                                                                    Bytes& datagram) {
      return source != cluster.get_nodes().front().address || is_stripe_packet(datagram) ||
             cluster.get_time() > end_time;
    };
  }
  cluster.run_for(10s);
  EXPECT_EQ(restricted.last_sequence.get_epoch(), epoch);
  EXPECT_TRUE(is_playing(viewer));
}

TEST_F(StreamChangeTest, RenamedStreamKeepsTheOverflowUrl) {
  restart_origin({make_track(first_id, "final")});
  cluster.run_for(5s);
  for (TestNode* edge : cluster.get_edges())
    dynamic_cast<edge::Edge&>(*edge->node).set_joins_frozen(true);
  TestNode& waiting = cluster.add_player();
  cluster.run_for(3s);
  EXPECT_EQ(waiting.notices[PlayerNotice::waiting], "https://cdn.example/live");
}

TEST_F(StreamChangeTest, ViewersFollowTheOnlyRenditionToAHigherRate) {
  restart_origin({make_track(second_id, "main", 5)});
  cluster.run_for(10s);
  EXPECT_TRUE(is_playing(viewer));
  EXPECT_TRUE(is_playing(named_viewer));
}

TEST_F(StreamChangeTest, ViewersFollowTheOnlyRenditionAtRestartedEdges) {
  restart_origin({make_track(second_id, "main")});
  cluster.restart_edges();
  cluster.run_for(10s);
  EXPECT_TRUE(is_playing(viewer));
  EXPECT_TRUE(is_playing(named_viewer));
}

TEST_F(StreamChangeTest, ReturningViewerIsNotDeniedOnTheTrackOfAnotherStream) {
  viewer.is_frozen = true;
  restart_origin({make_track(first_id, "final"), make_track(second_id, "main")});
  cluster.restart_edges();
  cluster.run_for(25s);
  viewer.is_frozen = false;
  cluster.run_for(12s);
  EXPECT_FALSE(viewer.notices.contains(PlayerNotice::access_denied));
  EXPECT_TRUE(is_playing(viewer));
}

TEST_F(StreamChangeTest, ViewerWhoMissesABreakBeforeANewEpochLogsNoSkip) {
  for (TestNode* edge : cluster.get_edges()) {
    edge->filter_datagram = [&, end_time = cluster.get_time() + 7s](const Address& source, Bytes&) {
      return source.ip != viewer.address.ip || cluster.get_time() > end_time;
    };
  }
  // The socket of a paused player holds its input.
  std::vector<std::pair<Address, Bytes>> held_datagrams;
  std::unique_ptr<Node> paused_player = std::move(viewer.node);
  viewer.filter_datagram = [&](const Address& source, Bytes& datagram) {
    held_datagrams.emplace_back(source, datagram);
    return false;
  };
  cluster.advance_match("main", 1);
  cluster.run_for(4s);
  cluster.start_origin();
  cluster.advance_match("main", 1);
  cluster.run_for(3s);
  viewer.node = std::move(paused_player);
  viewer.filter_datagram = {};
  for (const auto& [source, datagram] : held_datagrams)
    viewer.node->handle_datagram(cluster.get_time(), source, datagram);
  cluster.run_for(10s);
  EXPECT_EQ(viewer.skipped_count, 0);
  EXPECT_TRUE(is_playing(viewer));
}

}  // namespace
}  // namespace fogrelay::player
