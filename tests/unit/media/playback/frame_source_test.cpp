#include "media/playback/frame_source.h"

#include <gtest/gtest.h>

#include "media/containers/splice/rendition_splicer.h"
#include "unit/media/containers/ts_builder.h"

namespace fogrelay::playback {
namespace {

class FrameSourceTest : public testing::Test, private containers::FrameSink {
 protected:
  FrameSourceTest() { source.add_sink(*this); }

  void add_chunk(const Bytes& packets, bool is_keyframe) {
    sequence = sequence.get_next();
    splicer.add_chunk({.sequence = sequence,
                       .payload = packets,
                       .random_access_offset = is_keyframe ? std::optional(0U) : std::nullopt,
                       .can_switch = can_switch});
  }
  void add_video_frames(std::int64_t count) {
    const Bytes tables = builder.build_tables();
    add_chunk(containers::join_bytes({tables, builder.build_video(0, containers::h264_keyframe)}),
              true);
    for (std::int64_t index = 1; index < count; ++index) {
      add_chunk(builder.build_audio(1920 * index), false);
      add_chunk(builder.build_video(1920 * index, containers::h264_predicted_slice), false);
    }
  }
  void resume_after_skip() {
    splicer.handle_skip(sequence.get_next());
    follows_skip = true;
    add_video_frames(1);
  }

  bool can_switch = true;
  bool follows_skip = false;
  int output_frame_count = 0;
  int flush_count = 0;
  SequenceNumber sequence;
  containers::TsBuilder builder;
  FrameSource source;
  containers::RenditionSplicer splicer{[this](const PlayedChunk& chunk) {
    source.add_chunk({}, {}, OwnedChunk(chunk, std::exchange(follows_skip, false)));
  }};

 private:
  void start_period(const containers::TrackSet& /*tracks*/) override {}
  void add_frames(const containers::FrameGroup& group) override {
    if (!group.video.bytes.empty()) ++output_frame_count;
  }
  void flush_frames() override { ++flush_count; }
};

TEST_F(FrameSourceTest, ASkipInALadderLosesOnlyTheFrameInProgress) {
  add_video_frames(50);
  resume_after_skip();
  EXPECT_EQ(output_frame_count, 49);
}

TEST_F(FrameSourceTest, FlushTimeoutCountsFromTheLastHeldChunk) {
  add_video_frames(50);
  flush_count = 0;
  source.handle_held_chunk(TimePoint{1500ms});
  source.handle_timeout(TimePoint{3s});
  EXPECT_EQ(flush_count, 0);
  source.handle_timeout(TimePoint{3500ms});
  EXPECT_EQ(flush_count, 1);
}

TEST_F(FrameSourceTest, ASkipInASingleRenditionLosesOnlyTheFrameInProgress) {
  can_switch = false;
  add_video_frames(50);
  resume_after_skip();
  EXPECT_EQ(output_frame_count, 49);
}

TEST_F(FrameSourceTest, DiscardsAFrameInProgressThatTheSplicerHasReleasedForItsAge) {
  add_video_frames(50);
  for (int index = 50; index < 60; ++index) add_chunk(builder.build_audio(1920L * index), false);
  resume_after_skip();
  EXPECT_EQ(output_frame_count, 49);
}

}  // namespace
}  // namespace fogrelay::playback
