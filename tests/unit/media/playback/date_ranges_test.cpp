#include "media/playback/hls/date_ranges.h"

#include <gmock/gmock.h>

#include <set>

namespace fogrelay::playback {
namespace {

using enum containers::SpliceCue::Kind;

// Each pair has the event ID and the type of a segmentation descriptor.
std::vector<containers::SpliceCue> parse_time_signal(
    const std::vector<std::pair<std::uint8_t, std::uint8_t>>& descriptors) {
  Bytes section{0xfc, 0x30, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 6, 0x7f, 0};
  section.push_back(static_cast<std::uint8_t>(17 * descriptors.size()));
  for (const auto& [id, type] : descriptors) {
    section.insert(section.end(),
                   {2, 15, 'C', 'U', 'E', 'I', 0, 0, 0, id, 0x7f, 0xbf, 0, 0, type, 0, 0});
  }
  return containers::parse_splice_cues(section);
}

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

TEST(DateRangesTest, ACopyAfterLostVideoAddsNoRange) {
  DateRanges ranges;
  ranges.add_cue({.section = {0xa1}, .kind = splice_out, .pts = 900000}, 10s, 0s);
  const std::string expected_tags = ranges.format_tags();
  ranges.add_cue({.section = {0xa1}, .kind = splice_out, .pts = 630000}, 10s, 0s);
  EXPECT_EQ(ranges.format_tags(), expected_tags);
}

TEST(DateRangesTest, ABreakThatOutlastsItsPlannedDurationKeepsItsId) {
  DateRanges ranges;
  ranges.add_cue({.kind = splice_out, .event_id = 7, .pts = 0, .duration = 900000}, 1s, 0s);
  ranges.remove_ranges_before(30s);
  EXPECT_EQ(ranges.format_tags(), "");
  ranges.add_cue({.kind = splice_in, .event_id = 8, .pts = 4500000}, 51s, 0s);
  ranges.add_cue({.kind = splice_in, .event_id = 7, .pts = 5400000}, 61s, 0s);
  EXPECT_THAT(
      ranges.format_tags(),
      testing::HasSubstr(R"(ID="7-1000",START-DATE="1970-01-01T00:00:01.000Z",DURATION=60.000)"));
}

TEST(DateRangesTest, TheEndOfAMissedAdvertisementEndsNoOtherRange) {
  DateRanges ranges;
  for (const auto& cue : parse_time_signal({{1, 0x22}})) ranges.add_cue(cue, 1s, 0s);
  for (const auto& cue : parse_time_signal({{3, 0x30}, {2, 0x31}})) ranges.add_cue(cue, 9s, 0s);
  EXPECT_THAT(ranges.format_tags(), testing::Not(testing::HasSubstr("DURATION")));
}

TEST(DateRangesTest, ListsAtMost64Ranges) {
  DateRanges ranges;
  for (std::uint8_t index = 0; index < 100; ++index)
    ranges.add_cue({.section = {index}, .pts = 0}, 0s, 0s);
  EXPECT_EQ(std::ranges::count(ranges.format_tags(), '\n'), 64);
}

}  // namespace
}  // namespace fogrelay::playback
