#include "roles/scheduler/delivery_ledger.h"

#include "base/map_lookup.h"
#include "wire/credentials.h"

namespace fogrelay::scheduler {
namespace {

// A receipt is a varint of 4 bytes: a MAC, then the low bits of the hour of its issue.
constexpr std::uint64_t max_mac = (1 << 24) - 1;
constexpr std::uint64_t hour_modulus = 16;
constexpr Duration max_heartbeat_gap = 4s;
constexpr double burst_report_count = 2;
constexpr Duration sweep_interval = 1min;

}  // namespace

DeliveryLedger::DeliveryLedger(const Key256& receipt_key, std::uint32_t site_id,
                               Duration report_interval, IspFinder find_isp)
    : key_(truncate_key(derive_key(receipt_key, "receipt", {to_big_endian(site_id)}))),
      report_window_(3 * report_interval),
      initial_limit_(max_account_rate.get_bytes_per_second(),
                     max_account_rate.get_bytes_per_second() * burst_report_count *
                         to_seconds(report_interval)),
      find_isp_(std::move(find_isp)) {}

std::uint32_t DeliveryLedger::issue_receipt(Duration wall_time, std::uint64_t account_id,
                                            std::uint64_t node_id) const {
  const auto hour = static_cast<std::uint64_t>(wall_time / 1h);
  std::array<std::uint8_t, 3 * sizeof(std::uint64_t)> message{};
  write_big_endian(message.data(), account_id);
  write_big_endian(&message[8], node_id);
  write_big_endian(&message[16], hour);
  const std::uint64_t mac = compute_short_mac(key_, message) % max_mac + 1;
  return static_cast<std::uint32_t>(mac * hour_modulus + hour % hour_modulus);
}

bool DeliveryLedger::verify_receipt(Duration wall_time, std::uint64_t account_id,
                                    const SourceReport& source) const {
  const auto hour = static_cast<std::uint64_t>(wall_time / 1h);
  const Duration age = static_cast<int>((hour - source.receipt) % hour_modulus) * 1h;
  return age <= receipt_lifetime &&
         source.receipt == issue_receipt(wall_time - age, account_id, source.node_id);
}

void DeliveryLedger::record_used_slots(TimePoint now, std::uint64_t node_id,
                                       std::uint64_t slot_count) {
  if (slot_count == 0) {
    if (NodeAllowance* allowance = find_value(allowances_, node_id)) allowance->slot_count = 0;
    return;
  }
  NodeAllowance& allowance = allowances_[node_id];
  const double rate = static_cast<double>(slot_count) * max_slot_rate.get_bytes_per_second();
  const double added_count = rate * to_seconds(std::min(now - allowance.time, max_heartbeat_gap));
  const double max_count = std::max(allowance.byte_count, rate * to_seconds(report_window_));
  allowance = {std::min(allowance.byte_count + added_count, max_count), slot_count, now};
}

void DeliveryLedger::repeat_used_slots(TimePoint now) {
  for (const auto& [node_id, allowance] : allowances_) {
    if (now - allowance.time <= max_heartbeat_gap) {
      record_used_slots(now, node_id, allowance.slot_count);
    }
  }
}

void DeliveryLedger::handle_report(TimePoint now, Duration wall_time, std::uint64_t account_id,
                                   const ReceiverReport& report) {
  TokenBucket* limit = nullptr;
  for (const SourceReport& source : report.sources) {
    if (source.byte_count == 0 || !verify_receipt(wall_time, account_id, source)) continue;
    NodeAllowance* allowance = find_value(allowances_, source.node_id);
    if (allowance == nullptr || now - allowance->time > report_window_) {
      excess_byte_count_ += source.byte_count;
      continue;
    }
    if (limit == nullptr)
      limit = &account_limits_.try_emplace(account_id, initial_limit_).first->second;
    const auto byte_count = static_cast<std::uint32_t>(
        std::min<double>({static_cast<double>(source.byte_count), limit->get_token_count(now),
                          allowance->byte_count}));
    limit->consume_tokens(now, byte_count);
    allowance->byte_count -= byte_count;
    credited_byte_count_ += byte_count;
    excess_byte_count_ += source.byte_count - byte_count;
    NodeDelivery& delivery = deliveries_[source.node_id];
    if (delivery.byte_count == 0) {
      delivery.node_id = source.node_id;
      if (const auto name = find_isp_(source.node_id)) delivery.isp_name = *name;
    }
    delivery.byte_count += byte_count;
  }
}

void DeliveryLedger::remove_expired(TimePoint now) {
  if (now < sweep_time_) return;
  sweep_time_ = now + sweep_interval;
  std::erase_if(allowances_,
                [&](const auto& entry) { return now - entry.second.time > report_window_; });
  std::erase_if(account_limits_, [&](const auto& entry) {
    return entry.second.get_token_count(now) >= entry.second.get_depth();
  });
}

std::vector<NodeDelivery> DeliveryLedger::take_deliveries() {
  std::vector<NodeDelivery> result;
  for (auto& [node_id, delivery] : deliveries_) {
    if (delivery.byte_count > 0) result.push_back(delivery);
    delivery.byte_count = 0;  // The entry keeps the ISP, in case the node leaves the pool.
  }
  return result;
}

void DeliveryLedger::collect_metrics(MetricSink& sink) const {
  sink.add_count("scheduler_credited_bytes_total", "Stripe data credited to fog nodes.",
                 credited_byte_count_);
  sink.add_count("scheduler_uncredited_bytes_total",
                 "Reported stripe data beyond the limit of its account or its fog node.",
                 excess_byte_count_);
}

}  // namespace fogrelay::scheduler
