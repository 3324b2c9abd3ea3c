#include "apps/sessions/viewer_log.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

namespace fogrelay::sessions {
namespace {

using nlohmann::json;

constexpr std::int64_t seconds_per_hour = 3600;
constexpr std::size_t max_unwritten_count = seconds_per_hour / viewer_interval_s;
constexpr std::int64_t max_time_s = 100'000'000'000;

void add_line(const json& line, const ViewerQuery& query, ViewerSummary& summary) {
  const auto time_s = line.at("time_s").get<std::int64_t>();
  if (time_s <= query.start_time_s - viewer_interval_s || time_s >= query.end_time_s) return;
  for (const json& group : line.at("groups")) {
    const auto client_name = group.at("client").get<std::string>();
    if (group.at("stream") != query.stream_name ||
        (client_name == "rehearsal") != query.is_rehearsal)
      continue;
    const auto totals = group.get<ViewerTotals>();
    summary.isps[group.at("isp")].add_totals(totals);
    summary.clients[client_name].add_totals(totals);
    summary.timeline[time_s / query.step_s * query.step_s].add_totals(totals);
  }
}

}  // namespace

void ViewerSummary::add_summary(const ViewerSummary& other) {
  for (const auto& [time_s, totals] : other.timeline) timeline[time_s].add_totals(totals);
  for (const auto& [name, totals] : other.clients) clients[name].add_totals(totals);
  for (const auto& [name, totals] : other.isps) isps[name].add_totals(totals);
}

void to_json(json& json, const ViewerSummary& summary) {
  json = {{"timeline", summary.timeline}, {"clients", summary.clients}, {"isps", summary.isps}};
}

void from_json(const json& json, ViewerSummary& summary) {
  json.at("timeline").get_to(summary.timeline);
  json.at("clients").get_to(summary.clients);
  json.at("isps").get_to(summary.isps);
}

void ViewerLog::add_interval(std::int64_t start_time_s,
                             const std::map<ViewerGroup, ViewerTotals>& groups) {
  const std::lock_guard lock{added_mutex_};
  if (retention_s_ > 0 && !groups.empty() && added_intervals_.size() < max_unwritten_count)
    added_intervals_.push_back({start_time_s, groups});
}

void ViewerLog::write_intervals() {
  const std::lock_guard file_lock{file_mutex_};
  {
    const std::lock_guard lock{added_mutex_};
    std::ranges::move(added_intervals_, std::back_inserter(unwritten_intervals_));
    added_intervals_.clear();
  }
  while (!unwritten_intervals_.empty()) {
    if (unwritten_intervals_.size() <= max_unwritten_count)
      append_interval(unwritten_intervals_.front());
    unwritten_intervals_.erase(unwritten_intervals_.begin());
  }
}

ViewerSummary ViewerLog::read_summary(const ViewerQuery& query) {
  if (query.start_time_s < 0 || query.end_time_s > max_time_s ||
      query.end_time_s < query.start_time_s ||
      query.end_time_s - query.start_time_s > max_viewer_period_s || query.step_s <= 0) {
    throw std::invalid_argument(
        fmt::format("expected a period of at most {} hours, and a positive step",
                    max_viewer_period_s / seconds_per_hour));
  }
  write_intervals();
  const std::lock_guard lock{file_mutex_};
  ViewerSummary summary;
  for (std::int64_t hour = query.start_time_s / seconds_per_hour;
       hour <= query.end_time_s / seconds_per_hour; ++hour) {
    std::ifstream file{get_path(hour)};
    if (!file && std::filesystem::exists(get_path(hour)))
      throw std::system_error{errno, std::generic_category(),
                              "cannot read " + get_path(hour).string()};
    for (std::string text; std::getline(file, text);) {
      const json line = json::parse(text, nullptr, /*allow_exceptions=*/false);
      if (line.is_object()) add_line(line, query, summary);
    }
  }
  return summary;
}

std::filesystem::path ViewerLog::get_path(std::int64_t hour) const {
  return directory_ / fmt::format("{:08}.jsonl", hour);
}

void ViewerLog::append_interval(const Interval& interval) {
  json groups = json::array();
  for (const auto& [group, totals] : interval.groups) {
    json& entry = groups.emplace_back(totals);
    entry["stream"] = group.stream_name;
    entry["client"] = group.get_client_name();
    entry["isp"] = group.isp_name;
  }
  const json line{{"time_s", interval.start_time_s}, {"groups", std::move(groups)}};
  const std::filesystem::path path = get_path(interval.start_time_s / seconds_per_hour);
  if (!std::filesystem::exists(path)) {
    std::filesystem::create_directories(directory_);
    remove_old_files();
  }
  std::ofstream file{path, std::ios::app};
  // The line feed comes first, so that it ends a torn line.
  if (!(file << '\n' + line.dump(-1, ' ', false, json::error_handler_t::replace) << std::flush))
    throw std::system_error{errno, std::generic_category(), "cannot write " + path.string()};
}

// It keeps a number of files, and not a range of times, so a wrong clock deletes nothing early.
void ViewerLog::remove_old_files() const {
  std::set<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator{directory_}) {
    if (entry.path().extension() == ".jsonl") paths.insert(entry.path());
  }
  for (; std::ssize(paths) > retention_s_ / seconds_per_hour + 1; paths.erase(paths.begin()))
    std::filesystem::remove(*paths.begin());
}

}  // namespace fogrelay::sessions
