#include "roles/player/chunks/timeline.h"

#include "base/invariant.h"

namespace fogrelay::player {
namespace {

constexpr std::size_t max_left_stripe_count = 1024;

void add_counters(AssemblyCounters& total, const AssemblyCounters& counters) {
  total.played_count += counters.played_count;
  total.skipped_count += counters.skipped_count;
  total.stripe_count += counters.stripe_count;
  total.corrupt_count += counters.corrupt_count;
}

}  // namespace

Timeline::Timeline(const ClusterInfo& cluster, const PlayerHooks& hooks, Network& network,
                   Random& random, PlaybackLog& log)
    : cluster_(cluster),
      hooks_(hooks),
      log_(log),
      current_{std::make_unique<Subscription>(cluster.initial_track_id, cluster, hooks, log_)},
      fog_(cluster.settings, network, random, get_stream(), get_assembler()) {}

void Timeline::select_track(TimePoint now, TrackId track_id) {
  check_invariant(!has_released(), "only a switch changes the track of a player that has released");
  append_segment(now, track_id);
  previous_ = {};
}

void Timeline::switch_track(TimePoint now, const TrackSwitch& offer, TimePoint receive_time,
                            Duration rtt) {
  check_invariant(
      find_previous() == nullptr && get_assembler().get_next_sequence() <= offer.end_sequence,
      "a switch starts at or after the position of the only subscription");
  has_switched_ = true;
  if (offer.has_gap) current_.gap_sequence = offer.end_sequence;
  const TrackId left_id = get_stream().get_track_id();
  left_tracks_[left_id] = {StripeReceiver{left_id},
                           std::max(offer.end_sequence, get_stream().get_confirmed_sequence())};
  // The player may return to a chunk after discarded_sequence, which only fog nodes have named.
  for (const auto& entry : get_assembler().get_chunks()) {
    if (entry.first <= get_discarded_sequence(left_id)) continue;
    entry.second.stripes.visit_fog_stripes([&](std::uint8_t index, ByteView data,
                                               std::uint64_t node_id) {
      add_left_stripe(now,
                      {{.sequence = entry.first, .stripe_index = index, .track_id = left_id}, data},
                      node_id);
    });
  }
  left_tracks_.erase(offer.status.track_id);
  // The first keyframe after the admission is due, even if no edge has named it.
  StartSelector& start = get_current().get_start();
  if (start.get_playback_position() < offer.end_sequence) start.search_keyframe(now);
  get_current().set_end_sequence(now, offer.end_sequence);
  // Nothing would release an earlier keyframe that the previous track still holds.
  get_assembler().hold_keyframes(offer.end_sequence);
  append_segment(now, offer.status.track_id, offer.status.start_sequence);
  get_assembler().set_paused(true);
  get_current().get_start().record_switch(offer.status.start_sequence);
  get_current().handle_status(receive_time, offer.status, rtt);
  for (const LeftStripe& stripe : left_stripes_) {
    if (stripe.header.track_id == offer.status.track_id)
      get_assembler().add_stripe(now, {stripe.header, stripe.data}, stripe.node_id);
  }
  finish_previous(now);
}

void Timeline::append_segment(TimePoint now, TrackId track_id, SequenceNumber start_sequence) {
  previous_ =
      std::exchange(current_, {std::make_unique<Subscription>(track_id, cluster_, hooks_, log_)});
  get_assembler().set_suspended(is_suspended_);
  get_stream().copy_clock(find_previous()->get_stream());
  fog_.change_track(now, get_stream(), get_assembler(), start_sequence);
  switch_time_ = start_time_ = now;
}

std::optional<Stripe> Timeline::handle_edge_stripe(TimePoint now, EdgeConnection& edge,
                                                   const StripePacket& packet) {
  if (Subscription* previous = find_previous()) previous->handle_edge_stripe(now, edge, packet);
  for (auto& [track_id, track] : left_tracks_) {
    if (!edge.has_keys() || packet.header.session_id != get_session_id(track_id)) continue;
    track.receiver.add_reference(track.discarded_sequence);
    if (const auto stripe = track.receiver.receive_packet(packet, edge.get_keys().tag_key))
      track.discarded_sequence = std::max(track.discarded_sequence, stripe->header.sequence);
  }
  return get_current().handle_edge_stripe(now, edge, packet);
}

void Timeline::handle_retired_stripe(TimePoint now, const StripePacket& packet) {
  const auto received = fog_.get_retired_sources().receive_packet(now, packet);
  if (!received) return;
  fog_.record_retired_stripe(now, *received);
  const StripeHeader& header = received->stripe.header;
  if (header.track_id != get_stream().get_track_id())
    add_left_stripe(now, received->stripe, received->node_id);
  for (Subscription* subscription : {find_previous(), &get_current()}) {
    if (subscription != nullptr && subscription->get_stream().get_track_id() == header.track_id)
      subscription->get_assembler().add_stripe(now, received->stripe, received->node_id);
  }
}

void Timeline::add_left_stripe(TimePoint now, const Stripe& stripe, std::uint64_t node_id) {
  if (left_stripes_.size() < max_left_stripe_count)
    left_stripes_.push_back(
        {now, stripe.header, {stripe.data.begin(), stripe.data.end()}, node_id});
}

SequenceNumber Timeline::get_discarded_sequence(TrackId track_id) const {
  const auto entry = left_tracks_.find(track_id);
  return entry == left_tracks_.end() ? SequenceNumber{} : entry->second.discarded_sequence;
}

void Timeline::set_match_end(TimePoint now, SequenceNumber end_sequence) {
  if (std::exchange(current_.match_end_sequence, end_sequence) == end_sequence) return;
  get_current().set_end_sequence(now, end_sequence);
}

bool Timeline::has_unreleased_chunks() const {
  return find_previous() != nullptr ||
         (get_assembler().is_started() && !get_assembler().is_finished());
}

void Timeline::release_overdue_chunks(TimePoint now) {
  for (Subscription* subscription : {find_previous(), &get_current()}) {
    if (subscription != nullptr) subscription->release_overdue_chunks(now);
  }
}

void Timeline::end_session(TimePoint now) {
  release_overdue_chunks(now);
  if (has_switched_ && find_previous() == nullptr && get_assembler().is_started())
    log_.start_track(get_stream(), get_assembler().get_next_sequence());
  // A late chunk may have ended a gap since the last tick.
  if (find_previous() == nullptr && log_.get_match()) get_current().report_gap(now);
}

void Timeline::end_match(TimePoint now) {
  if (find_previous() != nullptr) finish_previous(now);
  get_assembler().hold_keyframes({UINT64_MAX});
  get_assembler().release_chunks(now);
  if (current_.match_end_sequence && has_unreleased_chunks()) get_current().expire_chunks(now);
  log_.end_match();
}

void Timeline::handle_index_update(TimePoint now, const IndexUpdate& update,
                                   std::span<const Key256> origin_keys) {
  if (update.signed_records.empty() && !update.checkpoint.record_id.is_set()) return;
  log_.update_index(update, origin_keys);
  for (Subscription* subscription : {find_previous(), &get_current()}) {
    if (subscription != nullptr && !update.signed_records.empty() &&
        subscription->get_stream().get_track_id() == update.track_id) {
      subscription->get_assembler().add_indexed_chunks(now);
    }
  }
}

std::vector<IndexRequest> Timeline::make_index_requests() const {
  return log_.make_index_requests(get_stream().get_track_id(), find_match_position());
}

bool Timeline::needs_relayed_index(TimePoint now) const {
  return get_stream().is_status_stale(now) && log_.is_in_gap(get_stream().get_track_id());
}

SequenceNumber Timeline::find_match_position() const {
  const SequenceNumber position = get_current().get_start().get_playback_position();
  const SequenceNumber match_sequence = get_stream().get_match_sequence();
  return position.is_set() ? std::min(position, match_sequence) : match_sequence;
}

void Timeline::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  get_assembler().set_suspended(is_suspended);
  if (Subscription* previous = find_previous())
    previous->get_assembler().set_suspended(is_suspended);
}

void Timeline::forget_repairs() {
  get_assembler().forget_repairs();
  if (Subscription* previous = find_previous()) previous->get_assembler().forget_repairs();
}

void Timeline::run_tick(TimePoint now) {
  std::erase_if(left_stripes_, [&](const LeftStripe& stripe) {
    return now - stripe.receive_time > cluster_.settings.playout_deadline;
  });
  if (find_previous() != nullptr) finish_previous(now);
  get_assembler().run_tick(now);
  if (find_previous() == nullptr) get_current().report_gap(now);
  if (!get_assembler().is_started()) start_time_ = now;
}

void Timeline::finish_previous(TimePoint now) {
  ChunkAssembler& assembler = find_previous()->get_assembler();
  assembler.run_tick(now);
  if (assembler.is_started() && !assembler.is_finished()) {
    // Every chunk of the previous track is older than the first one of the current track.
    const std::optional<TimePoint> origin_time = get_assembler().find_held_origin_time();
    const TimePoint max_origin_time =
        origin_time ? std::min(switch_time_, *origin_time + get_stream().get_clock_error())
                    : switch_time_;
    if (now < max_origin_time + cluster_.settings.playout_deadline) return;
    find_previous()->expire_chunks(now);
  }
  if (previous_.gap_sequence) assembler.report_gap(*previous_.gap_sequence);
  add_counters(earlier_counters_, assembler.get_counters());
  previous_ = {};
  get_assembler().set_paused(false);
}

Duration Timeline::get_playback_delay(TimePoint now) const {
  const TimePoint origin_time = get_assembler().get_played_origin_time();
  return now - (origin_time != infinite_past ? origin_time : start_time_);
}

std::uint32_t Timeline::count_missing_stripes() const {
  return get_current().count_missing_stripes() +
         (find_previous() != nullptr ? find_previous()->count_missing_stripes() : 0);
}

AssemblyCounters Timeline::sum_assembly_counters() const {
  AssemblyCounters counters = earlier_counters_;
  add_counters(counters, get_assembler().get_counters());
  if (Subscription* previous = find_previous())
    add_counters(counters, previous->get_assembler().get_counters());
  return counters;
}

}  // namespace fogrelay::player
