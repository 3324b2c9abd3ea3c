#include "testing/harness/host/modified_client.h"

#include "testing/fakes/modified_player.h"

namespace fogrelay::harness {
namespace {

constexpr std::uint32_t shared_account_index = 1'000'000;  // No unmodified player reaches it.

}  // namespace

bool is_modified_client(const RunPlan& plan, NodeIndex node) {
  const NodeSpec& spec = plan.world.get_node(node);
  return spec.role == Role::player &&
         plan.get_scenario().players[spec.group].client >= scenario::ClientKind::modified;
}

std::unique_ptr<Node> create_modified_client(const RunPlan& plan, Incarnation incarnation,
                                             Network& network) {
  const NodeSpec& spec = plan.world.get_node(incarnation.node);
  const player::PlayerConfig player_config = create_player_config(plan, incarnation);
  const std::uint32_t index = plan.world.get_role_index(incarnation.node);
  fakes::ModifiedPlayerConfig config;
  config.cluster = player_config.cluster;
  config.random_seed = player_config.random_seed;
  config.home_index = spec.site;
  config.requests_direct_stream = true;
  config.freezes_clock = index % 3 == 1;
  config.clears_is_home = index % 3 == 2;
  if (plan.get_scenario().players[spec.group].client == scenario::ClientKind::token_sharing) {
    config.token = issue_account_token(
        plan, {plan.world.get_nodes(Role::player).front(), shared_account_index});
  } else {
    config.token = player_config.token;
    config.reuses_lease = true;
    config.uses_repair_requests = index % 2 == 1;
    config.lists_nodes = true;
    config.reports_granted_nodes = true;
    config.max_guessed_node_id = plan.world.get_nodes(Role::fog).size();
    config.withholds_replacement = true;
  }
  return fakes::create_modified_player(std::move(config), network);
}

}  // namespace fogrelay::harness
