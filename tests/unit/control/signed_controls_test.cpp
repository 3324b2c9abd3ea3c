#include "control/signed_controls.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>

#include "base/random.h"

namespace fogrelay::inline control {
namespace {

using enum ControlAction;
using testing::ElementsAre;
using testing::HasSubstr;

class SignedControlsTest : public testing::Test {
 protected:
  SignedState execute_request(const SignedState& own, ControlRequest request,
                              const std::optional<OperatorCredential>& credential = {}) {
    request.stream_name = "main";
    ControlBasis basis = get_control_basis(own.state, request.stream_name);
    basis.wall_time = time += 1s;
    const std::string text = nlohmann::json(assign_version(request, basis)).dump();
    return merge_signed_request(own, sign_request(credential.value_or(control_secret), text),
                                verifier);
  }
  [[nodiscard]] SnapshotMerge merge_entries(const SignedState& own,
                                            const ControlEntries& entries) const {
    return merge_signed_snapshot(own, format_snapshot(entries), verifier);
  }

  Duration time = 1000s;
  OperatorCredential control_secret = derive_control_secret(expand_test_seed(2));
  OperatorCredential alice{expand_test_seed(3), "alice"};
  OperatorKey alice_key{derive_origin_public_key(alice.secret)};
  ControlVerifier verifier{*make_key_ring(expand_test_seed(1), expand_test_seed(2)),
                           [this](const std::string&) { return alice_key; }};
};

TEST_F(SignedControlsTest, SitesPassOnAllControlsWithoutAnOriginAndACheckpointReplacesThem) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Random random{expand_test_seed(seed)};
    std::array<SignedState, 2> sites;
    for (int count = 0; count < 60; ++count) {
      constexpr std::array actions{freeze_joins,  resume_joins, revoke_nodes,
                                   restore_nodes, end_match,    start_match};
      SignedState& site = sites.at(random.generate_integer() % 2);
      site = execute_request(
          site, {.action = actions.at(random.generate_integer() % actions.size()),
                 .ids = {random.generate_integer() % 4, random.generate_integer() % 4}});
    }
    const SignedState merged = merge_entries(sites[0], sites[1].entries).result;
    EXPECT_EQ(merged.state, merge_states(sites[0].state, sites[1].state)) << seed;
    EXPECT_EQ(format_snapshot(merged.entries),
              format_snapshot(merge_entries(sites[1], sites[0].entries).result.entries));
    // One for each key, one for the serial, and one for each of the last four breaks.
    EXPECT_LE(merged.entries.size(), 12);
    EXPECT_EQ(merge_entries({}, merged.entries).result.state, merged.state);
    const ControlEntries checkpoint = sign_checkpoint(merged.state, verifier.keys);
    EXPECT_EQ(format_snapshot(merge_entries(merged, checkpoint).result.entries),
              format_snapshot(checkpoint));
  }
}

TEST_F(SignedControlsTest, ReplayedRequestHasNoEffectWithItsOwnVersionOrAnother) {
  const SignedState ended = execute_request({}, {end_match});
  SignedState started = ended;  // It keeps the requests that started the last four breaks.
  for (int count = 0; count < 9; ++count)
    started = execute_request(started, {count % 2 == 0 ? start_match : end_match});
  EXPECT_EQ(merge_entries(started, ended.entries).result.state, started.state);
  ControlEntry altered = *ended.entries.at(0);
  nlohmann::json request = nlohmann::json::parse(altered.signed_control.text);
  request["version"] = std::uint64_t{1} << 50;
  altered.signed_control.text = request.dump();
  const SnapshotMerge merge = merge_entries(started, {std::make_shared<ControlEntry>(altered)});
  EXPECT_EQ(merge.result.state, started.state);
  EXPECT_THAT(merge.refusal, HasSubstr("not signed"));
}

TEST_F(SignedControlsTest, AlteredCopyOfARetainedRequestHasNoEffect) {
  const SignedState ended = execute_request({}, {end_match});
  const SignedState started = execute_request(ended, {start_match});
  ControlEntry altered = *ended.entries.at(0);
  nlohmann::json request = nlohmann::json::parse(altered.signed_control.text);
  request["version"] = std::uint64_t{1} << 50;
  altered.signed_control.text = request.dump();
  const SignedState result =
      merge_entries(started, {std::make_shared<ControlEntry>(altered)}).result;
  EXPECT_EQ(result.state, started.state);
  EXPECT_EQ(format_snapshot(result.entries), format_snapshot(started.entries));
}

TEST_F(SignedControlsTest, OnlyControlsFromBeforeTheirOperatorsRevocationSpread) {
  const SignedState earlier = execute_request({}, {freeze_joins}, alice);
  const SignedState revoked = execute_request({}, {.action = revoke_operator, .names = {"alice"}});
  const SnapshotMerge merge =
      merge_entries(revoked, execute_request(earlier, {end_match}, alice).entries);
  EXPECT_TRUE(merge.result.state.controls.are_joins_frozen);
  EXPECT_FALSE(merge.result.state.controls.matches.has_ended("main"));
  EXPECT_EQ(merge.refusal, "the operator alice is revoked");
}

TEST_F(SignedControlsTest, RotationEndsTheOldKeysAndTheNewCheckpointKeepsTheControls) {
  const SignedState frozen = execute_request({}, {freeze_joins});
  const ControlEntries old_checkpoint = sign_checkpoint(frozen.state, verifier.keys);
  const SignedState site = merge_entries({}, old_checkpoint).result;
  verifier.keys = verifier.keys.stage_generation(expand_test_seed(4), expand_test_seed(5))
                      .activate_generation()
                      .retire_generations();
  EXPECT_EQ(merge_entries({}, frozen.entries).result.state, ControlState{});
  EXPECT_EQ(merge_entries({}, old_checkpoint).result.state, ControlState{});
  const SignedState updated =
      merge_entries(site, sign_checkpoint(frozen.state, verifier.keys)).result;
  EXPECT_EQ(updated.entries.size(), 1);
  EXPECT_EQ(merge_entries({}, updated.entries).result.state, frozen.state);
}

TEST_F(SignedControlsTest, UnsignedControlsStayInForceAndSpreadOnceAnOriginSignsThem) {
  const SignedState stored{record_request({}, {.action = revoke_nodes, .ids = {7}, .time = 1s})};
  const SignedState site = execute_request(stored, {freeze_joins});
  EXPECT_THAT(site.state.controls.revoked_node_ids, ElementsAre(7));
  EXPECT_TRUE(has_unsigned_controls(site, 0));
  const SignedState updated =
      merge_entries(site, sign_checkpoint(stored.state, verifier.keys)).result;
  EXPECT_EQ(merge_entries({}, updated.entries).result.state, site.state);
  EXPECT_TRUE(has_unsigned_controls(updated, 0));  // Only the operator has signed freeze_joins.
  const SignedState confirmed =
      merge_entries(updated, sign_checkpoint(site.state, verifier.keys)).result;
  EXPECT_FALSE(has_unsigned_controls(confirmed, 0));
  EXPECT_TRUE(has_unsigned_controls(confirmed, 1));
}

TEST_F(SignedControlsTest, ControlOfAReplacedCredentialSpreadsUntilTheNextRotation) {
  const SignedState frozen = execute_request({}, {freeze_joins}, alice);
  alice_key = {derive_origin_public_key(expand_test_seed(6)), {{alice_key.public_key, 0}}};
  verifier.keys = verifier.keys.stage_generation(expand_test_seed(4), expand_test_seed(5))
                      .activate_generation();
  EXPECT_EQ(merge_entries({}, frozen.entries).result.state, frozen.state);
  verifier.keys = verifier.keys.retire_generations();
  EXPECT_THAT(merge_entries({}, frozen.entries).refusal, HasSubstr("not signed"));
}

TEST_F(SignedControlsTest, StolenCredentialExhaustsNeitherVersionsNorSerials) {
  const auto merge_own_request = [&](const ControlRequest& request) {
    return merge_signed_request({}, sign_request(alice, nlohmann::json(request).dump()), verifier);
  };
  EXPECT_THROW(merge_own_request({.action = freeze_joins, .version = UINT64_MAX}),
               std::invalid_argument);
  EXPECT_THROW(
      merge_own_request(
          {.action = end_match, .stream_name = "main", .version = 1, .match_serial = UINT32_MAX}),
      std::invalid_argument);
  const SignedState frozen =
      merge_own_request({.action = freeze_joins, .version = max_control_time_us});
  EXPECT_FALSE(execute_request(frozen, {resume_joins}).state.controls.are_joins_frozen);
}

TEST(ControlBasisTest, OneSiteChoosesNeitherTheTimeNorTheVersionNorTheSerial) {
  const ControlBasis honest{.wall_time = 1000s, .version = 5, .match_serial = 3};
  ControlBasis origin = honest;
  origin.is_origin = true;
  for (const ControlBasis& false_report : {ControlBasis{}, ControlBasis{1000h, INT64_MAX, 99}}) {
    // The operator's clock is wrong too.
    const ControlRequest request =
        assign_version({start_match}, combine_control_bases({false_report, honest, origin}, 9h));
    EXPECT_EQ(request.version, 1000s / 1us);
    EXPECT_EQ(request.match_serial, 4);
    EXPECT_TRUE(request.is_new_serial);
  }
}

TEST_F(SignedControlsTest, ControlThatTheOriginMissedSpreadsAfterItHasSignedTheRevocation) {
  const SignedState site = execute_request({}, {.action = revoke_nodes, .ids = {7}}, alice);
  SignedState origin = execute_request({}, {.action = revoke_operator, .names = {"alice"}});
  origin.entries = sign_checkpoint(origin.state, verifier.keys);
  EXPECT_THAT(merge_entries(origin, site.entries).result.state.controls.revoked_node_ids,
              ElementsAre(7));
}

// The servers get the same bytes as in the previous test. See journal/stolen-site.md.
TEST_F(SignedControlsTest, OpenBugRevokedOperatorCannotBackdateAControl) {
  SignedState origin = execute_request({}, {.action = revoke_operator, .names = {"alice"}});
  origin.entries = sign_checkpoint(origin.state, verifier.keys);
  time -= 1min;
  const SignedState site = execute_request({}, {freeze_joins}, alice);
  const Controls controls = merge_entries(origin, site.entries).result.state.controls;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(controls.are_joins_frozen), "are_joins_frozen");
}

}  // namespace
}  // namespace fogrelay::inline control
