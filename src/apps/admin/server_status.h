// What one process reports about itself, as JSON and in the Prometheus text format.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "apps/admin/record_coverage.h"
#include "base/node.h"
#include "base/settings.h"
#include "base/stream/encoder_status.h"
#include "control/announced_sites.h"
#include "control/controls.h"

namespace fogrelay::admin {

inline constexpr Duration control_propagation_time = 10s;

struct Metric {
  double value = 0;
  std::string help;                                     // These two are not part of the JSON form.
  std::vector<std::pair<MetricLabels, double>> series;  // If there are any, `value` is their sum.
};

using Metrics = std::map<std::string, Metric, std::less<>>;  // Names lack the "fogrelay_" prefix.

// Returns 0 for a metric that `metrics` lacks.
[[nodiscard]] double get_metric_value(const Metrics& metrics, std::string_view name);

class MetricCollector final : public MetricSink {
 public:
  explicit MetricCollector(Metrics& metrics)
      : metrics_(metrics) {}  // `metrics` must outlive *this.
  void add_metric(std::string_view name, std::string_view help, double value) override {
    metrics_[std::string{name}] = {value, std::string{help}};
  }
  void add_labeled_metric(std::string_view name, std::string_view help, const MetricLabels& labels,
                          double value) override {
    Metric& metric = metrics_[std::string{name}];
    metric.value += value;
    metric.help = help;
    metric.series.emplace_back(labels, value);
  }

 private:
  Metrics& metrics_;
};

// Its metrics have the Prometheus labels track, stream and rendition.
struct TrackStatus {
  std::uint16_t id = 0;
  std::string stream_name;
  std::string rendition_name;  // Only origins know it.
  Metrics metrics;
  std::vector<EncoderStatus> encoders;
  std::vector<std::string>
      browser_limits;       // What browsers cannot play of the input, and the remedy.
  std::string input_error;  // Of a source that the origin pulls.
};
[[nodiscard]] nlohmann::json write_encoders(const std::vector<EncoderStatus>& encoders);

// An edge's viewers of one stream and kind of client. Its metrics have the Prometheus labels stream
// and client.
struct ViewerGroupStatus {
  std::string stream_name;
  std::string client_name;
  Metrics metrics;
};

// Stands for the revoked ids, which are too many for each status of 600 servers.
struct RevocationSummary {
  std::size_t node_count = 0;
  std::size_t viewer_count = 0;
  std::uint32_t node_digest = 0;
  std::uint32_t viewer_digest = 0;
  auto operator<=>(const RevocationSummary&) const = default;
};

struct ServerStatus {
  ServerName name;
  bool is_ready = false;
  bool is_drained = false;
  bool is_active = false;  // An origin that publishes its input.
  double uptime_seconds = 0;
  Controls controls;
  std::vector<std::uint64_t> banned_node_ids;
  std::vector<std::uint64_t> demoted_node_ids;
  Metrics metrics;
  std::vector<TrackStatus> tracks;
  std::map<std::string, std::uint64_t> box_counts;  // By state.
  std::uint64_t fallback_box_count = 0;  // Of those, the boxes with another first scheduler.
  std::optional<RevocationSummary> revocation_summary;  // Set if `controls` lacks revoked ids.
  // The values that the metric controls_digest has had within control_propagation_time.
  std::set<std::uint32_t> recent_control_digests;
  Settings settings;  // Of an edge, without the overflow URL, which may hold a secret.
  std::uint32_t site_list_version = 0;
  std::set<std::uint32_t> site_ids;             // Of that list.
  std::optional<std::uint32_t> address_digest;  // Of this server's site in that list.
  AnnouncedSites announced_sites;               // From an origin.
  std::vector<ViewerGroupStatus> viewer_groups;
  std::optional<RecordCoverage> record_coverage;  // Of an edge.
  std::optional<EdgeStarts> edge_starts;          // Of an origin.
  // In the stream index of an origin or an edge. Controls::matches has the requests.
  MatchTable committed_matches;

  [[nodiscard]] RevocationSummary summarize_revocations() const;
  // Keeps the 100 lowest node ids, and no id of an account.
  void abbreviate_revocations();

  // Returns 0 for a metric that the role does not export.
  [[nodiscard]] double get_metric(std::string_view name) const {
    return get_metric_value(metrics, name);
  }
  void set_flag(const std::string& metric_name, std::string help, bool value) {
    metrics[metric_name] = {value ? 1.0 : 0.0, std::move(help)};
  }
};

[[nodiscard]] std::string format_prometheus_metrics(const ServerStatus& status);

void to_json(nlohmann::json& json, const ServerStatus& status);
// Throws std::invalid_argument or nlohmann::json::exception.
void from_json(const nlohmann::json& json, ServerStatus& status);

}  // namespace fogrelay::admin
