#include "testing/checker/player_supply.h"

#include <algorithm>
#include <utility>

#include "testing/checker/supply.h"

namespace fogrelay::checker {

std::uint32_t PlayerSupply::add_stripe(const StripeHeader& header, std::uint32_t epoch,
                                       const StripeArrival& arrival) {
  constexpr std::size_t max_epoch_count = 4;
  if (deliveries_.size() > max_epoch_count * description_.get_track_count())
    deliveries_.erase(deliveries_.begin());
  auto& deliveries = deliveries_[{epoch, header.track_id}];
  const auto low_sequence = static_cast<std::uint16_t>(header.sequence.value);
  ChunkDelivery& delivery = deliveries[low_sequence % deliveries.size()];
  const auto age = static_cast<std::int16_t>(delivery.low_sequence - low_sequence);
  if (age > 0 && delivery.count > 0) return 0;  // A stale stripe must not displace a newer chunk.
  if (age != 0) delivery = {.low_sequence = low_sequence};
  delivery.first_time = std::min(delivery.first_time, arrival.time);
  const std::uint8_t index = header.stripe_index;
  if (!delivery.first_halves[index] && !delivery.second_halves[index]) ++delivery.count;
  if (arrival.part != StripePart::second_half) delivery.first_halves[index] = true;
  if (arrival.part != StripePart::first_half) delivery.second_halves[index] = true;
  if (arrival.is_from_edge && index < data_stripe_count && delivery.first_halves[index] &&
      delivery.second_halves[index]) {
    delivery.edge_mask |= 1U << index;
    if (delivery.edge_mask == all_data_stripes_mask) {
      delivery.complete_time = std::min(delivery.complete_time, arrival.time);
    }
  }
  if (arrival.is_intact && delivery.decodable_time == never) {
    if (arrival.part != StripePart::second_half) delivery.intact_first_halves[index] = true;
    if (arrival.part != StripePart::first_half) delivery.intact_second_halves[index] = true;
    if (delivery.count >= data_stripe_count &&
        (delivery.intact_first_halves & delivery.intact_second_halves).count() >=
            data_stripe_count) {
      delivery.decodable_time = arrival.time;
      delivery.last_sender = arrival.sender;
      delivery.is_last_repair = header.is_repair;
    }
  }
  return delivery.count;
}

void PlayerSupply::confirm_subscription(RunTime now, std::uint8_t session_id) {
  if (live_sessions_[session_id]) return;
  live_sessions_[session_id] = true;
  for (Subscription& subscription : subscriptions_) {
    if (subscription.session_id != session_id) continue;
    subscription.is_silent = false;
    subscription.replacement_time = never;
  }
  check_restoration(now);
}

void PlayerSupply::set_direct_stripes(RunTime now, NodeIndex edge, TrackId track, StripeMask mask) {
  if ((get_direct_source(edge).mask & ~mask) != 0) shortage_end_time_ = never;
  replace_direct_source(now, {edge, mask, track});
}

void PlayerSupply::limit_direct_stripes(RunTime now, NodeIndex edge, TrackId track,
                                        StripeMask requested_mask) {
  const DirectSource& source = get_direct_source(edge);
  replace_direct_source(now,
                        {edge, source.track == track ? source.mask & requested_mask : 0, track});
}

void PlayerSupply::add_subscription_update(RunTime now, NodeIndex fog,
                                           const SubscriptionUpdate& update) {
  const auto known =
      std::ranges::find(subscriptions_, update.session_id, &Subscription::session_id);
  if (known != subscriptions_.end() && known->fog == fog &&
      std::exchange(known->secondary_count, update.secondary_count) < update.secondary_count) {
    check_restoration(now);
  }
  if (!update.ticket && !update.is_leaving) return;
  const bool was_live = live_sessions_[update.session_id];
  live_sessions_[update.session_id] = false;
  if (known != subscriptions_.end()) {
    if (update.ticket && known->fog == fog && known->serial == update.ticket->serial) {
      known->is_silent |= was_live;
      return;
    }
    // A node that gave notice long ago may still be sending, and misses a leave that is lost.
    if (update.is_leaving) known->has_ended = false;
    end_subscription(now, *known);
    subscriptions_.erase(known);
  }
  if (update.ticket) {
    // A player that changes the track of a subscription leaves its previous session.
    const auto previous = std::ranges::find_if(subscriptions_, [&](const Subscription& entry) {
      return entry.fog == fog && entry.serial == update.ticket->serial &&
             entry.stripe_index == update.ticket->stripe_index;
    });
    if (previous != subscriptions_.end()) {
      end_subscription(now, *previous);
      subscriptions_.erase(previous);
    }
    session_tickets_[update.session_id] = {fog, update.ticket->track_id,
                                           update.ticket->stripe_index};
    subscriptions_.push_back({fog, update.ticket->serial, update.session_id,
                              update.ticket->stripe_index, update.secondary_count});
  }
}

void PlayerSupply::add_subscription_status(RunTime now, NodeIndex fog,
                                           const SubscriptionStatus& status) {
  const auto known =
      std::ranges::find(subscriptions_, status.session_id, &Subscription::session_id);
  if (known == subscriptions_.end() || known->fog != fog ||
      status.state == SubscriptionState::challenged) {
    return;
  }
  known->secondary_limit = status.secondary_limit;
  if (status.state != SubscriptionState::accepted) {
    if (known->is_accepted && !known->has_ended) {
      shortage_end_time_ = never;
      has_ended_lost_source_ = true;
    }
    end_subscription(now, *known);
    if (status.state != SubscriptionState::ending) subscriptions_.erase(known);
  } else if (std::exchange(known->has_ended, false)) {
    live_sessions_[status.session_id] = false;  // The source counts again from its next stripe.
  } else if (!std::exchange(known->is_accepted, true)) {
    confirm_subscription(now, status.session_id);
  }
}

DeliveredStripes PlayerSupply::release_chunk(TrackId track, SequenceNumber sequence,
                                             bool is_archived) {
  auto& deliveries = is_archived ? archived_deliveries_ : deliveries_;
  const auto epoch = deliveries.find({sequence.get_epoch(), track});
  if (epoch == deliveries.end()) return {};
  ChunkDelivery& delivery = epoch->second[sequence.value % epoch->second.size()];
  const auto age = static_cast<std::int16_t>(delivery.low_sequence - sequence.value);
  if (age < 0 || delivery.count == 0) return {};
  if (age > 0) return {.parity_count = data_stripe_count};
  const StripeIndexSet stripes = delivery.first_halves & delivery.second_halves;
  const auto data_mask =
      static_cast<StripeMask>((stripes & StripeIndexSet{all_data_stripes_mask}).to_ulong());
  return {data_mask, static_cast<std::uint32_t>((stripes >> data_stripe_count).count()),
          delivery.edge_mask, delivery.complete_time, delivery.decodable_time};
}

DeliveryTimes PlayerSupply::get_delivery_times(RunTime now, TrackId track,
                                               SequenceNumber sequence) const {
  const auto epoch = deliveries_.find({sequence.get_epoch(), track});
  if (epoch == deliveries_.end()) return {now, now};
  const ChunkDelivery& delivery = epoch->second[sequence.value % epoch->second.size()];
  if (delivery.low_sequence != static_cast<std::uint16_t>(sequence.value)) return {now, now};
  return {std::min(now, delivery.first_time), std::min(now, delivery.decodable_time),
          delivery.last_sender, delivery.is_last_repair};
}

SequenceNumber PlayerSupply::find_undecodable_chunk(TrackId track, SequenceNumber sequence) const {
  while (get_delivery_times(never, track, sequence).decodable_time != never)
    sequence = sequence.get_next();
  return sequence;
}

std::vector<SourceEnd> PlayerSupply::take_source_ends() {
  restored_count_ = 0;
  shortage_end_time_ = -never;
  has_ended_lost_source_ = false;
  return std::exchange(source_ends_, {});
}

bool PlayerSupply::has_unreplaced_loss(RunTime now, TrackId track) const {
  const bool is_stalled = has_stalled_chunk(now, track);
  const auto is_loss = [&](const Subscription& subscription) {
    return !subscription.has_ended &&
           (is_lost(now, subscription) || (is_stalled && is_slowed(now, subscription.fog)));
  };
  return (has_ended_lost_source_ || std::ranges::any_of(subscriptions_, is_loss)) &&
         list_working_stripes(now, is_stalled)[track].count() < data_stripe_count;
}

bool PlayerSupply::is_slowed(RunTime now, NodeIndex fog) const {
  return get_ratio_range(description_.nodes[fog].slowdowns, {now, now}).minimum < 1;
}

bool PlayerSupply::has_stalled_chunk(RunTime now, TrackId track) const {
  const Duration deadline = description_.playout_deadline;
  const auto is_stalled = [&](const ChunkDelivery& delivery) {
    return delivery.decodable_time == never && now - deadline < delivery.first_time &&
           delivery.first_time < now - deadline / 8;
  };
  return std::ranges::any_of(deliveries_, [&](const auto& entry) {
    return entry.first.second == track && std::ranges::any_of(entry.second, is_stalled);
  });
}

bool PlayerSupply::is_reachable(RunTime now, NodeIndex server) const {
  return !is_ever_unreachable(description_.nodes[server], Role::player, now, now);
}

bool PlayerSupply::is_lost(RunTime now, const Subscription& subscription) const {
  return subscription.is_silent ||
         ((subscription.is_accepted || live_sessions_[subscription.session_id]) &&
          !is_reachable(now, subscription.fog));
}

TrackMap<PlayerSupply::StripeIndexSet> PlayerSupply::list_working_stripes(
    RunTime now, bool omits_slowed_nodes) const {
  TrackMap<StripeIndexSet> stripes;
  for (const DirectSource& source : direct_sources_) {
    if (is_reachable(now, source.edge)) stripes[source.track] |= StripeIndexSet{source.mask};
  }
  for (const Subscription& source : subscriptions_) {
    if (!source.has_ended && live_sessions_[source.session_id] && is_reachable(now, source.fog) &&
        !(omits_slowed_nodes && is_slowed(now, source.fog))) {
      StripeIndexSet& indices = stripes[get_subscription_track(source.session_id)];
      const std::uint32_t count = std::min(source.secondary_count, source.secondary_limit);
      for (std::uint32_t position = 0; position <= count; ++position)
        indices.set(get_secondary_index(source.stripe_index, position));
    }
  }
  return stripes;
}

PlayerSupply::DirectSource& PlayerSupply::get_direct_source(NodeIndex edge) {
  const auto source = std::ranges::find(direct_sources_, edge, &DirectSource::edge);
  return source != direct_sources_.end() ? *source
                                         : direct_sources_.emplace_back(DirectSource{edge});
}

void PlayerSupply::replace_direct_source(RunTime now, const DirectSource& source) {
  const StripeMask ended_mask =
      std::exchange(get_direct_source(source.edge), source).mask & ~source.mask;
  if (ended_mask != 0) source_ends_.push_back({source.edge, ended_mask, now, never});
  check_restoration(now);
}

void PlayerSupply::end_subscription(RunTime now, Subscription& subscription) {
  if (std::exchange(subscription.has_ended, true)) return;
  has_ended_lost_source_ |= is_lost(now, subscription);
  source_ends_.push_back({subscription.fog, get_grant_mask(subscription.session_id), now, never,
                          subscription.replacement_time});
  check_restoration(now);
}

void PlayerSupply::check_restoration(RunTime now) {
  const auto lacks_replacement = [](const Subscription& subscription) {
    return subscription.is_silent && subscription.replacement_time == never;
  };
  const bool has_open_end = restored_count_ < source_ends_.size();
  if (!has_open_end && std::ranges::none_of(subscriptions_, lacks_replacement)) return;
  const TrackMap<StripeIndexSet> stripes = list_working_stripes(now, /*omits_slowed_nodes=*/false);
  if (std::ranges::all_of(
          stripes, [](const auto& entry) { return entry.second.count() < data_stripe_count; })) {
    return;
  }
  for (Subscription& subscription : subscriptions_) {
    if (lacks_replacement(subscription)) subscription.replacement_time = now;
  }
  if (!has_open_end) return;
  shortage_end_time_ = get_shortage_time(now);
  has_ended_lost_source_ = false;
  for (; restored_count_ < source_ends_.size(); ++restored_count_) {
    source_ends_[restored_count_].restore_time = now;
  }
}

}  // namespace fogrelay::checker
