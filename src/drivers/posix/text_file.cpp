#include "drivers/posix/text_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>

#include "drivers/posix/file_descriptor.h"

namespace fogrelay::posix {
namespace {

void write_and_sync(const FileDescriptor& file, std::string_view text,
                    const std::string& operation) {
  while (!text.empty()) {
    text.remove_prefix(static_cast<std::size_t>(
        check_system_call(write(file.get_value(), text.data(), text.size()), operation)));
  }
  check_system_call(fsync(file.get_value()), operation);
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path, std::size_t max_size) {
  const std::string operation = "cannot read " + path.string();
  const FileDescriptor file{check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), operation)};
  std::string text;
  std::array<char, 4096> buffer{};
  while (const ssize_t size =
             check_system_call(read(file.get_value(), buffer.data(), buffer.size()), operation)) {
    text.append(buffer.data(), static_cast<std::size_t>(size));
    if (text.size() > max_size) {
      throw std::runtime_error(fmt::format("{}: it exceeds {} bytes", operation, max_size));
    }
  }
  return text;
}

std::string read_secret_file(const std::filesystem::path& path) {
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  constexpr std::string_view white_space = " \t\r\n";
  std::string text = read_text_file(path, 128 << 10);
  if (text.starts_with(byte_order_mark)) text.erase(0, byte_order_mark.size());
  text.erase(text.find_last_not_of(white_space) + 1);
  text.erase(0, text.find_first_not_of(white_space));
  if (text.empty()) throw std::runtime_error(path.string() + " is empty");
  return text;
}

void write_text_file(const std::filesystem::path& path, std::string_view text, FileAccess access) {
  const std::string operation = "cannot write " + path.string();
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file{
      check_system_call(mkostemp(temporary_path.data(), O_CLOEXEC), operation)};  // Mode 0600.
  try {
    if (access == FileAccess::everyone) {
      check_system_call(fchmod(file.get_value(), 0644), operation);
    }
    write_and_sync(file, text, operation);
    check_system_call(rename(temporary_path.c_str(), path.c_str()), operation);
  } catch (const std::system_error&) {
    unlink(temporary_path.c_str());
    throw;
  }
  const std::filesystem::path directory_path = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory{
      check_system_call(open(directory_path.c_str(), O_RDONLY | O_CLOEXEC), operation)};
  check_system_call(fsync(directory.get_value()), operation);
}

void append_text_file(const std::filesystem::path& path, std::string_view text) {
  const std::string operation = "cannot write " + path.string();
  write_and_sync(FileDescriptor{check_system_call(
                     open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC), operation)},
                 text, operation);
}

}  // namespace fogrelay::posix
