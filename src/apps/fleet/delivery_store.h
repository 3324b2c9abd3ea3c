// Keeps one server's delivered bytes on disk, by UTC day. See journal/delivery-accounts.md and
// journal/delivery-files.md.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "apps/fleet/delivery_directory.h"
#include "drivers/posix/disk_reserve.h"

namespace fogrelay::fleet {

// Throws std::invalid_argument unless `period` is a month or a day.
void validate_period(const std::string& period);

// What a server must know after a restart to count no delivery twice. All run on other threads.
struct Checkpoint {
  std::function<nlohmann::json()> format_state;  // Returns an object.
  std::function<void()> handle_sync = [] {};
  std::function<void()> handle_copy = [] {};  // The next site has it.
};

struct StoreConfig {
  std::filesystem::path directory;
  std::uint32_t site_id = 0;
  Duration close_delay = 8s;  // A file is closed after this long without further bytes.
  // Set if the senders repeat the bytes that a copy lacks. See FileState::frozen.
  bool freezes_restored_files = false;
};

// Each process writes its own file for each day, so none overwrites what another has stored. A
// thread writes every flush_interval. Thread-safe.
//
// The directory has a secret key, so it can tell its own files and states from those that another
// site has made up. It is new, and accepts those too, until the first call of finish_restore.
class DeliveryStore {
 public:
  static constexpr Duration flush_interval = 4s;

  struct Offer {
    DirectorySnapshot snapshot;
    std::function<void()> handle_copy;  // Call once the next site has stored all of `snapshot`.
  };

  explicit DeliveryStore(StoreConfig config);

  // These five never wait for the disk. `match` is empty, or a result of name_match.
  void add_bytes(const std::string& day, std::uint64_t id, const std::string& isp_name,
                 std::uint64_t byte_count, const std::string& match = {});
  // Stores `checkpoint` atomically with the bytes, which are by match. It replaces a checkpoint
  // that is not yet synced.
  void add_batch(const std::string& day, const std::map<std::string, DeliveryTotals>& totals,
                 Checkpoint checkpoint);
  // Closes the open files at once.
  void close_files();
  // True if all files are closed, and the next site has them.
  [[nodiscard]] bool is_copied() const { return !has_open_files_ && copied_revision_ == revision_; }
  // Makes is_copied false until the next site has confirmed a later offer.
  void invalidate_copy() { ++revision_; }
  // A change needs a new copy, because the next site counts only a drained site's silence as
  // complete.
  void set_drained(bool is_drained) {
    if (is_drained_.exchange(is_drained) != is_drained) invalidate_copy();
  }
  // True while some bytes are only in memory because the last write has failed, or while writes
  // depend on the reserve of a full disk.
  [[nodiscard]] bool has_write_failed() const {
    return has_write_failed_ || reserve_.is_disk_full();
  }

  [[nodiscard]] const std::filesystem::path& get_directory() const { return config_.directory; }
  [[nodiscard]] std::uint32_t get_site_id() const { return config_.site_id; }
  // Of the last checkpoint before this process. Null if it is absent, damaged or another site's.
  [[nodiscard]] const nlohmann::json& get_recovered_state() const { return recovered_state_; }
  // Throws like validate_period, or std::system_error if a file of `period` cannot be written.
  void read_files(const std::string& period, const FileVisitor& visit_file);
  [[nodiscard]] std::optional<DayFile> read_file(const std::string& name);
  [[nodiscard]] FileVersions list_versions();
  // It includes the bytes that could not be written.
  [[nodiscard]] Offer make_offer();
  // Writes what is pending. A failure is logged.
  void flush_files();

  // True if this directory is new, or has stored `state`.
  [[nodiscard]] bool trusts_state(const nlohmann::json& state) const;
  // These two return false if they refuse `file`, and throw std::system_error. restore_file is for
  // a copy of this site's file, and adopt_file for one of the site `source_id`.
  // A file of a superseded copy is not frozen, because its larger versions may be confirmed ones.
  bool restore_file(const std::string& name, DayFile file, bool is_superseded = false);
  bool adopt_file(const std::string& name, DayFile file, std::uint32_t source_id);
  void finish_restore();

 private:
  struct ActiveFile {
    std::string name;
    DayFile file;
    std::chrono::steady_clock::time_point change_time;
    std::uint64_t revision = 0;
    bool is_stored = false;
  };

  void run_writer(const std::stop_token& stop_token);
  // The rest need file_mutex_.
  void read_identity();
  void write_identity();
  void recover_checkpoint();
  [[nodiscard]] bool has_valid_mac(nlohmann::json state) const;
  void update_earlier_files();
  void apply_pending_changes();
  // Throws only for a day that starts with `period`.
  void write_files(const std::string& period);
  void store_changes(const std::map<std::string, DayFile>& changed_files);
  bool import_file(const std::string& name, DayFile file);

  const StoreConfig config_;
  posix::DiskReserve reserve_;
  nlohmann::json recovered_state_;
  Key128 key_{};  // Constant after the constructor.
  std::atomic<bool> is_new_ = true;
  std::atomic<bool> has_write_failed_ = false;
  std::atomic<bool> has_open_files_ = false;
  std::atomic<bool> is_drained_ = false;
  // Increases with each change of a file. The first one stands for the files of earlier processes.
  std::atomic<std::uint64_t> revision_ = 1;
  std::atomic<std::uint64_t> copied_revision_ = 0;

  std::mutex pending_mutex_;
  std::condition_variable_any close_condition_;
  std::map<std::string, DeliveryTotals> pending_totals_;  // By "DAY" or "DAY.MATCH".
  std::optional<Checkpoint> pending_checkpoint_;
  bool is_close_pending_ = false;

  std::mutex file_mutex_;
  DeliveryDirectory directory_{config_.directory};
  // By the same key. Those of a recovered checkpoint are by name.
  std::map<std::string, ActiveFile> files_;
  nlohmann::json state_;  // Of checkpoint_, or the recovered one.
  Checkpoint checkpoint_;
  std::uint64_t offer_base_revision_ = 0;  // An offer has the content of the later files.
  bool is_checkpoint_stored_ = true;
  bool is_identity_stored_ = false;
  bool has_updated_earlier_files_ = false;
  bool has_new_file_ = false;
  std::jthread thread_;  // Last, so that it ends before the other members do.
};

}  // namespace fogrelay::fleet
