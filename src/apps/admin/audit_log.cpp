#include "apps/admin/audit_log.h"

#include <fcntl.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <fstream>
#include <mutex>

#include "base/printable_text.h"
#include "control/control_basis.h"
#include "control/json_parser.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/disk_reserve.h"
#include "drivers/posix/file_descriptor.h"
#include "drivers/posix/time_text.h"

namespace fogrelay::admin {
namespace {

using RotatingFile = spdlog::sinks::rotating_file_sink_st;

constexpr std::size_t max_file_size = 16 << 20;
constexpr std::size_t rotated_file_count = 3;
constexpr std::size_t reserved_size = 512 << 10;  // About 2,000 entries.

struct PendingLines {
  std::deque<std::string> lines;
  std::size_t size = 0;

  void remove_oldest() {
    size -= lines.front().size();
    lines.pop_front();
  }
};

// Several AuditLog objects have one path. The lock also covers the renaming of a rotation.
std::pair<std::unique_lock<std::mutex>, PendingLines&> lock_log(const std::filesystem::path& path) {
  static std::mutex mutex;
  static std::map<std::filesystem::path, PendingLines> pending_lines;
  std::unique_lock lock{mutex};
  return {std::move(lock), pending_lines[path]};
}

// A full disk or a power cut leaves such a line.
bool has_partial_line(const std::filesystem::path& path) {
  std::ifstream file{path};
  return file.seekg(-1, std::ios::end) && file.get() != '\n';
}

// Throws std::exception.
void write_lines(const std::filesystem::path& path, PendingLines& pending) {
  for (; !pending.lines.empty(); pending.remove_oldest()) {
    const std::string text = (has_partial_line(path) ? "\n" : "") + pending.lines.front();
    RotatingFile file{path, max_file_size, rotated_file_count};
    using std::filesystem::perms;
    std::filesystem::permissions(path, perms::owner_read | perms::owner_write);
    const std::uintmax_t previous_size = std::filesystem::file_size(path);
    file.set_pattern("%v");
    file.log({"audit", spdlog::level::info, text});
    file.flush();
    // spdlog before 1.11 ignores the result of fflush.
    if (std::filesystem::file_size(path) == previous_size || has_partial_line(path)) {
      throw std::runtime_error(path.string() + " was not extended by the whole entry");
    }
  }
}

void add_valid_entry(nlohmann::json& entries, const std::string& line) {
  nlohmann::json entry = nlohmann::json::parse(line, nullptr, false);
  if (entry.is_object()) entries.push_back(std::move(entry));
}

// The inverse of format_utc_time.
std::optional<Duration> parse_entry_time(const std::string& text) {
  std::tm fields{};
  const char* rest = strptime(text.c_str(), "%FT%T", &fields);
  if (rest == nullptr) return std::nullopt;
  return std::chrono::seconds{timegm(&fields)} + from_seconds(std::strtod(rest, nullptr));
}

// True for an argument whose zero or empty value has an effect.
bool is_own_argument(std::string_view action_name, std::string_view key) {
  using enum ControlAction;
  constexpr std::array<std::pair<ControlAction, std::string_view>, 6> arguments{
      {{set_rollout, "fraction"},
       {set_reserve, "fraction"},
       {set_expected_viewers, "viewer_count"},
       {set_overflow_url, "url"},
       {set_rate, "track_id"},
       {reset_rate, "track_id"}}};
  return std::ranges::any_of(arguments, [&](const auto& argument) {
    return get_action_name(argument.first) == action_name && argument.second == key;
  });
}

}  // namespace

// The arguments are the members of `body` that differ from those of an empty ControlRequest, and
// the action's own argument.
AuditEntry describe_request(std::string_view body) {
  nlohmann::json request;
  try {
    request = parse_json(body);
  } catch (const std::exception&) {
    request = nullptr;
  }
  if (!request.is_object()) return {.action = "(malformed)"};
  const auto format_member = [&](const char* key) {
    const nlohmann::json value = request.value(key, nlohmann::json(""));
    return make_printable(value.is_string() ? value.get<std::string>() : value.dump());
  };
  AuditEntry entry{.action = format_member("action"), .request_id = format_member("request_id")};
  if (request.contains("version") && request["version"].is_number())
    entry.version = request["version"];
  const nlohmann::json defaults = ControlRequest{};
  for (const auto& [key, value] : request.items()) {
    if (key == "action" || key == "request_id" || key == "page" || is_assigned_key(key)) continue;
    if (value != defaults.value(key, nlohmann::json{}) || is_own_argument(entry.action, key))
      entry.arguments[key] = value;
  }
  return entry;
}

void AuditLog::add_entry(const AuditEntry& entry) const {
  nlohmann::ordered_json object{{"time", posix::format_utc_time(posix::get_wall_time())},
                                {"server", format_server_name(server_)},
                                {"operator", entry.operator_name},
                                {"action", entry.action},
                                {"arguments", entry.arguments},
                                {"result", entry.result},
                                {"request_id", entry.request_id}};
  if (!entry.version.is_null()) object["version"] = entry.version;
  const std::string line = object.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
  const auto [lock, pending] = lock_log(path_);
  pending.lines.push_back(line);
  pending.size += line.size();
  while (pending.size > max_file_size) pending.remove_oldest();
  try {
    write_lines(path_, pending);
    reserve_space();
  } catch (const std::exception& error) {
    spdlog::error("cannot write to the audit log: {}. The entry is {}", error.what(), line);
  }
}

void AuditLog::reserve_space() const { posix::reserve_file_space(path_, reserved_size); }

void AuditLog::sync_entries() const {
  try {
    for (const std::filesystem::path& path : {path_, path_.parent_path() / "."}) {
      const std::string operation = "cannot sync " + path.string();
      const posix::FileDescriptor file{
          posix::check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), operation)};
      posix::check_system_call(fsync(file.get_value()), operation);
    }
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
  }
}

bool AuditLog::write_pending_entries() const {
  const auto [lock, pending] = lock_log(path_);
  try {
    write_lines(path_, pending);
  } catch (const std::exception&) {
    return false;
  }
  return true;
}

AuditPage AuditLog::read_page(std::size_t page_index) const {
  const auto [lock, pending] = lock_log(path_);
  AuditPage page;
  if (page_index == 0) {
    for (const std::string& line : pending.lines) add_valid_entry(page.entries, line);
  }
  constexpr auto page_size = static_cast<std::streamoff>(audit_page_size);
  std::streamoff end_offset = -static_cast<std::streamoff>(page_index) * page_size;
  for (std::size_t index = 0; index <= rotated_file_count; ++index) {
    std::ifstream file{RotatingFile::calc_filename(path_, index), std::ios::ate};
    end_offset += std::max<std::streamoff>(file.tellg(), 0);  // It is relative to this file now.
    std::streamoff offset = std::max<std::streamoff>(end_offset - page_size, 0);
    file.seekg(std::max<std::streamoff>(offset - 1, 0));
    std::string line;
    if (offset > 0 && std::getline(file, line)) offset += std::ssize(line);  // Of an older page.
    for (; offset < end_offset && std::getline(file, line); offset += std::ssize(line) + 1) {
      add_valid_entry(page.entries, line);
    }
  }
  page.has_older_entries = end_offset > page_size;
  return page;
}

void AuditLog::visit_entries(
    const std::function<void(Duration, const nlohmann::json&)>& visit) const {
  const auto [lock, pending] = lock_log(path_);
  for (std::size_t count = rotated_file_count + 1; count > 0; --count) {
    std::ifstream file{RotatingFile::calc_filename(path_, count - 1)};
    for (std::string line; std::getline(file, line);) {
      const nlohmann::json entry = nlohmann::json::parse(line, nullptr, false);
      if (!entry.contains("time") || !entry["time"].is_string()) continue;
      if (const std::optional<Duration> time = parse_entry_time(entry["time"])) visit(*time, entry);
    }
  }
}

}  // namespace fogrelay::admin
