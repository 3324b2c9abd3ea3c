#include "apps/admin/control_file.h"

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "apps/admin/audit_log.h"
#include "base/key_text.h"
#include "base/random.h"
#include "control/control_basis.h"
#include "drivers/posix/clock.h"
#include "transport/site_list.h"

namespace fogrelay::admin {
namespace {

namespace fs = std::filesystem;
using enum ControlAction;
using testing::ElementsAre;
using testing::IsEmpty;

// Releases up to 0.3.0 list the ended streams. Only 0.3.0 has the serials too.
nlohmann::json format_released_state(const ControlState& state, bool has_serials) {
  nlohmann::json json = state;
  json["ended_streams"] = state.controls.matches.list_ended_streams();
  if (!has_serials) json.erase("match_serials");
  return json;
}

nlohmann::json format_without_versions(const Controls& controls) {
  nlohmann::json json = format_released_state({controls}, /*has_serials=*/false);
  json.erase("versions");
  return json;
}

MatchTable make_matches(std::uint32_t serial) {
  MatchTable matches;
  matches.set_serial("main", serial);
  if (serial == 1) matches.end_migrated_match("main");
  return matches;
}

class ControlFileTest : public testing::Test {
 protected:
  void SetUp() override { fs::create_directories(directory); }
  void TearDown() override { fs::remove_all(directory); }

  void write_as_release_030(const ControlState& state) const {
    nlohmann::json json = format_released_state(state, /*has_serials=*/true);
    std::ofstream{path} << json;
    if (!json.contains("match_serials")) return;
    json["write_time_us"] = posix::get_wall_time().count();
    std::ofstream{directory / "controls-matches.json"} << json;
  }
  // What release 0.1.0 does for a control.
  void execute_without_versions(ControlRequest request, const nlohmann::json& arguments) const {
    add_account_ids(request, *keys);
    const auto controls = nlohmann::json::parse(std::ifstream{path}).get<Controls>();
    std::ofstream{path} << format_without_versions(apply_request(controls, request));
    audit_log.add_entry({.action = std::string{get_action_name(request.action)},
                         .arguments = arguments,
                         .result = "ok"});
  }
  // The state of release 0.3.0 after end-match and start-match in turn.
  [[nodiscard]] static ControlState record_match_controls(int count) {
    ControlState state;
    for (int index = 0; index < count; ++index) {
      state = record_request(state, {.action = index % 2 == 0 ? end_match : start_match,
                                     .stream_name = "main",
                                     .time = (index + 1) * 1s});
    }
    return format_released_state(state, /*has_serials=*/true);
  }
  [[nodiscard]] static ControlState make_large_state() {
    ControlRequest request{.action = revoke_accounts, .time = 1'800'000'000s};
    for (std::uint64_t id = 0; id < max_control_id_count; ++id) request.ids.insert(~id);
    const ControlState state = record_request({}, request);
    request.action = revoke_nodes;
    return record_request(state, request);
  }

  const fs::path directory =
      fs::temp_directory_path() / ("fogrelay-control-file-test-" + std::to_string(getpid()));
  const fs::path path = directory / "controls.json";
  const AuditLog audit_log{directory, {Role::edge, 0}};
  const std::shared_ptr<KeyRing> keys = make_key_ring(expand_test_seed(1));
};

TEST_F(ControlFileTest, ControlsFromARollbackWinOverTheStoredOnesOfAnotherRole) {
  const std::uint64_t id = keys->derive_viewer_id("unpaid");
  ControlState origin_state =
      record_request({}, {.action = end_match, .stream_name = "main", .time = 1s});
  origin_state =
      record_request(origin_state, {.action = restore_accounts, .ids = {id}, .time = 2s});
  origin_state = record_request(origin_state, {.action = revoke_nodes, .ids = {7}, .time = 3s});
  write_as_release_030(origin_state);
  origin_state = read_control_file(directory);
  execute_without_versions({.action = start_match, .stream_name = "main"}, {{"stream", "main"}});
  execute_without_versions({.action = revoke_accounts, .names = {"unpaid"}},
                           {{"names", {"unpaid"}}});
  execute_without_versions({.action = restore_nodes, .ids = {7}}, {{"ids", {7}}});

  const ControlState edge_state = read_control_file(directory, keys.get());
  for (const ControlState& state :
       {merge_states(edge_state, origin_state), merge_states(origin_state, edge_state)}) {
    EXPECT_FALSE(state.controls.matches.has_ended("main"));
    EXPECT_THAT(state.controls.revoked_node_ids, IsEmpty());
    EXPECT_THAT(state.controls.revoked_viewer_ids, ElementsAre(id));
  }
}

TEST_F(ControlFileTest, FileThatContradictsTheAuditLogUndoesNoRevocation) {
  write_as_release_030({});
  execute_without_versions({.action = revoke_nodes, .ids = {7}}, {{"ids", {7}}});
  std::ofstream{path} << nlohmann::json(Controls{});
  EXPECT_THAT(read_control_file(directory, keys.get()).versions, IsEmpty());
}

TEST_F(ControlFileTest, LaterSignatureOfOneSiteListWinsAlsoAfterARestart) {
  const auto record_sites = [](const ControlState& state, std::uint64_t seed, Duration time) {
    const Bytes list = sign_site_list({.sites = {{}}, .site_list_version = 1},
                                      derive_signing_key(expand_test_seed(seed)));
    return record_request(state, {.action = set_sites, .site_list = list, .time = time});
  };
  for (const std::uint64_t seed : {1, 2}) {
    const ControlState earlier = record_sites({}, seed, 1s);
    const ControlState later = record_sites(earlier, 3 - seed, 2s);
    write_control_file(directory, later);
    EXPECT_EQ(merge_states(earlier, read_control_file(directory)), later);
    EXPECT_EQ(merge_states(read_control_file(directory), earlier), later);
  }
}

TEST_F(ControlFileTest, OverflowFileOfRelease030MigratesAlsoAfterARollback) {
  const ControlState state = make_large_state();
  std::ofstream{directory / "controls-overflow.json"} << nlohmann::json(state);
  nlohmann::json json = state.controls;
  json["has_overflow_file"] = true;
  std::ofstream{path} << json;
  EXPECT_TRUE(read_control_file(directory) == state);

  execute_without_versions({.action = freeze_joins}, nlohmann::json::object());
  const ControlState upgraded = read_control_file(directory, keys.get());
  EXPECT_TRUE(upgraded.controls.are_joins_frozen);
  EXPECT_TRUE(std::ranges::includes(upgraded.versions, state.versions));

  write_control_file(directory, upgraded);
  EXPECT_TRUE(read_control_file(directory) == upgraded);
  EXPECT_FALSE(fs::exists(directory / "controls-overflow.json"));
}

TEST_F(ControlFileTest, SerialContinuesAfterAReleaseWithoutSerials) {
  // Pairs of the number of match controls during the rollback, and the expected serial.
  for (const auto& [count, expected_serial] : {std::pair{0, 4}, {1, 5}, {2, 6}, {3, 7}, {6, 6}}) {
    write_as_release_030(record_match_controls(4));
    ControlState released_state = record_match_controls(4 + count);
    std::ofstream{path} << format_released_state(released_state, /*has_serials=*/false);
    released_state.controls.matches = make_matches(expected_serial);
    EXPECT_EQ(read_control_file(directory), released_state) << count;
  }
}

TEST_F(ControlFileTest, MatchOfAReleaseWithoutVersionsGetsItsStartFromTheAuditLog) {
  const auto change_match = [&] {
    for (const ControlAction action : {end_match, start_match}) {
      std::this_thread::sleep_for(2ms);  // Audit entries have a resolution of 1 ms.
      execute_without_versions({.action = action, .stream_name = "main"}, {{"stream", "main"}});
    }
  };
  write_as_release_030({});
  change_match();
  const ControlState previous = record_match_controls(2);
  write_as_release_030(previous);
  std::ofstream{path} << nlohmann::json(Controls{});
  EXPECT_EQ(read_control_file(directory).controls, previous.controls);

  const Duration rollback_time = posix::get_wall_time();
  change_match();
  std::ofstream{path} << nlohmann::json(Controls{});
  const Controls controls = merge_states(previous, read_control_file(directory)).controls;
  EXPECT_GT(controls.match_start_times.at("main"), rollback_time);
  EXPECT_EQ(controls.matches, make_matches(4));
}

TEST_F(ControlFileTest, FileWithoutVersionsStaysInForceAndSpreadsOnlyRevocations) {
  const Controls controls{.revoked_node_ids = {7}, .matches = make_matches(1)};
  std::ofstream{path} << format_without_versions(controls);
  write_control_file(directory, read_control_file(directory));
  const ControlState state = read_control_file(directory);
  EXPECT_EQ(merge_states(state, {}).controls, controls);
  EXPECT_EQ(merge_states({}, state).controls, Controls{.revoked_node_ids = {7}});
  EXPECT_EQ(merge_states(state, record_match_controls(2)).controls.matches, make_matches(2));
}

TEST_F(ControlFileTest, FilesOfRelease030MigrateToOneFile) {
  fs::copy(FIXTURE_DIRECTORY "/release-0.3.0/edge-controls", directory);
  const ControlState state = read_control_file(directory);
  const Controls expected{.are_joins_frozen = true,
                          .excluded_site_ids = {1},
                          .revoked_node_ids = {7},
                          .matches = make_matches(3),
                          .is_fleet_idle = true,
                          .match_start_times = state.controls.match_start_times};
  EXPECT_EQ(nlohmann::json(state.controls), nlohmann::json(expected));
  EXPECT_TRUE(state.controls.match_start_times.contains("main"));
  EXPECT_TRUE(state.versions.contains("revoked_nodes/8"));

  write_control_file(directory, state);
  EXPECT_EQ(read_control_file(directory), state);
  EXPECT_FALSE(fs::exists(directory / "controls-matches.json"));
}

TEST_F(ControlFileTest, RejectsALaterFormat) {
  std::ofstream{path} << R"({"format_version": 99})";
  EXPECT_THAT(
      [&] { return read_control_file(directory); },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("format_version is 99")));
}

TEST_F(ControlFileTest, ReusedDirectoryKeepsNoDrainOfAnotherSiteAndNoControlOfAnotherCluster) {
  ControlState state;
  state.controls.are_joins_frozen = state.controls.is_draining = true;
  write_control_file(directory, state);  // As release 0.4.0 leaves it, without an owner.
  const KeyRing rotated_keys = keys->stage_generation({1}, {2}).activate_generation();
  for (const KeyRing& ring : {*keys, rotated_keys}) {
    adopt_stored_controls(directory, ring, {Role::edge, 1});
    EXPECT_EQ(read_control_file(directory), state);
  }
  adopt_stored_controls(directory, *keys, {Role::edge, 2});
  state.controls.is_draining = false;
  EXPECT_EQ(read_control_file(directory), state);
  adopt_stored_controls(directory, *make_key_ring({3}), {Role::edge, 2});
  EXPECT_EQ(read_control_file(directory), ControlState{});
  EXPECT_TRUE(exists(directory / "controls-of-another-cluster.json"));
}

TEST_F(ControlFileTest, ReplacedSecretKeepsTheRevocationsOfNodesAndAccounts) {
  ControlState state;
  const auto execute_request = [&](ControlAction action, const std::string& name, bool is_logged) {
    ControlRequest request{.action = action, .names = {name}, .time = 1s};
    add_account_ids(request, *keys);
    state = record_request(state, request);
    if (!is_logged) return;
    audit_log.add_entry({.action = std::string{get_action_name(action)},
                         .arguments = {{"names", request.names}},
                         .result = "ok",
                         .version = find_highest_version(state)});
  };
  state = record_request(state, {.action = revoke_nodes, .ids = {7}, .time = 1s});
  for (const char* name : {"restored", "restored-elsewhere", "revoked"})
    execute_request(revoke_accounts, name, /*is_logged=*/true);
  execute_request(restore_accounts, "restored", /*is_logged=*/true);
  execute_request(restore_accounts, "restored-elsewhere", /*is_logged=*/false);
  const auto new_keys = make_key_ring({3});
  const auto replace_secret = [&](std::string_view replaced_secret) {
    adopt_stored_controls(directory, *keys, {Role::edge, 0});
    write_control_file(directory, state);
    adopt_stored_controls(directory, *new_keys, {Role::edge, 0}, {std::string{replaced_secret}});
    return read_control_file(directory).controls;
  };

  const std::string old_key_text = format_key(keys->get_active().certificate.server_public_key);
  for (const std::string_view text : {std::string_view{old_key_text}, unknown_secret_text}) {
    const Controls controls = replace_secret(text);
    EXPECT_THAT(controls.revoked_node_ids, ElementsAre(7));
    EXPECT_THAT(controls.revoked_viewer_ids, ElementsAre(new_keys->derive_viewer_id("revoked")));
  }
  EXPECT_EQ(replace_secret(format_key({9})), Controls{});
}

TEST_F(ControlFileTest, OriginInTheDirectoryOfAnotherClusterIsNew) {
  write_control_file(directory, {});
  create_directory(directory / "log");
  const auto is_new_after_start = [&](const KeyRing& ring) {
    mark_new_origin(directory);
    adopt_stored_controls(directory, ring, {Role::origin, 0});
    return open_control_storage(directory, nullptr)->read_controls().is_new_origin;
  };
  EXPECT_FALSE(is_new_after_start(*keys));
  EXPECT_TRUE(is_new_after_start(*make_key_ring({3})));
}

}  // namespace
}  // namespace fogrelay::admin
