// Collects the receipts of a fog node's subscribers, and repeats each until a scheduler has stored
// it. See journal/receipts.md.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "wire/cluster.h"
#include "wire/messages.h"
#include "wire/receipts.h"

namespace fogrelay::fog {

struct HeldReceipt {
  std::uint32_t site_id = 0;
  Receipt receipt;
  Duration age{};
  bool is_open = false;  // The player may still submit a higher count.
};

class ReceiptCollector {
 public:
  // Sends the report to the scheduler of `site_id`. It may be lost.
  using Sender = std::function<void(TimePoint now, std::uint32_t site_id, const ReceiptReport&)>;

  ReceiptCollector(const Settings& settings, Sender send_report);

  // Call for each authenticated update. Returns an offer if the subscription needs a new serial.
  [[nodiscard]] std::optional<ReceiptOffer> handle_update(TimePoint now,
                                                          std::uint64_t subscription_id,
                                                          const SubscriptionUpdate& update);
  void end_subscription(TimePoint now, std::uint64_t subscription_id);
  void handle_status(TimePoint now, std::uint32_t site_id, const ReceiptStatus& status);
  // While `has_backlog`, periodic offers and reports wait for up to one further receipt period.
  // They would otherwise use the spare upload that drains the stripe queue.
  void set_backlog(bool has_backlog) { deferral_ = has_backlog ? period_ : 0us; }
  // Call a few times per second. `site_id` is that of the scheduler that the node uses, if any.
  void run_tick(TimePoint now, std::optional<std::uint32_t> site_id, std::size_t max_message_size);
  // Forgets the stored receipts of schedulers that are not in `sites`. A new machine that takes
  // such an id may not know their serials.
  void retain_sites(const std::vector<Site>& sites);
  // Sends the receipts that have not been sent yet, without awaiting replies.
  void flush_receipts(TimePoint now);

  [[nodiscard]] std::size_t count_unconfirmed_receipts() const;
  // True while a scheduler has left receipts unconfirmed for longer than it takes to store them.
  [[nodiscard]] bool has_overdue_receipts(TimePoint now) const;
  // The unconfirmed receipts, and the latest of each subscription.
  [[nodiscard]] std::vector<HeldReceipt> list_receipts(TimePoint now) const;
  // Takes over the result of list_receipts of an earlier collector. Call it first.
  void restore_receipts(TimePoint now, const std::vector<HeldReceipt>& receipts);

 private:
  struct Subscription {
    std::optional<ReceiptOffer> current;  // The player has signed a receipt for it.
    std::optional<ReceiptOffer> next;
    Receipt receipt;  // The latest of `current`.
    TimePoint offer_time;
  };
  struct ClosedReceipt {
    Receipt receipt;
    TimePoint close_time;
    TimePoint due_time;
    bool is_sent = false;
  };
  struct Scheduler {
    Key128 proof_key{};
    std::uint64_t first_serial = 0;  // Of this process. Zero until the first status.
    std::set<std::uint64_t> open_serials;
    std::map<std::uint64_t, ClosedReceipt> closed_receipts;  // By serial.
    // Stored by the scheduler's process of `process_id`, but not yet copied to another site.
    std::map<std::uint64_t, ClosedReceipt> uncopied_receipts;
    std::uint32_t process_id = 0;
    TimePoint report_time = infinite_past;
    TimePoint unanswered_time = infinite_future;  // Of the first receipt since the last status.
  };

  void close_serial(TimePoint now, const ReceiptOffer& offer, const Receipt& receipt,
                    Duration delay);
  // Sends at most `max_count` reports, and returns their number.
  std::size_t send_due_receipts(TimePoint now, std::uint32_t site_id, std::size_t max_count);
  void send_report(TimePoint now, std::uint32_t site_id, std::vector<Receipt> receipts);

  Duration period_;
  Duration deferral_{};
  Duration min_report_interval_;
  Sender send_report_;
  std::size_t max_receipts_per_report_ = 1;
  std::optional<std::uint32_t> site_id_;
  std::uint64_t next_serial_ = 0;
  std::unordered_map<std::uint64_t, Subscription> subscriptions_;
  std::map<std::uint32_t, Scheduler> schedulers_;  // By site id.
};

}  // namespace fogrelay::fog
