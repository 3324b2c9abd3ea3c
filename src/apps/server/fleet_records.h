// Stores what a scheduler's fog nodes or an edge have delivered, and serves that and the list of
// boxes at the admin address.
#pragma once

#include "apps/admin/admin_target.h"
#include "apps/fleet/delivery_store.h"
#include "roles/edge/edge.h"
#include "roles/scheduler/scheduler.h"

namespace fogrelay::server {

// Creates the key at the first call. Without a usable disk, returns one for this process alone.
[[nodiscard]] Key256 load_receipt_key(const std::filesystem::path& state_directory);

class FleetRecords {
 public:
  // Call before `loop` runs. The references must outlive *this, and *this the run.
  FleetRecords(scheduler::Scheduler& scheduler, const std::filesystem::path& state_directory,
               posix::EventLoop& loop);
  FleetRecords(const edge::Edge& edge, std::uint32_t site_id,
               const std::filesystem::path& state_directory, posix::EventLoop& loop);
  ~FleetRecords() { collect_deliveries_(); }

  // Makes `target` serve the records, and pass its controls on.
  void extend_target(admin::AdminTarget& target);

 private:
  FleetRecords(const std::filesystem::path& state_directory, posix::EventLoop& loop);

  fleet::DeliveryStore store_;
  std::string match_name_;
  std::function<void()> collect_deliveries_;  // Runs on the role's thread.
  std::map<std::string, admin::DocumentReader> documents_;
};

}  // namespace fogrelay::server
