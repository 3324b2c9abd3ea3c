// What an edge remembers about its viewer totals across restarts.
#pragma once

#include <filesystem>
#include <set>

#include "apps/admin/record_coverage.h"
#include "apps/sessions/viewer_log.h"

namespace fogrelay::server {

struct StoredViewerState {
  admin::RecordCoverage coverage;
  std::set<std::uint32_t> site_ids;  // Empty until the edge has had the cluster's controls.
  sessions::ChunkCounts counts;      // Of all processes.

  // Notes the sites that `new_site_ids` adds or removes.
  void update_sites(std::int64_t time_s, const std::set<std::uint32_t>& new_site_ids);
};

// Returns the state of a new edge if `directory` has no valid one.
[[nodiscard]] StoredViewerState read_viewer_state(const std::filesystem::path& directory,
                                                  std::int64_t time_s);
// Throws std::system_error. While `has_unsynced_records`, a restart of the machine is a power loss.
void write_viewer_state(const std::filesystem::path& directory, const StoredViewerState& state,
                        std::int64_t time_s, bool has_unsynced_records);

}  // namespace fogrelay::server
