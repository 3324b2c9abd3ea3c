// The buffers of the chunks that wait for a held keyframe.
#include <gtest/gtest.h>

#include "roles/player/chunks/chunk_assembler.h"
#include "wire/coding/erasure_code.h"

namespace fogrelay::player {
namespace {

class HeldChunkTest : public testing::Test, public PlayerOutput {
 protected:
  static constexpr std::uint32_t chunk_count = 3;
  static constexpr std::uint64_t node_id = 7;

  HeldChunkTest() {
    cluster.origin_public_key = derive_origin_public_key(signing_seed);
    assembler.start_playback(now, get_sequence(0));
    assembler.hold_keyframes(get_sequence(0));
    assembler.add_known_sequence(now, get_sequence(chunk_count - 1));
  }

  static SequenceNumber get_sequence(std::uint32_t index) {
    return SequenceNumber::from_parts(1, 100 + index);
  }
  // The first chunk starts with a keyframe. Half of each chunk's stripes are parity from a fog
  // node.
  void deliver_chunks() {
    for (std::uint32_t index = 0; index < chunk_count; ++index) {
      const ChunkHeader header{
          .sequence = get_sequence(index),
          .key_id = key.id,
          .random_access_offset = index == 0 ? std::optional{0U} : std::nullopt};
      const Bytes& payload = sent_payloads.emplace_back(5000, static_cast<std::uint8_t>(index));
      const Bytes chunk = seal_chunk(header, {}, payload, key, derive_signing_key(signing_seed));
      Bytes stripe(chunk.size() / data_stripe_count);
      for (std::uint8_t stripe_index = 10; stripe_index < 30; ++stripe_index) {
        encode_stripe(chunk, stripe_index, stripe);
        assembler.add_stripe(
            now, {{header.sequence, stripe_index}, stripe},
            stripe_index < data_stripe_count ? std::nullopt : StripeSender{node_id});
      }
    }
  }
  void expect_playback_after_hold() {
    EXPECT_TRUE(played_payloads.empty());
    assembler.hold_keyframes(get_sequence(chunk_count));
    assembler.release_chunks(now);
    EXPECT_EQ(played_payloads, sent_payloads);
    EXPECT_EQ(fog_byte_count, chunk_count * 2500);
  }

  void play_chunk(const PlayedChunk& chunk) override {
    played_payloads.emplace_back(chunk.payload.begin(), chunk.payload.end());
    fog_byte_count += chunk.fog_bytes;
  }
  void report_skip(SequenceNumber /*sequence*/, SkipReason /*reason*/) override { ADD_FAILURE(); }
  void report_notice(PlayerNotice /*notice*/, std::string_view /*detail*/) override {}

  const TimePoint now{10s};
  const Key256 signing_seed{1};
  const ContentKey key{.id = 1, .key = {2}};
  ClusterInfo cluster;
  StreamInfo stream{cluster.settings, TrackId{}};
  PlayerHooks hooks;
  PlaybackLog log{*this, cluster.settings.playout_deadline};
  ChunkAssembler assembler{cluster, hooks, stream, log};
  std::vector<Bytes> sent_payloads;
  std::vector<Bytes> played_payloads;
  std::size_t fog_byte_count = 0;
};

TEST_F(HeldChunkTest, KeepsOnlyThePlaintext) {
  stream.add_keys({key});
  deliver_chunks();
  ASSERT_EQ(assembler.get_chunks().size(), chunk_count);
  for (const auto& [sequence, chunk] : assembler.get_chunks()) {
    EXPECT_TRUE(chunk.content);
    EXPECT_EQ(chunk.sealed_chunk.capacity(), 0);
    chunk.stripes.visit_fog_stripes(
        [](std::uint8_t, ByteView data, std::uint64_t) { EXPECT_TRUE(data.empty()); });
  }
  expect_playback_after_hold();
}

TEST_F(HeldChunkTest, PlaysIfTheKeyArrivesDuringTheHold) {
  deliver_chunks();
  assembler.release_chunks(now);
  EXPECT_EQ(stream.get_missing_key_id(), key.id);
  stream.add_keys({key});
  expect_playback_after_hold();
}

}  // namespace
}  // namespace fogrelay::player
