#include "media/playback/hls/date_ranges.h"

#include <gmock/gmock.h>

namespace fogrelay::playback {
namespace {

using enum containers::SpliceCue::Kind;

TEST(DateRangesTest, ASpliceInEndsTheRangeOfItsSpliceOut) {
  DateRanges ranges;
  for (int copy_index = 0; copy_index < 2; ++copy_index) {
    ranges.add_cue({.section = {0xa1}, .kind = splice_out, .event_id = 7, .pts = 90000}, 1s, 0s);
    ranges.add_cue({.section = {0xa2}, .kind = splice_out, .event_id = 8, .pts = 180000}, 2s, 0s);
    ranges.add_cue({.section = {0x0b}, .kind = splice_in, .event_id = 7, .pts = 315000}, 3500ms,
                   0s);
  }
  const std::string prefix =
      R"(#EXT-X-DATERANGE:ID="7-1000",START-DATE="1970-01-01T00:00:01.000Z")";
  const std::string open_range =
      "#EXT-X-DATERANGE:ID=\"8-2000\",START-DATE=\"1970-01-01T00:00:02.000Z\",SCTE35-OUT=0xA2\n";
  EXPECT_EQ(ranges.format_tags(), prefix + ",SCTE35-OUT=0xA1\n" + prefix +
                                      ",DURATION=2.500,SCTE35-IN=0x0B\n" + open_range);
  ranges.remove_ranges_before(4s);
  EXPECT_EQ(ranges.format_tags(), open_range);
}

TEST(DateRangesTest, ListsAtMost64Ranges) {
  DateRanges ranges;
  for (std::uint8_t index = 0; index < 100; ++index)
    ranges.add_cue({.section = {index}, .pts = 0}, 0s, 0s);
  EXPECT_EQ(std::ranges::count(ranges.format_tags(), '\n'), 64);
}

}  // namespace
}  // namespace fogrelay::playback
