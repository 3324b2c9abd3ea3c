#include "admin/control_store.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "admin/json_parser.h"
#include "runtime/file_descriptor.h"

namespace fogrelay {
namespace {

namespace fs = std::filesystem;

void sync_path(const fs::path& path) {
  const std::string operation = "cannot sync " + path.string();
  const FileDescriptor file{check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), operation)};
  check_system_call(fsync(file.get_value()), operation);
}

}  // namespace

Controls read_controls(const fs::path& path) {
  if (!fs::exists(path)) return {};
  try {
    std::ifstream file{path};
    check_system_call(file ? 0 : -1, "open");
    return parse_json(std::string{std::istreambuf_iterator<char>{file}, {}}).get<Controls>();
  } catch (const std::exception& error) {
    throw std::runtime_error(
        fmt::format("cannot read the stored controls in {}: {}. To start without them, delete the "
                    "file and repeat the controls that are in force",
                    path.string(), error.what()));
  }
}

void write_controls(const fs::path& path, const Controls& controls) {
  const fs::path directory = fs::absolute(path).parent_path();
  if (fs::create_directories(directory)) sync_path(directory.parent_path());
  const fs::path temporary_path = path.string() + ".new";
  std::ofstream file{temporary_path};
  file << nlohmann::json(controls) << '\n';
  file.close();
  check_system_call(file ? 0 : -1, "cannot write " + temporary_path.string());
  sync_path(temporary_path);
  fs::rename(temporary_path, path);
  sync_path(directory);
}

}  // namespace fogrelay
