#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/random.h"
#include "control/control_basis.h"
#include "transport/site_list.h"

namespace fogrelay::inline control {
namespace {

using enum ControlAction;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

ControlState record_action(const ControlState& state, ControlAction action, Duration time,
                           std::uint64_t id = 1) {
  return record_request(state, {.action = action,
                                .fraction = 0.1 * static_cast<double>(id),
                                .contract = {Bitrate{id * 1'000'000}},
                                .ids = {id},
                                .url = fmt::format("https://example.com/{}", id),
                                .track_id = static_cast<std::uint16_t>(id),
                                .viewer_count = id,
                                .stream_name = fmt::format("stream{}", id),
                                .encoder = fmt::format("192.0.2.{}", time.count() % 200),
                                .names = {fmt::format("name{}", id)},
                                .time = time});
}

ControlState reload_state(const ControlState& state) {
  return nlohmann::json::parse(nlohmann::json(state).dump()).get<ControlState>();
}

TEST(ControlStateTest, ServersThatEachMissMostRequestsMergeToTheStateOfOneThatMissedNone) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Random random{expand_test_seed(seed)};
    std::array<ControlState, 3> servers;
    ControlState expected;
    for (Duration time = 1s; time < 80s; time += 1s + 1us) {
      const auto action = static_cast<ControlAction>(random.generate_integer() %
                                                     (static_cast<int>(restore_operator) + 1));
      if (action == set_sites || action == start_drain) continue;
      const std::uint64_t id = 1 + random.generate_integer() % 3;
      expected = record_action(expected, action, time, id);
      ControlState& server = servers.at(random.generate_integer() % servers.size());
      server = record_action(server, action, time, id);
    }
    ControlState forward = merge_states(merge_states(servers[0], servers[1]), servers[2]);
    EXPECT_EQ(forward,
              merge_states(servers[2], reload_state(merge_states(servers[1], servers[0]))));
    // A server records a start only if it has seen the end.
    forward.controls.match_start_times = expected.controls.match_start_times;
    forward.controls.matches = expected.controls.matches;
    EXPECT_EQ(forward.controls, expected.controls) << "seed " << seed;
  }
}

TEST(ControlStateTest, LaterRequestWinsAlthoughItsOperatorsClockIsBehind) {
  const ControlState frozen = record_action({}, freeze_joins, 100s);
  const ControlState resumed = record_action(frozen, resume_joins, 95s);
  EXPECT_FALSE(merge_states(frozen, resumed).controls.are_joins_frozen);
  EXPECT_FALSE(merge_states(resumed, frozen).controls.are_joins_frozen);
}

TEST(ControlStateTest, RepeatedStartKeepsTheStartTime) {
  ControlState state = record_action({}, end_match, 1s);
  state = record_action(record_action(state, start_match, 2s), start_match, 3s);
  EXPECT_THAT(merge_states({}, state).controls.match_start_times, ElementsAre(Pair("stream1", 2s)));
}

TEST(ControlStateTest, DrainStaysOnItsServer) {
  const ControlState draining = record_action({}, start_drain, 1s);
  EXPECT_EQ(merge_states({}, draining), ControlState{});
  EXPECT_TRUE(merge_states(draining, {}).controls.is_draining);
}

TEST(ControlStateTest, HigherSiteListVersionWinsOverALaterRequest) {
  const auto record_sites = [](std::uint32_t version, Duration time) {
    const Bytes list = sign_site_list({.sites = {{}}, .site_list_version = version},
                                      derive_signing_key(expand_test_seed(1)));
    return record_request({}, {.action = set_sites, .site_list = list, .time = time});
  };
  const ControlState newer = record_sites(3, 1s);
  EXPECT_EQ(merge_states(newer, record_sites(2, 9s)), newer);
  EXPECT_EQ(merge_states(record_sites(2, 9s), newer), newer);
}

TEST(ControlStateTest, IgnoresTheVersionOfAnUnknownControl) {
  EXPECT_THAT(merge_states({}, {.versions = {{"future/1", 5}}}).versions, IsEmpty());
}

TEST(ControlStateTest, LimitForgetsTheOldestUndoAndNoRevocation) {
  ControlState state = record_action({}, revoke_accounts, 1s, 5);
  for (std::uint64_t id = 1; id < max_version_count; ++id) {
    state.versions[fmt::format("revoked_nodes/{}", id)] = 2'000'000 + id;
  }
  state = record_action(state, freeze_joins, 9s);
  forget_oldest_undone_ids(state);
  EXPECT_EQ(state.versions.size(), max_version_count);
  EXPECT_FALSE(state.versions.contains("revoked_nodes/1"));
  EXPECT_THAT(merge_states({}, state).controls.revoked_viewer_ids, ElementsAre(5));
}

TEST(ControlStateTest, ReturningServerRestoresNoControlWhoseUndoIsOlderThanTheLimit) {
  const ControlState returning =
      record_action(record_action(record_action({}, end_match, 1s), revoke_accounts, 1s, 5),
                    revoke_accounts, 1s, 6);
  ControlState state =
      record_action(record_action(returning, start_match, 2s), restore_accounts, 2s, 5);
  for (std::uint64_t id = 0; id < max_version_count; ++id) {
    state.versions[fmt::format("revoked_nodes/{}", id)] = 3'000'000 + id;
  }
  forget_oldest_undone_ids(state);
  ASSERT_FALSE(state.versions.contains("revoked_viewers/5"));
  EXPECT_THAT(state.controls.revoked_viewer_ids, ElementsAre(6));
  EXPECT_TRUE(merge_states(state, returning) == state);
  EXPECT_TRUE(merge_states(returning, reload_state(state)) == state);
  EXPECT_THAT(
      merge_states(state, record_action(state, revoke_accounts, 1s, 5)).controls.revoked_viewer_ids,
      ElementsAre(5, 6));
}

TEST(ControlStateTest, RequestDoesNotReplaceALaterOneThatOvertookIt) {
  for (const auto& [action, undo_action] :
       {std::pair{freeze_joins, resume_joins}, std::pair{restore_accounts, revoke_accounts}}) {
    const ControlState state = record_action({}, undo_action, 2s);
    ControlRequest request{.action = action, .ids = {1}, .version = 1'000'000};
    EXPECT_THROW(std::ignore = merge_request(state, request), std::invalid_argument);
    request.action = undo_action;
    EXPECT_EQ(merge_request(state, request), state);
  }
}

}  // namespace
}  // namespace fogrelay::inline control
