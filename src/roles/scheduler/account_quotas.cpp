#include "roles/scheduler/account_quotas.h"

#include <cmath>
#include <utility>

#include "wire/receipts.h"

namespace fogrelay::scheduler {
namespace {

// A request waits up to 1 s for take_requests, and up to 1.5 s for the poll of its home.
constexpr Duration min_request_interval = 3s;

}  // namespace

AccountQuotas::AccountQuotas(Duration receipt_period)
    : demand_duration_(2 * (receipt_period + min_request_interval)),
      period_size_(max_account_rate.get_bytes_per_second() * to_seconds(receipt_period)) {
  set_site_count(1);
}

void AccountQuotas::set_site_count(std::size_t site_count) {
  overdraft_ = overdraft_period_count * period_size_ / static_cast<double>(site_count);
}

bool AccountQuotas::try_spend_bytes(TimePoint now, std::uint64_t account_id,
                                    std::uint32_t byte_count) {
  Account& account = accounts_[account_id];
  const Duration idle_duration = now - std::exchange(account.use_time, now);
  account.demand = std::min(
      account.demand * std::exp(-to_seconds(idle_duration) / to_seconds(demand_duration_)) +
          byte_count,
      bucket_period_count * period_size_);
  const bool is_covered = byte_count <= account.balance + overdraft_;
  if (is_covered) account.balance -= byte_count;
  if (!is_covered || account.balance < account.demand / 2) queue_request(now, account_id, account);
  return is_covered;
}

void AccountQuotas::queue_request(TimePoint now, std::uint64_t account_id, Account& account) {
  if (now - account.request_time < min_request_interval) return;
  account.request_time = now;
  queued_ids_.push_back(account_id);
}

std::vector<QuotaEntry> AccountQuotas::take_requests(TimePoint now) {
  std::vector<QuotaEntry> requests;
  for (const std::uint64_t account_id : std::exchange(queued_ids_, {})) {
    const Account& account = accounts_[account_id];
    const double target = now - account.use_time < demand_duration_ ? account.demand : 0;
    if (target > account.balance) {
      requests.push_back(
          {account_id, static_cast<std::uint64_t>(std::ceil(target - account.balance))});
    }
  }
  return requests;
}

QuotaEntry AccountQuotas::grant_request(TimePoint now, const QuotaEntry& request) {
  TokenBucket& bucket =
      buckets_
          .try_emplace(request.account_id, max_account_rate.get_bytes_per_second(),
                       bucket_period_count * period_size_)
          .first->second;
  const std::uint64_t byte_count =
      std::min(request.byte_count, static_cast<std::uint64_t>(bucket.get_token_count(now)));
  bucket.consume_tokens(now, static_cast<double>(byte_count));
  return {request.account_id, byte_count};
}

void AccountQuotas::add_grant(const QuotaEntry& grant) {
  if (const auto entry = accounts_.find(grant.account_id); entry != accounts_.end())
    entry->second.balance += static_cast<double>(grant.byte_count);
}

void AccountQuotas::remove_expired(TimePoint now) {
  for (auto& [account_id, account] : accounts_) {
    if (account.balance < 0) queue_request(now, account_id, account);
  }
  boost::unordered::erase_if(accounts_, [&](const auto& entry) {
    return entry.second.balance >= 0 &&
           now - entry.second.use_time > demand_duration_ + max_receipt_age;
  });
  boost::unordered::erase_if(buckets_, [&](const auto& entry) {
    return entry.second.get_token_count(now) >= entry.second.get_depth();
  });
}

}  // namespace fogrelay::scheduler
