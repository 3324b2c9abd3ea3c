// The controls of a match, the fleet and an encoder. See journal/match-authority.md.
#pragma once

#include "apps/admin/admin_client.h"

namespace fogrelay::cli {

// Returns the exit status. For `start-match` and `end-match`, it is 0 if and only if the stream
// index has the committed record. Throws like admin::plan_match_control.
[[nodiscard]] int execute_match_control(const admin::OperatorConfig& config,
                                        const ControlRequest& request);

}  // namespace fogrelay::cli
