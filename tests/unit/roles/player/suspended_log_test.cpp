// A player that a denial or the rollout stops logs the chunks that were due before, and no later
// one.
#include <gmock/gmock.h>

#include "small_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

// The parameter is the duration of the player's outage. The grace period is 15 s.
class SuspendedLogTest : public testing::TestWithParam<Duration> {
 protected:
  void SetUp() override {
    cluster.run_for(6s);
    player.played_count = 0;
    player.filter_datagram = [](const Address&, Bytes&) { return false; };
    cluster.run_for(GetParam());
  }
  void set_rollout(double fraction) {
    for (TestNode* edge : cluster.get_edges())
      dynamic_cast<edge::Edge&>(*edge->node).set_rollout(fraction);
  }
  void set_revoked(bool is_revoked) {
    std::set<std::uint64_t> ids;
    if (is_revoked) ids.insert(cluster.get_keys().derive_viewer_id("viewer"));
    for (TestNode* edge : cluster.get_edges())
      dynamic_cast<edge::Edge&>(*edge->node).set_revoked_viewers(ids);
  }
  // Ends the outage. Expects a skip for each chunk that is overdue at `notice`, and for no other.
  void expect_skips_until(PlayerNotice notice) {
    constexpr double chunks_per_second = 18.5;
    const TimePoint outage_start_time = cluster.get_time() - GetParam();
    player.notices.clear();
    player.filter_datagram = nullptr;
    for (int step = 0; step < 3000 && !player.notices.contains(notice); ++step)
      cluster.run_for(10ms);
    ASSERT_TRUE(player.notices.contains(notice));
    const double due_count =
        chunks_per_second * to_seconds(cluster.get_time() - 2s - outage_start_time);
    const int played_count = player.played_count;
    cluster.run_for(30s);
    EXPECT_EQ(player.played_count, played_count);
    skipped_count = player.skipped_count;
    EXPECT_NEAR(player.skipped_count + played_count, due_count, 8);
  }
  // The output then omits the video of the suspension, for which it gets a gap.
  void expect_resumption() {
    const int played_count = player.played_count;
    player.notices.clear();
    cluster.run_for(10s);
    EXPECT_GT(player.played_count, played_count + 80);
    EXPECT_EQ(player.skipped_count, skipped_count);
    EXPECT_TRUE(player.notices.contains(PlayerNotice::gap));
  }

  int skipped_count = 0;
  SmallCluster cluster{{}, 80, 0, 2};
  TestNode& player = cluster.add_viewer("", "viewer");
};

TEST_P(SuspendedLogTest, DenialAfterAnOutage) {
  set_revoked(true);
  expect_skips_until(PlayerNotice::access_denied);
  set_revoked(false);
  dynamic_cast<Player&>(*player.node).set_token(make_jwt("second"));
  expect_resumption();
}

TEST_P(SuspendedLogTest, LostQueriesAddNoChunkFromAfterTheDenial) {
  set_revoked(true);
  for (TestNode* edge : cluster.get_edges()) {
    edge->filter_datagram = [end_time = cluster.get_time() + 20s, this](const Address&,
                                                                        Bytes& datagram) {
      return !has_packet_type(datagram, PacketType::index_query) || cluster.get_time() > end_time;
    };
  }
  expect_skips_until(PlayerNotice::access_denied);
}

using RolloutInOutageTest = SuspendedLogTest;

TEST_P(RolloutInOutageTest, TimeOnTheCdnIsNoSkip) {
  set_rollout(0);
  expect_skips_until(PlayerNotice::waiting);
  set_rollout(1);
  expect_resumption();
}

TEST_P(RolloutInOutageTest, NorIsItForANewAccount) {
  set_rollout(0);
  dynamic_cast<Player&>(*player.node).set_token(make_jwt("second"));
  expect_skips_until(PlayerNotice::waiting);
  set_rollout(1);
  expect_resumption();
}

INSTANTIATE_TEST_SUITE_P(Outages, RolloutInOutageTest, testing::Values(24s));
INSTANTIATE_TEST_SUITE_P(Outages, SuspendedLogTest, testing::Values(10s, 24s));

}  // namespace
}  // namespace fogrelay::player
