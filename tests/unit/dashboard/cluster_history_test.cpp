#include "dashboard/cluster_history.h"

#include <gmock/gmock.h>

namespace fogrelay {
namespace {

ServerReply make_edge_reply(double uptime_seconds, double sent_byte_count, double skipped_count) {
  const ServerName name{Role::edge, 0};
  return {
      .endpoint = {name},
      .status = ServerStatus{.name = name,
                             .is_ready = true,
                             .uptime_seconds = uptime_seconds,
                             .metrics = {{"edge_sent_bytes_total", {sent_byte_count}},
                                         {"edge_player_skipped_chunks_total", {skipped_count}}}}};
}

TEST(ClusterHistoryTest, DerivesRatesFromCounters) {
  ClusterHistory history;
  auto document = history.add_replies(TimePoint{10s}, {make_edge_reply(5, 9e9, 3)});
  EXPECT_EQ(document["samples"].back()["edge_sent_mbps"], 0);
  document = history.add_replies(TimePoint{12s}, {make_edge_reply(7, 9e9 + 1e6, 7)});
  EXPECT_DOUBLE_EQ(document["samples"].back()["edge_sent_mbps"], 4);
  EXPECT_EQ(document["samples"].back()["skips_per_s"], 2);
  EXPECT_EQ(document["samples"].back()["skipped_chunks"], 7);
}

TEST(ClusterHistoryTest, KeepsTheSkipsOfAnEdgeThatFailsAndRestarts) {
  ClusterHistory history;
  static_cast<void>(history.add_replies(TimePoint{10s}, {make_edge_reply(50, 1e6, 30)}));
  auto document =
      history.add_replies(TimePoint{11s}, {{.endpoint = {{Role::edge, 0}}, .error = "refused"}});
  EXPECT_EQ(document["sites"][0]["edge"]["health"], "unreachable");
  EXPECT_EQ(document["samples"].back()["skipped_chunks"], 30);
  document = history.add_replies(TimePoint{12s}, {make_edge_reply(1, 0, 2)});
  EXPECT_EQ(document["samples"].back()["skipped_chunks"], 32);
}

TEST(ClusterHistoryTest, BoundsTheSamples) {
  ClusterHistory history;
  nlohmann::json document;
  for (int second = 0; second < 200; ++second) {
    document = history.add_replies(TimePoint{second * 1s}, {make_edge_reply(second, 0, 0)});
  }
  EXPECT_EQ(document["samples"].size(), ClusterHistory::max_sample_count);
}

}  // namespace
}  // namespace fogrelay
