#include "roles/player/renditions/step_down_policy.h"

#include <gtest/gtest.h>

#include "roles/player/renditions/keyframe_guard.h"
#include "roles/player/renditions/source_losses.h"

namespace fogrelay::player {
namespace {

constexpr Duration playout_deadline = 2s;

SupplyOutlook make_incomplete_outlook() {
  return {.loss_count = 4,
          .lacks_stripes = true,
          .is_blocked = true,
          .playback_delay = 600ms,
          .held_keyframe_age = 700ms,
          .can_step_down_unasked = true};
}

TEST(StepDownPolicyTest, LostSourcesAndALongHoldAreNoReasonWithoutARefusal) {
  SupplyOutlook outlook = make_incomplete_outlook();
  outlook.held_keyframe_age = 1550ms;
  outlook.edge_queue_delay = 500ms;
  EXPECT_FALSE(must_step_down(outlook, playout_deadline));
}

TEST(StepDownPolicyTest, RefusalWithAnOfferLowersAtOnceOnlyAPlayerThatLacksStripes) {
  SupplyOutlook outlook = make_incomplete_outlook();
  outlook.is_offer_refusal_in_force = true;
  EXPECT_TRUE(must_step_down(outlook, playout_deadline));
  outlook.lacks_stripes = false;
  EXPECT_FALSE(must_step_down(outlook, playout_deadline));
}

TEST(StepDownPolicyTest, RefusedGrantLowersOnlyOnceTheKeyframeIsDue) {
  SupplyOutlook outlook = make_incomplete_outlook();
  outlook.is_grant_refused = true;
  EXPECT_FALSE(must_step_down(outlook, playout_deadline));
  outlook.held_keyframe_age = 1300ms;
  EXPECT_TRUE(must_step_down(outlook, playout_deadline));
}

TEST(StepDownPolicyTest, StalledSourcesMayReturnUntilTheKeyframeIsDue) {
  SupplyOutlook outlook = make_incomplete_outlook();
  outlook.is_offer_refusal_in_force = outlook.has_recent_stall = true;
  EXPECT_FALSE(must_step_down(outlook, playout_deadline));
  outlook.held_keyframe_age = 1300ms;
  EXPECT_TRUE(must_step_down(outlook, playout_deadline));
}

TEST(StepDownPolicyTest, GrantedStripesLowerOnlyIfTheEdgesQueueExceedsTheirDeadline) {
  SupplyOutlook outlook = make_incomplete_outlook();
  outlook.lacks_stripes = false;
  outlook.is_repair_refused = true;
  outlook.playback_delay = 1300ms;
  outlook.edge_queue_delay = 600ms;
  EXPECT_FALSE(must_step_down(outlook, playout_deadline));
  outlook.edge_queue_delay = 1400ms;
  EXPECT_TRUE(must_step_down(outlook, playout_deadline));
}

TEST(SourceLossesTest, OnlyTheSilenceOfNearlyAllSourcesIsAStall) {
  SourceLosses losses;
  const TimePoint start{10s};
  for (const std::size_t live_count : {0, 20, 12}) losses.record_supply(start, live_count);
  losses.change_track();
  for (const std::size_t live_count : {0, 20}) losses.record_supply(start, live_count);
  EXPECT_FALSE(losses.has_recent_stall(start));
  for (const std::size_t live_count : {2, 20}) losses.record_supply(start, live_count);
  EXPECT_TRUE(losses.has_recent_stall(start + 1s));
  EXPECT_FALSE(losses.has_recent_stall(start + 5s));
}

TEST(SourceLossesTest, GapInAllArrivalsIsAStall) {
  SourceLosses losses;
  const TimePoint start{10s};
  losses.record_arrivals(start, 20);
  losses.record_arrivals(start + 250ms, 40);
  EXPECT_FALSE(losses.has_recent_stall(start + 250ms));
  losses.record_arrivals(start + 1150ms, 50);
  EXPECT_TRUE(losses.has_recent_stall(start + 1150ms));
}

bool is_held(const HeldKeyframe& keyframe, std::size_t site_count = 1) {
  KeyframeGuard guard{playout_deadline};
  guard.update_hold(keyframe, site_count);
  return guard.get_first_sequence() <= keyframe.sequence;
}

TEST(KeyframeGuardTest, OnlyMissingStripesExtendTheHold) {
  const SequenceNumber sequence{42};
  EXPECT_TRUE(is_held({.sequence = sequence, .age = 300ms}));
  EXPECT_FALSE(is_held({.sequence = sequence, .age = 550ms}));
  EXPECT_TRUE(is_held({.sequence = sequence, .age = 1300ms, .is_at_risk = true}));
  EXPECT_FALSE(is_held({.sequence = sequence, .age = 1650ms, .is_at_risk = true}));
  EXPECT_FALSE(is_held(
      {.sequence = sequence, .age = 1100ms, .has_ready_successor = true, .is_at_risk = true}));
}

TEST(KeyframeGuardTest, HoldIsLongerIfARegionalCutCanTakeAWholeSite) {
  const SequenceNumber sequence{42};
  EXPECT_FALSE(is_held({.sequence = sequence, .age = 1150ms}, /*site_count=*/4));
  EXPECT_TRUE(is_held({.sequence = sequence, .age = 1150ms}, /*site_count=*/5));
  EXPECT_FALSE(is_held({.sequence = sequence, .age = 1250ms}, /*site_count=*/5));
}

}  // namespace
}  // namespace fogrelay::player
