// Limits the bytes that one account credits at all schedulers together. See journal/receipts.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/token_bucket.h"
#include "wire/receipt_messages.h"

namespace fogrelay::scheduler {

// An account's home scheduler has its token bucket. Each scheduler credits bytes from a balance,
// which it refills from that bucket in advance. A lost request or grant only delays credit.
class AccountQuotas {
 public:
  // A stream of 20 Mbps, with all extra stripes.
  static constexpr Bitrate max_account_rate = Bitrate::from_mbps(25);
  // These two are in receipt periods at max_account_rate. The overdraft is for the time until a
  // first grant. The schedulers share it equally, and later grants repay it.
  static constexpr double bucket_period_count = 4;
  static constexpr double overdraft_period_count = 4;

  explicit AccountQuotas(Duration receipt_period);

  void set_site_count(std::size_t site_count);
  // Returns false if the balance is too low. A later call may succeed.
  [[nodiscard]] bool try_spend_bytes(TimePoint now, std::uint64_t account_id,
                                     std::uint32_t byte_count);
  // What to request from the accounts' homes. Call about every second.
  [[nodiscard]] std::vector<QuotaEntry> take_requests(TimePoint now);
  // At the account's home. Returns the granted part of `request`.
  [[nodiscard]] QuotaEntry grant_request(TimePoint now, const QuotaEntry& request);
  void add_grant(const QuotaEntry& grant);
  void remove_expired(TimePoint now);

 private:
  struct Account {
    double balance = 0;
    double demand = 0;  // The bytes of recent receipts. It decays with demand_duration_.
    TimePoint use_time = infinite_past;
    TimePoint request_time = infinite_past;
  };
  void queue_request(TimePoint now, std::uint64_t account_id, Account& account);

  Duration demand_duration_;
  double period_size_;  // The bytes of one receipt period at max_account_rate.
  double overdraft_ = 0;
  boost::unordered_flat_map<std::uint64_t, Account> accounts_;
  std::vector<std::uint64_t> queued_ids_;
  boost::unordered_flat_map<std::uint64_t, TokenBucket> buckets_;  // Of the accounts at home here.
};

}  // namespace fogrelay::scheduler
