// A player keeps the handshakes that may give it a second edge, and asks that edge for a key.
#include <gtest/gtest.h>

#include <set>

#include "base/byte_writer.h"
#include "roles/player/repair/request_hedger.h"
#include "wire/channel_packet.h"

namespace fogrelay::player {
namespace {

// The edge of site N has the IPv4 address N + 1.
class StandbyEdgeTest : public testing::Test, private Network, private PlayerOutput {
 protected:
  static Address get_address(std::uint32_t site_id) { return Address::from_ipv4(site_id + 1, 1); }
  void send_request(std::size_t index) {
    edges[index].is_home = !lease.is_active();
    edges[index].send_request(now, PlayerUpdate{});
  }
  void receive_cookie(std::size_t index) {
    Bytes cookie = hellos.at(edges[index].get_server_address());
    cookie[0] = static_cast<std::uint8_t>(PacketType::cookie);
    cookie.resize(channel_packet::prefix_size);
    append_bytes(cookie, derive_server_public_key({}));
    cookie.resize(channel_packet::cookie_packet_size);
    (void)edges[index].receive_datagram(now, cookie);
  }
  void admit_at_first_edge() {
    receive_cookie(0);
    edges[0].record_response();
    lease.accept_lease(now, {1});
    edges.promote_edge(now, edges[0]);
  }

  TimePoint now{10s};
  std::map<Address, Bytes> hellos;  // The first to each edge.
  std::set<Address> reachable_edges{get_address(0)};
  std::set<Address> connected_edges{get_address(0)};
  ClusterInfo cluster{.sites = {{.id = 0, .edge = get_address(0)},
                                {.id = 1, .edge = get_address(1)},
                                {.id = 2, .edge = get_address(2)},
                                {.id = 3, .edge = get_address(3)}}};
  PlayerConfig config = make_config();
  SiteSelector sites{cluster, 0, {}, {}};
  PlayerHooks hooks;
  Random random{Key256{}};
  ClientIdentity identity{PeerRole::viewer, "", derive_server_public_key({}), random, {}};
  PlayerLease lease{cluster.settings, identity, *this};
  PlaybackLog log{*this, Settings{}.playout_deadline};
  Timeline timeline{cluster, hooks, *this, random, log};
  EdgeSet edges{cluster.sites, identity, *this, lease, timeline};
  EdgeClient client{config, sites, random, lease, edges, timeline};

 private:
  [[nodiscard]] PlayerConfig make_config() const {
    PlayerConfig result;
    result.cluster = std::make_shared<ClusterInfo>(cluster);
    return result;
  }
  void send(const Address& destination, ByteView header, ByteView /*payload*/) override {
    hellos.try_emplace(destination, header.begin(), header.end());
  }
  [[nodiscard]] bool has_socket_per_peer() const override { return true; }
  [[nodiscard]] bool is_connected(const Address& destination) const override {
    return connected_edges.contains(destination);
  }
  [[nodiscard]] bool is_reachable(const Address& destination) const override {
    return reachable_edges.contains(destination);
  }
  void play_chunk(const PlayedChunk& /*chunk*/) override {}
  void report_skip(SequenceNumber /*sequence*/, SkipReason /*reason*/) override {}
  void report_notice(PlayerNotice /*notice*/, std::string_view /*detail*/) override {}
};

TEST_F(StandbyEdgeTest, HandshakeOfTheJoinContinuesWhileTheSecondEdgeHasNotAnswered) {
  for (std::size_t index = 0; index < 3; ++index) send_request(index);
  admit_at_first_edge();
  receive_cookie(2);
  EXPECT_TRUE(edges[2].has_keys());
  EXPECT_FALSE(hellos.contains(get_address(3)));
}

TEST_F(StandbyEdgeTest, HandshakeOfTheJoinEndsIfTheSecondEdgeHasAnswered) {
  for (std::size_t index = 0; index < 3; ++index) send_request(index);
  receive_cookie(1);
  admit_at_first_edge();
  receive_cookie(2);
  EXPECT_FALSE(edges[2].has_keys());
}

TEST_F(StandbyEdgeTest, EdgeThatHasAnsweredABrowsersIceCheckIsNotReplaced) {
  send_request(0);
  admit_at_first_edge();
  for (std::size_t index = 1; index < 4; ++index) send_request(index);
  now += 2s;
  EXPECT_TRUE(edges.find_standby_failure_time(now));
  reachable_edges.insert(get_address(2));
  EXPECT_FALSE(edges.find_standby_failure_time(now));
}

TEST_F(StandbyEdgeTest, AsksEveryOpenEdgeForTheMissingKeyOfAChunkOfItsMatch) {
  for (std::size_t index = 0; index < 2; ++index) send_request(index);
  connected_edges.insert(get_address(1));
  receive_cookie(1);
  admit_at_first_edge();
  const ChunkHeader header{.sequence = SequenceNumber::from_parts(1, 9), .key_id = 4};
  timeline.get_assembler().start_playback(now, header.sequence);
  timeline.get_assembler().get_chunks()[header.sequence].header = header;
  timeline.get_stream().add_verified_chunk(header);
  RequestHedger{timeline.get_current(), client}.run_tick(now += 1s);
  EXPECT_FALSE(edges[0].is_awaiting_status);  // The chunk may be of the break.
  timeline.get_stream().add_match_sequence(header.sequence);
  RequestHedger{timeline.get_current(), client}.run_tick(now);
  EXPECT_TRUE(edges[0].is_awaiting_status);
  EXPECT_EQ(edges[1].get_request_time(), now);
  // The request for another key does not wait for the next probe, and is made once.
  timeline.get_assembler().get_chunks()[header.sequence].header->key_id = 5;
  EXPECT_EQ(timeline.get_stream().find_key(5), nullptr);
  for (const bool is_first_request : {true, false}) {
    edges[1].next_request_time = infinite_future;
    RequestHedger{timeline.get_current(), client}.run_tick(now += 10ms);
    EXPECT_EQ(edges[1].get_due_time(now) == now, is_first_request);
  }
}

}  // namespace
}  // namespace fogrelay::player
