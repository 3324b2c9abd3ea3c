#include <gtest/gtest.h>

#include "media/cmaf_ingest/hls_parser.h"
#include "media/cmaf_ingest/mpd_parser.h"

namespace fogrelay::cmaf_ingest {
namespace {

TEST(HlsParserTest, AudioOnlyVariantIsARenditionOnlyWithoutAVideo) {
  const std::string audio = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=32000,CODECS=\"mp4a.40.2\"\na\n";
  const std::string video = "#EXT-X-STREAM-INF:BANDWIDTH=9000,CODECS=\"mp4a.40.2,avc1.42\"\nv\n";
  const MultivariantPlaylist playlist = parse_multivariant_playlist(audio + video);
  ASSERT_EQ(playlist.variants.size(), 1U);
  EXPECT_EQ(playlist.variants.front().uri, "v");
  EXPECT_EQ(parse_multivariant_playlist(audio).variants.size(), 1U);
}

TEST(HlsParserTest, BandwidthMayHaveAFraction) {
  const auto playlist =
      parse_multivariant_playlist("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=464000.5\nv\n");
  EXPECT_EQ(playlist.variants.front().bandwidth, Bitrate{464'000});
}

TEST(MpdParserTest, ElementsMayHaveANamespacePrefix) {
  const Mpd mpd =
      parse_mpd(R"(<d:MPD xmlns:d="urn:mpeg:dash:schema:mpd:2011"><d:Period><d:AdaptationSet )"
                R"(contentType="video"><d:SegmentTemplate media="$Number$" duration="2"/>)"
                R"(<d:Representation id="v"/></d:AdaptationSet></d:Period></d:MPD>)");
  EXPECT_EQ(mpd.periods.front().videos.front().id, "v");
}

TEST(MpdParserTest, InfiniteAvailabilityOffsetStatesNoChunks) {
  const Mpd mpd = parse_mpd(
      R"(<MPD><Period><AdaptationSet contentType="video"><SegmentTemplate media="$Number$" )"
      R"(duration="2" availabilityTimeOffset="INF"/><Representation/></AdaptationSet></Period></MPD>)");
  const Representation& video = mpd.periods.front().videos.front();
  EXPECT_FALSE(video.is_chunked());
  EXPECT_EQ(video.find_latest_segment(5s)->number, 2U);
}

}  // namespace
}  // namespace fogrelay::cmaf_ingest
