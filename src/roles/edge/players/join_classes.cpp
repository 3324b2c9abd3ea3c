#include "roles/edge/players/join_classes.h"

#include <algorithm>
#include <cmath>

#include "policy/join_room.h"

namespace fogrelay::edge {
namespace {

constexpr Duration search_time_constant = 2s;
// The weight of all earlier searches, against 1 for the latest, at a low rate of searches.
constexpr double min_history_weight = 7.0 / 3;
constexpr Duration growth_window = 3s;
constexpr Duration growth_horizon = 60s;

}  // namespace

JoinClass get_join_class(const PlayerUpdate& update, const Path& path) {
  if (update.is_edge_only) return JoinClass::edge_only;
  if (!path.can_reach_fog_nodes()) return JoinClass::fog_unreachable;
  return static_cast<JoinClass>(get_reachability(update.nat_type.value_or(NatType::symmetric)));
}

bool JoinClasses::SearchResults::is_recent(TimePoint now) const {
  return search_time && now - *search_time < growth_window;
}

void JoinClasses::record_search(TimePoint now, JoinClass join_class,
                                std::uint32_t fog_stripe_count) {
  SearchResults& results = results_.at(static_cast<std::size_t>(join_class));
  const std::uint32_t missing_count = count_missing_stripes(fog_stripe_count);
  const double elapsed_seconds =
      to_seconds(now - std::exchange(results.search_time, now).value_or(now));
  const double decay = std::exp(-elapsed_seconds / to_seconds(search_time_constant));
  results.weight = std::max(min_history_weight, results.weight * decay) + 1;
  results.missing_count += (missing_count - results.missing_count) / results.weight;
  results.has_found_extras = fog_stripe_count > data_stripe_count;
}

void JoinClasses::measure_growth(TimePoint now) {
  const StripeUsage<ByteRate>& rates = ledger_.get_rates();
  fog_rate_samples_.emplace_back(now, rates.fog);
  while (now - fog_rate_samples_.front().first > growth_window) fog_rate_samples_.pop_front();
  bool has_cheap_joins = false;
  for (std::size_t index = 0; index < join_class_count; ++index) {
    has_cheap_joins |=
        !is_expensive(static_cast<JoinClass>(index)) && results_.at(index).is_recent(now);
  }
  const ByteRate growth = (rates.fog - fog_rate_samples_.front().second) *
                          to_seconds(growth_horizon) / to_seconds(growth_window);
  projected_fog_rate_ =
      has_cheap_joins
          ? std::max(ByteRate{}, std::min(growth, ledger_.get_player_supply() - rates.fog))
          : ByteRate{};
}

ByteRate JoinClasses::get_required_rate(TimePoint now, JoinClass join_class,
                                        ByteRate stream_rate) const {
  // A player that is about to find fog nodes needs its direct stripes for moments at most.
  const SearchResults& results = results_.at(static_cast<std::size_t>(join_class));
  if (results.has_found_extras && results.is_recent(now)) {
    return get_cheap_join_room(stream_rate, ledger_.get_margin());
  }
  return stream_rate +
         (is_restricted(join_class) ? ledger_.get_growth_reserve(projected_fog_rate_) : ByteRate{});
}

bool JoinClasses::is_restricted(JoinClass join_class) const {
  // rates.direct lacks the edge-only players that have yet to request their stripes.
  const StripeUsage<ByteRate>& rates = ledger_.get_rates();
  return is_expensive(join_class) &&
         std::max(rates.direct, rates.edge_only) >= ledger_.get_capacity() * min_direct_share;
}

bool JoinClasses::is_expensive(JoinClass join_class) const {
  return join_class >= JoinClass::fog_unreachable ||
         results_.at(static_cast<std::size_t>(join_class)).missing_count > max_cheap_missing_count;
}

}  // namespace fogrelay::edge
