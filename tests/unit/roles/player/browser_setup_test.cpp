// The start of a browser's subscriptions at fog nodes.
#include <gtest/gtest.h>

#include "roles/player/fog/fog_sources.h"
#include "support/recording_network.h"

namespace fogrelay::player {
namespace {

class BrowserSetupTest : public testing::Test, private Network, private PlayerOutput {
 protected:
  static FogGrant create_grant(std::uint8_t index) {
    FogGrant grant;
    grant.node_id = index;
    grant.address = Address::from_ipv4(index, 7000);
    grant.ticket.stripe_index = index;
    return grant;
  }
  // The status names the first session of the subscription.
  void accept_subscription(const FogGrant& grant) {
    RecordingNetwork node;
    send_subscription_packet(node, {}, PacketType::subscription_status, grant.key, 1,
                             encode_control_message(SubscriptionStatus{
                                 .state = SubscriptionState::accepted,
                                 .session_id = updates.at(grant.address).front().session_id}));
    sources.handle_status_packet(now, grant.address, node.datagrams.at(0).bytes);
  }
  void advance_time(Duration duration) { sources.run_tick(now += duration, false); }

  std::map<Address, std::vector<SubscriptionUpdate>> updates;
  TimePoint now;
  ClusterInfo cluster;
  PlayerHooks hooks;
  Random random{Key256{}};
  StreamInfo stream{cluster.settings, TrackId{}};
  PlaybackLog log{*this, Settings{}.playout_deadline};
  ChunkAssembler assembler{cluster, hooks, stream, log};
  FogSources sources{cluster.settings, *this, random, stream, assembler};

 private:
  void send(const Address& /*destination*/, ByteView /*header*/, ByteView /*payload*/) override {}
  void trace_message(Direction direction, const Address& peer, ByteView plaintext) override {
    if (direction == Direction::sent)
      updates[peer].push_back(std::get<SubscriptionUpdate>(*decode_control_message(plaintext)));
  }
  [[nodiscard]] bool has_socket_per_peer() const override { return true; }
  [[nodiscard]] bool is_connected(const Address& /*destination*/) const override { return false; }
  void play_chunk(const PlayedChunk& /*chunk*/) override {}
  void report_skip(SequenceNumber /*sequence*/, SkipReason /*reason*/) override {}
  void report_notice(PlayerNotice /*notice*/, std::string_view /*detail*/) override {}
};

TEST_F(BrowserSetupTest, ASourceFailsOnlyOnceTheOtherConnectionsHaveStoppedOpening) {
  for (std::uint8_t index = 0; index < 20; ++index) {
    sources.add_source(now, create_grant(index), 0, {});
  }
  for (std::uint8_t index = 0; index < 19; ++index) {
    advance_time(200ms);
    accept_subscription(create_grant(index));
  }
  EXPECT_EQ(sources.get_failure_count(), 0);
  advance_time(1s);
  EXPECT_EQ(sources.get_failure_count(), 1);
}

TEST_F(BrowserSetupTest, LeavesAReleasedNodeThatIgnoresAChangeOfTrack) {
  const FogGrant grant = create_grant(0);
  sources.add_source(now, grant, 0, {});
  accept_subscription(grant);
  const StreamInfo next_stream{cluster.settings, TrackId{1}};
  sources.change_track(now, next_stream, assembler);
  EXPECT_EQ(updates.at(grant.address).back().ticket->track_id, TrackId{1});
  accept_subscription(grant);
  EXPECT_TRUE(updates.at(grant.address).back().is_leaving);
  EXPECT_FALSE(sources.has_sources());
  EXPECT_EQ(sources.get_failure_count(), 1);
}

}  // namespace
}  // namespace fogrelay::player
