// What a player that lies in its updates can take from edges and fog nodes.
#include "testing/fakes/modified_player.h"

#include <gtest/gtest.h>

#include "roles/fog/fog_node.h"
#include "small_cluster.h"
#include "transport/subscription_packet.h"

namespace fogrelay::player {
namespace {

class MetricReader final : MetricSink {
 public:
  explicit MetricReader(const TestNode& host) { host.node->collect_metrics(*this); }
  std::map<std::string, double, std::less<>> values;

 private:
  void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
    values.emplace(name, value);
  }
};

TestNode& add_modified_player(SmallCluster& cluster, fakes::ModifiedPlayerConfig config) {
  TestNode& host = cluster.add_viewer("", "viewer");
  ClusterInfo info{.server_public_key =
                       cluster.get_keys().get_active().certificate.server_public_key};
  for (std::uint32_t id = 0; id < cluster.get_edges().size(); ++id) {
    info.sites.push_back({.id = id,
                          .edge = cluster.get_edges()[id]->address,
                          .scheduler = cluster.get_schedulers()[id]->address});
  }
  info.initial_track_id = SmallCluster::track_id;
  config.cluster = std::make_shared<ClusterInfo>(std::move(info));
  config.random_seed = derive_key({}, "seed", {host.address.to_bytes()});
  config.token = "viewer";
  host.node = fakes::create_modified_player(std::move(config), host);
  return host;
}

double count_streams(const std::vector<const TestNode*>& hosts) {
  double count = 0;
  for (const TestNode* host : hosts) count += MetricReader{*host}.values.at("stream_count");
  return count;
}

TEST(ModifiedPlayerTest, OneLeaseTakesAtMostTwoStreamsOnAverage) {
  for (const auto& [edge_count, uses_repair_requests] :
       {std::pair{4, false}, {8, false}, {8, true}}) {
    SmallCluster cluster({}, 40, 0, edge_count);
    const TestNode& host =
        add_modified_player(cluster, {.requests_direct_stream = true,
                                      .reuses_lease = true,
                                      .uses_repair_requests = uses_repair_requests});
    const TestNode& other_host = add_modified_player(cluster, {.requests_direct_stream = true});
    const auto count_stripes = [](const TestNode& node) {
      return MetricReader{node}.values.at("stripe_packet_count");
    };
    cluster.run_for(8s);
    ASSERT_EQ(count_streams({&host}), edge_count);
    cluster.run_for(72s);
    const double start_count = count_stripes(host);
    const double other_start_count = count_stripes(other_host);
    cluster.run_for(200s);
    const double stream_count =
        (count_stripes(host) - start_count) / (count_stripes(other_host) - other_start_count);
    EXPECT_NEAR(stream_count, 2, 0.1) << edge_count << " " << uses_repair_requests;
  }
}

TEST(ModifiedPlayerTest, FalseUpdatesDoNotEvadeTheStreamLimit) {
  for (fakes::ModifiedPlayerConfig config : {fakes::ModifiedPlayerConfig{},
                                             {.freezes_clock = true},
                                             {.clears_is_home = true},
                                             {.player_id = 1}}) {
    SmallCluster cluster({}, 40, 0, 4, true, {SmallCluster::default_track}, 1);
    std::vector<const TestNode*> hosts;
    config.requests_direct_stream = true;
    for (; config.home_index < 4; ++config.home_index)
      hosts.push_back(&add_modified_player(cluster, config));
    cluster.run_for(5s);
    ASSERT_EQ(count_streams(hosts), 4);
    cluster.run_for(config.player_id ? 120s : 35s);
    EXPECT_EQ(count_streams(hosts), 1);
  }
}

TEST(ModifiedPlayerTest, FloodOfStartsBlocksOnlyTheNewPlayersOfItsAccount) {
  SmallCluster cluster({}, 400, 0, 1, true, {SmallCluster::default_track}, 4);
  const TestNode& first_player = cluster.add_viewer("", "viewer");
  cluster.run_for(5s);
  for (int count = 0; count < 40; ++count) add_modified_player(cluster, {});
  cluster.run_for(10s);
  const TestNode& blocked_player = cluster.add_viewer("", "viewer");
  const TestNode& other_player = cluster.add_viewer("", "other");
  cluster.run_for(5s);
  EXPECT_EQ(blocked_player.played_count, 0);
  EXPECT_GT(other_player.played_count, 0);
  EXPECT_FALSE(first_player.notices.contains(PlayerNotice::access_denied));
  EXPECT_EQ(first_player.skipped_count, 0);
}

// A player that hears no edge requests its stripes from several, and cannot cancel those requests.
TEST(ModifiedPlayerTest, UnmodifiedPlayersWithRepeatedDownlinkOutagesKeepTheirLeases) {
  SmallCluster cluster({}, 100, 0, 4);
  constexpr std::array<std::pair<int, int>, 8> patterns{
      {{1, 1}, {2, 1}, {3, 3}, {4, 1}, {6, 1}, {8, 3}, {10, 1}, {14, 2}}};
  int second = -1;
  for (const auto& [outage_s, contact_s] : patterns) {
    cluster.add_player().filter_datagram = [&second, outage_s, period_s = outage_s + contact_s](
                                               const Address& /*source*/, Bytes& /*datagram*/) {
      return second < 0 || second % period_s >= outage_s;
    };
  }
  cluster.run_for(5s);
  for (second = 0; second < 150; ++second) cluster.run_for(1s);
  for (const TestNode* scheduler : cluster.get_schedulers())
    EXPECT_EQ(MetricReader{*scheduler}.values.at("scheduler_overused_leases_total"), 0);
}

TEST(ModifiedPlayerTest, FalseLackOfAReplacementDoesNotCloseAFogNode) {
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
  for (int second = 0; second < 10; ++second) send_false_leaves();
  ASSERT_EQ(later_player.fog_byte_count, 0);
  for (int second = 10; second < 40; ++second) send_false_leaves();
  EXPECT_GT(later_player.fog_byte_count, 0);
}

}  // namespace
}  // namespace fogrelay::player
