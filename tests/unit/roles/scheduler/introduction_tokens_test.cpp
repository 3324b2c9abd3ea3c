#include "roles/scheduler/introduction_tokens.h"

#include <gtest/gtest.h>

namespace fogrelay::scheduler {
namespace {

TEST(IntroductionTokensTest, AcceptsATokenOnlyUnalteredInTimeAndFromItsIpAddress) {
  const IntroductionTokens tokens{{1}};
  const TimePoint issue_time{0xffff'ffffms};
  const TimePoint expiry_time = issue_time + IntroductionTokens::token_lifetime;
  const Address source = Address::from_ipv4(1, 2000);
  Bytes token = tokens.issue_token(issue_time, {3, 4}, Address::from_ipv4(1, 1000));

  const auto claim = tokens.verify_token(expiry_time, token, source).value_or(IntroductionClaim{});
  EXPECT_EQ(claim.player, 3);
  EXPECT_EQ(claim.node_id, 4);
  EXPECT_FALSE(tokens.verify_token(expiry_time + 1ms, token, source));
  EXPECT_FALSE(tokens.verify_token(issue_time, token, Address::from_ipv4(2, 1000)));
  EXPECT_FALSE(tokens.verify_token(issue_time, {}, source));
  for (std::uint8_t& byte : token) {
    byte ^= 1U;
    EXPECT_FALSE(tokens.verify_token(issue_time, token, source));
    byte ^= 1U;
  }
}

TEST(IntroductionTokensTest, RecognizesARepetitionOnlyFromTheSameSocketWhileTheNodePunches) {
  IntroductionTokens tokens{{1}};
  const TimePoint now{10s};
  const Address source = Address::from_ipv4(1, 2000);
  const Bytes token = tokens.issue_token(now, {3, 4}, source);
  EXPECT_FALSE(tokens.is_repetition(now, token, source));
  EXPECT_TRUE(tokens.is_repetition(now + 100ms, token, source));
  EXPECT_FALSE(tokens.is_repetition(now + 100ms, token, Address::from_ipv4(1, 2001)));
  EXPECT_FALSE(tokens.is_repetition(now + 300ms, token, source));
}

}  // namespace
}  // namespace fogrelay::scheduler
