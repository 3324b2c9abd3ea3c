// Runs one machine's part of a rehearsal against a running cluster. See docs/rehearsal.md.
#pragma once

#include <functional>

#include "apps/admin/operator_config.h"
#include "apps/rehearsal/host_record.h"
#include "wire/cluster.h"

namespace fogrelay::rehearsal {

// The fog nodes of a rehearsal have the ids from this one on.
inline constexpr std::uint64_t first_fog_node_id = 9'000'000'000'000;

struct RehearsalConfig {
  RehearsalPlan plan;  // Without a start_wall_time, it starts once its fog nodes are ready.
  // The host has the viewers and fog nodes whose index modulo plan.host_count equals this.
  std::uint32_t host_index = 0;
  bool has_uniform_joins = false;  // Otherwise they follow the curve of a kickoff.
  std::shared_ptr<const ClusterInfo> cluster;
  std::vector<admin::AdminEndpoint> endpoints;  // Only the host with index 0 polls them.
  std::vector<std::uint32_t> site_ids;          // The nodes are spread evenly over these.
  std::string stream_name;
  Address bind_address;
  std::function<std::string(std::uint32_t viewer_index)> get_viewer_token;
  std::uint32_t fog_node_count = 0;
  Bitrate fog_upload_cap;
  std::function<std::string(std::uint64_t node_id)> issue_fog_token;
  std::size_t thread_count = 1;
  bool shows_progress = true;
};

// SIGINT and SIGTERM end it early. Throws std::runtime_error if no edge answers, if the edges
// refuse the tokens or the stream, or if no fog node becomes ready.
[[nodiscard]] HostRecord run_rehearsal(const RehearsalConfig& config);

}  // namespace fogrelay::rehearsal
