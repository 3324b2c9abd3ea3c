// Predicts how many viewers a supply carries, by the arithmetic that edges use for admission. See
// journal/planner.md.
#pragma once

#include <optional>
#include <vector>

#include "base/settings.h"
#include "policy/capacity.h"
#include "policy/reachability.h"

namespace fogrelay::inline policy {

// Fog nodes that are alike.
struct FogClass {
  double share = 1;         // Of Supply::fog_count.
  double uplink_ratio = 1;  // To Supply::fog_uplink_mbps.
  Reachability reachability = Reachability::easy;
  double pool_ratio = 1;  // Of the upload of the nodes' pool to that of the mean pool.
};

enum class ViewerPath : std::uint8_t { native, browser, data_channel, edge_only, tcp };

// Viewers that are alike, and join at a constant rate.
struct ViewerClass {
  double share = 1;  // Of Supply::viewer_count.
  ViewerPath path = ViewerPath::native;
  Reachability reachability = Reachability::easy;
  double loss = 0.002;
  double silent_leave_rate = 0;  // Per viewer and second.
  double join_start = 0;         // These two are fractions of Supply::join_duration.
  double join_end = 1;

  [[nodiscard]] bool uses_fog() const { return path <= ViewerPath::data_channel; }
};

struct Supply {
  double bitrate_kbps = 0;
  double edge_gbps = 0;
  double fog_count = 0;
  double fog_uplink_mbps = 0;
  double drop_rate = 0;  // Share of all fog stripes that nodes drop, beyond ordinary packet loss.
  std::optional<double> peak_ratio;
  std::optional<Duration>
      buffer;  // The time in which the encoder's buffer drains at the mean rate.
  double viewer_count = 1;
  std::uint32_t site_count = 1;
  double fog_link_loss = 0.001;    // In each direction.
  double packing_ratio = 1;        // Of the payload's packed size to its original size.
  Duration join_duration = 10min;  // In which the audience arrives.
  std::vector<FogClass> fog_classes{{}};
  std::vector<ViewerClass> viewer_classes{{}};
  std::vector<double> lower_rates_kbps;  // Of further renditions, in descending order.
  Settings settings;  // fog_loss_reserve is the share of fog nodes that may fail at once.
};

// `buffer` is as in Supply.
[[nodiscard]] StreamContract create_stream_contract(double mean_rate_kbps,
                                                    std::optional<double> peak_ratio,
                                                    std::optional<Duration> buffer);
// The wire rate that is planned for one stripe of a rendition with the shape of the supply's
// stream.
[[nodiscard]] StripeCost get_planned_cost(const Supply& supply, double bitrate_kbps);

// Highest first.
[[nodiscard]] std::vector<double> list_rendition_rates_kbps(const Supply& supply);

// How the edges' egress is spent.
struct EdgeBudget {
  ByteRate feed;
  ByteRate direct;
  ByteRate repair;
  ByteRate reserve;
  ByteRate free;              // For further joins.
  ByteRate fog_load;          // What the reserve is for.
  bool has_idle_fog = false;  // A join finds more fog stripes than it needs.
};

// Every viewer watches at Supply::bitrate_kbps.
struct Prediction {
  std::uint64_t carried_count = 0;
  std::uint64_t capacity_count = 0;  // If the audience kept growing in the same proportions.
  EdgeBudget edge_budget;            // With carried_count viewers.
};
[[nodiscard]] Prediction predict_audience(Supply supply);

// The viewers at each rendition, highest first, once the audience has joined, given
// supply.settings.expected_viewers.
[[nodiscard]] std::vector<std::uint64_t> predict_rendition_mix(const Supply& supply);

// A value of expected_viewers with which the lower renditions carry all viewers, if there is one.
[[nodiscard]] std::optional<std::uint32_t> find_sufficient_forecast(Supply supply);

// The value of one member that just carries all viewers at the highest rendition, with all other
// members unchanged, if any does.
[[nodiscard]] std::optional<double> find_required_value(const Supply& supply,
                                                        double Supply::*member);

}  // namespace fogrelay::inline policy
