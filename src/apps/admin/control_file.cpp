#include "apps/admin/control_file.h"

#include <spdlog/spdlog.h>

#include "apps/admin/control_migration.h"
#include "base/key_text.h"
#include "control/json_parser.h"
#include "control/signed_controls.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::admin {
namespace {

namespace fs = std::filesystem;

constexpr int format_version = 2;  // The files of releases up to 0.3.0 state none.
constexpr const char* controls_file_name = "controls.json";
constexpr const char* new_origin_file_name = "new-origin";
// One line with the first server_public_key of the cluster, and one with the name of the server.
constexpr const char* owner_file_name = "controls-owner";

StoredControls read_stored_controls(const fs::path& state_directory, const KeyRing* keys) {
  const fs::path path = state_directory / controls_file_name;
  if (!exists(path)) return {};
  try {
    const nlohmann::json json = parse_json(posix::read_text_file(path, max_control_file_size));
    if (!json.contains("format_version")) return {migrate_controls(json, state_directory, keys)};
    if (json["format_version"] != format_version) {
      throw std::runtime_error(fmt::format("format_version is {}, expected {}",
                                           json["format_version"].dump(), format_version));
    }
    StoredControls controls{.state = json, .snapshot = json.at("signed_controls").dump()};
    if (keys != nullptr) std::ignore = parse_snapshot(controls.snapshot, *keys);
    return controls;
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format(
        "cannot read the stored controls in {}: {}. Delete the file to get the controls "
        "from the other servers",
        path.string(), error.what()));
  }
}

void write_new_origin_file(const fs::path& state_directory) {
  posix::write_text_file(state_directory / new_origin_file_name, "", posix::FileAccess::owner_only);
}

class FileControlStorage final : public ControlStorage {
 public:
  FileControlStorage(fs::path directory, std::shared_ptr<const KeyRing> keys)
      : directory_(std::move(directory)), keys_(std::move(keys)) {}

  [[nodiscard]] StoredControls read_controls() override {
    StoredControls controls = read_stored_controls(directory_, keys_.get());
    controls.is_new_origin = exists(directory_ / new_origin_file_name);
    return controls;
  }
  void write_controls(const StoredControls& controls) override {
    write_control_file(directory_, controls.state, controls.snapshot);
    if (!controls.is_new_origin) remove(directory_ / new_origin_file_name);
  }

 private:
  fs::path directory_;
  std::shared_ptr<const KeyRing> keys_;
};

}  // namespace

ControlState read_control_file(const fs::path& state_directory, const KeyRing* keys) {
  return read_stored_controls(state_directory, keys).state;
}

void write_control_file(const fs::path& state_directory, const ControlState& state,
                        std::string_view snapshot) {
  nlohmann::json json = state;
  json["format_version"] = format_version;
  json["signed_controls"] = parse_json(snapshot);
  create_directories(state_directory);
  posix::write_text_file(state_directory / controls_file_name, json.dump() + "\n",
                         posix::FileAccess::owner_only);
  remove_migrated_files(state_directory);
}

void adopt_stored_controls(const fs::path& state_directory, const KeyRing& keys, ServerName server,
                           const std::vector<std::string>& replaced_secrets) {
  const fs::path owner_path = state_directory / owner_file_name;
  const fs::path path = state_directory / controls_file_name;
  const std::string cluster_text =
      format_key(keys.get_generations().front().certificate.server_public_key);
  const std::string server_line = fmt::format("\n{}\n", format_server_name(server));
  const std::string owner_text = cluster_text + server_line;
  const std::string stored_text =
      exists(owner_path) ? posix::read_text_file(owner_path, max_control_file_size) : "";
  if (stored_text == owner_text) return;
  // A damaged file proves no other owner, and 0.4.0 wrote none.
  const std::string stored_cluster_text = stored_text.substr(0, stored_text.find('\n'));
  const bool has_owner = parse_key(stored_cluster_text).has_value();
  const bool is_replaced =
      stored_cluster_text != cluster_text &&
      std::ranges::any_of(replaced_secrets, [&](const std::string& text) {
        return !has_owner || text == stored_cluster_text || text == unknown_secret_text;
      });
  const bool is_foreign = has_owner && stored_cluster_text != cluster_text && !is_replaced;
  if (exists(path) && is_replaced) {
    ControlState state = read_control_file(state_directory, &keys);
    state.controls.is_draining &= stored_text.empty() || stored_text.ends_with(server_line);
    write_control_file(state_directory, rekey_controls(std::move(state), state_directory, keys));
    spdlog::warn("the cluster secret has been replaced; the stored controls stay in force");
  } else if (exists(path) && is_foreign) {
    const fs::path new_path = state_directory / "controls-of-another-cluster.json";
    rename(path, new_path);
    spdlog::warn("the stored controls belong to another cluster secret, and are now in {}",
                 new_path.string());
  } else if (stored_cluster_text == cluster_text) {
    StoredControls controls = read_stored_controls(state_directory, &keys);
    if (std::exchange(controls.state.controls.is_draining, false)) {
      write_control_file(state_directory, controls.state,
                         controls.snapshot.empty() ? "[]" : controls.snapshot);
      spdlog::warn("the stored drain belonged to another site, and has ended");
    }
  }
  try {
    create_directories(state_directory);
    // The log directory of another cluster does not prove that this origin has run before.
    if (is_foreign) write_new_origin_file(state_directory);
    if (server.role != Role::origin) mark_new_origin(state_directory);
    posix::write_text_file(owner_path, owner_text, posix::FileAccess::owner_only);
  } catch (const std::system_error& error) {
    // A server must start on a full disk, but must not store its controls under another's name.
    spdlog::error("cannot record the owner of the controls: {}", error.what());
    std::error_code ignored_error;
    remove(owner_path, ignored_error);
  }
}

void mark_new_origin(const fs::path& state_directory) {
  try {
    if (exists(state_directory / controls_file_name) || exists(state_directory / "log")) return;
    write_new_origin_file(state_directory);
  } catch (const std::system_error& error) {
    spdlog::error("cannot record the origin's start: {}", error.what());
  }
}

std::unique_ptr<ControlStorage> open_control_storage(fs::path state_directory,
                                                     std::shared_ptr<const KeyRing> keys) {
  return std::make_unique<FileControlStorage>(std::move(state_directory), std::move(keys));
}

}  // namespace fogrelay::admin
