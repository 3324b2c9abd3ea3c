#include <gtest/gtest.h>

#include "test_cluster.h"

namespace fogrelay::origin {
namespace {

TEST(InputProgramTest, StandbysLearnTheLeadersProgramAndAnOriginWithoutOneLearnsAnyOther) {
  TestCluster cluster{{.origin_count = 3}};
  cluster.run_for(4s);
  const TrackId track_id = cluster.options.track_id;
  Origin& leader = *cluster.get_host(cluster.get_leader_index()).origin;
  Origin& standby = *cluster.get_host((cluster.get_leader_index() + 1) % 3).origin;
  EXPECT_EQ(standby.find_peer_program(track_id), std::nullopt);

  standby.set_input_program(track_id, 2);
  cluster.run_for(200ms);
  EXPECT_EQ(leader.find_peer_program(track_id), 2);

  leader.set_input_program(track_id, 1);
  cluster.run_for(200ms);
  EXPECT_EQ(leader.find_peer_program(track_id), std::nullopt);
  EXPECT_EQ(standby.find_peer_program(track_id), 1);
}

}  // namespace
}  // namespace fogrelay::origin
