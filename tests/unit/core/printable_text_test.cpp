#include "core/printable_text.h"

#include <gtest/gtest.h>

namespace fogrelay {
namespace {

TEST(PrintableTextTest, ReplacesEscapesAndInvalidUtf8AndKeepsOneBoundedLine) {
  EXPECT_EQ(make_printable("a\x1b[2J\xff\nsecond line"), "a?[2J?");
  EXPECT_EQ(make_printable(std::string(1000, 'x')).size(), max_printable_size);
}

}  // namespace
}  // namespace fogrelay
