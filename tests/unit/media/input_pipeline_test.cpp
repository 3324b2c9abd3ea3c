#include "media/input_pipeline.h"

#include <gmock/gmock.h>

#include <random>

#include "unit/media/recorded_input.h"
#include "unit/media/ts_builder.h"

namespace fogrelay {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Bytes build_stream(std::uint8_t fill_byte) {
  TsBuilder builder;
  Bytes stream = builder.build_tables();
  for (int index = 0; index < 20; ++index) {
    const Bytes& frame = index % 10 == 0 ? h264_keyframe : h264_predicted_slice;
    append_bytes(stream,
                 builder.build_video(index * 3000, join_bytes({frame, Bytes(900, fill_byte)})));
  }
  return stream;
}

class InputPipelineTest : public testing::Test {
 protected:
  const Bytes first_stream = build_stream(0x47);
  const Bytes second_stream = build_stream(0x22);
  RecordedInput output;
  InputPipeline pipeline{output.get_handler()};
};

TEST_F(InputPipelineTest, OutputDoesNotDependOnHowTheInputIsSplit) {
  pipeline.add_bytes({}, "encoder", first_stream);
  ASSERT_EQ(output.bytes, first_stream);
  ASSERT_EQ(output.random_access_offsets.size(), 2);
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    RecordedInput split_output;
    InputPipeline split_pipeline(split_output.get_handler());
    for (ByteView remaining = first_stream; !remaining.empty();) {
      const std::size_t size = std::min<std::size_t>(random() % (2 + seed * 30), remaining.size());
      split_pipeline.add_bytes({}, "encoder", remaining.first(size));
      remaining = remaining.subspan(size);
    }
    EXPECT_EQ(split_output.bytes, output.bytes) << "seed " << seed;
    EXPECT_EQ(split_output.random_access_offsets, output.random_access_offsets) << "seed " << seed;
  }
}

TEST_F(InputPipelineTest, ResynchronizesAfterInvalidBytes) {
  pipeline.add_bytes({}, "encoder",
                     join_bytes({Bytes(100, 0x47), first_stream, Bytes(77, 1), second_stream}));
  EXPECT_EQ(output.bytes, join_bytes({first_stream, second_stream}));
  EXPECT_THAT(output.discontinuity_offsets, ElementsAre(first_stream.size()));
}

TEST_F(InputPipelineTest, ReplacesASilentSenderWithoutLosingTheFirstPacketsOfTheNext) {
  const Bytes truncated_packet(100, ts_sync_byte);
  pipeline.add_bytes(TimePoint{0ms}, "first", join_bytes({first_stream, truncated_packet}));
  pipeline.add_bytes(TimePoint{10ms}, "second", ByteView(second_stream).first(2000));
  EXPECT_EQ(output.bytes, first_stream);

  pipeline.add_bytes(TimePoint{InputPipeline::takeover_timeout}, "second",
                     ByteView(second_stream).subspan(2000));
  EXPECT_EQ(output.bytes, join_bytes({first_stream, second_stream}));
  EXPECT_THAT(output.discontinuity_offsets, ElementsAre(first_stream.size()));
}

TEST_F(InputPipelineTest, ReplacesAClosedSenderAtOnce) {
  pipeline.add_bytes({}, "first", first_stream);
  pipeline.remove_sender("first");
  pipeline.add_bytes({}, "second", second_stream);
  EXPECT_EQ(output.bytes, join_bytes({first_stream, second_stream}));
}

TEST_F(InputPipelineTest, IgnoresAnyNumberOfOtherSendersWhileOneIsActive) {
  Bytes expected_bytes;
  for (int index = 0; index < 50; ++index) {
    const TimePoint now{index * 100ms};
    pipeline.add_bytes(now, "active", first_stream);
    append_bytes(expected_bytes, first_stream);
    pipeline.add_bytes(now, "standby", second_stream);
    pipeline.add_bytes(now, std::to_string(index), second_stream);
  }
  EXPECT_EQ(output.bytes, expected_bytes);
}

TEST_F(InputPipelineTest, InvalidInputDuringAPauseDoesNotReplaceTheSender) {
  pipeline.add_bytes(TimePoint{0s}, "encoder", ByteView(first_stream).first(5000));
  pipeline.add_bytes(TimePoint{5s}, "other", Bytes(5000, 'x'));
  pipeline.add_bytes(TimePoint{5s}, "encoder", ByteView(first_stream).subspan(5000));
  EXPECT_EQ(output.bytes, first_stream);
  EXPECT_THAT(output.discontinuity_offsets, IsEmpty());
}

TEST_F(InputPipelineTest, NamesTheFormatOfInvalidInput) {
  Bytes m2ts;
  for_each_packet(second_stream, [&](ByteView packet) {
    append_bytes(m2ts, Bytes(4, 0));
    append_bytes(m2ts, packet);
  });
  EXPECT_THAT(describe_invalid_input(m2ts), HasSubstr("192 bytes"));
  EXPECT_THAT(describe_invalid_input(to_byte_view("....ftypisom")), HasSubstr("MP4"));
  EXPECT_THAT(describe_invalid_input(h264_keyframe), HasSubstr("raw H.264"));
  EXPECT_THAT(describe_invalid_input(to_byte_view("hi")), HasSubstr("starts with 68 69"));
  EXPECT_THAT(describe_invalid_input({}), HasSubstr("empty"));
}

}  // namespace
}  // namespace fogrelay
