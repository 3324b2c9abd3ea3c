#include "apps/fog_service/program_store.h"

#include <spdlog/spdlog.h>

#include "drivers/config_file/config_table.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::fog_service {
namespace {

// A start that a power cut ends counts too, because the program may have crashed the system.
constexpr std::int64_t max_start_count = 3;

}  // namespace

ProgramStore::ProgramStore(std::filesystem::path directory, std::string installed_hash)
    : directory_(std::move(directory)), installed_hash_(std::move(installed_hash)) {
  try {
    if (std::filesystem::exists(state_path_)) read_state();
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}; running the installed program", error.what());
  }
  remove_unused_files();
}

void ProgramStore::accept_manifest(const config::UpdateManifest& manifest) {
  if (manifest.serial < state_.serial) {
    throw std::runtime_error(fmt::format("the manifest's serial {} precedes the accepted serial {}",
                                         manifest.serial, state_.serial));
  }
  State state = state_;
  state.serial = manifest.serial;
  write_state(state);
}

bool ProgramStore::needs_program(const std::string& hash) const {
  const bool has_failed = state_.failed_serial == state_.serial &&
                          (state_.failed_hash.empty() || state_.failed_hash == hash);
  return hash != state_.selected_hash && !has_failed;
}

bool ProgramStore::has_program(const std::string& hash) const {
  try {
    return hash == installed_hash_ ||
           hash == config::hash_program(
                       posix::read_text_file(get_program_path(hash), config::max_program_size));
  } catch (const std::runtime_error&) {
    return false;
  }
}

void ProgramStore::add_program(std::string_view program) const {
  remove_unused_files();
  const std::filesystem::path path = get_program_path(config::hash_program(program));
  std::filesystem::create_directory(path.parent_path());
  posix::write_text_file(path, program, posix::FileAccess::owner_only);
}

void ProgramStore::select_program(const std::string& hash, Duration ready_timeout) {
  State state = state_;
  if (!get_ready_timeout()) state.previous_hash = state.selected_hash;
  state.selected_hash = hash;
  state.start_count = 0;
  state.ready_timeout_s = hash == installed_hash_ ? 0 : ready_timeout / 1s;
  write_state(state);
  remove_unused_files();
}

std::optional<std::filesystem::path> ProgramStore::record_start() {
  while (state_.selected_hash != installed_hash_) {
    try {
      if (!has_program(state_.selected_hash)) throw std::runtime_error("its file is damaged");
      if (state_.start_count >= max_start_count)
        throw std::runtime_error(fmt::format("it has ended {} times", state_.start_count));
      std::filesystem::path path = get_program_path(state_.selected_hash);
      std::filesystem::permissions(path, std::filesystem::perms::owner_all);
      State state = state_;
      ++state.start_count;
      // A program on trial may crash the system, so its start must be on the disk.
      get_ready_timeout() ? write_state(state) : force_state(state);
      return path;
    } catch (const std::runtime_error& error) {
      roll_back(error.what());
    }
  }
  return std::nullopt;
}

void ProgramStore::clear_start_count() {
  State state = state_;
  state.start_count = 0;
  force_state(state);
}

void ProgramStore::confirm_program() {
  if (!get_ready_timeout()) return;
  State state = state_;
  state.ready_timeout_s = 0;
  write_state(state);
  spdlog::info("confirmed program {:.12}", state_.selected_hash);
}

void ProgramStore::roll_back(std::string_view cause) {
  // The last confirmed program may itself be on trial again.
  const std::string& hash =
      state_.previous_hash == state_.selected_hash ? installed_hash_ : state_.previous_hash;
  spdlog::error("returning from program {:.12} to {:.12}: {}", state_.selected_hash, hash, cause);
  force_state({.selected_hash = hash,
               .previous_hash = installed_hash_,
               .serial = state_.serial,
               .failed_serial = state_.serial,
               .failed_hash = state_.selected_hash});
  remove_unused_files();
}

void ProgramStore::force_state(const State& state) {
  try {
    write_state(state);
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
    state_ = state;
  }
}

std::optional<Duration> ProgramStore::get_ready_timeout() const {
  if (state_.ready_timeout_s == 0) return std::nullopt;
  return 1s * state_.ready_timeout_s;
}

void ProgramStore::read_state() {
  const auto table = config_file::ConfigTable::read_file(state_path_);
  state_.serial = table.get_integer("serial", 0, INT64_MAX);
  if (table.get_string("installed_hash") != installed_hash_) {
    state_.failed_serial = state_.serial;
    return;
  }
  state_ = {table.get_string("selected_hash"),
            table.get_string("previous_hash"),
            state_.serial,
            table.get_integer("failed_serial", 0, INT64_MAX),
            table.get_integer("start_count", 0, max_start_count),
            table.get_integer("ready_timeout_s", 0, config::max_ready_timeout_s),
            table.has_key("failed_hash") ? table.get_string("failed_hash") : ""};
}

void ProgramStore::write_state(const State& state) {
  if (state == state_) return;
  posix::write_text_file(
      state_path_,
      fmt::format("installed_hash = \"{}\"\nselected_hash = \"{}\"\nprevious_hash = \"{}\"\n"
                  "serial = {}\nfailed_serial = {}\nstart_count = {}\nready_timeout_s = {}\n"
                  "{}",
                  installed_hash_, state.selected_hash, state.previous_hash, state.serial,
                  state.failed_serial, state.start_count, state.ready_timeout_s,
                  state.failed_hash.empty()
                      ? ""
                      : fmt::format("failed_hash = \"{}\"\n", state.failed_hash)),
      posix::FileAccess::owner_only);
  state_ = state;
}

void ProgramStore::remove_unused_files() const {
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator{directory_, ignored_error}) {
    const std::string name = entry.path().filename();
    if (entry.path() != state_path_ && name != state_.selected_hash && name != state_.previous_hash)
      std::filesystem::remove_all(entry.path(), ignored_error);
  }
}

}  // namespace fogrelay::fog_service
