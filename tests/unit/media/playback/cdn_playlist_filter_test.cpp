#include "media/playback/cdn_playlist_filter.h"

#include <gmock/gmock.h>

namespace fogrelay::playback {
namespace {

constexpr const char* segment = "#EXTINF:2,\nsegment.m4s\n";
constexpr const char* discontinuity = "#EXT-X-DISCONTINUITY\n";

std::string format_playlist(int first_sequence, const std::string& further_lines = "") {
  return "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n#EXT-X-MEDIA-"
         "SEQUENCE:" +
         std::to_string(first_sequence) + "\n#EXT-X-MAP:URI=\"first.mp4\"\n" + segment + segment +
         further_lines;
}

std::optional<std::string> apply_filter(CdnPlaylistFilter& filter, const std::string& text,
                                        Duration time = {}) {
  return filter.filter_playlist(TimePoint{time}, "live.m3u8", text);
}

TEST(CdnPlaylistFilterTest, PlaylistIsUsedOnceItAdvances) {
  CdnPlaylistFilter filter{/*is_known_live=*/false};
  EXPECT_EQ(apply_filter(filter, format_playlist(7)), std::nullopt);
  EXPECT_EQ(apply_filter(filter, format_playlist(8), 2s), format_playlist(8));
  EXPECT_EQ(apply_filter(filter, format_playlist(9), 4s), format_playlist(9));
  EXPECT_EQ(apply_filter(filter, format_playlist(8), 5s), format_playlist(8)) << "a cached copy";
  EXPECT_FALSE(filter.has_discontinuity());
}

TEST(CdnPlaylistFilterTest, StalePlaylistIsRefused) {
  CdnPlaylistFilter filter{/*is_known_live=*/false};
  EXPECT_EQ(apply_filter(filter, format_playlist(7)), std::nullopt);
  EXPECT_EQ(apply_filter(filter, format_playlist(7), 4s), std::nullopt);
  EXPECT_THROW(apply_filter(filter, format_playlist(7), 5s), std::runtime_error);
}

TEST(CdnPlaylistFilterTest, EncryptionIsRefusedAtAnyReload) {
  CdnPlaylistFilter filter{/*is_known_live=*/true};
  EXPECT_TRUE(apply_filter(filter, format_playlist(7, "#EXT-X-KEY:METHOD=NONE\n")));
  EXPECT_THROW(apply_filter(filter, format_playlist(8, "#EXT-X-KEY:METHOD=SAMPLE-AES-CTR\n")),
               std::runtime_error);
}

TEST(CdnPlaylistFilterTest, PlaylistEndsBeforeADiscontinuityOrAnotherInitializationSection) {
  for (const std::string tag : {discontinuity, "#EXT-X-MAP:URI=\"second.mp4\"\n"}) {
    CdnPlaylistFilter filter{/*is_known_live=*/true};
    ASSERT_TRUE(apply_filter(filter, format_playlist(7)));
    EXPECT_EQ(apply_filter(filter, format_playlist(8, tag + segment)),
              format_playlist(8, "\n#EXT-X-ENDLIST\n"));
    EXPECT_TRUE(filter.has_discontinuity());

    CdnPlaylistFilter next_filter{/*is_known_live=*/true};
    EXPECT_EQ(apply_filter(next_filter, format_playlist(8, tag + segment)), std::nullopt);
    EXPECT_TRUE(apply_filter(next_filter, format_playlist(8, tag + segment + segment)));
  }
}

TEST(CdnPlaylistFilterTest, StepOfTheMediaSequenceIsADiscontinuity) {
  for (const int sequence : {0, 20}) {
    CdnPlaylistFilter filter{/*is_known_live=*/true};
    ASSERT_TRUE(apply_filter(filter, format_playlist(7)));
    EXPECT_EQ(apply_filter(filter, format_playlist(sequence)), "#EXTM3U\n#EXT-X-ENDLIST\n");
  }
}

}  // namespace
}  // namespace fogrelay::playback
