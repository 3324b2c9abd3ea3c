// A scheduler's fog nodes, which serve every track: their liveness, stripes and free slots, indexed
// for matching.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>
#include <utility>

#include "policy/lender_directory.h"
#include "policy/reachability.h"
#include "transport/channel.h"

namespace fogrelay::scheduler {

// A group has the nodes of one address family and one Reachability.
inline constexpr std::size_t candidate_group_count = 2 * reachability_count;
[[nodiscard]] inline std::size_t get_candidate_group(const Address& address,
                                                     Reachability reachability) {
  return (address.is_ipv4() ? 0 : reachability_count) + static_cast<std::size_t>(reachability);
}

// The groups that a player can use, from the hardest to reach to the easiest.
struct GroupRange {
  std::size_t first = 0;
  std::size_t last = 0;
};
[[nodiscard]] GroupRange get_usable_groups(const Address& player_address, NatType player_nat);

// A fog node's or a player's observed address, and where that is.
struct Home {
  Address address;
  Location location;
};

struct FogEntry;

// Ordered by load, so that the emptiest node comes first.
struct Candidate {
  std::uint32_t load = 0;
  std::uint64_t node_id = 0;
  FogEntry* entry = nullptr;

  bool operator<(const Candidate& other) const {
    return load != other.load ? load < other.load : node_id < other.node_id;
  }
};
using CandidateSet = std::set<Candidate>;

enum class Tier : std::uint8_t {
  preferred,
  demoted,
  idle,  // The preferred nodes that can also take a revocable subscription.
};
// The nodes that have a location's site and ISP, those that have its site, and all. Borrowed nodes
// count as one further site.
inline constexpr std::size_t scope_count = 3;

struct Scope {
  [[nodiscard]] const CandidateSet& get_candidates(Tier tier, std::size_t group) const {
    return sets.at(static_cast<std::size_t>(tier)).at(group);
  }

  std::array<std::array<CandidateSet, candidate_group_count>, 3> sets;
  std::size_t member_count = 0;  // Also counts the nodes that are no candidates.
  std::int64_t slot_count = 0;
};

struct FogEntry {
  struct PendingTicket {
    std::uint32_t serial = 0;
    bool is_revocable = false;
    TimePoint issue_time;
    std::uint32_t size = 0;  // In units of which a slot has whole_slot_size.
    std::uint64_t account_id = 0;
  };
  struct Listing {
    CandidateSet* set = nullptr;
    CandidateSet::iterator position;
  };

  std::uint64_t node_id = 0;
  PeerIndex peer = 0;
  Address address;
  Location location;
  NatType nat_type{};
  bool accepts_browsers = false;
  Bytes stripe_indices;            // Assigned.
  Bytes ready_stripe_indices;      // Assigned, and confirmed by the node.
  Bytes retired_stripe_indices;    // No longer assigned, but fed while they have subscribers.
  std::uint32_t slot_count = 0;    // Zero while the node cannot take players.
  std::uint32_t needed_count = 0;  // Both counts include pending tickets.
  std::uint32_t revocable_count = 0;
  std::vector<PendingTicket> pending_tickets;
  // What pending needed and revocable tickets leave of the last slot that is counted for them.
  std::array<std::uint32_t, 2> slot_remainders{};
  std::uint32_t stream_index = 0;  // Of the last ticket. Each further stream costs the node feeds.
  std::uint32_t issued_serial = 0;
  std::uint32_t redeemed_serial = 0;
  std::uint32_t unredeemed_count = 0;  // Tickets that expired since one last arrived.
  TimePoint unredeemed_time;
  std::vector<std::uint64_t> unredeemed_account_ids;  // The first few of those tickets.
  // Until then the node is not offered, because its tickets do not arrive.
  TimePoint suspension_end_time = infinite_past;
  Duration suspension_duration{};
  Duration node_time = Duration::min();
  TimePoint alive_time = infinite_past;
  TimePoint widen_time = infinite_future;
  std::size_t requested_width = 0;  // See FogPool::widen_nodes.
  TimePoint width_request_time = infinite_past;
  std::int64_t width_request_node_count = 0;  // Of the pool, at that time.
  bool is_demoted = false;
  std::optional<std::uint32_t> lender_site_id;  // Set if the node is borrowed.
  std::vector<std::uint32_t> borrower_site_ids;
  std::uint32_t foreign_free_count = 0;  // The free slots that the node's other schedulers assign.
  TimePoint use_time;  // Of its registration, its last ticket, or the last report on it.
  std::array<Scope*, scope_count> scopes{};
  std::array<Listing, scope_count> listings;
  std::array<Listing, scope_count> idle_listings;

  [[nodiscard]] std::size_t get_group() const {
    return get_candidate_group(address, get_reachability(nat_type));
  }
  [[nodiscard]] std::uint32_t get_free_count() const {
    return slot_count - std::min(slot_count, needed_count);
  }
  [[nodiscard]] bool is_lendable() const {
    constexpr std::uint32_t min_free_count = 3;  // Fewer do not repay the heartbeats.
    return get_free_count() >= min_free_count && !is_demoted &&
           borrower_site_ids.size() < max_borrower_count;
  }
};

class FogPool {
 public:
  // A node is assignable for this long after the last moment at which it was provably alive.
  static constexpr Duration liveness_timeout = 3300ms;

  // The references must outlive *this.
  FogPool(const Settings& settings, Random& random) : settings_(settings), random_(random) {}

  // `is_eligible` is false for a banned, revoked or excluded node.
  const FogEntry& handle_heartbeat(TimePoint now, PeerIndex peer, std::uint64_t node_id,
                                   const Heartbeat& heartbeat, bool is_eligible, bool is_demoted,
                                   const Home& home = {});
  void remove_node(std::uint64_t node_id, PeerIndex peer);
  // Makes the node unassignable until its next eligible heartbeat.
  void withdraw_node(FogEntry& entry);
  void withdraw_silent_nodes(TimePoint now);
  [[nodiscard]] Ticket issue_ticket(TimePoint now, FogEntry& entry, std::uint8_t stripe_index,
                                    bool is_revocable, const AssignmentRequest& request = {},
                                    std::uint64_t account_id = 0);
  // Spreads up to `stripe_count` further stripes over `entries`, for a player that can use no other
  // node with a free slot.
  void widen_nodes(TimePoint now, const std::vector<FogEntry*>& entries,
                   std::size_t stripe_count) const;

  // Until its next heartbeat, the node counts as lent to `site_id`.
  void add_borrower(std::uint64_t node_id, std::uint32_t site_id);
  void record_report(TimePoint now, const ReceiverReport& report);

  void visit_nodes(const auto& visit) const {
    for (const auto& [node_id, entry] : entries_) visit(std::as_const(*entry));
  }
  [[nodiscard]] FogEntry* find_node(std::uint64_t node_id);
  // The scopes of `location` that have nodes, from the narrowest to the whole pool.
  [[nodiscard]] std::vector<const Scope*> find_scopes(const Location& location) const;
  // How many of a player's 20 stripes the node supplies if all nodes fill up together.
  [[nodiscard]] double get_stripe_share(const FogEntry& entry) const;
  // How many stripes the node should supply to each player of its site and ISP.
  [[nodiscard]] std::size_t get_isp_width(const FogEntry& entry) const;
  // Revocable stripes per player that the idle slots allow.
  [[nodiscard]] std::uint32_t get_extra_target() const;

  struct Totals {
    std::int64_t node_count = 0;
    std::int64_t slot_count = 0;
    std::int64_t needed_count = 0;
    std::int64_t revocable_count = 0;
    std::int64_t free_count = 0;
    std::int64_t full_node_count = 0;

    [[nodiscard]] double get_idle_slots_per_player() const;
  };
  [[nodiscard]] const Totals& get_totals() const { return totals_; }
  [[nodiscard]] const Totals& get_own_totals() const {
    return own_totals_;
  }  // Without borrowed nodes.
  [[nodiscard]] const Totals& get_group_totals(std::size_t group) const {
    return group_totals_.at(group);
  }
  // These two are of the own nodes.
  [[nodiscard]] std::int64_t count_free_slots(Reachability reachability) const {
    const auto index = static_cast<std::size_t>(reachability);
    return own_group_totals_.at(index).free_count +
           own_group_totals_.at(reachability_count + index).free_count;
  }
  [[nodiscard]] PoolReport make_report() const;
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }

 private:
  using ScopeKey = std::pair<std::size_t, Location>;  // With its index in FogEntry::scopes.
  void count_entry(const FogEntry& entry, int sign);
  [[nodiscard]] std::array<ScopeKey, scope_count> get_scope_keys(Location location,
                                                                 bool is_borrowed) const;
  void join_scopes(FogEntry& entry);
  void leave_scopes(FogEntry& entry);
  static void update_listings(FogEntry& entry);
  void update_tickets(TimePoint now, FogEntry& entry, const Heartbeat& heartbeat);
  void update_stripes(TimePoint now, FogEntry& entry, const Heartbeat& heartbeat);
  [[nodiscard]] std::uint8_t choose_stripe_index(const FogEntry& entry);

  const Settings& settings_;
  Random& random_;
  // Each report looks up 20 nodes, so the table must stay small enough for the cache.
  boost::unordered_flat_map<std::uint64_t, std::unique_ptr<FogEntry>> entries_;
  std::map<ScopeKey, Scope> scopes_;
  std::array<std::uint32_t, stripe_index_count> holder_counts_{};
  Totals totals_;
  std::array<Totals, candidate_group_count> group_totals_;
  Totals own_totals_;
  std::array<Totals, candidate_group_count> own_group_totals_;
  std::array<GroupSupply, candidate_group_count> lendable_supplies_;
};

}  // namespace fogrelay::scheduler
