#include "apps/fleet/history_times.h"

#include <spdlog/spdlog.h>

#include "base/map_lookup.h"
#include "control/json_parser.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::fleet {
namespace {

constexpr std::size_t max_file_size = 1 << 20;

}  // namespace

HistoryTimes::HistoryTimes(std::filesystem::path path) : path_(std::move(path)) {
  try {
    if (!std::filesystem::exists(path_)) return;
    times_s_ = stored_times_s_ =
        parse_json(posix::read_text_file(path_, max_file_size)).get<SiteTimes>();
  } catch (const std::exception& error) {
    spdlog::error("cannot read {}: {}; replacing it", path_.string(), error.what());
  }
}

void HistoryTimes::lower_time(std::uint32_t site_id, std::int64_t time_s) {
  const std::scoped_lock lock{mutex_};
  std::int64_t& earliest_time_s = times_s_.try_emplace(site_id, time_s).first->second;
  earliest_time_s = std::min(earliest_time_s, time_s);
}

void HistoryTimes::write_file() {
  std::unique_lock lock{mutex_};
  if (times_s_ == stored_times_s_) return;
  SiteTimes times_s = times_s_;
  lock.unlock();
  try {
    std::filesystem::create_directories(path_.parent_path());
    posix::write_text_file(path_, nlohmann::json(times_s).dump(), posix::FileAccess::owner_only);
  } catch (const std::system_error& error) {
    if (!std::exchange(has_write_failed_, true))
      spdlog::warn("{}; an export may not notice a lost disk", error.what());
    return;
  }
  has_write_failed_ = false;
  lock.lock();
  stored_times_s_ = std::move(times_s);
}

SiteTimes HistoryTimes::get_times_s() const {
  const std::scoped_lock lock{mutex_};
  return times_s_;
}

std::optional<std::int64_t> HistoryTimes::find_stored_time_s(std::uint32_t site_id) const {
  const std::scoped_lock lock{mutex_};
  const std::int64_t* time_s = find_value(stored_times_s_, site_id);
  return time_s != nullptr ? std::optional{*time_s} : std::nullopt;
}

}  // namespace fogrelay::fleet
