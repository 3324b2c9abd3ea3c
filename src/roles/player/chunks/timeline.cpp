#include "roles/player/chunks/timeline.h"

#include "base/invariant.h"

namespace fogrelay::player {
namespace {

// Without an answer of an edge for this long, held skips count as chunks of the match.
constexpr Duration skip_hold_timeout = 5s;
constexpr std::size_t max_left_stripe_count = 1024;

void add_counters(PlaybackCounters& total, const PlaybackCounters& counters) {
  for (const auto member :
       {&PlaybackCounters::played_count, &PlaybackCounters::skipped_count,
        &PlaybackCounters::fog_byte_count, &PlaybackCounters::edge_byte_count,
        &PlaybackCounters::stripe_count, &PlaybackCounters::corrupt_count,
        &PlaybackCounters::refused_skip_count, &PlaybackCounters::corrupt_skip_count}) {
    total.*member += counters.*member;
  }
  for (std::size_t index = 0; index < total.evidence_counts.size(); ++index)
    total.evidence_counts.at(index) += counters.evidence_counts.at(index);
}

}  // namespace

Timeline::Timeline(const ClusterInfo& cluster, const PlayerHooks& hooks, Network& network,
                   Random& random, PlayerOutput& output)
    : cluster_(cluster),
      hooks_(hooks),
      output_(output),
      current_{std::make_unique<Subscription>(cluster.initial_track_id, cluster, hooks,
                                              static_cast<PlayerOutput&>(*this))},
      fog_(cluster.settings, network, random, get_stream(), get_assembler()) {}

void Timeline::select_track(TimePoint now, TrackId track_id) {
  check_invariant(!has_released_, "only a switch changes the track of a player that has released");
  append_segment(now, track_id);
  previous_ = {};
}

void Timeline::switch_track(TimePoint now, const TrackSwitch& offer, TimePoint receive_time,
                            Duration rtt) {
  check_invariant(
      find_previous() == nullptr && get_assembler().get_next_sequence() <= offer.end_sequence,
      "a switch starts at or after the position of the only subscription");
  report_held_skips();
  has_switched_ = true;
  if (offer.has_gap) current_.gap_sequence = offer.end_sequence;
  const TrackId left_id = get_stream().get_track_id();
  left_tracks_[left_id] = {StripeReceiver{left_id},
                           std::max(offer.end_sequence, get_stream().get_confirmed_sequence())};
  left_tracks_.erase(offer.status.track_id);
  get_current().set_end_sequence(now, offer.end_sequence);
  append_segment(now, offer.status.track_id);
  get_assembler().set_paused(true);
  get_current().get_start().record_switch(receive_time, offer.status.start_sequence);
  get_current().handle_status(receive_time, offer.status, rtt);
  for (const LeftStripe& stripe : left_stripes_) {
    if (stripe.header.track_id == offer.status.track_id)
      get_assembler().add_stripe(now, {stripe.header, stripe.data}, stripe.node_id);
  }
  finish_previous(now);
}

void Timeline::append_segment(TimePoint now, TrackId track_id) {
  previous_ =
      std::exchange(current_, {std::make_unique<Subscription>(track_id, cluster_, hooks_,
                                                              static_cast<PlayerOutput&>(*this))});
  get_stream().copy_clock(find_previous()->get_stream());
  fog_.change_track(now, get_stream(), get_assembler());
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
  const auto& [header, data] = received->stripe;
  if (header.track_id != get_stream().get_track_id() &&
      left_stripes_.size() < max_left_stripe_count)
    left_stripes_.push_back({now, header, {data.begin(), data.end()}, received->node_id});
  for (Subscription* subscription : {find_previous(), &get_current()}) {
    if (subscription != nullptr && subscription->get_stream().get_track_id() == header.track_id)
      subscription->get_assembler().add_stripe(now, received->stripe, received->node_id);
  }
}

SequenceNumber Timeline::get_discarded_sequence(TrackId track_id) const {
  const auto entry = left_tracks_.find(track_id);
  return entry == left_tracks_.end() ? SequenceNumber{} : entry->second.discarded_sequence;
}

void Timeline::set_match_end(TimePoint now, SequenceNumber end_sequence) {
  // An admitted player may have lost contact before its first keyframe.
  StartSelector& start = get_current().get_start();
  if (start.get_playback_position() <= get_stream().get_expired_sequence())
    start.search_keyframe(now);
  if (std::exchange(current_.match_end_sequence, end_sequence) == end_sequence) return;
  held_skips_.erase(held_skips_.lower_bound(end_sequence), held_skips_.end());
  get_current().set_end_sequence(now, end_sequence);
}

bool Timeline::has_unreleased_chunks() const {
  return find_previous() != nullptr ||
         (get_assembler().is_started() && !get_assembler().is_finished());
}

void Timeline::end_match(TimePoint now) {
  if (find_previous() != nullptr) finish_previous(now);
  get_assembler().hold_keyframes({UINT64_MAX});
  get_assembler().release_chunks(now);
  if (current_.match_end_sequence && has_unreleased_chunks()) get_current().expire_chunks(now);
  report_held_skips();
}

void Timeline::report_held_skips(SequenceNumber last_sequence) {
  while (!held_skips_.empty() && held_skips_.begin()->first <= last_sequence) {
    const auto skip = held_skips_.extract(held_skips_.begin());
    output_.report_skip(skip.key(), skip.mapped());
  }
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
  report_held_skips(get_stream().get_match_sequence());
  if (now >= hold_end_time_ && !get_stream().has_break_chunk()) report_held_skips();
  hold_end_time_ =
      held_skips_.empty() ? TimePoint::max() : std::min(hold_end_time_, now + skip_hold_timeout);
  if (find_previous() == nullptr) get_current().report_gap(now);
  if (!get_assembler().is_started()) start_time_ = now;
}

void Timeline::finish_previous(TimePoint now) {
  ChunkAssembler& assembler = find_previous()->get_assembler();
  assembler.run_tick(now);
  if (assembler.is_started() && !assembler.is_finished()) {
    // Every chunk of the previous track is older than the first one of the current track. No
    // request can be answered in the last half round trip, so a skip may be that early.
    const Duration deadline = cluster_.settings.playout_deadline;
    const Duration max_advance = std::min(get_stream().get_min_rtt() / 2, deadline / 8);
    const std::optional<TimePoint> origin_time = get_assembler().find_held_origin_time();
    if (now < (origin_time ? *origin_time - max_advance : switch_time_) + deadline) return;
    find_previous()->expire_chunks(now);
  }
  if (previous_.gap_sequence)
    report_notice(PlayerNotice::gap, std::to_string(previous_.gap_sequence->value));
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

PlaybackCounters Timeline::get_counters() const {
  PlaybackCounters counters = earlier_counters_;
  add_counters(counters, get_assembler().get_counters());
  if (Subscription* previous = find_previous())
    add_counters(counters, previous->get_assembler().get_counters());
  return counters;
}

void Timeline::play_chunk(const PlayedChunk& chunk) {
  const RenditionChange rendition = report_front_rendition();
  PlayedChunk labeled_chunk = chunk;
  labeled_chunk.track_id = rendition.track_id;
  labeled_chunk.can_switch = rendition.can_switch;
  has_released_ = true;
  report_held_skips();
  output_.play_chunk(labeled_chunk);
}

void Timeline::report_skip(SequenceNumber sequence, SkipReason reason) {
  report_front_rendition();
  has_released_ = true;
  if (find_previous() != nullptr) return output_.report_skip(sequence, reason);
  held_skips_.emplace(sequence, reason);
  report_held_skips(reason == SkipReason::corrupt ? sequence : get_stream().get_match_sequence());
  if (!held_skips_.empty()) get_assembler().report_gap(held_skips_.begin()->first);
}

void Timeline::report_notice(PlayerNotice notice, std::string_view detail) {
  report_front_rendition();
  output_.report_notice(notice, detail);
}

RenditionChange Timeline::report_front_rendition() {
  Segment& front = find_previous() != nullptr ? previous_ : current_;
  if (front.rendition && !std::exchange(front.is_reported, true)) {
    earlier_counters_.switch_reason = front.rendition->reason;
    output_.report_rendition(*front.rendition);
  }
  return front.rendition.value_or(
      RenditionChange{.track_id = front.subscription->get_stream().get_track_id()});
}

}  // namespace fogrelay::player
