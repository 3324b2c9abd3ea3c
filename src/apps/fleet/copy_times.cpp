#include "apps/fleet/copy_times.h"

#include <spdlog/spdlog.h>

#include "control/json_parser.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::fleet {
namespace {

constexpr std::size_t max_file_size = 1 << 20;

}  // namespace

StoredCopyTimes parse_copy_times(const nlohmann::json& json) {
  return {json.at("start_time_s"), json.at("times_s")};
}

CopyTimes::CopyTimes(const std::filesystem::path& directory)
    : path_(directory / "copy_times"), start_time_s_(posix::get_wall_time() / 1s) {
  try {
    if (!std::filesystem::exists(path_)) return;
    StoredCopyTimes stored =
        parse_copy_times(parse_json(posix::read_text_file(path_, max_file_size)));
    start_time_s_ = stored.start_time_s;
    times_s_ = std::move(stored.times_s);
  } catch (const std::exception& error) {
    spdlog::error("cannot read {}: {}; replacing it", path_.string(), error.what());
  }
}

void CopyTimes::set_time(std::uint32_t site_id, std::int64_t time_s) {
  const std::scoped_lock lock{mutex_};
  if (std::exchange(times_s_[site_id], time_s) != time_s) is_stored_ = false;
}

void CopyTimes::write_file() {
  if (const std::scoped_lock lock{mutex_}; std::exchange(is_stored_, true)) return;
  try {
    std::filesystem::create_directories(path_.parent_path());
    posix::write_text_file(path_, format_times().dump(), posix::FileAccess::owner_only);
  } catch (const std::system_error& error) {
    spdlog::warn("{}; after a restart, an export may name a removed site", error.what());
    const std::scoped_lock lock{mutex_};
    is_stored_ = false;
  }
}

nlohmann::json CopyTimes::format_times() const {
  const std::scoped_lock lock{mutex_};
  return {{"start_time_s", start_time_s_}, {"times_s", times_s_}};
}

}  // namespace fogrelay::fleet
