// Credits fog nodes with the bytes that players report. See journal/delivery-accounts.md.
#pragma once

#include <unordered_map>

#include "base/node.h"
#include "base/token_bucket.h"
#include "wire/messages.h"

namespace fogrelay::scheduler {

struct NodeDelivery {
  std::uint64_t node_id = 0;
  std::string isp_name;
  std::uint64_t byte_count = 0;
};

// A report counts only with the recent receipt of a ticket, which only its issuer can verify, so
// each byte counts at one scheduler. It counts only up to what the node's slots could have carried.
class DeliveryLedger {
 public:
  // Returns nullopt if the node is not in the pool.
  using IspFinder = std::function<std::optional<std::string_view>(std::uint64_t node_id)>;

  // The most that one slot carries: a stripe of a stream of 20 Mbps.
  static constexpr Bitrate max_slot_rate = Bitrate::from_mbps(1);
  // The most that one account credits: such a stream, with all extra stripes.
  static constexpr Bitrate max_account_rate = Bitrate::from_mbps(25);
  // A receipt is valid for this long after the end of the hour in which it was issued.
  static constexpr Duration receipt_lifetime = 12h;

  DeliveryLedger(const Key256& receipt_key, std::uint32_t site_id, Duration report_interval,
                 IspFinder find_isp);

  // The result is never 0. Each `wall_time` is the time since the Unix epoch.
  [[nodiscard]] std::uint32_t issue_receipt(Duration wall_time, std::uint64_t account_id,
                                            std::uint64_t node_id) const;
  // Call for each heartbeat of a node that has its feed during a match.
  void record_used_slots(TimePoint now, std::uint64_t node_id, std::uint64_t slot_count);
  // Call about every second during a drain. Nodes then keep this scheduler's players, but send
  // their heartbeats to another.
  void repeat_used_slots(TimePoint now);
  void handle_report(TimePoint now, Duration wall_time, std::uint64_t account_id,
                     const ReceiverReport& report);
  // Call about every second.
  void remove_expired(TimePoint now);
  // Returns what was credited since the last call.
  [[nodiscard]] std::vector<NodeDelivery> take_deliveries();
  void collect_metrics(MetricSink& sink) const;

 private:
  [[nodiscard]] bool verify_receipt(Duration wall_time, std::uint64_t account_id,
                                    const SourceReport& source) const;

  struct NodeAllowance {
    double byte_count = 0;  // What the node could have sent, and players have not yet reported.
    std::uint64_t slot_count = 0;
    TimePoint time = infinite_past;  // Of slot_count.
  };

  Key128 key_;
  Duration report_window_;  // Players report a byte within this time, or never.
  TokenBucket initial_limit_;
  IspFinder find_isp_;
  // Both have only accounts and nodes for which this scheduler has issued a ticket.
  std::unordered_map<std::uint64_t, TokenBucket> account_limits_;
  std::unordered_map<std::uint64_t, NodeDelivery> deliveries_;
  std::unordered_map<std::uint64_t, NodeAllowance> allowances_;
  TimePoint sweep_time_;
  std::uint64_t credited_byte_count_ = 0;
  std::uint64_t excess_byte_count_ = 0;
};

}  // namespace fogrelay::scheduler
