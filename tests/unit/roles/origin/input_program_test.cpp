#include <gmock/gmock.h>

#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

TEST(InputProgramTest, StandbysLearnTheLeadersProgramAndAnOriginWithoutOneLearnsAnyOther) {
  TestCluster cluster{{.origin_count = 3}};
  cluster.run_for(4s);
  const TrackId track_id = cluster.options.track_id;
  Origin& leader = *cluster.get_host(cluster.get_leader_index()).origin;
  Origin& standby = *cluster.get_host((cluster.get_leader_index() + 1) % 3).origin;
  EXPECT_THAT(standby.get_peer_programs(track_id), testing::IsEmpty());

  standby.set_input_programs(track_id, {2});
  cluster.run_for(200ms);
  EXPECT_THAT(leader.get_peer_programs(track_id), testing::ElementsAre(2));

  leader.set_input_programs(track_id, {3, 1});
  cluster.run_for(200ms);
  EXPECT_THAT(leader.get_peer_programs(track_id), testing::IsEmpty());
  EXPECT_THAT(standby.get_peer_programs(track_id), testing::ElementsAre(3, 1));
}

}  // namespace
}  // namespace fogrelay::origin
