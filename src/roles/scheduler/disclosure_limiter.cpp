#include "roles/scheduler/disclosure_limiter.h"

#include <algorithm>
#include <utility>

#include "base/map_lookup.h"

namespace fogrelay::scheduler {
namespace {

constexpr std::size_t account_overhead =
    128;  // A list node, a hash table slot and allocator headers.
constexpr std::size_t typical_node_count = 22;  // Of one join, with its extra stripes.
// A restart forgets the accounts with fewer live nodes, which are nearly all.
constexpr std::size_t min_recorded_node_count = 64;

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
  const std::size_t restored_count = count_other_restored_nodes(now, account_id, node);
  const auto count_nodes = [&] { return disclosures.size() + restored_count; };
  if (count_nodes() >= std::min(min_recorded_node_count, limits_.max_nodes_per_account))
    remove_failed_nodes(now, account);
  if (count_nodes() >= limits_.max_nodes_per_account) return false;
  if (count_nodes() >= min_recorded_node_count &&
      (recorded_account_ids_.size() < max_disclosure_record_count ||
       recorded_account_ids_.contains(account_id))) {
    recorded_account_ids_.insert(account_id);
    have_records_changed_ = true;
  }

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
  std::vector<std::uint64_t> node_ids;
  const RestoredNodes* restored = find_value(restored_nodes_, account_id);
  if (restored != nullptr && now < restored->expiry) node_ids = restored->node_ids;
  const auto entry = accounts_by_id_.find(account_id);
  if (entry == accounts_by_id_.end()) return node_ids;
  for (const Disclosure& disclosure : entry->second->disclosures) {
    if (const auto node_id = find_live_node_(now, disclosure.node)) node_ids.push_back(*node_id);
  }
  return node_ids;
}

std::optional<std::vector<DisclosureRecord>> DisclosureLimiter::take_records(TimePoint now,
                                                                             Duration wall_time) {
  const auto get_expiry = [&](std::uint64_t account_id) {
    if (const auto* account = find_value(accounts_by_id_, account_id))
      return TimePoint{(*account)->active_time + retention};
    const RestoredNodes* restored = find_value(restored_nodes_, account_id);
    return restored != nullptr ? restored->expiry : infinite_past;
  };
  std::erase_if(recorded_account_ids_, [&](std::uint64_t id) { return now >= get_expiry(id); });
  erase_if(restored_nodes_, [&](const auto& entry) { return now >= entry.second.expiry; });
  if (!std::exchange(have_records_changed_, false)) return std::nullopt;
  std::vector<DisclosureRecord> records;
  for (const std::uint64_t id : recorded_account_ids_)
    records.push_back({id, wall_time + (get_expiry(id) - now), list_disclosed_nodes(now, id)});
  return records;
}

void DisclosureLimiter::restore_records(TimePoint now, Duration wall_time,
                                        const std::vector<DisclosureRecord>& records) {
  for (const DisclosureRecord& record : records) {
    // The wall clock may have been set back.
    const Duration remaining =
        std::clamp(record.expiry, wall_time, wall_time + retention) - wall_time;
    restored_nodes_[record.account_id] = {record.node_ids, now + remaining};
    recorded_account_ids_.insert(record.account_id);
  }
}

std::size_t DisclosureLimiter::count_other_restored_nodes(TimePoint now, std::uint64_t account_id,
                                                          PeerIndex node) {
  RestoredNodes* restored = find_value(restored_nodes_, account_id);
  if (restored == nullptr || now >= restored->expiry) return 0;
  std::erase(restored->node_ids, find_live_node_(now, node));
  return restored->node_ids.size();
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
