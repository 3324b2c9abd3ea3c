// What a player knows of fog nodes, and owes them, beyond the subscriptions of one track.
#pragma once

#include <deque>
#include <map>

#include "base/settings.h"
#include "roles/player/fog/fog_source.h"
#include "roles/player/fog/path_history.h"

namespace fogrelay::player {

enum class NodeFault : std::uint8_t { silent, lossy, corrupt };

class FogHistory {
 public:
  // `network` must outlive *this.
  FogHistory(const Settings& settings, Network& network)
      : hold_duration_(get_hold_duration(settings)), network_(network) {}

  // Session id 0 belongs to edges.
  [[nodiscard]] std::uint8_t allocate_session_id() {
    return ++last_session_id_ == 0 ? ++last_session_id_ : last_session_id_;
  }
  // Excludes the node of `source` from assignments, for a duration that depends on `fault`.
  void exclude_node(TimePoint now, const FogSource& source, NodeFault fault);
  // The node of `source` answers, but loses many of its stripes. The next reports say so, since the
  // player leaves it before its counts could show that.
  void record_failure(TimePoint now, const FogSource& source);
  // Returns the bytes that `source` has delivered since the last call.
  [[nodiscard]] static SourceReport take_bytes(FogSource& source);
  // Keeps the bytes that `source` has delivered, and its last receipts, for the next report.
  void record_removal(FogSource& source);
  // A node that misses a leave message would hold the slot, so repeat_leaves repeats it. A node
  // that has handed the player over also learns from it when the player is complete again.
  void add_departure(const FogSource& source);
  void repeat_leaves(TimePoint now, bool is_complete);
  // Call for a stripe of no source. Its leave message was lost, or overtook the subscription.
  void handle_stray_stripe(TimePoint now, std::uint8_t session_id);
  void fill_request(TimePoint now, AssignmentRequest& request);
  // Adds faulty and removed sources, and the bits of their schedulers to `scheduler_mask`.
  void fill_report(TimePoint now, ReceiverReport& report, std::uint32_t& scheduler_mask);

  PathHistory paths;
  FinalReceiptsBySite final_receipts;
  std::uint32_t failure_count = 0;  // Increases whenever a needed source fails.

 private:
  struct Exclusion {
    std::uint64_t node_id = 0;
    TimePoint end_time;
    std::optional<std::size_t> report_scheduler_index;  // Set if the node is corrupt.
    std::uint32_t receipt = 0;
  };
  struct Failure {
    TimePoint time;
    std::size_t scheduler_index = 0;
    std::uint32_t receipt = 0;
  };

  Duration hold_duration_;
  Network& network_;
  std::uint8_t last_session_id_ = 0;
  std::deque<Exclusion> exclusions_;
  std::map<std::uint64_t, Failure> failures_;  // By node id.
  std::deque<FogSource> departures_;
  std::vector<std::pair<SourceReport, std::size_t>> unreported_bytes_;  // With scheduler indices.
};

}  // namespace fogrelay::player
