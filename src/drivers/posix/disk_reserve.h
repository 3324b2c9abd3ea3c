// Disk space that a process sets aside, so that it can still write once the disk is full.
#pragma once

#include <filesystem>

namespace fogrelay::posix {

// Allocates `size` bytes beyond the end of the file for later appends, and creates the file if it
// is absent. It does nothing if the disk is nearly full, or if its file system cannot do that.
void reserve_file_space(const std::filesystem::path& path, std::size_t size);

// Holds space in an empty file, and frees it for other files at the end of its lifetime.
class DiskReserve {
 public:
  DiskReserve(std::filesystem::path path, std::size_t size) : path_(std::move(path)) {
    reserve_file_space(path_, size);
  }
  ~DiskReserve() {
    std::error_code ignored_error;
    std::filesystem::remove(path_, ignored_error);
  }
  DiskReserve(const DiskReserve&) = delete;
  DiskReserve& operator=(const DiskReserve&) = delete;

 private:
  std::filesystem::path path_;
};

}  // namespace fogrelay::posix
