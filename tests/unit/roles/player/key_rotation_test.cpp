#include <gmock/gmock.h>

#include "small_cluster.h"
#include "wire/fog_token.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

void rotate_keys(SmallCluster& cluster, Duration overlap = 4s) {
  const std::uint64_t seed = 2000 + 2 * cluster.get_keys().get_version();
  const KeyRing staged = cluster.get_keys().stage_generation(
      expand_test_seed(seed), expand_test_seed(seed + 1),
      derive_enrolment_public_key(cluster.get_enrolment_secret()));
  const KeyRing activated = staged.activate_generation();
  for (const KeyRing& keys : {staged, activated, activated.retire_generations()}) {
    cluster.distribute_keys(keys, overlap / 8);
    cluster.run_for(overlap);
  }
}

void expect_playback(SmallCluster& cluster, const TestNode& player) {
  const int played_count = player.played_count;
  cluster.run_for(5s);
  EXPECT_GT(player.played_count, played_count + 40);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST(KeyRotationTest, PlaybackHasNoSkipAndNoPlayerLacksAContentKey) {
  // With this interval, regular changes of the content key fall between the steps.
  SmallCluster cluster{{.key_rotation_interval = 7s}, 30, 24, 2};
  TestNode& player = cluster.add_player();
  cluster.run_for(3s);
  player.observe_message = [](const ControlMessage& message) {
    const auto* update = std::get_if<PlayerUpdate>(&message);
    EXPECT_FALSE(update != nullptr && update->missing_key_id);
  };
  rotate_keys(cluster);
  rotate_keys(cluster);
  cluster.distribute_keys(cluster.get_keys().retire_fog_tokens(), 500ms);
  expect_playback(cluster, player);
  for (const TestNode* fog : cluster.get_fog_nodes()) EXPECT_TRUE(fog->node->is_ready());
}

TEST(KeyRotationTest, HomesWithTheFirstKeysJoinAfterManyRotationsOverALossyLink) {
  SmallCluster cluster{{}, 30, 0};
  for (int count = 0; count < 14; ++count) rotate_keys(cluster, 400ms);
  TestNode& player = cluster.add_player();
  player.filter_datagram = [count = 0](const Address&, const Bytes& datagram) mutable {
    if (!has_packet_type(datagram, PacketType::sealed_reply)) return true;
    ++count;
    return count % 3 != 1 || count > 9;
  };
  const TestNode& fog = cluster.add_fog_node();
  cluster.run_for(3s);
  expect_playback(cluster, player);
  EXPECT_TRUE(fog.node->is_ready());

  cluster.distribute_keys(cluster.get_keys().retire_fog_tokens(), 0s);
  const TestNode& late_fog = cluster.add_fog_node();
  cluster.run_for(5s);
  EXPECT_TRUE(fog.node->is_ready());
  EXPECT_FALSE(late_fog.node->is_ready());
}

// The holder of a cluster secret can derive "ID.MAC", and has seen the certificates of real nodes.
TEST(KeyRotationTest, ForgedFogTokenDoesNotOutlastItsGeneration) {
  SmallCluster cluster{{}, 30, 0};
  const Key256 secret = cluster.get_keys().get_secret();
  const std::string real_token =
      issue_renewable_fog_token(secret, cluster.get_enrolment_secret(), 13);
  const std::string own_token = issue_renewable_fog_token(secret, expand_test_seed(7), 12);
  const TestNode& real_node = cluster.add_fog_node();
  const std::array forged_nodes{
      &cluster.add_fog_node(issue_fog_token(secret, 11)), &cluster.add_fog_node(own_token),
      &cluster.add_fog_node(std::string{get_presented_fog_token(real_token)} +
                            own_token.substr(own_token.rfind('.')))};
  cluster.run_for(3s);
  for (const TestNode* fog : forged_nodes) ASSERT_TRUE(fog->node->is_ready());
  rotate_keys(cluster);
  cluster.distribute_keys(cluster.get_keys().retire_fog_tokens(), 0s);
  cluster.run_for(10s);
  for (const TestNode* fog : forged_nodes) EXPECT_FALSE(fog->node->is_ready());
  EXPECT_TRUE(real_node.node->is_ready());
}

TEST(KeyRotationTest, OriginRestartsFromALogWithSeveralGenerations) {
  SmallCluster cluster{{}, 30, 0};
  rotate_keys(cluster);
  cluster.start_origin();
  cluster.run_for(6s);
  expect_playback(cluster, cluster.add_player());
}

}  // namespace
}  // namespace fogrelay::player
