// Every chunk around a switch that a player has heard of is played or logged, and none needlessly.
#include "ladder_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

constexpr TrackId high_id{7};

TEST(SwitchAccountingTest, ReturnToATrackStartsAfterItsDiscardedStripes) {
  for (Duration access_delay = 50ms; access_delay <= 200ms; access_delay += 10ms) {
    SmallCluster cluster{{}, 50, 0, 1, true, {make_track(7, 4000), make_track(8, 2400)}};
    cluster.set_keyframe_interval(200ms);
    TestNode& player = cluster.add_player();
    player.access_delay = access_delay;
    cluster.run_for(5s);
    TrackId track_id = high_id;
    std::uint32_t discarded_index = 0;
    std::optional<std::uint32_t> return_index;
    player.observe_message = [&](const ControlMessage& message) {
      const auto* update = std::get_if<PlayerUpdate>(&message);
      if (update == nullptr || std::exchange(track_id, update->track_id) == update->track_id)
        return;
      if (track_id == high_id) return_index = update->playback_sequence.get_index();
      set_ceiling(player, 0);
    };
    player.filter_datagram = [&](const Address& /*source*/, Bytes& datagram) {
      const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
      if (packet && track_id != high_id && packet->header.session_id == get_session_id(high_id))
        discarded_index = std::max(discarded_index, packet->header.sequence.get_index());
      return true;
    };
    set_ceiling(player, 2400);
    cluster.run_for(8s);
    EXPECT_GT(return_index, discarded_index) << to_seconds(access_delay);
    expect_continuous_playback(player);
  }
}

TEST(SwitchAccountingTest, ChunksThatARepeatedOfferNamesAreLoggedIfTheEdgeThenFails) {
  SmallCluster cluster{{}, 50, 0, 1, true, {make_track(7, 4000), make_track(8, 2400)}};
  TestNode& player = cluster.add_player();
  cluster.run_for(4800ms);
  // The last chunks before the keyframe are lost, so the offer waits.
  player.filter_datagram = [](const Address& /*source*/, Bytes& datagram) {
    return !is_stripe_packet(datagram);
  };
  std::set<SequenceNumber> offered_sequences;
  PlayerUpdate last_update;
  player.observe_message = [&](const ControlMessage& message) {
    if (const auto* update = std::get_if<PlayerUpdate>(&message)) last_update = *update;
    const auto* offer = std::get_if<TrackSwitch>(&message);
    if (offer == nullptr) return;
    offered_sequences.insert(offer->status.latest_sequence);
    cluster.get_edges()[0]->is_frozen = offered_sequences.size() > 1;
  };
  set_ceiling(player, 2400);
  cluster.run_for(8s);
  ASSERT_GT(offered_sequences.size(), 1);
  ASSERT_EQ(last_update.track_id, TrackId{8});
  EXPECT_GT(last_update.playback_sequence, *offered_sequences.rbegin());
}

}  // namespace
}  // namespace fogrelay::player
