#include "roles/scheduler/delivery_ledger.h"

#include <utility>

#include "base/map_lookup.h"
#include "wire/message_limits.h"

namespace fogrelay::scheduler {
namespace {

constexpr Duration sweep_interval = 1min;
// A receipt is valid for receipt_key_lifetime before and after the minute of its key.
constexpr Duration node_lifetime = 3 * receipt_key_lifetime;
constexpr Duration max_serial_extension = 10s;       // By lost offers, beyond a second period.
constexpr std::size_t max_range_count = 2048;        // For each node.
constexpr Duration max_retired_use_duration = 2min;  // For each node.
constexpr Duration max_retired_use_gap = 6s;         // A longer one counts as an outage.
// Of players' receipts. A power cut of a third of a full site's nodes ends 300,000 subscriptions.
constexpr std::size_t max_waiting_count = 300'000;
constexpr std::size_t max_retries_per_tick = 5000;
constexpr Duration max_wait_duration = 1min;

bool is_revoked(const std::map<std::uint64_t, TimePoint>& times, TimePoint now, std::uint64_t id) {
  const TimePoint* time = find_value(times, id);
  return time != nullptr && now >= *time;
}

// Beyond max_range_count, the node loses its oldest open serials.
void add_serials(SerialSet& serials, const SerialRange& range) {
  serials.add_range(range);
  if (serials.get_ranges().size() > max_range_count)
    serials.add_range({0, serials.get_ranges()[1].first});
}

// Returns at most `max_count` ranges: those with a serial of `report`, and then the highest.
std::vector<SerialRange> select_ranges(const SerialSet& serials, const ReceiptReport& report,
                                       std::size_t max_count) {
  std::vector<SerialRange> ranges{serials.get_ranges().rbegin(), serials.get_ranges().rend()};
  if (ranges.size() <= max_count) return ranges;
  std::ranges::stable_partition(ranges, [&](const SerialRange& range) {
    return report.first_open_serial - range.first < range.count ||
           std::ranges::any_of(report.receipts, [&](const Receipt& receipt) {
             return receipt.serial - range.first < range.count;
           });
  });
  ranges.resize(max_count);
  return ranges;
}

// Returns the lowest serial of `serials` that `copied` lacks, or nullopt.
std::optional<std::uint64_t> find_first_uncopied(const SerialSet& serials,
                                                 const SerialSet& copied) {
  for (const auto& [first, count] : serials.get_ranges()) {
    if (const std::uint64_t serial = copied.find_next_absent(first); serial - first < count)
      return serial;
  }
  return std::nullopt;
}

}  // namespace

DeliveryLedger::DeliveryLedger(const LedgerConfig& config, const KeyRing& keys, TimePoint now)
    : config_(config),
      max_serial_duration_(2 * config.receipt_period + max_serial_extension),
      keys_(keys, config.site_id, now),
      quotas_(config.receipt_period),
      start_time_(now),
      tick_time_(now),
      sweep_time_(now) {}

void DeliveryLedger::record_node(TimePoint now, std::uint64_t node_id, std::string_view isp_name) {
  NodeAccount& node = nodes_[node_id];
  if (node.isp_name != isp_name) node.isp_name = isp_name;
  node.use_time = now;
}

ReceiptStatus DeliveryLedger::handle_report(TimePoint now, Duration wall_time,
                                            std::uint64_t node_id, const ReceiptReport& report,
                                            std::size_t max_reply_size) {
  NodeAccount& node = nodes_[node_id];
  for (const Receipt& receipt : report.receipts)
    credit_receipt(now, wall_time, node_id, node, receipt);
  if (report.first_serial < report.first_open_serial &&
      report.first_open_serial < max_receipt_serial) {
    if (std::exchange(node.first_serial, report.first_serial) != report.first_serial)
      node.start_time = now;
    // For a while, players submit the serials that the node's previous process has left open.
    const std::uint64_t first = now - node.start_time > max_receipt_age ? 0 : report.first_serial;
    add_serials(node.serials, {first, report.first_open_serial - first});
  }

  // The clock keeps a new process of the node above the serials that its predecessor has offered.
  ReceiptStatus status{.end_serial = std::max(node.serials.get_end_serial(),
                                              static_cast<std::uint64_t>(wall_time / 1ms)),
                       .proof_key = derive_proof_key(node_id),
                       .process_id = process_id_};
  if (const SerialSet* stored =
          stored_serials_ ? find_value(*stored_serials_, node_id) : &node.serials) {
    status.stored_ranges = select_ranges(
        *stored, report, (max_reply_size - max_receipt_status_header_size) / max_serial_range_size);
    if (process_id_ != 0) {
      if (const auto serial = find_first_uncopied(*stored, copied_serials_[node_id]))
        status.first_uncopied_serial = std::max<std::uint64_t>(*serial, 1);
    }
  }
  return status;
}

void DeliveryLedger::handle_final_receipts(TimePoint now, Duration wall_time,
                                           const FinalReceipts& receipts) {
  for (const auto& [node_id, proof, receipt, site_id] : receipts.receipts) {
    // Without the proof, a player could use up the serials of a node's other subscribers.
    if (proof != compute_serial_proof(derive_proof_key(node_id), receipt.serial)) {
      ++invalid_receipt_count_;
      continue;
    }
    NodeAccount& node = nodes_[node_id];
    node.use_time = now;
    if (!credit_receipt(now, wall_time, node_id, node, receipt) &&
        waiting_receipts_.size() < max_waiting_count)
      waiting_receipts_.push_back({node_id, receipt, now, wall_time});
  }
}

bool DeliveryLedger::try_use_retired_key(TimePoint now, NodeAccount& node,
                                         std::uint8_t generation) {
  const Duration gap = now - std::exchange(node.retired_use_time, now);
  if (generation > node.retired_generation || gap > ReceiptKeys::retirement_delay) {
    node.retired_generation = generation;
    node.retired_use_duration = 0us;
  } else {
    node.retired_use_duration += std::min(gap, max_retired_use_gap);
  }
  return node.retired_use_duration < max_retired_use_duration;
}

bool DeliveryLedger::credit_receipt(TimePoint now, Duration wall_time, std::uint64_t node_id,
                                    NodeAccount& node, const Receipt& receipt) {
  if (receipt.serial >= max_receipt_serial || node.serials.contains_serial(receipt.serial))
    return true;
  if (receipt.serial < deferred_end_serial_) return false;
  const auto account_id = keys_.verify_receipt(wall_time, node_id, receipt);
  if (account_id &&
      (!keys_.is_retired(receipt) || try_use_retired_key(now, node, receipt.key_id.front()))) {
    receipt_time_ = now;
    auto byte_count = static_cast<std::uint32_t>(std::min<double>(
        receipt.byte_count,
        max_stripe_rate.get_bytes_per_second() * to_seconds(max_serial_duration_)));
    if (is_revoked(revoked_nodes_, now, node_id) ||
        is_revoked(revoked_accounts_, now, *account_id)) {
      byte_count = 0;
    } else if (!quotas_.try_spend_bytes(now, *account_id, byte_count)) {
      uncredited_byte_count_ += receipt.byte_count;
      return false;
    }
    if (byte_count > 0) node.byte_counts[receipt.match_tag] += byte_count;
    credited_byte_count_ += byte_count;
    uncredited_byte_count_ += receipt.byte_count - byte_count;
  } else {
    ++invalid_receipt_count_;
  }
  add_serials(node.serials, {receipt.serial, 1});
  ++receipt_count_;
  return true;
}

void DeliveryLedger::retry_receipts(TimePoint now) {
  for (std::size_t count = std::min(waiting_receipts_.size(), max_retries_per_tick); count > 0;
       --count) {
    const WaitingReceipt waiting = waiting_receipts_.front();
    waiting_receipts_.pop_front();
    const Duration age = now - waiting.time;
    if (!credit_receipt(now, waiting.wall_time + age, waiting.node_id, nodes_[waiting.node_id],
                        waiting.receipt) &&
        age < max_wait_duration)
      waiting_receipts_.push_back(waiting);
  }
}

void DeliveryLedger::set_revoked_nodes(const std::set<std::uint64_t>& node_ids) {
  update_revocations(revoked_nodes_, node_ids);
}

void DeliveryLedger::set_revoked_accounts(const std::set<std::uint64_t>& account_ids) {
  update_revocations(revoked_accounts_, account_ids);
}

void DeliveryLedger::update_revocations(RevocationTimes& times,
                                        const std::set<std::uint64_t>& ids) const {
  std::erase_if(times, [&](const auto& entry) { return !ids.contains(entry.first); });
  const bool is_starting = tick_time_ - start_time_ < 1s;
  for (const std::uint64_t id : ids)
    times.try_emplace(id, tick_time_ + (is_starting ? 0us : max_serial_duration_));
}

void DeliveryLedger::run_tick(TimePoint now) {
  tick_time_ = now;
  keys_.update_generations(now);
  retry_receipts(now);
  if (now < sweep_time_) return;
  sweep_time_ = now + sweep_interval;
  quotas_.remove_expired(now);
  std::erase_if(nodes_,
                [&](const auto& entry) { return now - entry.second.use_time > node_lifetime; });
}

std::vector<NodeDelivery> DeliveryLedger::take_deliveries() {
  std::vector<NodeDelivery> deliveries;
  for (auto& [node_id, node] : nodes_) {
    for (const auto& [match_tag, byte_count] : std::exchange(node.byte_counts, {}))
      deliveries.push_back({node_id, node.isp_name, byte_count, match_tag});
  }
  return deliveries;
}

UsedSerials DeliveryLedger::copy_used_serials() const {
  UsedSerials serials;
  for (const auto& [node_id, node] : nodes_) {
    if (!node.serials.get_ranges().empty())
      serials.emplace_hint(serials.end(), node_id, node.serials);
  }
  return serials;
}

void DeliveryLedger::restore_serials(const UsedSerials& serials) {
  for (const auto& [node_id, set] : serials) {
    NodeAccount& node = nodes_[node_id];
    node.use_time = tick_time_;
    for (const SerialRange& range : set.get_ranges()) add_serials(node.serials, range);
  }
  if (!stored_serials_) stored_serials_ = serials;
}

Key128 DeliveryLedger::derive_proof_key(std::uint64_t node_id) const {
  return truncate_key(derive_key(config_.proof_secret, "serial proof",
                                 {to_big_endian(config_.site_id), to_big_endian(node_id)}));
}

void DeliveryLedger::collect_metrics(MetricSink& sink) const {
  sink.add_count("scheduler_credited_bytes_total", "Stripe data credited to fog nodes.",
                 credited_byte_count_);
  sink.add_count("scheduler_uncredited_bytes_total",
                 "Stripe data in receipts beyond a limit, or of a revoked account or fog node.",
                 uncredited_byte_count_);
  sink.add_count("scheduler_invalid_receipts_total", "Receipts that are forged or have expired.",
                 invalid_receipt_count_);
}

}  // namespace fogrelay::scheduler
