// Credits fog nodes with the bytes that players report. See journal/delivery-accounts.md.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "base/node.h"
#include "base/token_bucket.h"
#include "roles/scheduler/credit_history.h"

namespace fogrelay::scheduler {

struct NodeDelivery {
  std::uint64_t node_id = 0;
  std::string isp_name;
  std::uint64_t byte_count = 0;
  std::optional<std::string> stream_name;    // A ReceiverReport names none.
  std::optional<TimePoint> first_send_time;  // Set if the CreditRequest was a repetition.
};

struct LedgerConfig {
  Key256 receipt_key{};          // Only this scheduler has it.
  Key256 cluster_receipt_key{};  // All schedulers have it.
  std::uint32_t site_id = 0;
  Duration report_interval{};
};

// Bytes count only with the recent receipt of a ticket, and only up to what the node's slots could
// have carried according to its heartbeats. A player sends each CreditRequest to one scheduler, and
// any accepts its receipts. It sends a ReceiverReport to several, so only the issuer accepts those.
class DeliveryLedger {
 public:
  // The most that one slot carries: a stripe of a stream of 20 Mbps.
  static constexpr Bitrate max_slot_rate = Bitrate::from_mbps(1);
  // The most that one account credits: such a stream, with all extra stripes.
  static constexpr Bitrate max_account_rate = Bitrate::from_mbps(25);
  // A receipt is valid for this long after the end of the hour in which it was issued.
  static constexpr Duration receipt_lifetime = 12h;

  // `revoked_nodes` must outlive *this.
  DeliveryLedger(const LedgerConfig& config, const std::set<std::uint64_t>& revoked_nodes,
                 TimePoint now);

  // The results are never 0. Each `wall_time` is the time since the Unix epoch.
  [[nodiscard]] std::uint32_t issue_receipt(Duration wall_time, std::uint64_t account_id,
                                            std::uint64_t node_id) const;
  [[nodiscard]] std::uint32_t issue_cluster_receipt(Duration wall_time, std::uint64_t account_id,
                                                    std::uint64_t node_id) const;
  // Call for each heartbeat. `slot_count` is 0 unless the node has its feed during a match.
  void record_used_slots(TimePoint now, std::uint64_t node_id, std::uint64_t slot_count,
                         std::string_view isp_name);
  // Call about every second during a drain. Nodes then keep this scheduler's players, but send
  // their heartbeats to another.
  void repeat_used_slots(TimePoint now);
  void handle_report(TimePoint now, Duration wall_time, std::uint64_t account_id,
                     const ReceiverReport& report);
  // The reply returns the bytes beyond the limits, and renews the receipts of delivering nodes.
  [[nodiscard]] CreditReply handle_request(TimePoint now, Duration wall_time,
                                           std::uint64_t account_id, const CreditRequest& request);
  // Call about every second.
  void remove_expired(TimePoint now);
  // Returns what was credited since the last call.
  [[nodiscard]] std::vector<NodeDelivery> take_deliveries();
  void collect_metrics(MetricSink& sink) const;

 private:
  struct NodeAllowance {
    double byte_count = 0;  // What the node could have sent, and players have not yet reported.
    std::uint64_t slot_count = 0;
    TimePoint time = infinite_past;  // Of slot_count.
    std::string isp_name;
  };
  // The node id, its ISP, the stream, and NodeDelivery::first_send_time.
  using DeliveryKey =
      std::tuple<std::uint64_t, std::string, std::optional<std::string>, std::optional<TimePoint>>;

  // Returns the part of the entry's bytes that is within the limits.
  std::uint32_t credit_bytes(TimePoint now, std::uint64_t account_id, const CreditEntry& entry,
                             const std::optional<std::string>& stream_name,
                             std::optional<TimePoint> first_send_time = {});

  Key128 key_;
  Key128 cluster_key_;
  Duration report_window_;       // A node's allowance covers this much of its past.
  Duration allowance_lifetime_;  // After the last heartbeat with used slots.
  TokenBucket initial_limit_;
  const std::set<std::uint64_t>& revoked_nodes_;
  CreditHistory history_;
  std::unordered_map<std::uint64_t, TokenBucket> account_limits_;  // Of those with a receipt.
  std::map<DeliveryKey, std::uint64_t> deliveries_;
  std::unordered_map<std::uint64_t, NodeAllowance> allowances_;
  TimePoint sweep_time_;
  std::uint64_t credited_byte_count_ = 0;
  std::uint64_t excess_byte_count_ = 0;
};

}  // namespace fogrelay::scheduler
