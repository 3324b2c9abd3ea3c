// An operator's choice between two encoders.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "media/ingest/input_pipeline.h"
#include "unit/media/containers/ts_builder.h"
#include "unit/media/ingest/recorded_input.h"

namespace fogrelay::ingest {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class EncoderSwitchTest : public testing::Test {
 protected:
  // Each encoder sends 10 frames per second, and marks no keyframe.
  void send_frames(Duration duration, std::size_t encoder_count) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 100ms) {
      for (std::size_t index = 0; index < encoder_count; ++index) {
        containers::TsBuilder& builder = builders.at(index);
        pipeline.add_bytes(now, names.at(index), builder.build_tables());
        pipeline.add_bytes(now, names.at(index),
                           builder.build_video(
                               now.time_since_epoch() / 1ms * 90,
                               containers::join_bytes({containers::h264_keyframe, Bytes(900, 1)})));
      }
    }
  }

  std::array<std::string, 2> names{"UDP sender 192.0.2.7:1",
                                   "SRT connection 2 from 192.0.2.70:1 (program 1)"};
  TimePoint now;
  std::array<containers::TsBuilder, 2> builders;
  RecordedInput output;
  InputPipeline pipeline{output.get_handler()};
};

TEST_F(EncoderSwitchTest, PreferredEncoderTakesOverAndReturnsOnlyOnceItIsStable) {
  send_frames(10s, 2);
  EXPECT_THAT(pipeline.list_encoders(now), ElementsAre(FieldsAre("192.0.2.70:1", false, true),
                                                       FieldsAre("192.0.2.7:1", true, true)));
  const auto get_primary_host = [&] {
    const std::vector<EncoderStatus> encoders = pipeline.list_encoders(now);
    return std::ranges::find_if(encoders, &EncoderStatus::is_active)->get_host();
  };
  pipeline.set_preferred_encoder("192.0.2.70");
  send_frames(7s, 2);
  EXPECT_EQ(get_primary_host(), "192.0.2.70");
  EXPECT_EQ(output.discontinuity_offsets.size(), 1);

  for (int index = 0; index < 10; ++index) {
    send_frames(1500ms, 1);
    send_frames(1500ms, 2);
    EXPECT_EQ(get_primary_host(), "192.0.2.7");
  }
  send_frames(7s, 2);
  pipeline.set_preferred_encoder("");
  send_frames(7s, 2);
  EXPECT_EQ(get_primary_host(), "192.0.2.70");
  EXPECT_EQ(output.discontinuity_offsets.size(), 3);
}

TEST_F(EncoderSwitchTest, EncoderWithOnlyAudioIsNotListedAsSending) {
  containers::TsBuilder builder{.video_stream_type = 0};
  for (int index = 0; index < 50; ++index) {
    send_frames(100ms, 1);
    pipeline.add_bytes(
        now, names[1],
        containers::join_bytes({builder.build_tables(), builder.build_audio(index * 9000)}));
  }
  EXPECT_THAT(pipeline.list_encoders(now), ElementsAre(FieldsAre("192.0.2.70:1", false, false),
                                                       FieldsAre("192.0.2.7:1", true, true)));
}

TEST_F(EncoderSwitchTest, FailuresOfAHostAddUpAcrossItsConnections) {
  pipeline.set_default_encoder("192.0.2.70");
  for (int port = 1; port <= 8; ++port) {
    names[1] = fmt::format("SRT connection {0} from 192.0.2.70:{0}", port);
    send_frames(port == 1 ? 20s : 13s, 2);
    if (port % 2 == 1) pipeline.remove_sender(names[1]);
    send_frames(1400ms, 1);
  }
  EXPECT_EQ(output.discontinuity_offsets.size(), 2);
  send_frames(20s, 2);
  EXPECT_EQ(output.discontinuity_offsets.size(), 3);
}

}  // namespace
}  // namespace fogrelay::ingest
