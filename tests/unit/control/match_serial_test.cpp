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

TEST(MatchSerialTest, LateStartDoesNotUndoAFirstBreakOfWhichOnlyARepetitionIsKnown) {
  const ControlState ended = get_request_state(
      {.action = end_match, .stream_name = "main", .version = 1, .match_serial = 1});
  const ControlState started = record_action({}, start_match, 2s);
  EXPECT_EQ(get_serial(merge_states(ended, started)), 1);
  EXPECT_EQ(get_serial(merge_states(started, ended)), 1);
}

TEST(MatchSerialTest, ReadsTheControlsOfRelease040WithTheirBreakStarts) {
  nlohmann::json json = record_action({}, end_match, 1s);
  json["break_starts"]["main"] = {{{"serial", 1}, {"time_us", 1'000'000}}};
  EXPECT_EQ(json.get<ControlState>(), record_action({}, end_match, 1s));
}

}  // namespace
}  // namespace fogrelay::inline control
