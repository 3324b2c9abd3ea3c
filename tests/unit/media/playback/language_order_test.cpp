#include <gtest/gtest-spi.h>

#include "media/playback/frame_source.h"
#include "unit/media/containers/ts_builder.h"

namespace fogrelay::playback {
namespace {

using containers::join_bytes;

struct LanguageRecorder final : containers::FrameSink {
  void start_period(const containers::TrackSet& tracks) override {
    first_languages.push_back(tracks.audio.at(0).language);
  }
  void add_frames(const containers::FrameGroup& /*group*/) override {}
  std::vector<std::string> first_languages;
};

// Expected to fail: journal/bugs/packager-language-follows-pmt-order.md
TEST(OpenLanguageBugTest, PackagerKeepsTheIndexOfEachLanguage) {
  FrameSource source{containers::AudioTiming::encoder};
  LanguageRecorder recorder;
  source.add_sink(recorder);
  containers::TsBuilder builder;
  const Bytes video{0xe1, 0, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0};
  Bytes first_audio{0x0f, 0xe1, 1, 0xf0, 6, 0x0a, 4, 'e', 'n', 'g', 0};
  Bytes second_audio{0x0f, 0xe1, 2, 0xf0, 6, 0x0a, 4, 's', 'p', 'a', 0};
  for (std::int64_t index = 0; index < 100; ++index) {
    if (index == 50) first_audio.swap(second_audio);
    Bytes payload = builder.build_tables(join_bytes({video, first_audio, second_audio}));
    append_bytes(payload, builder.build_video(index * 1920, containers::h264_keyframe));
    for (const std::uint16_t pid : {0x101, 0x102}) {
      builder.audio_pid = pid;
      append_bytes(payload, builder.build_audio(index * 1920));
    }
    source.add_chunk({}, 0s, OwnedChunk({.payload = payload, .random_access_offset = 0}, false));
  }
  const std::vector<std::string>& languages = recorder.first_languages;
  ASSERT_FALSE(languages.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(languages.back(), languages.front()), "languages");
}

}  // namespace
}  // namespace fogrelay::playback
