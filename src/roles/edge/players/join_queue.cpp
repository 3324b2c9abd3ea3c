#include "roles/edge/players/join_queue.h"

#include <algorithm>

#include "roles/edge/players/queue_ticket.h"

namespace fogrelay::edge {
namespace {

// A player without fog nodes costs as much as 17 others, so one for this many takes about
// min_direct_share of the edge.
constexpr int max_overtake_count = 64;
constexpr double max_overtake_share = 0.1;  // Of the leases. It is the limit at a small edge.
constexpr Duration max_join_delay = 2s;
// Between the admitted shares of two NAT classes. See journal/nat-fairness.md.
constexpr double max_share_gap = 0.1;
constexpr double max_idle_fog_share = 0.15;
constexpr double min_class_size = 8;
constexpr std::array nat_classes{JoinClass::symmetric, JoinClass::port_restricted, JoinClass::cone};

// A player whose rendition has no input moves to another one after its admission.
bool is_admissible(const EdgeTrack& track) {
  return track.may_admit && (track.get_stream_rate() > ByteRate{} || track.has_live_stream());
}

}  // namespace

JoinQueue::JoinQueue(const EdgeContext& context, PlayerSessions& sessions,
                     const JoinClasses& join_classes, const RenditionPlanner& renditions)
    : context_(context), sessions_(sessions), join_classes_(join_classes), renditions_(renditions) {
  sessions.set_dequeue_handler(std::bind_front(&JoinQueue::erase_entries, this));
}

void JoinQueue::add_player(TimePoint now, PeerIndex peer, const PlayerUpdate& update) {
  EdgeSession& session = sessions_.get_session(peer);
  state::Queued entry{.player_start_time = now};
  if (session.is_queued()) {
    entry = *session.find_queue_entry();
  } else {
    sessions_.read_admitted_track(peer, update.lease);
    session.lease_issuer.predecessor_player_id = 0;
    entry.position = {.priority = sessions_.was_admitted(now, peer, update.lease)
                                      ? JoinPriority::rejoin
                                      : JoinPriority::first_join,
                      .start_time = context_.config.get_wall_time(now),
                      .arrival_index = ++queue_counter_};
  }
  if (update.queue_ticket && update.queue_ticket->start_time < entry.position.start_time) {
    entry.position.start_time =
        open_queue_ticket(*context_.config.keys, session.key.value(), update.queue_ticket)
            .value_or(entry.position.start_time);
  }
  entry.is_delayed =
      context_.config.get_wall_time(now) - entry.position.start_time > max_join_delay;
  entry.player_start_time = std::min(entry.player_start_time,
                                     now - std::clamp<Duration>(update.running_duration, 0us, 24h));
  if (session.is_first_join && !session.is_restart()) {
    entry.position.priority = sessions_.take_over_session(now, peer, entry.player_start_time)
                                  .value_or(entry.position.priority);
  }
  // A class of its own could have no queue, and look cheap for lack of searches.
  if (!update.nat_type && session.join_class < JoinClass::fog_unreachable)
    session.join_class = find_oldest_nat_class().value_or(session.join_class);
  // This erases the previous entries: the player's class changes once it knows its NAT type.
  sessions_.apply_event(now, peer, event::Enqueue{entry});
  TrackQueues& queues = queues_[session.track->id];
  const auto class_index = static_cast<std::size_t>(session.join_class);
  queues.track = session.track;
  queues.by_class.at(class_index).emplace(entry.position, peer);
  if (!update.is_queued_elsewhere) queues.counted_peers.at(class_index).insert(peer);
}

std::optional<QueueTicket> JoinQueue::make_ticket(const EdgeSession& session,
                                                  const PlayerUpdate& update) const {
  const QueueTicket ticket = issue_queue_ticket(*context_.config.keys, session.key.value(),
                                                session.find_queue_entry()->position.start_time);
  const bool is_presented = update.queue_ticket && update.queue_ticket->mac == ticket.mac;
  return is_presented ? std::nullopt : std::optional{ticket};
}

void JoinQueue::record_admission(TimePoint now, PeerIndex peer) {
  if (sessions_.get_session(peer).is_rejoining()) return;
  const int lease_count = context_.ledger.get_lease_count();
  if (find_oldest_player().value_or(peer) == peer) {
    overtakes_ = {.peak_lease_count = lease_count};
    return;
  }
  // While the audience grows, the reserve for the idle fog slots has priority.
  if (lease_count > overtakes_.peak_lease_count) {
    overtakes_.peak_lease_count = lease_count;
  } else if (++overtakes_.count >=
             std::min<double>(max_overtake_count, lease_count * max_overtake_share)) {
    overtakes_.count = 0;
    overtakes_.reservation_end_time = now + get_hold_duration(context_.settings);
  }
}

void JoinQueue::erase_entries(PeerIndex peer, const QueuePosition& position) {
  for (auto& [track_id, queues] : queues_) {
    for (WaitingQueue& queue : queues.by_class) queue.erase(position);
    for (std::set<PeerIndex>& peers : queues.counted_peers) peers.erase(peer);
  }
}

std::size_t JoinQueue::TrackQueues::count_peers() const {
  std::size_t count = 0;
  for (const std::set<PeerIndex>& peers : counted_peers) count += peers.size();
  return count;
}

std::size_t JoinQueue::get_waiting_count() const {
  std::size_t count = 0;
  for (const auto& [track_id, queues] : queues_) count += queues.count_peers();
  return count;
}

std::size_t JoinQueue::get_admissible_count() const {
  std::size_t count = 0;
  for (const auto& [track_id, queues] : queues_)
    count += is_admissible(*queues.track) ? queues.count_peers() : 0;
  return count;
}

const JoinQueue::WaitingQueue::value_type* JoinQueue::find_first_admissible(
    std::size_t class_index) const {
  const WaitingQueue::value_type* first = nullptr;
  for (const auto& [track_id, queues] : queues_) {
    const WaitingQueue& queue = queues.by_class.at(class_index);
    if (queue.empty() || !is_admissible(*queues.track)) continue;
    auto entry = queue.begin();
    // A freeze stops the players that rejoin, and not the restarts behind them.
    if (entry->first.priority == JoinPriority::rejoin &&
        context_.ledger.get_budget(Demand::join).reason == BudgetReason::frozen) {
      entry = queue.lower_bound({.priority = JoinPriority::restart, .start_time = Duration::min()});
      if (entry == queue.end()) continue;
    }
    const auto& [position, peer] = *entry;
    if (first != nullptr && first->first < position) continue;
    if (get_join_cost(peer) <= context_.ledger.get_capacity()) first = &*entry;
  }
  return first;
}

ByteRate JoinQueue::get_join_cost(PeerIndex peer) const {
  const EdgeTrack& track = renditions_.get_join_track(sessions_.get_session(peer));
  return context_.get_stripe_rate(track.id, peer) * data_stripe_count;
}

std::optional<JoinClass> JoinQueue::find_oldest_nat_class() const {
  std::optional<std::pair<QueuePosition, JoinClass>> oldest;
  for (const JoinClass join_class : nat_classes) {
    const auto* entry = find_first_admissible(static_cast<std::size_t>(join_class));
    if (entry != nullptr && (!oldest || entry->first < oldest->first))
      oldest = {entry->first, join_class};
  }
  return oldest ? std::optional{oldest->second} : std::nullopt;
}

std::optional<PeerIndex> JoinQueue::find_oldest_player() const {
  const Ledger& ledger = context_.ledger;
  const WaitingQueue::value_type* oldest = nullptr;
  for (std::size_t index = 0; index < join_class_count; ++index) {
    const WaitingQueue::value_type* entry = find_first_admissible(index);
    if (entry == nullptr || entry->first.priority != JoinPriority::first_join ||
        (oldest != nullptr && oldest->first < entry->first)) {
      continue;
    }
    const ByteRate cost = get_join_cost(entry->second);
    const bool is_edge_only = static_cast<JoinClass>(index) == JoinClass::edge_only;
    if (cost <= ledger.get_admission_capacity() - ledger.get_rates().feed &&
        (!is_edge_only || cost <= ledger.get_edge_only_room())) {
      oldest = entry;
    }
  }
  return oldest != nullptr ? std::optional{oldest->second} : std::nullopt;
}

std::optional<PeerIndex> JoinQueue::find_next_player(TimePoint now) const {
  const WaitingQueue::value_type* first = nullptr;
  for (std::size_t index = 0; index < join_class_count; ++index) {
    const WaitingQueue::value_type* entry = find_first_admissible(index);
    if (entry == nullptr) continue;
    const auto& [position, peer] = *entry;
    if ((first == nullptr || position < first->first) &&
        (position.priority != JoinPriority::first_join || has_room(now, peer))) {
      first = entry;
    }
  }
  return first != nullptr && has_room(now, first->second) ? std::optional{first->second}
                                                          : std::nullopt;
}

bool JoinQueue::has_cheap_waiting_player() const {
  for (std::size_t index = 0; index < join_class_count; ++index) {
    if (!join_classes_.is_expensive(static_cast<JoinClass>(index)) &&
        find_first_admissible(index) != nullptr)
      return true;
  }
  return false;
}

std::optional<double> JoinQueue::get_admitted_share(JoinClass join_class) const {
  const double admitted_count = context_.ledger.get_lease_count(join_class);
  double player_count = admitted_count;
  for (const auto& [track_id, queues] : queues_) {
    if (!is_admissible(*queues.track)) continue;
    player_count +=
        static_cast<double>(queues.counted_peers.at(static_cast<std::size_t>(join_class)).size());
  }
  return player_count >= min_class_size ? std::optional{admitted_count / player_count}
                                        : std::nullopt;
}

// A class that reaches few fog nodes needs whole streams of the edge, which the cheap joins of the
// others never let accumulate. If stopping those leaves many fog slots idle, fairness costs too
// much.
std::optional<JoinClass> JoinQueue::find_lagging_class(JoinClass other_class) const {
  const StripeUsage<ByteRate>& rates = context_.ledger.get_rates();
  const std::optional<double> other_share = get_admitted_share(other_class);
  if (other_class >= JoinClass::fog_unreachable || !other_share ||
      rates.fog + rates.held_fog < context_.ledger.get_player_supply() * (1 - max_idle_fog_share)) {
    return std::nullopt;
  }
  std::optional<JoinClass> lagging_class;
  double min_share = *other_share - max_share_gap;
  for (const JoinClass join_class : nat_classes) {
    const double share = get_admitted_share(join_class).value_or(1);
    if (share >= min_share ||
        find_first_admissible(static_cast<std::size_t>(join_class)) == nullptr)
      continue;
    lagging_class = join_class;
    min_share = share;
  }
  return lagging_class;
}

bool JoinQueue::has_room(TimePoint now, PeerIndex peer) const {
  const Ledger& ledger = context_.ledger;
  const EdgeSession& session = sessions_.get_session(peer);
  // The predecessor's fog slots may have gone to a player of another edge. The edges have kept its
  // bandwidth together, so the restart needs no room at this one, like a player with a lease.
  if (session.has_priority(JoinPriority::reserved_restart) &&
      session.join_class != JoinClass::edge_only) {
    return ledger.get_budget(Demand::restart).reason == BudgetReason::capacity;
  }
  const ByteRate cost = get_join_cost(peer);
  if (!session.is_rejoining() && find_lagging_class(session.join_class)) return false;
  const bool is_lagging = std::ranges::any_of(nat_classes, [&](JoinClass other_class) {
    return find_lagging_class(other_class) == session.join_class;
  });
  if (is_lagging && cost <= ledger.get_budget(Demand::join).rate) return true;
  if (overtakes_.reservation_end_time && !session.is_rejoining()) {
    const std::optional<PeerIndex> overdue_peer = find_oldest_player();
    const bool has_free_stream = cost <= ledger.get_budget(Demand::join).rate;
    if (overdue_peer == peer && has_free_stream) return true;
    // Departures must add up to a whole stream, so no join may take their bandwidth earlier.
    if (overdue_peer.value_or(peer) != peer &&
        (!has_free_stream || now < *overtakes_.reservation_end_time)) {
      return false;
    }
  }
  // A successor takes nothing from anyone, unless it needs the edge where the leaver did not. While
  // the reserve is short, others take a leaver's fog stripes at once, so every join seems
  // expensive.
  const bool is_successor =
      ledger.get_successor_rate() >= cost / 2 && session.join_class < JoinClass::fog_unreachable &&
      (ledger.get_headroom() < ByteRate{} || !join_classes_.is_expensive(session.join_class));
  const bool is_revocation_due = cost <= renditions_.get_join_room();
  // Other restarts take the reserve only while it is whole, so together at most one stream.
  const Demand demand =
      session.is_restart() && (is_successor || ledger.get_headroom() >= ByteRate{})
          ? Demand::restart
      : is_successor || is_revocation_due ? Demand::successor_join
                                          : Demand::join;
  const ByteRate free_rate = ledger.get_budget(demand).rate;
  const ByteRate required_rate = join_classes_.get_required_rate(now, session.join_class, cost);
  // The limits of a class favour other joins, all of which come after this one.
  if (session.is_rejoining() || (is_revocation_due && session.join_class != JoinClass::edge_only))
    return std::min(cost, required_rate) <= free_rate;
  return has_class_room(now, session.join_class, cost, free_rate);
}

bool JoinQueue::has_class_room(TimePoint now, JoinClass join_class, ByteRate cost,
                               ByteRate free_rate) const {
  // The growth of the audience also pauses while cheap joins wait for room.
  if (join_classes_.is_restricted(join_class) && has_cheap_waiting_player()) return false;
  return join_classes_.get_required_rate(now, join_class, cost) <= free_rate &&
         (join_class != JoinClass::edge_only || cost <= context_.ledger.get_edge_only_room());
}

std::uint32_t JoinQueue::get_open_class_mask(TimePoint now, ByteRate cost) const {
  const ByteRate free_rate = context_.ledger.get_budget(Demand::join).rate;
  if (free_rate <= cost) return 0;
  std::uint32_t mask = 0;
  for (std::size_t index = 0; index < join_class_count; ++index) {
    if (find_first_admissible(index) == nullptr &&
        has_class_room(now, static_cast<JoinClass>(index), cost, free_rate)) {
      mask |= 1U << index;
    }
  }
  return mask;
}

std::optional<std::uint32_t> JoinQueue::take_referral(const EdgeSession& session) {
  const std::uint32_t class_bit = 1U << static_cast<std::uint32_t>(session.join_class);
  if (!referral_ || (referral_->class_mask & class_bit) == 0 || !is_admissible(*session.track))
    return std::nullopt;
  const std::uint32_t site_id = referral_->site_id;
  referral_.reset();
  return site_id;
}

}  // namespace fogrelay::edge
