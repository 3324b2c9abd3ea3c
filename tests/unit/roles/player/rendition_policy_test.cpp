#include "roles/player/renditions/rendition_policy.h"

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
           {{.is_stable = false}, {from_kbps(2400)}},
           {{.playback_delay = 1800ms}, {from_kbps(2400)}},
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

TEST(RenditionPolicyTest, AnswersAnOffer) {
  using enum OfferAnswer;
  struct Case {
    const char* name;
    RateLimit limit;
    OfferState offer;
    OfferAnswer expected_answer;
  };
  const Bitrate low = from_kbps(500);
  const Bitrate admitted = from_kbps(1200);
  const Bitrate high = from_kbps(4000);
  const RateLimit starved{lowest_rate, shortage};
  // The members of an offer: target_rate, is_usable, has_stopped, is_reached, wait_duration and
  // keyframe_age.
  for (const Case& test : std::initializer_list<Case>{
           {"raise at its keyframe", {}, {high, true, false, true}, take},
           {"raise before its keyframe", {}, {high, true, false, false, 500ms}, wait},
           {"raise that playback has not reached", {}, {high, true, false, false, 700ms}, decline},
           {"raise above the limit", {from_kbps(2400)}, {high, true, false, true}, decline},
           {"revocation before its keyframe", {}, {admitted, true, false, false, 500ms}, wait},
           {"revocation of a late player", {}, {admitted, true, false, false, 700ms}, take},
           {"revocation of a starved player", starved, {admitted, true}, take},
           {"lowering that nobody wants", {}, {low, true, false, true}, decline},
           {"ceiling", {low, ceiling}, {low, true, false, true}, take},
           {"slow line", {low, slow_downlink}, {low, true}, take},
           {"stopped rendition, above the limit", starved, {high, true, true, true}, take},
           {"stopped rendition, not finished", {}, {low, true, true, false, 700ms}, take},
           {"old keyframe", starved, {low, true, false, true, 0ms, 1550ms}, decline},
           {"offer ahead of the first start", starved, {low}, wait},
           {"offer that stays unusable", starved, {low, false, false, true, 700ms}, decline},
           {"void offer", starved, {{}, true, true, true}, decline}}) {
    const RenditionState state{
        .current_rate = from_kbps(2400), .admitted_rate = admitted, .rtt = 100ms};
    EXPECT_EQ(choose_answer(state, test.limit, test.offer, 2s), test.expected_answer) << test.name;
  }
}

TEST(RenditionPolicyTest, PlayerThatIs1800MsLateReturnsToItsEntitlement) {
  const RenditionState state{
      .current_rate = from_kbps(500), .admitted_rate = from_kbps(2400), .playback_delay = 1800ms};
  const OfferState offer{.target_rate = from_kbps(2400), .is_usable = true, .wait_duration = 700ms};
  EXPECT_EQ(choose_answer(state, get_rate_limit(state, 2s), offer, 2s), OfferAnswer::take);
}

TEST(RenditionPolicyTest, LatePlayerReturnsToItsEntitlementOnceItsTrackHasStarted) {
  RenditionState state{
      .current_rate = from_kbps(500), .admitted_rate = from_kbps(2400), .playback_delay = 1600ms};
  const OfferState offer{.target_rate = from_kbps(2400), .is_usable = true, .wait_duration = 700ms};
  EXPECT_EQ(choose_answer(state, get_rate_limit(state, 2s), offer, 2s), OfferAnswer::take);
  state.is_stable = false;
  EXPECT_EQ(choose_answer(state, get_rate_limit(state, 2s), offer, 2s), OfferAnswer::decline);
}

}  // namespace
}  // namespace fogrelay::player
