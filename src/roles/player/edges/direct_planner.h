// Decides which direct stripes a player requests from which edge.
#pragma once

#include <span>

#include "roles/player/edges/edge_connection.h"
#include "roles/player/fog/fog_sources.h"

namespace fogrelay::player {

// Edges supply what fog nodes do not. The player asks each edge in turn, then each again as
// urgent. If all refuse that too, and silent sources have had the backlog budget to return, it is
// starved: it releases its direct stripes, which are of no use to an incomplete player, and asks
// again as each refusal ends. If the edges have enough between them, it splits its request.
class DirectPlanner {
 public:
  using Masks = std::array<StripeMask, max_edge_link_count>;

  [[nodiscard]] Masks plan_stripes(TimePoint now, std::span<EdgeConnection> edges,
                                   const FogSupply& supply, Duration backlog_budget);
  void handle_grant(TimePoint now, EdgeConnection& edge, const EdgeStatus& status,
                    Duration chunk_interval);

  void record_shortage(TimePoint now) { shortage_time_ = now; }
  // When an edge last said that other players need this one's direct stripes.
  [[nodiscard]] TimePoint get_shortage_time() const { return shortage_time_; }
  [[nodiscard]] bool is_urgent() const { return is_urgent_; }
  [[nodiscard]] bool is_optional() const { return is_optional_; }
  [[nodiscard]] bool is_starved() const { return is_starved_; }
  [[nodiscard]] bool has_starved() const { return has_starved_; }
  // True while a refusal of stripes that the player cannot do without is in force.
  [[nodiscard]] bool is_refused(TimePoint now) const { return now < refusal_end_time_; }
  // True if live fog nodes and usable edges supply 20 stripes.
  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  // Returns the edge to ask for more stripes, if any.
  [[nodiscard]] EdgeConnection* choose_edge(TimePoint now, std::span<EdgeConnection> edges,
                                            bool is_essential);

  bool is_urgent_ = false;
  bool is_optional_ = false;
  std::optional<TimePoint> refusal_end_time_;
  TimePoint shortage_time_ = infinite_past;
  TimePoint supplied_time_ = infinite_past;  // When the player last lacked no essential stripe.
  std::size_t delivering_count_ = 0;
  TimePoint recovery_time_ = infinite_past;  // When delivering_count_ last rose.
  bool is_starved_ = false;
  bool has_starved_ = false;
  bool is_complete_ = false;
  std::size_t urgent_refusal_count_ = 0;
};

}  // namespace fogrelay::player
