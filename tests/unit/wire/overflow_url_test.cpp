#include "wire/overflow_url.h"

#include <gmock/gmock.h>

namespace fogrelay {
namespace {

constexpr Duration issue_time = 1'800'000'100s;  // 100 s after a full hour.
const KeyRing keys = *make_key_ring({1});

std::string create_url(std::string_view operator_url, std::string_view stream_name = "second",
                       Duration wall_time = issue_time) {
  return create_overflow_url(operator_url, {stream_name, 2, wall_time, 300s}, keys);
}

bool is_accepted(std::string_view url, Duration wall_time = issue_time,
                 const KeyRing& ring = keys) {
  const std::optional<SignedPath> path = parse_signed_path(url);
  return path && verify_signed_path(*path, ring, wall_time);
}

TEST(OverflowUrlTest, NamesTheViewersStreamAndKeepsThePrefixAndTheQuery) {
  const std::string url = create_url("https://cdn.example/signed/index.m3u8?a=/index.m3u8");
  EXPECT_THAT(url, testing::MatchesRegex(R"(https://cdn\.example/signed/signed/1800000600-)"
                                         R"([0-9a-f]{32}/second/index\.m3u8\?a=/index\.m3u8)"));
  EXPECT_TRUE(is_accepted(url));
  EXPECT_EQ(create_url("https://cdn.example/index.m3u8", ""), "");
}

TEST(OverflowUrlTest, IsConstantForAKeyIntervalAndExpiresAfterTheNext) {
  const std::string url = create_url("/index.m3u8");
  EXPECT_EQ(create_url("/index.m3u8", "second", issue_time + 199s), url);
  EXPECT_NE(create_url("/index.m3u8", "second", issue_time + 200s), url);
  EXPECT_TRUE(is_accepted(url, issue_time + 499s));
  EXPECT_FALSE(is_accepted(url, issue_time + 500s));
}

TEST(OverflowUrlTest, RejectsEveryChangeOfTheExpiryTheSignatureOrTheStream) {
  const std::string url = create_url("/index.m3u8");
  EXPECT_EQ(parse_signed_path(url).value().resource_path, "/second/index.m3u8");
  for (std::size_t index = 0; index <= url.rfind('/'); ++index) {
    std::string changed_url = url;
    changed_url[index] ^= 1;
    EXPECT_FALSE(is_accepted(changed_url)) << changed_url;
    EXPECT_FALSE(is_accepted(url.substr(0, index))) << index;
  }
}

TEST(OverflowUrlTest, IsValidUntilTheNextMatchStarts) {
  for (std::uint32_t serial = 0; serial < 40; serial += 2) {
    const std::string url =
        create_overflow_url("/index.m3u8", {"main", 1, issue_time, 300s, serial}, keys);
    EXPECT_TRUE(is_accepted(url, issue_time + 492s));
    EXPECT_FALSE(is_accepted(url, issue_time + 500s));
    for (std::uint32_t current = std::max(serial, 2U) - 2; current < serial + 14; ++current) {
      EXPECT_EQ(is_of_earlier_match(parse_signed_path(url).value(), current), current > serial + 1);
    }
  }
}

TEST(OverflowUrlTest, NamesOneViewerAndSharesOnlyTheExpiry) {
  for (const std::uint64_t viewer_id : {std::uint64_t{7}, UINT64_MAX}) {
    const std::string url =
        create_overflow_url("/index.m3u8", {"second", 2, issue_time, 300s, 0, viewer_id}, keys);
    EXPECT_TRUE(is_accepted(url));
    EXPECT_EQ(parse_signed_path(url).value().viewer_id, viewer_id);
    EXPECT_EQ(parse_signed_path(url).value().expiry_s, 1'800'000'600);
  }
}

TEST(OverflowUrlTest, IsValidUntilItsKeyGenerationIsRetired) {
  const std::string url = create_url("/index.m3u8");
  const KeyRing rotated = keys.stage_generation({2}, {3}).activate_generation();
  EXPECT_TRUE(is_accepted(url, issue_time, rotated));
  EXPECT_FALSE(is_accepted(url, issue_time, rotated.retire_generations()));
}

TEST(OverflowUrlTest, OffersAFixedUrlOnlyIfThereIsOneStream) {
  const std::string url = "https://other.example/live.m3u8";
  EXPECT_EQ(create_overflow_url(url, {"main", 1, issue_time}, keys), url);
  EXPECT_EQ(create_overflow_url(url, {"main", 2, issue_time}, keys), "");
  EXPECT_EQ(create_overflow_url("", {"main", 1, issue_time}, keys), "");
}

}  // namespace
}  // namespace fogrelay
