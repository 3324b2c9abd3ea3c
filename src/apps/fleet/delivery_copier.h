// Copies the previous site's delivery files, restores this site's from the next, and adopts the
// copies that their owner does not hold. See journal/delivery-copies.md and
// journal/delivery-files.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "apps/fleet/copy_store.h"
#include "apps/fleet/copy_times.h"
#include "apps/fleet/delivery_store.h"
#include "apps/fleet/history_times.h"
#include "wire/messages.h"

namespace fogrelay::fleet {

// The sites before and after this one, in the cyclic order of their ids.
struct SiteNeighbors {
  std::uint32_t previous_id = 0;
  std::uint32_t next_id = 0;
  std::uint32_t list_version = 0;

  bool operator==(const SiteNeighbors&) const = default;
};

struct CopierConfig {
  std::uint32_t site_id = 0;
  Duration copy_interval{};
  // Also how long neighbors must stay the same before an adoption, and copies must fail to count.
  Duration restore_interval{};
  Duration retry_interval = 400ms;  // Of a request.
  // These two run on the copier's threads. It sends a FileRequest or a FilePage, which may be lost.
  std::function<void(std::uint32_t site_id, ControlMessage message)> send_message;
  // Gets the state of a copied checkpoint, and must add a checkpoint that covers it to the store.
  // It is called again if it throws. Unless `is_trusted`, the state is of another machine of this
  // site, or the next site has made it up.
  std::function<void(const nlohmann::json& state, bool is_trusted)> restore_state =
      [](const nlohmann::json&, bool) {};
  // How long an adopted copy stays, so that a site that returns with an empty disk gets its state.
  Duration adopted_copy_retention{};
};

// Both directions pull. Thread-safe.
class DeliveryCopier {
 public:
  // `neighbors` is nullopt in a cluster of one site. The references must outlive *this.
  DeliveryCopier(CopierConfig config, DeliveryStore& store, CopyStore& copies,
                 std::optional<SiteNeighbors> neighbors);

  // None of these waits for the disk.
  // Call it every second, even without a change, because it also advances the copy's time.
  void set_neighbors(std::optional<SiteNeighbors> neighbors);
  void handle_message(const ControlMessage& message);
  // True once the next site has answered, and restore_state has got its state, if it has one.
  [[nodiscard]] bool has_restored_state() const { return has_restored_state_; }
  [[nodiscard]] bool has_restore_failed() const { return has_restore_failed_; }
  // True if the attempts to copy the previous site's files have failed for restore_interval.
  [[nodiscard]] bool has_copy_failed() const { return has_copy_failed_; }
  [[nodiscard]] const CopyTimes& get_copy_times() const { return copy_times_; }
  // Of this site's files, and of each site whose files this one has had a complete copy of.
  [[nodiscard]] const HistoryTimes& get_history_times() const { return history_times_; }

 private:
  using Clock = std::chrono::steady_clock;
  struct Document {
    std::uint32_t owner_site_id = 0;
    std::string name;
    std::string content;
    std::uint64_t content_hash = 0;
  };
  // Returns false if it refuses the file.
  using FileHandler = std::function<bool(const std::string& name, DayFile file)>;

  void set_drained_site(std::optional<std::uint32_t> site_id);

  void run_server(const std::stop_token& stop_token);
  void answer_request(const FileRequest& request, Document& document);
  [[nodiscard]] std::optional<std::string> read_document(const FileRequest& request);

  void run_client(const std::stop_token& stop_token);
  // The rest throw std::exception if the site of `source_id` does not answer, or a write fails.
  // Of the copy of the site's files, with is_superseded.
  [[nodiscard]] DirectorySnapshot describe_copy(std::uint32_t site_id);
  void restore_state(const nlohmann::json& state);
  void restore_files(const std::stop_token& stop_token, std::optional<std::uint32_t> source_id);
  void copy_files(const std::stop_token& stop_token, std::uint32_t source_id,
                  std::uint32_t list_version);
  void adopt_files(std::optional<std::uint32_t> previous_id);
  // Fetches `files`, newest first, and returns those for which it had no time.
  FileVersions pull_files(const std::stop_token& stop_token, std::uint32_t source_id,
                          std::uint32_t owner_site_id, FileVersions files,
                          const FileHandler& handle_file);
  // Does nothing if `document` has the source's content.
  void fetch_document(const std::stop_token& stop_token, std::uint32_t source_id,
                      Document& document, std::uint64_t copied_hash = 0);
  [[nodiscard]] FilePage fetch_page(const std::stop_token& stop_token, std::uint32_t source_id,
                                    FileRequest request);

  CopierConfig config_;
  DeliveryStore& store_;
  CopyStore& copies_;
  CopyTimes copy_times_{store_.get_directory()};
  HistoryTimes history_times_{store_.get_directory() / "history_times"};
  std::atomic<bool> has_restored_state_ = false;
  std::atomic<bool> has_restored_files_ = false;
  std::atomic<bool> has_restore_failed_ = false;
  std::atomic<bool> has_copy_failed_ = false;

  // Of the server thread: the last snapshot that it has offered.
  std::uint64_t offered_hash_ = 0;
  std::function<void()> handle_copy_;

  // Of the client thread.
  Document previous_document_;  // These two are the previous site's snapshot.
  DirectorySnapshot previous_snapshot_;
  std::uint64_t copied_hash_ = 0;
  std::map<std::pair<std::uint32_t, std::string>, FileVersion>
      refused_versions_;                                       // By owner and name.
  std::map<std::uint32_t, Clock::time_point> adoption_times_;  // Of the copies that remain.

  std::mutex mutex_;  // Guards the rest.
  std::condition_variable_any condition_;
  std::optional<SiteNeighbors> neighbors_;
  // The previous site, if its last snapshot is drained and has a complete copy. That copy stays
  // complete while the site is silent. Any other silent site may be cut off, and still deliver.
  std::optional<std::uint32_t> drained_site_id_;
  std::deque<FileRequest> requests_;
  std::uint64_t expected_nonce_ = 0;
  std::optional<FilePage> page_;
  std::jthread server_thread_;  // Last, so that they end before the other members do.
  std::jthread client_thread_;
};

}  // namespace fogrelay::fleet
