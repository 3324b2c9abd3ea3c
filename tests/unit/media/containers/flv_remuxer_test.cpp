#include "media/containers/flv/flv_remuxer.h"

#include <gmock/gmock.h>

#include "media/containers/audio/aac.h"
#include "media/containers/ts/ts_demuxer.h"
#include "unit/media/containers/flv_builder.h"

namespace fogrelay::containers {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

class FlvRemuxerTest : public testing::Test, private DemuxerOutput {
 protected:
  // Sends one byte at a time. A further frame makes the demuxer report the last one.
  void send_tags(std::initializer_list<Bytes> tags) {
    FlvRemuxer remuxer;
    for (const std::uint8_t byte :
         join_bytes({flv_header, join_bytes(tags), build_h264_frame_tag(0)})) {
      demuxer_.demux_packets(remuxer.remux_bytes({&byte, 1}));
    }
  }
  void expect_error(const Bytes& tag, const std::string& text) {
    EXPECT_THAT([&] { send_tags({tag}); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr(text)));
  }

  std::vector<std::pair<std::int64_t, std::int64_t>> video_times;  // DTS and PTS, in milliseconds.
  std::vector<int> audio_sample_rates;

 private:
  void handle_video_frame(const ParsedFrame& frame) override {
    EXPECT_THAT(to_string_view(frame.bytes),
                HasSubstr(to_string_view(h264_parameter_sets).substr(4, 20)));
    const auto [pts, dts] = frame.timestamps.value();
    video_times.emplace_back(dts / 90 - 1000, pts / 90 - 1000);
  }
  void handle_audio_frame(std::uint16_t /*pid*/, const ParsedFrame& frame) override {
    audio_sample_rates.push_back(parse_adts_frame(frame.bytes).value().config.get_sample_rate());
  }

  TsDemuxer demuxer_{*this};
};

TEST_F(FlvRemuxerTest, ReadsLegacyAndEnhancedHeadersAndIgnoresOtherTags) {
  send_tags({build_flv_tag(18, 0, {2, 0, 0}), build_h264_headers_tag(),
             build_flv_tag(8, 0, {0xaf, 0}), build_flv_tag(8, 0, {0xaf, 0, 0x12, 0x10}),
             build_h264_frame_tag(0, {0x17, 1, 0, 0, 80}),
             build_flv_tag(8, 0, join_bytes({{0xaf, 1}, Bytes(200, 0x21)})),
             build_h264_frame_tag(40, {0x91, 'a', 'v', 'c', '1', 0, 1, 0}),
             build_h264_frame_tag(50, {0x96, 0x01, 'a', 'v', 'c', '1', 1, 0, 0, 0}),
             build_flv_tag(9, 60, {0xd4, 'a', 'v', 'c', '1', 2}), build_flv_tag(9, 70, {}),
             build_flv_tag(8, 23, join_bytes({{0x91, 'm', 'p', '4', 'a'}, Bytes(200, 0x21)})),
             build_h264_frame_tag(0x1000000, {0x93, 'a', 'v', 'c', '1'})});
  EXPECT_THAT(video_times, ElementsAre(Pair(0, 80), Pair(40, 296), Pair(0x1000000, 0x1000000)));
  EXPECT_THAT(audio_sample_rates, ElementsAre(44100, 44100));
}

TEST_F(FlvRemuxerTest, AcceptsRepeatedTimestampsNegativeOffsetsAndARestart) {
  send_tags({build_h264_headers_tag(), build_h264_frame_tag(5000), build_h264_frame_tag(5000),
             build_h264_frame_tag(5080, {0x17, 1, 0xff, 0xff, 0xd8}), build_h264_frame_tag(100)});
  EXPECT_THAT(video_times,
              ElementsAre(Pair(5000, 5000), Pair(5000, 5000), Pair(5040, 5040), Pair(60, 100)));
}

TEST_F(FlvRemuxerTest, OmitsOnlyAFrameWithAWrongNalLengthAndAudioWithoutHeaders) {
  send_tags({build_h264_headers_tag(), build_h264_frame_tag(1000),
             build_flv_tag(8, 1000, join_bytes({{0xaf, 1}, Bytes(200, 0x21)})),
             build_flv_tag(9, 1040, {0x27, 1, 0, 0, 0, 0, 0, 9, 9, 0x41, 0x9a}),
             build_h264_frame_tag(1080)});
  EXPECT_THAT(video_times, ElementsAre(Pair(1000, 1000), Pair(1080, 1080)));
}

TEST_F(FlvRemuxerTest, NamesTheCauseOfAFailure) {
  expect_error(build_flv_tag(9, 0, {0x90, 'a', 'v', '0', '1', 1}), "video codec is \"av01\"");
  expect_error(build_flv_tag(9, 0, {0x90, 'a', '\n', 0xff, 0xf0, 1}), "codec is \"a???\"");
  expect_error(build_flv_tag(9, 0, join_bytes({{0x90, 'h', 'v', 'c', '1'}, Bytes(40, 0xff)})),
               "HEVC codec headers are truncated");
  expect_error(build_flv_tag(8, 0, {0xb2, 1}), "audio codec is \"Speex\"");
  expect_error(build_flv_tag(9, 7, {0x91, 'h', 'v'}), "video tag at 7 ms ends inside its header");
  expect_error(build_h264_frame_tag(0), "precedes the codec headers");
}

}  // namespace
}  // namespace fogrelay::containers
