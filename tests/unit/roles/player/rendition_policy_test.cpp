#include "roles/player/rendition_policy.h"

#include <gtest/gtest.h>

namespace fogrelay::player {
namespace {

using enum SwitchReason;

constexpr Bitrate from_kbps(std::uint64_t kbps) { return {1000 * kbps}; }

TEST(RenditionPolicyTest, LowestLimitApplies) {
  for (auto [state, expected_limit] : std::initializer_list<std::pair<RenditionState, RateLimit>>{
           {{}, {}},
           {{.ceiling = from_kbps(900), .downlink_limit = from_kbps(1000)},
            {from_kbps(900), ceiling}},
           {{.ceiling = from_kbps(3000), .downlink_limit = from_kbps(1000)},
            {from_kbps(1000), slow_downlink}},
           {{.ceiling = from_kbps(3000), .is_starved = true}, {lowest_rate, shortage}},
           {{.is_stable = false}, {from_kbps(1200)}},
           {{.playback_delay = 1800ms}, {from_kbps(1200)}},
           {{.playback_delay = 400ms, .rtt = 400ms}, {from_kbps(2400)}}}) {
    state.current_rate = from_kbps(1200);
    state.admitted_rate = from_kbps(2400);
    EXPECT_EQ(get_rate_limit(state, 2s), expected_limit) << expected_limit.max_rate.bits_per_second;
  }
}

TEST(RenditionPolicyTest, NamesTheReasonOfASwitch) {
  const RenditionState state{.current_rate = from_kbps(1200), .admitted_rate = from_kbps(2400)};
  EXPECT_EQ(get_switch_reason(state, {}, from_kbps(2400)), restored);
  EXPECT_EQ(get_switch_reason(state, {}, from_kbps(4000)), raised);
  EXPECT_EQ(get_switch_reason(state, {lowest_rate, shortage}, from_kbps(500)), shortage);
  EXPECT_EQ(get_switch_reason({from_kbps(4000), from_kbps(2400)}, {}, from_kbps(2400)), revoked);
}

}  // namespace
}  // namespace fogrelay::player
