// An origin's record of when the delivery files of each edge and scheduler began, which outlasts
// the loss of the sites' disks. See journal/bugs/lost-disk-is-not-exported.md.
#pragma once

#include <thread>

#include "apps/admin/admin_target.h"
#include "apps/fleet/history_times.h"
#include "wire/key_ring.h"

namespace fogrelay::server {

class HistoryWitness {
 public:
  // Each cluster secret has its own files, because a reused machine has seen other sites.
  HistoryWitness(const std::filesystem::path& state_directory, const KeyRing& keys);
  ~HistoryWitness();

  // Makes `target` record the times, and serve them by role name. *this must outlive the run.
  void extend_target(admin::AdminTarget& target);

 private:
  void write_files();

  fleet::HistoryTimes edge_times_;
  fleet::HistoryTimes scheduler_times_;
  fleet::HistoryTimes own_times_;  // Its only entry is when this record began.
  std::jthread write_thread_;
};

}  // namespace fogrelay::server
