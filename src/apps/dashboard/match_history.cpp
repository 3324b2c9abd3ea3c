#include "apps/dashboard/match_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

namespace fogrelay::dashboard {
namespace {

using nlohmann::json;

constexpr int format_version = 1;
// A problem that returns within this time continues its incident.
constexpr double max_incident_pause_s = 3;

struct SampleKey {
  const char* name;
  bool is_lower_worse;
};
constexpr std::array<SampleKey, 11> sample_keys{{{"playing", true},
                                                 {"waiting", false},
                                                 {"delay_p99_ms", false},
                                                 {"edge_sent_mbps", false},
                                                 {"egress_cap_mbps", true},
                                                 {"fog_nodes", true},
                                                 {"fog_share", true},
                                                 {"demoted_nodes", false},
                                                 {"fog_loss", false},
                                                 {"repairs_per_s", false},
                                                 {"skips_per_s", false}}};

admin::Figure read_figure(const json& object, const char* key) {
  const json& value = object.at(key);
  return value.is_null() ? admin::Figure{} : value.get<double>();
}

// Such as "Servers are not ready: edge 2, scheduler 2".
std::string describe_servers(const std::string& kind, const std::set<ServerName>& names) {
  constexpr std::size_t max_listed_count = 6;
  std::vector<std::string> texts;
  for (const ServerName name : names | std::views::take(max_listed_count))
    texts.push_back(format_server_name(name));
  if (names.size() > texts.size())
    texts.push_back(fmt::format("{} more", names.size() - texts.size()));
  return fmt::format("{}: {}", kind, fmt::join(texts, ", "));
}

}  // namespace

MatchHistory::MatchHistory(const json& document) {
  if (document.at("version") != format_version)
    throw std::invalid_argument{"its version is " + document.at("version").dump()};
  for (const json& item : document.at("samples")) {
    json& sample = samples_.emplace_back(json{{"time_s", item.at("time_s").get<double>()}});
    for (const SampleKey& key : sample_keys)
      sample[key.name] = admin::encode_figure(read_figure(item, key.name));
  }
  for (const json& item : document.at("incidents")) {
    incidents_.push_back({.kind = item.at("kind"),
                          .first_title = item.at("first_title"),
                          .is_critical = item.at("severity") == "critical",
                          .start_time_s = item.at("start_time_s"),
                          .last_time_s = item.at("last_time_s"),
                          .end_time_s = read_figure(item, "end_time_s"),
                          .site_ids = item.at("sites"),
                          .max_viewer_count = read_figure(item, "viewers")});
  }
}

bool MatchHistory::add_poll(double time_s, const json& sample,
                            const std::vector<admin::Problem>& problems) {
  bool has_changed = add_sample(time_s, sample) || !poll_time_s_;
  for (const admin::Problem& problem : problems)
    has_changed |= problem.servers.empty() ? add_problem(time_s, problem)
                                           : add_server_problem(time_s, problem);
  for (Incident& incident : incidents_) {
    if (incident.end_time_s || incident.last_time_s != poll_time_s_) continue;
    incident.end_time_s = std::max(time_s, incident.last_time_s);
    has_changed = true;
  }
  poll_time_s_ = time_s;
  remove_old_entries(time_s);
  return has_changed;
}

bool MatchHistory::add_sample(double time_s, const json& sample) {
  const double start_time_s = std::floor(time_s / sample_interval_s) * sample_interval_s;
  // After a backward step of the wall clock, the samples must stay in order.
  while (!samples_.empty() && samples_.back()["time_s"] > start_time_s) samples_.pop_back();
  const bool is_new = samples_.empty() || samples_.back()["time_s"] < start_time_s;
  if (is_new) samples_.push_back({{"time_s", start_time_s}});
  for (const auto& [name, is_lower_worse] : sample_keys) {
    json& worst = samples_.back()[name];
    const json value = sample.value(name, json{});
    if (!value.is_null() && (worst.is_null() || (value < worst) == is_lower_worse)) worst = value;
  }
  return is_new;
}

bool MatchHistory::may_continue(double time_s, const Incident& incident) const {
  return time_s >= incident.last_time_s && (incident.last_time_s == poll_time_s_ ||
                                            time_s - incident.last_time_s <= max_incident_pause_s);
}

// The servers that fail together have one incident.
bool MatchHistory::add_server_problem(double time_s, const admin::Problem& problem) {
  std::map<ServerName, admin::Figure> new_servers = problem.servers;
  bool has_changed = false;
  Incident* recent_incident = nullptr;
  for (Incident& incident : incidents_) {
    const auto has_failed = [&](ServerName name) { return new_servers.contains(name); };
    if (incident.kind != problem.get_kind() || !may_continue(time_s, incident) ||
        std::ranges::none_of(incident.servers, has_failed))
      continue;
    std::erase_if(incident.servers, std::not_fn(has_failed));
    for (const ServerName name : incident.servers) new_servers.erase(name);
    incident.last_time_s = time_s;
    has_changed |= std::exchange(incident.end_time_s, std::nullopt).has_value();
    if (time_s - incident.start_time_s <= max_incident_pause_s) recent_incident = &incident;
  }
  if (new_servers.empty()) return has_changed;
  Incident& incident =
      recent_incident != nullptr
          ? *recent_incident
          : incidents_.emplace_back(
                Incident{.kind = problem.get_kind(),
                         .is_critical = problem.severity == admin::ProblemSeverity::critical,
                         .start_time_s = time_s,
                         .last_time_s = time_s});
  // Later counts would include the viewers that have moved among these servers.
  for (const auto& [name, viewer_count] : new_servers) {
    incident.servers.insert(name);
    if (name.role == Role::edge || name.role == Role::scheduler) incident.site_ids.insert(name.id);
    admin::add_figure(incident.max_viewer_count, viewer_count);
  }
  incident.first_title = incident.servers.size() == problem.servers.size()
                             ? problem.title
                             : describe_servers(incident.kind, incident.servers);
  return true;
}

bool MatchHistory::add_problem(double time_s, const admin::Problem& problem) {
  const bool is_critical = problem.severity == admin::ProblemSeverity::critical;
  const auto latest =
      std::find_if(incidents_.rbegin(), incidents_.rend(), [&](const Incident& incident) {
        return incident.kind == problem.get_kind() && incident.is_critical == is_critical;
      });
  const bool continues = latest != incidents_.rend() && may_continue(time_s, *latest);
  const double earliest_time_s =
      latest == incidents_.rend()
          ? time_s - retention_s
          : std::min(latest->end_time_s.value_or(latest->last_time_s), time_s);
  Incident& incident =
      continues ? *latest
                : incidents_.emplace_back(Incident{.kind = problem.get_kind(),
                                                   .first_title = problem.title,
                                                   .is_critical = is_critical,
                                                   .start_time_s = time_s,
                                                   .earliest_start_time_s = earliest_time_s});
  const bool has_new_start = problem.elapsed_s > 0 && incident.earliest_start_time_s;
  if (has_new_start) {
    incident.start_time_s = std::clamp(time_s - problem.elapsed_s, *incident.earliest_start_time_s,
                                       incident.start_time_s);
    incident.earliest_start_time_s.reset();
  }
  const bool has_resumed = std::exchange(incident.end_time_s, std::nullopt).has_value();
  incident.last_time_s = time_s;
  incident.site_ids.insert(problem.site_ids.begin(), problem.site_ids.end());
  incident.max_viewer_count = std::max(incident.max_viewer_count, problem.viewer_count);
  return !continues || has_resumed || has_new_start;
}

void MatchHistory::remove_old_entries(double time_s) {
  while (samples_.front()["time_s"] < time_s - retention_s) samples_.pop_front();
  std::erase_if(incidents_, [&](const Incident& incident) {
    return incident.last_time_s < time_s - retention_s;
  });
  // Warnings must not displace a critical incident, and a past incident no present one.
  while (incidents_.size() > max_incident_count) {
    incidents_.erase(std::ranges::min_element(incidents_, {}, [&](const Incident& incident) {
      return std::pair{incident.last_time_s == time_s, incident.is_critical};
    }));
  }
}

double MatchHistory::measure_coverage(double start_time_s, double end_time_s) const {
  const double first_index = std::floor(start_time_s / sample_interval_s);
  const double end_index = std::max(std::floor(end_time_s / sample_interval_s), first_index + 1);
  const auto count = std::ranges::count_if(samples_, [&](const json& sample) {
    const double index = sample["time_s"].get<double>() / sample_interval_s;
    return index >= first_index && index < end_index;
  });
  return static_cast<double>(count) / (end_index - first_index);
}

json MatchHistory::create_document() const {
  json incidents = json::array();
  for (const Incident& incident : incidents_) {
    incidents.push_back({{"kind", incident.kind},
                         {"first_title", incident.first_title},
                         {"severity", incident.is_critical ? "critical" : "warning"},
                         {"start_time_s", incident.start_time_s},
                         {"last_time_s", incident.last_time_s},
                         {"end_time_s", admin::encode_figure(incident.end_time_s)},
                         {"is_open", incident.last_time_s == poll_time_s_},
                         {"sites", incident.site_ids},
                         {"viewers", admin::encode_figure(incident.max_viewer_count)}});
  }
  return {{"version", format_version}, {"samples", samples_}, {"incidents", std::move(incidents)}};
}

}  // namespace fogrelay::dashboard
