#include "drivers/storage/file_storage.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <set>
#include <system_error>
#include <thread>
#include <utility>

namespace fogrelay::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view segment_extension = ".chunks";
constexpr std::size_t block_size = 4096;
constexpr std::size_t max_reader_count = 6;  // The log of 160 tracks has over 1 GB.

// Each method throws std::system_error, naming the operation and the path.
class File {
 public:
  File(fs::path path, int flags)
      : path_{std::move(path)}, descriptor_{::open(path_.c_str(), flags | O_CLOEXEC, 0600)} {
    check_result(descriptor_, "open");
  }
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() { ::close(descriptor_); }

  void lock_exclusively() const {
    check_result(::flock(descriptor_, LOCK_EX | LOCK_NB), "lock (is another origin running?)");
  }
  void sync_data() const { check_result(::fdatasync(descriptor_), "sync"); }
  void sync_all() const { check_result(::fsync(descriptor_), "sync"); }

  void write_all(ByteView bytes) const {
    while (!bytes.empty()) {
      bytes =
          bytes.subspan(check_result(::write(descriptor_, bytes.data(), bytes.size()), "write"));
    }
  }

  // Fills `bytes` from `offset` on, as far as the file reaches.
  void read_at(std::size_t offset, MutableByteView bytes) const {
    while (!bytes.empty()) {
      const std::size_t read_size = check_result(
          ::pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)), "read");
      if (read_size == 0) return;
      bytes = bytes.subspan(read_size);
      offset += read_size;
    }
  }

 private:
  std::size_t check_result(ssize_t result, std::string_view operation) const {
    if (result >= 0) return static_cast<std::size_t>(result);
    const int error = errno;
    throw std::system_error{error, std::generic_category(),
                            fmt::format("cannot {} {}", operation, path_.string())};
  }

  fs::path path_;
  int descriptor_;
};

// Runs tasks in order on one thread. The destructor finishes the queued tasks.
class Worker {
 public:
  void post_task(std::function<void()> task) {
    {
      const std::lock_guard lock{mutex_};
      tasks_.push_back(std::move(task));
    }
    condition_.notify_one();
  }

 private:
  void run_tasks(const std::stop_token& stop_token) {
    std::unique_lock lock{mutex_};
    while (condition_.wait(lock, stop_token, [this] { return !tasks_.empty(); })) {
      const auto task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<std::function<void()>> tasks_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { run_tasks(stop_token); }};
};

// Creates the missing directories of `directory`, and syncs each new directory entry.
fs::path create_durable_directory(const fs::path& directory) {
  fs::path absolute_path = fs::absolute(directory);
  if (fs::is_directory(absolute_path)) return absolute_path;
  const fs::path parent_path = create_durable_directory(absolute_path.parent_path());
  fs::create_directory(absolute_path);
  File{parent_path, O_RDONLY | O_DIRECTORY}.sync_all();
  return absolute_path;
}

// After an error it reads block by block, so that a bad sector loses only its own bytes.
Segment read_segment(SegmentId id, const fs::path& path) {
  Segment segment{id};
  const auto tolerate_damage = [&](const auto& operation) {
    try {
      operation();
    } catch (const std::system_error& error) {
      // File systems report a failed checksum as EBADMSG, and corrupt metadata as EUCLEAN.
      const int code = error.code().value();
      if (code != EIO && code != EBADMSG && code != EUCLEAN) throw;
      if (segment.error.empty()) segment.error = error.what();
    }
  };
  tolerate_damage([&] {
    const File file{path, O_RDONLY};
    // After a process crash, the page cache can hold bytes that were never synced.
    tolerate_damage([&] { file.sync_data(); });
    segment.contents.resize(fs::file_size(path));
    tolerate_damage([&] { file.read_at(0, segment.contents); });
    if (segment.error.empty()) return;
    for (std::size_t offset = 0; offset < segment.contents.size(); offset += block_size) {
      const std::size_t size = std::min(block_size, segment.contents.size() - offset);
      tolerate_damage(
          [&] { file.read_at(offset, MutableByteView{segment.contents}.subspan(offset, size)); });
    }
  });
  return segment;
}

class FileStorage final : public Storage {
 public:
  FileStorage(const fs::path& directory, std::function<void()> notify_completion)
      : directory_path_{create_durable_directory(directory)},
        directory_{directory_path_, O_RDONLY | O_DIRECTORY},
        notify_completion_{std::move(notify_completion)} {
    directory_.lock_exclusively();
  }

  void recover_segments(const SegmentParser& parse) override {
    std::set<SegmentId> ids;
    for (const fs::directory_entry& entry : fs::directory_iterator{directory_path_}) {
      const std::string name = entry.path().filename();
      SegmentId id = 0;
      std::from_chars(name.data(), name.data() + name.size(), id);
      if (entry.path() == get_segment_path(id)) ids.insert(id);
    }
    std::deque<std::future<std::function<void()>>> results;
    for (auto id = ids.begin(); id != ids.end() || !results.empty(); results.pop_front()) {
      for (; id != ids.end() && results.size() < max_reader_count; ++id) {
        results.push_back(std::async(std::launch::async, [&, segment_id = *id] {
          return parse(read_segment(segment_id, get_segment_path(segment_id)));
        }));
      }
      results.front().get()();
    }
    directory_.sync_all();
  }

  void append_and_sync(TimePoint /*now*/, SegmentId segment_id, Bytes bytes) override {
    writer_.post_task([this, segment_id, bytes = std::move(bytes)] {
      result_ = write_segment(segment_id, bytes);
      has_result_ = true;
      notify_completion_();
    });
  }

  std::optional<WriteResult> poll_write_result(TimePoint /*now*/) override {
    if (!has_result_.exchange(false)) return std::nullopt;
    return std::move(result_);
  }

  TimePoint get_next_timeout() const override {
    return has_result_ ? TimePoint{} : infinite_future;
  }

  void remove_segment(SegmentId segment_id) override {
    remover_.post_task([path = get_segment_path(segment_id)] {
      // A segment that remains is found, and removed again, at the next start.
      std::error_code ignored_error;
      fs::remove(path, ignored_error);
    });
  }

 private:
  [[nodiscard]] fs::path get_segment_path(SegmentId id) const {
    return directory_path_ / fmt::format("{:012}{}", id, segment_extension);
  }

  WriteResult write_segment(SegmentId segment_id, ByteView bytes) {
    try {
      if (!open_segment_ || open_segment_id_ != segment_id)
        open_segment_.emplace(get_segment_path(segment_id), O_WRONLY | O_CREAT | O_APPEND);
      open_segment_id_ = segment_id;
      open_segment_->write_all(bytes);
      open_segment_->sync_data();
      if (segment_id > synced_segment_id_) directory_.sync_all();
      synced_segment_id_ = std::max(synced_segment_id_, segment_id);
      return {};
    } catch (const std::system_error& error) {
      open_segment_.reset();
      const int code = error.code().value();
      return {.error = error.what(), .is_out_of_space = code == ENOSPC || code == EDQUOT};
    }
  }

  fs::path directory_path_;
  File directory_;
  std::function<void()> notify_completion_;
  std::optional<File> open_segment_;  // These three belong to writer_'s thread.
  SegmentId open_segment_id_ = 0;
  SegmentId synced_segment_id_ = 0;  // The newest whose directory entry is durable.
  WriteResult result_;               // Belongs to writer_'s thread until has_result_ is set.
  std::atomic<bool> has_result_ = false;
  Worker remover_;  // Unlinking a large file takes milliseconds, which must not delay a write.
  Worker writer_;
};

}  // namespace

std::unique_ptr<Storage> create_file_storage(const fs::path& directory,
                                             std::function<void()> notify_completion) {
  return std::make_unique<FileStorage>(directory, std::move(notify_completion));
}

}  // namespace fogrelay::storage
