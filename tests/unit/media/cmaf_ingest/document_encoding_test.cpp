#include <gtest/gtest.h>

#include "media/cmaf/document.h"
#include "media/cmaf/number_differences.h"
#include "mock_packager.h"

namespace fogrelay::cmaf {
namespace {

std::string format_playlist(int first_number, int count) {
  std::string text = fmt::format("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:{}\n", first_number);
  for (int number = first_number; number < first_number + count; ++number) {
    text += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}\n#EXTINF:1.92,\nvideo-{}.m4s\n",
                        cmaf_ingest::format_time(number * 1920ms), number);
  }
  return text;
}

TEST(DocumentEncodingTest, NumbersBecomeDifferencesWithinLinesOfOneForm) {
  const std::string text = "a098 5\nb7\na100 4\na102 3";
  EXPECT_EQ(subtract_numbers(text), "a098 5\nb7\na002 9\na002 9");
  EXPECT_EQ(restore_numbers(subtract_numbers(text)), text);
}

TEST(DocumentEncodingTest, PlaylistOfFourHoursHasASmallSnapshotAndSmallDifferences) {
  const std::string base = format_playlist(100, 7500);
  const Document document{"/video.m3u8", format_playlist(101, 7500)};
  const Bytes snapshot = encode_compact_document(document);
  const Bytes difference = encode_document(document, base);
  EXPECT_LT(snapshot.size(), 4000U);
  EXPECT_LT(difference.size(), 1000U);
  EXPECT_TRUE(decode_content(parse_document(snapshot).value(), "") == document.content);
  EXPECT_TRUE(decode_content(parse_document(difference).value(), base) == document.content);
}

}  // namespace
}  // namespace fogrelay::cmaf
