#include "wire/key_ring.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace fogrelay::inline wire {
namespace {

class KeyRingTest : public testing::Test {
 protected:
  const KeyRing initial = *make_key_ring(expand_test_seed(1), expand_test_seed(2));
  const KeyRing staged = initial.stage_generation(expand_test_seed(3), expand_test_seed(4));
  const KeyRing activated = staged.activate_generation();
  const KeyRing retired = activated.retire_generations();
  const KeyCertificate first = initial.get_active().certificate;
  const KeyCertificate second = activated.get_active().certificate;
  TrustedKeys trusted{first.server_public_key, first.origin_public_key};
};

TEST_F(KeyRingTest, RetirementEndsTheLeasesOfTheEarlierSecretButKeepsViewerIds) {
  const Bytes lease = issue_lease(initial.get_secret(), {.viewer_id = 7, .expiry = 1h});
  EXPECT_TRUE(activated.verify_lease(7, lease, 0s));
  EXPECT_FALSE(retired.verify_lease(7, lease, 0s));
  EXPECT_TRUE(staged.open_lease(issue_lease(activated.get_secret(), {})));
  EXPECT_EQ(retired.derive_viewer_id("alice"), initial.derive_viewer_id("alice"));
}

TEST_F(KeyRingTest, ContentKeysNeedTheSigningSeedOfTheirOrALaterGeneration) {
  const Key256 key = initial.derive_content_key({}, 5).key;
  EXPECT_NE(key, derive_content_key(initial.get_secret(), {}, 5).key);
  EXPECT_THROW(std::ignore = retired.remove_signing_seeds().derive_content_key({}, 5),
               std::logic_error);
  std::vector generations(retired.get_generations().begin(), retired.get_generations().end());
  generations[0].signing_seed.reset();
  EXPECT_EQ(KeyRing{generations}.derive_content_key({}, 5).key, key);
  generations[0].content_link.reset();  // As in a file of 0.3.0.
  EXPECT_EQ(KeyRing{generations}.derive_content_key({}, 5).key,
            derive_content_key(initial.get_secret(), {}, 5).key);
}

TEST_F(KeyRingTest, ContentKeysDeriveFromTheGenerationThatTheirIdNames) {
  const std::uint32_t moved_id = move_key_id(6'000'000, 1);
  EXPECT_EQ(retired.derive_content_key({}, 6'000'000).key,
            initial.derive_content_key({}, 6'000'000).key);
  EXPECT_EQ(staged.derive_content_key({}, moved_id).key,
            make_key_ring({}, expand_test_seed(4))->derive_content_key({}, moved_id).key);
  const std::uint32_t last_id = move_key_id(0, 2) - 2;
  EXPECT_EQ(increment_key_id(last_id - 1), last_id);
  EXPECT_EQ(increment_key_id(last_id), last_id);
}

TEST_F(KeyRingTest, OnlyLaterStepsOfTheSameRingAreSuccessors) {
  EXPECT_TRUE(retired.is_successor_of(initial));
  EXPECT_FALSE(activated.is_successor_of(retired));
  EXPECT_FALSE(initial.is_successor_of(staged));
  EXPECT_FALSE(initial.stage_generation(expand_test_seed(5), {}).is_successor_of(staged));
}

TEST_F(KeyRingTest, ClientRefusesARetiredKeyAlsoAfterTheUpdateOfAnOutdatedServer) {
  trusted.apply_update(staged.make_update(0, 6));
  EXPECT_EQ(trusted.get_server_key(), first.server_public_key);
  EXPECT_EQ(trusted.get_chunk_key(5), first.origin_public_key);
  EXPECT_EQ(trusted.get_chunk_key(move_key_id(5, 1)), second.origin_public_key);
  EXPECT_TRUE(trusted.apply_update(retired.make_update(1, 6)));
  EXPECT_FALSE(trusted.apply_update(staged.make_update(0, 6)));
  EXPECT_EQ(trusted.get_server_key(), second.server_public_key);
  EXPECT_EQ(trusted.get_chunk_key(5), second.origin_public_key);
}

TEST_F(KeyRingTest, ServerWithoutTheSigningKeyCannotIntroduceKeys) {
  KeyUpdate update = retired.make_update(0, 6);
  update.certificates[0].origin_public_key = make_key_ring({})->list_origin_keys()[0];
  EXPECT_FALSE(trusted.apply_update(update));
  EXPECT_EQ(trusted.get_origin_keys().size(), 1);
  EXPECT_EQ(trusted.get_chunk_key(move_key_id(5, 1)), first.origin_public_key);
}

}  // namespace
}  // namespace fogrelay::inline wire
