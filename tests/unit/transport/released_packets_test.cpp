// Holds the formats and key derivations that protocol version 3 shares with version 2 to release
// bb1ba53: this build must write the bytes that the release wrote, and must accept those bytes.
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
#include "wire/rtp_payload.h"

namespace fogrelay::inline transport {
namespace {

class ReleasedPacketsTest : public testing::Test {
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

  RecordedRelease release{testing::UnitTest::GetInstance()->current_test_info()->name()};
  std::size_t message_index = 0;
  TimePoint now{100s};
  Key256 secret = expand_test_seed(1);
  Key256 signing_seed = expand_test_seed(2);
  Key128 tag_key = truncate_key(secret);
  Address address = Address::from_ipv4(0x0a000001, 7000);
  RecordingNetwork network;
};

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

TEST(ReleasedCheckInTest, HasNoProtocolVersion) {
  EXPECT_EQ(
      parse_check_in(RecordedRelease{"CheckIns"}.get_messages().at(0)).value().protocol_version, 0);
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
