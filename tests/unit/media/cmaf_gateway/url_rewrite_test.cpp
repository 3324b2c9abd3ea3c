// The secret path is added to each URL that resolves to the gateway, and to no other.
#include "media/cmaf_gateway/url_rewrite.h"

#include <gtest/gtest.h>

namespace fogrelay::cmaf_gateway {
namespace {

// In `pattern`, "[OLD]" marks the text that the gateway's origin and secret path must replace, and
// "{OLD}" text that must be removed.
void expect_rewrite(std::string_view pattern) {
  std::string manifest;
  std::string expected;
  bool is_marked = false;
  for (const char character : pattern) {
    if (std::string_view{"[]{}"}.find(character) != std::string_view::npos) {
      is_marked = !is_marked;
      if (character == '[') expected += "http://box/SECRET";
    } else {
      manifest += character;
      if (!is_marked) expected += character;
    }
  }
  EXPECT_EQ((UrlRewrite{"https://cdn", "http://box", "/SECRET"}.rewrite_urls(manifest)), expected);
}

TEST(UrlRewriteTest, PlaylistUrlsOfTheSourceStayBelowTheSecretPath) {
  expect_rewrite(
      "#EXTM3U\r\n#EXT-X-MAP:URI=\"[]/init.mp4\",BYTERANGE=\"1@0\"\r\n[]/1.m4s\r\n2.m4s\n"
      "[https://CDN]/3.m4s\n[//cdn]/4.m4s\n#EXT-X-PART:DURATION=1,URI=\"[https://cdn]/5.m4s\"\n");
}

TEST(UrlRewriteTest, PlaylistUrlsOfOtherHostsAreUnchanged) {
  expect_rewrite(
      "#EXTM3U\nhttps://ads/1.m4s?from=https://cdn/a&to=http://box/b\n//ads/2.m4s\n"
      "https://cdn.ads/3.m4s\nhttps://cdn@ads/4.m4s\n#EXT-X-SESSION-DATA:VALUE=\"/a\"\n"
      "{#EXT-X-CONTENT-STEERING:SERVER-URI=\"/steering\"}\n");
}

TEST(UrlRewriteTest, MpdUrlsAreFoundInAnySpelling) {
  expect_rewrite(R"(<?xml version="1.0"?><!-- <BaseURL>/comment</BaseURL> --><d:MPD>
    <d:Location> []/live.mpd</d:Location><PatchLocation ttl="1">[https://cdn]/patch</PatchLocation>
    <d:BaseURL serviceLocation="a>b">[]/final/</d:BaseURL>
    {<ContentSteering>/steering</ContentSteering>}<Period xlink:href="[]/period"/>
    <Period><AdaptationSet><SegmentTemplate media = '[]/$Number$.m4s' initialization="init.mp4"/>
    <Representation id="/1"/></AdaptationSet></Period><UTCTiming value="[]/time"/></d:MPD>)");
}

TEST(UrlRewriteTest, MpdUrlsBelowAnotherHostsBaseAreUnchanged) {
  expect_rewrite(R"(<MPD><Period><BaseURL>https://ads/?from=https://cdn/</BaseURL>
    <AdaptationSet><BaseURL>/video/</BaseURL>
    <Representation><SegmentTemplate media="/1.m4s"/></Representation>
    <Representation><BaseURL>[https://cdn]/</BaseURL><SegmentList><SegmentURL media="[]/2.m4s"/>
    </SegmentList></Representation></AdaptationSet></Period></MPD>)");
  expect_rewrite(R"(<MPD><Period><SegmentTemplate media="/1.m4s"/><AdaptationSet>
    <Representation><BaseURL>//ads/</BaseURL></Representation></AdaptationSet></Period></MPD>)");
}

// A relative result would resolve against the other base URL too.
TEST(UrlRewriteTest, TemplateWithALocalAndAnotherBaseNamesTheGateway) {
  expect_rewrite(R"(<MPD><BaseURL>https://backup/</BaseURL><BaseURL>./</BaseURL><Period>
    <SegmentTemplate media="[]/1.m4s"/><AdaptationSet><Representation/></AdaptationSet></Period></MPD>)");
}

TEST(UrlRewriteTest, WithoutASecretPathOnlyAbsoluteUrlsChange) {
  const UrlRewrite rewrite{"https://cdn", "http://box"};
  const std::string start = "#EXTM3U\n#EXT-X-CONTENT-STEERING:SERVER-URI=\"/s\"\n/1.m4s\n";
  EXPECT_EQ(rewrite.rewrite_urls(start + "https://cdn/2.m4s"), start + "http://box/2.m4s");
}

}  // namespace
}  // namespace fogrelay::cmaf_gateway
