#include <gtest/gtest-spi.h>

#include "ladder_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;
using testing::Pair;
using enum SwitchReason;

TEST(SlowLineTest, SlowLineStartsOnALowerRenditionAndDoesNotOscillate) {
  SmallCluster cluster = make_ladder_cluster(50, 24);
  TestNode& player = cluster.add_player();
  set_downlink(player, 2.2);
  cluster.run_for(30s);
  EXPECT_THAT(player.renditions, ElementsAre(Pair(1200, slow_downlink)));
  expect_continuous_playback(player);
}

TEST(SlowLineTest, EdgePacesDirectStripesForALineWhoseQueueIsShorterThanAChunk) {
  SmallCluster cluster = make_ladder_cluster(50, 0);
  TestNode& player = cluster.add_player(/*is_edge_only=*/true);
  set_downlink(player, 0.7);
  cluster.run_for(20s);
  EXPECT_THAT(player.renditions, ElementsAre(Pair(500, slow_downlink)));
  expect_continuous_playback(player);
}

TEST(SlowLineTest, LineWhoseQueueHoldsFewStripesStartsOnTheLowestRendition) {
  for (const double mbps : {0.3, 0.44}) {
    SmallCluster cluster{{}, 50, 24, 1, true, {make_track(7, 1000), make_track(8, 125)}};
    cluster.run_for(3s);
    TestNode& player = cluster.add_player();
    set_downlink(player, mbps);
    cluster.run_for(12s);
    EXPECT_THAT(player.renditions, ElementsAre(Pair(125, slow_downlink))) << mbps << " Mbps";
    expect_continuous_playback(player);
  }
}

TEST(SlowLineTest, LineBelowTheOnlyRenditionTakesAlmostNothingUntilItRecovers) {
  SmallCluster cluster{{}, 50, 24};
  TestNode& player = cluster.add_player();
  set_downlink(player, 2.5);
  cluster.run_for(3s);
  PlayerUpdate last_update;
  player.observe_message = [&](const ControlMessage& message) {
    if (const auto* update = std::get_if<PlayerUpdate>(&message)) last_update = *update;
  };
  player.offered_byte_count = 0;
  cluster.run_for(10s);
  EXPECT_LT(player.offered_byte_count * 8 / 10, 500'000);
  EXPECT_TRUE(last_update.is_downlink_slow);
  EXPECT_NEAR(static_cast<double>(last_update.downlink_rate.bits_per_second), 2.5e6, 0.3e6);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::downlink_too_slow));
  EXPECT_FALSE(player.notices.contains(PlayerNotice::starved));
  set_downlink(player, 30);
  cluster.run_for(4s);
  player.played_count = player.skipped_count = 0;
  cluster.run_for(2s);
  EXPECT_GT(player.played_count, 30);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST(SlowLineTest, FollowsItsLineDownAndUp) {
  for (const std::uint32_t fog_count : {0, 24}) {
    SmallCluster cluster = make_ladder_cluster(50, fog_count);
    TestNode& player = cluster.add_player();
    for (const auto& [mbps, duration, expected_kbps] :
         {std::tuple{8.0, 3s, 4000}, {3.1, 12s, 2400}, {1.7, 12s, 1200}, {8.0, 17s, 4000}}) {
      set_downlink(player, mbps);
      cluster.run_for(duration);
      EXPECT_EQ(player.renditions.back().first, expected_kbps)
          << mbps << " Mbps, fog_count " << fog_count;
    }
    EXPECT_LE(player.renditions.size(), 6);
    expect_continuous_playback(player);
  }
}

// Returns at how many of four line rates a viewer's playback was not continuous.
int count_shared_line_failures(Duration second_join_time) {
  int failure_count = 0;
  for (const double mbps : {3.2, 4.5, 6.0, 7.5}) {
    SmallCluster cluster = make_ladder_cluster(50, 24);
    TestNode& first_player = cluster.add_player();
    set_downlink(first_player, mbps);
    cluster.run_for(second_join_time);
    TestNode& second_player = cluster.add_player();
    second_player.link_owner = &first_player;
    cluster.run_for(20s);
    // Each viewer's probes lower the other one for some seconds, so one instant is no measure.
    double mean_kbps = 0;
    for (int second = 0; second < 20; ++second) {
      cluster.run_for(1s);
      mean_kbps +=
          (first_player.renditions.back().first + second_player.renditions.back().first) / 20.0;
    }
    EXPECT_GT(mean_kbps, 500 * mbps);
    bool has_failed = false;
    for (const TestNode* player : {&first_player, &second_player}) {
      EXPECT_GT(player->played_count, 0);
      has_failed |= player->skipped_count + player->frame_jump_count > 0;
    }
    failure_count += has_failed ? 1 : 0;
  }
  return failure_count;
}

TEST(SlowLineTest, TwoViewersShareOneLine) { EXPECT_EQ(count_shared_line_failures(4300ms), 0); }

TEST(SlowLineTest, TwoViewersShareOneLineAtOtherJoinTimes) {
  for (const Duration join_time : {4550ms, 4800ms, 5050ms})
    EXPECT_EQ(count_shared_line_failures(join_time), 0) << join_time.count();
}

TEST(SlowLineTest, SecondViewerOnALineSeldomCausesASkip) {
  int failed_trial_count = 0;
  for (int trial = 0; trial < 16; ++trial) {
    SmallCluster cluster = make_ladder_cluster(50, 24);
    TestNode& first_player = cluster.add_player();
    set_downlink(first_player, std::array{3.2, 4.5, 6.0, 7.5}.at(trial % 4));
    cluster.run_for(2300ms + trial / 4 * 250ms);
    TestNode& second_player = cluster.add_player();
    second_player.link_owner = &first_player;
    cluster.run_for(6s);
    EXPECT_GT(second_player.played_count, 10) << trial;
    failed_trial_count += first_player.skipped_count + second_player.skipped_count > 0 ? 1 : 0;
  }
  RecordProperty("failed_trial_count", failed_trial_count);
  EXPECT_LE(failed_trial_count, 2);
}

TEST(SlowLineTest, LossAndShortOutagesOfAFastLineLowerNothing) {
  SmallCluster cluster = make_ladder_cluster(50, 24);
  TestNode& player = cluster.add_player();
  set_downlink(player, 30);
  Random random{expand_test_seed(1)};
  player.filter_datagram = [&](const Address&, Bytes&) {
    return random.generate_fraction() > 0.1 && cluster.get_time().time_since_epoch() % 4s > 300ms;
  };
  cluster.run_for(15s);
  EXPECT_THAT(player.renditions, ElementsAre(Pair(4000, admission)));
}

// Limits the player's line to 3 Mbps for 12 s. Expects few skips, none of them in the last 5 s, and
// no omitted or repeated frame without a skip.
void run_with_policer(SmallCluster& cluster, TestNode& player) {
  constexpr int max_skipped_count = 8;  // journal/bugs/policed-viewer-skips-before-switch.md
  player.downlink = TokenBucket{Bitrate::from_mbps(3).get_bytes_per_second(), 16'000};
  cluster.run_for(7s);
  EXPECT_LE(player.skipped_count, max_skipped_count);
  EXPECT_LE(player.frame_jump_count, player.skipped_count);
  const int played_count = player.played_count;
  const int skipped_count = player.skipped_count;
  const int frame_jump_count = player.frame_jump_count;
  cluster.run_for(5s);
  EXPECT_GT(player.played_count, played_count + 40);
  EXPECT_EQ(player.skipped_count, skipped_count);
  EXPECT_EQ(player.frame_jump_count, frame_jump_count);
}

TEST(SlowLineTest, PolicerLowersOnceAlthoughItBuildsNoQueue) {
  SmallCluster cluster = make_ladder_cluster(50, 24);
  TestNode& player = cluster.add_player();
  cluster.run_for(3s);
  run_with_policer(cluster, player);
  EXPECT_THAT(player.renditions, Contains(Pair(testing::_, slow_downlink)).Times(1));
  EXPECT_THAT(player.renditions, Not(Contains(Pair(testing::_, shortage))));
  EXPECT_EQ(player.renditions.back().first, 2400);
}

TEST(SlowLineTest, PolicerAboveTheNextRenditionCausesNoSkip) {
  int skipped_count = 0;
  for (int trial = 0; trial < 10; ++trial) {
    SmallCluster cluster = make_ladder_cluster(50, 24);
    TestNode& player = cluster.add_player();
    cluster.run_for(3s + trial * 111ms);
    SCOPED_TRACE(trial);
    run_with_policer(cluster, player);
    skipped_count += player.skipped_count;
  }
  EXPECT_EQ(skipped_count, 0);
}

// journal/request-budget.md
TEST(SlowLineTest, OpenBugPolicerBelowHalfOfTheRenditionCausesNoSkip) {
  int skipped_count = 0;
  for (int trial = 0; trial < 10; ++trial) {
    SmallCluster cluster = make_ladder_cluster(50, 24);
    TestNode& player = cluster.add_player();
    cluster.run_for(3s + trial * 111ms);
    player.downlink = TokenBucket{Bitrate::from_mbps(1.8).get_bytes_per_second(), 16'000};
    cluster.run_for(7s);
    EXPECT_THAT(player.renditions, Contains(Pair(testing::_, slow_downlink))) << trial;
    skipped_count += player.skipped_count;
  }
  RecordProperty("skipped_count", skipped_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skipped_count, 0), "skipped_count");
}

// journal/stream-index.md. Which join times fail changes with every change of a role.
TEST(SlowLineTest, OpenBugPolicerBelowTheOnlyRenditionIsReportedWithin15Seconds) {
  bool is_reported = true;
  for (int trial = 0; is_reported && trial < 100; ++trial) {
    SmallCluster cluster{{}, 40, 0};
    cluster.add_player();
    cluster.run_for(trial * 111ms);
    TestNode& player = cluster.add_player();
    player.downlink = TokenBucket{Bitrate::from_mbps(3.5).get_bytes_per_second(), 30'000};
    cluster.run_for(15s);
    is_reported = player.notices.contains(PlayerNotice::downlink_too_slow);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_reported), "is_reported");
}

// Limits the lines of four players on an idle cluster to 960 kbps, at ten of 100 different times.
// See journal/bugs/policer-reported-as-shortage.md.
class PolicedLineTest : public testing::TestWithParam<int> {};

TEST_P(PolicedLineTest, ViewerIsLoweredForItsLineBeforeItSkipsForASecond) {
  for (int trial = GetParam(); trial < GetParam() + 10; ++trial) {
    SCOPED_TRACE(trial);
    SmallCluster cluster{{}, 500, 8, 2, true, {make_track(7, 1500), make_track(8, 500)}};
    const std::vector<TestNode*> players = add_players(cluster, 4, 100us);
    cluster.run_for(3600ms + trial * 140ms);
    for (TestNode* player : players) player->downlink = TokenBucket{120'000, 16'000};
    cluster.run_for(15s);
    for (const TestNode* player : players) {
      EXPECT_THAT(player->renditions, Contains(Pair(500, testing::_)));
      EXPECT_THAT(player->renditions, testing::Not(Contains(Pair(500, shortage))));
      EXPECT_LT(player->skipped_count, 7);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(FirstTrials, PolicedLineTest, testing::Range(0, 100, 10));

TEST(SlowLineTest, DistantViewerOnANarrowLineDoesNotRequestItsDirectStripesAgain) {
  SmallCluster cluster = make_ladder_cluster(50, 0);
  TestNode& player = cluster.add_player();
  player.access_delay = 295ms;
  player.max_queue_delay = 300ms;
  cluster.run_for(5s);
  set_downlink(player, 1.1);
  cluster.run_for(15s);
  player.played_count = player.skipped_count = 0;
  player.max_delay = 0us;
  cluster.run_for(20s);
  EXPECT_GT(player.played_count, 70);
  EXPECT_EQ(player.skipped_count, 0);
  EXPECT_LT(player.max_delay, 1s);
}

// journal/bugs/distant-narrow-line-oscillates.md
TEST(SlowLineTest, DistantViewerIsNotRestoredToARenditionThatDoesNotFit) {
  for (const double mbps : {3.9, 4.3}) {
    SCOPED_TRACE(mbps);
    SmallCluster cluster = make_ladder_cluster(50, 0);
    TestNode& player = cluster.add_player();
    player.access_delay = 145ms;
    set_downlink(player, 1.7);
    cluster.run_for(6s);
    set_downlink(player, mbps);
    cluster.run_for(30s);
    EXPECT_THAT(player.renditions, Not(Contains(Pair(4000, restored))));
    EXPECT_EQ(player.renditions.back().first, 2400);
  }
}

SmallCluster make_low_ladder_cluster() {
  return {{}, 50, 22, 2, true, {make_track(7, 1000), make_track(8, 600), make_track(9, 300)}};
}

// journal/narrow-line-joins.md
TEST(SlowLineTest, DistantViewerJoinsOnANarrowLineWithoutASkip) {
  for (const double mbps : {0.55, 0.65, 0.85, 1.05, 1.4}) {
    SCOPED_TRACE(mbps);
    SmallCluster cluster = make_low_ladder_cluster();
    cluster.run_for(3500ms);
    TestNode& player = cluster.add_player();
    player.access_delay = 130ms;
    set_downlink(player, mbps);
    cluster.run_for(8s);
    expect_continuous_playback(player);
  }
}

TEST(SlowLineTest, LineThatSlowedOnALowerRenditionIsMeasuredBeforeARaise) {
  for (const std::uint32_t fog_count : {0, 24}) {
    SCOPED_TRACE(fog_count);
    SmallCluster cluster = make_ladder_cluster(50, fog_count);
    cluster.set_keyframe_interval(2s);
    TestNode& player = cluster.add_viewer("main", "viewer", Bitrate{1'200'000});
    cluster.run_for(3s);
    set_downlink(player, 2);
    cluster.run_for(4500ms);
    set_ceiling(player, 0);
    cluster.run_for(20s);
    EXPECT_THAT(player.renditions, ElementsAre(Pair(1200, testing::_)));
    expect_continuous_playback(player);
    set_downlink(player, 30);
    cluster.run_for(20s);
    EXPECT_EQ(player.renditions.back().first, 4000);
  }
}

TEST(SlowLineTest, SlowLineThatBecomesAPolicerRisesOnlyToWhatThePolicerPasses) {
  SmallCluster cluster = make_ladder_cluster(50, 24);
  TestNode& player = cluster.add_player();
  set_downlink(player, 1);
  cluster.run_for(2s);
  set_downlink(player, 50);
  player.downlink = TokenBucket{Bitrate::from_mbps(1.8).get_bytes_per_second(), 16'000};
  cluster.run_for(15s);
  EXPECT_THAT(player.renditions, ElementsAre(Pair(500, slow_downlink), Pair(1200, restored)));
  expect_continuous_playback(player);
}

TEST(SlowLineTest, LineThatSlowsJustBeforeAKeyframeDelaysPlaybackByLessThan900Ms) {
  for (const Duration step_time : {3800ms, 3840ms}) {
    SmallCluster cluster = make_ladder_cluster(50, 24);
    TestNode& player = cluster.add_player();
    player.access_delay = 1ms;
    player.max_queue_delay = 140ms;
    set_downlink(player, 8);
    cluster.run_for(step_time);
    set_downlink(player, 3);
    player.max_delay = 0us;
    cluster.run_for(3s);
    EXPECT_LT(player.max_delay, 900ms);
  }
}

TEST(SlowLineTest, LossyFogNodesAreNoSlowLine) {
  SmallCluster cluster = make_ladder_cluster(20, 24);
  const std::vector<TestNode*> players = add_players(cluster, 16, 80ms);
  cluster.run_for(2s);
  Random random{expand_test_seed(1)};
  for (TestNode* player : players) {
    player->filter_datagram = [&](const Address& source, Bytes& datagram) {
      return cluster.is_edge(source) || !is_stripe_packet(datagram) ||
             random.generate_fraction() > 0.7;
    };
  }
  cluster.run_for(4s);
  for (const TestNode* player : players)
    EXPECT_THAT(player->renditions, Not(Contains(Pair(testing::_, slow_downlink))));
}

TEST(SlowLineTest, ViewerWhoSkipsBecauseOfLossyFogNodesReportsAShortage) {
  SmallCluster cluster = make_ladder_cluster(500, 24);
  const std::vector<TestNode*> players = add_players(cluster, 6);
  cluster.run_for(4s);
  Random random{expand_test_seed(1)};
  for (TestNode* player : players) {
    player->filter_datagram = [&](const Address& source, Bytes& datagram) {
      return cluster.is_edge(source) || !is_stripe_packet(datagram) ||
             random.generate_fraction() > 0.7;
    };
  }
  cluster.run_for(20s);
  std::vector<SwitchReason> reasons;
  for (const TestNode* player : players)
    for (const auto& [kbps, reason] : player->renditions) reasons.push_back(reason);
  EXPECT_THAT(reasons, Contains(shortage));
  EXPECT_THAT(reasons, Not(Contains(slow_downlink)));
}

TEST(SlowLineTest, LongLossyLinePassesTheProbeOnceItIsFast) {
  SmallCluster cluster = make_ladder_cluster(50, 24);
  TestNode& player = cluster.add_player();
  player.access_delay = 150ms;
  set_downlink(player, 1);
  cluster.run_for(4s);
  ASSERT_THAT(player.renditions, Contains(Pair(testing::_, slow_downlink)));
  set_downlink(player, 30);
  Random random{expand_test_seed(1)};
  player.filter_datagram = [&](const Address&, Bytes&) { return random.generate_fraction() > 0.1; };
  cluster.run_for(14s);
  EXPECT_THAT(player.renditions.back(), Pair(4000, restored));
}

TEST(SlowLineTest, TcpBehindADeepQueueSettlesOnALowerRendition) {
  SmallCluster cluster = make_ladder_cluster(50, 0, 0, 2);
  TestNode& player = cluster.add_player();
  player.access_delay = 200ms;
  player.max_queue_delay = 1100ms;
  player.filter_datagram = [](const Address& source, Bytes&) {
    return source.transport == Transport::tcp;
  };
  cluster.run_for(6s);
  set_downlink(player, 1);
  cluster.run_for(14s);
  player.played_count = player.skipped_count = 0;
  cluster.run_for(10s);
  EXPECT_THAT(player.renditions.back(), Pair(500, slow_downlink));
  EXPECT_GT(player.played_count, 35);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST(SlowLineTest, ShortDipOfAllLinesCostsOnlyDelay) {
  SmallCluster cluster = make_ladder_cluster(22, 24);
  const std::vector<TestNode*> players = add_players(cluster, 16);
  cluster.run_for(3s);
  for (TestNode* player : players) set_downlink(*player, 2.5);
  cluster.run_for(600ms);
  for (TestNode* player : players) set_downlink(*player, 30);
  cluster.run_for(4s);
  for (const TestNode* player : players) expect_continuous_playback(*player);
}

TEST(SlowLineTest, JoinLeavesRoomForTheReturnOfAViewerWhoseLineHasJustSlowed) {
  SmallCluster cluster = make_ladder_cluster(15, 0);
  TestNode& player = *add_players(cluster, 3)[0];
  cluster.run_for(4s);
  set_downlink(player, 1);
  cluster.run_for(4s);
  const TestNode& late_player = cluster.add_player();
  cluster.run_for(15s);
  set_downlink(player, 30);
  cluster.run_for(20s);
  EXPECT_THAT(player.renditions.back(), Pair(4000, restored));
  EXPECT_EQ(late_player.played_count, 0);
}

}  // namespace
}  // namespace fogrelay::player
