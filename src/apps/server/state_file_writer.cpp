#include "apps/server/state_file_writer.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace fogrelay::server {

void StateFileWriter::replace_file(const std::filesystem::path& path, Content content) {
  const std::scoped_lock lock{mutex_};
  contents_[path] = std::move(content);
  condition_.notify_one();
}

void StateFileWriter::write_files(const std::stop_token& stop_token) {
  std::unique_lock lock{mutex_};
  while (condition_.wait(lock, stop_token, [this] { return !contents_.empty(); })) {
    const auto contents = std::exchange(contents_, {});
    lock.unlock();
    for (const auto& [path, content] : contents) {
      try {
        if (content.text) {
          posix::write_text_file(path, *content.text, content.access);
        } else {
          std::filesystem::remove(path);
        }
      } catch (const std::system_error& error) {
        spdlog::error("{}: {}", content.error_prefix, error.what());
      }
    }
    lock.lock();
  }
}

}  // namespace fogrelay::server
