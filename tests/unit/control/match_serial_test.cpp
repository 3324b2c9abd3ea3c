#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "control/control_basis.h"
#include "wire/stream_access.h"

namespace fogrelay::inline control {
namespace {

using enum ControlAction;

ControlState record_action(const ControlState& state, ControlAction action, Duration time) {
  return record_request(state, {.action = action, .stream_name = "main", .time = time});
}

std::uint32_t get_serial(const ControlState& state) {
  return nlohmann::json(state).get<ControlState>().controls.matches.get_match("main").serial;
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

TEST(MatchSerialTest, StartFromAServerThatMissedTheEndDoesNotUndoIt) {
  ControlState started;
  for (Duration time = 10s; time < 40s; time += 10s) {
    const ControlState ended = record_action(started, end_match, time);
    const ControlState repeated = record_action(started, start_match, time + 1s);
    EXPECT_EQ(get_serial(merge_states(ended, repeated)), get_serial(ended));
    EXPECT_EQ(get_serial(merge_states(repeated, ended)), get_serial(ended));
    started = record_action(ended, start_match, time + 2s);
  }
}

TEST(MatchSerialTest, ControlsWithoutSerialsMergeByVersion) {
  const auto read_state = [](const std::set<std::string>& ended_streams, std::uint64_t version) {
    nlohmann::json json = ControlState{.versions = {{"ended_streams/main", version}}};
    json["ended_streams"] = ended_streams;
    return json.get<ControlState>();
  };
  const ControlState started = read_state({}, 2);
  for (const auto& [version, expected_serial] : {std::pair{1, 0}, {3, 1}}) {
    const ControlState ended = read_state({"main"}, version);
    EXPECT_EQ(get_serial(ended), 1);
    ControlState merged = merge_states(started, ended);
    EXPECT_EQ(get_serial(merged), expected_serial);
    EXPECT_EQ(merge_states(ended, started), merged);
    EXPECT_FALSE(raise_versions(merged, ended));
    EXPECT_EQ(get_serial(record_action(merged, start_match, 1s)), 2 * expected_serial);
  }
}

TEST(MatchSerialTest, StoredAndMergedControlsKeepTheStartsOfFourBreaks) {
  ControlState state;
  for (int index = 1; index <= 5; ++index) {
    state = record_action(state, end_match, index * 10s);
    state = record_action(state, start_match, index * 10s + 1s);
  }
  state = merge_states({}, nlohmann::json(state).get<ControlState>());
  const auto find_start = [&](std::uint32_t serial) {
    return state.controls.matches.find_break_start_after({derive_stream_id("main"), serial});
  };
  EXPECT_EQ(find_start(0), (BreakStart{3, 20s}));
  EXPECT_EQ(find_start(4), (BreakStart{5, 30s}));
  EXPECT_EQ(find_start(10), std::nullopt);
  EXPECT_FALSE(state.controls.matches.add_break_start("main", {1, 10s}));
}

TEST(MatchSerialTest, BreakStartsAtItsFirstEndMatch) {
  const auto find_start = [](const ControlState& state) {
    const Controls controls = nlohmann::json(state).get<ControlState>().controls;
    return controls.matches.find_break_start(derive_stream_id("main"));
  };
  const ControlState ended = record_action({}, end_match, 1s);
  ControlState repeated = record_action({}, end_match, 2s);
  EXPECT_EQ(find_start(record_action(ended, end_match, 2s)), (BreakStart{1, 1s}));
  EXPECT_EQ(find_start(merge_states(repeated, ended)), (BreakStart{1, 1s}));
  EXPECT_TRUE(raise_versions(repeated, ended));
  const ControlState started = record_action(ended, start_match, 3s);
  EXPECT_EQ(find_start(merge_states({}, started)), (BreakStart{1, 1s}));
  EXPECT_EQ(find_start(merge_states(record_action(started, end_match, 4s), ended)),
            (BreakStart{3, 4s}));
}

}  // namespace
}  // namespace fogrelay::inline control
