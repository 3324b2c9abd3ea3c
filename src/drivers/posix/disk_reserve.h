// Disk space that a process sets aside, so that it can still write once the disk is full.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>

namespace fogrelay::posix {

// Allocates `size` bytes beyond the end of the file for later appends, and creates the file if it
// is absent. It does nothing if the disk is nearly full, or if its file system cannot do that.
void reserve_file_space(const std::filesystem::path& path, std::size_t size);

// Holds space in a file, and lends it to writes that fail on a full disk. Thread-safe.
class DiskReserve {
 public:
  // It takes `size` bytes, but at most a sixteenth of the file system.
  DiskReserve(std::filesystem::path path, std::uintmax_t size);
  ~DiskReserve();  // On a full disk, the file stays for the next process.
  DiskReserve(const DiskReserve&) = delete;
  DiskReserve& operator=(const DiskReserve&) = delete;

  // Calls `write_files`, and again with more free space while that fails for lack of it. It then
  // takes back what is left, before another process does. Throws the last call's exception.
  void run_write(const std::function<void()>& write_files);
  // True from such a failure until the disk has room again.
  [[nodiscard]] bool is_disk_full() const { return is_disk_full_; }

 private:
  // These need mutex_.
  void grow_file(std::uintmax_t size);
  void refill_file();

  const std::filesystem::path path_;
  std::uintmax_t target_size_ = 0;
  std::mutex mutex_;  // Guards the file and size_.
  std::uintmax_t size_ = 0;
  std::atomic<bool> is_disk_full_ = false;
};

}  // namespace fogrelay::posix
