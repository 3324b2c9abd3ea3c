// Players' reports demote the fog nodes that lose stripes, at every bitrate.
#include "ladder_cluster.h"
#include "roles/scheduler/reputation.h"
#include "roles/scheduler/scheduler.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

using testing::ElementsAre;

// Each of 20 players loses `loss` of the stripes of the first three fog nodes.
std::vector<std::uint64_t> find_demoted_nodes(std::uint64_t kbps, double loss, Duration duration) {
  SmallCluster cluster{{}, 60, 26, 1, true, {make_track(7, kbps)}};
  const std::vector<TestNode*> players = add_players(cluster, 20);
  cluster.run_for(4s);
  Random random{expand_test_seed(1)};
  const std::span lossy_nodes = std::span{cluster.get_fog_nodes()}.first(3);
  for (TestNode* player : players) {
    player->filter_datagram = [&](const Address& source, const Bytes& datagram) {
      return !parse_stripe_packet(datagram) ||
             std::ranges::count(lossy_nodes, source, &TestNode::address) == 0 ||
             random.generate_fraction() >= loss;
    };
  }
  cluster.run_for(duration);
  return dynamic_cast<scheduler::Scheduler&>(*cluster.get_schedulers().front()->node)
      .get_reputation()
      .get_demoted_nodes();
}

TEST(DemotionTest, DemotesNodesThatAnswerButLoseMostOrAllStripes) {
  for (const double loss : {0.5, 1.0})
    EXPECT_THAT(find_demoted_nodes(1000, loss, 30s), ElementsAre(0, 1, 2)) << loss;
}

TEST(DemotionTest, DemotesNodesThatDropThreePercentOfALowBitrate) {
  for (const std::uint64_t kbps : {300, 1000})
    EXPECT_THAT(find_demoted_nodes(kbps, 0.03, 180s), ElementsAre(0, 1, 2)) << kbps;
}

}  // namespace
}  // namespace fogrelay::player
