#include "roles/fog/forwarder.h"

#include <algorithm>

#include "policy/capacity.h"

namespace fogrelay::fog {
namespace {

constexpr std::size_t max_stored_count = 4096;
constexpr std::uint64_t max_backfill_count = 64;  // In chunks.
constexpr int min_outage_count = 4;
constexpr std::int64_t live_priority_spacing = 5;  // In chunk intervals.
// Both are of the playout deadline. The substitutes of a chunk above the first age precede the live
// stripes, until those have reached the second.
constexpr double urgent_age_ratio = 0.5;
constexpr double max_displacement_ratio = 0.35;
constexpr double spare_burst_seconds = 0.5;

// Spreads each subscriber's omissions evenly over chunks, and each chunk's over subscribers.
bool should_omit(const Subscriber& subscriber, SequenceNumber sequence, double share) {
  constexpr std::uint64_t golden_ratio_step = 40'503;  // 2^16 divided by the golden ratio.
  const auto phase = static_cast<std::uint16_t>(
      sequence.value * golden_ratio_step + read_big_endian<std::uint16_t>(subscriber.key.data()));
  return phase < share * UINT16_MAX;
}

}  // namespace

Forwarder::Forwarder(const Settings& settings, PacedNetwork& network, const FeedTracks& tracks,
                     SubscriberTable& table)
    : settings_(settings),
      network_(network),
      tracks_(tracks),
      table_(table),
      substitutes_(settings.playout_deadline,
                   [this](TrackId track_id, SequenceNumber sequence, std::uint8_t index) {
                     const StoredStripe* stripe = find_stripe(track_id, sequence, index);
                     return stripe == nullptr ? std::nullopt : std::optional{stripe->arrival_time};
                   }) {}

void Forwarder::set_stream(TimePoint now, double slot_rate, double drain_share) {
  drain_share_ = drain_share;
  const SlotUsage& usage = table_.get_usage();
  const double load = usage.get_load(&SubscriptionCounts::served);
  const double chunk_seconds =
      usage.sum_weights(&SubscriptionCounts::served, [&](const FeedTrack& track) {
        return usage.get_size(track) * to_seconds(track.chunk_interval);
      });
  chunk_interval_ =
      load > 0 ? from_seconds(chunk_seconds / load) : tracks_.get_primary().chunk_interval;
  spare_upload_.set_planned_rate(now, slot_rate * load);
  const double spare_rate = spare_upload_.get_rate(network_.get_rate());
  const double burst_seconds = std::max(spare_burst_seconds, 2 * to_seconds(chunk_interval_));
  spare_bucket_.set_limits(now, spare_rate, spare_rate * burst_seconds);
}

void Forwarder::add_stripe(TimePoint now, const Stripe& stripe) {
  const SequenceNumber sequence = stripe.header.sequence;
  const TrackId track_id = stripe.header.track_id;
  if (find_stripe(track_id, sequence, stripe.header.stripe_index) != nullptr) return;
  auto stored = std::ranges::find_if(stripes_, [&](const StoredStripe& candidate) {
    return !candidate.queued_size && now - candidate.arrival_time > settings_.playout_deadline;
  });
  if (stored == stripes_.end()) {
    if (stripes_.size() == max_stored_count) return;
    stored = stripes_.emplace(stored);
  }
  SequenceNumber& highest = highest_sequences_[{track_id, stripe.header.stripe_index}];
  highest = std::max(highest, sequence);
  stored->header = stripe.header;
  stored->arrival_time = stored->delivery_time = now;
  stored->next_subscriber_index = 0;
  stored->data.assign(stripe.data.begin(), stripe.data.end());
  stripe_size_ = stripe.data.size();
  substitutes_.record_arrival(stripe.header);
  next_timeout_ = std::min(next_timeout_, now);
  std::vector<Subscriber>& subscribers = table_.get_subscribers();
  const auto is_receiver = [&](const Subscriber& subscriber) {
    return subscriber.is_served() && subscriber.track_id == track_id &&
           subscriber.receives_stripe(stripe.header.stripe_index);
  };
  const std::size_t receiver_count = std::ranges::count_if(subscribers, is_receiver);
  const std::size_t size = receiver_count * stripe.data.size();
  spare_upload_.add_load(receiver_count * get_stripe_wire_size(settings_, sequence,
                                                               stripe.data.size(),
                                                               ipv4_udp_overhead));
  // Edges may have replaced a late stripe, so a full node sends it only on request.
  if (stored->header.is_repair &&
      !spare_bucket_.try_consume_tokens(now, static_cast<double>(size))) {
    return;
  }
  stored->queued_size = size;
  queued_size_ += size;
  const auto position = std::ranges::find_if(queue_, [&](std::size_t index) {
    const StripeHeader& queued = stripes_[index].header;
    return queued.track_id == track_id && queued.sequence > sequence;
  });
  queue_.insert(position, static_cast<std::size_t>(stored - stripes_.begin()));
}

void Forwarder::add_retransmissions(TimePoint now, const RetransmitRequest& request) {
  Subscriber& subscriber = table_.get_subscribers()[request.subscriber_index];
  // The other subscribers learn that an outage has ended only from a new stripe.
  if (std::popcount(request.mask) >= min_outage_count &&
      now > live_priority_end_time_ + live_priority_spacing * chunk_interval_)
    live_priority_end_time_ = now + chunk_interval_;
  SequenceNumber sequence = request.sequence;
  for (std::uint64_t mask = request.mask; mask != 0; mask >>= 1, ++sequence.value) {
    if ((mask & 1) == 0) continue;
    const StoredStripe* stripe =
        find_stripe(subscriber.track_id, sequence, subscriber.stripe_index);
    if (stripe == nullptr) continue;
    const bool is_in_flight =
        now < stripe->delivery_time ||
        (stripe->queued_size && request.subscriber_index >= stripe->next_subscriber_index);
    if (is_in_flight || subscriber.get_request_flag(sequence) ||
        !charge_retransmission(now, subscriber, *tracks_.find_track(subscriber.track_id)))
      continue;
    subscriber.get_request_flag(sequence) = true;
    retransmissions_.push_back({sequence, request.subscriber_index});
    std::ranges::push_heap(retransmissions_, std::greater{}, &Retransmission::sequence);
    next_timeout_ = std::min(next_timeout_, now);
  }
}

SequenceNumber Forwarder::add_backfill(TimePoint now, const Backfill& backfill) {
  Subscriber& subscriber = table_.get_subscribers()[backfill.subscriber_index];
  const FeedTrack& track = *tracks_.find_track(subscriber.track_id);
  // The node knows a track that it has not held only from statuses, so the edge may have the chunk.
  if (backfill.start_sequence > track.latest_sequence && subscriber.secondary_count > 0)
    return backfill.start_sequence;
  if (!backfill.start_sequence.is_set() ||
      track.latest_sequence.value - backfill.start_sequence.value >= max_backfill_count) {
    return {};
  }
  SequenceNumber missing_sequence;
  for (auto sequence = backfill.start_sequence; sequence <= track.latest_sequence;
       ++sequence.value) {
    for (auto position = backfill.first_position; position <= subscriber.secondary_count;
         ++position) {
      const std::uint8_t index = get_secondary_index(subscriber.stripe_index, position);
      const StoredStripe* stripe = find_stripe(track.id, sequence, index);
      if (stripe != nullptr && stripe->queued_size &&
          backfill.subscriber_index >= stripe->next_subscriber_index) {
        continue;
      }
      if (!charge_retransmission(now, subscriber, track, table_.get_usage().get_size(track)))
        return missing_sequence;
      if (stripe != nullptr) {
        retransmissions_.push_back({sequence, backfill.subscriber_index, index});
        std::ranges::push_heap(retransmissions_, std::greater{}, &Retransmission::sequence);
        next_timeout_ = std::min(next_timeout_, now);
      } else if (!missing_sequence.is_set() &&
                 (position > 0 || !track.is_held || sequence < track.gaps.get_highest_sequence())) {
        missing_sequence = sequence;
      }
    }
  }
  return missing_sequence;
}

bool Forwarder::add_substitutes(TimePoint now, const SubscriberSubstitutes& substitutes,
                                std::vector<SubstituteRequest>& fetch_requests) {
  if (substitutes.requests.size() > max_substitute_request_count) return false;
  bool is_fetch_urgent = false;
  for (const SubstituteRequest& request : substitutes.requests) {
    const Subscriber& subscriber = table_.get_subscribers()[substitutes.subscriber_index];
    if (subscriber.retransmit_time > now ||
        !subscriber.find_substitute_session(request.track_id, request.stripe_index)) {
      continue;
    }
    is_fetch_urgent |=
        substitutes_.add_request(now, *tracks_.find_track(request.track_id), request,
                                 {substitutes.subscriber_index, subscriber.stripe_index,
                                  request.track_id != subscriber.track_id},
                                 fetch_requests);
    next_timeout_ = std::min(next_timeout_, now);
  }
  return is_fetch_urgent;
}

// A subscriber can draw the longest backlog at once. In the long run it gets a quarter more than
// its stripe from spare upload, and otherwise only as much as drains.
bool Forwarder::charge_retransmission(TimePoint now, Subscriber& subscriber, const FeedTrack& track,
                                      double slot_share) {
  const Duration max_backlog = get_discard_backlog(settings_);
  const TimePoint allowed_time = std::max(
      subscriber.retransmit_time, now - scale_duration(max_backlog, 1 / backlog_drain_ratio));
  if (allowed_time > now || get_backlog() > max_backlog) return false;
  // A subscriber that has stepped down has freed the upload for its previous track itself.
  const bool is_spare = track.stripe_rate > tracks_.find_track(subscriber.track_id)->stripe_rate ||
                        spare_bucket_.try_consume_tokens(now, static_cast<double>(stripe_size_));
  subscriber.retransmit_time =
      allowed_time +
      scale_duration(track.chunk_interval, slot_share * (is_spare ? 4 : 1 / backlog_drain_ratio));
  return true;
}

void Forwarder::send_stripes(TimePoint now) {
  const Duration deadline = settings_.playout_deadline;
  // Substitutes must not stop a subscription.
  const bool is_queue_overdue =
      !queue_.empty() && now - stripes_[queue_.front()].arrival_time >
                             scale_duration(deadline, max_displacement_ratio);
  bool can_continue =
      is_queue_overdue || send_substitutes(now, now - scale_duration(deadline, urgent_age_ratio));
  if (can_continue) can_continue = now < live_priority_end_time_ || send_retransmissions();
  if (can_continue) can_continue = send_queued_stripes(now);
  if (can_continue) can_continue = send_retransmissions();
  if (can_continue) can_continue = send_substitutes(now, now);
  next_timeout_ = can_continue ? infinite_future : network_.get_batch_time();
}

bool Forwarder::send_substitutes(TimePoint now, TimePoint max_chunk_time) {
  const auto send_substitute = [&](const SubstituteQueue::Job& job, std::size_t subscriber_index) {
    Subscriber& subscriber = table_.get_subscribers()[subscriber_index];
    const StoredStripe* stripe = find_stripe(job.track_id, job.sequence, job.stripe_index);
    const auto session_id = subscriber.find_substitute_session(job.track_id, job.stripe_index);
    if (stripe == nullptr || !session_id) return true;
    if (!can_send_stripe(subscriber, job.sequence, stripe->data.size())) return false;
    const FeedTrack& track = *tracks_.find_track(job.track_id);
    if (!charge_retransmission(now, subscriber, track, table_.get_usage().get_size(track)))
      return true;
    StripeHeader header = stripe->header;
    header.is_repair = true;
    header.session_id = *session_id;
    send_stripe(network_, subscriber.path.address, subscriber.key, settings_, header, stripe->data,
                subscriber.path.datagram_limit);
    ++retransmitted_count_;
    return true;
  };
  return substitutes_.send_stripes(now, max_chunk_time, std::ref(send_substitute));
}

bool Forwarder::send_queued_stripes(TimePoint now) {
  for (; !queue_.empty(); queue_.erase(queue_.begin())) {
    StoredStripe& stripe = stripes_[queue_.front()];
    if (!send_to_subscribers(now, stripe)) return false;
    queued_size_ -= std::exchange(stripe.queued_size, std::nullopt).value_or(0);
  }
  return true;
}

bool Forwarder::send_retransmissions() {
  for (; !retransmissions_.empty(); retransmissions_.pop_back()) {
    const Retransmission& oldest = retransmissions_.front();
    Subscriber& subscriber = table_.get_subscribers()[oldest.subscriber_index];
    const std::uint8_t index = oldest.backfill_index.value_or(subscriber.stripe_index);
    const StoredStripe* stripe = find_stripe(subscriber.track_id, oldest.sequence, index);
    if (stripe != nullptr && subscriber.is_served() && subscriber.receives_stripe(index)) {
      StripeHeader header = stripe->header;
      header.is_repair = !oldest.backfill_index;
      if (!send_to_subscriber(subscriber, header, stripe->data)) return false;
      ++retransmitted_count_;
    }
    subscriber.get_request_flag(oldest.sequence) = false;
    std::ranges::pop_heap(retransmissions_, std::greater{}, &Retransmission::sequence);
  }
  return true;
}

bool Forwarder::send_to_subscribers(TimePoint now, StoredStripe& stripe) {
  queue_delay_ = now - stripe.arrival_time;
  if (stripe.next_subscriber_index == 0) stripe.delivery_time = now + uplink_delay_;
  const Duration backlog = std::max(queue_delay_, get_backlog());
  const bool is_overflowing = backlog > get_discard_backlog(settings_);
  const bool is_backlogged = has_backlog();
  // The subscribers that have no slot lose their stripes before the others can. The estimator lags
  // a slow uplink, so a fault within the budget leaves a somewhat longer queue.
  const bool is_over_budget = backlog > get_max_backlog(settings_);
  has_exceeded_budget_ |= is_over_budget;
  StripeHeader header = stripe.header;
  // A stream below its planning rate drains the backlog of a keyframe or a peak by itself.
  const Duration max_offer_delay =
      std::max(2 * chunk_interval_,
               spare_upload_.is_below_plan() ? get_stream_backlog_limit(settings_) : 0us);
  // Half of the bucket remains for the requests that are on their way.
  header.has_spare_capacity =
      queue_delay_ < max_offer_delay &&
      spare_bucket_.get_token_count(now) >
          std::max(spare_bucket_.get_depth() / 2, static_cast<double>(2 * stripe.data.size()));
  const SequenceNumber next_sequence = header.sequence.get_next();
  drain_.add_queue_delay(now, queue_delay_, chunk_interval_);
  const bool should_drain =
      drain_.is_active() &&
      next_sequence < highest_sequences_[{header.track_id, header.stripe_index}] &&
      !header.is_repair;
  std::vector<Subscriber>& subscribers = table_.get_subscribers();
  for (std::size_t& index = stripe.next_subscriber_index; index < subscribers.size(); ++index) {
    Subscriber& subscriber = subscribers[index];
    if (!subscriber.is_served() || subscriber.track_id != header.track_id ||
        !subscriber.receives_stripe(header.stripe_index) ||
        header.sequence < subscriber.first_sequence) {
      continue;
    }
    if (is_overflowing || header.sequence == subscriber.omitted_sequence ||
        (is_backlogged && subscriber.is_revocable) ||
        (is_over_budget && subscriber.state == SubscriberState::ending)) {
      ++shed_count_;
      continue;
    }
    header.omits_next = should_drain && should_omit(subscriber, next_sequence, drain_share_);
    if (!send_to_subscriber(subscriber, header, stripe.data)) return false;
    if (header.omits_next) subscriber.omitted_sequence = next_sequence;
  }
  return true;
}

bool Forwarder::send_to_subscriber(const Subscriber& subscriber, StripeHeader header,
                                   ByteView data) {
  if (!can_send_stripe(subscriber, header.sequence, data.size())) return false;
  const Path& path = subscriber.path;
  header.session_id = subscriber.session_id;
  send_stripe(network_, path.address, subscriber.key, settings_, header, data, path.datagram_limit);
  return true;
}

bool Forwarder::can_send_stripe(const Subscriber& subscriber, SequenceNumber sequence,
                                std::size_t stripe_size) const {
  const Path& path = subscriber.path;
  return network_.can_send(get_stripe_wire_size(settings_, sequence, stripe_size,
                                                path.get_wire_overhead(), path.datagram_limit));
}

Duration Forwarder::get_backlog() const {
  const std::size_t size = queued_size_ + retransmissions_.size() * stripe_size_;
  return from_seconds(static_cast<double>(size) / std::max(1.0, network_.get_rate()));
}

std::optional<SequenceNumber> Forwarder::get_current_sequence(TrackId track_id) const {
  for (const std::size_t index : queue_) {
    if (stripes_[index].header.track_id == track_id) return stripes_[index].header.sequence;
  }
  return std::nullopt;
}

const Forwarder::StoredStripe* Forwarder::find_stripe(TrackId track_id, SequenceNumber sequence,
                                                      std::uint8_t index) const {
  const auto stripe = std::ranges::find_if(stripes_, [&](const StoredStripe& candidate) {
    return candidate.header.sequence == sequence && candidate.header.stripe_index == index &&
           candidate.header.track_id == track_id;
  });
  return stripe == stripes_.end() ? nullptr : &*stripe;
}

bool Forwarder::has_backlog() const {
  // A full node needs one chunk interval per chunk, and a keyframe or a peak adds to that.
  return queue_delay_ > chunk_interval_ + settings_.playout_deadline / 7;
}

}  // namespace fogrelay::fog
