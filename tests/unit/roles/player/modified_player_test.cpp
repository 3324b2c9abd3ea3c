// What a player that lies in its updates can take from the edges.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "small_cluster.h"
#include "transport/connection.h"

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

}  // namespace
}  // namespace fogrelay::player
