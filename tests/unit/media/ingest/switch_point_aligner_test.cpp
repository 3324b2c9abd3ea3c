#include "media/ingest/switch_point_aligner.h"

#include <gtest/gtest.h>

namespace fogrelay::ingest {
namespace {

class SwitchPointAlignerTest : public testing::Test {
 protected:
  std::uint32_t align_keyframe(std::size_t rendition_id, std::uint32_t pts) {
    return *aligner_.align_switch_point(rendition_id, {.switch_point = pts}).switch_point;
  }
  std::uint32_t align_audio(std::uint32_t pts) {
    return *aligner_.align_switch_point(9, {.switch_point = pts, .is_audio_only = true})
                .switch_point;
  }

  SwitchPointAligner aligner_;
};

TEST_F(SwitchPointAlignerTest, KeyframesWithin15MillisecondsTakeThePointOfTheFirstToArrive) {
  EXPECT_EQ(align_keyframe(0, 90'000), 90'000);
  EXPECT_EQ(align_keyframe(1, 90'170), 90'000);
  EXPECT_EQ(align_keyframe(1, 180'170), 180'170);
  EXPECT_EQ(align_keyframe(0, 180'000), 180'170);
}

TEST_F(SwitchPointAlignerTest, KeyframesMatchAcrossAWraparound) {
  EXPECT_EQ(align_keyframe(0, 0x7fff'fff0), 0x7fff'fff0);
  EXPECT_EQ(align_keyframe(1, 0x10), 0x7fff'fff0);
}

TEST_F(SwitchPointAlignerTest, AdjacentFramesKeepTheirOwnPoints) {
  EXPECT_EQ(align_keyframe(0, 90'000), 90'000);
  EXPECT_EQ(align_keyframe(1, 91'500), 91'500);
  EXPECT_EQ(align_keyframe(0, 90'750), 91'500);
  EXPECT_EQ(align_keyframe(0, 91'600), 91'600);  // A rendition uses each point once.
}

TEST_F(SwitchPointAlignerTest, AudioTakesEachKeyframeOnceAndChangesNoKeyframe) {
  EXPECT_EQ(align_audio(89'900), 89'900);
  EXPECT_EQ(align_keyframe(0, 90'000), 90'000);
  EXPECT_EQ(align_audio(100'000), 90'000);
  EXPECT_EQ(align_audio(146'000), 146'000);
  EXPECT_EQ(align_keyframe(0, 180'000), 180'000);
  EXPECT_EQ(align_audio(300'000), 300'000);
  EXPECT_EQ(align_keyframe(0, 290'000), 290'000);
  EXPECT_EQ(align_audio(346'000), 346'000);  // Its points never step back.
}

}  // namespace
}  // namespace fogrelay::ingest
