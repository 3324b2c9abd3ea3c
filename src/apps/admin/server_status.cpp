#include "apps/admin/server_status.h"

#include <fmt/format.h>
#include <prometheus/text_serializer.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "apps/config/cluster_config.h"
#include "base/printable_text.h"
#include "wire/credentials.h"

namespace fogrelay::admin {
namespace {

nlohmann::json write_metrics(const Metrics& metrics) {
  nlohmann::json values = nlohmann::json::object();
  for (const auto& [name, metric] : metrics) values[name] = metric.value;
  return values;
}

Metrics read_metrics(const nlohmann::json& values) {
  Metrics metrics;
  for (const auto& [name, value] : values.items()) {
    if (value.is_number()) metrics[name].value = value;  // JSON has null for NaN.
  }
  return metrics;
}

void add_samples(const Metrics& metrics, const prometheus::ClientMetric& common_sample,
                 std::vector<prometheus::MetricFamily>& families) {
  for (const auto& [name, metric] : metrics) {
    const std::string full_name = "fogrelay_" + name;
    auto family = std::ranges::find(families, full_name, &prometheus::MetricFamily::name);
    if (family == families.end()) {
      using enum prometheus::MetricType;
      family = families.insert(
          family, {full_name, metric.help, name.ends_with("_total") ? Counter : Gauge});
    }
    const auto add_sample = [&](const MetricLabels& labels, double value) {
      prometheus::ClientMetric& sample = family->metric.emplace_back(common_sample);
      for (const auto& [label, text] : labels) sample.label.push_back({label, text});
      sample.counter.value = sample.gauge.value = value;
    };
    if (metric.series.empty()) add_sample({}, metric.value);
    for (const auto& [labels, value] : metric.series) add_sample(labels, value);
  }
}

}  // namespace

nlohmann::json write_encoders(const std::vector<EncoderStatus>& encoders) {
  nlohmann::json values = nlohmann::json::array();
  for (const auto& [address, is_active, is_sending] : encoders) {
    values.push_back({{"address", address}, {"primary", is_active}, {"sending", is_sending}});
  }
  return values;
}

double get_metric_value(const Metrics& metrics, std::string_view name) {
  const auto entry = metrics.find(name);
  return entry == metrics.end() ? 0 : entry->second.value;
}

RevocationSummary ServerStatus::summarize_revocations() const {
  if (revocation_summary) return *revocation_summary;
  const auto hash_ids = [](const std::set<std::uint64_t>& ids) {
    const std::string text = fmt::to_string(fmt::join(ids, ","));
    return static_cast<std::uint32_t>(compute_short_mac({}, to_byte_view(text)));
  };
  return {controls.revoked_node_ids.size(), controls.revoked_viewer_ids.size(),
          hash_ids(controls.revoked_node_ids), hash_ids(controls.revoked_viewer_ids)};
}

void ServerStatus::abbreviate_revocations() {
  constexpr std::size_t max_id_count = 100;
  std::set<std::uint64_t>& node_ids = controls.revoked_node_ids;
  if (node_ids.size() <= max_id_count && controls.revoked_viewer_ids.empty()) return;
  revocation_summary = summarize_revocations();
  while (node_ids.size() > max_id_count) node_ids.erase(std::prev(node_ids.end()));
  controls.revoked_viewer_ids.clear();
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RevocationSummary, node_count, viewer_count, node_digest,
                                   viewer_digest)

std::string format_prometheus_metrics(const ServerStatus& status) {
  prometheus::ClientMetric sample{
      .label = {{"role", std::string{get_role_name(status.name.role)}}}};
  if (status.name.role == Role::edge || status.name.role == Role::scheduler) {
    sample.label.push_back({"site", std::to_string(status.name.id)});
  }
  std::vector<prometheus::MetricFamily> families;
  add_samples(status.metrics, sample, families);
  for (const TrackStatus& track : status.tracks) {
    prometheus::ClientMetric track_sample = sample;
    track_sample.label.insert(track_sample.label.end(), {{"track", std::to_string(track.id)},
                                                         {"stream", track.stream_name},
                                                         {"rendition", track.rendition_name}});
    add_samples(track.metrics, track_sample, families);
  }
  for (const ViewerGroupStatus& group : status.viewer_groups) {
    prometheus::ClientMetric group_sample = sample;
    group_sample.label.insert(group_sample.label.end(),
                              {{"stream", group.stream_name}, {"client", group.client_name}});
    add_samples(group.metrics, group_sample, families);
  }
  return prometheus::TextSerializer{}.Serialize(families);
}

void to_json(nlohmann::json& json, const ServerStatus& status) {
  json = {{"role", get_role_name(status.name.role)},
          {"id", status.name.id},
          {"ready", status.is_ready},
          {"drained", status.is_drained},
          {"active", status.is_active},
          {"uptime_s", status.uptime_seconds},
          {"controls", status.controls},
          {"banned_nodes", status.banned_node_ids},
          {"demoted_nodes", status.demoted_node_ids},
          {"metrics", write_metrics(status.metrics)}};
  if (!status.box_counts.empty()) json["boxes"] = status.box_counts;
  if (status.fallback_box_count > 0) json["fallback_boxes"] = status.fallback_box_count;
  if (status.revocation_summary) json["revocation_summary"] = *status.revocation_summary;
  json["recent_control_digests"] = status.recent_control_digests;
  for (const SettingDescription& setting : config::list_changed_settings(status.settings))
    json["settings"][setting.key] = setting.value;
  if (!status.site_ids.empty()) {
    json["site_list"] = {{"version", status.site_list_version}, {"ids", status.site_ids}};
  }
  if (status.address_digest) json["address_digest"] = *status.address_digest;
  if (const auto& [version, digests] = status.announced_sites; !digests.empty())
    json["announced_sites"] = {{"version", version}, {"address_digests", digests}};
  for (const auto& [name, match] : status.committed_matches.list_matches())
    json["committed_match_serials"][name] = match.serial;
  for (const ViewerGroupStatus& group : status.viewer_groups) {
    json["viewers"].push_back({{"stream", group.stream_name},
                               {"client", group.client_name},
                               {"metrics", write_metrics(group.metrics)}});
  }
  if (status.record_coverage) json["records"] = *status.record_coverage;
  if (status.edge_starts) json["edge_starts"] = *status.edge_starts;
  json["controls"].erase("site_list");  // The metric edge_site_list_version stands for it.
  for (const TrackStatus& track : status.tracks) {
    json["tracks"].push_back({{"id", track.id},
                              {"stream", track.stream_name},
                              {"rendition", track.rendition_name},
                              {"metrics", write_metrics(track.metrics)}});
    if (!track.encoders.empty()) json["tracks"].back()["encoders"] = write_encoders(track.encoders);
    if (!track.input_error.empty()) json["tracks"].back()["input_error"] = track.input_error;
    if (!track.browser_limits.empty())
      json["tracks"].back()["browser_limits"] = track.browser_limits;
  }
}

void from_json(const nlohmann::json& json, ServerStatus& status) {
  const auto& role_name = json.at("role").get_ref<const std::string&>();
  const std::optional<Role> role = parse_role(role_name);
  if (!role) throw std::invalid_argument("the status has an unknown role");
  status = {.name = {.role = *role, .id = json.at("id")},
            .is_ready = json.at("ready"),
            .is_drained = json.at("drained"),
            .is_active = json.at("active"),
            .uptime_seconds = json.at("uptime_s"),
            .controls = json.at("controls"),
            .banned_node_ids = json.at("banned_nodes"),
            .demoted_node_ids = json.at("demoted_nodes"),
            .metrics = read_metrics(json.at("metrics"))};
  status.fallback_box_count = json.value("fallback_boxes", std::uint64_t{0});
  if (json.contains("revocation_summary")) {
    status.revocation_summary = json["revocation_summary"].get<RevocationSummary>();
  }
  status.recent_control_digests = json.value("recent_control_digests", std::set<std::uint32_t>{});
  if (const auto values = json.find("settings"); values != json.end()) {
    // A later release can report further keys.
    for (const SettingDescription& setting : get_setting_descriptions({})) {
      if (values->contains(setting.key))
        apply_setting(status.settings, setting.key, values->at(setting.key).get<std::string>());
    }
  }
  if (json.contains("records")) status.record_coverage = json["records"].get<RecordCoverage>();
  if (json.contains("edge_starts")) status.edge_starts = json["edge_starts"].get<EdgeStarts>();
  for (const auto& [name, serial] :
       json.value("committed_match_serials", std::map<std::string, std::uint32_t>{})) {
    status.committed_matches.set_serial(validate_stream_name(name), serial);
  }
  if (json.contains("site_list")) {
    json["site_list"].at("version").get_to(status.site_list_version);
    json["site_list"].at("ids").get_to(status.site_ids);
  }
  if (json.contains("address_digest"))
    status.address_digest = json["address_digest"].get<std::uint32_t>();
  if (json.contains("announced_sites")) {
    json["announced_sites"].at("version").get_to(status.announced_sites.version);
    json["announced_sites"].at("address_digests").get_to(status.announced_sites.address_digests);
  }
  for (const nlohmann::json& track : json.value("tracks", nlohmann::json::array())) {
    status.tracks.push_back({track.at("id"), make_printable(track.at("stream").get<std::string>()),
                             make_printable(track.at("rendition").get<std::string>()),
                             read_metrics(track.at("metrics"))});
    status.tracks.back().input_error = make_printable(track.value("input_error", ""));
    for (const std::string& text : track.value("browser_limits", std::vector<std::string>{})) {
      status.tracks.back().browser_limits.push_back(make_printable(text));
    }
    for (const nlohmann::json& encoder : track.value("encoders", nlohmann::json::array())) {
      status.tracks.back().encoders.push_back(
          {make_printable(encoder.at("address").get<std::string>()), encoder.at("primary"),
           encoder.at("sending")});
    }
  }
  for (const nlohmann::json& group : json.value("viewers", nlohmann::json::array())) {
    status.viewer_groups.push_back({make_printable(group.at("stream").get<std::string>()),
                                    make_printable(group.at("client").get<std::string>()),
                                    read_metrics(group.at("metrics"))});
  }
  for (const auto& [state, count] : json.value("boxes", decltype(status.box_counts){})) {
    status.box_counts[make_printable(state)] = count;
  }
}

}  // namespace fogrelay::admin
