#include <gmock/gmock.h>

#include "small_cluster.h"

namespace fogrelay::player {
namespace {

TEST(FogOnlyPlayerTest, KeepsTheReserveOfAPlayerThatReachesOnlyFogNodes) {
  SmallCluster cluster{{}, 20, 20};
  const auto get_reserve = [&] {
    struct : MetricSink {
      void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
        if (name == "edge_reserve_bytes_per_second") reserve = value;
      }
      double reserve = 0;
    } sink;
    cluster.get_edges().front()->node->collect_metrics(sink);
    return sink.reserve;
  };
  TestNode& player = cluster.add_player();
  cluster.run_for(8s);
  const double expected_reserve = get_reserve();
  ASSERT_GT(expected_reserve, 0);

  TestNode& edge = *cluster.get_edges().front();
  edge.filter_datagram = [&](const Address& source, Bytes& /*datagram*/) {
    return source.get_ipv4() != player.address.get_ipv4();
  };
  for (int second = 0; second < 30; ++second) {
    cluster.run_for(1s);
    ASSERT_GT(get_reserve(), 0.99 * expected_reserve) << second;
  }
  EXPECT_NEAR(get_reserve() / expected_reserve, 1, 0.01);
  edge.filter_datagram = nullptr;
  cluster.run_for(8s);
  EXPECT_NEAR(get_reserve() / expected_reserve, 1, 0.01);
  EXPECT_EQ(player.skipped_count, 0);
}

}  // namespace
}  // namespace fogrelay::player
