// Configures each role as an operator would: it learns nothing else about the scenario.
#pragma once

#include "roles/edge/edge.h"
#include "roles/fog/fog_node.h"
#include "roles/origin/origin.h"
#include "roles/player/player.h"
#include "roles/scheduler/scheduler.h"
#include "testing/harness/run/run_plan.h"

namespace fogrelay::harness {

// One run of a node's process.
struct Incarnation {
  NodeIndex node = 0;
  std::uint32_t start_index = 0;    // Earlier starts of the node.
  std::uint32_t session_index = 0;  // Players: checker::Account::index.
  checker::RunTime start_time{};
};

// The node's clock is the harness's clock plus this value, which differs at every start.
[[nodiscard]] Duration get_clock_origin(const RunPlan& plan, Incarnation incarnation);
[[nodiscard]] std::uint16_t get_socket_port(const RunPlan& plan, Incarnation incarnation);
[[nodiscard]] std::uint64_t get_fog_node_id(const World& world, NodeIndex node);
// The time since the Unix epoch at the servers and at the operator.
[[nodiscard]] Duration get_wall_time(const RunPlan& plan, checker::RunTime time);
[[nodiscard]] std::string format_account_name(const World& world, checker::Account account);
[[nodiscard]] std::string issue_account_token(const RunPlan& plan, checker::Account account);
// The site that a fog node, or a player in its first session, asks first for `service`.
[[nodiscard]] std::uint32_t predict_first_site(const RunPlan& plan, NodeIndex node,
                                               SiteService service);

[[nodiscard]] origin::OriginConfig create_origin_config(const RunPlan& plan,
                                                        Incarnation incarnation);
[[nodiscard]] edge::EdgeConfig create_edge_config(const RunPlan& plan, Incarnation incarnation);
[[nodiscard]] scheduler::SchedulerConfig create_scheduler_config(const RunPlan& plan,
                                                                 Incarnation incarnation);
[[nodiscard]] fog::FogConfig create_fog_config(const RunPlan& plan, Incarnation incarnation);
[[nodiscard]] player::PlayerConfig create_player_config(const RunPlan& plan,
                                                        Incarnation incarnation);
[[nodiscard]] player::PlayerHooks create_player_hooks(const RunPlan& plan,
                                                      bool shares_signature_checks);

}  // namespace fogrelay::harness
