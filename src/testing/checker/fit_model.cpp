#include "testing/checker/fit_model.h"

#include <algorithm>
#include <cmath>

#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

constexpr double max_draw_ratio = double{max_stripes_per_player} / data_stripe_count;
constexpr double max_link_loss = 0.1;  // Its repairs take half of what a player may draw for them.
constexpr double max_chunk_failure_probability = 0.1;
constexpr double usable_edge_share = 0.9;
constexpr double usable_fog_share = 0.7;

bool is_degraded(const NodeDescription& node, Period period) {
  return get_ratio_range(node.degradations, period).minimum < 1 ||
         get_extra_delay(node, period) > 0us;
}

// In bits per second.
double get_lowest_upload(const NodeDescription& node, Period period) {
  return has_outage(node, period) ? 0 : get_lowest_capacity(node, period);
}

bool is_cut_from_fog(const NodeDescription& player, Period period) {
  return std::ranges::any_of(player.outages, [&](const Outage& outage) {
    return outage.start <= period.end && period.start < outage.end &&
           (outage.from_role == Role::fog || outage.from_role == Role::scheduler) &&
           !is_ever_unreachable(player, Role::edge, outage.end - 1us, outage.end - 1us);
  });
}

}  // namespace

bool has_outage(const NodeDescription& node, Period period) {
  return std::ranges::any_of(node.outages, [&](const Outage& outage) {
    return outage.start <= period.end && period.start < outage.end;
  });
}

bool is_link_sufficient(const RunDescription& description, const SessionRecord& session,
                        Period period, TrackId track) {
  const NodeIndex player = session.node;
  const NodeDescription& node = description.nodes[player];
  const std::optional<StrayStream>& stray = session.stray_stream;
  const double stray_rate = stray && period.start < stray->end_time
                                ? get_peak_wire_rate(description, period, stray->track)
                                : 0;
  const double loss = 1 - (1 - node.loss) * get_ratio_range(node.degradations, period).minimum;
  if (loss > max_link_loss || is_impaired(description, player, period) ||
      static_cast<double>(node.true_cap.bits_per_second) *
              get_ratio_range(node.slowdowns, period).minimum <
          max_draw_ratio * get_peak_wire_rate(description, period, track) + stray_rate) {
    return false;
  }
  Duration rtt = 1ms;
  for (const NodeIndex edge : list_edges(description)) {
    rtt = std::max(rtt, description.get_path_rtt(player, edge) + get_extra_delay(node, period) +
                            get_extra_delay(description.nodes[edge], period));
  }
  // A quarter of the deadline and one round trip pass before a loss is noticed. A repair takes a
  // retry timeout of 1.5 round trips, and fails if the request or the stripe is lost.
  const auto repair_count = (description.playout_deadline * 3 / 4 - rtt) / (rtt * 3 / 2);
  return repair_count >= 1 &&
         data_stripe_count * loss *
                 std::pow(std::max(2 * loss, node.retransmission_loss), repair_count) <=
             max_chunk_failure_probability;
}

RunTime find_next_link_change(const RunDescription& description, const SessionRecord& session,
                              RunTime time) {
  RunTime next_time = never;
  const auto add_boundary = [&](RunTime boundary) {
    if (boundary > time) next_time = std::min(next_time, boundary);
  };
  const auto add_boundaries = [&](const auto& changes) {
    for (const auto& change : changes) {
      add_boundary(change.start);
      add_boundary(change.end);
    }
  };
  if (session.stray_stream) add_boundary(session.stray_stream->end_time);
  add_boundaries(description.stream_rate_changes);
  std::vector<NodeIndex> nodes = list_edges(description);
  nodes.push_back(session.node);
  for (const NodeIndex index : nodes) {
    const NodeDescription& node = description.nodes[index];
    add_boundaries(node.outages);
    add_boundaries(node.slowdowns);
    add_boundaries(node.degradations);
    add_boundaries(node.delay_spikes);
  }
  return next_time;
}

bool has_slow_line(const RunDescription& description, NodeIndex player) {
  return static_cast<double>(description.nodes[player].true_cap.bits_per_second) <
         max_draw_ratio *
             get_peak_wire_rate(description, {-never, -never}, description.get_lowest_track());
}

bool is_supply_intact(const RunDescription& description, Period period) {
  return get_ratio_range(description.stream_rate_changes, period).maximum <= 1 &&
         std::ranges::none_of(description.nodes, [&](const NodeDescription& node) {
           if (node.role == Role::player) return is_cut_from_fog(node, period);
           return has_outage(node, period) || is_degraded(node, period) ||
                  has_lost_capacity(node, period);
         });
}

bool is_supply_constant(const RunDescription& description, Period period) {
  const auto is_constant = [&](const auto& changes) {
    const auto range = get_ratio_range(changes, period);
    return range.minimum == range.maximum;
  };
  const auto starts_in_period = [&](const Outage& outage) {
    return period.start <= outage.start && outage.start <= period.end;
  };
  return is_constant(description.stream_rate_changes) &&
         std::ranges::all_of(description.nodes, [&](const NodeDescription& node) {
           if (node.role == Role::player) return !is_cut_from_fog(node, period);
           return node.role == Role::scheduler ||
                  (std::ranges::none_of(node.outages, starts_in_period) &&
                   is_constant(node.slowdowns) && is_constant(node.degradations));
         });
}

bool is_supply_sufficient(const RunDescription& description, const Record& record, Period period) {
  // Capacity is planned for the declared rate, even while the stream is below it.
  const double stream_rate =
      get_peak_wire_rate(description, period, {}) /
      std::min(1.0, get_ratio_range(description.stream_rate_changes, period).maximum);
  const auto count_nodes = [&](Role role) {
    return static_cast<double>(std::ranges::count(description.nodes, role, &NodeDescription::role));
  };
  // The nodes of each pool hold the stream twice over, if they are too few for one stripe each.
  const double stripes_per_node = std::min<double>(
      max_stripes_per_node, std::ceil(2 * data_stripe_count * count_nodes(Role::scheduler) /
                                      std::max(1.0, count_nodes(Role::fog))));
  const auto get_rate_share = [&](TrackId track) {
    return description.get_rate(track).get_bytes_per_second() /
           description.stream_rate.get_bytes_per_second();
  };
  double feed_rate = 0;
  for (TrackId track; track <= description.get_lowest_track(); ++track.value) {
    feed_rate += stripes_per_node * get_rate_share(track) * stream_rate / data_stripe_count;
  }
  double edge_stream_count = 0;
  double fog_rate = 0;
  bool are_schedulers_intact = true;
  for (const NodeDescription& node : description.nodes) {
    if (node.role == Role::scheduler) are_schedulers_intact &= !has_outage(node, period);
    // A drain is an edge's only degradation.
    if (node.role == Role::edge && get_ratio_range(node.degradations, period).minimum == 1) {
      edge_stream_count +=
          std::floor(usable_edge_share * get_lowest_upload(node, period) / stream_rate);
    }
    if (node.role != Role::fog || is_failed_throughout(node, period.start, period.end)) continue;
    edge_stream_count -= feed_rate / stream_rate;
    if (node.is_fog_compatible && !is_degraded(node, period)) {
      fog_rate += usable_fog_share * get_lowest_upload(node, period);
    }
  }
  double demand = 0;  // In streams of the highest rendition.
  double edge_demand = 0;
  for (const SessionRecord& session : record.sessions) {
    if (session.admission_time.value_or(never) > period.end ||
        session.end_time + player_silence_timeout < period.start) {
      continue;
    }
    const NodeDescription& node = description.nodes[session.node];
    const double delivery_ratio =
        (1 - node.loss) * get_ratio_range(node.degradations, period).minimum;
    const double repair_demand = std::min(2 * (1 - delivery_ratio), max_draw_ratio - 1);
    const bool uses_fog =
        node.is_fog_compatible && !has_outage(node, period) && delivery_ratio >= 1 - max_link_loss;
    const double rate_share = get_rate_share(session.get_admitted_track());
    demand += rate_share * (1 + repair_demand);
    edge_demand += rate_share * ((uses_fog ? 0 : 1) + repair_demand);
  }
  return edge_demand <= edge_stream_count &&
         demand <= edge_stream_count + (are_schedulers_intact ? fog_rate / stream_rate : 0);
}

}  // namespace fogrelay::checker
