#include "testing/scenario/scenario_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "drivers/config_file/config_table.h"
#include "testing/scenario/names.h"

namespace fogrelay::scenario {
namespace {

constexpr double max_time_s = 86'400;
constexpr double min_restart_duration_s = 0.001;
constexpr double max_delay_ms = 10'000;
constexpr double max_cpu_period_ms = 1000;  // As for a Linux control group.
constexpr double max_link_mbps = 100'000;
constexpr std::size_t max_table_count = 1000;
constexpr std::size_t max_isp_count = 250;
constexpr std::uint32_t max_expected_viewers = 1'000'000'000;

// Each read_* function leaves `value` at its default if `key` is absent.
void read_number(const config_file::ConfigTable& table, std::string_view key, double minimum,
                 double maximum, double& value) {
  value = table.find_number(key, minimum, maximum).value_or(value);
}

void read_fraction(const config_file::ConfigTable& table, std::string_view key, double& value) {
  read_number(table, key, 0, 1, value);
}

void read_boolean(const config_file::ConfigTable& table, std::string_view key, bool& value) {
  value = table.find_boolean(key).value_or(value);
}

void read_range(const config_file::ConfigTable& table, std::string_view key, double minimum,
                double maximum, UniformRange& value) {
  if (!table.has_key(key)) return;
  if (!table.is_array(key)) {
    value.low = value.high = table.get_number(key, minimum, maximum);
    return;
  }
  const std::vector<double> bounds = table.get_numbers(key, minimum, maximum);
  if (bounds.size() != 2 || bounds[0] > bounds[1]) {
    table.reject_value(key, "expected [low, high] with low <= high");
  }
  value = {bounds[0], bounds[1]};
}

template <typename Enumeration, std::size_t count>
void read_choice(const config_file::ConfigTable& table, std::string_view key,
                 const NameList<count>& names, Enumeration& value) {
  if (const auto index = table.find_choice(key, {names.begin(), names.end()})) {
    value = static_cast<Enumeration>(*index);
  }
}

std::uint32_t get_count(const config_file::ConfigTable& table, std::string_view key,
                        std::uint32_t minimum, std::uint32_t maximum) {
  return static_cast<std::uint32_t>(table.get_integer(key, minimum, maximum));
}

std::vector<double> read_lower_renditions(const config_file::ConfigTable& table, double top_kbps) {
  constexpr std::string_view key = "lower_renditions_kbps";
  std::vector<double> rates_kbps = table.get_numbers(key, 10, 100'000);
  if (rates_kbps.size() >= max_rendition_count) {
    table.reject_value(key, fmt::format("expected at most {} rates", max_rendition_count - 1));
  }
  std::ranges::sort(rates_kbps, std::greater{});
  if (!rates_kbps.empty() &&
      (rates_kbps[0] >= top_kbps || std::ranges::adjacent_find(rates_kbps) != rates_kbps.end())) {
    table.reject_value(key, "expected distinct rates below bitrate_kbps");
  }
  return rates_kbps;
}

std::vector<double> read_isp_shares(const config_file::ConfigTable& table) {
  constexpr double rounding_tolerance = 0.02;  // Accepts [0.33, 0.33, 0.33].
  std::vector<double> shares = table.get_numbers("isp_shares", 0, 1);
  const double sum = std::accumulate(shares.begin(), shares.end(), 0.0);
  if (shares.size() > max_isp_count || std::abs(sum - 1) > rounding_tolerance) {
    table.reject_value("isp_shares",
                       fmt::format("expected 1 to {} shares whose sum is 1", max_isp_count));
  }
  for (double& share : shares) share /= sum;
  return shares;
}

StreamSpec read_stream(const config_file::ConfigTable& table) {
  StreamSpec stream;
  read_number(table, "bitrate_kbps", 10, 100'000, stream.bitrate_kbps);
  read_number(table, "peak_ratio", 1, 10, stream.peak_ratio);
  read_number(table, "peak_duration_s", 0.02, 10, stream.peak_duration_s);
  read_number(table, "keyframe_interval_s", 0.02, 60, stream.keyframe_interval_s);
  read_number(table, "keyframe_ratio", 1, 3000, stream.keyframe_ratio);
  if (stream.keyframe_ratio > 1 &&
      stream.keyframe_ratio >= stream.keyframe_interval_s * frames_per_second) {
    table.reject_value("keyframe_ratio", "expected less than the frames in keyframe_interval_s");
  }
  stream.lower_renditions_kbps = read_lower_renditions(table, stream.bitrate_kbps);
  stream.expected_viewers =
      table.find_integer("expected_viewers", 0, max_expected_viewers).value_or(0);
  return stream;
}

void read_core_count(const config_file::ConfigTable& table, std::string_view key, double& value) {
  read_number(table, key, 0, 1e6, value);
  if (value > 0 && value < 0.001) table.reject_value(key, "expected 0, or at least 0.001");
}

EdgeSpec read_edges(const config_file::ConfigTable& table) {
  EdgeSpec edges;
  edges.site_count = get_count(table, "site_count", 1, max_site_count);
  edges.total_mbps = table.get_number("total_mbps", 0.1, 1e9);
  read_number(table, "site_skew", 0, 10, edges.site_skew);
  read_number(table, "fog_site_skew", -10, 10, edges.fog_site_skew);
  read_range(table, "inter_site_rtt_ms", 0, max_delay_ms, edges.inter_site_rtt_ms);
  if (table.has_key("failure_domains_per_site")) {
    edges.failure_domains_per_site = get_count(table, "failure_domains_per_site", 1, 65'535);
  }
  if (table.has_key("isp_shares")) edges.isp_shares = read_isp_shares(table);
  read_fraction(table, "unknown_location_fraction", edges.unknown_location_fraction);
  read_core_count(table, "edge_core_count", edges.edge_core_count);
  read_core_count(table, "scheduler_core_count", edges.scheduler_core_count);
  read_core_count(table, "max_scheduler_core_count", edges.max_scheduler_core_count);
  if (edges.max_scheduler_core_count > 0 &&
      edges.scheduler_core_count > max_site_count * edges.max_scheduler_core_count) {
    table.reject_value("max_scheduler_core_count",
                       fmt::format("expected at least scheduler_core_count / {}", max_site_count));
  }
  return edges;
}

void read_access(const config_file::ConfigTable& table, AccessSpec& access) {
  read_range(table, "access_rtt_ms", 0, max_delay_ms, access.access_rtt_ms);
  read_number(table, "jitter_ms", 0, max_delay_ms, access.jitter_ms);
  read_fraction(table, "loss", access.loss);
  read_number(table, "loss_burst", 1, 100'000, access.loss_burst);
  read_choice(table, "nat", nat_kind_names, access.nat);
}

FogGroup read_fog_group(const config_file::ConfigTable& table) {
  FogGroup group;
  group.count = get_count(table, "count", 0, max_home_count);
  read_range(table, "uplink_mbps", 0.01, max_link_mbps, group.uplink_mbps);
  read_number(table, "declared_ratio", 0.01, 100, group.declared_ratio);
  read_number(table, "queue_ms", 0, max_delay_ms, group.queue_ms);
  read_access(table, group.access);
  read_number(table, "mean_uptime_s", 0, 1e9, group.mean_uptime_s);
  read_fraction(table, "viewer_fraction", group.viewer_fraction);
  return group;
}

PlayerGroup read_player_group(const config_file::ConfigTable& table) {
  PlayerGroup group;
  group.count = get_count(table, "count", 0, max_home_count);
  read_number(table, "join_start_s", 0, max_time_s, group.join_start_s);
  read_number(table, "join_duration_s", 0, max_time_s, group.join_duration_s);
  read_choice(table, "join_shape", join_shape_names, group.join_shape);
  read_number(table, "mean_session_s", 0, 1e9, group.mean_session_s);
  if (group.mean_session_s > 0 && group.mean_session_s < 1) {
    table.reject_value("mean_session_s", "expected 0, or at least 1");
  }
  read_fraction(table, "silent_leave_fraction", group.silent_leave_fraction);
  read_range(table, "downlink_mbps", 0.01, max_link_mbps, group.downlink_mbps);
  read_access(table, group.access);
  read_range(table, "clock_offset_ms", -1e9, 1e9, group.clock_offset_ms);
  read_boolean(table, "udp_blocked", group.udp_blocked);
  read_boolean(table, "edge_only", group.edge_only);
  read_choice(table, "client", client_kind_names, group.client);
  return group;
}

// Reads only the keys of event.kind, so another kind's key is reported as unknown.
void read_event_parameters(const config_file::ConfigTable& table, const Scenario& scenario,
                           Event& event) {
  switch (event.kind) {
    case EventKind::power_cut:
      return read_boolean(table, "include_players", event.include_players);
    case EventKind::fog_drop:
      read_fraction(table, "drop", event.drop);
      return read_choice(table, "unit", drop_unit_names, event.unit);
    case EventKind::fog_corrupt:
      read_fraction(table, "rate", event.rate);
      return read_choice(table, "mode", corrupt_mode_names, event.mode);
    case EventKind::fog_slow:
      return read_number(table, "uplink_ratio", 0.001, 100, event.uplink_ratio);
    case EventKind::fog_policer:
      read_number(table, "uplink_mbps", 0.01, max_link_mbps, event.uplink_mbps);
      return read_number(table, "burst_ms", 1, max_delay_ms, event.burst_ms);
    case EventKind::isp_congestion:
      event.isp = get_count(table, "isp", 0, scenario.edges.isp_shares.size() - 1);
      event.to_isp = get_count(table, "to_isp", 0, scenario.edges.isp_shares.size() - 1);
      if (event.to_isp == event.isp) table.reject_value("to_isp", "expected another ISP than isp");
      return read_number(table, "uplink_ratio", 0.001, 1, event.uplink_ratio);
    case EventKind::edge_slow:
      return read_number(table, "capacity_ratio", 0.001, 100, event.capacity_ratio);
    case EventKind::kill:
      return read_choice(table, "disk", disk_state_names, event.disk);
    case EventKind::partition:
      return read_choice(table, "from_role", target_role_names, event.from_role);
    case EventKind::player_loss:
      return read_fraction(table, "loss", event.loss);
    case EventKind::bitrate_change:
      return read_number(table, "bitrate_ratio", 0.01, 10, event.bitrate_ratio);
    case EventKind::path_mtu:
      if (table.has_key("bytes")) event.bytes = get_count(table, "bytes", 0, 65'535);
      return;
    case EventKind::delay_spike:
      return read_number(table, "delay_ms", 0, max_delay_ms, event.delay_ms);
    case EventKind::player_slow:
      return read_number(table, "downlink_mbps", 0.01, max_link_mbps, event.downlink_mbps);
    case EventKind::cpu_limit:
      read_number(table, "run_fraction", 0.01, 1, event.run_fraction);
      return read_number(table, "period_ms", 1, max_cpu_period_ms, event.period_ms);
    case EventKind::rendition_outage:
      if (table.has_key("rendition_index")) {
        event.rendition_index =
            get_count(table, "rendition_index", 0, scenario.stream.lower_renditions_kbps.size());
      }
      return;
    case EventKind::control:
      event.action = static_cast<ControlKind>(
          table.get_choice("action", {control_kind_names.begin(), control_kind_names.end()}));
      return;
    case EventKind::change_account:
    case EventKind::token_expiry:
      if (event.duration_s > 0) table.reject_value("duration_s", "expected 0 for this kind");
      return;
    case EventKind::restart:
      if (event.duration_s == 0) event.duration_s = min_restart_duration_s;
      return;
    default:
      return;
  }
}

Event read_event(const config_file::ConfigTable& table, const Scenario& scenario) {
  Event event;
  event.at_s = table.get_number("at_s", 0, max_time_s);
  event.kind = static_cast<EventKind>(
      table.get_choice("kind", {event_kind_names.begin(), event_kind_names.end()}));
  read_fraction(table, "fraction", event.fraction);
  read_number(table, "spread_s", 0, max_time_s, event.spread_s);
  read_number(table, "duration_s", 0, max_time_s, event.duration_s);
  if (table.has_key("site"))
    event.site = get_count(table, "site", 0, scenario.edges.site_count - 1);
  if (has_target_role(event.kind)) {
    event.role = static_cast<TargetRole>(
        table.get_choice("role", {target_role_names.begin(), target_role_names.end() - 1}));
  }
  read_event_parameters(table, scenario, event);
  if (table.has_key("isp")) {
    event.isp = get_count(table, "isp", 0, scenario.edges.isp_shares.size() - 1);
    const TargetRole role = get_target_role(event);
    if (is_encoder_event(event.kind) || (role != TargetRole::fog && role != TargetRole::player))
      table.reject_value("isp", "expected an event whose targets are fog nodes or players");
  }
  return event;
}

std::vector<config_file::ConfigTable> get_bounded_tables(const config_file::ConfigTable& root,
                                                         std::string_view key) {
  std::vector<config_file::ConfigTable> tables = root.get_tables(key);
  if (tables.size() > max_table_count) {
    throw config_file::ConfigError(fmt::format("the scenario has {} [[{}]] tables; the limit is {}",
                                               tables.size(), key, max_table_count));
  }
  return tables;
}

Scenario read_root(const config_file::ConfigTable& root) {
  Scenario scenario;
  scenario.name = root.get_string("name");
  scenario.seed = static_cast<std::uint64_t>(
      root.find_integer("seed", 0, std::numeric_limits<std::int64_t>::max()).value_or(1));
  scenario.duration_s = root.get_number("duration_s", 1, max_time_s);
  if (const auto stream = root.find_table("stream")) scenario.stream = read_stream(*stream);
  if (const auto origins = root.find_table("origins"); origins && origins->has_key("count")) {
    scenario.origin_count = get_count(*origins, "count", 1, 3);
    if (scenario.origin_count == 2) origins->reject_value("count", "expected 1 or 3");
  }
  if (const auto origins = root.find_table("origins")) {
    scenario.failover_delay_ms = origins->find_number("failover_delay_ms", 0, 3000).value_or(0);
  }
  scenario.edges = read_edges(root.get_table("edges"));
  for (const config_file::ConfigTable& table : get_bounded_tables(root, "fog")) {
    scenario.fog.push_back(read_fog_group(table));
  }
  for (const config_file::ConfigTable& table : get_bounded_tables(root, "players")) {
    scenario.players.push_back(read_player_group(table));
  }
  for (const config_file::ConfigTable& table : get_bounded_tables(root, "events")) {
    scenario.events.push_back(read_event(table, scenario));
  }
  root.reject_unknown_keys();
  if (scenario.players.empty())
    throw config_file::ConfigError("the scenario has no [[players]] table");
  return scenario;
}

}  // namespace

Scenario read_scenario(const std::filesystem::path& path) {
  return read_root(config_file::ConfigTable::read_file(path));
}

Scenario parse_scenario(std::string_view text, const std::filesystem::path& source_path) {
  return read_root(config_file::ConfigTable::parse_text(text, source_path));
}

}  // namespace fogrelay::scenario
