// Keeps a fog node's unconfirmed receipts for its next start. See
// journal/receipts-outlive-faults.md.
#pragma once

#include <filesystem>
#include <future>

#include "roles/fog/receipt_collector.h"

namespace fogrelay::fog_service {

// To spare a router's flash, it writes only at an exit, and while receipts are overdue. Failures
// are logged.
class ReceiptFile {
 public:
  static constexpr Duration write_interval = 1min;

  ReceiptFile(const std::filesystem::path& state_directory, std::uint64_t node_id)
      : path_(state_directory / "receipts"), node_id_(node_id) {}

  // Returns none if the file is absent, damaged, or of another node id.
  [[nodiscard]] std::vector<fog::HeldReceipt> read_receipts();
  // Call about every second. It writes on another thread, because a match may be running.
  void update_file(TimePoint now, const fog::ReceiptCollector& collector);
  // Call at the exit. It waits for the disk.
  void store_receipts(TimePoint now, const fog::ReceiptCollector& collector);

 private:
  // An empty `receipts` removes the file.
  void start_write(TimePoint now, const std::vector<fog::HeldReceipt>& receipts);

  std::filesystem::path path_;
  std::uint64_t node_id_;
  bool has_file_ = false;
  TimePoint write_time_ = infinite_past;
  std::future<void> write_;
};

}  // namespace fogrelay::fog_service
