// Fog stripes that arrive after the player has left their subscriptions.
#include <gmock/gmock.h>

#include "small_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

TEST(RetiredSourcesTest, StripesOfEndedSubscriptionsCompleteTheirChunks) {
  Settings settings;
  settings.playout_deadline = 10s;  // It outlasts the fallback to TCP.
  SmallCluster cluster{settings, 100, 60};
  TestNode& player = cluster.add_player();
  cluster.run_for(12s);
  std::set<std::uint8_t> left_session_ids;
  player.observe_message = [&](const ControlMessage& message) {
    const auto* update = std::get_if<SubscriptionUpdate>(&message);
    if (update != nullptr && update->is_leaving) left_session_ids.insert(update->session_id);
  };
  std::vector<std::pair<Address, Bytes>> delayed_stripes;
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    if (!is_stripe_packet(datagram)) return source.transport == Transport::tcp;
    if (!cluster.is_edge(source)) delayed_stripes.emplace_back(source, datagram);
    return false;
  };
  for (int step = 0; step < 90 && left_session_ids.size() < data_stripe_count; ++step) {
    cluster.run_for(100ms);
  }
  ASSERT_GE(left_session_ids.size(), data_stripe_count);
  const int played_count = player.played_count;
  for (const auto& [source, datagram] : delayed_stripes) {
    player.node->handle_datagram(cluster.get_time(), source, datagram);
  }
  EXPECT_GT(player.played_count, played_count + 10);
  EXPECT_EQ(player.skipped_count, 0);
}

}  // namespace
}  // namespace fogrelay::player
