// Writes to a file or a pipe on its own thread, so that a slow reader cannot block the caller.
#pragma once

#include <memory>
#include <string>
#include <thread>

#include "drivers/http/output_queue.h"

namespace fogrelay::playback {

enum class FileMode : std::uint8_t { replace, append_lines };

class FileWriter {
 public:
  // `path` is "-" for standard output. Throws std::system_error.
  // `max_pipe_delay` limits the age of queued data unless the destination is a regular file.
  FileWriter(const std::string& path, Duration max_pipe_delay, FileMode mode = FileMode::replace);
  ~FileWriter();
  FileWriter(const FileWriter&) = delete;
  FileWriter& operator=(const FileWriter&) = delete;

  // Returns false if the reader is too slow: `bytes` and all queued data were then discarded.
  [[nodiscard]] bool write_bytes(ByteView bytes);
  // Writes the queued data and ends the thread. Abandons a pipe whose reader is stalled.
  void finish_writing();
  // The reader of the pipe has exited, whether or not anything was written since.
  [[nodiscard]] bool is_closed() const;
  // Throws std::system_error, naming the path, if a write failed for another reason.
  void check_error() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
  std::thread thread_;
};

}  // namespace fogrelay::playback
