// Keeps a copy of each scheduler's day files at the next site, and restores those that their owner
// has lost. See journal/delivery-copies.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "apps/fleet/day_files.h"
#include "wire/messages.h"

namespace fogrelay::fleet {

// The sites before and after this one, in the cyclic order of their ids.
struct SiteNeighbors {
  std::uint32_t previous_id = 0;
  std::uint32_t next_id = 0;

  bool operator==(const SiteNeighbors&) const = default;
};

struct CopierConfig {
  std::filesystem::path directory;  // Of the own day files. Copies go to copies/SITE_ID in it.
  std::uint32_t site_id = 0;
  Duration copy_interval{};
  Duration retry_interval = 400ms;  // Of a request.
  // Sends a FileRequest or a FilePage, which may be lost. It runs on the copier's threads.
  std::function<void(std::uint32_t site_id, ControlMessage message)> send_message;
};

// Both directions pull. A file's version is the sum of its bytes, which only increases.
// Thread-safe.
class DeliveryCopier {
 public:
  // `neighbors` is nullopt in a cluster of one site.
  DeliveryCopier(CopierConfig config, std::optional<SiteNeighbors> neighbors);

  // These two never wait for the disk.
  void set_neighbors(std::optional<SiteNeighbors> neighbors);
  void handle_message(const ControlMessage& message);
  // Waits for the first comparison with the next site's copies to succeed or time out. Throws
  // std::runtime_error until one has succeeded, and while that site has files of `period` that
  // are not yet restored.
  void check_restored(const std::string& period);
  // True if the last attempt to copy the previous site's files has failed.
  [[nodiscard]] bool has_copy_failed() const { return has_copy_failed_; }

 private:
  using Versions = std::map<std::string, std::uint64_t>;  // By file name.
  struct Snapshot {
    std::uint32_t owner_site_id = 0;
    std::string name;
    std::string content;
    std::uint64_t content_hash = 0;
  };

  [[nodiscard]] std::filesystem::path get_directory(std::uint32_t owner_site_id) const;
  // It omits damaged files.
  [[nodiscard]] Versions list_versions(std::uint32_t owner_site_id);

  void run_server(const std::stop_token& stop_token);
  void answer_request(const FileRequest& request, Snapshot& snapshot);

  void run_client(const std::stop_token& stop_token);
  // These three throw std::exception if the site of `source_id` does not answer, or a write fails.
  void pull_files(const std::stop_token& stop_token, std::uint32_t source_id,
                  std::uint32_t owner_site_id);
  [[nodiscard]] std::string fetch_file(const std::stop_token& stop_token, std::uint32_t source_id,
                                       FileRequest request);
  [[nodiscard]] FilePage fetch_page(const std::stop_token& stop_token, std::uint32_t source_id,
                                    FileRequest request);
  void set_missing_files(Versions files);

  CopierConfig config_;
  std::mutex cache_mutex_;
  std::map<std::filesystem::path, std::pair<std::filesystem::file_time_type, std::uint64_t>>
      version_cache_;
  std::atomic<bool> has_copy_failed_ = false;
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable_any condition_;
  std::optional<SiteNeighbors> neighbors_;
  std::deque<FileRequest> requests_;
  std::uint64_t expected_nonce_ = 0;
  std::optional<FilePage> page_;
  std::optional<Versions> missing_files_;  // Own ones. Unset until the first comparison.
  bool has_attempted_restore_ = false;
  std::jthread server_thread_;  // Last, so that they end before the other members do.
  std::jthread client_thread_;
};

}  // namespace fogrelay::fleet
