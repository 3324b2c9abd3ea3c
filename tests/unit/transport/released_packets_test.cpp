// Holds the packet formats and key derivations to release 0.4.0, in both directions: this build
// must write the bytes that the release wrote from the same input, and must accept those bytes.
#include <gmock/gmock.h>

#include "support/random_packets.h"
#include "support/recorded_release.h"
#include "support/recording_network.h"
#include "transport/channel.h"
#include "transport/check_in.h"
#include "transport/path_probe.h"
#include "transport/site_list.h"
#include "transport/site_probe.h"
#include "transport/subscription_packet.h"
#include "wire/catalog.h"
#include "wire/coding/erasure_code.h"
#include "wire/index_record.h"
#include "wire/rtp_payload.h"

namespace fogrelay::inline transport {
namespace {

class ReleasedPacketsTest : public testing::Test, public ChannelListener {
 protected:
  void TearDown() override { EXPECT_EQ(message_index, release.get_messages().size()); }

  // Expects that the release wrote `message` too, and returns what it wrote.
  Bytes replay_message(ByteView message) {
    release.record_message(message);
    const Bytes& recorded = release.get_messages().at(message_index++);
    EXPECT_TRUE(std::ranges::equal(message, recorded))
        << "line " << message_index << " of the recording differs";
    return recorded;
  }
  Bytes replay_datagram() { return replay_message(network.take_datagrams().at(0).bytes); }

  void handle_open(TimePoint /*now*/, PeerIndex /*peer*/) override {}
  void handle_close(TimePoint /*now*/, PeerIndex /*peer*/) override {}
  void handle_message(TimePoint /*now*/, PeerIndex peer, ByteView message) override {
    server->send_message(peer, message);
  }

  // Opens a channel, and returns how many of two messages the server has echoed.
  int replay_channel(PeerRole role, const std::string& token, const Bytes& lease = {}) {
    ServerConfig config{.keys = make_key_ring(secret)};
    config.verify_viewer_token = [](std::string_view text, Duration /*wall_time*/) {
      return text == "valid" ? TokenVerdict{"viewer"} : DenialCause::expired;
    };
    Random server_random{expand_test_seed(3)};
    Random client_random{expand_test_seed(4)};
    RecordingNetwork client_network;
    server.emplace(config, ChannelServerOptions{}, network, *this, server_random);
    ClientIdentity identity{role, token, derive_server_public_key(secret), client_random};
    identity.lease = lease;
    ChannelClient client{identity, client_network, address};
    int echo_count = 0;
    for (const std::string_view text : {"first", "second"}) {
      client.send_message(now, to_byte_view(text));
      while (!client_network.datagrams.empty()) {
        for (const SentDatagram& datagram : client_network.take_datagrams())
          server->handle_datagram(now, address, replay_message(datagram.bytes));
        for (const SentDatagram& datagram : network.take_datagrams()) {
          const auto reply = client.handle_datagram(now, replay_message(datagram.bytes));
          echo_count += reply && to_string_view(*reply) == text ? 1 : 0;
        }
      }
    }
    server.reset();
    return echo_count;
  }

  RecordedRelease release{testing::UnitTest::GetInstance()->current_test_info()->name()};
  std::size_t message_index = 0;
  TimePoint now{100s};
  Key256 secret = expand_test_seed(1);
  Key256 signing_seed = expand_test_seed(2);
  Key128 tag_key = truncate_key(secret);
  Address address = Address::from_ipv4(0x0a000001, 7000);
  RecordingNetwork network;
  std::optional<ChannelServer> server;
};

TEST_F(ReleasedPacketsTest, Channels) {
  EXPECT_EQ(replay_channel(PeerRole::fog, issue_fog_token(secret, 42)), 2);
  EXPECT_EQ(replay_channel(PeerRole::server, derive_server_token(secret)), 2);
  EXPECT_EQ(replay_channel(PeerRole::viewer, "valid"), 2);
  const Bytes lease = replay_message(issue_lease(secret, {7, 200s, 300s, {1}, {2, 4}, 8, 90s, 9}));
  EXPECT_EQ(replay_channel(PeerRole::viewer, "expired", lease), 2);
}

TEST_F(ReleasedPacketsTest, Chunks) {
  const ContentKey key = derive_content_key(secret, {1}, 5);
  const Bytes packets = generate_packets(1, 8);
  const Bytes preamble = generate_packets(2, 1);
  const ChunkHeader header{.sequence = SequenceNumber::from_parts(9, 100),
                           .predecessor = SequenceNumber::from_parts(9, 99),
                           .origin_time = 12s,
                           .predecessor_age = 48ms,
                           .key_id = key.id,
                           .declared_mean_rate = Bitrate::from_mbps(4),
                           .planning_rate = Bitrate::from_mbps(5),
                           .random_access_offset = 0,
                           .is_discontinuity = true,
                           .packing = Packing::transport_stream,
                           .track_id = key.track_id,
                           .switch_point = 90'000};
  const Bytes chunk =
      replay_message(seal_chunk(header, pack_packets(preamble), pack_packets(packets), key,
                                derive_signing_key(signing_seed)));
  EXPECT_TRUE(verify_chunk(chunk, derive_origin_public_key(signing_seed)));
  Bytes buffer;
  const ChunkContent content = open_chunk(chunk, key, buffer).value();
  EXPECT_THAT(content.payload, testing::ElementsAreArray(packets));
  EXPECT_THAT(content.preamble, testing::ElementsAreArray(preamble));

  StripeReceiver receiver{key.track_id};
  receiver.add_reference(header.predecessor);
  RtpPayloadEncoder encoder;
  RtpPayloadDecoder decoder;
  Bytes stripe(chunk.size() / data_stripe_count);
  for (const std::uint8_t index : {0, 200, 200, 200, 200, 200}) {
    encode_stripe(chunk, index, stripe);
    send_stripe(network, address, tag_key, {},
                {.sequence = {header.sequence.value + message_index},
                 .stripe_index = index,
                 .session_id = 3,
                 .is_repair = index == 0,
                 .track_id = key.track_id},
                stripe);
    const Bytes datagram = replay_datagram();
    EXPECT_THAT(
        receiver.receive_packet(parse_stripe_packet(datagram).value(), tag_key).value().data,
        testing::ElementsAreArray(stripe));
    Bytes copy = datagram;
    const RtpPayload payload = encoder.encode_datagram(copy);
    EXPECT_THAT(decoder.decode_payload(payload.timestamp, replay_message(payload.bytes)).value(),
                testing::ElementsAreArray(datagram));
  }
}

TEST_F(ReleasedPacketsTest, SubscriptionsAndProbes) {
  const Key128 key = derive_subscription_key({.secret = secret}, {1, 2, 3s, {4}}, address);
  send_subscription_packet(network, address, PacketType::subscription_update, key, 6,
                           to_byte_view("update"));
  const Bytes datagram = replay_datagram();
  EXPECT_EQ(parse_subscription_packet(datagram).value().id, derive_subscription_id(key));
  EXPECT_TRUE(verify_subscription_packet(datagram, key));

  send_site_probe(network, address, PacketType::site_probe_reply, {1, 2, 3});
  EXPECT_EQ(parse_site_probe(replay_datagram(), PacketType::site_probe_reply).value().site_id, 3);

  send_path_probe(network, address, 77, small_path_probe_size);
  PathProbeResponder responder{network, Bitrate::from_mbps(100)};
  EXPECT_TRUE(responder.handle_datagram(now, address, replay_datagram()));
  EXPECT_EQ(parse_path_probe_reply(replay_datagram()), 77);
}

TEST_F(ReleasedPacketsTest, CheckIns) {
  const std::string token = issue_fog_token(secret, 42);
  const Bytes request =
      replay_message(write_check_in({42, 2, 3s, BoxState::idle, "0.4.0", 4}, token));
  EXPECT_TRUE(verify_check_in(request, token));
  EXPECT_EQ(parse_check_in(request).value().version, "0.4.0");
  EXPECT_EQ(parse_check_in(request).value().protocol_version, 3);
  const Bytes reply = replay_message(write_check_in_reply({true, false, true}, token, request));
  EXPECT_TRUE(open_check_in_reply(reply, token, request).value().is_duplicate);
}

TEST(ReleasedCheckInTest, OfProtocol2HasNoProtocolVersion) {
  std::ifstream file{RELEASE_DIRECTORY "/CheckInOfProtocol2.hex"};
  std::string line;
  std::getline(file, line);
  EXPECT_EQ(parse_check_in(decode_hex(line)).value().protocol_version, 0);
}

TEST_F(ReleasedPacketsTest, IndexRecords) {
  const IndexRecord record{.track_id = {1},
                           .id = RecordId::from_parts(9, 2),
                           .previous_id = RecordId::from_parts(9, 1),
                           .first_sequence = SequenceNumber::from_parts(9, 100),
                           .predecessor = SequenceNumber::from_parts(9, 99),
                           .wall_time = 12s,
                           .match = {2, 4},
                           .key_id = 5};
  const Bytes signed_bytes =
      replay_message(sign_record(record, derive_signing_key(signing_seed)).signed_bytes);
  EXPECT_TRUE(verify_record(parse_record(signed_bytes).value(),
                            std::vector<Key256>{derive_origin_public_key(signing_seed)}));
}

TEST_F(ReleasedPacketsTest, SignedDocuments) {
  const SigningKey signing_key = derive_signing_key(signing_seed);
  const ClusterInfo cluster{.sites = {{4, address, address, {"edge.example:1"}, {}}},
                            .origin_public_key = derive_origin_public_key(signing_seed),
                            .site_list_version = 2};
  const Bytes site_list = replay_message(sign_site_list(cluster, signing_key));
  EXPECT_EQ(open_site_list(cluster, site_list).value().sites, cluster.sites);

  const Catalog catalog{{5}, {{"main", {{{1}, Bitrate{2}, Bitrate{3}}}}}};
  CatalogStore origin_store;
  origin_store.sign_catalog(catalog, signing_key);
  CatalogStore player_store;
  player_store.update_catalog(replay_message(origin_store.get_update({})),
                              cluster.origin_public_key);
  EXPECT_EQ(player_store.get_catalog(), catalog);

  const KeyRing ring =
      make_key_ring(secret, signing_seed)->stage_generation({1}, {2}).activate_generation();
  const Bytes update = replay_message(encode_key_message(ring.make_update(0, 4)));
  TrustedKeys keys{derive_server_public_key(secret), cluster.origin_public_key};
  EXPECT_TRUE(keys.apply_update(std::get<KeyUpdate>(decode_key_message(update).value())));
}

}  // namespace
}  // namespace fogrelay::inline transport
