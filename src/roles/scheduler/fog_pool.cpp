#include "roles/scheduler/fog_pool.h"

#include <algorithm>
#include <utility>

#include "policy/node_width.h"

namespace fogrelay::scheduler {
namespace {

constexpr Duration ticket_redemption_timeout = 1s;
constexpr Duration widen_delay = 1500ms;          // A pool that is still filling looks too small.
constexpr Duration width_request_lifetime = 60s;  // Subscriptions outlast it.
constexpr std::uint32_t max_reported_slot_count = 1 << 16;
constexpr std::uint32_t max_slot_discount = whole_slot_size * 15 / 16;  // Bounds pending tickets.
constexpr std::uint32_t unreachable_ticket_count = 8;
constexpr Duration unreachable_duration = 10s;
// Fewer accounts may have broken lines themselves, or may collude.
constexpr std::size_t unreachable_account_count = 4;
constexpr Duration max_suspension_duration = 5min;

bool contains_index(const Bytes& indices, std::size_t index) {
  return std::ranges::find(indices, index) != indices.end();
}

void count_ticket(FogEntry& entry, const FogEntry::PendingTicket& ticket) {
  std::uint32_t& remainder = entry.slot_remainders.at(ticket.is_revocable ? 1 : 0);
  if (remainder < ticket.size) {
    remainder += whole_slot_size;
    ++(ticket.is_revocable ? entry.revocable_count : entry.needed_count);
  }
  remainder -= ticket.size;
}

// Lists `entry` in `set` with `used_count` of its slots taken, or nowhere if `set` is null.
void move_listing(FogEntry& entry, FogEntry::Listing& listing, CandidateSet* set,
                  std::uint32_t used_count) {
  const auto load = static_cast<std::uint32_t>((std::uint64_t{used_count} << 16) /
                                               std::max(entry.slot_count, 1U));
  if (set == listing.set && (set == nullptr || listing.position->load == load)) return;
  CandidateSet::node_type node;
  if (listing.set != nullptr) node = listing.set->extract(listing.position);
  listing.set = set;
  if (set == nullptr) return;
  if (node.empty()) {
    listing.position = set->insert({load, entry.node_id, &entry}).first;
  } else {
    node.value().load = load;
    // Nodes take turns, so a ticket usually makes its node the fullest.
    listing.position = set->insert(set->end(), std::move(node));
  }
}

}  // namespace

// Hole punching fails only between a symmetric NAT and a symmetric or port-restricted one.
GroupRange get_usable_groups(const Address& player_address, NatType player_nat) {
  constexpr std::array hardest_partners{Reachability::easy, Reachability::port_restricted,
                                        Reachability::symmetric};
  const auto index = static_cast<std::size_t>(get_reachability(player_nat));
  return {get_candidate_group(player_address, hardest_partners.at(index)),
          get_candidate_group(player_address, Reachability::easy)};
}

const FogEntry& FogPool::handle_heartbeat(TimePoint now, PeerIndex peer, std::uint64_t node_id,
                                          const Heartbeat& heartbeat, bool is_eligible,
                                          bool is_demoted, const Home& home) {
  std::uint32_t issued_serial = 0;  // Serials last as long as the channel.
  if (const FogEntry* previous = find_node(node_id);
      previous != nullptr &&
      (previous->peer != peer ||
       (heartbeat.send_time >= previous->node_time &&
        previous->lender_site_id.has_value() != heartbeat.lender_site_id.has_value()))) {
    if (previous->peer == peer) issued_serial = previous->issued_serial;
    remove_node(node_id, previous->peer);
  }
  if (!entries_.contains(node_id))
    entries_.emplace(node_id, std::make_unique<FogEntry>(
                                  FogEntry{.issued_serial = issued_serial, .use_time = now}));
  FogEntry& entry = *entries_.at(node_id);
  if (heartbeat.send_time < entry.node_time) return entry;
  count_entry(entry, -1);
  entry.node_id = node_id;
  entry.peer = peer;
  entry.address = home.address;
  if (heartbeat.mapped_port != 0) entry.address.port = heartbeat.mapped_port;
  entry.node_time = heartbeat.send_time;
  entry.lender_site_id = heartbeat.lender_site_id;
  entry.borrower_site_ids = heartbeat.borrower_site_ids;
  entry.borrower_site_ids.resize(std::min(entry.borrower_site_ids.size(), max_borrower_count));
  if (entry.scopes.front() == nullptr || entry.location != home.location) {
    leave_scopes(entry);
    entry.location = home.location;
    join_scopes(entry);
  }
  entry.nat_type = heartbeat.nat_type;
  entry.accepts_browsers = heartbeat.nat_type != NatType::symmetric || heartbeat.sends_ice_checks;
  // The arrival time proves nothing: the heartbeat may have waited in a paused scheduler's socket.
  const TimePoint echoed_time{heartbeat.echoed_scheduler_time};
  if (heartbeat.echoed_scheduler_time > 0us && echoed_time <= now) {
    entry.alive_time = std::max(entry.alive_time, echoed_time);
  }
  const bool is_usable =
      is_eligible && heartbeat.has_feed && now - entry.alive_time < liveness_timeout;
  entry.slot_count = is_usable ? std::min(heartbeat.slot_count, max_reported_slot_count) : 0;
  update_tickets(now, entry, heartbeat);
  if (now < entry.suspension_end_time) entry.slot_count = 0;
  entry.is_demoted = is_demoted || entry.unredeemed_count >= unreachable_ticket_count;
  count_entry(entry, 1);
  if (entry.lender_site_id) {
    // The lender assigns the stripes.
    entry.ready_stripe_indices = heartbeat.stripe_indices;
    entry.ready_stripe_indices.resize(
        std::min<std::size_t>(heartbeat.stripe_indices.size(), max_stripes_per_node));
  } else {
    update_stripes(now, entry, heartbeat);
  }
  update_listings(entry);
  return entry;
}

void FogPool::remove_node(std::uint64_t node_id, PeerIndex peer) {
  FogEntry* entry = find_node(node_id);
  if (entry == nullptr || entry->peer != peer) return;
  withdraw_node(*entry);
  leave_scopes(*entry);
  for (const std::uint8_t index : entry->stripe_indices) --holder_counts_.at(index);
  entries_.erase(node_id);
}

void FogPool::withdraw_node(FogEntry& entry) {
  count_entry(entry, -1);
  entry.slot_count = 0;
  update_listings(entry);
}

void FogPool::withdraw_silent_nodes(TimePoint now) {
  for (auto& [node_id, entry] : entries_) {
    if (entry->slot_count > 0 && now - entry->alive_time >= liveness_timeout) withdraw_node(*entry);
  }
}

Ticket FogPool::issue_ticket(TimePoint now, FogEntry& entry, std::uint8_t stripe_index,
                             bool is_revocable, const AssignmentRequest& request,
                             std::uint64_t account_id) {
  const std::uint32_t size = whole_slot_size - std::min(request.slot_discount, max_slot_discount);
  entry.pending_tickets.push_back({++entry.issued_serial, is_revocable, now, size, account_id});
  entry.stream_index = request.stream_index;
  entry.use_time = now;
  count_entry(entry, -1);
  count_ticket(entry, entry.pending_tickets.back());
  count_entry(entry, 1);
  update_listings(entry);
  return {.serial = entry.issued_serial,
          .stripe_index = stripe_index,
          .node_time = entry.node_time,
          .track_id = request.track_id};
}

void FogPool::widen_nodes(TimePoint now, const std::vector<FogEntry*>& entries,
                          std::size_t stripe_count) const {
  std::vector<std::pair<FogEntry*, std::size_t>> widths;
  for (FogEntry* entry : entries) widths.emplace_back(entry, entry->ready_stripe_indices.size());
  const auto get_slots_per_stripe = [](const auto& item) -> std::size_t {
    const auto [entry, width] = item;
    return width < max_stripes_per_node ? entry->get_free_count() / (width + 1) : 0;
  };
  for (; stripe_count > 0 && !widths.empty(); --stripe_count) {
    const auto best = std::ranges::max_element(widths, {}, get_slots_per_stripe);
    if (get_slots_per_stripe(*best) < min_free_slots_per_stripe) return;
    FogEntry& entry = *best->first;
    if (++best->second < entry.requested_width) continue;
    entry.requested_width = best->second;
    entry.width_request_time = now;
    entry.width_request_node_count = own_totals_.node_count;
  }
}

void FogPool::add_borrower(std::uint64_t node_id, std::uint32_t site_id) {
  FogEntry& entry = *entries_.at(node_id);
  count_entry(entry, -1);
  entry.borrower_site_ids.push_back(site_id);
  count_entry(entry, 1);
}

void FogPool::record_report(TimePoint now, const ReceiverReport& report) {
  if (totals_.node_count == own_totals_.node_count) return;  // Only a loan ends by use_time.
  for (const SourceReport& source : report.sources) {
    if (FogEntry* entry = find_node(source.node_id)) entry->use_time = now;
  }
}

FogEntry* FogPool::find_node(std::uint64_t node_id) {
  const auto entry = entries_.find(node_id);
  return entry == entries_.end() ? nullptr : entry->second.get();
}

std::vector<const Scope*> FogPool::find_scopes(const Location& location) const {
  std::vector<const Scope*> scopes;
  for (const ScopeKey& key : get_scope_keys(location, false)) {
    const auto scope = scopes_.find(key);
    // A scope with no further member would only be scanned twice.
    if (scope != scopes_.end() &&
        (scopes.empty() || scopes.back()->member_count < scope->second.member_count)) {
      scopes.push_back(&scope->second);
    }
  }
  const auto borrowed = scopes_.find(get_scope_keys(location, true).front());
  if (borrowed != scopes_.end() && std::ranges::count(scopes, &borrowed->second) == 0)
    scopes.insert(scopes.end() - 1, &borrowed->second);
  return scopes;
}

PoolReport FogPool::make_report() const {
  return {
      .slot_count = static_cast<std::uint64_t>(own_totals_.slot_count),
      .needed_count = static_cast<std::uint64_t>(own_totals_.slot_count - own_totals_.free_count),
      .groups = {lendable_supplies_.begin(), lendable_supplies_.end()}};
}

// The own nodes come first, so borrowed ones do not reduce their shares.
double FogPool::get_stripe_share(const FogEntry& entry) const {
  const Totals& totals = entry.lender_site_id ? totals_ : own_totals_;
  return static_cast<double>(data_stripe_count) * entry.slot_count /
         static_cast<double>(std::max<std::int64_t>(totals.slot_count, 1));
}

std::size_t FogPool::get_isp_width(const FogEntry& entry) const {
  const std::uint32_t min_gain = settings_.min_local_slots_per_feed;
  // Each player of the ISP takes one slot for each stripe of the node.
  const std::int64_t player_count = entry.scopes.front()->slot_count / data_stripe_count;
  if (!entry.location.isp_id || min_gain == 0 || player_count < min_gain ||
      entry.slot_count < min_gain)
    return 1;
  return std::min<std::size_t>(1 + (entry.slot_count - min_gain) / player_count,
                               max_stripes_per_node);
}

double FogPool::Totals::get_idle_slots_per_player() const {
  const auto used_count = static_cast<double>(needed_count + data_stripe_count);
  const double idle_count = max_extra_utilization * static_cast<double>(slot_count) - used_count;
  return idle_count / used_count * data_stripe_count;
}

std::uint32_t FogPool::get_extra_target() const {
  if (!settings_.parity_stripes) return 0;
  return static_cast<std::uint32_t>(
      std::clamp<double>(totals_.get_idle_slots_per_player(), 0, settings_.max_extra_stripes));
}

void FogPool::count_entry(const FogEntry& entry, int sign) {
  if (entry.slot_count == 0) return;
  for (Scope* scope : entry.scopes) scope->slot_count += sign * std::int64_t{entry.slot_count};
  const auto add_entry = [&](Totals& totals) {
    totals.node_count += sign;
    totals.slot_count += sign * std::int64_t{entry.slot_count};
    totals.needed_count += sign * std::int64_t{entry.needed_count};
    totals.revocable_count += sign * std::int64_t{entry.revocable_count};
    totals.free_count += sign * std::int64_t{entry.get_free_count()};
    totals.full_node_count += entry.get_free_count() == 0 ? sign : 0;
  };
  const std::size_t group = entry.get_group();
  add_entry(totals_);
  add_entry(group_totals_.at(group));
  if (entry.lender_site_id) return;
  add_entry(own_totals_);
  add_entry(own_group_totals_.at(group));
  GroupSupply& supply = lendable_supplies_.at(group);
  const auto factor = static_cast<std::uint32_t>(sign);  // The arithmetic is modular.
  supply.slot_count += factor * entry.slot_count;
  if (!entry.is_lendable()) return;
  supply.node_count += factor;
  supply.free_count += factor * entry.get_free_count();
  if (!entry.borrower_site_ids.empty()) supply.lent_free_count += factor * entry.get_free_count();
}

std::array<FogPool::ScopeKey, scope_count> FogPool::get_scope_keys(Location location,
                                                                   bool is_borrowed) const {
  if (!settings_.prefer_same_site) location = {};
  if (is_borrowed) location.site_id.reset();
  return {{{0, {.site_id = location.site_id, .isp_id = location.isp_id}},
           {1, {.site_id = location.site_id}},
           {2, {}}}};
}

void FogPool::join_scopes(FogEntry& entry) {
  std::ranges::transform(get_scope_keys(entry.location, entry.lender_site_id.has_value()),
                         entry.scopes.begin(), [&](const ScopeKey& key) { return &scopes_[key]; });
  for (Scope* scope : entry.scopes) ++scope->member_count;
}

void FogPool::leave_scopes(FogEntry& entry) {
  for (const ScopeKey& key : get_scope_keys(entry.location, entry.lender_site_id.has_value())) {
    Scope* scope = std::exchange(entry.scopes.at(key.first), nullptr);
    move_listing(entry, entry.listings.at(key.first), nullptr, 0);
    move_listing(entry, entry.idle_listings.at(key.first), nullptr, 0);
    if (scope != nullptr && --scope->member_count == 0) scopes_.erase(key);
  }
}

void FogPool::update_listings(FogEntry& entry) {
  const bool has_slot =
      entry.get_free_count() > entry.foreign_free_count && !entry.ready_stripe_indices.empty();
  const std::uint32_t used_count = entry.needed_count + entry.revocable_count;
  const bool has_idle_slot =
      has_slot && !entry.is_demoted && used_count + 1 < max_extra_utilization * entry.slot_count;
  const Tier tier = entry.is_demoted ? Tier::demoted : Tier::preferred;
  for (std::size_t index = 0; index < scope_count; ++index) {
    const auto select_set = [&](Tier selected) {
      return &entry.scopes.at(index)
                  ->sets.at(static_cast<std::size_t>(selected))
                  .at(entry.get_group());
    };
    move_listing(entry, entry.listings.at(index), has_slot ? select_set(tier) : nullptr,
                 entry.needed_count);
    move_listing(entry, entry.idle_listings.at(index),
                 has_idle_slot ? select_set(Tier::idle) : nullptr, used_count);
  }
}

void FogPool::update_tickets(TimePoint now, FogEntry& entry, const Heartbeat& heartbeat) {
  const bool has_ticket_arrived = heartbeat.redeemed_serial > entry.redeemed_serial;
  if (has_ticket_arrived) {
    entry.suspension_end_time = infinite_past;
    entry.suspension_duration = 0us;
  }
  if (has_ticket_arrived || now - entry.unredeemed_time > unreachable_duration) {
    entry.unredeemed_count = 0;
    entry.unredeemed_account_ids.clear();
  }
  entry.redeemed_serial = heartbeat.redeemed_serial;
  std::erase_if(entry.pending_tickets, [&](const FogEntry::PendingTicket& ticket) {
    if (ticket.serial <= heartbeat.redeemed_serial) return true;
    if (now - ticket.issue_time < ticket_redemption_timeout) return false;
    ++entry.unredeemed_count;
    entry.unredeemed_time = now;
    auto& account_ids = entry.unredeemed_account_ids;
    if (account_ids.size() < unreachable_account_count &&
        std::ranges::count(account_ids, ticket.account_id) == 0)
      account_ids.push_back(ticket.account_id);
    return true;
  });
  if (entry.unredeemed_count >= unreachable_ticket_count &&
      entry.unredeemed_account_ids.size() == unreachable_account_count &&
      now >= entry.suspension_end_time) {
    entry.suspension_duration = std::clamp<Duration>(2 * entry.suspension_duration,
                                                     unreachable_duration, max_suspension_duration);
    entry.suspension_end_time = now + entry.suspension_duration;
    entry.unredeemed_account_ids.clear();
  }
  entry.needed_count = std::min(heartbeat.needed_count, max_reported_slot_count);
  entry.revocable_count = std::min(heartbeat.revocable_count, max_reported_slot_count);
  // The node's schedulers get equal shares. They round up, so that none strands the last slot.
  const auto borrower_count = static_cast<std::uint32_t>(entry.borrower_site_ids.size());
  entry.foreign_free_count = entry.get_free_count() * borrower_count / (borrower_count + 1);
  for (const FogEntry::PendingTicket& ticket : entry.pending_tickets) count_ticket(entry, ticket);
}

void FogPool::update_stripes(TimePoint now, FogEntry& entry, const Heartbeat& heartbeat) {
  Bytes& indices = entry.stripe_indices;
  const auto add_index = [&](std::uint8_t index) {
    indices.push_back(index);
    ++holder_counts_.at(index);
  };
  // A node that comes from another scheduler keeps its stripes, and so its players.
  if (indices.empty()) {
    for (const std::uint8_t index : heartbeat.stripe_indices) {
      if (indices.size() < max_stripes_per_node && !contains_index(indices, index) &&
          (index >= data_stripe_count) == settings_.parity_stripes) {
        add_index(index);
      }
    }
  }

  if (now - entry.width_request_time > width_request_lifetime) entry.requested_width = 0;
  // New nodes may have ended the shortage since the request, or other players may fill this node.
  const bool has_pool_grown = own_totals_.node_count > entry.width_request_node_count;
  const auto useful_width =
      static_cast<std::size_t>(entry.get_free_count() / min_free_slots_per_stripe);
  entry.requested_width =
      std::min(entry.requested_width, std::max(indices.size(), has_pool_grown ? 0 : useful_width));
  std::size_t width = settings_.stripes_per_node;
  if (width == 0) {
    width = std::max(
        {get_node_width(get_stripe_share(entry)), get_isp_width(entry), entry.requested_width});
    if (entry.get_free_count() == 0) width = std::max<std::size_t>(indices.size(), 1);
    entry.widen_time =
        width > indices.size() ? std::min(entry.widen_time, now + widen_delay) : infinite_future;
    if (now < entry.widen_time) width = std::min(width, std::max<std::size_t>(indices.size(), 1));
  }
  Bytes& retired_indices = entry.retired_stripe_indices;
  for (; indices.size() < width && !retired_indices.empty(); retired_indices.pop_back()) {
    add_index(retired_indices.back());
  }
  while (indices.size() < width) add_index(choose_stripe_index(entry));
  for (; indices.size() > width; indices.pop_back()) {
    --holder_counts_.at(indices.back());
    retired_indices.push_back(indices.back());
  }

  entry.ready_stripe_indices.clear();
  std::ranges::copy_if(
      indices, std::back_inserter(entry.ready_stripe_indices),
      [&](std::uint8_t index) { return contains_index(heartbeat.stripe_indices, index); });
}

// The index with the fewest holders. The random start makes pools choose differently.
std::uint8_t FogPool::choose_stripe_index(const FogEntry& entry) {
  const std::size_t first = settings_.parity_stripes ? data_stripe_count : 0;
  const std::size_t count =
      (settings_.parity_stripes ? stripe_index_count : data_stripe_count) - first;
  const std::size_t offset = random_.generate_integer() % count;
  std::optional<std::size_t> best;
  for (std::size_t step = 0; step < count; ++step) {
    const std::size_t index = first + (offset + step) % count;
    if (!contains_index(entry.stripe_indices, index) &&
        (!best || holder_counts_.at(index) < holder_counts_.at(*best))) {
      best = index;
    }
  }
  return static_cast<std::uint8_t>(best.value_or(first));
}

}  // namespace fogrelay::scheduler
