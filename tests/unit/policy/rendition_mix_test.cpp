#include "policy/rendition_mix.h"

#include <gmock/gmock.h>

namespace fogrelay::inline policy {
namespace {

constexpr std::array<ByteRate, 4> ladder{{{40}, {24}, {12}, {5}}};
using Counts = std::array<int, ladder.size()>;

// Admits up to `offered_count` players to a capacity of 1,000 at the highest rendition.
Counts admit_audience(int offered_count, int expected_count) {
  Counts counts{};
  Audience audience{.capacity = {40'000}, .expected_count = 1.0 * expected_count};
  for (ByteRate credit; audience.player_count < offered_count; ++audience.player_count) {
    const ByteRate budget = get_join_budget(ladder, audience);
    const std::size_t index = choose_join_rendition(ladder, budget, credit);
    credit += budget - ladder.at(index);
    audience.admitted_rate += ladder.at(index);
    if (audience.admitted_rate > audience.capacity) break;
    ++counts.at(index);
  }
  return counts;
}

TEST(RenditionMixTest, JoinsFollowTheForecast) {
  struct Case {
    int offered_count;
    int expected_count;
    Counts counts;
  };
  // With a forecast, entitlements for 2% more viewers take three quarters of the capacity.
  for (const Case& test : std::initializer_list<Case>{{1200, 0, {1000, 0, 0, 0}},
                                                      {700, 700, {700, 0, 0, 0}},
                                                      {1000, 1000, {338, 662, 0, 0}},
                                                      {2000, 2000, {0, 451, 1549, 0}},
                                                      {1000, 2000, {0, 225, 775, 0}},
                                                      {3000, 500, {510, 0, 0, 2490}},
                                                      {9000, 1'000'000, {0, 0, 0, 8000}}}) {
    const Counts counts = admit_audience(test.offered_count, test.expected_count);
    for (std::size_t index = 0; index < counts.size(); ++index) {
      EXPECT_NEAR(counts.at(index), test.counts.at(index), test.counts.at(index) == 0 ? 0 : 2)
          << "forecast " << test.expected_count << ", rendition " << index;
    }
  }
}

TEST(RenditionMixTest, CapacityIsLimitedByFogNodesOrByTheirReserve) {
  EXPECT_DOUBLE_EQ(get_viewer_capacity({161}, {1000}, 0.05, 0.01).bytes_per_second, 1100);
  EXPECT_DOUBLE_EQ(get_viewer_capacity({30}, {1000}, 0.05, 0.01).bytes_per_second, 500);
  EXPECT_DOUBLE_EQ(get_viewer_capacity({0}, {1000}, 0, 0).bytes_per_second, 1000);
}

TEST(RenditionMixTest, RaisesLeaveRoomForTheNextJoins) {
  for (auto [audience, expected_budget] : std::initializer_list<std::pair<Audience, double>>{
           {{.playing_rate = {700}}, 300},
           {{.playing_rate = {700}, .join_rate = -5}, 300},
           {{.playing_rate = {700}, .join_rate = 1}, 40},
           {{.playing_rate = {700}, .join_rate = 1, .expected_count = 60}, 152},
           {{.playing_rate = {700}, .join_rate = 1, .expected_count = 10}, 232},
           {{.playing_rate = {700}, .lowered_rate = {20}, .lowered_count = 10}, 220},
           {{.playing_rate = {900}, .join_rate = 1}, 0},
           {{.playing_rate = {980}, .join_rate = 1}, -40},
           {{.playing_rate = {1050}, .join_rate = 1}, 0},
           {{.playing_rate = {1050}}, 0}}) {  // A cut within the reserve.
    audience.capacity = {1000};
    audience.admitted_rate = {500};
    audience.player_count = 50;
    EXPECT_DOUBLE_EQ(get_raise_budget(audience, {2}).bytes_per_second, expected_budget);
  }
}

TEST(RenditionMixTest, LoweredPlayersShareWhatIsFree) {
  const Audience audience{
      .capacity = {1000}, .playing_rate = {900}, .lowered_rate = {50}, .lowered_count = 10};
  EXPECT_EQ(find_rendition(ladder, get_restore_level(audience)), 2);
}

TEST(RenditionMixTest, DirectEntitlementsLeaveRoomForTheLastExpectedViewer) {
  ByteRate free_rate{4000};
  for (int direct_count = 0; direct_count < 4000; ++direct_count) {
    const Audience audience{.player_count = 3000.0 * direct_count, .expected_count = 12e6};
    const ByteRate entitlement =
        std::min(ByteRate{2}, get_direct_entitlement(free_rate, direct_count, audience));
    ASSERT_GT(entitlement, ByteRate{0.7}) << direct_count;
    free_rate -= entitlement;
  }
}

}  // namespace
}  // namespace fogrelay::inline policy
