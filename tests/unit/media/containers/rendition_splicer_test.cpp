#include "media/containers/splice/rendition_splicer.h"

#include <gmock/gmock.h>

#include "unit/media/containers/ts_builder.h"

namespace fogrelay::containers {
namespace {

using testing::ElementsAre;

class RenditionSplicerTest : public testing::Test {
 protected:
  void add_chunk(std::uint16_t track, const Bytes& payload, const Bytes& preamble = {}) {
    sequence = sequence.get_next();
    splicer.add_chunk({.sequence = sequence,
                       .payload = payload,
                       .random_access_offset = preamble.empty() ? std::nullopt : std::optional(0U),
                       .preamble = preamble,
                       .is_discontinuity = std::exchange(is_discontinuity, false),
                       .track_id = {track},
                       .can_switch = can_switch});
  }
  void add_keyframe(std::uint16_t track, TsBuilder& builder, std::int64_t pts) {
    add_chunk(track, builder.build_video(pts, h264_keyframe), builder.build_tables());
  }
  [[nodiscard]] std::vector<TsPacket> get_packets(std::uint16_t pid) const {
    std::vector<TsPacket> packets;
    for_each_packet(output, [&](ByteView bytes) {
      if (parse_ts_packet(bytes).pid == pid) packets.push_back(parse_ts_packet(bytes));
    });
    return packets;
  }
  [[nodiscard]] std::vector<std::int64_t> get_timestamps(std::uint16_t pid) const {
    std::vector<std::int64_t> timestamps;
    for (const TsPacket& packet : get_packets(pid)) {
      if (const auto dts = read_dts(packet)) timestamps.push_back(*dts);
    }
    return timestamps;
  }
  [[nodiscard]] static ProgramTracker read_tables(ByteView packets) {
    ProgramTracker tracker;
    for_each_packet(packets,
                    [&](ByteView bytes) { tracker.handle_packet(parse_ts_packet(bytes)); });
    return tracker;
  }

  TsBuilder first;
  TsBuilder second{.pmt_pid = 0x100,
                   .video_pid = 0x101,
                   .audio_pid = 0x200,
                   .program_number = 9,
                   .listed_program_numbers = {9}};
  bool can_switch = true;
  bool is_discontinuity = false;
  SequenceNumber sequence;
  Bytes output;
  Bytes last_preamble;
  RenditionSplicer splicer{[this](const PlayedChunk& chunk) {
    append_bytes(output, chunk.payload);
    if (chunk.random_access_offset)
      last_preamble.assign(chunk.preamble.begin(), chunk.preamble.end());
  }};
};

TEST_F(RenditionSplicerTest, PassesOneRenditionThroughWithoutDelayEvenAfterASkip) {
  can_switch = false;
  const Bytes frame = first.build_video(0, h264_keyframe);
  add_chunk(0, frame, first.build_tables());
  EXPECT_TRUE(splicer.handle_skip(sequence.get_next()));
  add_chunk(0, frame);
  EXPECT_EQ(output, join_bytes({frame, frame}));
}

TEST_F(RenditionSplicerTest, OutputsEachId3TagOnceAcrossASwitch) {
  const Bytes pmt_body{0xe1, 0, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0, 0x15, 0xe2, 0, 0xf0, 0};
  TsBuilder other;
  const auto build_tag = [](TsBuilder& builder, std::int64_t pts) {
    return builder.build_metadata(0x200, pts, Bytes(200));
  };
  add_chunk(0, first.build_video(0, h264_keyframe), first.build_tables(pmt_body));
  add_chunk(0, build_tag(first, 3000));
  Bytes truncated_tag = build_tag(first, 6000);
  truncated_tag.resize(ts_packet_size);
  add_chunk(0, truncated_tag);
  Bytes preamble = other.build_tables(pmt_body);
  for (const std::int64_t pts : {3001, 6001, 9001}) append_bytes(preamble, build_tag(other, pts));
  add_chunk(1, other.build_video(12000, h264_keyframe), preamble);
  add_chunk(1, build_tag(other, 9001));  // The encoder's own repetition.
  splicer.flush_packets();
  EXPECT_THAT(get_timestamps(0x200), ElementsAre(3000, 6001, 9001, 9001));
  EXPECT_EQ(get_packets(0x200).size(), 8);
}

TEST_F(RenditionSplicerTest, HoldsOnlyTheLatestFrameAndChangesNoByteBeforeASwitch) {
  const Bytes start = join_bytes({first.build_video(0, h264_keyframe), first.build_audio(0)});
  const Bytes end = first.build_video(3000, h264_predicted_slice);
  add_chunk(0, start, first.build_tables());
  add_chunk(0, end);
  EXPECT_FALSE(splicer.handle_skip({1}));  // A late report of an earlier chunk.
  EXPECT_EQ(output, start);
  splicer.flush_packets();
  EXPECT_EQ(output, join_bytes({start, end}));
}

TEST_F(RenditionSplicerTest, VideoThatStopsDoesNotHoldTheAudio) {
  add_keyframe(0, first, 0);
  for (int index = 0; index < 10; ++index) add_chunk(0, first.build_audio(1920 * index));
  EXPECT_EQ(get_timestamps(first.audio_pid).size(), 10U);
}

TEST_F(RenditionSplicerTest, RemapsARenditionThatAppearsLaterAndItsPreambles) {
  can_switch = false;
  add_keyframe(0, first, 0);
  add_keyframe(1, second, 3000);
  add_keyframe(1, second, 6000);
  splicer.flush_packets();
  EXPECT_THAT(get_timestamps(first.video_pid), ElementsAre(0, 3000, 6000));
  EXPECT_EQ(read_tables(last_preamble).get_pmt().section,
            read_tables(first.build_tables()).get_pmt().section);
}

TEST_F(RenditionSplicerTest, AnotherCodecGetsTheNextPmtVersion) {
  add_keyframe(0, first, 0);
  second.video_stream_type = 0x24;
  add_keyframe(1, second, 3000);
  const ProgramTracker tracker = read_tables(output);
  EXPECT_EQ(tracker.get_program().video.value().codec, Codec::hevc);
  EXPECT_EQ(tracker.get_program().video->pid, first.video_pid);
  EXPECT_EQ((tracker.get_pmt().section.at(5) >> 1) & 0x1f, 1);
}

TEST_F(RenditionSplicerTest, RemovesRepeatedAudioFramesAndTheRestOfAnEarlierPesPacket) {
  add_keyframe(0, first, 0);
  add_chunk(0, first.build_audio(0, join_bytes({adts_frame, adts_frame})));
  add_keyframe(1, second, 3000);
  Bytes tail = second.build_audio(-1920, Bytes(300));
  erase_prefix(tail, ts_packet_size);
  add_chunk(1, join_bytes({tail, second.build_audio(0),
                           second.build_audio(1920, join_bytes({adts_frame, adts_frame})),
                           second.build_audio(5760)}));
  splicer.flush_packets();
  EXPECT_THAT(get_timestamps(first.audio_pid), ElementsAre(0, 3840, 5760));
  const std::vector<TsPacket> packets = get_packets(first.audio_pid);
  ASSERT_EQ(packets.size(), 3U);
  EXPECT_EQ(packets[1].payload.size(), packets[2].payload.size());
  EXPECT_EQ(packets[2].continuity_counter, 2);
}

TEST_F(RenditionSplicerTest, DropsTheLastFrameOfARenditionThatHasStopped) {
  add_keyframe(0, first, 0);
  add_chunk(0, first.build_video(3000, h264_predicted_slice));
  splicer.handle_gap();
  add_keyframe(1, second, 90000);
  splicer.flush_packets();
  EXPECT_THAT(get_timestamps(first.video_pid), ElementsAre(0, 90000));
  EXPECT_EQ(get_packets(first.video_pid).back().continuity_counter, 1);
}

TEST_F(RenditionSplicerTest, DropsIncompleteFramesAtADiscontinuityAndKeepsEarlierTimestamps) {
  add_keyframe(0, first, 90000);
  Bytes packets = first.build_video(93000, h264_predicted_slice);
  append_bytes(packets, first.build_audio(90000));
  append_bytes(packets, ByteView{first.build_audio(91920, Bytes(300))}.first(ts_packet_size));
  add_chunk(0, packets);
  is_discontinuity = true;
  add_keyframe(0, first, 0);
  add_chunk(0, first.build_audio(0));
  splicer.flush_packets();
  for (const std::uint16_t pid : {first.video_pid, first.audio_pid}) {
    EXPECT_THAT(get_timestamps(pid), ElementsAre(90000, 0));
    EXPECT_EQ(get_packets(pid).back().continuity_counter, 1);
  }
}

TEST_F(RenditionSplicerTest, FlagsOnlyAPcrThatStepsBack) {
  first.pcr_pid = 0x300;
  second.pcr_pid = 0x301;
  for (const auto& [track, pcr] : {std::pair{0, 5000}, {1, 4000}, {0, 6000}}) {
    TsBuilder& builder = track == 0 ? first : second;
    add_chunk(track, build_pcr_packet(*builder.pcr_pid, pcr), builder.build_tables());
  }
  const auto has_flag = [](bool is_set) {
    return testing::Field(&TsPacket::has_discontinuity_indicator, is_set);
  };
  EXPECT_THAT(get_packets(0x300), ElementsAre(has_flag(false), has_flag(true), has_flag(false)));
}

}  // namespace
}  // namespace fogrelay::containers
