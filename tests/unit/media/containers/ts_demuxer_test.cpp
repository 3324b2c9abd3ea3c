#include "media/containers/ts/ts_demuxer.h"

#include <gmock/gmock.h>

#include "unit/media/containers/ts_builder.h"

namespace fogrelay::containers {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr std::int64_t no_pts = -1;

struct RecordedFrames final : DemuxerOutput {
  static std::pair<std::int64_t, Bytes> copy_frame(const ParsedFrame& frame) {
    return {frame.timestamps ? frame.timestamps->pts : no_pts,
            Bytes(frame.bytes.begin(), frame.bytes.end())};
  }
  void handle_video_frame(const ParsedFrame& frame) override {
    video.push_back(copy_frame(frame));
    damage_flags.push_back(frame.is_damaged);
  }
  void handle_audio_frame(std::uint16_t /*pid*/, const ParsedFrame& frame) override {
    audio.push_back(copy_frame(frame));
  }
  void handle_metadata(const TimedMetadata& /*metadata*/) override { ++tag_count; }
  int tag_count = 0;
  std::vector<bool> damage_flags;
  std::vector<std::pair<std::int64_t, Bytes>> video, audio;
};

TEST(TsDemuxerTest, IgnoresAPartialFirstFrameAndCompletesAFrameAtTheNextOne) {
  TsBuilder builder;
  RecordedFrames frames;
  TsDemuxer demuxer(frames);
  demuxer.demux_packets(builder.build_tables());
  const Bytes large_frame = join_bytes({h264_keyframe, Bytes(1000, 7)});
  demuxer.demux_packets(ByteView(builder.build_video(0, large_frame)).subspan(ts_packet_size));
  demuxer.demux_packets(builder.build_video(3000, large_frame));
  demuxer.demux_packets(builder.build_video(6000, h264_predicted_slice));
  EXPECT_THAT(frames.video, ElementsAre(Pair(3000, large_frame)));
}

TEST(TsDemuxerTest, SplitsAdtsFramesThatShareOrSpanPesPackets) {
  TsBuilder builder;
  RecordedFrames frames;
  TsDemuxer demuxer(frames);
  demuxer.demux_packets(builder.build_tables());
  const Bytes stream = join_bytes({adts_frame, adts_frame, adts_frame});
  demuxer.demux_packets(builder.build_audio(1000, {stream.begin(), stream.begin() + 18}));
  demuxer.demux_packets(builder.build_audio(5000, {stream.begin() + 18, stream.end()}));
  EXPECT_THAT(frames.audio, ElementsAre(Pair(1000, adts_frame), Pair(no_pts, adts_frame),
                                        Pair(5000, adts_frame)));
}

TEST(TsDemuxerTest, MarksOnlyTheFrameThatLostAPacket) {
  TsBuilder builder;
  RecordedFrames frames;
  TsDemuxer demuxer(frames);
  demuxer.demux_packets(builder.build_tables());
  for (std::int64_t index = 0; index < 4; ++index) {
    Bytes packets = builder.build_video(3000 * index, join_bytes({h264_keyframe, Bytes(1000, 7)}));
    packets.resize(packets.size() - (index == 1 ? ts_packet_size : 0));
    demuxer.demux_packets(packets);
  }
  EXPECT_THAT(frames.damage_flags, ElementsAre(false, true, false));
}

TEST(TsDemuxerTest, ReportsTheOnlyTagOfALoopedFileOnceInEachLoop) {
  TsBuilder builder;
  RecordedFrames frames;
  TsDemuxer demuxer(frames);
  const Bytes tag = builder.build_metadata(0x102, 0, {'I', 'D', '3', 4});
  const Bytes file = join_bytes(
      {builder.build_tables({0xe1, 0, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0, 0x15, 0xe1, 2, 0xf0, 0}),
       builder.build_video(0, h264_keyframe), tag, builder.build_video(3000, h264_predicted_slice),
       tag});
  for (int loop_count = 1; loop_count <= 3; ++loop_count) {
    demuxer.demux_packets(file);
    EXPECT_EQ(frames.tag_count, loop_count);
  }
}

}  // namespace
}  // namespace fogrelay::containers
