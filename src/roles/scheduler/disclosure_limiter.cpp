#include "roles/scheduler/disclosure_limiter.h"

#include <algorithm>
#include <utility>

namespace fogrelay::scheduler {
namespace {

constexpr std::size_t account_overhead =
    128;  // A list node, a hash table slot and allocator headers.

}  // namespace

bool DisclosureLimiter::try_disclose_node(TimePoint now, std::uint64_t account_id,
                                          std::uint64_t node_id) {
  Account& account = touch_account(account_id);
  std::vector<Disclosure>& disclosures = account.disclosures;
  const auto find_position = [&] {
    return std::ranges::lower_bound(disclosures, node_id, {}, &Disclosure::get_node_id);
  };
  if (const auto known = find_position();
      known != disclosures.end() && known->get_node_id() == node_id) {
    *known = {node_id, now};
    return true;
  }
  if (disclosures.size() >= limits_.max_nodes_per_account) prune_disclosures(now, account);
  if (disclosures.size() >= limits_.max_nodes_per_account) return false;

  memory_size_ -= account.get_memory_size();
  // Most accounts stay at the nodes of one join, so doubling would waste a third.
  if (disclosures.size() == disclosures.capacity()) disclosures.reserve(disclosures.size() + 2);
  disclosures.insert(find_position(), {node_id, now});
  memory_size_ += account.get_memory_size();
  for (; memory_size_ > limits_.max_memory_size; accounts_.pop_back()) {
    memory_size_ -= accounts_.back().get_memory_size();
    accounts_by_id_.erase(accounts_.back().id);
  }
  return true;
}

std::vector<std::uint64_t> DisclosureLimiter::list_disclosed_nodes(std::uint64_t account_id) const {
  const auto entry = accounts_by_id_.find(account_id);
  if (entry == accounts_by_id_.end()) return {};
  std::vector<std::uint64_t> node_ids(entry->second->disclosures.size());
  std::ranges::transform(entry->second->disclosures, node_ids.begin(), &Disclosure::get_node_id);
  return node_ids;
}

std::size_t DisclosureLimiter::Account::get_memory_size() const {
  return account_overhead + disclosures.capacity() * sizeof(Disclosure);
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

void DisclosureLimiter::prune_disclosures(TimePoint now, Account& account) const {
  // One request examines many nodes.
  if (std::exchange(account.prune_time, now) == now) return;
  std::erase_if(account.disclosures, [&](const Disclosure& disclosure) {
    return now - disclosure.get_time() > limits_.retention ||
           !is_node_alive_(now, disclosure.get_node_id());
  });
}

}  // namespace fogrelay::scheduler
