#include "base/fixed_token_bucket.h"

#include <gtest/gtest.h>

namespace fogrelay {
namespace {

TEST(FixedTokenBucketTest, RefillsOneTokenPerIntervalUpToItsDepth) {
  FixedTokenBucket<100, 3> bucket;
  EXPECT_EQ(bucket.get_token_count(TimePoint{0ms}), 3);
  bucket.consume_tokens(TimePoint{0ms}, 3);
  EXPECT_FALSE(bucket.try_consume_token(TimePoint{99ms}));
  EXPECT_TRUE(bucket.try_consume_token(TimePoint{150ms}));
  EXPECT_FALSE(bucket.try_consume_token(TimePoint{199ms}));
  EXPECT_EQ(bucket.get_token_count(TimePoint{200ms}), 1);

  EXPECT_TRUE(bucket.try_consume_token(TimePoint{1h}));
  EXPECT_EQ(bucket.get_token_count(TimePoint{1h}), 2);
}

}  // namespace
}  // namespace fogrelay
