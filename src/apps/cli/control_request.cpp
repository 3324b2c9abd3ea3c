#include "apps/cli/control_request.h"

#include <fmt/format.h>

#include "apps/cli/operator_options.h"

namespace fogrelay::cli {

std::vector<admin::AdminEndpoint> list_origins(const admin::OperatorConfig& config) {
  std::vector<admin::AdminEndpoint> origins = config.endpoints;
  std::erase_if(origins, [](const auto& endpoint) { return endpoint.name.role != Role::origin; });
  return origins;
}

std::vector<admin::ServerReply> deliver_request(const admin::OperatorConfig& config,
                                                const ControlRequest& request,
                                                const admin::QuorumTest& completes_quorum) {
  std::vector<admin::AdminEndpoint> endpoints = config.endpoints;
  std::erase_if(endpoints, [&](const admin::AdminEndpoint& endpoint) {
    return !is_action_for_role(request.action, endpoint.name.role);
  });
  if (endpoints.empty()) {
    throw std::invalid_argument(
        fmt::format("the operator file lists no server for {}", get_action_name(request.action)));
  }
  return admin::send_control(endpoints, config.read_control_secret(), request,
                             admin_request_timeout, list_origins(config), completes_quorum);
}

int print_confirmations(const admin::OperatorConfig& config, ControlAction action,
                        const std::vector<admin::ServerReply>& replies) {
  const std::size_t failure_count = print_failures(replies);
  const Role role = replies.back().endpoint.name.role;
  const bool has_one_role = role == replies.front().endpoint.name.role;
  fmt::print("{}: confirmed by {} of {} {}s\n", get_action_name(action),
             replies.size() - failure_count, replies.size(),
             has_one_role ? get_role_name(role) : "server");
  const bool lacks_sites = role != Role::origin && print_unlisted_sites(config, replies) > 0;
  return failure_count == 0 && !lacks_sites ? 0 : 1;
}

int send_request(const admin::OperatorConfig& config, const ControlRequest& request) {
  return print_confirmations(config, request.action, deliver_request(config, request));
}

}  // namespace fogrelay::cli
