#include "drivers/posix/disk_reserve.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "drivers/posix/file_descriptor.h"

namespace fogrelay::posix {
namespace {

constexpr std::uintmax_t capacity_divisor = 16;
constexpr std::uintmax_t min_release_size = 64 << 10;

// All sizes are zero if the directory of `path` does not exist.
std::filesystem::space_info get_space(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(path.parent_path(), error);
  return error ? std::filesystem::space_info{} : space;
}

// Allocates `size` bytes beyond the end of the file. `mode` is that of fallocate.
bool extend_file(const std::filesystem::path& path, int mode, std::uintmax_t size) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return false;
  const FileDescriptor file{descriptor};
  return fallocate(descriptor, mode, lseek(descriptor, 0, SEEK_END), static_cast<off_t>(size)) == 0;
}

}  // namespace

void reserve_file_space(const std::filesystem::path& path, std::size_t size) {
  if (get_space(path).available >= 2 * size) extend_file(path, FALLOC_FL_KEEP_SIZE, size);
}

DiskReserve::DiskReserve(std::filesystem::path path, std::uintmax_t size)
    : path_(std::move(path)),
      target_size_(std::min(size, get_space(path_).capacity / capacity_divisor)) {
  // A restored backup of the file may be sparse, so only its allocated blocks of 512 bytes count.
  if (struct stat status{}; stat(path_.c_str(), &status) == 0) {
    size_ = static_cast<std::uintmax_t>(std::min(status.st_size, status.st_blocks * 512));
    std::ignore = truncate(path_.c_str(), static_cast<off_t>(size_));
  }
  refill_file();
}

DiskReserve::~DiskReserve() {
  if (get_space(path_).available >= target_size_) unlink(path_.c_str());
}

void DiskReserve::run_write(const std::function<void()>& write_files) {
  std::unique_lock lock{mutex_, std::defer_lock};
  std::uintmax_t initial_size = 0;
  for (std::uintmax_t release_size = min_release_size;; release_size *= 2) {
    try {
      write_files();
      break;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_space_on_device) throw;
      if (!lock) {
        lock.lock();
        initial_size = size_;
      }
      is_disk_full_ = true;
      if (size_ == 0) {
        grow_file(std::min(initial_size, get_space(path_).available));
        throw;
      }
      size_ -= std::min(size_, release_size);
      std::filesystem::resize_file(path_, size_);
    }
  }
  if (lock) return grow_file(std::min(initial_size - size_, get_space(path_).available));
  lock.lock();
  refill_file();
}

void DiskReserve::grow_file(std::uintmax_t size) {
  if (size > 0 && extend_file(path_, 0, size)) size_ += size;
}

void DiskReserve::refill_file() {
  const std::uintmax_t missing_size = target_size_ - std::min(size_, target_size_);
  if (missing_size == 0 && !is_disk_full_) return;
  if (get_space(path_).available < missing_size + target_size_) return;
  grow_file(missing_size);
  is_disk_full_ = false;
}

}  // namespace fogrelay::posix
