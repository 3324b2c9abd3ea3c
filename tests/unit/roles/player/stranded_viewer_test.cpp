// An admitted viewer without video moves to a rendition or an edge that has some.
#include "ladder_cluster.h"
#include "roles/player/renditions/rendition_policy.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

using testing::ElementsAre;
using testing::Pair;
using enum SwitchReason;

constexpr TrackId high_id{7};
constexpr TrackId low_id{8};

SmallCluster make_two_rendition_cluster() {
  return {{}, 50, 0, 1, true, {make_track(7, 1000), make_track(8, 300)}};
}

void expect_playback(SmallCluster& cluster, const TestNode& player, TrackId track_id) {
  const int played_count = player.played_count;
  const int skipped_count = player.skipped_count;
  cluster.run_for(3s);
  EXPECT_GE(player.played_count - played_count, 10);
  EXPECT_EQ(player.skipped_count, skipped_count);
  EXPECT_EQ(player.last_track_id, track_id);
}

TEST(StrandedViewerTest, LeavesARenditionWhoseAudioContinuesWithoutVideo) {
  SmallCluster cluster = make_two_rendition_cluster();
  const TestNode& player = cluster.add_player();
  cluster.run_for(3s);
  cluster.set_track_without_video(high_id);
  cluster.run_for(4s);
  expect_playback(cluster, player, low_id);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::gap));
  cluster.set_track_without_video(std::nullopt);
  cluster.run_for(8s);
  expect_playback(cluster, player, high_id);
}

TEST(StrandedViewerTest, LeavesARenditionThatAnEncoderWithRepeatedTimestampsReplaces) {
  SmallCluster cluster = make_two_rendition_cluster();
  const TestNode& player = cluster.add_player();
  cluster.run_for(20s);
  cluster.set_stopped_track(high_id);
  cluster.set_input_lag(low_id, 20s);
  cluster.run_for(3s);
  expect_playback(cluster, player, low_id);
}

TEST(StrandedViewerTest, LogsTheChunksOfAStoppedRenditionThatOnlyTheNewOriginHas) {
  SmallCluster cluster = make_two_rendition_cluster();
  const TestNode& player = cluster.add_player();
  cluster.run_for(3s);
  TestNode& edge = *cluster.get_edges()[0];
  const Address origin_address = cluster.get_nodes().front().address;
  edge.filter_datagram = [&](const Address& source, Bytes& datagram) {
    const auto packet = parse_stripe_packet(datagram);
    return source != origin_address || !packet ||
           packet->header.session_id != get_session_id(high_id);
  };
  cluster.run_for(1s);
  const SequenceNumber played_sequence = player.last_sequence;
  cluster.set_stopped_track(high_id);
  cluster.start_origin();
  cluster.run_for(8s);
  expect_playback(cluster, player, low_id);
  const auto sequences = dynamic_cast<origin::Origin&>(*cluster.get_nodes().front().node)
                             .list_stream_chunks(high_id)
                             .value_or(std::vector{played_sequence});
  ASSERT_GT(std::ranges::max(sequences), played_sequence);
  EXPECT_EQ(player.skipped_count, std::ranges::max(sequences).value - played_sequence.value);
}

TEST(StrandedViewerTest, LeavesTheOnlyRenditionThatItHasSeenListed) {
  SmallCluster cluster = make_two_rendition_cluster();
  cluster.set_stopped_track(high_id);
  cluster.run_for(3s);
  const TestNode& player = cluster.add_player();
  cluster.run_for(3s);
  cluster.set_track_without_video(high_id);
  cluster.set_stopped_track(low_id);
  cluster.run_for(1s);
  // No status reaches the player while the catalog lists both renditions.
  cluster.get_edges()[0]->is_frozen = true;
  cluster.set_track_without_video(std::nullopt);
  cluster.run_for(1500ms);
  cluster.get_edges()[0]->is_frozen = false;
  cluster.run_for(4s);
  expect_playback(cluster, player, high_id);
  EXPECT_THAT(player.renditions, ElementsAre(Pair(300, admission), Pair(1000, rendition_stopped)));
}

TEST(StrandedViewerTest, LeavesARenditionThatStopsDuringItsAdmission) {
  for (const auto& [stopped_id, max_rate] :
       {std::pair{TrackId{7}, Bitrate{}}, std::pair{TrackId{8}, Bitrate{2'400'000}}}) {
    SmallCluster cluster = make_ladder_cluster(50, 0);
    cluster.set_stopped_track(stopped_id);
    TestNode& player = cluster.add_viewer("", "viewer", max_rate);
    // The statuses are lost until the catalog omits the track.
    const TimePoint end_time = cluster.get_time() + 1100ms;
    bool is_admitted = false;
    cluster.get_edges()[0]->observe_message = [&](const ControlMessage& message) {
      is_admitted |= std::holds_alternative<EdgeStatus>(message);
    };
    player.filter_datagram = [&](const Address& /*source*/, Bytes& /*datagram*/) {
      return !is_admitted || cluster.get_time() > end_time;
    };
    cluster.run_for(6s);
    expect_playback(cluster, player, {static_cast<std::uint16_t>(stopped_id.value + 1)});
  }
}

TEST(StrandedViewerTest, LeavesARemovedRenditionForTheOnlyRemainingOne) {
  for (const bool restarts_edges : {false, true}) {
    SmallCluster cluster{{}, 50, 0, 1, true, {make_track(7, 300), make_track(8, 1000)}};
    const TestNode& player = cluster.add_player();
    cluster.run_for(3s);
    ASSERT_EQ(player.last_track_id, TrackId{8});
    cluster.remove_last_track();
    cluster.start_origin();
    if (restarts_edges) cluster.restart_edges();
    cluster.run_for(8s);
    expect_playback(cluster, player, TrackId{7});
    EXPECT_TRUE(player.notices.contains(PlayerNotice::gap));
  }
}

TEST(StrandedViewerTest, RestartedEdgeOffersTheNextKeyframeWithoutAnotherPoll) {
  SmallCluster cluster = make_two_rendition_cluster();
  cluster.set_keyframe_interval(4s);
  TestNode& player = cluster.add_player();
  TestNode& edge = *cluster.get_edges()[0];
  cluster.run_for(6s);
  edge.node.reset();
  cluster.set_stopped_track(high_id);
  cluster.run_for(4s);
  cluster.restart_edges();
  cluster.run_for(2s);
  // The player's polls are lost around each keyframe.
  edge.filter_datagram = [&](const Address& source, Bytes& /*datagram*/) {
    return source.ip != player.address.ip || player.renditions.size() > 1 ||
           cluster.get_time().time_since_epoch() % 4s > 1s;
  };
  cluster.run_for(7s);
  EXPECT_THAT(player.renditions, ElementsAre(Pair(1000, admission), Pair(300, rendition_stopped)));
}

TEST(StrandedViewerTest, LogsTheLastChunksOfARenditionThatStoppedWhileItsEdgeWasDown) {
  SmallCluster cluster = make_ladder_cluster(50, 0);
  const TestNode& player = cluster.add_viewer("", "viewer", {2'400'000});
  cluster.run_for(3s);
  cluster.get_edges()[0]->node.reset();
  cluster.run_for(1s);
  cluster.set_stopped_track(TrackId{8});
  cluster.run_for(4s);
  cluster.restart_edges();
  cluster.run_for(6s);
  expect_playback(cluster, player, TrackId{9});
  EXPECT_NEAR(player.skipped_count, 12, 1);  // One second of 2,400 kbit/s.
}

TEST(StrandedViewerTest, RestartedEdgeWaitsForTheFirstChunkOfAListedRendition) {
  SmallCluster cluster = make_two_rendition_cluster();
  const TestNode& player = cluster.add_player();
  TestNode& edge = *cluster.get_edges()[0];
  cluster.run_for(3s);
  edge.node.reset();
  cluster.run_for(4s);
  cluster.restart_edges();
  edge.filter_datagram = [](const Address& /*source*/, Bytes& datagram) {
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    return !packet || packet->header.session_id != get_session_id(high_id);
  };
  cluster.run_for(3s);
  edge.filter_datagram = nullptr;
  cluster.run_for(4s);
  EXPECT_THAT(player.renditions, ElementsAre(Pair(1000, admission)));
  EXPECT_GE(player.skipped_count, 20);  // 5 s have expired, at 4 or more chunks per second.
  expect_playback(cluster, player, high_id);
}

TEST(StrandedViewerTest, DistantViewerLeavesAStoppedRenditionAndReturns) {
  SmallCluster cluster = make_two_rendition_cluster();
  TestNode& player = cluster.add_player();
  player.access_delay = 370ms;
  cluster.run_for(12s);
  cluster.set_stopped_track(high_id);
  cluster.run_for(6s);
  expect_playback(cluster, player, low_id);
  cluster.set_stopped_track(std::nullopt);
  cluster.run_for(15s);
  expect_playback(cluster, player, high_id);
}

TEST(StrandedViewerTest, ViewerWithoutVideoTakesAnOldKeyframeInTheEnd) {
  using enum OfferAnswer;
  const RenditionState state{.current_rate = {4'000'000}, .playback_delay = 3s, .rtt = 1100ms};
  const RateLimit limit{{500'000}, slow_downlink};
  OfferState offer{.target_rate = {500'000}, .is_usable = true, .keyframe_age = 800ms};
  EXPECT_EQ(choose_answer(state, limit, offer, 2s), take);
  offer.keyframe_age = 1900ms;
  EXPECT_EQ(choose_answer(state, limit, offer, 2s), decline);
  offer.decline_duration = 4s;
  EXPECT_EQ(choose_answer(state, limit, offer, 2s), take);
}

TEST(StrandedViewerTest, DeclinesAnOldKeyframeAgainForALaterRequest) {
  SmallCluster cluster = make_ladder_cluster(50, 0);
  cluster.set_keyframe_interval(200ms);
  TestNode& player = cluster.add_player();
  player.access_delay = 250ms;
  cluster.run_for(8s);
  // Without stripes, the playback delay stays above the deadline.
  player.filter_datagram = [](const Address& /*source*/, Bytes& datagram) {
    return !is_stripe_packet(datagram);
  };
  std::vector<EdgeStatus> offers;
  std::set<SequenceNumber> requested_sequences;
  player.observe_message = [&](const ControlMessage& message) {
    if (const auto* offer = std::get_if<TrackSwitch>(&message)) offers.push_back(offer->status);
    const auto* repair = find_repair_request(message);
    if (repair == nullptr || repair->track_id != TrackId{10}) return;
    for (const StripeRequest& request : repair->requests)
      requested_sequences.insert(request.sequence);
  };
  for (const Duration idle_duration : {3s, 5s}) {
    set_ceiling(player, 0);
    cluster.run_for(idle_duration);
    offers.clear();
    set_ceiling(player, 500);
    for (int step = 0; step < 40 && offers.empty(); ++step) cluster.run_for(50ms);
    ASSERT_GT(offers.at(0).start_age, 1200ms);
    cluster.run_for(20ms);
  }
  cluster.run_for(3s);
  ASSERT_FALSE(requested_sequences.empty());
  EXPECT_GT(*requested_sequences.begin(), offers.front().start_sequence);
}

TEST(StrandedViewerTest, DistantViewerOnAThrottledLinkSwitchesDown) {
  for (const Duration queue_delay : {300ms, 600ms, 900ms}) {
    SmallCluster cluster = make_ladder_cluster(50, 0);
    cluster.set_keyframe_interval(500ms);
    TestNode& player = cluster.add_player();
    player.access_delay = 295ms;
    player.max_queue_delay = queue_delay;
    cluster.run_for(10s);
    set_downlink(player, 1.1);
    cluster.run_for(25s);
    expect_playback(cluster, player, TrackId{10});
  }
}

TEST(StrandedViewerTest, LinkBelowTheDeclaredRatePlaysAStreamThatFits) {
  SmallCluster cluster{{}, 50, 0, 1, true, {make_track(7, 1000)}};
  cluster.set_input_rate_ratio(0.6);
  cluster.run_for(5s);
  TestNode& player = cluster.add_player();
  set_downlink(player, 0.85);
  cluster.run_for(10s);
  expect_playback(cluster, player, high_id);
  cluster.set_input_rate_ratio(1);
  cluster.run_for(20s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::downlink_too_slow));
  cluster.set_input_rate_ratio(0.6);
  cluster.run_for(15s);
  expect_playback(cluster, player, high_id);
}

TEST(StrandedViewerTest, SwitchesToAndFromARenditionThatArrivesASecondLater) {
  for (const TrackId lagging_id : {high_id, low_id}) {
    SmallCluster cluster = make_two_rendition_cluster();
    cluster.set_input_lag(lagging_id, 980ms);
    cluster.run_for(5s);
    TestNode& player = cluster.add_player();
    for (const std::uint64_t kbps : {0, 300, 0}) {
      set_ceiling(player, kbps);
      cluster.run_for(6s);
    }
    EXPECT_THAT(player.renditions,
                ElementsAre(Pair(1000, admission), Pair(300, ceiling), Pair(1000, restored)));
    expect_continuous_playback(player);
  }
}

TEST(StrandedViewerTest, KeepsItsFogNodesIfUdpIsBlockedOnlyToTheEdges) {
  SmallCluster cluster({}, 14, 24);
  const std::vector<TestNode*> players = add_players(cluster, 8);
  cluster.run_for(4s);
  for (TestNode* player : players) {
    ASSERT_GT(player->played_count, 0);
    player->filter_datagram = [&](const Address& source, Bytes& /*datagram*/) {
      return source.transport == Transport::tcp || source.ip != cluster.get_edges()[0]->address.ip;
    };
  }
  cluster.run_for(25s);
  for (const TestNode* player : players) {
    EXPECT_TRUE(player->notices.contains(PlayerNotice::tcp_fallback));
    expect_continuous_playback(*player);
  }
}

TEST(StrandedViewerTest, LeavesAnEdgeWhoseLargePacketsAreLost) {
  SmallCluster cluster({}, 50, 0, 2, true, {make_track(7, 1000)});
  TestNode& player = cluster.add_player();
  cluster.run_for(4s);
  ASSERT_EQ(player.direct_request_edges.size(), 1);
  const Address home_edge = *player.direct_request_edges.begin();
  player.filter_datagram = [&](const Address& source, const Bytes& datagram) {
    return source.ip != home_edge.ip || datagram.size() < 1000;
  };
  cluster.run_for(70s);
  expect_continuous_playback(player);
  EXPECT_LT(player.last_delay, 300ms);
}

TEST(StrandedViewerTest, LeavesARenditionThatDoesNotResumeAfterAllServersRestart) {
  SmallCluster cluster = make_two_rendition_cluster();
  const TestNode& player = cluster.add_player();
  cluster.run_for(8s);
  cluster.stop_input();
  cluster.run_for(3s);
  cluster.start_origin();
  cluster.restart_edges();
  cluster.run_for(4s);
  cluster.set_stopped_track(high_id);
  cluster.start_input();
  cluster.run_for(6s);
  expect_playback(cluster, player, low_id);
}

class MissedMatchEndTest : public testing::TestWithParam<Duration> {};

TEST_P(MissedMatchEndTest, EveryChunkUpToTheEndIsPlayedOrLogged) {
  for (const bool restarts_origin : {false, true}) {
    SmallCluster cluster({}, 40, 0, 2);
    TestNode& witness = cluster.add_player();
    TestNode& player = cluster.add_player();
    cluster.run_for(4s);
    ASSERT_EQ(player.played_count, witness.played_count);
    player.is_frozen = true;
    cluster.run_for(3s);
    if (restarts_origin) cluster.start_origin();
    cluster.run_for(5s);
    cluster.advance_match("main", 1);
    const int due_count = witness.played_count + witness.skipped_count;
    cluster.run_for(GetParam());
    player.is_frozen = false;
    cluster.run_for(10s);
    EXPECT_TRUE(player.notices.contains(PlayerNotice::ended));
    // The encoder continues. One chunk may have been in flight to `witness`.
    EXPECT_THAT(player.played_count + player.skipped_count - due_count,
                testing::AllOf(testing::Ge(0), testing::Le(1)));
  }
}
// The longer outage exceeds the grace period.
INSTANTIATE_TEST_SUITE_P(Outages, MissedMatchEndTest, testing::Values(3s, 30s));

}  // namespace
}  // namespace fogrelay::player
