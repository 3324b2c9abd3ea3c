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

class LostProgramTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.get_host(0).origin->set_input_programs({}, {5});
    cluster_.run_for(3s);
  }

  // The new process has chosen program 9 before an edge reaches it.
  std::vector<std::uint16_t> restart_origin(fakes::DiskState disk_state) {
    cluster_.kill_origin(0, disk_state);
    cluster_.start_node(0);
    cluster_.get_host(0).origin->set_input_programs({}, {9});
    cluster_.run_for(3s);
    return cluster_.get_host(0).origin->get_peer_programs({});
  }

  TestCluster cluster_{{.edge_count = 1}};
};

TEST_F(LostProgramTest, LoneOriginWithAnEmptyDiskLearnsItsProgramFromAnEdge) {
  EXPECT_THAT(restart_origin(fakes::DiskState::empty), testing::ElementsAre(5));
}

TEST_F(LostProgramTest, LoneOriginWithItsDiskIgnoresTheEdges) {
  EXPECT_THAT(restart_origin(fakes::DiskState::kept), testing::IsEmpty());
}

TEST_F(LostProgramTest, LoneOriginLearnsItsProgramFromARestartedEdge) {
  cluster_.restart_edge(0);
  EXPECT_THAT(restart_origin(fakes::DiskState::empty), testing::ElementsAre(5));
}

TEST_F(LostProgramTest, LoneOriginIgnoresTheProgramOfAnotherStreamWithTheSameTrackId) {
  cluster_.tracks.at({}).config.stream_name = "second";
  EXPECT_THAT(restart_origin(fakes::DiskState::empty), testing::Not(testing::Contains(5)));
}

TEST_F(LostProgramTest, LoneOriginIgnoresTheProgramOfAnotherRenditionWithTheSameTrackId) {
  cluster_.tracks.at({}).config.contract.mean_rate = Bitrate::from_mbps(3);
  EXPECT_THAT(restart_origin(fakes::DiskState::empty), testing::Not(testing::Contains(5)));
}

}  // namespace
}  // namespace fogrelay::origin
