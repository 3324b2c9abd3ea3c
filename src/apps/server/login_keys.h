// Verifies viewer tokens with the login service's current keys, from files or a URL.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "drivers/config_file/config_table.h"
#include "drivers/posix/event_loop.h"
#include "drivers/tokens/viewer_token.h"

namespace fogrelay::server {

class LoginKeys {
 public:
  // Reads the table [viewer_tokens] and its files, but makes no request. Throws ConfigError.
  // With `is_public_only`, a file that could issue tokens is invalid.
  explicit LoginKeys(const config_file::ConfigTable& table, bool is_public_only = false);

  // These two are thread-safe. The version changes after the keys do.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] TokenVerdict verify_token(std::string_view token, Duration wall_time);
  // Follows the files and the URL on the returned thread. The URL's last valid response is stored
  // in `state_directory`, for a start during an outage of the login service. Call it before `loop`
  // runs.
  [[nodiscard]] std::jthread watch_keys(const std::filesystem::path& state_directory,
                                        posix::EventLoop& loop);

 private:
  void load_keys();
  void poll_url(const std::filesystem::path& stored_path);
  void poll_sources(const std::filesystem::path& stored_path);

  config_file::ConfigTable table_;
  bool is_public_only_;
  std::optional<std::size_t> algorithm_index_;  // A TokenAlgorithm. Unset: that of each key.
  tokens::ViewerTokenPolicy policy_;
  std::optional<std::string> url_;
  std::optional<std::filesystem::path> ca_path_;
  std::string response_;  // Empty, or a valid key set.
  std::atomic<std::size_t> key_count_ = 0;
  TimePoint request_time_ = infinite_past;
  TimePoint retry_time_ = infinite_past;  // The end of the latest Retry-After.
  std::string url_error_;
  std::string logged_error_;
  std::vector<std::string> key_texts_;  // The sources of verifier_.
  std::atomic<std::uint64_t> version_ = 0;
  std::atomic<bool> has_unknown_key_ = false;
  std::atomic<bool> is_failing_ = false;
  std::mutex mutex_;  // Guards verifier_.
  ViewerTokenVerifier verifier_;
};

}  // namespace fogrelay::server
