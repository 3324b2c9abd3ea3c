#include "drivers/posix/disk_reserve.h"

#include <fcntl.h>

#include "drivers/posix/file_descriptor.h"

namespace fogrelay::posix {

void reserve_file_space(const std::filesystem::path& path, std::size_t size) {
  std::error_code error;
  if (std::filesystem::space(path.parent_path(), error).available < 2 * size || error) return;
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return;
  const FileDescriptor file{descriptor};
  std::ignore = fallocate(descriptor, FALLOC_FL_KEEP_SIZE, lseek(descriptor, 0, SEEK_END),
                          static_cast<off_t>(size));
}

}  // namespace fogrelay::posix
