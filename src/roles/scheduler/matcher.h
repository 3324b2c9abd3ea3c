// Chooses the fog nodes for one player's request.
#pragma once

#include <bitset>
#include <vector>

#include "roles/scheduler/disclosure_limiter.h"
#include "roles/scheduler/fog_pool.h"

namespace fogrelay::scheduler {

struct Match {
  const FogEntry* entry = nullptr;
  Ticket ticket;
  bool is_revocable = false;
  std::uint8_t path_class = 0;
  std::optional<std::uint64_t> replaced_node_id;  // As in FogGrant.
};

// Takes only nodes that the player can reach. Prefers, in this order: a spread over failure
// domains; nodes that are not demoted; nodes of the player's site and ISP, then of its site, then
// borrowed nodes of its ISP; nodes that are hard to reach, which saves the others for players who
// can use no other; the emptiest nodes. Nodes that are easy to reach come last wherever they are,
// once they are the fuller ones. Once they are exhausted, even the spread and the demotion yield,
// and players that hold them are moved to harder nodes.
class Matcher {
 public:
  // The references must outlive *this.
  Matcher(const Settings& settings, FogPool& pool, TimePoint now, const AssignmentRequest& request,
          const Home& player = {});

  // Restricts the matches to nodes that the account may learn of. `limiter` must outlive *this.
  void limit_disclosure(DisclosureLimiter& limiter, std::uint64_t account_id) {
    disclosure_limiter_ = &limiter;
    account_id_ = account_id;
  }
  // Call if this is the pool of the player's site. While its own nodes have idle slots, they then
  // replace the stripes that the player takes from borrowed nodes and from other pools.
  void replace_remote_nodes() { replaces_remote_nodes_ = true; }
  // Call while borrowed nodes are about to register, which cost no further feeds.
  void defer_widening() { defers_widening_ = true; }
  // The player takes this slot of its predecessor first, although it is not free.
  void inherit_slot(std::uint64_t node_id, std::uint8_t stripe_index) {
    inherited_slots_.emplace_back(node_id, stripe_index);
  }
  // Issues at most `max_count` tickets.
  [[nodiscard]] std::vector<Match> match_stripes(std::size_t max_count);

 private:
  [[nodiscard]] bool can_meet_claim(std::size_t needed_count) const;
  void match_inherited(std::size_t target_count);
  // With `should_spread`, a node supplies only its share and a failure domain only its limit.
  void match_needed(std::size_t target_count, bool should_spread);
  void match_tier(Tier tier, std::size_t target_count, bool should_spread);
  void match_replacements(std::size_t max_count);
  void match_easy_node_replacements(std::size_t max_count, GroupRange harder_groups);
  [[nodiscard]] std::size_t get_replacement_limit(std::size_t max_count) const;
  // Each match replaces one of `node_ids`.
  void mark_replacements(const std::vector<std::uint64_t>& node_ids);
  void match_disclosed(std::size_t target_count);
  void match_from(const CandidateSet& candidates, std::size_t target_count, bool should_spread,
                  bool is_revocable);
  void request_widths(std::size_t missing_count);
  // The last of the player's groups that is emptier than the harder ones before it.
  [[nodiscard]] std::size_t find_last_plentiful_group() const;
  // The player's groups less the easiest ones, if those are exhausted and the others are emptier.
  [[nodiscard]] std::optional<GroupRange> find_harder_groups() const;
  [[nodiscard]] std::uint8_t get_path_class(const FogEntry& entry) const;
  [[nodiscard]] bool is_usable(const FogEntry& entry) const;
  // The usable nodes with a free slot, or none if there are more than a player needs.
  [[nodiscard]] std::vector<FogEntry*> find_scarce_nodes() const;
  [[nodiscard]] bool suits_stream(const FogEntry& entry) const;
  [[nodiscard]] bool keeps_spread(const FogEntry& entry) const;
  [[nodiscard]] bool try_disclose_node(const FogEntry& entry);

  const Settings& settings_;
  FogPool& pool_;
  TimePoint now_;
  const AssignmentRequest& request_;
  Home player_;
  GroupRange groups_;
  std::size_t plentiful_group_ = find_last_plentiful_group();
  std::vector<const Scope*> scopes_;
  PathClassMask usable_mask_;
  std::bitset<stripe_index_count> held_indices_;
  std::vector<std::pair<std::uint64_t, Location>> held_nodes_;
  std::vector<std::uint64_t> remote_node_ids_;  // Held, and borrowed or not in this pool.
  bool replaces_remote_nodes_ = false;
  bool takes_borrowed_nodes_ = true;
  bool defers_widening_ = false;
  std::vector<std::pair<std::uint64_t, std::uint8_t>> inherited_slots_;
  std::vector<Match> matches_;
  DisclosureLimiter* disclosure_limiter_ = nullptr;
  std::uint64_t account_id_ = 0;
  bool is_at_disclosure_limit_ = false;
};

}  // namespace fogrelay::scheduler
