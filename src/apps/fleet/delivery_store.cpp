#include "apps/fleet/delivery_store.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <regex>

#include "base/map_lookup.h"
#include "base/printable_text.h"
#include "base/random.h"
#include "control/json_parser.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::fleet {
namespace {

constexpr std::size_t month_text_size = 7;
constexpr std::size_t day_text_size = 10;
constexpr std::size_t max_match_name_size = 200;  // It is part of a file name.
constexpr std::size_t max_file_size = 64 << 20;

bool is_day_file(const std::filesystem::directory_entry& entry) {
  static const std::regex name_pattern{R"(\d{4}-\d\d-\d\d\..+\.json)"};
  return std::regex_match(entry.path().filename().string(), name_pattern) && !entry.is_directory();
}

}  // namespace

std::string format_totals(const DeliveryTotals& totals) {
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [sender, byte_count] : totals)
    rows.push_back({sender.first, sender.second, byte_count});
  return rows.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void add_totals(DeliveryTotals& totals, const nlohmann::json& rows) {
  using Row = std::tuple<std::uint64_t, std::string, std::uint64_t>;
  for (const auto& [id, isp_name, byte_count] : rows.get<std::vector<Row>>()) {
    totals[{id, isp_name}] += byte_count;
  }
}

std::string format_day(Duration wall_time) {
  return fmt::format("{:%F}", fmt::gmtime(static_cast<std::time_t>(wall_time / 1s)));
}

std::string name_match(const Controls& controls, const std::string& stream_name) {
  const Duration* time = find_value(controls.match_start_times, stream_name);
  if (time == nullptr) return {};
  return fmt::format("{}@{:%FT%T}Z", stream_name, fmt::gmtime(std::time_t{*time / 1s}));
}

std::string name_running_matches(const Controls& controls) {
  std::vector<std::string> names;
  for (const auto& [stream_name, time] : controls.match_start_times) {
    if (!controls.ended_streams.contains(stream_name))
      names.push_back(name_match(controls, stream_name));
  }
  return fmt::to_string(fmt::join(names, ",")).substr(0, max_match_name_size);
}

void validate_period(const std::string& period) {
  const std::string day = period.size() == month_text_size ? period + "-01" : period;
  std::tm date{};
  if (strptime(day.c_str(), "%F", &date) == nullptr ||
      format_day(std::chrono::seconds{timegm(&date)}) != day) {
    throw std::invalid_argument(fmt::format(
        "period \"{}\" is invalid: expected a month or a day, such as 2027-01 or 2027-01-08",
        make_printable(period)));
  }
}

DeliveryStore::DeliveryStore(std::filesystem::path directory)
    : directory_(std::move(directory)),
      thread_(std::bind_front(&DeliveryStore::run_writer, this)) {}

void DeliveryStore::add_bytes(const std::string& day, std::uint64_t id, const std::string& isp_name,
                              std::uint64_t byte_count, const std::string& match) {
  if (byte_count == 0) return;
  const std::scoped_lock lock{pending_mutex_};
  pending_totals_[match.empty() ? day : day + '.' + match][{id, isp_name}] += byte_count;
}

DeliveryTotals DeliveryStore::read_period(const std::string& period,
                                          const std::optional<std::string>& match) {
  DeliveryTotals totals;
  read_files(period, [&](const std::string& file_match, const nlohmann::json& rows) {
    if (!match || match == file_match) add_totals(totals, rows);
  });
  return totals;
}

DeliveryTotals DeliveryStore::sum_matches(const std::string& period) {
  DeliveryTotals sums;
  read_files(period, [&](const std::string& match, const nlohmann::json& rows) {
    DeliveryTotals totals;
    add_totals(totals, rows);
    for (const auto& [sender, byte_count] : totals) sums[{0, match}] += byte_count;
  });
  return sums;
}

// A file is named "DAY.PROCESS.json" or "DAY.MATCH.PROCESS.json".
void DeliveryStore::read_files(const std::string& period, const FileVisitor& visit_file) {
  validate_period(period);
  const std::scoped_lock lock{file_mutex_};
  write_files(period);
  if (!std::filesystem::exists(directory_)) return;
  for (const auto& entry : std::filesystem::directory_iterator{directory_}) {
    const std::filesystem::path& path = entry.path();
    if (!path.filename().string().starts_with(period) || !is_day_file(entry)) continue;
    const std::string key = path.stem().stem();
    try {
      visit_file(key.substr(std::min(key.size(), day_text_size + 1)),
                 parse_json(posix::read_text_file(path, max_file_size)));
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("{} is damaged: {}", path.string(), error.what()));
    }
  }
}

void DeliveryStore::run_writer(const std::stop_token& stop_token) {
  std::unique_lock lock{file_mutex_};
  for (bool is_last_write = false; !is_last_write;) {
    is_last_write = std::condition_variable_any{}.wait_for(
        lock, stop_token, flush_interval, [&] { return stop_token.stop_requested(); });
    try {
      write_files({});
      has_write_failed_ = false;
    } catch (const std::system_error& error) {
      if (is_last_write) {
        spdlog::error("{}; the delivered bytes since the last write are lost", error.what());
      } else if (!has_write_failed_.exchange(true)) {
        spdlog::error("{}; delivered bytes stay in memory", error.what());
      }
    }
  }
}

void DeliveryStore::write_files(const std::string& period) {
  std::unique_lock pending_lock{pending_mutex_};
  const std::map<std::string, DeliveryTotals> pending_totals = std::exchange(pending_totals_, {});
  pending_lock.unlock();
  bool has_new_file = false;
  for (const auto& [key, totals] : pending_totals) {
    if (!files_.contains(key)) {
      has_new_file = true;
      // Several matches of one day may grow at the same time.
      std::erase_if(files_, [day = key.substr(0, day_text_size)](const auto& entry) {
        return entry.second.is_stored && !entry.first.starts_with(day);
      });
      files_[key].path =
          directory_ /
          fmt::format("{}.{:016x}.json", key, Random{generate_system_seed()}.generate_integer());
    }
    DayFile& file = files_[key];
    file.is_stored = false;
    for (const auto& [sender, byte_count] : totals) file.totals[sender] += byte_count;
  }
  for (auto& [key, file] : files_) {
    if (file.is_stored) continue;
    try {
      std::filesystem::create_directories(directory_);
      posix::write_text_file(file.path, format_totals(file.totals), posix::FileAccess::owner_only);
      file.is_stored = true;
    } catch (const std::system_error&) {
      if (key.starts_with(period)) throw;
    }
  }
  if (has_new_file && std::filesystem::is_directory(directory_)) remove_expired_files();
}

// Counts days instead of comparing dates, so that a wrong clock deletes nothing.
void DeliveryStore::remove_expired_files() const {
  std::map<std::string, std::vector<std::filesystem::path>> paths_by_day;
  for (const auto& entry : std::filesystem::directory_iterator{directory_}) {
    if (!is_day_file(entry)) continue;
    paths_by_day[entry.path().filename().string().substr(0, day_text_size)].push_back(entry.path());
  }
  for (; paths_by_day.size() > retained_day_count; paths_by_day.erase(paths_by_day.begin())) {
    for (const std::filesystem::path& path : paths_by_day.begin()->second)
      std::filesystem::remove(path);
  }
}

}  // namespace fogrelay::fleet
