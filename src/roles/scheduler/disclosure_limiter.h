// Limits how many fog nodes' addresses one account learns, over all its players and channels.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <list>
#include <set>
#include <vector>

#include "roles/scheduler/disclosure_record.h"
#include "transport/channel_server.h"

namespace fogrelay::scheduler {

struct DisclosureLimits {
  std::size_t max_nodes_per_account = 256;
  // In bytes, estimated. Beyond it, the least recently active accounts are forgotten.
  std::size_t max_memory_size = 96 << 20;
};

// A further ticket for a node that the account knows is free, and so is the replacement of a node
// that has failed. A node is identified by the index of its channel, so one that reuses the index
// of a failed node is such a replacement. See journal/address-disclosure.md.
class DisclosureLimiter {
 public:
  // Returns the id of the live fog node that has the channel `peer`, if there is one.
  using NodeFinder = std::function<std::optional<std::uint64_t>(TimePoint now, PeerIndex peer)>;

  DisclosureLimiter(DisclosureLimits limits, NodeFinder find_live_node)
      : limits_(limits), find_live_node_(std::move(find_live_node)) {}

  // Returns false, and records nothing, if the account must not learn the node's address.
  [[nodiscard]] bool try_disclose_node(TimePoint now, std::uint64_t account_id, PeerIndex node);
  // The ids of the live and the restored nodes that the account knows.
  [[nodiscard]] std::vector<std::uint64_t> list_disclosed_nodes(TimePoint now,
                                                                std::uint64_t account_id) const;

  // The accounts that know many nodes, or nullopt if none of them has learned a node since the last
  // call. `wall_time` is `now` as the time since the Unix epoch.
  [[nodiscard]] std::optional<std::vector<DisclosureRecord>> take_records(TimePoint now,
                                                                          Duration wall_time);
  // Counts the nodes of the previous process's `records` until they expire.
  void restore_records(TimePoint now, Duration wall_time,
                       const std::vector<DisclosureRecord>& records);

 private:
  struct RestoredNodes {
    std::vector<std::uint64_t> node_ids;  // Those that this process has not disclosed again.
    TimePoint expiry;
  };
  // A node counts for this long after the account's last ticket for it.
  static constexpr std::chrono::minutes retention = 2h;

  // 4 bytes, because an account has 20 or more.
  struct Disclosure {
    PeerIndex node : 24 = 0;
    std::uint32_t age_minutes : 8 = 0;  // At Account::active_time.
  };
  static_assert(ChannelServerOptions{}.max_peer_count < 1 << 24 && retention.count() < 1 << 8);

  struct Account {
    std::uint64_t id = 0;
    std::vector<Disclosure> disclosures;  // Sorted by node.
    std::chrono::minutes active_time{};   // Since the clock's epoch, rounded up.
    TimePoint prune_time = infinite_past;
    [[nodiscard]] std::size_t get_memory_size() const;
    void remove_expired(TimePoint now);
  };
  [[nodiscard]] Account& touch_account(std::uint64_t account_id);
  // Removes `node` from the account's restored nodes, and returns how many others remain.
  [[nodiscard]] std::size_t count_other_restored_nodes(TimePoint now, std::uint64_t account_id,
                                                       PeerIndex node);
  void remove_failed_nodes(TimePoint now, Account& account) const;

  DisclosureLimits limits_;
  NodeFinder find_live_node_;
  std::list<Account> accounts_;  // The most recently active first.
  boost::unordered_flat_map<std::uint64_t, std::list<Account>::iterator> accounts_by_id_;
  std::size_t memory_size_ = 0;
  boost::unordered_flat_map<std::uint64_t, RestoredNodes> restored_nodes_;  // By account id.
  std::set<std::uint64_t> recorded_account_ids_;
  bool have_records_changed_ = false;
};

}  // namespace fogrelay::scheduler
