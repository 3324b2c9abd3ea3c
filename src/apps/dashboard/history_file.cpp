#include "apps/dashboard/history_file.h"

#include <spdlog/spdlog.h>

#include "drivers/posix/text_file.h"

namespace fogrelay::dashboard {
namespace {

constexpr const char* file_name = "history.json";
constexpr std::size_t max_file_size = 16 << 20;

}  // namespace

MatchHistory read_history(const std::filesystem::path& state_directory) {
  const std::filesystem::path path = state_directory / file_name;
  std::error_code error_code;
  if (!std::filesystem::exists(path, error_code)) return {};
  try {
    return MatchHistory{nlohmann::json::parse(posix::read_text_file(path, max_file_size))};
  } catch (const std::exception& error) {
    const std::string new_path = path.string() + ".invalid";
    spdlog::warn("{} is invalid, so it is renamed to {}: {}", path.string(), new_path,
                 error.what());
    std::filesystem::rename(path, new_path);
    return {};
  }
}

void write_history(const std::filesystem::path& state_directory, std::string_view document) {
  std::filesystem::create_directories(state_directory);
  posix::write_text_file(state_directory / file_name, document, posix::FileAccess::owner_only);
}

}  // namespace fogrelay::dashboard
