#include "media/containers/splice/audio_overlap.h"

#include <gmock/gmock.h>

#include "unit/media/containers/ts_builder.h"

namespace fogrelay::containers {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AudioOverlapTest : public testing::Test {
 protected:
  static constexpr std::int64_t frame_ticks = 1920;

  // Sends the audio frames below `audio_end`, and then a keyframe. Returns the indices of the audio
  // frames in its preamble.
  std::vector<std::int64_t> send_keyframe(std::size_t id, std::uint32_t switch_point,
                                          std::int64_t audio_end, const Bytes& last_packets = {}) {
    Bytes packets = builders.at(id).build_tables();
    for (std::int64_t& index = audio_ends.at(id); index < audio_end; ++index) {
      append_bytes(packets, builders.at(id).build_audio(index * frame_ticks));
    }
    std::ignore = overlap.extend_preamble(id, {.bytes = join_bytes({packets, last_packets})});
    std::vector<std::int64_t> indices;
    for_each_packet(overlap.extend_preamble(id, {.switch_point = switch_point}).preamble,
                    [&](ByteView packet) {
                      indices.push_back(read_dts(parse_ts_packet(packet)).value() / frame_ticks);
                    });
    return indices;
  }

  std::array<TsBuilder, 2> builders;
  std::array<std::int64_t, 2> audio_ends{};
  AudioOverlap overlap{4 * ts_packet_size};
};

TEST_F(AudioOverlapTest, RenditionsThatAreInterleavedAlikeRepeatNothing) {
  for (std::uint32_t keyframe = 1; keyframe < 5; ++keyframe) {
    EXPECT_THAT(send_keyframe(keyframe % 2, keyframe, 50 * keyframe), IsEmpty());
    EXPECT_THAT(send_keyframe(1 - (keyframe % 2), keyframe, 50 * keyframe), IsEmpty());
  }
}

TEST_F(AudioOverlapTest, RepeatsWhatTheOtherRenditionLacksWhicheverArrivesFirst) {
  EXPECT_THAT(send_keyframe(1, 1, 48), IsEmpty());
  EXPECT_THAT(send_keyframe(0, 1, 50), ElementsAre(48, 49));
  EXPECT_THAT(send_keyframe(0, 2, 100), ElementsAre(96, 97, 98, 99));  // With the margin.
  EXPECT_THAT(send_keyframe(1, 2, 98), IsEmpty());
}

TEST_F(AudioOverlapTest, CoversALagThatExceedsTheEarlierOnes) {
  EXPECT_THAT(send_keyframe(1, 1, 49), IsEmpty());
  EXPECT_THAT(send_keyframe(0, 1, 50), ElementsAre(49));
  EXPECT_THAT(send_keyframe(0, 2, 100), testing::IsSupersetOf({98, 99}));
}

TEST_F(AudioOverlapTest, KeepsTheLatestAudioAtTheSizeLimit) {
  EXPECT_THAT(send_keyframe(1, 1, 40), IsEmpty());
  EXPECT_THAT(send_keyframe(0, 1, 50), ElementsAre(46, 47, 48, 49));
}

TEST_F(AudioOverlapTest, RepeatsTheStartOfAPesPacketThatSpansTheKeyframe) {
  Bytes packets = builders[0].build_audio(50 * frame_ticks, Bytes(300));
  packets.resize(ts_packet_size);
  EXPECT_THAT(send_keyframe(0, 1, 50, packets), ElementsAre(50));
}

TEST_F(AudioOverlapTest, RepeatsAnId3TagThatTheOtherRenditionLacks) {
  const Bytes pmt_body{0xe1, 0, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0, 0x15, 0xe2, 0, 0xf0, 0};
  for (const std::size_t id : {0, 1}) {
    std::ignore = overlap.extend_preamble(id, {.bytes = builders.at(id).build_tables(pmt_body)});
  }
  std::ignore = overlap.extend_preamble(1, {.switch_point = 1});
  const Bytes tag = builders[0].build_metadata(0x200, 0, Bytes(200));
  std::ignore = overlap.extend_preamble(0, {.bytes = tag});
  EXPECT_THAT(overlap.extend_preamble(0, {.switch_point = 1}).preamble,
              testing::ElementsAreArray(tag));
  std::ignore = overlap.extend_preamble(
      0, {.bytes = builders[0].build_video(ticks_per_second, h264_keyframe)});
  EXPECT_THAT(overlap.extend_preamble(0, {.switch_point = 2}).preamble, IsEmpty());
}

}  // namespace
}  // namespace fogrelay::containers
