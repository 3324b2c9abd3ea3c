// Tells the joins that fog nodes will serve from those that the edge would have to serve itself.
#pragma once

#include <array>
#include <deque>

#include "roles/edge/capacity/ledger.h"
#include "transport/path.h"

namespace fogrelay::edge {

// An unknown NAT type counts as symmetric.
[[nodiscard]] JoinClass get_join_class(const PlayerUpdate& update, const Path& path);

// A player that finds no fog nodes takes as much of an edge as 17 that do. While the audience
// grows, such players must leave the reserve that the idle fog slots will need.
class JoinClasses {
 public:
  // `ledger` must outlive *this.
  explicit JoinClasses(const Ledger& ledger) : ledger_(ledger) {}

  // Call when a new player has finished its first search for fog nodes.
  void record_search(TimePoint now, JoinClass join_class, std::uint32_t fog_stripe_count);
  // Call a few times per second.
  void measure_growth(TimePoint now);
  // The rate that must be free to admit a player of `join_class`, to which the whole stream takes
  // `stream_rate`.
  [[nodiscard]] ByteRate get_required_rate(TimePoint now, JoinClass join_class,
                                           ByteRate stream_rate) const;
  // True if the last joins of `join_class` needed more than a few direct stripes.
  [[nodiscard]] bool is_expensive(JoinClass join_class) const;
  // True if `join_class` is expensive, and direct stripes already have min_direct_share of the
  // edge.
  [[nodiscard]] bool is_restricted(JoinClass join_class) const;

 private:
  struct SearchResults {
    // The mean number of stripes that no fog node supplied. Each search has a weight that decays
    // with its age, so the mean covers the same duration at any join rate.
    double missing_count = 0;
    double weight = 0;
    bool has_found_extras = false;  // These two are of the last search.
    std::optional<TimePoint> search_time;

    [[nodiscard]] bool is_recent(TimePoint now) const;
  };

  const Ledger& ledger_;
  std::array<SearchResults, join_class_count> results_;
  std::deque<std::pair<TimePoint, ByteRate>> fog_rate_samples_;
  ByteRate projected_fog_rate_;  // That further joins will take.
};

}  // namespace fogrelay::edge
