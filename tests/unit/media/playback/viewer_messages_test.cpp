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

TEST(ViewerMessagesTest, SilenceTimeoutCountsFromTheLastHeldChunk) {
  ViewerMessages messages({});
  messages.handle_chunk(TimePoint{0s});
  messages.handle_held_chunk(TimePoint{2s});
  messages.handle_timeout(TimePoint{4s});
  EXPECT_EQ(messages.get_interruption(), "");
  messages.handle_timeout(TimePoint{5s});
  EXPECT_THAT(messages.get_interruption(), HasSubstr("interrupted at its source"));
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

TEST(ViewerMessagesTest, OutageOffersTheCdnsAfterThePlayersDelayAndUntilAChunkPlays) {
  ViewerMessages messages({});
  messages.set_cdn_fallback(create_cdn_fallback({.cdn_playlist_url = "https://a/{stream}/i.m3u8",
                                                 .backup_cdn_playlist_url = "https://b/{stream}",
                                                 .cdn_spread = 8s,
                                                 .cdn_max_bitrate_kbps = 900},
                                                "derby", 0.25));
  messages.handle_notice(TimePoint{0s}, PlayerNotice::servers_unreachable, "https://signed/");
  EXPECT_EQ(messages.get_overflow_url(TimePoint{1999ms}), std::nullopt);
  EXPECT_EQ(
      messages.list_overflow_urls(TimePoint{2s}),
      (std::vector<std::string>{"https://signed/", "https://a/derby/i.m3u8", "https://b/derby"}));
  EXPECT_EQ(messages.get_cdn_max_rate(), Bitrate{900'000});
  messages.handle_chunk(TimePoint{3s});
  EXPECT_EQ(messages.get_overflow_url(TimePoint{3s}), std::nullopt);

  messages.handle_notice(TimePoint{4s}, PlayerNotice::access_denied, "");
  messages.handle_notice(TimePoint{5s}, PlayerNotice::servers_unreachable, "");
  EXPECT_EQ(messages.get_overflow_url(TimePoint{20s}), std::nullopt);
  messages.handle_notice(TimePoint{21s}, PlayerNotice::waiting, "");
  EXPECT_EQ(messages.get_overflow_url(TimePoint{22s}), "https://a/derby/i.m3u8");
  EXPECT_EQ(messages.get_cdn_max_rate(), Bitrate{});
}

class CdnOfferTest : public testing::Test {
 protected:
  CdnOfferTest() {
    messages.set_cdn_fallback({.playlist_urls = public_urls, .delay = 1s});
    messages.handle_chunk(TimePoint{0s});
  }

  // After the timeouts of the first 10 s from `start_time`.
  std::vector<std::string> list_later_urls(TimePoint start_time) {
    for (TimePoint now = start_time; now < start_time + 10s; now += 100ms)
      messages.handle_timeout(now);
    return messages.list_overflow_urls(start_time + 10s);
  }

  std::vector<std::string> public_urls{"https://public/"};
  std::string signed_url = "https://cdn/signed/1-" + std::string(32, '0') + "/main/index.m3u8";
  ViewerMessages messages{{}};
};

TEST_F(CdnOfferTest, SignedUrlGoesFirstOnlyWhileAnEdgeCanRenewIt) {
  messages.handle_notice(TimePoint{1s}, PlayerNotice::waiting, signed_url);
  EXPECT_THAT(list_later_urls(TimePoint{1s}), testing::ElementsAre(signed_url, public_urls[0]));
  messages.handle_notice(TimePoint{20s}, PlayerNotice::servers_unreachable, "");
  EXPECT_THAT(list_later_urls(TimePoint{20s}), testing::ElementsAre(public_urls[0], signed_url));
}

TEST_F(CdnOfferTest, OutageOfTheOriginsOffersThePublicUrlsUntilAChunkPlays) {
  EXPECT_EQ(list_later_urls(TimePoint{0s}), public_urls);
  messages.handle_chunk(TimePoint{10s});
  EXPECT_EQ(messages.get_overflow_url(TimePoint{10s}), std::nullopt);
}

TEST_F(CdnOfferTest, DenialDuringASilenceWithdrawsThePublicUrls) {
  ASSERT_EQ(list_later_urls(TimePoint{0s}), public_urls);
  messages.handle_notice(TimePoint{10s}, PlayerNotice::access_denied, "");
  EXPECT_EQ(messages.get_overflow_url(TimePoint{10s}), std::nullopt);
  EXPECT_THAT(list_later_urls(TimePoint{10s}), testing::IsEmpty());
  messages.handle_suspension();
  EXPECT_EQ(messages.get_interruption_cause(), "denied");
}

TEST_F(CdnOfferTest, BreakOffersThePublicUrlsOnlyWhileNoEdgeAnswers) {
  messages.handle_notice(TimePoint{1s}, PlayerNotice::ended, "");
  EXPECT_THAT(list_later_urls(TimePoint{1s}), testing::IsEmpty());
  messages.set_servers_unreachable(true);
  EXPECT_EQ(list_later_urls(TimePoint{20s}), public_urls);
  messages.set_servers_unreachable(false);
  EXPECT_THAT(list_later_urls(TimePoint{40s}), testing::IsEmpty());
}

TEST(ViewerMessagesTest, UnansweredJoinOffersThePublicUrlsAfterASecond) {
  ViewerMessages messages({});
  messages.set_cdn_fallback({.playlist_urls = {"https://public/"}, .delay = 8s});
  messages.enable_join_timeout();
  messages.handle_timeout(TimePoint{0s});
  EXPECT_EQ(messages.get_overflow_url(TimePoint{999ms}), std::nullopt);
  EXPECT_EQ(messages.get_overflow_url(TimePoint{1s}), "https://public/");
  messages.handle_notice(TimePoint{2s}, PlayerNotice::admitted, "");
  EXPECT_EQ(messages.get_overflow_url(TimePoint{2s}), std::nullopt);
}

TEST(ViewerMessagesTest, CmafRecordsAreNotParsedAsMpegTs) {
  containers::TsBuilder builder;
  ViewerMessages messages({});
  messages.handle_chunk(TimePoint{0s},
                        {.payload = builder.build_video(0, containers::h264_keyframe),
                         .preamble = builder.build_tables(),
                         .format = TrackFormat::cmaf});
  messages.handle_chunk(TimePoint{3s},
                        {.payload = builder.build_audio(0), .format = TrackFormat::cmaf});
  messages.handle_timeout(TimePoint{4s});
  EXPECT_EQ(messages.get_interruption(), "");
}

TEST(ViewerMessagesTest, CdnUrlWithoutAStreamNameServesOnlyTheFirstStream) {
  const Settings settings{.cdn_playlist_url = "https://a/i.m3u8",
                          .backup_cdn_playlist_url = "https://b/{stream}/i.m3u8"};
  EXPECT_EQ(create_cdn_fallback(settings, "", 0).playlist_urls,
            (std::vector<std::string>{"https://a/i.m3u8", "https://b/i.m3u8"}));
  EXPECT_EQ(create_cdn_fallback(settings, "derby", 0).playlist_urls,
            std::vector<std::string>{"https://b/derby/i.m3u8"});
}

}  // namespace
}  // namespace fogrelay::playback
