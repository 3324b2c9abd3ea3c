#include "ladder_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using enum SwitchReason;

TEST(RenditionTest, FollowsTheCeilingWithoutAGapOrARepeatAndStaysOnFogNodes) {
  SmallCluster cluster = make_ladder_cluster(50, 24);
  TestNode& player = cluster.add_viewer("", "viewer", {1'500'000});
  cluster.run_for(3s);
  for (const std::uint64_t kbps : {100, 0, 2400}) {
    set_ceiling(player, kbps);
    cluster.run_for(3s);
  }
  player.fog_byte_count = 0;
  cluster.run_for(1s);
  EXPECT_THAT(player.renditions, ElementsAre(Pair(1200, admission), Pair(500, ceiling),
                                             Pair(4000, restored), Pair(2400, ceiling)));
  EXPECT_GT(player.fog_byte_count, 270'000);
  expect_continuous_playback(player);
}

TEST(RenditionTest, SwitchKeepsItsFogNodesWithoutASchedulerOrDirectStripes) {
  SmallCluster cluster = make_ladder_cluster(50, 24);
  TestNode& player = cluster.add_player();
  cluster.run_for(3s);
  cluster.get_schedulers()[0]->is_frozen = true;
  player.direct_request_edges.clear();
  for (const std::uint64_t kbps : {2400, 500, 4000}) {
    set_ceiling(player, kbps);
    cluster.run_for(3s);
    player.fog_byte_count = 0;
    cluster.run_for(1s);
    EXPECT_EQ(player.renditions.back().first, kbps);
    EXPECT_GT(player.fog_byte_count, 100 * kbps);
  }
  EXPECT_THAT(player.direct_request_edges, testing::IsEmpty());
  expect_continuous_playback(player);
}

TEST(RenditionTest, FullFogNodesRefuseAHigherRenditionAndKeepTheirOtherPlayers) {
  SmallCluster cluster = make_ladder_cluster(60, 20);
  TestNode& player = cluster.add_viewer("", "viewer", {500'000});
  cluster.add_viewer("", "viewer", {2'400'000});
  const std::vector<TestNode*> other_players = add_players(cluster, 21);
  cluster.run_for(2s);
  int refusal_count = 0;
  player.observe_message = [&](const ControlMessage& message) {
    const auto* status = std::get_if<SubscriptionStatus>(&message);
    refusal_count += status != nullptr && status->state == SubscriptionState::refused ? 1 : 0;
  };
  set_ceiling(player, 0);
  cluster.run_for(5s);
  EXPECT_GT(refusal_count, 10);
  EXPECT_EQ(player.renditions.back().first, 4000);
  expect_continuous_playback(player);
  for (const TestNode* other_player : other_players) {
    expect_continuous_playback(*other_player);
    EXPECT_LT(other_player->last_delay, 300ms);
  }
}

TEST(RenditionTest, FogNodeDropsTheFeedOfATrackWithoutSubscribers) {
  SmallCluster cluster = make_ladder_cluster(50, 2);
  FeedUpdate last_update;
  cluster.get_fog_nodes()[0]->observe_message = [&](const ControlMessage& message) {
    if (const auto* update = std::get_if<FeedUpdate>(&message)) last_update = *update;
  };
  TestNode& high_player = cluster.add_player();
  cluster.add_viewer("", "viewer", {500'000});
  cluster.run_for(3s);
  EXPECT_EQ(last_update.track_id, TrackId{7});
  EXPECT_THAT(last_update.other_tracks,
              ElementsAre(testing::Field(&TrackFeed::track_id, TrackId{10})));
  cluster.remove_player(high_player);
  cluster.run_for(3s);
  EXPECT_EQ(last_update.track_id, TrackId{10});
  EXPECT_THAT(last_update.other_tracks, testing::IsEmpty());
}

TEST(RenditionTest, ForecastAdmitsTwoAdjacentRenditionsAndRaisesFillTheSupply) {
  SmallCluster cluster = make_ladder_cluster(29, 0, 8);
  const std::vector<TestNode*> players = add_players(cluster, 8);
  cluster.run_for(15s);
  std::map<int, int> counts;
  for (const TestNode* player : players) {
    EXPECT_THAT(player->renditions,
                testing::AnyOf(ElementsAre(Pair(testing::Ge(2400), admission)),
                               ElementsAre(Pair(2400, admission), Pair(4000, raised))));
    ++counts[player->renditions.back().first];
    expect_continuous_playback(*player);
  }
  EXPECT_THAT(counts, ElementsAre(Pair(2400, testing::Ge(3)), Pair(4000, testing::Ge(4))));
}

TEST(RenditionTest, RaiseIsRevokedForJoinsAndAnAdmittedRenditionIsNot) {
  SmallCluster cluster = make_ladder_cluster(17, 0);
  const TestNode& first_player = *add_players(cluster, 1)[0];
  dynamic_cast<edge::Edge&>(*cluster.get_edges()[0]->node).set_expected_viewers(10);
  const TestNode& raised_player = cluster.add_player();
  cluster.run_for(8s);
  EXPECT_THAT(raised_player.renditions, ElementsAre(Pair(1200, admission), Pair(4000, raised)));
  const std::vector<TestNode*> players = add_players(cluster, 12);
  cluster.run_for(8s);
  EXPECT_THAT(raised_player.renditions.back(), Pair(1200, revoked));
  EXPECT_THAT(first_player.renditions, ElementsAre(Pair(4000, admission)));
  expect_continuous_playback(raised_player);
  expect_continuous_playback(*players[6]);

  // Viewers beyond the forecast get the lowest rendition until the edge is full.
  const TestNode& last_player = *add_players(cluster, 8).back();
  cluster.run_for(8s);
  EXPECT_EQ(last_player.played_count, 0);
  EXPECT_THAT(raised_player.renditions.back(), Pair(1200, revoked));
  EXPECT_THAT(first_player.renditions, ElementsAre(Pair(4000, admission)));
  expect_continuous_playback(raised_player);
}

TEST(RenditionTest, CutBeyondTheReserveLowersPlayersWhichThenReturnAheadOfAJoin) {
  SmallCluster cluster = make_ladder_cluster(20, 24);
  const std::vector<TestNode*> players = add_players(cluster, 14);
  cluster.run_for(2s);
  cluster.kill_fog_nodes(16);
  cluster.run_for(5s);
  const TestNode& late_player = cluster.add_player();
  for (TestNode* player : players) player->skipped_count = 0;
  cluster.run_for(3s);
  const auto is_lowered = [](const TestNode* player) {
    return player->renditions.back().first < 4000;
  };
  EXPECT_GT(std::ranges::count_if(players, is_lowered), 0);
  EXPECT_EQ(late_player.played_count, 0);
  for (int index = 0; index < 16; ++index) cluster.add_fog_node();
  cluster.run_for(15s);
  EXPECT_EQ(std::ranges::count_if(players, is_lowered), 0);
  for (const TestNode* player : players) EXPECT_EQ(player->skipped_count, 0);
}

TEST(RenditionTest, AnotherEdgeRestoresTheAdmittedRendition) {
  SmallCluster cluster = make_ladder_cluster(50, 0, 0, 2);
  TestNode& player = cluster.add_viewer("", "viewer", {500'000});
  cluster.run_for(2s);
  for (TestNode* edge : cluster.get_edges()) {
    if (player.direct_request_edges.contains(edge->address)) edge->node.reset();
  }
  cluster.run_for(3s);
  set_ceiling(player, 0);
  cluster.run_for(3s);
  EXPECT_THAT(player.renditions, ElementsAre(Pair(500, admission), Pair(4000, restored)));
}

TEST(RenditionTest, EdgeThatRestartsWithoutAnOriginKeepsTheSessionsOfEveryRendition) {
  SmallCluster cluster = make_ladder_cluster(50, 0);
  const TestNode& player = cluster.add_viewer("", "viewer", {500'000});
  cluster.run_for(2s);
  cluster.get_nodes().front().is_frozen = true;
  cluster.restart_edges();
  cluster.run_for(30s);
  cluster.get_nodes().front().is_frozen = false;
  const int played_count = player.played_count;
  cluster.run_for(4s);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::waiting));
  EXPECT_GT(player.played_count, played_count + 5);
}

TEST(RenditionTest, StoppedRenditionMovesItsViewersAndLogsTheGap) {
  SmallCluster cluster = make_ladder_cluster(50, 24);
  TestNode& player = cluster.add_player();
  cluster.run_for(2300ms);
  cluster.set_stopped_track(TrackId{7});
  cluster.run_for(4s);
  const TestNode& late_player = cluster.add_player();
  cluster.run_for(2s);
  cluster.set_stopped_track(std::nullopt);
  cluster.run_for(6s);
  EXPECT_THAT(player.renditions, ElementsAre(Pair(4000, admission), Pair(2400, rendition_stopped),
                                             Pair(4000, restored)));
  EXPECT_EQ(player.frame_jump_count, 1);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::gap));
  EXPECT_THAT(late_player.renditions.front(), Pair(2400, admission));
  EXPECT_GT(late_player.fog_byte_count, 0);
}

TEST(RenditionTest, LeaseKeepsTheAdmittedRenditionWhileTheCatalogOmitsIt) {
  for (const bool is_origin_late : {true, false}) {
    SmallCluster cluster = make_ladder_cluster(50, 0);
    // A restarted edge always knows the first track, so the player is admitted to the second.
    cluster.set_stopped_track(TrackId{7});
    cluster.run_for(4s);
    TestNode& player = cluster.add_player();
    set_ceiling(player, 2400);
    TestNode& origin = cluster.get_nodes().front();
    cluster.run_for(2s);
    cluster.set_stopped_track(TrackId{8});
    cluster.run_for(4s);
    origin.is_frozen = is_origin_late;
    cluster.restart_edges();
    cluster.run_for(4s);
    origin.is_frozen = false;
    cluster.run_for(2s);
    std::set<TrackId> leased_track_ids;
    player.observe_message = [&](const ControlMessage& message) {
      const auto* status = std::get_if<EdgeStatus>(&message);
      if (status == nullptr) return;
      if (const auto lease = cluster.get_keys().open_lease(status->lease))
        leased_track_ids.insert(lease->track_id);
    };
    cluster.run_for(70s);
    EXPECT_THAT(leased_track_ids, ElementsAre(TrackId{8})) << is_origin_late;
  }
}

TEST(RenditionTest, EdgeThatNeverKnewAStoppedRenditionMovesItsViewers) {
  for (const bool is_origin_late : {true, false}) {
    SmallCluster cluster = make_ladder_cluster(50, 0);
    const TestNode& player = cluster.add_viewer("", "viewer", {2'400'000});
    TestNode& origin = cluster.get_nodes().front();
    cluster.run_for(2s);
    cluster.get_edges()[0]->node.reset();
    cluster.set_stopped_track(TrackId{8});
    cluster.run_for(2s);
    origin.is_frozen = is_origin_late;
    cluster.restart_edges();
    cluster.run_for(3s);
    origin.is_frozen = false;
    cluster.run_for(10s);
    EXPECT_THAT(player.renditions,
                ElementsAre(Pair(2400, admission), Pair(1200, rendition_stopped)));
  }
}

TEST(RenditionTest, RaisedViewerLeavesAStoppedRenditionAtItsEndForTheAdmittedOne) {
  SmallCluster cluster = make_ladder_cluster(29, 0, 20);
  const TestNode& player = cluster.add_player();
  cluster.run_for(20s);
  ASSERT_THAT(player.renditions, ElementsAre(Pair(1200, admission), Pair(4000, raised)));
  cluster.get_edges()[0]->node.reset();
  cluster.run_for(500ms);
  cluster.set_stopped_track(TrackId{7});
  cluster.run_for(1500ms);
  cluster.restart_edges();
  SequenceNumber last_sequence;
  SequenceNumber end_sequence;
  cluster.get_edges()[0]->observe_message = [&](const ControlMessage& message) {
    if (const auto* offer = std::get_if<TrackSwitch>(&message)) end_sequence = offer->end_sequence;
    const auto* status = std::get_if<EdgeStatus>(&message);
    if (status != nullptr && status->track_id == TrackId{7})
      last_sequence = status->latest_sequence;
  };
  cluster.run_for(4s);
  EXPECT_EQ(end_sequence, last_sequence.get_next());
  EXPECT_THAT(player.renditions, ElementsAre(Pair(1200, admission), Pair(4000, raised),
                                             Pair(1200, rendition_stopped)));
}

TEST(RenditionTest, FirstChunkHasItsRenditionIfTheRepliesToTheJoinAreLost) {
  SmallCluster cluster = make_ladder_cluster(50, 0);
  // The join follows the last keyframe by 1.8 s, so it waits for the next one.
  cluster.set_keyframe_interval(2s);
  cluster.run_for(4s - cluster.get_time().time_since_epoch() % 2s - 200ms);
  TestNode& player = cluster.add_viewer("", "viewer", {2'400'000});
  // Only the announcement of the keyframe arrives.
  TimePoint announcement_time = infinite_past;
  TestNode& edge = *cluster.get_edges()[0];
  edge.observe_message = [&](const ControlMessage& message) {
    const auto* status = std::get_if<EdgeStatus>(&message);
    if (status != nullptr && status->is_admitted && status->echoed_send_time == 0us &&
        status->start_sequence.is_set())
      announcement_time = cluster.get_time() + edge.access_delay + player.access_delay;
  };
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    return !cluster.is_edge(source) || !has_packet_type(datagram, PacketType::sealed_reply) ||
           cluster.get_time() == announcement_time;
  };
  cluster.run_for(700ms);
  EXPECT_GT(player.played_count, 0);
  EXPECT_THAT(player.renditions, ElementsAre(Pair(2400, admission)));
}

TEST(RenditionTest, ViewerSelectsAStreamThatItsTokenAllows) {
  SmallCluster cluster = make_ladder_cluster(50, 24);
  const TestNode& derby_player = cluster.add_viewer("derby", "first:derby");
  const TestNode& denied_player = cluster.add_viewer("", "second:derby");
  const TestNode& mistaken_player = cluster.add_viewer("cup");
  cluster.run_for(4s);
  EXPECT_THAT(derby_player.renditions, ElementsAre(Pair(1000, admission)));
  EXPECT_GT(derby_player.fog_byte_count, 0);
  expect_continuous_playback(derby_player);
  EXPECT_THAT(denied_player.notices,
              ElementsAre(Pair(PlayerNotice::access_denied, HasSubstr("stream"))));
  EXPECT_THAT(mistaken_player.notices,
              ElementsAre(Pair(PlayerNotice::unknown_stream, HasSubstr("main, derby"))));
  EXPECT_EQ(denied_player.played_count + mistaken_player.played_count, 0);
}

}  // namespace
}  // namespace fogrelay::player
