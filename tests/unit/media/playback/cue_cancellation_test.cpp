#include <gmock/gmock.h>

#include "media/playback/hls/date_ranges.h"
#include "support/hex.h"

namespace fogrelay::playback {
namespace {

using testing::HasSubstr;
using testing::Not;

// Splice commands for event 7. The two splice outs have different times.
constexpr const char* splice_out = "05000000077fcffe0000100000000000";
constexpr const char* moved_splice_out = "05000000077fcffe0000200000000000";
constexpr const char* splice_cancellation = "0500000007ff";
constexpr const char* break_start = "06fe000010000011020f43554549000000077fbf0000220000";
constexpr const char* break_cancellation = "067f000b02094355454900000007ff";
constexpr const char* cancelled_range = R"(00:00:16.000Z",DURATION=0.000,SCTE35-CMD=0xFC)";

class CueCancellationTest : public testing::Test {
 protected:
  void add_command(const char* command, Duration start_time, Duration arrival_time) {
    const Bytes section =
        decode_hex(std::string{"fc302000000000000000ffffff"} + command + "000000000000");
    ranges.add_cue(containers::parse_splice_cues(section).at(0), start_time, arrival_time);
  }

  DateRanges ranges;
};

TEST_F(CueCancellationTest, CancelledBreakHasNoDurationAndCanBeAnnouncedAgain) {
  add_command(splice_out, 16s, 6s);
  add_command(splice_cancellation, 8s, 8s);
  EXPECT_THAT(ranges.format_tags(), HasSubstr(cancelled_range));
  add_command(splice_out, 16s, 10s);
  EXPECT_THAT(ranges.format_tags(), HasSubstr(R"(ID="7-16001")"));
}

TEST_F(CueCancellationTest, MovedBreakReplacesTheAnnouncedOne) {
  add_command(splice_out, 16s, 6s);
  add_command(moved_splice_out, 20s, 8s);
  EXPECT_THAT(ranges.format_tags(), HasSubstr(cancelled_range));
  EXPECT_THAT(ranges.format_tags(), HasSubstr(R"(00:00:20.000Z",SCTE35-OUT)"));
}

TEST_F(CueCancellationTest, RepetitionAndLateCancellationLeaveTheBreakOpen) {
  add_command(splice_out, 16s, 6s);
  add_command(splice_out, 16s, 8s);
  add_command(splice_cancellation, 17s, 17s);
  EXPECT_THAT(ranges.format_tags(), Not(HasSubstr(",DURATION=")));
}

TEST_F(CueCancellationTest, SegmentationEventIsCancelledOnlyByItsOwnDescriptor) {
  add_command(break_start, 16s, 6s);
  add_command(splice_cancellation, 7s, 7s);
  EXPECT_THAT(ranges.format_tags(), Not(HasSubstr(",DURATION=")));
  add_command(break_cancellation, 8s, 8s);
  EXPECT_THAT(ranges.format_tags(), HasSubstr(cancelled_range));
}

}  // namespace
}  // namespace fogrelay::playback
