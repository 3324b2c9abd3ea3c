// Sends one request of `fogrelay control` to every server that it concerns.
#pragma once

#include "apps/admin/admin_client.h"

namespace fogrelay::cli {

[[nodiscard]] std::vector<admin::AdminEndpoint> list_origins(const admin::OperatorConfig& config);
// Prints nothing. Throws std::invalid_argument if `config` has no server for `request`.
[[nodiscard]] std::vector<admin::ServerReply> deliver_request(
    const admin::OperatorConfig& config, const ControlRequest& request,
    const admin::QuorumTest& completes_quorum = {});
// Prints the result of deliver_request. Returns 0 if every server has confirmed, and otherwise 1.
int print_confirmations(const admin::OperatorConfig& config, ControlAction action,
                        const std::vector<admin::ServerReply>& replies);
// Calls both.
int send_request(const admin::OperatorConfig& config, const ControlRequest& request);

}  // namespace fogrelay::cli
