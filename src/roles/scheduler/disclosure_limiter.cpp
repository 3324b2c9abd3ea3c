#include "roles/scheduler/disclosure_limiter.h"

#include <algorithm>
#include <utility>

namespace fogrelay::scheduler {
namespace {

constexpr std::size_t account_overhead =
    128;  // A list node, a hash table slot and allocator headers.
constexpr std::size_t typical_node_count = 22;  // Of one join, with its extra stripes.

}  // namespace

bool DisclosureLimiter::try_disclose_node(TimePoint now, std::uint64_t account_id, PeerIndex node) {
  Account& account = touch_account(account_id);
  account.remove_expired(now);
  std::vector<Disclosure>& disclosures = account.disclosures;
  const auto find_position = [&] {
    return std::ranges::partition_point(
        disclosures, [&](const Disclosure& disclosure) { return disclosure.node < node; });
  };
  if (const auto known = find_position(); known != disclosures.end() && known->node == node) {
    known->age_minutes = 0;
    return true;
  }
  if (disclosures.size() >= limits_.max_nodes_per_account) remove_failed_nodes(now, account);
  if (disclosures.size() >= limits_.max_nodes_per_account) return false;

  memory_size_ -= account.get_memory_size();
  // Most accounts stay at the nodes of one join, so doubling would waste a third.
  if (disclosures.size() == disclosures.capacity())
    disclosures.reserve(std::max(typical_node_count, disclosures.size() + 4));
  disclosures.insert(find_position(), {.node = node});
  memory_size_ += account.get_memory_size();
  for (; memory_size_ > limits_.max_memory_size; accounts_.pop_back()) {
    memory_size_ -= accounts_.back().get_memory_size();
    accounts_by_id_.erase(accounts_.back().id);
  }
  return true;
}

std::vector<std::uint64_t> DisclosureLimiter::list_disclosed_nodes(TimePoint now,
                                                                   std::uint64_t account_id) const {
  const auto entry = accounts_by_id_.find(account_id);
  if (entry == accounts_by_id_.end()) return {};
  std::vector<std::uint64_t> node_ids;
  for (const Disclosure& disclosure : entry->second->disclosures) {
    if (const auto node_id = find_live_node_(now, disclosure.node)) node_ids.push_back(*node_id);
  }
  return node_ids;
}

std::size_t DisclosureLimiter::Account::get_memory_size() const {
  return account_overhead + disclosures.capacity() * sizeof(Disclosure);
}

void DisclosureLimiter::Account::remove_expired(TimePoint now) {
  const auto time = std::chrono::ceil<std::chrono::minutes>(now.time_since_epoch());
  const std::int64_t elapsed_minutes = (time - std::exchange(active_time, time)).count();
  if (elapsed_minutes == 0) return;
  std::erase_if(disclosures, [&](const Disclosure& disclosure) {
    return disclosure.age_minutes + elapsed_minutes > retention.count();
  });
  for (Disclosure& disclosure : disclosures) disclosure.age_minutes += elapsed_minutes;
}

DisclosureLimiter::Account& DisclosureLimiter::touch_account(std::uint64_t account_id) {
  const auto [entry, is_new] = accounts_by_id_.try_emplace(account_id);
  if (is_new) {
    entry->second = accounts_.insert(accounts_.begin(), Account{.id = account_id});
    memory_size_ += accounts_.front().get_memory_size();
  } else {
    accounts_.splice(accounts_.begin(), accounts_, entry->second);
  }
  return accounts_.front();
}

void DisclosureLimiter::remove_failed_nodes(TimePoint now, Account& account) const {
  // One request examines many nodes.
  if (std::exchange(account.prune_time, now) == now) return;
  std::erase_if(account.disclosures, [&](const Disclosure& disclosure) {
    return !find_live_node_(now, disclosure.node);
  });
}

}  // namespace fogrelay::scheduler
