#include "roles/fog/subscriber_table.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "wire/credentials.h"

namespace fogrelay::fog {
namespace {

constexpr Duration ticket_lifetime = 6s;  // From the heartbeat that the ticket names.
constexpr Duration handover_timeout = 6s;
// While the edges starve some player, a node cannot tell whether that is one of its own.
constexpr Duration max_debt_duration = 2min;
constexpr Duration max_session_age = 24h;
// To one stripe. A player's new subscription may overtake the leave message of its previous one.
constexpr std::size_t max_holder_subscription_count = 2;
constexpr std::size_t max_ended_count = 16'384;

}  // namespace

SubscriberTable::SubscriberTable(const Settings& settings, Network& network,
                                 Registration& registration, ReceiptCollector& receipts,
                                 const FeedTracks& tracks, const Key128& challenge_key)
    : hold_duration_(get_hold_duration(settings)),
      network_(network),
      registration_(registration),
      receipts_(receipts),
      tracks_(tracks),
      challenge_key_(challenge_key) {}

std::optional<RetransmitRequest> SubscriberTable::handle_update(TimePoint now,
                                                                const Address& source,
                                                                ByteView datagram,
                                                                const StartFinder& find_start) {
  const auto packet = parse_subscription_packet(datagram);
  const auto message = packet ? decode_control_message(packet->message) : std::nullopt;
  const auto* update = message ? std::get_if<SubscriptionUpdate>(&*message) : nullptr;
  if (!packet || update == nullptr) return std::nullopt;

  const auto entry = indices_.find(packet->id);
  if (entry == indices_.end()) {
    if (!update->ticket || !update->ticket_address || update->is_leaving) return std::nullopt;
    const auto key =
        registration_.redeem_ticket(packet->id, *update->ticket, *update->ticket_address);
    if (!key || !verify_subscription_packet(datagram, *key)) return std::nullopt;
    network_.trace_message(Direction::received, source, packet->message);
    const FeedTrack* track = tracks_.find_track(update->ticket->track_id);
    const bool is_live = track != nullptr && track->is_live;
    const Subscriber subscriber{
        .path = {source, network_.get_datagram_limit(source)},
        .state = SubscriberState::active,
        .is_revocable = update->is_revocable,
        .stripe_index = update->ticket->stripe_index,
        .session_id = update->session_id,
        .track_id = update->ticket->track_id,
        .holder_id = update->ticket->holder_id,
        .key = *key,
        .first_sequence = is_live ? find_start(*track) : SequenceNumber{},
        .counter = packet->counter,
        .admission_time = now - std::clamp<Duration>(update->session_age, 0us, max_session_age),
        .renewal_time = now};
    if (!is_live || has_debt_before(subscriber.admission_time) ||
        !is_ticket_usable(now, packet->id, *update->ticket)) {
      send_status(subscriber, SubscriptionState::refused);
    } else if (source == *update->ticket_address ||  // The scheduler has validated that address.
               subscriber.path.is_validated() ||
               validate_address(source, *key, *update, datagram.size())) {
      if (try_claim_stripe(now, subscriber)) {
        add_subscriber(now, packet->id, subscriber, *update);
      } else {
        send_status(subscriber, SubscriptionState::refused);
      }
    }
    return std::nullopt;
  }

  const std::size_t index = entry->second;
  Subscriber& subscriber = subscribers_[index];
  if (packet->counter <= subscriber.counter ||
      source.transport != subscriber.path.address.transport ||
      !verify_subscription_packet(datagram, subscriber.key)) {
    return std::nullopt;
  }
  network_.trace_message(Direction::received, source, packet->message);
  subscriber.counter = packet->counter;
  const std::optional<ReceiptOffer> offer = receipts_.handle_update(now, packet->id, *update);
  if (update->is_leaving && !(subscriber.is_debt() && update->lacks_replacement)) {
    remove_subscriber(now, subscriber);
    return std::nullopt;
  }
  if (update->is_leaving || subscriber.state == SubscriberState::shed) {
    set_state(subscriber, SubscriberState::shed);
    subscriber.renewal_time = now;
    if (update->ticket) send_status(subscriber, SubscriptionState::refused);
    return std::nullopt;
  }
  if (source != subscriber.path.address) {
    if (!validate_address(source, subscriber.key, *update, datagram.size())) return std::nullopt;
    subscriber.path = {source, network_.get_datagram_limit(source)};
  }
  subscriber.renewal_time = now;
  if (update->ticket && update->session_id != subscriber.session_id) {
    change_track(now, subscriber, *update, find_start);
    return std::nullopt;
  }
  substitutes_ = {index, update->substitute_requests};
  if (update->index_request) send_index_records(now, subscriber, *update->index_request);
  if (subscriber.state == SubscriberState::ending) {
    send_status(subscriber, SubscriptionState::ending, offer);
    return std::nullopt;
  }
  count_subscriber(subscriber, -1);
  subscriber.is_revocable = update->is_revocable;
  subscriber.is_unreported = update->is_unreported;
  subscriber.state = SubscriberState::active;
  count_subscriber(subscriber, 1);
  set_secondary_count(now, index, *update);
  if (update->ticket || offer || update->secondary_count != subscriber.secondary_count)
    send_status(subscriber, SubscriptionState::accepted, offer);
  if (!update->retransmit_sequence.is_set()) return std::nullopt;
  return RetransmitRequest{.subscriber_index = index,
                           .sequence = update->retransmit_sequence,
                           .mask = std::uint64_t{update->retransmit_mask} << 1 | 1};
}

void SubscriberTable::change_track(TimePoint now, Subscriber& subscriber,
                                   const SubscriptionUpdate& update,
                                   const StartFinder& find_start) {
  Subscriber successor = subscriber;
  const std::uint64_t id = derive_subscription_id(successor.key);
  release_slot(now, subscriber);
  successor.previous_track_id = successor.track_id;
  successor.previous_session_id = std::exchange(successor.session_id, update.session_id);
  const FeedTrack* track = tracks_.find_track(update.ticket->track_id);
  if (track == nullptr || !track->is_live || successor.is_debt()) {
    receipts_.end_subscription(now, id);
    return send_status(successor, SubscriptionState::refused);
  }
  successor.state = SubscriberState::active;
  successor.is_revocable = update.is_revocable;
  successor.track_id = track->id;
  successor.first_sequence = find_start(*track);
  successor.omitted_sequence = {};
  successor.secondary_count = 0;
  add_subscriber(now, id, successor, update);
}

void SubscriberTable::set_slot_count(TimePoint now, std::uint32_t slot_count, double max_load) {
  hand_over_excess(now, max_load);
  slot_count = std::max(slot_count, get_needed_count());
  if (slot_count > std::exchange(slot_count_, slot_count)) {
    const std::vector<Subscriber*> subscribers = list_in_handover_order(SubscriberState::ending);
    for (auto entry = subscribers.rbegin();
         entry != subscribers.rend() && get_needed_count() < slot_count_; ++entry) {
      if (!try_restore_slot(**entry)) break;
    }
  }
  const bool has_slots = free_slots(now, 0);
  check_invariant(has_slots, "a fog node's needed subscriptions fit its slots");
}

bool SubscriberTable::try_restore_slot(Subscriber& subscriber) {
  const double size = get_stripe_size(subscriber) * (1 + subscriber.secondary_count);
  if (usage_.get_load(&SubscriptionCounts::needed) + size > slot_count_ + load_tolerance)
    return false;
  set_state(subscriber, SubscriberState::active);
  send_status(subscriber, SubscriptionState::accepted);
  return true;
}

bool SubscriberTable::is_debt_refuted(TimePoint now, const Subscriber& subscriber) const {
  return now - std::max(subscriber.ending_time, tracks_.get_starvation_time()) >= hold_duration_;
}

void SubscriberTable::hand_over_excess(TimePoint now, double max_load) {
  const auto has_excess = [&] {
    return usage_.get_load(&SubscriptionCounts::needed) > max_load + load_tolerance;
  };
  if (!has_excess()) return;
  for (const SubscriberState state : {SubscriberState::held, SubscriberState::active}) {
    for (Subscriber* subscriber : list_in_handover_order(state)) {
      if (!has_excess()) return;
      if (subscriber->is_revocable) continue;
      send_status(*subscriber, SubscriptionState::ending);
      subscriber->ending_time = now;
      set_state(*subscriber,
                state == SubscriberState::held ? SubscriberState::shed : SubscriberState::ending);
    }
  }
}

// All nodes use the same order, so a shortfall at many of them falls on the same few viewers. Those
// at the highest rate free the most upload, and can move to a lower rendition.
std::vector<Subscriber*> SubscriberTable::list_in_handover_order(SubscriberState state) {
  std::vector<Subscriber*> subscribers;
  for (Subscriber& subscriber : subscribers_) {
    if (subscriber.state == state) subscribers.push_back(&subscriber);
  }
  std::ranges::stable_sort(subscribers, std::greater{}, [&](const Subscriber* subscriber) {
    return std::pair{tracks_.find_track(subscriber->track_id)->stripe_rate,
                     subscriber->admission_time};
  });
  return subscribers;
}

void SubscriberTable::remove_expired(TimePoint now, std::uint32_t uplink_slot_count,
                                     bool is_over_budget) {
  for (Subscriber& subscriber : subscribers_) {
    if (subscriber.state == SubscriberState::unused) continue;
    const Duration silence = now - subscriber.renewal_time;
    if (subscriber.state == SubscriberState::ending) {
      if (silence >= subscription_timeout ||
          (get_served_count() > uplink_slot_count &&
           (is_over_budget || now - subscriber.ending_time >= handover_timeout))) {
        set_state(subscriber, SubscriberState::shed);
      } else if (is_debt_refuted(now, subscriber) && try_restore_slot(subscriber)) {
        free_slots(now, 0);
      } else {
        send_status(subscriber, SubscriptionState::ending);
      }
    } else if (subscriber.state == SubscriberState::shed) {
      if (silence >= hold_duration_ || is_debt_refuted(now, subscriber) ||
          now - subscriber.ending_time >= max_debt_duration) {
        remove_subscriber(now, subscriber);
      }
    } else if (silence >= (subscriber.is_revocable ? subscription_timeout : hold_duration_)) {
      remove_subscriber(now, subscriber);
    } else if (silence >= subscription_timeout) {
      set_state(subscriber, SubscriberState::held);
    }
  }
  while (!ended_ids_.empty() && now - ended_ids_.front().first > ticket_lifetime) {
    ended_ids_.pop_front();
  }
}

void SubscriberTable::add_subscriber(TimePoint now, std::uint64_t id, Subscriber subscriber,
                                     const SubscriptionUpdate& update) {
  const double size = get_stripe_size(subscriber);
  const double kept_load =
      usage_.get_load(&SubscriptionCounts::needed) +
      (subscriber.is_revocable ? usage_.get_load(&SubscriptionCounts::revocable) : 0);
  const bool has_slot = kept_load + size <= slot_count_ && free_slots(now, size);
  if (!has_slot) {
    receipts_.end_subscription(now, id);
    return send_status(subscriber, SubscriptionState::refused);
  }
  if (update.start_sequence.is_set())
    subscriber.first_sequence = std::min(subscriber.first_sequence, update.start_sequence);
  check_invariant(!has_debt_before(subscriber.admission_time),
                  "a fog node accepts no player that was admitted during one of its debts");
  auto unused = std::ranges::find(subscribers_, SubscriberState::unused, &Subscriber::state);
  if (unused == subscribers_.end()) unused = subscribers_.emplace(unused);
  *unused = subscriber;
  const auto index = static_cast<std::size_t>(unused - subscribers_.begin());
  indices_.emplace(id, index);
  count_subscriber(subscriber, 1);
  set_secondary_count(now, index, update);
  if (update.start_sequence.is_set()) backfill_ = {index, update.start_sequence};
  substitutes_ = {index, update.substitute_requests};
  send_status(*unused, SubscriptionState::accepted, receipts_.handle_update(now, id, update));
}

void SubscriberTable::set_secondary_count(TimePoint now, std::size_t index,
                                          const SubscriptionUpdate& update) {
  Subscriber& subscriber = subscribers_[index];
  if (update.secondary_count == subscriber.secondary_count) return;
  const std::uint8_t count = std::min(update.secondary_count, get_secondary_limit(subscriber));
  if (count > subscriber.secondary_count)
    backfill_ = {index, update.start_sequence, 1U + subscriber.secondary_count};
  count_subscriber(subscriber, -1);
  subscriber.secondary_count = count;
  count_subscriber(subscriber, 1);
  free_slots(now, 0);
}

std::uint8_t SubscriberTable::get_secondary_limit(const Subscriber& subscriber) const {
  if (subscriber.is_revocable) return 0;
  const double size = get_stripe_size(subscriber);
  const double free_size = slot_count_ - usage_.get_load(&SubscriptionCounts::needed);
  const double count =
      std::min(1 / size - 1, subscriber.secondary_count + std::max(0.0, free_size) / size);
  return static_cast<std::uint8_t>(std::clamp<double>(count, 0, max_secondary_count));
}

void SubscriberTable::remove_subscriber(TimePoint now, Subscriber& subscriber) {
  receipts_.end_subscription(now, derive_subscription_id(subscriber.key));
  release_slot(now, subscriber);
}

bool SubscriberTable::try_claim_stripe(TimePoint now, const Subscriber& successor) {
  if (successor.holder_id == 0) return true;
  std::size_t count = 0;
  for (Subscriber& subscriber : subscribers_) {
    if (subscriber.state == SubscriberState::unused ||
        subscriber.holder_id != successor.holder_id ||
        subscriber.stripe_index != successor.stripe_index) {
      continue;
    }
    if (subscriber.renewal_time < successor.admission_time) {
      remove_subscriber(now, subscriber);
    } else {
      ++count;
    }
  }
  return count < max_holder_subscription_count;
}

void SubscriberTable::release_slot(TimePoint now, Subscriber& subscriber) {
  const std::uint64_t id = derive_subscription_id(subscriber.key);
  set_state(subscriber, SubscriberState::unused);
  indices_.erase(id);
  ended_ids_.emplace_back(now, id);
}

bool SubscriberTable::has_debt_before(TimePoint time) const {
  return std::ranges::any_of(subscribers_, [&](const Subscriber& subscriber) {
    return subscriber.is_debt() && subscriber.ending_time < time;
  });
}

void SubscriberTable::set_state(Subscriber& subscriber, SubscriberState state) {
  count_subscriber(subscriber, -1);
  subscriber.state = state;
  count_subscriber(subscriber, 1);
}

void SubscriberTable::count_subscriber(const Subscriber& subscriber, int change) {
  SubscriptionCounts& counts = usage_.get_counts(subscriber.track_id);
  change *= 1 + subscriber.secondary_count;
  if (subscriber.is_served()) counts.served += change;
  if (subscriber.state == SubscriberState::ending) counts.ending += change;
  if (subscriber.state != SubscriberState::active && subscriber.state != SubscriberState::held) {
    return;
  }
  (subscriber.is_revocable ? counts.revocable : counts.needed) += change;
  if (!subscriber.is_revocable && subscriber.is_unreported) counts.unreported += change;
  if (!subscriber.is_revocable && !subscriber.path.address.is_browser()) {
    counts.native += change;
  }
}

bool SubscriberTable::free_slots(TimePoint now, double size) {
  const double max_revocable_load =
      slot_count_ - size - usage_.get_load(&SubscriptionCounts::needed) + load_tolerance;
  for (Subscriber& subscriber : subscribers_) {
    if (usage_.get_load(&SubscriptionCounts::revocable) <= max_revocable_load) break;
    if (subscriber.state != SubscriberState::active || !subscriber.is_revocable) continue;
    send_status(subscriber, SubscriptionState::revoked);
    remove_subscriber(now, subscriber);
  }
  return max_revocable_load >= 0;
}

bool SubscriberTable::is_ticket_usable(TimePoint now, std::uint64_t id,
                                       const Ticket& ticket) const {
  const Bytes& stripe_indices = registration_.get_stripe_indices();
  return now - TimePoint{ticket.node_time} < ticket_lifetime &&
         std::ranges::find(stripe_indices, ticket.stripe_index) != stripe_indices.end() &&
         ended_ids_.size() < max_ended_count &&
         std::ranges::none_of(ended_ids_, [&](const auto& ended) { return ended.second == id; });
}

bool SubscriberTable::validate_address(const Address& source, const Key128& key,
                                       const SubscriptionUpdate& update, std::size_t request_size) {
  const std::uint64_t challenge =
      compute_short_mac(challenge_key_, to_big_endian(compute_short_mac(key, source.to_bytes())));
  if (update.challenge == challenge) return true;
  const ByteView message = encode_control_message(
      SubscriptionStatus{.state = SubscriptionState::challenged, .challenge = challenge});
  if (message.size() + subscription_packet_overhead <= request_size) {
    send_subscription_packet(network_, source, PacketType::subscription_status, key, 0, message);
  }
  return false;
}

void SubscriberTable::send_index_records(TimePoint now, Subscriber& subscriber,
                                         const IndexRequest& request) {
  if (now - subscriber.index_reply_time < min_index_reply_interval) return;
  const SubscriptionStatus status{.state = subscriber.state == SubscriberState::ending
                                               ? SubscriptionState::ending
                                               : SubscriptionState::accepted,
                                  .first_sequence = subscriber.first_sequence,
                                  .session_id = subscriber.session_id,
                                  .index_records = tracks_.get_index_relay().find_records(request),
                                  .secondary_limit = get_secondary_limit(subscriber),
                                  .sends_substitutes = true};
  if (status.index_records.empty()) return;
  subscriber.index_reply_time = now;
  send_subscription_packet(network_, subscriber.path.address, PacketType::subscription_status,
                           subscriber.key, subscriber.counter, encode_control_message(status));
}

void SubscriberTable::send_status(const Subscriber& subscriber, SubscriptionState state,
                                  const std::optional<ReceiptOffer>& offer) {
  SubscriptionStatus status{
      .state = state, .session_id = subscriber.session_id, .receipt_offer = offer};
  if (state == SubscriptionState::accepted) {
    status.first_sequence = subscriber.first_sequence;
    status.secondary_limit = get_secondary_limit(subscriber);
    status.sends_substitutes = true;
  }
  send_subscription_packet(network_, subscriber.path.address, PacketType::subscription_status,
                           subscriber.key, subscriber.counter, encode_control_message(status));
}

}  // namespace fogrelay::fog
