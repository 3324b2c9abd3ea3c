#include "roles/fog/receipt_collector.h"

#include <algorithm>
#include <utility>

#include "wire/message_limits.h"

namespace fogrelay::fog {
namespace {

constexpr Duration min_retry_interval = 6s;  // A scheduler syncs within 5 s.
// After this long without a status, an empty report probes the scheduler at min_retry_interval.
constexpr Duration outage_threshold = 30s;
// For each scheduler: max_receipt_age of a node with max_slot_count subscribers.
constexpr std::size_t max_closed_count = 430'000;
// The reports of one tick carry twice what the subscriptions produce, and more during a backlog.
constexpr std::size_t subscriptions_per_report = 256;
constexpr std::size_t closed_receipts_per_report = 1024;
constexpr std::size_t max_reports_per_tick = 40;

}  // namespace

ReceiptCollector::ReceiptCollector(const Settings& settings, Sender send_report)
    : period_(get_receipt_period(settings)),
      min_report_interval_(settings.report_interval / 8),
      send_report_(std::move(send_report)) {}

std::optional<ReceiptOffer> ReceiptCollector::handle_update(TimePoint now,
                                                            std::uint64_t subscription_id,
                                                            const SubscriptionUpdate& update) {
  Subscription& subscription = subscriptions_[subscription_id];
  auto& [current, next, receipt, offer_time] = subscription;
  if (update.receipt && next && update.receipt->serial == next->serial) {
    if (current) close_serial(now, *current, receipt, 0us);
    current = std::exchange(next, std::nullopt);
  }
  const bool has_receipt = update.receipt && current && update.receipt->serial == current->serial;
  if (has_receipt) receipt = *update.receipt;
  if (update.is_leaving) {
    if (has_receipt) close_serial(now, *std::exchange(current, std::nullopt), receipt, 0us);
    return std::nullopt;
  }
  if (current && !has_receipt) return std::nullopt;
  if (!next && site_id_ && schedulers_[*site_id_].first_serial != 0 &&
      (!current || current->site_id != site_id_ || update.needs_receipt_serial ||
       now - offer_time >= period_ + deferral_)) {
    Scheduler& scheduler = schedulers_[*site_id_];
    next = {*site_id_, next_serial_, compute_serial_proof(scheduler.proof_key, next_serial_)};
    scheduler.open_serials.insert(next_serial_++);
    offer_time = now;
  }
  if (next) next->previous_byte_count = receipt.byte_count;
  return next;
}

void ReceiptCollector::end_subscription(TimePoint now, std::uint64_t subscription_id) {
  const auto entry = subscriptions_.extract(subscription_id);
  if (entry.empty()) return;
  const Subscription& subscription = entry.mapped();
  // A player that is still running submits a higher count, which must arrive first.
  if (subscription.current) close_serial(now, *subscription.current, subscription.receipt, period_);
  if (subscription.next) close_serial(now, *subscription.next, {}, period_);
}

void ReceiptCollector::close_serial(TimePoint now, const ReceiptOffer& offer,
                                    const Receipt& receipt, Duration delay) {
  Scheduler& scheduler = schedulers_[offer.site_id];
  scheduler.open_serials.erase(offer.serial);
  if (scheduler.closed_receipts.size() + scheduler.uncopied_receipts.size() < max_closed_count)
    scheduler.closed_receipts[offer.serial] = {receipt, now, now + delay};
}

void ReceiptCollector::handle_status(TimePoint now, std::uint32_t site_id,
                                     const ReceiptStatus& status) {
  Scheduler& scheduler = schedulers_[site_id];
  scheduler.proof_key = status.proof_key;
  if (scheduler.first_serial == 0) {
    next_serial_ = std::max(next_serial_, status.end_serial);
    scheduler.first_serial = next_serial_;
  }
  auto& receipts = scheduler.closed_receipts;
  auto& uncopied = scheduler.uncopied_receipts;
  const bool has_restarted =
      std::exchange(scheduler.process_id, status.process_id) != status.process_id;
  const bool has_returned =
      std::exchange(scheduler.unanswered_time, infinite_future) < now - outage_threshold;
  if (has_restarted) {
    receipts.merge(uncopied);
    next_serial_ = std::max(next_serial_, status.end_serial);  // The earlier ones may be deferred.
  }
  if (has_restarted || has_returned) {
    for (auto& [serial, closed] : receipts) {
      if (closed.is_sent) closed.due_time = now;
    }
  }
  const std::uint64_t copied_end =
      status.first_uncopied_serial == 0 ? UINT64_MAX : status.first_uncopied_serial;
  for (const auto& [first, count] : status.stored_ranges) {
    const std::uint64_t end = std::max(first, first + count);
    for (auto entry = receipts.lower_bound(first); entry != receipts.end() && entry->first < end;)
      uncopied.insert(receipts.extract(entry++));
    if (first < copied_end)
      uncopied.erase(uncopied.lower_bound(first), uncopied.lower_bound(std::min(end, copied_end)));
  }
}

void ReceiptCollector::run_tick(TimePoint now, std::optional<std::uint32_t> site_id,
                                std::size_t max_message_size) {
  max_receipts_per_report_ = (max_message_size - max_receipt_report_header_size) / max_receipt_size;
  if (site_id) {
    site_id_ = site_id;
    schedulers_.try_emplace(*site_id);
  }
  for (auto& [id, scheduler] : schedulers_) {
    if (now - scheduler.report_time < min_report_interval_) continue;
    std::erase_if(scheduler.closed_receipts, [&](const auto& entry) {
      const ClosedReceipt& closed = entry.second;
      return now >= closed.due_time && (closed.receipt.byte_count == 0 ||
                                        now - closed.close_time > period_ + max_receipt_age);
    });
    std::erase_if(scheduler.uncopied_receipts, [&](const auto& entry) {
      return now - entry.second.close_time > period_ + max_receipt_age;
    });
    if (scheduler.closed_receipts.empty()) scheduler.unanswered_time = infinite_future;
    const std::size_t max_count = 1 + subscriptions_.size() / subscriptions_per_report +
                                  scheduler.closed_receipts.size() / closed_receipts_per_report;
    const bool needs_status = (id == site_id && scheduler.first_serial == 0) ||
                              (now - scheduler.report_time >= min_retry_interval &&
                               (!scheduler.uncopied_receipts.empty() ||
                                scheduler.unanswered_time < now - outage_threshold));
    if (send_due_receipts(now, id, std::min(max_count, max_reports_per_tick)) == 0 && needs_status)
      send_report(now, id, {});
  }
}

void ReceiptCollector::retain_sites(const std::vector<Site>& sites) {
  for (auto& [site_id, scheduler] : schedulers_) {
    if (std::ranges::count(sites, site_id, &Site::id) == 0) scheduler.uncopied_receipts.clear();
  }
}

void ReceiptCollector::flush_receipts(TimePoint now) {
  set_backlog(false);
  for (const auto& [site_id, scheduler] : schedulers_)
    send_due_receipts(now, site_id, max_reports_per_tick);
}

std::size_t ReceiptCollector::send_due_receipts(TimePoint now, std::uint32_t site_id,
                                                std::size_t max_count) {
  std::size_t report_count = 0;
  std::vector<Receipt> receipts;
  for (auto& [serial, closed] : schedulers_[site_id].closed_receipts) {
    if (now < closed.due_time + deferral_ || closed.receipt.byte_count == 0) continue;
    closed.due_time = now + std::max(min_retry_interval, (now - closed.close_time) / 4);
    closed.is_sent = true;
    receipts.push_back(closed.receipt);
    if (receipts.size() < max_receipts_per_report_) continue;
    send_report(now, site_id, std::exchange(receipts, {}));
    if (++report_count == max_count) break;
  }
  if (receipts.empty()) return report_count;
  send_report(now, site_id, std::move(receipts));
  return report_count + 1;
}

void ReceiptCollector::send_report(TimePoint now, std::uint32_t site_id,
                                   std::vector<Receipt> receipts) {
  Scheduler& scheduler = schedulers_[site_id];
  ReceiptReport report{.receipts = std::move(receipts), .first_serial = scheduler.first_serial};
  if (scheduler.first_serial != 0) {
    report.first_open_serial =
        scheduler.open_serials.empty() ? next_serial_ : *scheduler.open_serials.begin();
  }
  for (const auto* held : {&scheduler.closed_receipts, &scheduler.uncopied_receipts}) {
    if (!held->empty())
      report.first_open_serial = std::min(report.first_open_serial, held->begin()->first);
  }
  if (!report.receipts.empty())
    scheduler.unanswered_time = std::min(scheduler.unanswered_time, now);
  scheduler.report_time = now;
  send_report_(now, site_id, report);
}

std::size_t ReceiptCollector::count_unconfirmed_receipts() const {
  std::size_t count = 0;
  for (const auto& [site_id, scheduler] : schedulers_)
    count += scheduler.closed_receipts.size() + scheduler.uncopied_receipts.size();
  return count;
}

bool ReceiptCollector::has_overdue_receipts(TimePoint now) const {
  return std::ranges::any_of(schedulers_, [&](const auto& entry) {
    const auto& receipts = entry.second.closed_receipts;
    return !receipts.empty() &&
           now - receipts.begin()->second.close_time > 2 * period_ + min_retry_interval;
  });
}

std::vector<HeldReceipt> ReceiptCollector::list_receipts(TimePoint now) const {
  std::vector<HeldReceipt> receipts;
  for (const auto& [site_id, scheduler] : schedulers_) {
    for (const auto* held : {&scheduler.closed_receipts, &scheduler.uncopied_receipts}) {
      for (const auto& [serial, closed] : *held)
        receipts.push_back({site_id, closed.receipt, now - closed.close_time,
                            !closed.is_sent && now < closed.due_time});
    }
  }
  for (const auto& [id, subscription] : subscriptions_) {
    if (subscription.current)
      receipts.push_back({subscription.current->site_id, subscription.receipt, 0us, true});
  }
  std::erase_if(receipts, [](const HeldReceipt& held) { return held.receipt.byte_count == 0; });
  return receipts;
}

void ReceiptCollector::restore_receipts(TimePoint now, const std::vector<HeldReceipt>& receipts) {
  for (const auto& [site_id, receipt, age, is_open] : receipts) {
    schedulers_[site_id].closed_receipts[receipt.serial] = {receipt, now - age,
                                                            now + (is_open ? period_ : 0us)};
    next_serial_ = std::max(next_serial_, receipt.serial + 1);
  }
}

}  // namespace fogrelay::fog
