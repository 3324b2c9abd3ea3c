// The runbook's checks before kickoff, for `fogrelay preflight`.
#pragma once

#include "apps/admin/cluster_summary.h"

namespace fogrelay::admin {

enum class CheckResult : std::uint8_t { passed, note, failed };

struct KickoffCheck {
  CheckResult result{};
  std::string text;
};

struct ExpectedAudience {
  std::optional<std::uint32_t> viewer_count;  // Unset: the cluster's forecast.
  double edge_only_fraction = 0;
};

[[nodiscard]] std::vector<KickoffCheck> run_kickoff_checks(const std::vector<ServerReply>& replies,
                                                           const ExpectedAudience& audience);

}  // namespace fogrelay::admin
