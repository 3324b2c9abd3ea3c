#include "roles/fog/feed_client.h"

#include <gtest/gtest.h>

#include "../player/small_cluster.h"
#include "wire/credentials.h"

namespace fogrelay::fog {
namespace {

TEST(FeedClientTest, KeepsTheEdgeThatDeliversWhenItsSitesChange) {
  player::SmallCluster cluster{{}, 100, 0, 2};
  player::TestNode& node = cluster.add_fog_node();
  node.node.reset();
  const Key256 secret = cluster.get_keys().get_secret();
  ClusterInfo info;
  for (const player::TestNode* edge : cluster.get_edges()) {
    info.sites.push_back(
        {.id = static_cast<std::uint32_t>(info.sites.size()), .edge = edge->address});
  }
  Random random{expand_test_seed(1)};
  const ClientIdentity identity{PeerRole::fog, issue_fog_token(secret, 0),
                                derive_server_public_key(secret), random};
  SiteSelector sites{info, 0, {}, {}};
  FeedTracks tracks{player::SmallCluster::track_id};
  FeedClient feed{sites, tracks, identity, node};
  feed.set_stripe_indices(cluster.get_time(), {1});
  int stripe_count = 0;
  node.filter_datagram = [&](const Address& source, Bytes& datagram) {
    const auto result = feed.handle_datagram(cluster.get_time(), source, datagram);
    stripe_count += result && result->stripe ? 1 : 0;
    return false;
  };
  const auto count_stripes_in_one_second = [&] {
    for (int step = 0; step < 100; ++step) {
      feed.handle_timeout(cluster.get_time());
      cluster.run_for(10ms);
    }
    return std::exchange(stripe_count, 0);
  };
  ASSERT_GT(count_stripes_in_one_second(), 15);
  const Site dead_site = sites.get_sites(SiteService::edge).back();
  cluster.get_edges().at(dead_site.id)->node.reset();
  feed.set_sites(cluster.get_time(), {dead_site});
  EXPECT_GT(count_stripes_in_one_second(), 15);
}

TEST(FeedClientTest, RepeatsARefusedFeedRequestOnlyAfterSeconds) {
  // Each edge has room for about five feeds, so some nodes find their preferred edge full.
  player::SmallCluster cluster{{}, 1.4, 18, 4};
  cluster.run_for(5s);
  std::map<Address, int> update_counts;
  int refusal_count = 0;
  for (player::TestNode* node : cluster.get_fog_nodes()) {
    node->observe_message = [&, node](const ControlMessage& message) {
      update_counts[node->address] += std::holds_alternative<FeedUpdate>(message) ? 1 : 0;
      const auto* status = std::get_if<FeedStatus>(&message);
      refusal_count += status != nullptr && status->is_unavailable ? 1 : 0;
    };
  }
  cluster.run_for(5s);
  EXPECT_GT(refusal_count, 0);
  for (const auto& [address, update_count] : update_counts) EXPECT_LT(update_count, 60);
}

}  // namespace
}  // namespace fogrelay::fog
