#include "media/playback/file_writer.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <mutex>

#include "drivers/posix/file_descriptor.h"

namespace fogrelay::playback {
namespace {

constexpr Duration pipe_finish_timeout = 1s;
constexpr Duration max_file_delay = 1h;  // The size limit of the queue applies first.

posix::FileDescriptor open_destination(const std::string& path, FileMode mode) {
  const int mode_flag = mode == FileMode::replace ? O_TRUNC : O_APPEND;
  return posix::FileDescriptor(posix::check_system_call(
      path == "-" ? dup(STDOUT_FILENO)
                  : open(path.c_str(), O_WRONLY | O_CREAT | mode_flag | O_CLOEXEC, 0666),
      "cannot open " + path + " for writing"));
}

bool is_regular_file(const posix::FileDescriptor& descriptor) {
  struct stat status {};
  return fstat(descriptor.get_value(), &status) == 0 && S_ISREG(status.st_mode);
}

// A crash can end a file inside a line.
bool has_incomplete_line(const std::string& path) {
  char last_character = '\n';
  if (path != "-" && std::filesystem::is_regular_file(path))
    std::ifstream{path}.seekg(-1, std::ios::end).get(last_character);
  return last_character != '\n';
}

}  // namespace

struct FileWriter::State {
  State(const std::string& path, Duration max_pipe_delay, FileMode mode)
      : name(path == "-" ? "standard output" : path),
        descriptor(open_destination(path, mode)),
        queue({.max_age = is_regular_file(descriptor) ? max_file_delay : max_pipe_delay}) {
    if (has_incomplete_line(path)) write_block(to_byte_view("\n"));
  }

  void write_blocks() {
    std::unique_lock lock(mutex);
    while (error_number == 0) {
      condition.wait(lock, [this] { return is_finishing || !queue.is_empty(); });
      const http::SharedBytes block = queue.pop();
      if (!block) {
        break;
      }
      lock.unlock();
      write_block(*block);
      lock.lock();
    }
    is_finished = true;
    condition.notify_all();
  }

  void write_block(ByteView bytes) {
    while (!bytes.empty() && error_number == 0) {
      const ssize_t size = write(descriptor.get_value(), bytes.data(), bytes.size());
      if (size >= 0) {
        bytes = bytes.subspan(static_cast<std::size_t>(size));
      } else if (errno == EAGAIN) {  // The parent process has set O_NONBLOCK.
        pollfd event{.fd = descriptor.get_value(), .events = POLLOUT};
        poll(&event, 1, /*timeout=*/-1);
      } else if (errno != EINTR) {
        error_number = errno;
      }
    }
  }

  std::string name;
  posix::FileDescriptor descriptor;
  std::atomic<int> error_number = 0;
  std::mutex mutex;
  std::condition_variable condition;
  http::OutputQueue queue;
  bool is_finishing = false;
  bool is_finished = false;
};

FileWriter::FileWriter(const std::string& path, Duration max_pipe_delay, FileMode mode)
    : state_(std::make_shared<State>(path, max_pipe_delay, mode)),
      thread_([state = state_] { state->write_blocks(); }) {}

FileWriter::~FileWriter() { finish_writing(); }

bool FileWriter::write_bytes(ByteView bytes) {
  http::SharedBytes block = http::copy_to_shared_bytes(bytes);
  const std::scoped_lock lock(state_->mutex);
  state_->condition.notify_all();
  return state_->queue.push(http::OutputQueue::Clock::now(), std::move(block));
}

void FileWriter::finish_writing() {
  if (!thread_.joinable()) {
    return;
  }
  std::unique_lock lock(state_->mutex);
  state_->is_finishing = true;
  state_->condition.notify_all();
  const bool can_join =
      is_regular_file(state_->descriptor) ||
      state_->condition.wait_for(lock, pipe_finish_timeout, [this] { return state_->is_finished; });
  lock.unlock();
  can_join ? thread_.join() : thread_.detach();
}

bool FileWriter::is_closed() const {
  pollfd event{.fd = state_->descriptor.get_value()};  // Only POLLERR and POLLHUP are reported.
  return state_->error_number == EPIPE || poll(&event, 1, /*timeout=*/0) > 0;
}

void FileWriter::check_error() const {
  if (state_->error_number != 0 && !is_closed()) {
    throw std::system_error(state_->error_number, std::generic_category(),
                            "cannot write to " + state_->name);
  }
}

}  // namespace fogrelay::playback
