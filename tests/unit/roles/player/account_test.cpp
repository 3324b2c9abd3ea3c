#include <gmock/gmock.h>

#include "roles/scheduler/scheduler.h"
#include "small_cluster.h"
#include "wire/jwt_encoding.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

using testing::HasSubstr;

TestNode& add_player(SmallCluster& cluster, const std::string& account) {
  cluster.set_account(account);
  TestNode& player = cluster.add_player();
  cluster.run_for(100ms);
  return player;
}

bool is_playing(SmallCluster& cluster, const TestNode& player) {
  const int played_count = player.played_count;
  cluster.run_for(1s);
  return player.played_count > played_count;
}

void for_each_edge(SmallCluster& cluster, const std::function<void(edge::Edge&)>& function) {
  for (TestNode* edge : cluster.get_edges()) function(dynamic_cast<edge::Edge&>(*edge->node));
}

TEST(AccountTest, RevocationStopsAPlayerThatFogNodesServeAndNoOther) {
  SmallCluster cluster{{}, 30, 24, 2};
  TestNode& revoked = add_player(cluster, "revoked");
  const TestNode& other = add_player(cluster, "other");
  cluster.run_for(5s);
  const std::uint64_t viewer_id = cluster.get_keys().derive_viewer_id("revoked");
  for_each_edge(cluster, [&](edge::Edge& edge) { edge.set_revoked_viewers({viewer_id}); });
  cluster.run_for(1200ms);
  EXPECT_FALSE(is_playing(cluster, revoked));
  EXPECT_THAT(revoked.notices[PlayerNotice::access_denied], HasSubstr("revoked account"));

  TestNode& restarted = add_player(cluster, "revoked");
  cluster.run_for(3s);
  EXPECT_EQ(restarted.played_count, 0);
  EXPECT_THAT(restarted.notices[PlayerNotice::access_denied], HasSubstr("revoked account"));
  for_each_edge(cluster, [](edge::Edge& edge) { edge.set_revoked_viewers({}); });
  cluster.run_for(10s);
  EXPECT_TRUE(is_playing(cluster, restarted));
  EXPECT_EQ(other.skipped_count, 0);
}

TEST(AccountTest, RevocationThatEndsDuringAPlayersOutageDoesNotStopIt) {
  SmallCluster cluster{{}, 30, 0};
  TestNode& player = add_player(cluster, "restored");
  cluster.run_for(3s);
  player.filter_datagram = [](const Address&, Bytes&) { return false; };
  const std::uint64_t viewer_id = cluster.get_keys().derive_viewer_id("restored");
  for_each_edge(cluster, [&](edge::Edge& edge) { edge.set_revoked_viewers({viewer_id}); });
  cluster.run_for(1200ms);
  for_each_edge(cluster, [](edge::Edge& edge) { edge.set_revoked_viewers({}); });
  cluster.run_for(100ms);
  player.filter_datagram = nullptr;
  cluster.run_for(3s);
  EXPECT_TRUE(is_playing(cluster, player));
  EXPECT_FALSE(player.notices.contains(PlayerNotice::access_denied));
}

TEST(AccountTest, DenialOfAHandshakeFromBeforeTheAdmissionIsNotReportedInALaterOutage) {
  for (const std::size_t denying_index : {0, 1}) {
    SmallCluster cluster{{}, 30, 0, 2};
    TestNode& denying_edge = *cluster.get_edges()[denying_index];
    dynamic_cast<edge::Edge&>(*denying_edge.node)
        .set_revoked_viewers({cluster.get_keys().derive_viewer_id("restored")});
    cluster.run_for(3s);
    // The player asks both edges. Only a denial that follows the admission reaches it.
    for_each_edge(cluster, [](edge::Edge& edge) { edge.set_joins_frozen(true); });
    cluster.set_account("restored");
    TestNode& player = cluster.add_player();
    player.filter_datagram = [&](const Address&, Bytes& datagram) {
      if (!has_packet_type(datagram, PacketType::denial)) return true;
      return denying_edge.is_frozen = player.notices.contains(PlayerNotice::admitted);
    };
    cluster.run_for(300ms);
    for_each_edge(cluster, [](edge::Edge& edge) { edge.set_joins_frozen(false); });
    cluster.run_for(2s);
    ASSERT_TRUE(is_playing(cluster, player));
    ASSERT_TRUE(denying_edge.is_frozen);
    cluster.get_edges()[1 - denying_index]->is_frozen = true;
    cluster.run_for(5s);
    EXPECT_FALSE(player.notices.contains(PlayerNotice::access_denied));
  }
}

TEST(AccountTest, DenialOfThePreviousAccountDoesNotDelayTheNextOne) {
  SmallCluster cluster{{}, 30, 0};
  TestNode& player = add_player(cluster, make_jwt("revoked"));
  cluster.run_for(3s);
  player.filter_datagram = [](const Address&, Bytes&) { return false; };
  const std::uint64_t viewer_id = cluster.get_keys().derive_viewer_id(make_jwt("revoked"));
  for_each_edge(cluster, [&](edge::Edge& edge) { edge.set_revoked_viewers({viewer_id}); });
  cluster.run_for(4s);
  dynamic_cast<Player&>(*player.node).set_token(make_jwt("valid"));
  cluster.run_for(50ms);
  player.notices.clear();
  player.filter_datagram = nullptr;
  cluster.run_for(1200ms);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::admitted));
  EXPECT_FALSE(player.notices.contains(PlayerNotice::access_denied));
}

TEST(AccountTest, ReturningPlayerThatIsAdmittedAfterADenialReportsNoWait) {
  SmallCluster cluster{{}, 30, 0};
  TestNode& player = add_player(cluster, "restored");
  cluster.run_for(3s);
  player.filter_datagram = [](const Address&, Bytes&) { return false; };
  cluster.run_for(20s);
  const std::uint64_t viewer_id = cluster.get_keys().derive_viewer_id("restored");
  for_each_edge(cluster, [&](edge::Edge& edge) { edge.set_revoked_viewers({viewer_id}); });
  player.filter_datagram = nullptr;
  cluster.run_for(3s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::access_denied));
  for_each_edge(cluster, [](edge::Edge& edge) { edge.set_revoked_viewers({}); });
  cluster.run_for(10s);
  EXPECT_TRUE(is_playing(cluster, player));
  EXPECT_FALSE(player.notices.contains(PlayerNotice::waiting));
}

TEST(AccountTest, DenialThatArrivesWithLateChunksIsPrecededByAGap) {
  SmallCluster cluster{{}, 30, 0};
  TestNode& player = add_player(cluster, "revoked");
  cluster.run_for(3s);
  std::vector<std::pair<Address, Bytes>> delayed_datagrams;
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    delayed_datagrams.emplace_back(source, datagram);
    return false;
  };
  cluster.run_for(200ms);
  const std::uint64_t viewer_id = cluster.get_keys().derive_viewer_id("revoked");
  for_each_edge(cluster, [&](edge::Edge& edge) { edge.set_revoked_viewers({viewer_id}); });
  cluster.run_for(1200ms);
  player.is_frozen = true;
  cluster.run_for(4s);
  const int played_count = player.played_count;
  for (const auto& [source, datagram] : delayed_datagrams)
    player.node->handle_datagram(cluster.get_time(), source, datagram);
  ASSERT_GT(player.played_count, played_count);
  player.notices.clear();
  player.node->handle_timeout(cluster.get_time());
  EXPECT_TRUE(player.notices.contains(PlayerNotice::access_denied));
  EXPECT_EQ(player.notices[PlayerNotice::gap],
            std::to_string(player.last_sequence.get_next().value));
}

TEST(AccountTest, WaitingPlayerReportsNoDenialThatPrecedesAnotherEdgesAnswer) {
  for (const std::size_t denying_index : {0, 1}) {
    SmallCluster cluster{{}, 30, 0, 2};
    TestNode& denying_edge = *cluster.get_edges()[denying_index];
    dynamic_cast<edge::Edge&>(*denying_edge.node)
        .set_revoked_viewers({cluster.get_keys().derive_viewer_id("restored")});
    cluster.run_for(3s);
    for_each_edge(cluster, [](edge::Edge& edge) { edge.set_joins_frozen(true); });
    TestNode& player = add_player(cluster, "restored");
    cluster.run_for(500ms);
    denying_edge.is_frozen = true;
    cluster.run_for(4s);
    player.notices.clear();
    cluster.get_edges()[1 - denying_index]->is_frozen = true;
    cluster.run_for(6s);
    EXPECT_FALSE(player.notices.contains(PlayerNotice::access_denied));
  }
}

TEST(AccountTest, LimitStopsTheNewestStreamButNoReplacementOfACrashedOne) {
  SmallCluster cluster{{}, 10, 0, 3, true, {SmallCluster::default_track}, 2};
  const TestNode& first = add_player(cluster, "family");
  cluster.run_for(6s);
  TestNode& second = add_player(cluster, "family");
  cluster.run_for(6s);
  TestNode& third = add_player(cluster, "family");
  const TestNode& other = add_player(cluster, "other");
  cluster.run_for(20s);
  EXPECT_THAT(third.notices[PlayerNotice::access_denied], HasSubstr("too many streams"));
  EXPECT_FALSE(is_playing(cluster, third));
  EXPECT_TRUE(is_playing(cluster, second));

  second.node.reset();
  const TestNode& replacement = add_player(cluster, "family");
  cluster.run_for(40s);
  for (const TestNode* player : {&first, &other, &replacement}) {
    EXPECT_TRUE(is_playing(cluster, *player));
    EXPECT_EQ(player->skipped_count, 0);
  }
}

TEST(AccountTest, ViewerWhoseApplicationCrashedPassesTheQueueOfAFullEdge) {
  SmallCluster cluster{{}, 10, 0};  // Room for two.
  TestNode& crashed = add_player(cluster, "first");
  const TestNode& other = add_player(cluster, "second");
  const TestNode& waiting = add_player(cluster, "waiting");
  const TestNode& second_device = add_player(cluster, "second");
  cluster.run_for(5s);
  crashed.node.reset();
  const TestNode& restarted = add_player(cluster, "first");
  cluster.run_for(8s);
  EXPECT_TRUE(is_playing(cluster, restarted));
  cluster.run_for(25s);
  EXPECT_EQ(waiting.played_count + second_device.played_count, 0);
  EXPECT_EQ(restarted.skipped_count + other.skipped_count, 0);
}

TEST(AccountTest, RestartPassesFrozenJoinsAtOneOfManySitesOnlyWithinTheGracePeriod) {
  SmallCluster cluster{{.grace_period = 5s}, 10, 0, 12};
  TestNode* player = &add_player(cluster, "viewer");
  cluster.run_for(3s);
  for_each_edge(cluster, [](edge::Edge& edge) { edge.set_joins_frozen(true); });
  for (const Duration absence : {0s, 4s, 6s}) {
    cluster.remove_player(*player);
    cluster.run_for(absence);
    player = &add_player(cluster, "viewer");
    cluster.run_for(2s);
    EXPECT_EQ(is_playing(cluster, *player), absence < 5s) << to_seconds(absence);
  }
}

TEST(AccountTest, RestartFromBeforeTheEdgePassesARejoinWhileJoinsAreFrozen) {
  origin::TrackConfig second_track = SmallCluster::default_track;
  second_track.id = TrackId{8};
  second_track.stream_name = "second";
  SmallCluster cluster{{}, 40, 0, 1, true, {SmallCluster::default_track, second_track}};
  const auto freeze_joins = [](edge::Edge& edge) { edge.set_joins_frozen(true); };
  TestNode& returning = cluster.add_viewer("second");
  TestNode& leaving = add_player(cluster, "restarting");
  cluster.run_for(3s);
  for_each_edge(cluster, freeze_joins);
  returning.is_frozen = true;
  cluster.run_for(25s);
  returning.is_frozen = false;
  cluster.run_for(4s);
  const TestNode& restarted = cluster.add_viewer("second", "restarting");
  cluster.run_for(200ms);
  cluster.restart_edges();
  for_each_edge(cluster, freeze_joins);
  cluster.run_for(4s);
  cluster.remove_player(leaving);
  cluster.run_for(8s);
  EXPECT_TRUE(is_playing(cluster, restarted));
  EXPECT_FALSE(is_playing(cluster, returning));
}

TEST(AccountTest, RestartPrecedesAPlayerThatWaitsToRejoin) {
  SmallCluster cluster{{.grace_period = 5s}, 10, 0};  // Room for two.
  TestNode& returning = add_player(cluster, "returning");
  TestNode& leaving = add_player(cluster, "restarting");
  add_player(cluster, "successor");
  cluster.run_for(2s);
  returning.is_frozen = true;
  cluster.run_for(14s);
  cluster.get_nodes().front().is_frozen = true;  // Without the origin, the edge admits nobody.
  cluster.run_for(1200ms);
  cluster.remove_player(leaving);
  const TestNode& restarted = add_player(cluster, "restarting");
  returning.is_frozen = cluster.get_nodes().front().is_frozen = false;
  cluster.run_for(10s);
  EXPECT_TRUE(is_playing(cluster, restarted));
  EXPECT_FALSE(is_playing(cluster, returning));
}

TEST(AccountTest, LimitStopsTheLaterOfTwoPlayersThatReachTheEdgeInTurn) {
  SmallCluster cluster{{}, 30, 44, 1, true, {SmallCluster::default_track}, 1};
  cluster.run_for(3s);
  const std::array players{&add_player(cluster, "family"), &add_player(cluster, "family")};
  cluster.run_for(3s);
  const TestNode* connected_player = nullptr;
  for (TestNode* player : players) {
    player->filter_datagram = [&, player](const Address& source, Bytes&) {
      return player == connected_player || !cluster.is_edge(source);
    };
  }
  cluster.get_edges()[0]->filter_datagram = [&](const Address& source, Bytes&) {
    return std::ranges::none_of(players, [&](const TestNode* player) {
      return player != connected_player && source == player->address;
    });
  };
  for (std::size_t turn = 0; turn < 6; ++turn) {
    connected_player = nullptr;
    cluster.run_for(turn < 4 ? 9s : 70s);
    connected_player = players.at(turn % 2);
    cluster.run_for(4s);
  }
  EXPECT_TRUE(is_playing(cluster, *players[0]));
  EXPECT_FALSE(is_playing(cluster, *players[1]));
  EXPECT_THAT(players[1]->notices[PlayerNotice::access_denied], HasSubstr("too many streams"));
}

TEST(AccountTest, SchedulerStopsARevokedPlayerThatReachesNoEdge) {
  SmallCluster cluster{{}, 30, 24};
  cluster.run_for(3s);
  TestNode& player = add_player(cluster, "revoked");
  cluster.run_for(5s);
  cluster.get_edges()[0]->filter_datagram = [&](const Address& source, Bytes&) {
    return source.ip != player.address.ip;
  };
  cluster.run_for(10s);
  ASSERT_TRUE(is_playing(cluster, player));
  dynamic_cast<scheduler::Scheduler&>(*cluster.get_schedulers()[0]->node)
      .set_revoked_viewers({cluster.get_keys().derive_viewer_id("revoked")});
  cluster.run_for(1200ms);
  EXPECT_FALSE(is_playing(cluster, player));
  EXPECT_THAT(player.notices[PlayerNotice::access_denied], HasSubstr("revoked account"));
}

TEST(AccountTest, ResumedPlayerIsTheOneThatTheLimitStops) {
  for (const Duration suspension : {16s, 18s, 20s, 25s}) {
    SmallCluster cluster{{}, 30, 0, 2, true, {SmallCluster::default_track}, 1};
    TestNode& resumed = add_player(cluster, "family");
    cluster.run_for(10s);
    std::unique_ptr<Node> process = std::move(resumed.node);
    cluster.run_for(1s);
    const TestNode& running = add_player(cluster, "family");
    cluster.run_for(suspension - 1s);
    resumed.node = std::move(process);
    cluster.run_for(25s);
    EXPECT_TRUE(is_playing(cluster, running)) << suspension / 1s;
    EXPECT_FALSE(is_playing(cluster, resumed)) << suspension / 1s;
  }
}

TEST(AccountTest, PlayerLeavesItsEdgeTimeToRecordARevocationThatASchedulerGotFirst) {
  SmallCluster cluster{{}, 30, 24};
  cluster.run_for(3s);
  const TestNode& player = add_player(cluster, "revoked");
  cluster.run_for(5s);
  dynamic_cast<scheduler::Scheduler&>(*cluster.get_schedulers()[0]->node)
      .set_revoked_viewers({cluster.get_keys().derive_viewer_id("revoked")});
  cluster.run_for(1500ms);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::access_denied));
  cluster.run_for(5s);
  EXPECT_FALSE(is_playing(cluster, player));
}

}  // namespace
}  // namespace fogrelay::player
