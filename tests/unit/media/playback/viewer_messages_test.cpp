#include "media/playback/viewer_messages.h"

#include <gmock/gmock.h>

#include "unit/media/containers/ts_builder.h"

namespace fogrelay::playback {
namespace {

using testing::HasSubstr;

TEST(ViewerMessagesTest, DenialLastsThroughOtherNoticesUntilAnEdgeAcceptsTheToken) {
  ViewerMessages messages({});
  messages.handle_notice(TimePoint{0s}, PlayerNotice::access_denied, "the token has expired");
  for (const auto notice : {PlayerNotice::servers_unreachable, PlayerNotice::servers_reachable,
                            PlayerNotice::tcp_fallback}) {
    messages.handle_notice(TimePoint{1s}, notice, {});
  }
  EXPECT_FALSE(messages.is_access_denied(TimePoint{2s}));
  messages.handle_timeout(TimePoint{60s});
  EXPECT_TRUE(messages.is_access_denied(TimePoint{60s}));
  EXPECT_THAT(messages.get_interruption(), HasSubstr("has expired. Get a new viewer token"));

  messages.handle_notice(TimePoint{61s}, PlayerNotice::admitted, {});
  EXPECT_FALSE(messages.is_access_denied(TimePoint{61s}));
  EXPECT_EQ(messages.get_interruption(), "");
}

TEST(ViewerMessagesTest, SilenceIsAttributedToTheSourceOnlyWhileServersAnswer) {
  ViewerMessages messages({});
  messages.handle_chunk(TimePoint{0s});
  messages.handle_notice(TimePoint{2s}, PlayerNotice::servers_unreachable, {});
  messages.handle_timeout(TimePoint{9s});
  EXPECT_THAT(messages.get_interruption(), HasSubstr("servers do not answer"));

  messages.handle_notice(TimePoint{10s}, PlayerNotice::servers_reachable, {});
  messages.handle_timeout(TimePoint{12s});
  EXPECT_EQ(messages.get_interruption(), "");
  messages.handle_timeout(TimePoint{13s});
  EXPECT_THAT(messages.get_interruption(), HasSubstr("interrupted at its source"));

  messages.handle_chunk(TimePoint{14s});
  EXPECT_EQ(messages.get_interruption(), "");
  EXPECT_EQ(messages.get_last_message(), "Playing.");
}

TEST(ViewerMessagesTest, EarlierSlowDownlinkDoesNotExplainLaterSilence) {
  ViewerMessages messages({});
  messages.handle_notice(TimePoint{0s}, PlayerNotice::downlink_too_slow, {});
  messages.handle_chunk(TimePoint{1s});
  messages.handle_timeout(TimePoint{4s});
  EXPECT_THAT(messages.get_interruption(), HasSubstr("interrupted at its source"));
}

TEST(ViewerMessagesTest, VideoThatStopsIsExplainedWhileTheAudioContinues) {
  containers::TsBuilder builder;
  ViewerMessages messages({});
  TimePoint now;
  const auto play_audio = [&] {
    for (const TimePoint end_time = now + 4s; now < end_time; now += 100ms) {
      messages.handle_timeout(now);
      messages.handle_chunk(
          now, {.payload = builder.build_audio(0), .preamble = builder.build_tables()});
    }
  };
  play_audio();
  EXPECT_EQ(messages.get_interruption(), "") << "a program that never had video";
  for (int index = 0; index < 2; ++index) {
    messages.handle_chunk(now, {.payload = builder.build_video(0, containers::h264_keyframe)});
    EXPECT_EQ(messages.get_interruption(), "");
    play_audio();
    EXPECT_THAT(messages.get_interruption(), HasSubstr("interrupted at its source"));
  }
}

}  // namespace
}  // namespace fogrelay::playback
