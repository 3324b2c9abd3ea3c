#include "media/containers/splice/decoder_feed.h"

#include <gtest/gtest.h>

#include "unit/media/containers/ts_builder.h"

namespace fogrelay::containers {
namespace {

constexpr std::int64_t frame_duration = 3600;

// `calls` has the index of each delivered frame, and a word for each other callback.
class DecoderFeedTest : public testing::Test {
 protected:
  void add_frames(std::initializer_list<std::int64_t> indices, bool starts_with_keyframe = false) {
    for (const std::int64_t index : indices) {
      const bool is_keyframe = std::exchange(starts_with_keyframe, false);
      const Bytes preamble = is_keyframe ? builder.build_tables() : Bytes{};
      const Bytes payload = builder.build_video(index * frame_duration,
                                                is_keyframe ? h264_keyframe : h264_predicted_slice);
      sequence = sequence.get_next();
      feed.add_chunk({}, {.sequence = sequence,
                          .payload = payload,
                          .random_access_offset = is_keyframe ? std::optional(0U) : std::nullopt,
                          .preamble = preamble,
                          .is_discontinuity = std::exchange(is_discontinuity, false),
                          .track_id = track_id,
                          .can_switch = can_switch,
                          .frame_end_mask = frame_end_mask});
    }
  }
  void start_rendition(std::uint16_t id) {
    feed.start_rendition(track_id = {id});
    calls += "rendition ";
  }
  void add_keyframe(ByteView preamble, ByteView payload) {
    sequence = sequence.get_next();
    feed.add_chunk({}, {.sequence = sequence,
                        .payload = payload,
                        .random_access_offset = 0,
                        .preamble = preamble,
                        .track_id = track_id,
                        .can_switch = can_switch});
  }
  void record_frames(ByteView packets) {
    append_bytes(output, packets);
    for_each_packet(packets, [this](ByteView packet) {
      if (const auto dts = read_dts(parse_ts_packet(packet))) {
        calls += std::to_string(*dts / frame_duration) + " ";
      }
    });
  }

  TsBuilder builder;
  SequenceNumber sequence;
  TrackId track_id;
  bool can_switch = false;
  std::uint64_t frame_end_mask = 0;
  bool is_discontinuity = false;
  std::string calls;
  Bytes output;
  DecoderFeed feed{{.handle_data = [this](ByteView packets) { record_frames(packets); },
                    .handle_discontinuity = [this] { calls += "discontinuity "; }}};
};

TEST_F(DecoderFeedTest, RenditionCallbackSeparatesTheRenditionsAndAStoppedOneIsALoss) {
  can_switch = true;
  start_rendition(0);
  add_frames({0, 1, 2}, true);
  start_rendition(1);
  add_frames({3, 4, 5}, true);
  feed.handle_gap();
  start_rendition(0);
  add_frames({25, 26}, true);
  EXPECT_EQ(calls, "rendition 0 1 2 rendition 3 4 rendition discontinuity 25 ");
}

TEST_F(DecoderFeedTest, AStoppedRenditionDeliversItsLastWholeFrame) {
  can_switch = true;
  frame_end_mask = 1;
  add_frames({0, 1, 2}, true);
  feed.handle_gap();
  start_rendition(1);
  EXPECT_EQ(calls, "0 1 2 rendition ");
}

TEST_F(DecoderFeedTest, AStoppedRenditionOmitsALastFrameThatTheOriginHasNotConfirmed) {
  can_switch = true;
  frame_end_mask = 0b110;
  add_frames({0, 1, 2}, true);
  feed.handle_gap();
  start_rendition(1);
  add_frames({3}, true);  // Its mask concerns another track.
  EXPECT_EQ(calls, "0 1 rendition discontinuity ");
}

TEST_F(DecoderFeedTest, TheFrameBeforeASkipInALadderFollowsOnlyIfALaterChunkConfirmsIt) {
  can_switch = true;
  add_frames({0, 1, 2}, true);
  for (const auto& [mask, index] : {std::pair{0b100, 100}, std::pair{0b1010, 200}}) {
    sequence = sequence.get_next();
    feed.handle_skip(sequence);
    frame_end_mask = mask;
    add_frames({index, index + 1, index + 2}, true);
  }
  EXPECT_EQ(calls, "0 1 2 100 101 200 201 ");
}

TEST_F(DecoderFeedTest, RepeatsTheCodecHeadersOfThePreambleOnlyAfterADiscontinuity) {
  add_frames({0}, true);
  std::int64_t index = 0;
  for (const bool follows_discontinuity : {true, false}) {
    is_discontinuity = follows_discontinuity;
    add_frames({++index});
    output.clear();
    const std::int64_t pts = ++index * frame_duration;
    const Bytes preamble =
        join_bytes({builder.build_tables(), builder.build_video(pts, h264_parameter_sets)});
    add_keyframe(preamble, builder.build_video(pts, h264_idr_slice));
    add_frames({++index});
    EXPECT_EQ(!std::ranges::search(output, h264_parameter_sets).empty(), follows_discontinuity);
  }
}

TEST_F(DecoderFeedTest, ALateSkipReportRepeatsNoAudioFromThePreambleOfALadder) {
  can_switch = true;
  add_frames({0, 1}, true);
  feed.handle_skip({});
  add_keyframe(join_bytes({builder.build_tables(), builder.build_audio(frame_duration)}),
               builder.build_video(2 * frame_duration, h264_keyframe));
  add_frames({3, 4});
  EXPECT_EQ(calls, "0 1 2 3 ");
}

TEST_F(DecoderFeedTest, SimilarStreamsWithDescendingPidsKeepTheirPidsAtASwitch) {
  can_switch = true;
  builder.audio_pid = 0x120;
  const Bytes pmt_body = join_bytes({{0xe1, 0, 0xf0, 0},
                                     {0x1b, 0xe1, 0, 0xf0, 0},
                                     {0x0f, 0xe1, 0x20, 0xf0, 0},
                                     {0x0f, 0xe1, 0x10, 0xf0, 0}});
  for (const std::uint16_t id : {0, 1}) {
    start_rendition(id);
    add_keyframe(builder.build_tables(pmt_body),
                 join_bytes({builder.build_video(id * frame_duration, h264_keyframe),
                             builder.build_audio(id * frame_duration)}));
  }
  start_rendition(0);
  std::map<std::uint16_t, int> packet_counts;
  for_each_packet(output, [&](ByteView packet) { ++packet_counts[parse_ts_packet(packet).pid]; });
  EXPECT_EQ(packet_counts[0x120], 2);
  EXPECT_EQ(packet_counts[0x110], 0);
}

TEST_F(DecoderFeedTest, ALadderContinuesItsAudioBetweenADiscontinuityAndTheNextKeyframe) {
  can_switch = true;
  add_frames({0, 1}, true);
  const Bytes payload =
      join_bytes({builder.build_tables(), builder.build_audio(7 * frame_duration)});
  sequence = sequence.get_next();
  feed.add_chunk(
      {}, {.sequence = sequence, .payload = payload, .is_discontinuity = true, .can_switch = true});
  add_frames({8, 9});
  add_frames({10, 11, 12}, true);
  EXPECT_EQ(calls, "0 discontinuity 7 10 11 ");
}

TEST_F(DecoderFeedTest, AGapIsADiscontinuityUnlessASkipReportsIt) {
  add_frames({0, 1}, true);
  feed.handle_gap();
  sequence = sequence.get_next();
  add_frames({3, 4});
  feed.handle_gap();
  feed.handle_skip(sequence = sequence.get_next());
  calls += "skip ";
  add_frames({6, 7});
  EXPECT_EQ(calls, "0 1 discontinuity 3 4 skip 6 ");
}

TEST_F(DecoderFeedTest, ReportsATimestampStepOnceBeforeItsFirstFrameAndNoSingleWrongTimestamp) {
  add_frames({0, 1, 5000, 3, 1000, 1001, 1002}, true);
  is_discontinuity = true;  // The origin's mark of that step.
  add_frames({1003, 1004}, true);
  is_discontinuity = true;
  add_frames({1005, 1006}, true);
  EXPECT_EQ(calls, "0 1 5000 3 discontinuity 1000 1001 1002 1003 1004 discontinuity 1005 ");
}

TEST_F(DecoderFeedTest, AMatchEndsBeforeTheFrameInProgressAndTheNextStartsAtAKeyframe) {
  add_frames({0, 1, 2}, true);
  feed.end_stream();
  calls += "ended ";
  is_discontinuity = true;
  add_frames({8, 9});
  add_frames({10, 11}, true);
  EXPECT_EQ(calls, "0 1 ended discontinuity 10 ");
}

TEST_F(DecoderFeedTest, DeliversTheLastFramesOfAnEncoderThatHasStopped) {
  add_frames({0, 1000}, true);
  for (const int count : {1, 2}) {
    feed.handle_timeout(TimePoint{count * WholeFrameCursor::max_hold_duration});
  }
  EXPECT_EQ(calls, "0 discontinuity 1000 ");
}

TEST(WholeFrameCursorTest, VideoThatStopsDoesNotHoldTheAudio) {
  TsBuilder builder;
  WholeFrameCursor cursor;
  Bytes input;
  Bytes output;
  for (std::int64_t index = 0; index < 12; ++index) {
    const Bytes payload =
        index == 0 ? builder.build_video(0, h264_keyframe) : builder.build_audio(index);
    append_bytes(input, payload);
    append_bytes(output, cursor.select_bytes({}, {.payload = payload, .random_access_offset = 0}));
  }
  EXPECT_EQ(output, input);
}

}  // namespace
}  // namespace fogrelay::containers
