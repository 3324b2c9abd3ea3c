#include "media/containers/ffmpeg/reproducible_transcoder.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "base/byte_writer.h"

namespace fogrelay::containers {
namespace {

constexpr int sample_count = 960;  // 20 ms.

// Returns the AAC frames of a sweep in Blu-ray PCM, by their PTS.
std::map<std::int64_t, Bytes> transcode_sweep(int first_frame_index) {
  ReproducibleTranscoder transcoder(Codec::blu_ray_pcm, {}, {});
  std::map<std::int64_t, Bytes> frames;
  for (int frame_index = first_frame_index; frame_index < 500; ++frame_index) {
    Bytes bytes{0x0f, 0, 0x31, 0x40};  // Stereo, 48 kHz, 16 bits.
    for (int index = 0; index < 2 * sample_count; ++index) {
      const double seconds = ((frame_index * 2 * sample_count) + index) / 96'000.0;
      const auto sample = static_cast<std::int16_t>(8000 * std::sin(900 * seconds * seconds));
      append_bytes(bytes, to_big_endian(static_cast<std::uint16_t>(sample)));
    }
    for (CodedAudioFrame& frame : transcoder.transcode_frame(bytes, 9000 + (frame_index * 1800))) {
      EXPECT_TRUE(frames.empty() || frame.pts == frames.rbegin()->first + 1920) << frame.pts;
      frames[frame.pts] = std::move(frame.bytes);
    }
  }
  return frames;
}

TEST(ReproducibleTranscoderTest, FramesAreContiguousAndDoNotDependOnTheStart) {
  const auto first = transcode_sweep(0);
  const auto second = transcode_sweep(37);
  constexpr std::int64_t start_pts = 450'000;
  EXPECT_GT(std::distance(first.lower_bound(start_pts), first.end()), 200);
  EXPECT_TRUE(std::equal(first.lower_bound(start_pts), first.end(), second.lower_bound(start_pts),
                         second.end()));
}

}  // namespace
}  // namespace fogrelay::containers
