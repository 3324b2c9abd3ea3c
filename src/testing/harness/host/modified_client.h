// The players of a group whose `client` is `modified` or `token-sharing`.
#pragma once

#include "testing/harness/host/role_factory.h"

namespace fogrelay::harness {

[[nodiscard]] bool is_modified_client(const RunPlan& plan, NodeIndex node);
// `network` must outlive the result.
[[nodiscard]] std::unique_ptr<Node> create_modified_client(const RunPlan& plan,
                                                           Incarnation incarnation,
                                                           Network& network);

}  // namespace fogrelay::harness
