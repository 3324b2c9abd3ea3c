// How often a player asks its scheduler.
#include "ladder_cluster.h"

namespace fogrelay::player {
namespace {

TEST(SearchRateTest, LossOfTwelveNodesWithinTwoSecondsCausesFewRequests) {
  SmallCluster cluster{{}, 100, 80};
  TestNode& player = cluster.add_player();
  std::vector<Address> source_addresses;
  int request_count = 0;
  player.observe_message = [&](const ControlMessage& message) {
    request_count += std::holds_alternative<AssignmentRequest>(message) ? 1 : 0;
    if (const auto* assignment = std::get_if<Assignment>(&message)) {
      for (const FogGrant& grant : assignment->grants) source_addresses.push_back(grant.address);
    }
  };
  cluster.run_for(5s);
  request_count = 0;
  for (std::size_t index = 0; index < 12; ++index) {
    cluster.get_nodes().at(source_addresses.at(index).get_ipv4()).is_frozen = true;
    cluster.run_for(170ms);
  }
  cluster.run_for(3s);
  EXPECT_LE(request_count, 5);
  const double fog_byte_count = static_cast<double>(player.fog_byte_count);
  cluster.run_for(2s);
  EXPECT_GT(static_cast<double>(player.fog_byte_count) - fog_byte_count, 0.95 * 1e6);
  expect_continuous_playback(player);
}

TEST(SearchRateTest, RefusedPlayerWaitsForTheRetryTimeAndStaysWithItsScheduler) {
  SmallCluster cluster{{}, 100, 80, 2};
  cluster.scheduler_input_delay = 1s;
  TestNode& player = cluster.add_player();
  TimePoint retry_time = infinite_past;
  int refusal_count = 0;
  player.observe_message = [&](const ControlMessage& message) {
    if (std::holds_alternative<AssignmentRequest>(message)) {
      EXPECT_GE(cluster.get_time(), retry_time);
    }
    if (const auto* answer = std::get_if<Assignment>(&message); answer && answer->is_refused) {
      retry_time = cluster.get_time() + answer->retry_after;
      ++refusal_count;
    }
  };
  cluster.run_for(4s);
  EXPECT_GE(refusal_count, 2);
  EXPECT_EQ(player.fog_byte_count, 0);
  cluster.scheduler_input_delay = 0us;
  cluster.run_for(2s);
  EXPECT_GT(player.fog_byte_count, 0);
  expect_continuous_playback(player);
}

}  // namespace
}  // namespace fogrelay::player
