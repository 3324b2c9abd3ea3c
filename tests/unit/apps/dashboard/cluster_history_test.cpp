#include "apps/dashboard/cluster_history.h"

#include <gmock/gmock.h>

namespace fogrelay::dashboard {
namespace {

admin::ServerReply make_edge_reply(double uptime_seconds, double sent_byte_count,
                                   double skipped_count, double earlier_skipped_count = 0) {
  const ServerName name{Role::edge, 0};
  return {.endpoint = {name},
          .status = admin::ServerStatus{
              .name = name,
              .is_ready = true,
              .uptime_seconds = uptime_seconds,
              .metrics = {{"edge_sent_bytes_total", {sent_byte_count}},
                          {"edge_recorded_skipped_chunks", {earlier_skipped_count + skipped_count}},
                          {"edge_player_skipped_chunks_total", {skipped_count}}}}};
}

TEST(ClusterHistoryTest, DerivesRatesFromCounters) {
  ClusterHistory history;
  auto document = history.add_replies(TimePoint{10s}, {make_edge_reply(5, 9e9, 3)});
  EXPECT_EQ(document["samples"].back()["edge_sent_mbps"], nullptr);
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
  EXPECT_EQ(document["sites"][0]["edge"]["answer_time_s"], 10);
  EXPECT_EQ(document["samples"].back()["skipped_chunks"], nullptr);
  EXPECT_EQ(document["samples"].back()["skips_per_s"], nullptr);
  document = history.add_replies(TimePoint{12s}, {make_edge_reply(1, 0, 2, 30)});
  EXPECT_EQ(document["samples"].back()["skipped_chunks"], 32);
  document = ClusterHistory{}.add_replies(TimePoint{13s}, {make_edge_reply(2, 0, 2, 30)});
  EXPECT_EQ(document["samples"].back()["skipped_chunks"], 32);
}

TEST(ClusterHistoryTest, ReportsSkipsAsAProblemOnlyWithinTheWindow) {
  ClusterHistory history;
  const auto has_skip_problem = [&](Duration time, double skipped_count) {
    const auto document =
        history.add_replies(TimePoint{time}, {make_edge_reply(to_seconds(time), 0, skipped_count)});
    return document["problems"].at(0)["title"] == "Viewers skip chunks at site 0";
  };
  EXPECT_FALSE(has_skip_problem(1s, 30));  // These skips precede the dashboard's start.
  EXPECT_TRUE(has_skip_problem(2s, 31));
  EXPECT_TRUE(has_skip_problem(11s, 31));
  EXPECT_FALSE(has_skip_problem(12s, 31));
}

TEST(ClusterHistoryTest, SkipsOfAFewViewersAreOnlyAWarning) {
  ClusterHistory history;
  const auto get_severity = [&](Duration time, double skipping_count) {
    admin::ServerReply reply = make_edge_reply(to_seconds(time), 0, 100 * to_seconds(time));
    reply.status->metrics["edge_players_admitted"] = {1000};
    reply.status->metrics["edge_players_skipping"] = {skipping_count};
    return history.add_replies(TimePoint{time}, {reply})["problems"][0]["severity"];
  };
  get_severity(1s, 0);
  EXPECT_EQ(get_severity(2s, 20), "warning");
  EXPECT_EQ(get_severity(3s, 200), "critical");
  EXPECT_EQ(get_severity(4s, 20), "critical");
}

TEST(ClusterHistoryTest, WeightsFogLossByStripesAndLeavesItUnknownWithoutReports) {
  const auto make_reply = [](std::uint32_t site_id, double expected_count, double lost_count) {
    const ServerName name{Role::scheduler, site_id};
    return admin::ServerReply{
        {name},
        admin::ServerStatus{.name = name,
                            .metrics = {{"scheduler_expected_stripes_total", {expected_count}},
                                        {"scheduler_lost_stripes_total", {lost_count}}}}};
  };
  ClusterHistory history;
  auto document =
      history.add_replies(TimePoint{1s}, {make_reply(0, 500, 500), make_reply(1, 0, 0)});
  EXPECT_EQ(document["samples"].back()["fog_loss"], nullptr);
  const std::vector replies{make_reply(0, 1400, 500), make_reply(1, 100, 10)};
  document = history.add_replies(TimePoint{2s}, replies);
  EXPECT_DOUBLE_EQ(document["samples"].back()["fog_loss"], 0.01);
  EXPECT_DOUBLE_EQ(document["sites"][1]["scheduler"]["fog_loss"], 0.1);
  EXPECT_EQ(history.add_replies(TimePoint{12s}, replies)["samples"].back()["fog_loss"], nullptr);
}

TEST(ClusterHistoryTest, TheFailureOfAnEdgeAffectsTheViewersOfItsLastAnswer) {
  admin::ServerReply edge = make_edge_reply(1, 0, 0);
  edge.status->viewer_groups = {{"main", "native", {{"edge_viewers_playing", {9}}}}};
  const ServerName name{Role::scheduler, 0};
  const admin::ServerReply scheduler{{name}, admin::ServerStatus{.name = name, .is_ready = true}};
  ClusterHistory history;
  std::ignore = history.add_replies(TimePoint{1s}, {edge, scheduler});
  edge.status.reset();
  std::ignore = history.add_replies(TimePoint{2s}, {edge, scheduler});
  ASSERT_EQ(history.get_problems().size(), 3);
  EXPECT_EQ(history.get_problems().front().viewer_count, 9);
  EXPECT_EQ(history.get_problems().back().servers.at(edge.endpoint.name), 9);
}

TEST(ClusterHistoryTest, APowerCutOfFogNodesIsAProblemOfTheHistoryAndChurnIsNone) {
  ClusterHistory history;
  const auto has_loss = [&](Duration time, double node_count) {
    const ServerName name{Role::scheduler, 0};
    const admin::ServerStatus status{
        .name = name, .is_ready = true, .metrics = {{"scheduler_fog_nodes", {node_count}}}};
    std::ignore = history.add_replies(TimePoint{time}, {{{name}, status}});
    return history.get_problems().back().title == "Fog nodes were lost";
  };
  EXPECT_FALSE(has_loss(1s, 1000));
  EXPECT_FALSE(has_loss(2s, 990));
  EXPECT_TRUE(has_loss(3s, 950));
  EXPECT_FALSE(has_loss(40s, 950));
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
}  // namespace fogrelay::dashboard
