// Stores what a scheduler's fog nodes or an edge have delivered, and serves that and the list of
// boxes at the admin address.
#pragma once

#include "apps/admin/admin_target.h"
#include "apps/fleet/delivery_copier.h"
#include "apps/fleet/delivery_store.h"
#include "roles/edge/edge.h"
#include "roles/scheduler/scheduler.h"

namespace fogrelay::server {

// Creates the key at the first call. Without a usable disk, returns one for this process alone.
[[nodiscard]] Key256 load_receipt_key(const std::filesystem::path& state_directory);

class FleetRecords {
 public:
  // Call before `loop` runs. The references must outlive *this, and *this the run.
  FleetRecords(scheduler::Scheduler& scheduler, const scheduler::SchedulerConfig& config,
               const std::filesystem::path& state_directory, posix::EventLoop& loop);
  FleetRecords(edge::Edge& edge, std::uint32_t site_id,
               const std::filesystem::path& state_directory, posix::EventLoop& loop);
  ~FleetRecords() { collect_deliveries_(); }

  // Makes `target` serve the records, and pass its controls on.
  void extend_target(admin::AdminTarget& target);

 private:
  FleetRecords(const std::filesystem::path& state_directory, posix::EventLoop& loop);

  // Runs on the HTTP thread. Throws std::exception if the files of `period` are incomplete.
  void prepare_read(const std::string& period, posix::EventLoop& loop);
  void start_copier(scheduler::Scheduler& scheduler, const scheduler::SchedulerConfig& config,
                    const std::filesystem::path& state_directory, posix::EventLoop& loop);
  void restore_ledger(scheduler::DeliveryLedger& ledger);
  void store_ledger(scheduler::DeliveryLedger& ledger, posix::EventLoop& loop);

  fleet::DeliveryStore store_;
  Controls matches_;  // Only the fields about matches.
  std::vector<std::pair<std::uint32_t, std::string>> match_names_;  // With tags, oldest first.
  std::uint64_t stored_receipt_count_ = 0;
  std::optional<Generation> stored_generation_;  // DeliveryLedger::get_first_generation.
  std::optional<fleet::DeliveryCopier> copier_;  // Of a scheduler.
  std::function<void()> collect_deliveries_;     // Runs on the role's thread.
  std::map<std::string, admin::DocumentReader> documents_;
};

}  // namespace fogrelay::server
