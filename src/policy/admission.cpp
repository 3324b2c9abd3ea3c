#include "policy/admission.h"

#include <algorithm>
#include <array>

namespace fogrelay::inline policy {
namespace {

// What a class of demand must leave to others.
enum class Scope : std::uint8_t {
  standing,   // Feeds and direct stripes.
  load,       // Their repairs too.
  committed,  // What admitted players lack too, and `reserve_share` of the reserve for a cut.
  entitled,   // The entitlements too. These classes are joins, which a shortage stops.
};

struct DemandLimits {
  double max_load_level = 0;
  Scope scope{};
  double margin_share = 0;  // Of Settings::edge_margin, which the class must leave free.
  double reserve_share = 0;
};

// By Demand. A shortfall spread evenly would ruin every player's chunk, so large repairs stop
// before small ones. An ordinary grant leaves part of the margin, so that the edges fill up evenly.
// What a restoration leaves of the reserve lets the players of a further cut switch down.
constexpr auto demand_limits = std::to_array<DemandLimits>({
    {1e6, Scope::standing},            // feed
    {1e6, Scope::load},                // completing_grant
    {1.3, Scope::load},                // small_repair
    {1.0, Scope::load},                // large_repair
    {1.0, Scope::load},                // urgent_grant
    {1.0, Scope::load, 0.5},           // ordinary_grant
    {1.0, Scope::committed, 1, 0.25},  // restore
    {0.25, Scope::load, 1},            // drain
    {0.25, Scope::committed, 1, 0.6},  // raise
    {0.25, Scope::entitled, 0.5},      // restart
    {0.25, Scope::entitled, 0.5},      // successor_join
    {0.25, Scope::committed, 1, 1},    // optional_grant
    {0.25, Scope::entitled, 1, 1},     // join
});
constexpr double max_utilization = 0.997;
constexpr Duration backlog_drain_duration = 4s;

const DemandLimits& get_limits(Demand demand) {
  return demand_limits.at(static_cast<std::size_t>(demand));
}

std::optional<BudgetReason> find_refusal_reason(Demand demand, const EdgeConditions& conditions) {
  if (demand >= Demand::restore && !conditions.is_available) return BudgetReason::unavailable;
  if (demand >= Demand::raise && conditions.lacks_cpu_time) return BudgetReason::cpu_time;
  if (get_limits(demand).scope != Scope::entitled) return std::nullopt;
  if (!conditions.is_warm) return BudgetReason::warming_up;
  if (conditions.are_joins_frozen && demand != Demand::restart) return BudgetReason::frozen;
  return conditions.has_shortage ? std::optional{BudgetReason::shortage} : std::nullopt;
}

ByteRate get_taken_rate(Demand demand, const LoadSnapshot& snapshot) {
  const DemandLimits& limits = get_limits(demand);
  if (limits.scope == Scope::standing) return snapshot.standing_rate;
  if (limits.scope == Scope::load) return snapshot.standing_rate + snapshot.grant_repair_rate;
  ByteRate rate = snapshot.committed - snapshot.cut_reserve * (1 - limits.reserve_share);
  rate += limits.scope == Scope::entitled ? snapshot.entitlement_reserve : snapshot.switching_rate;
  if (limits.scope == Scope::entitled) rate += snapshot.conditions.shortfall_rate;
  if (demand == Demand::join) rate += snapshot.conditions.foreign_rate + snapshot.uncertain_rate;
  return rate;
}

}  // namespace

bool AdmissionPolicy::is_shed(Demand demand, Duration backlog) const {
  return backlog >=
         scale_duration(get_backlog_budget(settings_), get_limits(demand).max_load_level);
}

Budget AdmissionPolicy::get_budget(Demand demand, const LoadSnapshot& snapshot) const {
  const EdgeConditions& conditions = snapshot.conditions;
  if (const std::optional<BudgetReason> reason = find_refusal_reason(demand, conditions))
    return {{}, *reason};
  if (is_shed(demand, conditions.backlog)) return {{}, BudgetReason::backlog};

  // A backlog drains before the load may grow. A feed relieves the edges of many direct stripes.
  const Duration tolerated_backlog =
      std::clamp(conditions.stream_backlog, get_stream_backlog_limit(settings_) / 2,
                 get_stream_backlog_limit(settings_));
  const Duration standing_backlog = demand <= Demand::completing_grant
                                        ? 0us
                                        : std::max(0us, conditions.backlog - tolerated_backlog);
  const double utilization =
      std::min(max_utilization, 1 - settings_.edge_margin * get_limits(demand).margin_share) -
      to_seconds(standing_backlog) / to_seconds(backlog_drain_duration);
  ByteRate rate = snapshot.capacity * utilization - get_taken_rate(demand, snapshot);
  if (get_limits(demand).scope == Scope::entitled)
    rate = std::min(rate, snapshot.entitlement_room.value_or(rate));
  return {clamp_to_positive(rate), BudgetReason::capacity};
}

}  // namespace fogrelay::inline policy
