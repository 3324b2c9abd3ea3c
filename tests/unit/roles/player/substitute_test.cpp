// Surviving fog nodes complete a released keyframe interval. See journal/substitute-stripes.md.
#include "ladder_cluster.h"
#include "roles/player/fog/substitute_stripes.h"

namespace fogrelay::player {
namespace {

constexpr TrackId track_id{7};
constexpr SequenceNumber sequence{1000};
constexpr TimePoint start_time{10s};

// A chunk has the primary stripes of all 14 sources.
class SubstitutePlanTest : public testing::Test {
 protected:
  SubstitutePlanTest() {
    for (std::uint8_t index = 0; index < 14; ++index) {
      FogSource& source = sources.emplace_back();
      source.state = SourceState::live;
      source.grant.ticket.stripe_index = index;
      source.substitutes.is_supported = true;
      received.set(index);
    }
  }

  // Returns the number of expected stripes.
  std::size_t plan_chunk(TimePoint now, SequenceNumber chunk_sequence, Duration slack = 1s) {
    PendingChunk chunk;
    ChunkRepair repair{.sequence = chunk_sequence, .chunk = chunk, .expected = received};
    plan_substitutes(
        now, sources, repair,
        {.track_id = track_id, .is_previous_track = true, .slack = slack, .takes_spares = true});
    return repair.expected.count();
  }

  [[nodiscard]] std::vector<std::size_t> count_requests() const {
    std::vector<std::size_t> counts;
    for (const FogSource& source : sources) counts.push_back(source.substitutes.requests.size());
    return counts;
  }

  std::vector<FogSource> sources;
  StripeSet received;
};

TEST_F(SubstitutePlanTest, SpreadsTheMissingStripesEvenlyAndRequestsEachOnce) {
  for (const Duration delay : {0ms, 100ms}) {
    for (std::uint64_t offset = 0; offset < 7; ++offset)
      EXPECT_EQ(plan_chunk(start_time + delay, {sequence.value + offset}), data_stripe_count);
    EXPECT_THAT(count_requests(), testing::Each(3));
  }
  for (const FogSource& source : sources) {
    ASSERT_EQ(source.substitutes.unsent_requests.size(), 1);
    EXPECT_EQ(source.substitutes.unsent_requests[0].stripe_index,
              get_secondary_index(source.grant.ticket.stripe_index, 1));
  }
}

TEST_F(SubstitutePlanTest, PrefersAMissingPrimaryStripe) {
  received.reset(13);
  plan_chunk(start_time, sequence);
  EXPECT_EQ(sources[13].substitutes.requests.at(0).stripe_index, 13);
}

TEST_F(SubstitutePlanTest, AsksOtherNodesAfterATimeout) {
  plan_chunk(start_time, sequence);
  EXPECT_EQ(plan_chunk(start_time + 500ms, sequence), data_stripe_count);
  EXPECT_THAT(count_requests(), testing::Contains(1).Times(12));
}

TEST_F(SubstitutePlanTest, AddsSpareStripesNearTheDeadline) {
  EXPECT_GT(plan_chunk(start_time, sequence, 300ms), data_stripe_count);
}

TEST_F(SubstitutePlanTest, ExpectsNothingFromNodesOfAnEarlierRelease) {
  EXPECT_TRUE(has_substitute_sources(sources));
  for (FogSource& source : sources) source.substitutes.is_supported = false;
  EXPECT_FALSE(has_substitute_sources(sources));
  EXPECT_EQ(plan_chunk(start_time, sequence), received.count());
  EXPECT_THAT(count_requests(), testing::Each(0));
}

// The parameter is the time of the loss within the keyframe interval of 2 s, in ms.
class LateLossTest : public testing::TestWithParam<int> {};

TEST_P(LateLossTest, LossOfAThirdOfTheNodesCausesNoSkip) {
  // The edge could replace a tenth of the players' stripes.
  SmallCluster cluster({}, 20, 40, 1, true,
                       {make_track(7, 4000), make_track(8, 1200), make_track(9, 500)});
  cluster.set_keyframe_interval(2s);
  const std::vector<TestNode*> players = add_players(cluster, 24);
  cluster.run_for(4s + std::chrono::milliseconds{GetParam()});
  for (TestNode* scheduler : cluster.get_schedulers()) scheduler->is_frozen = true;
  cluster.kill_fog_nodes(14);
  cluster.run_for(6s);
  for (const TestNode* player : players) expect_continuous_playback(*player);
}

TEST_P(LateLossTest, StarvedPlayerKeepsItsNodesUntilItStepsDown) {
  // The nodes are full, so the scheduler has no replacement.
  SmallCluster cluster({}, 20, 26, 1, true, {make_track(7, 4000), make_track(9, 500)});
  cluster.set_keyframe_interval(4s);
  const std::vector<TestNode*> players = add_players(cluster, 24);
  cluster.run_for(4s + 2 * std::chrono::milliseconds{GetParam()});
  // A release leaves all nodes at one instant. So does a switch, but only the failed ones.
  std::map<std::pair<const TestNode*, TimePoint>, int> leave_counts;
  for (TestNode* player : players) {
    player->observe_message = [&, player](const ControlMessage& message) {
      const auto* update = std::get_if<SubscriptionUpdate>(&message);
      if (update != nullptr && update->is_leaving) ++leave_counts[{player, cluster.get_time()}];
    };
  }
  cluster.kill_fog_nodes(9);
  cluster.run_for(2s);
  for (const auto& [event, leave_count] : leave_counts) EXPECT_LT(leave_count, 15);
}

INSTANTIATE_TEST_SUITE_P(Phases, LateLossTest, testing::Values(0, 400, 800, 1200, 1600));

}  // namespace
}  // namespace fogrelay::player
