#include "roles/scheduler/delivery_ledger.h"

#include "base/map_lookup.h"
#include "wire/catalog.h"
#include "wire/credentials.h"
#include "wire/credit.h"

namespace fogrelay::scheduler {
namespace {

// A receipt is a varint of 4 bytes: a MAC, then the low bits of the hour of its issue.
constexpr std::uint64_t max_mac = (1 << 24) - 1;
constexpr std::uint64_t hour_modulus = 16;
constexpr Duration max_heartbeat_gap = 4s;
constexpr double burst_report_count = 2;
constexpr Duration sweep_interval = 1min;
constexpr Duration min_report_window = 15s;  // It spans several heartbeats.
constexpr Duration receipt_renewal_age = 6h;

std::uint32_t compute_receipt(const Key128& key, Duration wall_time, std::uint64_t account_id,
                              std::uint64_t node_id) {
  const auto hour = static_cast<std::uint64_t>(wall_time / 1h);
  std::array<std::uint8_t, 3 * sizeof(std::uint64_t)> message{};
  write_big_endian(message.data(), account_id);
  write_big_endian(&message[8], node_id);
  write_big_endian(&message[16], hour);
  const std::uint64_t mac = compute_short_mac(key, message) % max_mac + 1;
  return static_cast<std::uint32_t>(mac * hour_modulus + hour % hour_modulus);
}

// Returns the receipt's age in whole hours, or nullopt if it is invalid or has expired.
std::optional<Duration> verify_receipt(const Key128& key, Duration wall_time,
                                       std::uint64_t account_id, const CreditEntry& entry) {
  const Duration next_hour = wall_time + 1h;  // The issuer's clock may be a little ahead.
  const auto hour = static_cast<std::uint64_t>(next_hour / 1h);
  const Duration issue_time =
      next_hour - static_cast<int>((hour - entry.receipt) % hour_modulus) * 1h;
  const Duration age = wall_time - issue_time;
  const bool is_valid =
      age <= DeliveryLedger::receipt_lifetime &&
      entry.receipt == compute_receipt(key, issue_time, account_id, entry.node_id);
  return is_valid ? std::optional{age} : std::nullopt;
}

}  // namespace

DeliveryLedger::DeliveryLedger(const LedgerConfig& config,
                               const std::set<std::uint64_t>& revoked_nodes, TimePoint now)
    : key_(
          truncate_key(derive_key(config.receipt_key, "receipt", {to_big_endian(config.site_id)}))),
      cluster_key_(truncate_key(derive_key(config.cluster_receipt_key, "cluster receipt"))),
      report_window_(std::max(min_report_window, 3 * config.report_interval)),
      allowance_lifetime_(std::max(report_window_, max_credit_request_age)),
      initial_limit_(max_account_rate.get_bytes_per_second(),
                     max_account_rate.get_bytes_per_second() * burst_report_count *
                         to_seconds(config.report_interval)),
      revoked_nodes_(revoked_nodes),
      history_(now) {}

std::uint32_t DeliveryLedger::issue_receipt(Duration wall_time, std::uint64_t account_id,
                                            std::uint64_t node_id) const {
  return compute_receipt(key_, wall_time, account_id, node_id);
}

std::uint32_t DeliveryLedger::issue_cluster_receipt(Duration wall_time, std::uint64_t account_id,
                                                    std::uint64_t node_id) const {
  return compute_receipt(cluster_key_, wall_time, account_id, node_id);
}

void DeliveryLedger::record_used_slots(TimePoint now, std::uint64_t node_id,
                                       std::uint64_t slot_count, std::string_view isp_name) {
  if (slot_count == 0) {
    if (NodeAllowance* allowance = find_value(allowances_, node_id)) allowance->slot_count = 0;
    return;
  }
  NodeAllowance& allowance = allowances_[node_id];
  const double rate = static_cast<double>(slot_count) * max_slot_rate.get_bytes_per_second();
  const double added_count = rate * to_seconds(std::min(now - allowance.time, max_heartbeat_gap));
  const double max_count = std::max(allowance.byte_count, rate * to_seconds(report_window_));
  allowance = {std::min(allowance.byte_count + added_count, max_count), slot_count, now,
               std::string{isp_name}};
}

void DeliveryLedger::repeat_used_slots(TimePoint now) {
  for (const auto& [node_id, allowance] : allowances_) {
    if (now - allowance.time <= max_heartbeat_gap) {
      record_used_slots(now, node_id, allowance.slot_count, allowance.isp_name);
    }
  }
}

void DeliveryLedger::handle_report(TimePoint now, Duration wall_time, std::uint64_t account_id,
                                   const ReceiverReport& report) {
  for (const SourceReport& source : report.sources) {
    const CreditEntry entry{source.node_id, source.receipt, source.byte_count};
    if (entry.receipt != 0 && verify_receipt(key_, wall_time, account_id, entry)) {
      credit_bytes(now, account_id, entry, std::nullopt);
    }
  }
}

CreditReply DeliveryLedger::handle_request(TimePoint now, Duration wall_time,
                                           std::uint64_t account_id, const CreditRequest& request) {
  if (const std::optional<CreditReply> reply = history_.find_reply(account_id, request)) {
    return *reply;
  }
  CreditReply reply{.serial = request.serial};
  const std::optional stream_name{is_valid_track_name(request.stream_name) ? request.stream_name
                                                                           : ""};
  const bool may_have_counted = history_.may_have_counted(now, account_id, request);
  std::optional<TimePoint> first_send_time;
  if (request.age > 0us) first_send_time = now - std::min(request.age, max_credit_request_age);
  bool has_receipt = false;
  for (CreditEntry entry : request.entries) {
    const std::optional<Duration> age = verify_receipt(cluster_key_, wall_time, account_id, entry);
    if (!age) continue;
    has_receipt = true;
    if (may_have_counted) break;
    const std::uint32_t credited_count =
        credit_bytes(now, account_id, entry, stream_name, first_send_time);
    // A revoked node has only its earlier allowance. Returned bytes would count after
    // restore-nodes.
    if (revoked_nodes_.contains(entry.node_id)) continue;
    entry.byte_count -= credited_count;
    const bool is_renewed = credited_count > 0 && *age >= receipt_renewal_age;
    if (is_renewed) entry.receipt = issue_cluster_receipt(wall_time, account_id, entry.node_id);
    if (is_renewed || entry.byte_count > 0) reply.entries.push_back(entry);
  }
  if (has_receipt) history_.add_reply(now, account_id, request.reporter_id, reply);
  return reply;
}

std::uint32_t DeliveryLedger::credit_bytes(TimePoint now, std::uint64_t account_id,
                                           const CreditEntry& entry,
                                           const std::optional<std::string>& stream_name,
                                           std::optional<TimePoint> first_send_time) {
  NodeAllowance* allowance = find_value(allowances_, entry.node_id);
  if (allowance == nullptr || now - allowance->time > allowance_lifetime_) {
    excess_byte_count_ += entry.byte_count;
    return 0;
  }
  TokenBucket& limit = account_limits_.try_emplace(account_id, initial_limit_).first->second;
  const auto byte_count = static_cast<std::uint32_t>(std::min<double>(
      {static_cast<double>(entry.byte_count), limit.get_token_count(now), allowance->byte_count}));
  limit.consume_tokens(now, byte_count);
  allowance->byte_count -= byte_count;
  credited_byte_count_ += byte_count;
  excess_byte_count_ += entry.byte_count - byte_count;
  if (byte_count > 0)
    deliveries_[{entry.node_id, allowance->isp_name, stream_name, first_send_time}] += byte_count;
  return byte_count;
}

void DeliveryLedger::remove_expired(TimePoint now) {
  if (now < sweep_time_) return;
  sweep_time_ = now + sweep_interval;
  history_.remove_expired(now);
  std::erase_if(allowances_,
                [&](const auto& entry) { return now - entry.second.time > allowance_lifetime_; });
  std::erase_if(account_limits_, [&](const auto& entry) {
    return entry.second.get_token_count(now) >= entry.second.get_depth();
  });
}

std::vector<NodeDelivery> DeliveryLedger::take_deliveries() {
  std::vector<NodeDelivery> result;
  for (const auto& [key, byte_count] : std::exchange(deliveries_, {})) {
    const auto& [node_id, isp_name, stream_name, first_send_time] = key;
    result.push_back({node_id, isp_name, byte_count, stream_name, first_send_time});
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
