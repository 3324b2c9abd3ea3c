// What a player that lies in its updates can take from edges and fog nodes.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "roles/fog/fog_node.h"
#include "small_cluster.h"
#include "transport/connection.h"
#include "transport/subscription_packet.h"

namespace fogrelay::player {
namespace {

// journal/bugs/modified-player-exceeds-its-share.md
TEST(ModifiedPlayerTest, OpenBugOneLeaseHoldsAtMostTwoStreams) {
  SmallCluster cluster({}, 40, 0, 4);
  TestNode& host = cluster.add_viewer("", "viewer");
  PlayerUpdate update{.direct_mask = all_data_stripes_mask, .track_id = SmallCluster::track_id};
  host.observe_message = [&](const ControlMessage& message) {
    const auto* status = std::get_if<EdgeStatus>(&message);
    if (status != nullptr && !status->lease.empty()) update.lease = status->lease;
  };
  cluster.run_for(2s);
  cluster.remove_player(host);
  Random random{expand_test_seed(7)};
  ClientIdentity identity{PeerRole::viewer, "viewer",
                          cluster.get_keys().get_active().certificate.server_public_key, random};
  std::uint32_t granted_count = 0;
  for (const TestNode* edge : cluster.get_edges()) {
    Connection connection{identity, host, edge->address};
    host.filter_datagram = [&](const Address& source, Bytes& datagram) {
      if (source != edge->address) return false;
      const Reception reception = connection.receive_datagram(cluster.get_time(), datagram);
      if (const auto* status = reception.find_message<EdgeStatus>())
        granted_count += count_stripes(status->direct_mask);
      return false;
    };
    update.send_time = cluster.get_time().time_since_epoch();
    connection.send_request(cluster.get_time(), update);
    cluster.run_for(1s);
  }
  ASSERT_GE(granted_count, data_stripe_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(granted_count, 2 * data_stripe_count), "granted_count");
}

// journal/bugs/modified-player-exceeds-its-share.md
TEST(ModifiedPlayerTest, OpenBugFalseLackOfAReplacementDoesNotCloseAFogNode) {
  SmallCluster cluster({}, 40, 1);
  TestNode& host = cluster.add_player();
  std::vector<FogGrant> grants;
  host.observe_message = [&](const ControlMessage& message) {
    if (const auto* assignment = std::get_if<Assignment>(&message))
      std::ranges::copy(assignment->grants, std::back_inserter(grants));
  };
  cluster.run_for(4s);
  ASSERT_GT(host.fog_byte_count, 0);
  host.is_frozen = true;
  std::uint32_t counter = 1000;
  const auto send_false_leaves = [&] {
    for (const FogGrant& grant : grants) {
      send_subscription_packet(host, grant.address, PacketType::subscription_update, grant.key,
                               ++counter,
                               encode_control_message(SubscriptionUpdate{
                                   .is_leaving = true, .lacks_replacement = true}));
    }
    cluster.run_for(1s);
  };
  auto& fog_node = dynamic_cast<fog::FogNode&>(*cluster.get_fog_nodes().front()->node);
  fog_node.set_paused(true);
  cluster.run_for(1s);
  send_false_leaves();
  fog_node.set_paused(false);
  cluster.run_for(3s);
  const TestNode& later_player = cluster.add_player();
  for (int second = 0; second < 60; ++second) send_false_leaves();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(later_player.fog_byte_count, 0), "fog_byte_count");
  cluster.run_for(60s);
  EXPECT_GT(later_player.fog_byte_count, 0);
}

}  // namespace
}  // namespace fogrelay::player
