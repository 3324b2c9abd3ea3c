#include <gmock/gmock.h>

#include <set>

#include "base/random.h"
#include "base/stripes.h"
#include "support/recording_network.h"
#include "wire/catalog.h"
#include "wire/credentials.h"
#include "wire/stripe_packet.h"

namespace fogrelay::inline wire {
namespace {

// All chunks have the same sequence number, key id and payload.
class TrackTest : public testing::Test {
 protected:
  static constexpr std::uint32_t key_id = 5;
  static constexpr auto sequence = SequenceNumber::from_parts(1, 2);

  [[nodiscard]] ContentKey derive_track_key(TrackId track_id) const {
    return derive_content_key(secret, track_id, key_id);
  }
  [[nodiscard]] Bytes seal_payload(TrackId track_id, TrackId key_track_id) const {
    return seal_chunk({.sequence = sequence, .key_id = key_id, .track_id = track_id}, {}, payload,
                      derive_track_key(key_track_id), derive_signing_key(secret));
  }

  const Key256 secret = expand_test_seed(1);
  Bytes payload = Bytes(64);  // Zeros, so that the encrypted body is the keystream.
  Bytes buffer;
};

TEST_F(TrackTest, TracksShareNoKeystreamBlock) {
  std::set<std::string> blocks;
  for (const TrackId track_id : {TrackId{0}, {1}, {256}, {UINT16_MAX}}) {
    const Bytes chunk = seal_payload(track_id, track_id);
    EXPECT_EQ(parse_chunk_header(chunk).value_or(ChunkHeader{}).track_id, track_id);
    for (std::size_t offset = 0; offset < payload.size(); offset += 16) {
      EXPECT_TRUE(
          blocks.emplace(to_string_view(chunk).substr(chunk_header_size + offset, 16)).second);
    }
  }
}

TEST_F(TrackTest, TrackZeroHasTheKeysOfTheFirstRelease) {
  EXPECT_EQ(derive_track_key({}).key, derive_key(secret, "content key", {to_big_endian(key_id)}));
}

TEST_F(TrackTest, RefusesTheKeyOfAnotherTrackOrId) {
  const Bytes chunk = seal_payload({7}, {7});
  EXPECT_THAT(
      payload,
      testing::ElementsAreArray(
          open_chunk(chunk, derive_track_key({7}), buffer).value_or(ChunkContent{}).payload));
  EXPECT_FALSE(open_chunk(chunk, derive_track_key({8}), buffer));
  EXPECT_FALSE(open_chunk(chunk, derive_content_key(secret, {7}, key_id + 1), buffer));
  EXPECT_THROW(std::ignore = seal_payload({7}, {8}), std::invalid_argument);
}

TEST_F(TrackTest, RefusesAChunkWhoseHeaderWasChangedToAnotherTrack) {
  Bytes chunk = seal_payload({7}, {7});
  ASSERT_TRUE(verify_chunk(chunk, derive_origin_public_key(secret)));
  std::copy_n(seal_payload({8}, {8}).begin(), chunk_header_size, chunk.begin());
  EXPECT_FALSE(verify_chunk(chunk, derive_origin_public_key(secret)));
}

TEST_F(TrackTest, BodySizeFieldHoldsTheLargestChunkAndRefusesALargerOne) {
  const Settings settings{.max_packet_size = 1500, .datagrams_per_stripe = 2};
  payload.resize(
      data_stripe_count *
      get_max_stripe_size(settings, SequenceNumber::from_parts(1, long_header_chunk_count)));
  const auto content = open_chunk(seal_payload({7}, {7}), derive_track_key({7}), buffer);
  EXPECT_EQ(content.value_or(ChunkContent{}).payload.size(), payload.size());
  payload.resize(UINT16_MAX + 1);
  EXPECT_THROW(std::ignore = seal_payload({7}, {7}), std::invalid_argument);
}

TEST_F(TrackTest, RefusesAStripeOfAnotherTrack) {
  RecordingNetwork network;
  send_stripe(network, {}, {}, {}, {.sequence = sequence, .track_id = {7}}, payload);
  const StripePacket packet =
      parse_stripe_packet(network.datagrams.at(0).bytes).value_or(StripePacket{});
  EXPECT_FALSE(StripeReceiver{TrackId{8}}.receive_packet(packet, {}));
  EXPECT_EQ(
      StripeReceiver{TrackId{7}}.receive_packet(packet, {}).value_or(Stripe{}).header.track_id,
      TrackId{7});
}

class CatalogTest : public testing::Test {
 protected:
  [[nodiscard]] Bytes sign_version(std::uint64_t version, const Key256& signing_seed) const {
    CatalogStore origin;
    origin.sign_catalog({{version}, {{"main", tracks}}}, derive_signing_key(signing_seed));
    return origin.get_update({});
  }

  const Key256 seed = expand_test_seed(1);
  const Key256 public_key = derive_origin_public_key(seed);
  const std::vector<CatalogTrack> tracks{{{0}, {4'000'000}, {5'000'000}},
                                         {{9}, {500'000}, {600'000}}};
  CatalogStore store;
};

TEST_F(CatalogTest, RelaysTheSignedCatalogOnlyToPeersWithALowerVersion) {
  store.update_catalog(sign_version(5, seed), public_key);
  CatalogStore player;
  player.update_catalog(store.get_update({4}), public_key);
  EXPECT_EQ(player.get_catalog().streams.at(0).renditions, tracks);
  EXPECT_THAT(store.get_update({5}), testing::IsEmpty());
}

TEST_F(CatalogTest, LargestCatalogArrivesOnceAllPagesHave) {
  Catalog catalog{{UINT64_MAX}};
  const CatalogTrack track{{255}, Bitrate::from_mbps(200), Bitrate::from_mbps(2000)};
  catalog.streams.assign(max_stream_count,
                         {std::string(max_track_name_size, 'x'),
                          std::vector(max_track_count / max_stream_count, track)});
  store.sign_catalog(catalog, derive_signing_key(seed));
  EXPECT_LE(store.get_update({}).size(), 600U);
  const std::span<const CatalogPage> pages = store.get_pages({});
  ASSERT_GT(pages.size(), 1U);
  CatalogStore player;
  player.add_page({{5}, 7, {1, 2, 3}});
  for (const CatalogPage& page : pages.subspan(1)) player.add_page(page);
  player.update_catalog(store.get_update({}), public_key);
  EXPECT_THAT(player.get_catalog().streams, testing::IsEmpty());
  player.add_page(pages.front());
  player.update_catalog(store.get_update({}), public_key);
  EXPECT_EQ(player.get_catalog(), catalog);
  EXPECT_EQ(player.get_pages({}).size(), pages.size());
  EXPECT_THAT(player.get_pages(catalog.version), testing::IsEmpty());
}

TEST_F(CatalogTest, KeepsTheHighestVersion) {
  for (const std::uint64_t version : {5, 7, 6})
    store.update_catalog(sign_version(version, seed), public_key);
  EXPECT_EQ(store.get_catalog().version.value, 7);
}

TEST_F(CatalogTest, RefusesAnotherSignerAndAnyChangedOrMissingByte) {
  store.update_catalog(sign_version(5, expand_test_seed(2)), public_key);
  const Bytes signed_catalog = sign_version(5, seed);
  for (std::size_t index = 0; index < signed_catalog.size(); ++index) {
    Bytes altered = signed_catalog;
    altered[index] ^= 1;
    store.update_catalog(altered, public_key);
    store.update_catalog(ByteView{signed_catalog}.first(index), public_key);
  }
  EXPECT_FALSE(store.get_catalog().version.is_set());
}

}  // namespace
}  // namespace fogrelay::inline wire
