// Credits fog nodes with the receipts of their players. See journal/receipts.md.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/node.h"
#include "roles/scheduler/account_quotas.h"
#include "roles/scheduler/receipt_keys.h"
#include "roles/scheduler/serial_set.h"

namespace fogrelay::scheduler {

struct NodeDelivery {
  std::uint64_t node_id = 0;
  std::string isp_name;
  std::uint64_t byte_count = 0;
  std::uint32_t match_tag = 0;
};

// The serials that can earn no further credit, by node id.
using UsedSerials = std::map<std::uint64_t, SerialSet>;

struct LedgerConfig {
  Key256 proof_secret{};  // Only this scheduler has it.
  std::uint32_t site_id = 0;
  Duration receipt_period{};
};

// Each serial of a node counts once, whether the node or the player submits it. Each `wall_time` is
// the time since the Unix epoch.
class DeliveryLedger {
 public:
  // The most that one subscription carries: a stripe of a stream of 20 Mbps.
  static constexpr Bitrate max_stripe_rate = Bitrate::from_mbps(1);

  // `keys` must outlive *this.
  DeliveryLedger(const LedgerConfig& config, const KeyRing& keys, TimePoint now);

  [[nodiscard]] ReceiptKey issue_key(Duration wall_time, std::uint64_t account_id) const {
    return keys_.issue_key(wall_time, account_id);
  }
  // Call for each heartbeat, and before handle_report. Later credit of the node goes to `isp_name`.
  void record_node(TimePoint now, std::uint64_t node_id, std::string_view isp_name);
  // A receipt beyond its account's quota stays unused, so the node repeats it.
  [[nodiscard]] ReceiptStatus handle_report(TimePoint now, Duration wall_time,
                                            std::uint64_t node_id, const ReceiptReport& report,
                                            std::size_t max_reply_size);
  // Nobody may repeat these, so run_tick retries those that are beyond the quota or deferred.
  void handle_final_receipts(TimePoint now, Duration wall_time, const FinalReceipts& receipts);
  // The receipts for earlier bytes arrive after a revocation, so these two take effect once the
  // longest serial has ended. At the start of the process, they do at once.
  void set_revoked_nodes(const std::set<std::uint64_t>& node_ids);
  void set_revoked_accounts(const std::set<std::uint64_t>& account_ids);
  // Call about every second.
  void run_tick(TimePoint now);

  // Returns what was credited since the last call. Store it atomically with copy_used_serials().
  [[nodiscard]] std::vector<NodeDelivery> take_deliveries();
  [[nodiscard]] UsedSerials copy_used_serials() const;
  // Increases with each receipt that changes the result of copy_used_serials.
  [[nodiscard]] std::uint64_t get_receipt_count() const { return receipt_count_; }
  // An owner with a disk calls this before the first message. Nodes then get only the confirmations
  // of confirm_serials. Without the call, as in the simulator, they get them at once. A further
  // call adds to the used serials.
  void restore_serials(const UsedSerials& serials);
  // While the used serials may be incomplete, those that were offered before `wall_time` do not
  // count, and nodes repeat their receipts. Zero ends that.
  void defer_serials_before(Duration wall_time) {
    deferred_end_serial_ = static_cast<std::uint64_t>(wall_time / 1ms);
  }
  // With a `process_id` other than zero, which must be random, nodes keep each stored receipt until
  // confirm_copy covers it.
  void require_copies(std::uint32_t process_id) { process_id_ = process_id; }
  // `serials` is a result of copy_used_serials that needs no further copy.
  void confirm_copy(UsedSerials serials) { copied_serials_ = std::move(serials); }
  // Store the result whenever it changes, and restore it before the first message. Otherwise a
  // restart ends the receipt keys of a retired generation at once.
  [[nodiscard]] Generation get_first_generation() const { return keys_.get_first_generation(); }
  void restore_generations(Generation first_generation) {
    keys_.restore_generations(tick_time_, first_generation);
  }
  // `serials` is a result of copy_used_serials that has been synced.
  void confirm_serials(UsedSerials serials) { stored_serials_ = std::move(serials); }

  [[nodiscard]] AccountQuotas& get_quotas() { return quotas_; }
  // When the last valid receipt with an unused serial arrived.
  [[nodiscard]] TimePoint get_receipt_time() const { return receipt_time_; }
  void collect_metrics(MetricSink& sink) const;

 private:
  struct NodeAccount {
    SerialSet serials;
    std::string isp_name;
    std::map<std::uint32_t, std::uint64_t> byte_counts;  // Since take_deliveries, by match tag.
    TimePoint use_time;
    std::uint64_t first_serial = 0;              // Of the node's present process.
    TimePoint start_time;                        // Of the first report with first_serial.
    TimePoint retired_use_time = infinite_past;  // Of the last receipt with a retired key.
    Duration retired_use_duration{};             // For how long such receipts have kept arriving.
    std::uint8_t retired_generation = 0;         // The highest of those receipts.
  };
  struct WaitingReceipt {
    std::uint64_t node_id = 0;
    Receipt receipt;
    TimePoint time;  // These two are of its arrival.
    Duration wall_time{};
  };
  using RevocationTimes = std::map<std::uint64_t, TimePoint>;  // When each takes effect.

  // For a receipt with a retired key, which a thief could have forged.
  [[nodiscard]] static bool try_use_retired_key(TimePoint now, NodeAccount& node,
                                                std::uint8_t generation);
  // Returns false if a later call may credit `receipt`.
  bool credit_receipt(TimePoint now, Duration wall_time, std::uint64_t node_id, NodeAccount& node,
                      const Receipt& receipt);
  void retry_receipts(TimePoint now);
  void update_revocations(RevocationTimes& times, const std::set<std::uint64_t>& ids) const;
  [[nodiscard]] Key128 derive_proof_key(std::uint64_t node_id) const;

  LedgerConfig config_;
  Duration max_serial_duration_;
  ReceiptKeys keys_;
  AccountQuotas quotas_;
  std::map<std::uint64_t, NodeAccount> nodes_;
  std::optional<UsedSerials> stored_serials_;
  std::deque<WaitingReceipt> waiting_receipts_;
  UsedSerials copied_serials_;
  std::uint32_t process_id_ = 0;  // Zero: no site copies the serials.
  std::uint64_t deferred_end_serial_ = 0;
  RevocationTimes revoked_nodes_;
  RevocationTimes revoked_accounts_;
  TimePoint start_time_;
  TimePoint tick_time_;
  TimePoint sweep_time_;
  TimePoint receipt_time_ = infinite_past;
  std::uint64_t receipt_count_ = 0;
  std::uint64_t invalid_receipt_count_ = 0;
  std::uint64_t credited_byte_count_ = 0;
  std::uint64_t uncredited_byte_count_ = 0;
};

}  // namespace fogrelay::scheduler
