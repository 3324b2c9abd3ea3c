#include "apps/sessions/viewer_log.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "drivers/posix/clock.h"
#include "drivers/posix/file_descriptor.h"

namespace fogrelay::sessions {
namespace {

using nlohmann::json;

constexpr std::int64_t seconds_per_hour = 3600;
constexpr std::size_t max_unwritten_count = seconds_per_hour / viewer_interval_s;
constexpr std::int64_t max_time_s = 100'000'000'000;
constexpr std::string_view journal_name = "journal";

void add_groups(ViewerGroupTotals& sums, const ViewerGroupTotals& groups) {
  for (const auto& [group, totals] : groups) sums[group].add_totals(totals);
}

// The line feed comes first, so that it ends a torn line.
std::string format_line(const json& line) {
  return '\n' + line.dump(-1, ' ', false, json::error_handler_t::replace);
}

ViewerGroupTotals read_groups(const json& line) {
  ViewerGroupTotals groups;
  for (const json& group : line.at("groups")) {
    const auto* client = std::ranges::find(client_names, group.at("client").get<std::string>());
    if (client == client_names.end()) throw std::invalid_argument("unknown kind of client");
    groups[{group.at("stream"), static_cast<ClientKind>(client - client_names.begin()),
            group.at("isp")}] = group.get<ViewerTotals>();
  }
  return groups;
}

void add_line(const json& line, const ViewerQuery& query, ViewerSummary& summary) {
  const auto time_s = line.at("time_s").get<std::int64_t>();
  if (time_s <= query.start_time_s - viewer_interval_s || time_s >= query.end_time_s) return;
  if (line.value("next_match_s", max_time_s) <= query.start_time_s) return;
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

json ViewerLog::Interval::create_line() const {
  json line{{"time_s", start_time_s}, {"id", id}, {"groups", json::array()}};
  for (const auto& [group, totals] : groups) {
    json& entry = line["groups"].emplace_back(totals);
    entry["stream"] = group.stream_name;
    entry["client"] = group.get_client_name();
    entry["isp"] = group.isp_name;
  }
  if (match_start_time_s) line["next_match_s"] = *match_start_time_s;
  return line;
}

ChunkCounts ViewerLog::read_journal(ChunkCounts stored_counts) {
  const std::lock_guard lock{file_mutex_};
  counts_ = stored_counts;
  std::ifstream file{directory_ / journal_name};
  for (std::string text; std::getline(file, text);) {
    try {
      const json line = json::parse(text);
      const Interval part{line.at("time_s"), read_groups(line), true, {}, line.at("id")};
      const ViewerTotals sums = line.at("sums");
      counts_ = {sums.played_count, sums.skipped_count};
      if (part.groups.empty() || part.start_time_s < 0) continue;
      if (unwritten_intervals_.empty() || unwritten_intervals_.back().id != part.id) {
        unwritten_intervals_.push_back(part);
      } else {
        add_groups(unwritten_intervals_.back().groups, part.groups);
      }
    } catch (const std::exception&) {
      continue;  // A crash has torn the line.
    }
  }
  return counts_;
}

void ViewerLog::add_totals(std::int64_t start_time_s, ViewerGroupTotals groups) {
  const std::lock_guard lock{added_mutex_};
  if (retention_s_ == 0) return;
  if (!additions_.empty() && !additions_.back().has_ended &&
      (additions_.back().start_time_s == start_time_s ||
       additions_.size() >= max_unwritten_count)) {
    add_groups(additions_.back().groups, groups);
  } else {
    additions_.push_back({start_time_s, std::move(groups)});
  }
  added_condition_.notify_one();
}

void ViewerLog::end_interval(std::optional<std::int64_t> match_start_time_s) {
  const std::lock_guard lock{added_mutex_};
  const bool is_repeated = !additions_.empty() && additions_.back().has_ended;
  if (retention_s_ == 0 || is_repeated) return;
  additions_.push_back({.has_ended = true, .match_start_time_s = match_start_time_s});
  added_condition_.notify_one();
}

void ViewerLog::wait_for_additions(const std::stop_token& stop_token) {
  std::unique_lock lock{added_mutex_};
  added_condition_.wait(lock, stop_token, [this] { return !additions_.empty(); });
}

void ViewerLog::take_additions() {
  std::unique_lock lock{added_mutex_};
  std::vector<Interval> additions = std::exchange(additions_, {});
  lock.unlock();
  for (Interval& part : additions) {
    Interval* open = unwritten_intervals_.empty() || unwritten_intervals_.back().has_ended
                         ? nullptr
                         : &unwritten_intervals_.back();
    if (open != nullptr && (part.has_ended || part.start_time_s != open->start_time_s)) {
      open->match_start_time_s = part.match_start_time_s;
      std::exchange(open, nullptr)->has_ended = true;
    }
    if (part.groups.empty()) continue;
    if (open == nullptr) {
      last_id_ = std::max<std::uint64_t>(last_id_ + 1, posix::get_wall_time().count());
      open = &unwritten_intervals_.emplace_back(
          Interval{.start_time_s = part.start_time_s, .id = last_id_});
    }
    add_groups(open->groups, part.groups);
    for (const auto& [group, totals] : part.groups) {
      counts_.played_count += totals.played_count;
      counts_.skipped_count += totals.skipped_count;
    }
    part.id = open->id;
    if (!is_journal_outdated_) unwritten_journal_text_ += format_journal_line(part);
  }
  while (unwritten_intervals_.size() > max_unwritten_count) unwritten_intervals_.pop_front();
}

void ViewerLog::write_additions() {
  const std::lock_guard lock{file_mutex_};
  take_additions();
  std::string text = std::exchange(unwritten_journal_text_, {});
  bool is_outdated = std::exchange(is_journal_outdated_, true);  // Until all writes have succeeded.
  for (; !unwritten_intervals_.empty() && unwritten_intervals_.front().has_ended;
       unwritten_intervals_.pop_front()) {
    append_interval(unwritten_intervals_.front());
    is_outdated = true;
  }
  if (is_outdated)
    text = format_journal_line(unwritten_intervals_.empty() ? Interval{}
                                                            : unwritten_intervals_.front());
  if (!text.empty()) append_text(directory_ / journal_name, text, is_outdated);
  is_journal_outdated_ = false;
}

void ViewerLog::sync_files() {
  std::unique_lock lock{file_mutex_};
  const std::set<std::filesystem::path> paths = std::exchange(unsynced_paths_, {});
  lock.unlock();
  for (const std::filesystem::path& path : paths) {
    const std::string operation = "cannot sync " + path.string();
    const posix::FileDescriptor file{
        posix::check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), operation)};
    posix::check_system_call(fsync(file.get_value()), operation);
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
  std::unique_lock lock{file_mutex_};
  take_additions();
  const std::deque<Interval> intervals = unwritten_intervals_;
  lock.unlock();  // Reading can take seconds.
  ViewerSummary summary;
  std::set<std::uint64_t> ids;
  for (const Interval& interval : intervals) {
    ids.insert(interval.id);
    add_line(interval.create_line(), query, summary);
  }
  for (std::int64_t hour = query.start_time_s / seconds_per_hour;
       hour <= query.end_time_s / seconds_per_hour; ++hour) {
    std::ifstream file{get_path(hour)};
    if (!file && std::filesystem::exists(get_path(hour)))
      throw std::system_error{errno, std::generic_category(),
                              "cannot read " + get_path(hour).string()};
    for (std::string text; std::getline(file, text);) {
      const json line = json::parse(text, nullptr, /*allow_exceptions=*/false);
      // A line of 0.4.0 has no id.
      if (line.is_object() &&
          (!line.contains("id") || ids.insert(line["id"].get<std::uint64_t>()).second))
        add_line(line, query, summary);
    }
  }
  return summary;
}

std::filesystem::path ViewerLog::get_path(std::int64_t hour) const {
  return directory_ / fmt::format("{:08}.jsonl", hour);
}

std::string ViewerLog::format_journal_line(const Interval& part) const {
  json line = part.create_line();
  line["sums"] =
      ViewerTotals{.played_count = counts_.played_count, .skipped_count = counts_.skipped_count};
  return format_line(line);
}

void ViewerLog::append_interval(const Interval& interval) {
  const std::filesystem::path path = get_path(interval.start_time_s / seconds_per_hour);
  if (!std::filesystem::exists(path) && std::filesystem::exists(directory_)) remove_old_files();
  append_text(path, format_line(interval.create_line()));
}

void ViewerLog::append_text(const std::filesystem::path& path, const std::string& text,
                            bool truncates) {
  if (!std::filesystem::exists(path)) {
    std::filesystem::create_directories(directory_);
    unsynced_paths_.insert(directory_);
  }
  std::ofstream file{path, truncates ? std::ios::trunc : std::ios::app};
  if (!(file << text << std::flush))
    throw std::system_error{errno, std::generic_category(), "cannot write " + path.string()};
  unsynced_paths_.insert(path);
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
