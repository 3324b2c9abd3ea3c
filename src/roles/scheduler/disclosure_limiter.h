// Limits how many fog nodes' addresses one account learns, over all its players and channels.
#pragma once

#include <array>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <list>
#include <vector>

#include "base/units.h"

namespace fogrelay::scheduler {

struct DisclosureLimits {
  std::size_t max_nodes_per_account = 256;
  Duration retention = 2h;  // A node counts for this long after the account's last ticket for it.
  // In bytes, estimated. Beyond it, the least recently active accounts are forgotten.
  std::size_t max_memory_size = 96 << 20;
};

// A further ticket for a node that the account knows is free, and so is the replacement of a node
// that has failed. See journal/address-disclosure.md.
class DisclosureLimiter {
 public:
  using LivenessCheck = std::function<bool(TimePoint now, std::uint64_t node_id)>;

  DisclosureLimiter(DisclosureLimits limits, LivenessCheck is_node_alive)
      : limits_(limits), is_node_alive_(std::move(is_node_alive)) {}

  // Returns false, and records nothing, if the account must not learn the node's address.
  [[nodiscard]] bool try_disclose_node(TimePoint now, std::uint64_t account_id,
                                       std::uint64_t node_id);
  [[nodiscard]] std::vector<std::uint64_t> list_disclosed_nodes(std::uint64_t account_id) const;

 private:
  using Seconds = std::chrono::duration<std::int32_t>;
  // 12 bytes, without padding: an account has 20 or more.
  class Disclosure {
   public:
    Disclosure(std::uint64_t node_id, TimePoint time)
        : node_id_(std::bit_cast<decltype(node_id_)>(node_id)),
          time_(std::chrono::ceil<Seconds>(time.time_since_epoch())) {}
    [[nodiscard]] std::uint64_t get_node_id() const {
      return std::bit_cast<std::uint64_t>(node_id_);
    }
    [[nodiscard]] TimePoint get_time() const { return TimePoint{time_}; }

   private:
    std::array<std::uint32_t, 2> node_id_;
    Seconds time_;  // Rounded up.
  };
  struct Account {
    std::uint64_t id = 0;
    std::vector<Disclosure> disclosures;  // Sorted by node_id.
    TimePoint prune_time = infinite_past;
    [[nodiscard]] std::size_t get_memory_size() const;
  };
  [[nodiscard]] Account& touch_account(std::uint64_t account_id);
  void prune_disclosures(TimePoint now, Account& account) const;

  DisclosureLimits limits_;
  LivenessCheck is_node_alive_;
  std::list<Account> accounts_;  // The most recently active first.
  boost::unordered_flat_map<std::uint64_t, std::list<Account>::iterator> accounts_by_id_;
  std::size_t memory_size_ = 0;
};

}  // namespace fogrelay::scheduler
