#include "roles/scheduler/matcher.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace fogrelay::scheduler {
namespace {

// Keeps the cost of a request independent of the pool's size.
constexpr std::size_t max_scanned_count = 160;
constexpr double min_move_imbalance = 0.1;  // Of a node's slots.
constexpr double exhausted_free_fraction = 0.03;

}  // namespace

Matcher::Matcher(const Settings& settings, FogPool& pool, TimePoint now,
                 const AssignmentRequest& request, const Home& player)
    : settings_(settings),
      pool_(pool),
      now_(now),
      request_(request),
      player_(player),
      groups_(get_usable_groups(player.address, request.nat_type)),
      scopes_(pool.find_scopes(player.location)),
      usable_mask_(~request.unreachable_mask) {
  for (const std::uint8_t index : request.held_stripe_indices) held_indices_.set(index);
  for (const std::uint64_t node_id : request.held_node_ids) {
    const FogEntry* entry = pool.find_node(node_id);
    if (entry != nullptr) held_nodes_.emplace_back(node_id, entry->location);
    if (entry == nullptr || entry->lender_site_id) remote_node_ids_.push_back(node_id);
  }
}

std::vector<Match> Matcher::match_stripes(std::size_t max_count) {
  const auto needed_count =
      std::min<std::size_t>({request_.needed_count, data_stripe_count, max_count});
  match_inherited(needed_count);
  if (scopes_.empty() || (matches_.empty() && !can_meet_claim(needed_count))) return {};
  const std::optional<GroupRange> harder_groups = find_harder_groups();
  if (harder_groups) {
    const GroupRange usable_groups = std::exchange(groups_, *harder_groups);
    for (const bool should_spread : {true, false}) match_needed(needed_count, should_spread);
    groups_ = usable_groups;
  }
  match_needed(needed_count, true);
  match_needed(needed_count, false);
  if (matches_.size() < needed_count && is_at_disclosure_limit_) match_disclosed(needed_count);
  if (matches_.size() < needed_count) {
    if (!defers_widening_) request_widths(needed_count - matches_.size());
    for (std::size_t path_class = 0; path_class < path_class_count; ++path_class) {
      usable_mask_ = request_.trial_mask & (1U << path_class);
      if (usable_mask_ != 0) match_needed(std::min(needed_count, matches_.size() + 1), false);
    }
    return std::move(matches_);
  }

  if (needed_count == 0 && replaces_remote_nodes_) match_replacements(max_count);
  if (needed_count == 0 && matches_.empty() && harder_groups) {
    match_easy_node_replacements(max_count, *harder_groups);
  }
  const std::uint32_t extra_target = pool_.get_extra_target();
  const std::size_t target_count = std::min(
      max_count, needed_count + extra_target - std::min(extra_target, request_.extra_count));
  for (const bool should_spread : {true, false})
    match_tier(Tier::idle, target_count, should_spread);
  return std::move(matches_);
}

bool Matcher::can_meet_claim(std::size_t needed_count) const {
  const FogPool::Totals& totals = pool_.get_totals();
  return request_.claim != SlotClaim::complete ||
         totals.slot_count - totals.needed_count >=
             static_cast<std::int64_t>(
                 needed_count *
                 (whole_slot_size - std::min(request_.slot_discount, whole_slot_size)) /
                 whole_slot_size);
}

void Matcher::match_inherited(std::size_t target_count) {
  for (const auto& [node_id, index] : inherited_slots_) {
    FogEntry& entry = *pool_.find_node(node_id);
    if (matches_.size() == target_count || held_indices_[index] || entry.slot_count == 0 ||
        entry.address.is_ipv4() != player_.address.is_ipv4() ||
        std::ranges::count(entry.ready_stripe_indices, index) == 0 || !is_usable(entry) ||
        !try_disclose_node(entry)) {
      continue;
    }
    held_indices_.set(index);
    held_nodes_.emplace_back(node_id, entry.location);
    matches_.push_back({&entry,
                        pool_.issue_ticket(now_, entry, index, false, request_, account_id_), false,
                        get_path_class(entry)});
  }
}

void Matcher::match_needed(std::size_t target_count, bool should_spread) {
  match_tier(Tier::preferred, target_count, should_spread);
  match_tier(Tier::demoted, target_count, should_spread);
}

void Matcher::match_tier(Tier tier, std::size_t target_count, bool should_spread) {
  const auto match_group = [&](const Scope* scope, std::size_t group) {
    match_from(scope->get_candidates(tier, group), target_count, should_spread, tier == Tier::idle);
  };
  for (const Scope* scope : scopes_) {
    for (std::size_t group = groups_.first; group <= std::min(plentiful_group_, groups_.last);
         ++group) {
      match_group(scope, group);
    }
  }
  for (std::size_t group = plentiful_group_ + 1; group <= groups_.last; ++group) {
    for (const Scope* scope : scopes_) match_group(scope, group);
  }
}

std::size_t Matcher::find_last_plentiful_group() const {
  double harder_slot_count = 0;
  double harder_free_count = 0;
  for (std::size_t group = groups_.first; group <= groups_.last; ++group) {
    const auto slot_count = static_cast<double>(pool_.get_group_totals(group).slot_count);
    const auto free_count = static_cast<double>(pool_.get_group_totals(group).free_count);
    if (slot_count > 0 && harder_free_count > 0 &&
        free_count / slot_count <= harder_free_count / harder_slot_count) {
      return group - 1;
    }
    harder_slot_count += slot_count;
    harder_free_count += free_count;
  }
  return groups_.last;
}

std::optional<GroupRange> Matcher::find_harder_groups() const {
  const auto get_free_fraction = [&](std::size_t first, std::size_t last) {
    FogPool::Totals sum;
    for (std::size_t group = first; group <= last; ++group) {
      sum.slot_count += pool_.get_group_totals(group).slot_count;
      sum.free_count += pool_.get_group_totals(group).free_count;
    }
    return static_cast<double>(sum.free_count) /
           static_cast<double>(std::max<std::int64_t>(sum.slot_count, 1));
  };
  for (std::size_t last = groups_.first; last < groups_.last; ++last) {
    if (get_free_fraction(last + 1, groups_.last) <
        std::min(exhausted_free_fraction, get_free_fraction(groups_.first, last))) {
      return GroupRange{groups_.first, last};
    }
  }
  return std::nullopt;
}

// The player receives both stripes for a moment, so one answer replaces only a few.
std::size_t Matcher::get_replacement_limit(std::size_t max_count) const {
  const std::size_t held_count = request_.held_node_ids.size();
  return std::min(max_count, max_stripes_per_player -
                                 std::min<std::size_t>(held_count, max_stripes_per_player));
}

void Matcher::mark_replacements(const std::vector<std::uint64_t>& node_ids) {
  for (std::size_t index = 0; index < matches_.size(); ++index) {
    matches_[index].replaced_node_id = node_ids[index];
  }
}

void Matcher::match_replacements(std::size_t max_count) {
  if (pool_.get_own_totals().get_idle_slots_per_player() < 1) return;
  const std::size_t count = std::min(get_replacement_limit(max_count), remote_node_ids_.size());
  takes_borrowed_nodes_ = false;
  for (const bool should_spread : {true, false}) match_tier(Tier::preferred, count, should_spread);
  takes_borrowed_nodes_ = true;
  mark_replacements(remote_node_ids_);
}

void Matcher::match_easy_node_replacements(std::size_t max_count, GroupRange harder_groups) {
  std::vector<std::uint64_t> easy_node_ids;
  for (const std::uint64_t node_id : std::views::keys(held_nodes_)) {
    if (pool_.find_node(node_id)->get_group() > harder_groups.last)
      easy_node_ids.push_back(node_id);
  }
  const GroupRange usable_groups = std::exchange(groups_, harder_groups);
  match_needed(std::min(get_replacement_limit(max_count), easy_node_ids.size()), true);
  groups_ = usable_groups;
  mark_replacements(easy_node_ids);
}

void Matcher::request_widths(std::size_t missing_count) {
  std::vector<FogEntry*> entries = find_scarce_nodes();
  if (request_.is_repeated) {
    // A node that is new to this player is new to the others too, who may fill it as it is.
    std::erase_if(entries, [&](const FogEntry* entry) {
      return std::ranges::count(matches_, entry, &Match::entry) > 0;
    });
    return pool_.widen_nodes(now_, entries, missing_count);
  }
  // Until loans have failed the player, any full node counts as usable: the player then lacks
  // slots, which more stripes do not add.
  const auto full_count = static_cast<std::size_t>(pool_.get_totals().full_node_count);
  if (pool_.get_totals().get_idle_slots_per_player() >= 1 && missing_count > full_count) {
    pool_.widen_nodes(now_, entries, missing_count - full_count);
  }
}

// The nodes that an account knows carry its players, so a scan of the emptiest does not reach them.
void Matcher::match_disclosed(std::size_t target_count) {
  const std::vector<std::uint64_t> node_ids =
      disclosure_limiter_->list_disclosed_nodes(now_, account_id_);
  for (const Tier tier : {Tier::preferred, Tier::demoted}) {
    CandidateSet candidates;
    for (const std::uint64_t node_id : node_ids) {
      const FogEntry* entry = pool_.find_node(node_id);
      if (entry == nullptr) continue;
      const FogEntry::Listing& listing = entry->listings.back();
      for (std::size_t group = groups_.first; group <= groups_.last; ++group) {
        if (listing.set == &entry->scopes.back()->get_candidates(tier, group))
          candidates.insert(*listing.position);
      }
    }
    for (const bool should_spread : {true, false}) {
      match_from(candidates, target_count, should_spread, false);
    }
  }
}

bool Matcher::try_disclose_node(const FogEntry& entry) {
  const bool is_allowed = disclosure_limiter_ == nullptr ||
                          disclosure_limiter_->try_disclose_node(now_, account_id_, entry.peer);
  is_at_disclosure_limit_ |= !is_allowed;
  return is_allowed;
}

// Each round takes at most one stripe from each node.
void Matcher::match_from(const CandidateSet& candidates, std::size_t target_count,
                         bool should_spread, bool is_revocable) {
  std::vector<std::pair<FogEntry*, std::uint8_t>> choices;
  while (matches_.size() < target_count) {
    for (const Candidate& candidate : std::views::take(candidates, max_scanned_count)) {
      if (matches_.size() + choices.size() == target_count) break;
      FogEntry& entry = *candidate.entry;
      const auto index = std::ranges::find_if(
          entry.ready_stripe_indices, [&](std::uint8_t stripe) { return !held_indices_[stripe]; });
      if (index == entry.ready_stripe_indices.end() || !is_usable(entry) ||
          (should_spread && !keeps_spread(entry))) {
        continue;
      }
      if (!try_disclose_node(entry)) continue;
      held_indices_.set(*index);
      held_nodes_.emplace_back(entry.node_id, entry.location);
      choices.emplace_back(&entry, *index);
    }
    if (choices.empty()) return;
    // A ticket reorders `candidates`, so none is issued during the scan.
    for (const auto& [entry, index] : choices) {
      matches_.push_back(
          {entry, pool_.issue_ticket(now_, *entry, index, is_revocable, request_, account_id_),
           is_revocable, get_path_class(*entry)});
    }
    choices.clear();
  }
}

// A NAT with several public addresses defeats hole punching, which depends on the node's NAT type.
// One without hairpinning separates the homes that share its address or its address pool.
std::uint8_t Matcher::get_path_class(const FogEntry& entry) const {
  const auto& ip = entry.address.ip;
  const auto common_size = std::ranges::mismatch(ip, player_.address.ip).in1 - ip.begin();
  const auto pool_prefix_size = entry.address.is_ipv4() ? std::ssize(ip) - 1 : 6;  // /24 or /48.
  const int proximity = common_size == std::ssize(ip) ? 2 : common_size >= pool_prefix_size ? 1 : 0;
  constexpr int nat_type_count = static_cast<int>(NatType::symmetric) + 1;
  return static_cast<std::uint8_t>(proximity * nat_type_count +
                                   static_cast<int>(std::min(entry.nat_type, NatType::symmetric)));
}

bool Matcher::is_usable(const FogEntry& entry) const {
  return now_ - entry.alive_time < FogPool::liveness_timeout &&
         (takes_borrowed_nodes_ || !entry.lender_site_id) &&
         (entry.accepts_browsers || !player_.address.is_browser()) &&
         (usable_mask_ >> get_path_class(entry) & 1) != 0 &&
         std::ranges::count(request_.excluded_node_ids, entry.node_id) == 0;
}

std::vector<FogEntry*> Matcher::find_scarce_nodes() const {
  std::vector<FogEntry*> entries;
  for (std::size_t group = groups_.first; group <= groups_.last; ++group) {
    const CandidateSet& candidates = scopes_.back()->get_candidates(Tier::preferred, group);
    for (const Candidate& candidate : std::views::take(candidates, max_scanned_count)) {
      if (is_usable(*candidate.entry)) entries.push_back(candidate.entry);
      if (entries.size() > max_stripes_per_player) return {};
    }
  }
  // If every node is usable, the pool is still filling, and sets the widths itself.
  if (std::ssize(entries) == pool_.get_totals().node_count) return {};
  std::erase_if(entries, [](const FogEntry* entry) { return entry->lender_site_id.has_value(); });
  return entries;
}

// A node moves to the request's stream only if it is idle, or much emptier than the pool.
bool Matcher::suits_stream(const FogEntry& entry) const {
  if (entry.stream_index == request_.stream_index || entry.needed_count == 0) return true;
  const FogPool::Totals& totals = pool_.get_totals();
  return 1.0 * entry.needed_count / entry.slot_count + min_move_imbalance <
         static_cast<double>(totals.needed_count) / static_cast<double>(totals.slot_count);
}

bool Matcher::keeps_spread(const FogEntry& entry) const {
  if (!suits_stream(entry)) return false;
  const auto node_count = std::ranges::count(std::views::keys(held_nodes_), entry.node_id);
  const auto domain_count = std::ranges::count(std::views::values(held_nodes_), entry.location);
  const bool is_own_isp = entry.location.isp_id == player_.location.isp_id;
  const auto min_count = static_cast<double>(is_own_isp ? pool_.get_isp_width(entry) : 1);
  return domain_count < settings_.max_stripes_per_domain &&
         static_cast<double>(node_count) <
             std::max(min_count, std::round(pool_.get_stripe_share(entry)));
}

}  // namespace fogrelay::scheduler
