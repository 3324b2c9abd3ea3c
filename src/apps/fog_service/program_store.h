// The downloaded programs of a fog node, and which of them runs. Each change is atomic and durable.
#pragma once

#include <filesystem>
#include <optional>

#include "apps/config/update_manifest.h"

namespace fogrelay::fog_service {

// The installed program is the one that the firmware or a package provides. It is never modified.
// Methods that change the state throw std::system_error, with no effect, if they cannot store it,
// except for those that a confirmed program or a rollback needs on a full disk.
class ProgramStore {
 public:
  // `directory` must exist. Discards the downloads of another installed program, so that they do
  // not hide newer firmware.
  ProgramStore(std::filesystem::path directory, std::string installed_hash);

  // Throws std::runtime_error if a manifest with a higher serial was accepted.
  void accept_manifest(const config::UpdateManifest& manifest);
  // False for the selected program, for one that was rolled back under the accepted manifest, and
  // for all if that manifest precedes the installed program.
  [[nodiscard]] bool needs_program(const std::string& hash) const;
  [[nodiscard]] bool has_program(const std::string& hash) const;
  void add_program(std::string_view program) const;
  void select_program(const std::string& hash, Duration ready_timeout);

  // Counts a start of the selected program, and returns its path, or nullopt for the installed one.
  // First rolls back a program that is damaged or has failed too often.
  [[nodiscard]] std::optional<std::filesystem::path> record_start();
  // The selected program has run for a long time, or was stopped on purpose.
  void clear_start_count();
  // The selected program has carried a stream, so the next update may return to it.
  void confirm_program();
  void roll_back(std::string_view cause);
  // Set until the selected program is confirmed.
  [[nodiscard]] std::optional<Duration> get_ready_timeout() const;

 private:
  struct State {
    std::string selected_hash;
    std::string previous_hash;
    std::int64_t serial = 0;
    std::int64_t failed_serial = 0;
    std::int64_t start_count = 0;
    std::int64_t ready_timeout_s = 0;  // Zero: confirmed.
    std::string failed_hash;           // Under failed_serial. Empty: all programs.
    bool operator==(const State&) const = default;
  };

  [[nodiscard]] std::filesystem::path get_program_path(const std::string& hash) const {
    return directory_ / hash / "fogrelay-fog";
  }
  void read_state();
  void write_state(const State& state);
  // Keeps `state` in memory if the write fails.
  void force_state(const State& state);
  void remove_unused_files() const;

  std::filesystem::path directory_;
  std::filesystem::path state_path_ = directory_ / "state.toml";
  std::string installed_hash_;
  State state_{installed_hash_, installed_hash_};
};

}  // namespace fogrelay::fog_service
