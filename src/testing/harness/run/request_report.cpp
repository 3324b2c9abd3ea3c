#include "testing/harness/run/request_report.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/map_lookup.h"

namespace fogrelay::harness {

nlohmann::ordered_json describe_edge_requests(const Histogram& request_counts,
                                              const nlohmann::ordered_json& timeline) {
  double total_request_count = 0;
  double max_request_count = 0;
  double viewer_seconds = 0;
  double max_viewer_count = 0;
  for (const auto& row : timeline) {
    const auto viewer_count = row.at("playing").get<double>();
    if (viewer_count == 0) continue;
    const std::uint64_t* count = find_value(request_counts, row.at("t_s").get<std::int64_t>());
    const double request_count = count == nullptr ? 0 : static_cast<double>(*count);
    total_request_count += request_count;
    max_request_count = std::max(max_request_count, request_count);
    viewer_seconds += viewer_count;
    max_viewer_count = std::max(max_viewer_count, viewer_count);
  }
  if (viewer_seconds == 0) return {{"mean", nullptr}, {"worst_second", nullptr}};
  return {{"mean", total_request_count / viewer_seconds},
          {"worst_second", max_request_count / max_viewer_count}};
}

}  // namespace fogrelay::harness
