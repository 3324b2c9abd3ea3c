// The time from a join to its first chunk, and the catch-up that shortens it.
#include "ladder_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

using testing::ElementsAre;
using testing::Pair;

// From the admission.
Duration measure_first_play(SmallCluster& cluster, const TestNode& player) {
  const TimePoint end_time = cluster.get_time() + 5s;
  while (!player.notices.contains(PlayerNotice::admitted) && cluster.get_time() < end_time)
    cluster.run_for(10ms);
  const TimePoint admission_time = cluster.get_time();
  while (player.played_count == 0 && cluster.get_time() < end_time) cluster.run_for(10ms);
  return cluster.get_time() - admission_time;
}

// Returns at `age` after a keyframe's capture.
void wait_for_keyframe_age(SmallCluster& cluster, Duration interval, Duration age) {
  cluster.run_for(2 * interval - cluster.get_time().time_since_epoch() % interval + age);
}

TEST(FirstPlayTest, JoinPlaysAfterOneRoundTripAtAnyAgeOfTheKeyframe) {
  SmallCluster cluster = make_ladder_cluster(100, 24);
  std::vector<TestNode*> players;
  for (Duration age = 0ms; age < 1s; age += 100ms) {
    wait_for_keyframe_age(cluster, 1s, age);
    players.push_back(&cluster.add_player());
    EXPECT_LE(measure_first_play(cluster, *players.back()), 60ms) << age.count();
  }
  cluster.run_for(3s);
  for (const TestNode* player : players) expect_continuous_playback(*player);
}

TEST(FirstPlayTest, JoinWaitsOnlyIfTheKeyframeCouldMissItsDeadline) {
  for (const auto& [age, waits] : {std::pair{1200ms, false}, {1500ms, true}}) {
    SmallCluster cluster = make_ladder_cluster(100, 24);
    cluster.set_keyframe_interval(2s);
    wait_for_keyframe_age(cluster, 2s, age);
    const TestNode& player = cluster.add_player();
    EXPECT_EQ(measure_first_play(cluster, player) > 60ms, waits) << age.count();
    cluster.run_for(3s);
    expect_continuous_playback(player);
    EXPECT_LT(player.max_delay, 1500ms);
  }
}

TEST(FirstPlayTest, JoinReceivesItsFirstChunkOnce) {
  SmallCluster cluster = make_ladder_cluster(100, 0);
  wait_for_keyframe_age(cluster, 1s, 500ms);
  TestNode& player = cluster.add_player();
  std::map<SequenceNumber, std::uint32_t> stripe_counts;
  player.observe_message = [&](const ControlMessage& message) {
    if (const RepairRequest* repair = find_repair_request(message)) {
      for (const auto& [sequence, mask] : repair->requests)
        stripe_counts[sequence] += count_stripes(mask);
    }
  };
  cluster.run_for(1s);
  ASSERT_FALSE(stripe_counts.empty());
  EXPECT_LT(stripe_counts.begin()->second, data_stripe_count + 5);
}

TEST(FirstPlayTest, SlowLineStartsAtTheSameKeyframeOfALowerRendition) {
  SmallCluster cluster = make_ladder_cluster(100, 24);
  wait_for_keyframe_age(cluster, 1s, 200ms);
  TestNode& player = cluster.add_player();
  set_downlink(player, 2.6);
  EXPECT_LE(measure_first_play(cluster, player), 350ms);
  cluster.run_for(5s);
  EXPECT_THAT(player.renditions, ElementsAre(Pair(1200, SwitchReason::slow_downlink)));
  expect_continuous_playback(player);
}

TEST(FirstPlayTest, LaterJoinDoesNotTakeTheCapacityOfACatchUp) {
  for (Duration age = 0ms; age < 1s; age += 100ms) {
    SCOPED_TRACE(age.count());
    SmallCluster cluster{{}, 10, 0};  // Room for two.
    wait_for_keyframe_age(cluster, 1s, age);
    const TestNode& first_player = cluster.add_player();
    cluster.run_for(100ms);
    const TestNode& second_player = cluster.add_player();
    cluster.run_for(5s);
    expect_continuous_playback(first_player);
    expect_continuous_playback(second_player);
  }
}

TEST(FirstPlayTest, JoinTakesTheNextKeyframeIfItsCatchUpIsNotServed) {
  SmallCluster cluster = make_ladder_cluster(100, 24);
  wait_for_keyframe_age(cluster, 1s, 800ms);
  TestNode& player = cluster.add_player();
  SequenceNumber admission_sequence;
  player.observe_message = [&](const ControlMessage& message) {
    const auto* status = std::get_if<EdgeStatus>(&message);
    if (status != nullptr && status->is_admitted && !admission_sequence.is_set())
      admission_sequence = status->latest_sequence;
  };
  player.filter_datagram = [&](const Address& /*source*/, Bytes& datagram) {
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    // A short header has only the low bits of the sequence number.
    return !packet ||
           static_cast<std::int16_t>(packet->header.sequence.value - admission_sequence.value) > 0;
  };
  cluster.run_for(5s);
  expect_continuous_playback(player);
}

TEST(FirstPlayTest, SurgeOfJoinsDoesNotDelayAnAdmittedPlayer) {
  SmallCluster cluster{{}, 60, 40};
  TestNode& admitted_player = cluster.add_player(/*is_edge_only=*/true);
  cluster.run_for(3s);
  wait_for_keyframe_age(cluster, 1s, 800ms);
  admitted_player.max_delay = {};
  std::vector<TestNode*> players;
  for (int index = 0; index < 30; ++index) players.push_back(&cluster.add_player());
  cluster.run_for(10s);
  EXPECT_LT(admitted_player.max_delay, 300ms);
  for (const TestNode* player : players) expect_continuous_playback(*player);
}

}  // namespace
}  // namespace fogrelay::player
