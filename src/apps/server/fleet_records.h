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
  FleetRecords(edge::Edge& edge, std::uint32_t site_id,
               const std::filesystem::path& state_directory, posix::EventLoop& loop);
  ~FleetRecords() { collect_deliveries_(); }

  // Makes `target` serve the records, and pass its controls on.
  void extend_target(admin::AdminTarget& target);

 private:
  FleetRecords(const std::filesystem::path& state_directory, posix::EventLoop& loop);

  // Without `stream_name`, the bytes count for the matches that run, or that have just ended.
  // With both arguments, they count for the stream's latest match at `report_time`.
  [[nodiscard]] std::string find_match_name(const std::optional<std::string>& stream_name,
                                            std::optional<TimePoint> report_time = {}) const;

  fleet::DeliveryStore store_;
  Controls matches_;                               // Only the fields about matches.
  std::map<TimePoint, Controls> earlier_matches_;  // By the time of their replacement.
  bool has_controls_ = false;
  std::string last_match_names_;
  TimePoint match_end_time_ = infinite_past;
  std::function<void()> collect_deliveries_;  // Runs on the role's thread.
  std::map<std::string, admin::DocumentReader> documents_;
};

}  // namespace fogrelay::server
