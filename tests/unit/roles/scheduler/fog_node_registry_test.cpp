#include "roles/scheduler/fog_node_registry.h"

#include <gtest/gtest.h>

#include "support/recording_network.h"

namespace fogrelay::scheduler {
namespace {

bool is_first_scheduler(std::uint64_t node_id) { return node_id != 8; }

class FogNodeRegistryTest : public testing::Test {
 protected:
  std::optional<CheckInReply> check_in(Duration time, const CheckIn& message,
                                       std::string_view token = "current") {
    const Bytes request = write_check_in(message, token);
    registry.handle_check_in(TimePoint{time}, {}, request, 0);
    const std::vector<SentDatagram> replies = network.take_datagrams();
    if (replies.empty()) return std::nullopt;
    EXPECT_LE(replies[0].bytes.size(), request.size());
    return open_check_in_reply(replies[0].bytes, token, request);
  }

  bool is_reported_as_duplicate(Duration time, std::uint32_t instance_id, Duration uptime) {
    return check_in(time, {7, instance_id, uptime, BoxState::idle, "1.0"})
        .value_or(CheckInReply{})
        .is_duplicate;
  }

  RecordingNetwork network;
  std::set<std::uint64_t> revoked_ids;
  FogNodeRegistry registry{network,
                           [](std::uint64_t) {
                             return std::vector<std::string>{"current", "earlier"};
                           },
                           revoked_ids,
                           [](std::uint64_t) { return std::vector<std::string>{"retired"}; }};
};

TEST_F(FogNodeRegistryTest, RestartIsNoDuplicateButOverlappingProcessesAre) {
  EXPECT_FALSE(is_reported_as_duplicate(100s, 1, 50s));
  EXPECT_FALSE(is_reported_as_duplicate(101s, 2, 500ms));
  EXPECT_FALSE(is_reported_as_duplicate(120s, 2, 19500ms));
  EXPECT_FALSE(is_reported_as_duplicate(130s, 3, 0s));
  EXPECT_TRUE(is_reported_as_duplicate(140s, 2, 39500ms));
  EXPECT_TRUE(registry.list_boxes().at(0).is_duplicate);
  EXPECT_FALSE(is_reported_as_duplicate(210s, 2, 109500ms));
}

TEST_F(FogNodeRegistryTest, NodeOfAnEarlierProtocolIsNeitherListedNorToldToIdle) {
  registry.set_fleet_idle(true);
  const CheckIn message{.node_id = 7, .state = BoxState::idle, .version = "0.3.0"};
  registry.handle_check_in({}, {}, write_check_in(message, "retired", /*version=*/0), 0);
  const Bytes request = write_check_in(message, "current", /*version=*/0);
  registry.handle_check_in({}, {}, request, 0);
  const std::vector<SentDatagram> replies = network.take_datagrams();
  ASSERT_EQ(replies.size(), 1);
  EXPECT_FALSE(open_check_in_reply(replies[0].bytes, "current", request).value().is_fleet_idle);
  EXPECT_TRUE(registry.list_boxes().empty());
}

TEST_F(FogNodeRegistryTest, FallbackSchedulerListsABoxOnlyWhileThatChecksInThere) {
  check_in(0s, {.node_id = 8, .state = BoxState::ready, .version = "1.0"});
  registry.remove_expired(TimePoint{60s}, is_first_scheduler);
  EXPECT_EQ(registry.list_boxes().size(), 1);
  registry.remove_expired(TimePoint{61s}, is_first_scheduler);
  EXPECT_TRUE(registry.list_boxes().empty());
}

TEST_F(FogNodeRegistryTest, SilentBoxIsOfflineAndLaterForgotten) {
  check_in(0s, {.node_id = 7, .state = BoxState::ready, .version = "1.0"});
  registry.remove_expired(TimePoint{60s}, is_first_scheduler);
  EXPECT_EQ(registry.list_boxes().at(0).state, BoxState::ready);
  registry.remove_expired(TimePoint{61s}, is_first_scheduler);
  EXPECT_EQ(registry.list_boxes().at(0).state, BoxState::offline);
  registry.remove_expired(TimePoint{8 * 24h}, is_first_scheduler);
  EXPECT_TRUE(registry.list_boxes().empty());
}

TEST_F(FogNodeRegistryTest, BoxWithARetiredTokenIsConnectingButDisplacesNoValidOne) {
  const CheckIn message{.node_id = 7, .state = BoxState::ready, .version = "1.0"};
  check_in(0s, message);
  EXPECT_FALSE(check_in(20s, message, "retired"));
  EXPECT_EQ(registry.list_boxes().at(0).state, BoxState::ready);
  EXPECT_FALSE(check_in(100s, message, "retired"));
  EXPECT_EQ(registry.list_boxes().at(0).state, BoxState::connecting);
  EXPECT_FALSE(is_reported_as_duplicate(101s, 2, 50s));
  EXPECT_EQ(registry.list_boxes().at(0).state, BoxState::idle);
}

TEST_F(FogNodeRegistryTest, OfflineBoxStopsCountingWhenANewSiteBecomesItsFirst) {
  check_in(0s, {.node_id = 7, .state = BoxState::ready, .version = "1.0"});
  registry.remove_expired(TimePoint{61s}, is_first_scheduler, 0);
  EXPECT_TRUE(registry.list_boxes().at(0).is_counted);
  registry.remove_expired(
      TimePoint{62s}, [](std::uint64_t) { return false; }, 1);
  EXPECT_FALSE(registry.list_boxes().at(0).is_counted);
  check_in(70s, {.node_id = 7, .instance_id = 2, .state = BoxState::ready, .version = "1.0"});
  EXPECT_TRUE(registry.list_boxes().at(0).is_counted);
  EXPECT_TRUE(registry.list_boxes().at(0).is_at_fallback);
}

TEST_F(FogNodeRegistryTest, IgnoresInvalidCheckInsAndAsksAnEarlierTokenToUpdate) {
  EXPECT_FALSE(check_in(0s, {.node_id = 7, .version = "1.0"}, "other"));
  EXPECT_FALSE(check_in(0s, {.node_id = 7, .version = "1\"\n"}));
  EXPECT_FALSE(check_in(0s, {.node_id = 7, .state = BoxState{99}, .version = "1.0"}));
  EXPECT_TRUE(registry.list_boxes().empty());
  EXPECT_TRUE(check_in(0s, {.node_id = 7, .version = "1.0"}, "earlier")
                  .value_or(CheckInReply{})
                  .needs_update);
}

TEST_F(FogNodeRegistryTest, BoundsItsEntriesAndMetricSeriesButAnswersEveryBox) {
  for (std::uint64_t id = 0; id <= FogNodeRegistry::max_box_count; ++id) {
    ASSERT_TRUE(check_in(0s, {.node_id = id, .version = std::to_string(id)}));
  }
  struct Sink final : MetricSink {
    void add_metric(std::string_view /*name*/, std::string_view /*help*/, double value) override {
      ++series_count;
      sum += value;
    }
    std::size_t series_count = 0;
    double sum = 0;
  } sink;
  registry.collect_metrics(sink);
  EXPECT_EQ(sink.sum, FogNodeRegistry::max_box_count);
  EXPECT_LE(sink.series_count, 200);
}

}  // namespace
}  // namespace fogrelay::scheduler
