// Replaces small state files on its own thread, so that no role waits for a sync.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "drivers/posix/text_file.h"

namespace fogrelay::server {

// It holds only the latest unwritten content of each file. The destructor writes those.
class StateFileWriter {
 public:
  struct Content {
    std::optional<std::string> text;  // nullopt removes the file.
    posix::FileAccess access{};
    std::string error_prefix;  // For the log: what a failure costs.
  };

  void replace_file(const std::filesystem::path& path, Content content);

 private:
  void write_files(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::map<std::filesystem::path, Content> contents_;
  // Last, so that it ends before the other members do.
  std::jthread thread_{[this](const std::stop_token& stop_token) { write_files(stop_token); }};
};

}  // namespace fogrelay::server
