#include <fmt/format.h>
#include <gtest/gtest.h>

#include "small_cluster.h"
#include "transport/path.h"

namespace fogrelay::player {
namespace {

TEST(DatagramLimitTest, EdgesAndFogNodesSupplyAPlayerWithinTheSmallestLimit) {
  SmallCluster cluster{{}, 100, 30};
  TestNode& player = cluster.add_player();
  for (TestNode& node : cluster.get_nodes()) node.datagram_limit = min_datagram_limit;
  std::size_t max_size = 0;
  int edge_packet_count = 0;
  int fog_packet_count = 0;
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    max_size = std::max(max_size, datagram.size());
    if (is_stripe_packet(datagram))
      ++(cluster.is_edge(source) ? edge_packet_count : fog_packet_count);
    return true;
  };
  cluster.run_for(4s);
  EXPECT_LE(max_size, min_datagram_limit);
  EXPECT_GT(edge_packet_count, 0);
  EXPECT_GT(fog_packet_count, edge_packet_count);
  EXPECT_GT(player.played_count, 60);
  EXPECT_EQ(player.skipped_count, 0);
}

std::vector<origin::TrackConfig> create_tracks(std::size_t count, std::size_t ladder_size) {
  std::vector<origin::TrackConfig> tracks;
  for (std::size_t index = 0; index < count; ++index) {
    const Bitrate rate{200'000 - 1000 * (index % ladder_size)};
    tracks.push_back({TrackId{static_cast<std::uint16_t>(SmallCluster::track_id.value + index)},
                      {rate, rate},
                      fmt::format("match{}", index / ladder_size),
                      fmt::format("rendition{}", index % ladder_size)});
  }
  return tracks;
}

TEST(DatagramLimitTest, PlayerIsAdmittedWithTheLongestOverflowUrlAndAFullLastCatalogPage) {
  const Settings settings{.overflow_url = "http://cdn/" + std::string(490, 'a') + "/index.m3u8"};
  for (const std::size_t track_count : {28U, 30U, 32U}) {
    SmallCluster cluster{settings, 100, 0, 1, true, create_tracks(track_count, 4)};
    cluster.run_for(1s);
    TestNode& player = cluster.add_player(true);
    bool has_url = false;
    player.observe_message = [&](const ControlMessage& message) {
      const auto* status = std::get_if<EdgeStatus>(&message);
      has_url |= status != nullptr && status->is_admitted && !status->overflow_url.empty();
    };
    cluster.run_for(3s);
    EXPECT_GT(player.played_count, 5);
    EXPECT_TRUE(has_url);
  }
}

TEST(DatagramLimitTest, FogNodesServeAllTracksOfTheLargestCatalogAtOnce) {
  constexpr std::size_t ladder_size = max_track_count / max_stream_count;
  const std::vector<origin::TrackConfig> tracks = create_tracks(max_track_count, ladder_size);
  SmallCluster cluster{{}, 1000, 22, 1, true, tracks};
  cluster.run_for(7s);
  std::size_t max_fed_count = 0;
  cluster.get_fog_nodes().front()->observe_message = [&](const ControlMessage& message) {
    if (const auto* update = std::get_if<FeedUpdate>(&message))
      max_fed_count = std::max(max_fed_count, 1 + update->other_tracks.size());
  };
  std::vector<TestNode*> players;
  const auto add_viewers = [&] {
    for (const origin::TrackConfig& track : tracks) {
      players.push_back(&cluster.add_viewer(
          track.stream_name, fmt::format("viewer{}", players.size()), track.contract.mean_rate));
    }
    cluster.run_for(4s);
  };
  add_viewers();
  EXPECT_GT(max_fed_count, 100);
  int refusal_count = 0;
  for (TestNode* node : cluster.get_fog_nodes()) {
    node->observe_message = [&](const ControlMessage& message) {
      const auto* status = std::get_if<SubscriptionStatus>(&message);
      refusal_count += status != nullptr && status->state == SubscriptionState::refused ? 1 : 0;
    };
  }
  add_viewers();
  EXPECT_EQ(refusal_count, 0);
  for (const TestNode* player : players) {
    EXPECT_GT(player->fog_byte_count, 0);
    EXPECT_EQ(player->skipped_count, 0);
  }
}

}  // namespace
}  // namespace fogrelay::player
