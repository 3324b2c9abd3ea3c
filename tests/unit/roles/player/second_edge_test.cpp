// A player skips no chunk that a reachable edge has, or has delivered.
#include "ladder_cluster.h"
#include "roles/player/chunks/stream_info.h"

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
