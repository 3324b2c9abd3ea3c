// A player skips no chunk that a reachable edge has, or has delivered.
#include "ladder_cluster.h"
#include "roles/player/chunks/stream_info.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

TEST(SecondEdgeTest, PlayerReplacesDeadStandbyEdgesWhileItsHomeEdgeAnswers) {
  // Whichever edge survives, some are not among the player's first four.
  for (std::size_t survivor_index = 0; survivor_index < 8; ++survivor_index) {
    SmallCluster cluster({}, 50, 0, 8, true, {make_track(7, 1000)});
    TestNode& player = cluster.add_player();
    cluster.run_for(3s);
    const Address home_edge = *player.direct_request_edges.begin();
    const Address survivor = cluster.get_edges()[survivor_index]->address;
    if (survivor == home_edge) continue;
    for (TestNode* edge : cluster.get_edges()) {
      if (edge->address != home_edge && edge->address != survivor) edge->node.reset();
    }
    player.filter_datagram = [&](const Address& source, const Bytes& datagram) {
      return source.ip != home_edge.ip || datagram.size() < 1000;
    };
    cluster.run_for(12s);
    const int played_count = player.played_count;
    const int skipped_count = player.skipped_count;
    cluster.run_for(5s);
    EXPECT_GT(player.played_count, played_count + 20) << survivor_index;
    EXPECT_EQ(player.skipped_count, skipped_count) << survivor_index;
  }
}

TEST(SecondEdgeTest, PlayerEndsAnUnusedHandshakeOnceTwoEdgesAnswer) {
  SmallCluster cluster({}, 50, 0, 4, true, {make_track(7, 1000)});
  TestNode& player = cluster.add_player();
  cluster.run_for(3s);
  std::vector<TestNode*> edges = cluster.get_edges();
  const auto home =
      std::ranges::find(edges, *player.direct_request_edges.begin(), &TestNode::address);
  std::iter_swap(edges.begin(), home);
  int dropped_count = 0;
  for (TestNode* edge : edges) {
    edge->filter_datagram = [&](const Address& source, const Bytes& /*datagram*/) {
      dropped_count += source.ip == player.address.ip ? 1 : 0;
      return source.ip != player.address.ip;
    };
  }
  cluster.run_for(3s);
  edges[0]->filter_datagram = edges[1]->filter_datagram = nullptr;
  cluster.run_for(8s);
  dropped_count = 0;
  cluster.run_for(4s);
  EXPECT_EQ(dropped_count, 0);
}

TEST(SecondEdgeTest, NewHomeFindsTheOnlyRemainingSiteOfItsList) {
  for (std::size_t survivor_index = 0; survivor_index < 9; ++survivor_index) {
    SmallCluster cluster({}, 50, 0, 9, true, {make_track(7, 1000)});
    for (std::size_t index = 0; index < 9; ++index) {
      if (index == survivor_index) continue;
      cluster.get_edges()[index]->node.reset();
      cluster.get_schedulers()[index]->node.reset();
    }
    cluster.add_fog_node();
    cluster.run_for(15s);
    const TestNode& player = cluster.add_player();
    cluster.run_for(15s);
    EXPECT_GT(player.played_count, 40) << survivor_index;
    EXPECT_GT(player.fog_byte_count, 0) << survivor_index;
  }
}

TEST(ContentKeyTest, EdgeSendsTheKeyOfANewEpochWithItsDirectStripes) {
  SmallCluster cluster{{.key_rotation_interval = 1s}, 50, 0};
  TestNode& player = cluster.add_player(true);
  player.access_delay = 200ms;
  cluster.run_for(4s);
  const std::uint32_t epoch = player.last_sequence.get_epoch();
  cluster.set_stopped_track(SmallCluster::track_id);
  cluster.run_for(4s);
  cluster.set_stopped_track(std::nullopt);
  cluster.start_origin();
  std::optional<TimePoint> stripe_time;
  player.filter_datagram = [&](const Address& /*source*/, const Bytes& datagram) {
    if (!stripe_time && is_stripe_packet(datagram)) stripe_time = cluster.get_time();
    return true;
  };
  for (int step = 0; step < 4000 && player.last_sequence.get_epoch() == epoch; ++step)
    cluster.run_for(1ms);
  ASSERT_GT(player.last_sequence.get_epoch(), epoch);
  EXPECT_LT(cluster.get_time() - stripe_time.value_or(TimePoint{}), 20ms);
}

TEST(StartAgeTest, EdgeStatesTheAgeOfTheKeyframeOfAJoinAndOfASwitch) {
  SmallCluster cluster = make_ladder_cluster(50, 0);
  cluster.run_for(3500ms);
  TestNode& player = cluster.add_player(true);
  std::set<TrackId> track_ids;
  player.observe_message = [&](const ControlMessage& message) {
    const auto* offer = std::get_if<TrackSwitch>(&message);
    const EdgeStatus* status =
        offer != nullptr ? &offer->status : std::get_if<EdgeStatus>(&message);
    if (status == nullptr || !status->start_sequence.is_set()) return;
    track_ids.insert(status->track_id);
    EXPECT_GT(status->start_age, 0us);
    EXPECT_GE(status->start_age, status->latest_age);
  };
  cluster.run_for(3s);
  set_ceiling(player, 1200);
  cluster.run_for(3s);
  EXPECT_EQ(track_ids.size(), 2);
}

TEST(ContentKeyTest, PlayerAsksForTheKeyOfAChunkBeforeItIsTheNextToPlay) {
  const Settings settings;
  StreamInfo stream{settings, {}};
  stream.handle_status(TimePoint{1s}, {.keys = {{.id = 4}}}, 10ms);
  stream.add_verified_chunk({.sequence = SequenceNumber::from_parts(1, 9), .key_id = 4});
  EXPECT_EQ(stream.get_missing_key_id(), std::nullopt);
  stream.add_verified_chunk({.sequence = SequenceNumber::from_parts(2, 0), .key_id = 6});
  EXPECT_EQ(stream.get_missing_key_id(), 6);
}

}  // namespace
}  // namespace fogrelay::player
