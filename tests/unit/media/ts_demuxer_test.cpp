#include "media/ts/ts_demuxer.h"

#include <gmock/gmock.h>

#include "unit/media/ts_builder.h"

namespace fogrelay {
namespace {

using testing::ElementsAre;
using testing::Pair;

struct RecordedFrames final : FrameOutput {
  void handle_video_frame(Codec /*codec*/, std::int64_t pts, std::int64_t /*dts*/,
                          ByteView bytes) override {
    video.emplace_back(pts, Bytes(bytes.begin(), bytes.end()));
  }
  void handle_audio_frame(const AacConfig& /*config*/, std::int64_t pts, ByteView bytes) override {
    audio.emplace_back(pts, Bytes(bytes.begin(), bytes.end()));
  }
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

TEST(TsDemuxerTest, TimesAdtsFramesThatShareOrSpanPesPackets) {
  TsBuilder builder;
  RecordedFrames frames;
  TsDemuxer demuxer(frames);
  demuxer.demux_packets(builder.build_tables());
  const Bytes stream = join_bytes({adts_frame, adts_frame, adts_frame});
  demuxer.demux_packets(builder.build_audio(1000, {stream.begin(), stream.begin() + 18}));
  demuxer.demux_packets(builder.build_audio(5000, {stream.begin() + 18, stream.end()}));
  const Bytes payload{1, 2, 3};
  EXPECT_THAT(frames.audio,
              ElementsAre(Pair(1000, payload), Pair(2920, payload), Pair(5000, payload)));
}

}  // namespace
}  // namespace fogrelay
