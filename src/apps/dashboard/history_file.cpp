#include "apps/dashboard/history_file.h"

#include <spdlog/spdlog.h>

#include "drivers/posix/text_file.h"

namespace fogrelay::dashboard {
namespace {

constexpr std::size_t max_file_size = 16 << 20;

}  // namespace

std::filesystem::path get_history_path(const std::filesystem::path& state_directory) {
  return state_directory / "history.json";
}

MatchHistory read_history_file(const std::filesystem::path& path) {
  const std::string text = posix::read_text_file(path, max_file_size);
  try {
    return MatchHistory{nlohmann::json::parse(text)};
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{} is invalid: {}", path.string(), error.what()));
  }
}

MatchHistory read_history(const std::filesystem::path& state_directory) {
  const std::filesystem::path path = get_history_path(state_directory);
  std::error_code error_code;
  if (!std::filesystem::exists(path, error_code)) return {};
  try {
    return read_history_file(path);
  } catch (const std::exception& error) {
    const std::string new_path = path.string() + ".invalid";
    spdlog::warn("{}; it is renamed to {}", error.what(), new_path);
    std::filesystem::rename(path, new_path);
    return {};
  }
}

void write_history(const std::filesystem::path& state_directory, std::string_view document) {
  std::filesystem::create_directories(state_directory);
  posix::write_text_file(get_history_path(state_directory), document,
                         posix::FileAccess::owner_only);
}

}  // namespace fogrelay::dashboard
