#include "media/containers/ts/splice_cue.h"

#include <gmock/gmock.h>

#include "unit/media/containers/ts_builder.h"

namespace fogrelay::containers {
namespace {

using enum SpliceCue::Kind;
using enum SpliceCue::Cancellation;
using testing::_;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

// The section's pts_adjustment is 16.
Bytes build_section(const Bytes& command, const Bytes& descriptors = {}) {
  return join_bytes({{0xfc, 0x30, 0, 0, 0, 0, 0, 0, 16, 0, 0xff, 0xff, 0xff},
                     command,
                     {0, static_cast<std::uint8_t>(descriptors.size())},
                     descriptors});
}

Bytes build_time_signal(std::uint8_t segmentation_type) {
  const Bytes other_descriptor = {0, 8, 'C', 'U', 'E', 'I', 0, 0, 0, 1};
  return build_section({6, 0xff, 0, 0, 0, 0},
                       join_bytes({other_descriptor,
                                   {2, 22, 'C', 'U', 'E', 'I', 0, 0, 0, 9, 0x7f, 0xff},
                                   {0, 0, 0, 2, 0, 1, 2, 'i', 'd', segmentation_type, 0, 0}}));
}

TEST(SpliceCueTest, ReadsSpliceInserts) {
  EXPECT_THAT(parse_splice_cues(
                  build_section({5, 0, 0, 0, 7, 0x7f, 0xef, 0xfe, 0, 0, 1, 0, 0xfe, 0, 0, 2, 0})),
              ElementsAre(FieldsAre(_, splice_out, 7, 256 + 16, 512, 0, none)));
  EXPECT_THAT(parse_splice_cues(build_section({5, 0, 0, 0, 7, 0x7f, 0x5f})),
              ElementsAre(FieldsAre(_, splice_in, 7, std::nullopt, std::nullopt, 0, none)));
  EXPECT_EQ(parse_splice_cues(build_section({5, 0, 0, 0, 7, 0xff})).at(0).kind, other);
}

TEST(SpliceCueTest, ClassifiesATimeSignalByItsSegmentationType) {
  EXPECT_THAT(
      parse_splice_cues(build_time_signal(0x34)),
      ElementsAre(FieldsAre(_, splice_out, 9, (std::int64_t{1} << 32) + 16, 512, 0x34, none)));
  EXPECT_EQ(parse_splice_cues(build_time_signal(0x35)).at(0).kind, splice_in);
  EXPECT_EQ(parse_splice_cues(build_time_signal(0x10)).at(0).kind, other);
}

TEST(SpliceCueTest, ATimeSignalHasOneCueForEachSegmentationDescriptor) {
  const auto build_descriptor = [](std::uint8_t event_id, std::uint8_t type) {
    return Bytes{2, 15, 'C', 'U', 'E', 'I', 0, 0, 0, event_id, 0x7f, 0xbf, 0, 0, type, 0, 0};
  };
  const Bytes section = build_section(
      {6, 0xfe, 0, 0, 0, 1}, join_bytes({build_descriptor(2, 0x31), build_descriptor(9, 0x10),
                                         build_descriptor(3, 0x30)}));
  const std::vector<SpliceCue> cues = parse_splice_cues(section);
  ASSERT_THAT(cues, ElementsAre(FieldsAre(section, splice_in, 2, 17, _, 0x30, none),
                                FieldsAre(section, splice_out, 3, 17, _, 0x30, none)));
  EXPECT_FALSE(is_same_event(cues[1], cues[0]));
}

TEST(SpliceCueTest, IgnoresHeartbeatsAndTruncatedSections) {
  EXPECT_THAT(parse_splice_cues(build_section({0})), IsEmpty());
  const Bytes section = build_time_signal(0x34);
  for (std::size_t size = 0; size < section.size(); ++size) {
    EXPECT_THAT(parse_splice_cues(ByteView(section).first(size)), IsEmpty()) << size;
  }
}

}  // namespace
}  // namespace fogrelay::containers
