#include "apps/admin/audit_log.h"

#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <mutex>

#include "drivers/posix/clock.h"
#include "drivers/posix/time_text.h"

namespace fogrelay::admin {
namespace {

using RotatingFile = spdlog::sinks::rotating_file_sink_st;

constexpr std::size_t max_file_size = 16 << 20;
constexpr std::size_t rotated_file_count = 3;
constexpr std::streamoff recent_size = 512 << 10;

}  // namespace

void AuditLog::add_entry(const AuditEntry& entry) const {
  const std::string line = nlohmann::ordered_json{
      {"time", posix::format_utc_time(posix::get_wall_time())},
      {"server", format_server_name(server_)},
      {"operator", entry.operator_name},
      {"action", entry.action},
      {"arguments", entry.arguments},
      {"result", entry.result},
      {"request_id",
       entry.request_id}}.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
  static std::mutex mutex;  // A rotation renames the files.
  const std::lock_guard lock{mutex};
  try {
    RotatingFile file{path_, max_file_size, rotated_file_count};
    using std::filesystem::perms;
    std::filesystem::permissions(path_, perms::owner_read | perms::owner_write);
    file.set_pattern("%v");
    file.log({"audit", spdlog::level::info, line});
    file.flush();
  } catch (const std::exception& error) {
    spdlog::error("cannot write to the audit log: {}. The entry is {}", error.what(), line);
  }
}

nlohmann::json AuditLog::read_recent_entries() const {
  nlohmann::json entries = nlohmann::json::array();
  std::streamoff remaining_size = recent_size;
  for (const std::size_t index : {0, 1}) {
    std::ifstream file{RotatingFile::calc_filename(path_, index), std::ios::ate};
    const auto size = std::clamp<std::streamoff>(file.tellg(), 0, remaining_size);
    remaining_size -= size;
    file.seekg(-size, std::ios::end);
    for (std::string line; std::getline(file, line);) {
      nlohmann::json entry = nlohmann::json::parse(line, nullptr, false);
      if (entry.is_object()) entries.push_back(std::move(entry));
    }
  }
  return entries;
}

}  // namespace fogrelay::admin
