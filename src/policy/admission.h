// Decides how much of an edge each kind of demand may take. It has no state.
#pragma once

#include "policy/capacity.h"

namespace fogrelay::inline policy {

// By descending priority.
enum class Demand : std::uint8_t {
  feed,
  completing_grant,  // An urgent grant of an edge that can complete all its players, and has no
                     // ladder.
  small_repair,      // Of a few stripes, or of stripes that the edge has granted.
  large_repair,
  urgent_grant,  // Direct stripes that admission has set aside, or every other edge has declined.
  ordinary_grant,
  restore,         // What a switch back to the entitlement takes from the edge for a moment.
  drain,           // Stripes that fog nodes omit to shorten their backlog.
  raise,           // What a switch above the entitlement takes for a moment.
  restart,         // The join of a viewer that was admitted, and has restarted its player.
  successor_join,  // In place of a viewer who has left. It may take the reserve for a cut.
  optional_grant,  // In place of a poor source that still works.
  join,
};

struct EdgeConditions {
  ByteRate foreign_rate;      // Kept free for other edges' players.
  ByteRate shortfall_rate;    // Kept free for this edge's players that lack what they may claim.
  Duration backlog{};         // Of the stripes that are queued for players.
  Duration stream_backlog{};  // Up to this much of it is a peak, which drains by itself.
  bool is_available = true;   // Current with the origin, and not draining.
  bool is_warm = true;        // Its players and the other edges have reported since it was not.
  bool are_joins_frozen = false;
  // The edge is overloaded or has withdrawn stripes, or all edges together lack the capacity for
  // their admitted players.
  bool has_shortage = false;
  bool lacks_cpu_time = false;  // It refuses repairs for that reason, whatever egress it has left.
};

struct LoadSnapshot {
  EdgeConditions conditions;
  ByteRate capacity;
  ByteRate standing_rate;        // Feeds and direct stripes.
  ByteRate grant_repair_rate;    // The repairs for which a grant must leave room.
  ByteRate committed;            // Everything that admitted players may call on.
  ByteRate cut_reserve;          // The part of `committed` for a power cut.
  ByteRate switching_rate;       // Beyond `committed`: what switches take for a moment.
  ByteRate entitlement_reserve;  // For the return of players that are below their entitlement.
  std::optional<ByteRate> entitlement_room;  // A further limit of joins.
  ByteRate uncertain_rate;                   // That may turn out to be committed too.
};

enum class BudgetReason : std::uint8_t {
  capacity,
  backlog,
  unavailable,
  warming_up,
  frozen,
  shortage,
  cpu_time
};

struct Budget {
  ByteRate rate;          // Never negative.
  BudgetReason reason{};  // What limits it.
};

class AdmissionPolicy {
 public:
  // `settings` must outlive *this.
  explicit AdmissionPolicy(const Settings& settings) : settings_(settings) {}

  // True if the load level, which is `backlog` over its budget, is too high for `demand`.
  [[nodiscard]] bool is_shed(Demand demand, Duration backlog) const;
  // The rate that further demand of this class may take.
  [[nodiscard]] Budget get_budget(Demand demand, const LoadSnapshot& snapshot) const;

 private:
  const Settings& settings_;
};

}  // namespace fogrelay::inline policy
