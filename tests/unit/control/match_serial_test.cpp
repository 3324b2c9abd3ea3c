#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "control/control_basis.h"

namespace fogrelay::inline control {
namespace {

using enum ControlAction;

ControlState record_action(const ControlState& state, ControlAction action, Duration time) {
  return record_request(state, {.action = action, .stream_name = "main", .time = time});
}

std::uint32_t get_serial(const ControlState& state) {
  return nlohmann::json(state).get<ControlState>().controls.match_serials.at("main");
}

TEST(MatchSerialTest, IncreasesAtEachEndAndStartButNotAtARepetition) {
  ControlState state;
  Duration time = 1s;
  for (std::uint32_t serial = 1; serial <= 6; ++serial) {
    for (int repetition = 0; repetition < 2; ++repetition) {
      state = record_action(state, serial % 2 == 1 ? end_match : start_match, time += 1s);
      EXPECT_EQ(get_serial(state), serial);
    }
  }
}

TEST(MatchSerialTest, LateStartOrAFastClockOnOneServerGivesTheSameSerial) {
  const ControlState ended = record_action({}, end_match, 1s);
  const ControlState started = record_action(ended, start_match, 2s);
  const ControlState repeated = record_action(ended, start_match, 1h);
  EXPECT_EQ(get_serial(merge_states(started, repeated)), get_serial(started));
}

TEST(MatchSerialTest, ServerThatMissedMatchesTakesTheHighestSerialAndLowersNone) {
  const ControlState stale = record_action({}, end_match, 1s);
  ControlState current = record_action(stale, start_match, 2s);
  current = record_action(record_action(current, end_match, 3s), start_match, 4s);
  const ControlState repeated = record_action(stale, start_match, 5s);
  EXPECT_EQ(get_serial(merge_states(current, repeated)), 4);
  EXPECT_EQ(get_serial(merge_states(repeated, current)), 4);
}

}  // namespace
}  // namespace fogrelay::inline control
