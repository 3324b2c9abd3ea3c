// The output can tell the keyframe hold from an outage.
#include "ladder_cluster.h"

namespace fogrelay::player {
namespace {

class KeyframeHoldOutputTest : public testing::Test {
 protected:
  KeyframeHoldOutputTest() { cluster.run_for(4s); }

  // The longest time within 3 s in which `get_count` has not increased.
  Duration measure_max_pause(const std::function<int()>& get_count) {
    constexpr Duration step = 10ms;
    Duration pause{};
    Duration max_pause{};
    for (Duration time{}; time < 3s; time += step) {
      const int previous_count = get_count();
      cluster.run_for(step);
      pause = get_count() > previous_count ? 0us : pause + step;
      max_pause = std::max(max_pause, pause);
    }
    return max_pause;
  }

  // The edge could replace a fifth of the players' stripes, so they hold keyframes.
  SmallCluster cluster{{}, 28, 40, 1, true, {make_track(7, 4000), make_track(9, 500)}};
  TestNode& player = *add_players(cluster, 24).front();
};

TEST_F(KeyframeHoldOutputTest, OutputLearnsOfEachChunkThatArrivesDuringTheHold) {
  EXPECT_GT(measure_max_pause([&] { return player.played_count; }), 250ms);
  EXPECT_LT(measure_max_pause([&] { return player.played_count + player.held_count; }), 200ms);
}

TEST_F(KeyframeHoldOutputTest, NoChunkIsReportedDuringAnOutageThatStartsInTheHold) {
  const int initial_count = player.held_count;
  for (int step = 0; step < 300 && player.held_count == initial_count; ++step)
    cluster.run_for(10ms);
  const int held_count = player.held_count;
  ASSERT_GT(held_count, initial_count);
  player.filter_datagram = [](const Address& /*source*/, Bytes& /*datagram*/) { return false; };
  cluster.run_for(3s);
  EXPECT_EQ(player.held_count, held_count);
}

}  // namespace
}  // namespace fogrelay::player
