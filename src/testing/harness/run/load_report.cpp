#include "testing/harness/run/load_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/map_lookup.h"
#include "base/role.h"

namespace fogrelay::harness {
namespace {

using Json = nlohmann::ordered_json;
using IndexedValues = std::vector<std::pair<double, std::size_t>>;

// A metric whose name ends in "_total" yields its increase in a second; any other, its value at the
// end of that second.
struct LoadFigure {
  std::string_view name;
  std::string_view metric;
};
constexpr auto load_figures = std::to_array<LoadFigure>({
    {"role_thread_utilization", "role_thread_busy_seconds_total"},
    {"all_cores_utilization", "all_cores_busy_seconds_total"},
    {"uplink_utilization", "uplink_busy_seconds_total"},
    {"requests", "client_datagrams_total"},
    {"socket_overflow", "socket_overflow_total"},
    {"players_admitted", "edge_players_admitted"},
    {"players_waiting", "edge_players_waiting"},
    {"players_starved", "edge_players_starved"},
    {"repair_stripes", "edge_repair_stripes_total"},
    {"queue_delay_s", "edge_queue_delay_seconds"},
    {"reserve_bytes_per_s", "edge_reserve_bytes_per_second"},
    {"spare_bytes_per_s", "edge_spare_bytes_per_second"},
    {"assignments", "scheduler_assignments_total"},
    {"refused_requests", "scheduler_refused_requests_total"},
    {"slots", "scheduler_slots"},
    {"slots_needed", "scheduler_slots_needed"},
    {"borrowed_nodes", "scheduler_borrowed_nodes"},
});

double round_figure(double value) { return std::round(value * 1e4) / 1e4; }

// Nearest-rank quantiles. `index_name` is the key for the index of the maximum.
Json describe_spread(IndexedValues values, std::string_view index_name) {
  std::ranges::sort(values);
  const auto get_quantile = [&](std::size_t percent) {
    return round_figure(values[(values.size() * percent + 99) / 100 - 1].first);
  };
  return {{"median", get_quantile(50)},
          {"p90", get_quantile(90)},
          {"max", get_quantile(100)},
          {index_name, values.back().second}};
}

const double* find_sample(const MetricSeries& samples, std::int64_t second,
                          const std::string& source, std::string_view metric) {
  const auto* sources = find_value(samples, second);
  const Totals* totals = sources == nullptr ? nullptr : find_value(*sources, source);
  return totals == nullptr ? nullptr : find_value(*totals, std::string{metric});
}

// Returns nullopt if the server lacks the metric, or was down at a sample that the figure needs.
std::optional<double> compute_figure(const MetricSeries& samples, std::int64_t second,
                                     const std::string& source, std::string_view metric) {
  const double* last = find_sample(samples, second + 1, source, metric);
  if (last == nullptr) return std::nullopt;
  if (!metric.ends_with("_total")) return *last;
  const double* first = find_sample(samples, second, source, metric);
  if (first == nullptr) return std::nullopt;
  return *last < *first ? *last : *last - *first;  // A restart resets a role's counters.
}

void add_load_figure(const MetricSeries& samples, std::string_view role, const LoadFigure& figure,
                     Json& report) {
  Json& sites = report["sites"];
  Json& rows = report["servers"];
  std::vector<IndexedValues> values_by_second(rows.size());
  for (std::size_t site = 0; site < sites.size(); ++site) {
    const std::string source = fmt::format("{}-{}", role, site);
    IndexedValues values;
    double sum = 0;
    for (std::size_t second = 0; second < rows.size(); ++second) {
      const auto value =
          compute_figure(samples, static_cast<std::int64_t>(second), source, figure.metric);
      if (!value) continue;
      values.emplace_back(*value, second);
      values_by_second[second].emplace_back(*value, site);
      sum += *value;
    }
    if (values.empty()) continue;
    const auto [max_value, max_second] = std::ranges::max(values);
    sites[site][role][figure.name] = {
        {"mean", round_figure(sum / static_cast<double>(values.size()))},
        {"max", round_figure(max_value)},
        {"max_t_s", max_second}};
  }
  for (std::size_t second = 0; second < rows.size(); ++second) {
    IndexedValues& values = values_by_second[second];
    if (values.empty()) continue;
    double sum = 0;
    for (const auto& [value, site] : values) sum += value;
    Json spread = describe_spread(std::move(values), "max_site");
    if (!figure.name.ends_with("_utilization")) spread["sum"] = round_figure(sum);
    rows[second][role][figure.name] = std::move(spread);
  }
}

Json describe_times(const RealTimes& times) {
  return {{"computing_s", round_figure(times.computing_s)},
          {"socket_s", round_figure(times.socket_s)},
          {"waiting_s", round_figure(times.waiting_s)},
          {"cpu_s", round_figure(times.cpu_s)},
          {"held_clock_s", round_figure(times.held_clock_s)}};
}

Json describe_host_second(const std::vector<ThreadTimes>& threads, std::size_t second) {
  std::map<std::size_t, double> busy_durations;  // These two are by host.
  std::map<std::size_t, double> cpu_durations;
  std::vector<const ThreadTimes*> holders;
  RealTimes total;
  for (const ThreadTimes& thread : threads) {
    const RealTimes& times = thread.seconds[second];
    total += times;
    double& busy_duration = busy_durations[thread.host_index];
    busy_duration = std::max(busy_duration, times.computing_s + times.socket_s);
    cpu_durations[thread.host_index] += times.cpu_s;
    if (times.held_clock_s > 0) holders.push_back(&thread);
  }
  const auto describe_durations = [](const std::map<std::size_t, double>& durations) {
    IndexedValues values;
    for (const auto& [host, duration] : durations) values.emplace_back(duration, host);
    return describe_spread(std::move(values), "max_host");
  };
  constexpr std::size_t max_holder_count = 3;
  std::ranges::stable_sort(holders, std::greater{}, [&](const ThreadTimes* thread) {
    return thread->seconds[second].held_clock_s;
  });
  holders.resize(std::min(holders.size(), max_holder_count));
  Json row{{"t_s", second},
           {"real_s", round_figure(threads.front().seconds[second].real_s)},
           {"cpu_s", round_figure(total.cpu_s)},
           {"host_cpu_s", describe_durations(cpu_durations)},
           {"busiest_thread_s", describe_durations(busy_durations)},
           {"held_clock_s", round_figure(total.held_clock_s)},
           {"held_by", Json::array()}};
  for (const ThreadTimes* thread : holders) {
    row["held_by"].push_back({{"host", thread->host_index},
                              {"thread", thread->name},
                              {"real_s", round_figure(thread->seconds[second].held_clock_s)}});
  }
  return row;
}

}  // namespace

bool is_server_load_metric(std::string_view name) {
  return std::ranges::count(load_figures, name, &LoadFigure::metric) > 0;
}

void add_server_loads(const MetricSeries& samples, Json& report) {
  Json rows = Json::array();
  for (std::size_t second = 0; second < report["timeline"].size(); ++second)
    rows.push_back({{"t_s", second}});
  report["servers"] = std::move(rows);
  for (const Role role : {Role::edge, Role::scheduler}) {
    for (const LoadFigure& figure : load_figures)
      add_load_figure(samples, get_role_name(role), figure, report);
  }
}

Json describe_hosts(std::vector<ThreadTimes> threads, const ClockHolds& clock_holds) {
  Json hosts{{"totals", Json::array()}, {"timeline", Json::array()}};
  if (threads.empty()) return hosts;
  std::map<std::uint32_t, std::vector<ThreadTimes*>> threads_by_host;
  for (ThreadTimes& thread : threads) threads_by_host[thread.host_index].push_back(&thread);
  for (const auto& [key, duration_s] : clock_holds) {
    const auto& [host_index, thread_index, second] = key;
    if (const auto* host_threads = find_value(threads_by_host, host_index))
      host_threads->at(thread_index)->seconds.at(second).held_clock_s = duration_s;
  }
  for (const auto& [host_index, host_threads] : threads_by_host) {
    RealTimes host_total;
    Json thread_rows = Json::array();
    for (const ThreadTimes* thread : host_threads) {
      RealTimes total;
      for (const RealTimes& times : thread->seconds) total += times;
      host_total += total;
      Json& row =
          thread_rows.emplace_back(Json{{"thread", thread->name}, {"nodes", thread->node_count}});
      row.update(describe_times(total));
    }
    Json& row = hosts["totals"].emplace_back(
        Json{{"host", host_index}, {"cores", host_threads.front()->core_count}});
    row.update(describe_times(host_total));
    row["threads"] = std::move(thread_rows);
  }
  for (std::size_t second = 0; second < threads.front().seconds.size(); ++second)
    hosts["timeline"].push_back(describe_host_second(threads, second));
  return hosts;
}

}  // namespace fogrelay::harness
