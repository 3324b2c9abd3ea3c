// The rule admitted_during_overload, on planted faults.
#include "scripted_run.h"

namespace fogrelay::checker {
namespace {

// `edge` has half of its link and fills that, and its only player skips from 5 to 12 s.
class OverloadTest : public ScriptedRun {
 protected:
  static constexpr std::size_t saturating_size = 4900;  // Every 10 ms, it is 98% of 4 Mbps.

  OverloadTest() { description.nodes[edge].slowdowns = {{.ratio = 0.5}}; }

  void send_load(NodeIndex server, std::size_t wire_size) {
    for (RunTime now = 0s; now < 20s; now += 10ms)
      get_node(server).record_send(now, scheduler, Bytes{0x14}, wire_size);
  }
  void send_direct_stripe(RunTime now, NodeIndex node) {
    get_node(edge).record_send(now, node, create_stripe({get_sequence(now / chunk_interval)}), 1);
  }
  void accept_player(NodeIndex server, RunTime now, NodeIndex node, bool is_home = true) {
    trace_message(server, now, Direction::received, node, PlayerUpdate{.is_home = is_home});
    trace_message(server, now, Direction::sent, node, EdgeStatus{.is_admitted = true});
  }
  void plant_overload(NodeIndex home_edge = edge) {
    publish_chunks();
    admit_player(player);
    for (RunTime now = 0s; now < 20s; now += 2s) accept_player(home_edge, now, player);
    for (std::uint32_t index = 30; index < 100; ++index)
      get_node(player).record_skip(get_t0(index) + 2s, get_sequence(index), SkipReason::refused);
    send_load(edge, saturating_size);
  }
  // Ends the run, in which `server` admits second_player.
  int count_violations(NodeIndex server, RunTime send_time, Duration delay = 0s) {
    get_node(second_player).record_join(send_time - 2s);
    accept_player(server, send_time, second_player);
    get_node(second_player).record_notice(send_time + delay, PlayerNotice::admitted);
    return find_violations("admission")["admitted_during_overload"];
  }
};

TEST_F(OverloadTest, OverloadedEdgeMayAdmitOnlyDuringTheGracePeriod) {
  for (const auto& [time, expected_count] : {std::pair{7400ms, 0}, {7600ms, 1}, {12500ms, 0}}) {
    plant_overload();
    EXPECT_EQ(count_violations(edge, time), expected_count) << time.count();
  }
}

TEST_F(OverloadTest, EdgeBelowItsTrueCapIsNotOverloaded) {
  description.nodes[edge].slowdowns.clear();
  plant_overload();
  EXPECT_EQ(count_violations(edge, 9s), 0);
}

TEST_F(OverloadTest, SkipsCountOnlyAtEdgesThatServeThePlayer) {
  plant_overload(second_edge);
  EXPECT_EQ(count_violations(edge, 9s), 0);
  plant_overload(second_edge);
  for (RunTime now = 0s; now < 20s; now += 500ms) send_direct_stripe(now, player);
  EXPECT_EQ(count_violations(edge, 9s), 1);
}

TEST_F(OverloadTest, OnePercentOfTheServedPlayersMaySkip) {
  for (const auto& [served_count, expected_count] : {std::pair{99U, 1}, {100U, 0}}) {
    description.nodes.resize(second_player + served_count);
    plant_overload();
    for (NodeIndex node = second_player + 1; node < description.nodes.size(); ++node) {
      admit_player(node);
      for (RunTime now = 0s; now < 20s; now += 2s) accept_player(edge, now, node);
    }
    // second_player joins late, and changes the share only from its admission on.
    get_node(second_player).record_join(7s);
    accept_player(edge, 9s, second_player, /*is_home=*/false);
    get_node(second_player).record_notice(9s, PlayerNotice::admitted);
    EXPECT_EQ(find_violations("admission")["admitted_during_overload"], expected_count);
  }
}

TEST_F(OverloadTest, OnlyAnAdmissionThatTcpDelayedMayArriveAfterTheGracePeriod) {
  const auto delay_admission = [&](RunTime send_time, RunTime recovery_time) {
    plant_overload();
    get_recorder().record_loss(send_time, edge, second_player,
                               Bytes{static_cast<std::uint8_t>(PacketType::sealed_reply)},
                               recovery_time);
    return count_violations(edge, send_time, 9s - send_time);
  };
  EXPECT_EQ(delay_admission(7400ms, 9s), 0);
  EXPECT_EQ(delay_admission(7600ms, 9s), 1);
  EXPECT_EQ(delay_admission(7400ms, never), 1);
}

// The skipping player lacks 80 kbps, which is 100 bytes every 10 ms.
TEST_F(OverloadTest, AnotherEdgeMayAdmitOnlyWithRoomForWhatThePlayersLack) {
  for (const auto& [wire_size, expected_count] : {std::pair{9890U, 0}, {9910U, 1}}) {
    plant_overload();
    send_load(second_edge, wire_size);
    EXPECT_EQ(count_violations(second_edge, 9s), expected_count) << wire_size;
  }
  plant_overload();
  send_load(second_edge, 9910);
  EXPECT_EQ(count_violations(second_edge, 7400ms), 0);
}

TEST_F(OverloadTest, EdgeThatPlayersCannotReachHasNoRoom) {
  const NodeIndex idle_edge = scheduler;
  description.nodes[idle_edge] = description.nodes[second_edge];
  for (const int expected_count : {0, 1}) {
    plant_overload();
    send_load(second_edge, 9910);
    send_load(idle_edge, 1);
    EXPECT_EQ(count_violations(second_edge, 9s), expected_count);
    description.nodes[idle_edge].outages = {{1s, never, OutageKind::partition, Role::player}};
  }
}

TEST_F(OverloadTest, OverloadedEdgeSendsNoStripeToAPlayerThatAnotherHasAdmittedSince) {
  const auto send_late_stripe = [&](RunTime admission_time, RunTime stripe_time) {
    plant_overload();
    trace_message(edge, stripe_time, Direction::received, second_player, RepairRequest{});
    send_direct_stripe(stripe_time, second_player);
    return count_violations(second_edge, admission_time);
  };
  EXPECT_EQ(send_late_stripe(7600ms, 10s), 1);
  EXPECT_EQ(send_late_stripe(7400ms, 10s), 0);
  EXPECT_EQ(send_late_stripe(7600ms, 14s), 0);
}

}  // namespace
}  // namespace fogrelay::checker
