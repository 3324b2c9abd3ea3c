// Stores what a scheduler's fog nodes or an edge have delivered, and serves that and the list of
// boxes at the admin address.
#pragma once

#include "apps/admin/admin_target.h"
#include "apps/fleet/delivery_copier.h"
#include "apps/fleet/delivery_store.h"
#include "apps/fleet/match_names.h"
#include "drivers/posix/clock.h"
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
  using NeighborFinder = std::function<std::optional<fleet::SiteNeighbors>()>;

  FleetRecords(fleet::StoreConfig config, posix::EventLoop& loop);

  // `find_site_neighbors` runs on the role's thread. The metric's name starts with `role`.
  void start_copier(Role role, fleet::CopierConfig config, const Settings& settings,
                    const NeighborFinder& find_site_neighbors, posix::EventLoop& loop);
  // Adds `state`, which is that of a checkpoint, to the ledger. Unless `is_trusted`, it affects
  // only the serials from before this process.
  void restore_ledger(scheduler::DeliveryLedger& ledger, const nlohmann::json& state,
                      bool is_trusted);
  void review_ledger(TimePoint now, scheduler::DeliveryLedger& ledger);
  void store_ledger(scheduler::DeliveryLedger& ledger, posix::EventLoop& loop);
  // False while a drained role waits for the copy of its last bytes.
  [[nodiscard]] bool review_drain(bool is_role_drained);

  fleet::DeliveryStore store_;
  fleet::CopyStore copies_;
  Controls matches_;  // Only the fields about matches.
  fleet::MatchNames match_names_;
  std::uint64_t stored_receipt_count_ = 0;
  Generation stored_generation_ = 0;  // DeliveryLedger::get_first_generation.
  TimePoint checkpoint_time_ = infinite_past;
  TimePoint start_time_ = posix::get_monotonic_time();
  Duration start_wall_time_ = posix::get_wall_time();
  std::optional<TimePoint> drain_end_time_;
  bool has_neighbors_ = false;
  std::function<void()> collect_deliveries_;  // Runs on the role's thread.
  std::optional<fleet::DeliveryCopier> copier_;
  std::map<std::string, admin::DocumentReader> documents_;
};

}  // namespace fogrelay::server
