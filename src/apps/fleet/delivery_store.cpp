#include "apps/fleet/delivery_store.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/map_lookup.h"
#include "base/printable_text.h"
#include "base/random.h"
#include "control/json_parser.h"
#include "drivers/posix/text_file.h"
#include "wire/rehearsal.h"

namespace fogrelay::fleet {
namespace {

constexpr std::size_t month_text_size = 7;
constexpr std::string_view checkpoint_name = "checkpoint";

std::string make_file_key(const std::string& day, const std::string& match) {
  return match.empty() ? day : day + '.' + match;
}

}  // namespace

std::string name_match(const Controls& controls, const std::string& stream_name) {
  if (stream_name == rehearsal_match_name) return "rehearsal";
  const Duration* time = find_value(controls.match_start_times, stream_name);
  if (time == nullptr) return {};
  return fmt::format("{}@{:%FT%T}Z", stream_name, fmt::gmtime(std::time_t{*time / 1s}));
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
  pending_totals_[make_file_key(day, match)][{id, isp_name}] += byte_count;
}

void DeliveryStore::add_batch(const std::string& day,
                              const std::map<std::string, DeliveryTotals>& totals,
                              Checkpoint checkpoint) {
  const std::scoped_lock lock{pending_mutex_};
  for (const auto& [match, match_totals] : totals) {
    DeliveryTotals& pending = pending_totals_[make_file_key(day, match)];
    for (const auto& [sender, byte_count] : match_totals) pending[sender] += byte_count;
  }
  pending_checkpoint_ = std::move(checkpoint);
}

nlohmann::json DeliveryStore::recover_checkpoint() {
  const std::scoped_lock lock{file_mutex_};
  if (!std::filesystem::exists(directory_ / checkpoint_name)) return nullptr;
  const nlohmann::json checkpoint =
      parse_json(posix::read_text_file(directory_ / checkpoint_name, max_day_file_size));
  for (const auto& [name, rows] : checkpoint.at("files").items()) {
    DayFile file{directory_ / std::filesystem::path{name}.filename()};
    add_totals(file.totals, rows);
    // A file that was restored from the next site can be later than the checkpoint.
    if (!is_later_version(read_totals(file.path).value_or(DeliveryTotals{}), file.totals))
      files_[name] = std::move(file);
  }
  return checkpoint.at("state");
}

// It is a redo log of the day files that have changed.
void DeliveryStore::write_checkpoint(const Checkpoint& checkpoint) const {
  nlohmann::json json{{"state", checkpoint.format_state()}, {"files", nlohmann::json::object()}};
  for (const auto& [key, file] : files_) {
    if (!file.is_stored)
      json["files"][file.path.filename().string()] = parse_json(format_totals(file.totals));
  }
  std::filesystem::create_directories(directory_);
  posix::write_text_file(directory_ / checkpoint_name, json.dump(), posix::FileAccess::owner_only);
  checkpoint.handle_sync();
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

void DeliveryStore::read_files(const std::string& period, const FileVisitor& visit_file) {
  validate_period(period);
  const std::scoped_lock lock{file_mutex_};
  write_files(period);
  for (const auto& entry : list_day_files(directory_)) {
    const std::filesystem::path& path = entry.path();
    if (!path.filename().string().starts_with(period)) continue;
    const std::string key = path.stem().stem();
    try {
      visit_file(key.substr(std::min(key.size(), day_text_size + 1)),
                 parse_json(posix::read_text_file(path, max_day_file_size)));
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
  if (pending_checkpoint_) unwritten_checkpoint_ = std::exchange(pending_checkpoint_, {});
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
  try {
    if (unwritten_checkpoint_) write_checkpoint(*unwritten_checkpoint_);
    unwritten_checkpoint_.reset();
  } catch (const std::system_error&) {
    for (const auto& [key, file] : files_) {
      if (!file.is_stored && key.starts_with(period)) throw;
    }
    return;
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
  if (has_new_file && std::filesystem::is_directory(directory_)) remove_expired_files(directory_);
}

}  // namespace fogrelay::fleet
