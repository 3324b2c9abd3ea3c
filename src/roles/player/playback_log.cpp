#include "roles/player/playback_log.h"

#include <algorithm>
#include <utility>

namespace fogrelay::player {
namespace {

// No session starts this long before the last played frame, so a timestamp that does has been
// reset.
constexpr Duration max_overlap = 10s;

// Over an hour. It bounds the effect of a forged reply from a node on the path.
constexpr std::uint32_t max_cutoff_chunk_count = 100'000;

// Late replies arrive in bursts, and the margin grows by this much for each burst at most.
constexpr Duration max_rtt_margin_step = 250ms;

// `time` minus `reference` in the 31 bits of a switch point.
Duration subtract_media_times(MediaTime time, MediaTime reference) {
  return (MediaTime{time.tick_count * 2} - MediaTime{reference.tick_count * 2}) / 2;
}

}  // namespace

void PlaybackLog::advance_time(TimePoint now) {
  now_ = std::max(now_, now);
  if (overlap_end_time_ && now >= *overlap_end_time_) overlap_end_time_.reset();
  if (has_early_skips()) log_overdue_chunks();
}

TimePoint PlaybackLog::get_next_timeout() const {
  TimePoint timeout = infinite_future;
  for (const MissedRange& range : missed_.get_found_chunks())
    timeout = std::min(timeout, range.max_deadline);
  return timeout;
}

void PlaybackLog::play_chunk(const StreamInfo& stream, const ChunkHeader& header,
                             PlayedChunk chunk) {
  select_track(stream.get_track_id());
  if (is_repeated(chunk.sequence)) {
    needs_keyframe_ = !position_.is_set();
    return;
  }
  if (needs_keyframe_ && !chunk.random_access_offset) return;
  advance_position(chunk.sequence);
  if (!match_epoch_) match_epoch_ = chunk.sequence.get_epoch();
  played_deadline_ = get_max_deadline() - chunk.delay;
  missed_.limit_deadlines(track_id_, chunk.sequence, played_deadline_ + stream.get_clock_error());
  resolve_ranges(stream);
  is_closed_ |= !output_.accepts_chunks();
  if (is_closed_) return;
  resume_sequences_.clear();
  chunk.track_id = track_id_;
  chunk.can_switch = can_switch_;
  chunk.is_discontinuity |= std::exchange(has_discontinuity_, false) && has_played();
  needs_keyframe_ = is_in_gap_ = false;
  played_track_id_ = track_id_;
  late_end_ = position_;
  // A switch point is a presentation time, which may follow the next frames' decoding times.
  if (header.switch_point) played_media_time_ = MediaTime{*header.switch_point};
  if (header.media_time) {
    const Duration step =
        subtract_media_times(*header.media_time, played_media_time_.value_or(*header.media_time));
    if (step >= 0us || step < -max_overlap) played_media_time_ = header.media_time;
  }
  ++counters_.played_count;
  reporter_.add_play();
  counters_.fog_byte_count += chunk.fog_bytes;
  counters_.edge_byte_count += chunk.edge_bytes;
  output_.play_chunk(chunk);
}

void PlaybackLog::skip_chunk(const StreamInfo& stream, SequenceNumber sequence, SkipCause cause) {
  select_track(stream.get_track_id());
  if (is_repeated(sequence)) return;
  advance_position(sequence);
  add_range(sequence, position_, cause);
  missed_.add_expired_chunk(track_id_, sequence);
  resolve_ranges(stream);
  const std::vector<MissedRange>& ranges = missed_.get_ranges();
  if (!ranges.empty() && ranges.back().end == position_) emit_gap(ranges.back().first);
}

void PlaybackLog::report_gap(const StreamInfo& stream, SequenceNumber first_sequence) {
  select_track(stream.get_track_id());
  emit_gap(first_sequence);
}

void PlaybackLog::pass_range(const StreamInfo& stream, SequenceNumber first, SequenceNumber end) {
  select_track(stream.get_track_id());
  if (is_repeated(end) || position_ == end) return;  // An earlier session has passed the range.
  if (is_repeated(first)) first = resume_sequences_.at(track_id_).get_next();
  if (position_.is_set()) {
    has_discontinuity_ |= position_ < first;
    if (position_ < end) first = position_;
    position_ = end;
  } else {
    missed_.limit_ranges(track_id_, first);
    late_end_ = std::min(late_end_, first);
  }
  add_range(first, end);
  resolve_ranges(stream);
}

void PlaybackLog::resolve_ranges(const StreamInfo& stream) {
  if (!has_open_range() && !has_early_skips()) return;
  missed_.add_expired_chunk(stream.get_track_id(), stream.get_expired_sequence());
  bound_ = {stream.get_track_id(), match_.value_or(MatchId{}), stream.get_match_sequence()};
  index_.add_chunk(bound_.track_id, stream.get_verified_sequence(), stream.get_verified_key_id());
  log_missed_chunks();
}

void PlaybackLog::add_named_chunk(TrackId track_id, SequenceNumber sequence) {
  missed_.add_named_chunk({track_id, match_.value_or(MatchId{}), sequence});
  log_overdue_chunks();
}

void PlaybackLog::set_rendition(const RenditionChange& rendition) {
  pending_renditions_[rendition.track_id] = rendition;
}

void PlaybackLog::update_index(const IndexUpdate& update, std::span<const Key256> origin_keys) {
  if (update.kind != ChainKind::span) return;
  if (index_.apply_update(update, origin_keys) || has_open_range()) log_missed_chunks();
}

std::vector<IndexRequest> PlaybackLog::make_index_requests(TrackId track_id,
                                                           SequenceNumber position) const {
  return complete_index_requests(
      {{.track_id = track_id, .position = position.is_set() ? position : live_position}});
}

std::vector<IndexRequest> PlaybackLog::make_open_range_requests(Duration rtt) const {
  if (!awaits_cutoff()) return complete_index_requests({});
  std::vector<IndexRequest> requests =
      make_index_requests(cutoff_->position.track_id, cutoff_->position.sequence);
  requests.front().expiry_age = now_ - cutoff_->time + rtt + cutoff_->rtt_margin;
  requests.front().query_nonce = cutoff_->nonce + requests.front().expiry_age.count();
  return requests;
}

std::vector<IndexRequest> PlaybackLog::complete_index_requests(
    std::vector<IndexRequest> requests) const {
  const auto add_position = [&](TrackId other_id, SequenceNumber sequence) {
    const auto request = std::ranges::find(requests, other_id, &IndexRequest::track_id);
    if (request != requests.end()) {
      request->position = std::min(request->position, sequence);
    } else if (requests.size() < max_index_request_count) {
      requests.push_back({.track_id = other_id, .position = sequence});
    }
  };
  if (is_position_inherited_) add_position(track_id_, position_);
  for (auto range = missed_.get_ranges().rbegin(); range != missed_.get_ranges().rend(); ++range) {
    if (!range->is_indexed) add_position(range->track_id, range->first);
  }
  for (IndexRequest& request : requests)
    request = index_.make_request(request.track_id, request.position);
  return requests;
}

void PlaybackLog::start_match(const MatchId& match) {
  if (match_ && !match_->covers_match(match)) end_match();
  if (match_ != match) match_epoch_.reset();
  is_between_matches_ = false;
  match_ = match;
}

void PlaybackLog::end_match() {
  is_between_matches_ = true;
  suspended_position_ = {};
  if (position_.is_set()) {
    // A session ends its own match only after the deadline of its last chunk.
    const TimePoint max_deadline = is_position_inherited_ ? get_max_deadline() : infinite_past;
    add_range({.track_id = track_id_,
               .match = match_.value_or(MatchId{}),
               .first = position_,
               .end = unbounded_end,
               .awaits_match_end = true,
               .max_deadline = max_deadline});
    const RangeResolution resolution = find_chunks(track_id_, position_);
    if (resolution.open_sequence || resolution.has_unknown_chunks) emit_gap(position_);
  }
  match_.reset();
  clear_position();
  log_missed_chunks();
}

void PlaybackLog::end_session(TimePoint overlap_end_time) {
  resume_sequences_ = released_sequences_;
  overlap_end_time_ = overlap_end_time;
  is_position_inherited_ = position_.is_set();
  // The next session may have another track, and the skips before position_ are not its own.
  if (position_.is_set()) late_end_ = position_;
  has_discontinuity_ |= !position_.is_set();
  pending_renditions_.clear();
  can_switch_ = is_in_gap_ = false;
}

void PlaybackLog::suspend_log(std::uint64_t nonce) {
  const SequenceNumber position = position_.is_set() ? position_ : gap_sequence_;
  if (!position.is_set()) return;
  if (now_ >= played_deadline_) {
    cutoff_ = {.position = {track_id_, position},
               .match = match_.value_or(MatchId{}),
               .nonce = nonce,
               .time = now_};
  }
  if (has_played()) suspended_position_ = position;
  is_in_gap_ = false;
  clear_position();
}

void PlaybackLog::resolve_cutoff(const IndexUpdate& update, std::span<const Key256> origin_keys) {
  if (!cutoff_) return;
  const std::uint64_t age_us = update.query_nonce - cutoff_->nonce;
  if (age_us > static_cast<std::uint64_t>(2 * max_expiry_age.count())) return;
  // An edge subtracts expiry_age from the query's arrival time. If the query has waited, as in a
  // browser's handshake, the reply may name chunks that were due only after the cutoff.
  if (const Duration excess = now_ - cutoff_->time - Duration{age_us}; excess > 0us) {
    if (now_ - cutoff_->margin_time < max_rtt_margin_step) return;
    cutoff_->margin_time = now_;
    cutoff_->rtt_margin += std::min(excess, max_rtt_margin_step);
    return;
  }
  auto& [track_id, first] = cutoff_->position;
  const SequenceNumber last = update.checkpoint.sequence;
  if (update.track_id != track_id || !last.is_set()) return;
  const std::uint32_t first_index = last.get_epoch() == first.get_epoch() ? first.get_index() : 0;
  if (last >= first && last.get_index() - first_index > max_cutoff_chunk_count) return;
  cutoff_->is_answered = true;
  if (last >= first) {
    add_range(
        {.track_id = track_id, .match = cutoff_->match, .first = first, .end = last.get_next()});
    first = last.get_next();
    released_sequences_[track_id] = std::max(released_sequences_[track_id], last);
    resume_sequences_[track_id] = std::max(resume_sequences_[track_id], last);
  }
  update_index(update, origin_keys);
}

void PlaybackLog::start_track(const StreamInfo& stream, SequenceNumber sequence) {
  if (stream.get_track_id() == track_id_) return;
  select_track(stream.get_track_id());
  late_end_ = position_ = sequence;
}

void PlaybackLog::clear_position() {
  has_discontinuity_ |= std::exchange(is_position_inherited_, false);
  position_ = gap_sequence_ = {};
  left_position_.reset();
  late_end_ = unbounded_end;
}

bool PlaybackLog::has_played_media(const ChunkHeader& header) const {
  if (!overlap_end_time_ || !played_media_time_ || !header.switch_point ||
      header.track_id == played_track_id_) {
    return false;
  }
  const Duration overlap = subtract_media_times(*played_media_time_, {*header.switch_point});
  return overlap >= 0us && overlap <= max_overlap;
}

bool PlaybackLog::precedes_match(TrackId track_id, SequenceNumber sequence) const {
  const IndexRecord* span = index_.get_chain(track_id).find_record(sequence);
  return span != nullptr && match_ && span->match.serial < match_->serial;
}

void PlaybackLog::select_track(TrackId track_id) {
  if (track_id != track_id_) {
    // No server knows which chunk of the previous session's track precedes the new one's first.
    if (is_position_inherited_) {
      emit_gap(position_);
      left_position_ = {track_id_, position_};
    }
    const std::optional<TrackPosition> left_position = left_position_;
    clear_position();
    can_switch_ = is_in_gap_ = false;
    track_id_ = track_id;
    if (left_position && left_position->track_id == track_id) {
      late_end_ = position_ = left_position->sequence;
      is_position_inherited_ = true;
    } else {
      left_position_ = left_position;
    }
  }
  if (const auto rendition = pending_renditions_.extract(track_id)) {
    can_switch_ = rendition.mapped().can_switch;
    counters_.switch_reason = rendition.mapped().reason;
    output_.report_rendition(rendition.mapped());
  }
}

// A new session may start at a keyframe that the previous one has played. After the overlap, a
// lower epoch is that of an origin that has lost its state.
bool PlaybackLog::is_repeated(SequenceNumber sequence) const {
  const auto entry = resume_sequences_.find(track_id_);
  return entry != resume_sequences_.end() && sequence <= entry->second &&
         (overlap_end_time_ || sequence.get_epoch() == entry->second.get_epoch());
}

void PlaybackLog::advance_position(SequenceNumber sequence) {
  if (!position_.is_set()) {
    cutoff_.reset();
    if (const SequenceNumber first = std::exchange(suspended_position_, {});
        first.is_set() && first != sequence)
      emit_gap(first);
    missed_.limit_ranges(track_id_, sequence);
    late_end_ = std::min(late_end_, sequence);
  } else if (position_ != sequence) {
    has_discontinuity_ = true;
    if (position_.get_epoch() < sequence.get_epoch()) emit_gap(position_);
    add_range(position_, sequence);
  }
  released_sequences_[track_id_] = sequence;
  position_ = sequence.get_next();
  is_position_inherited_ = false;
  left_position_.reset();
}

void PlaybackLog::add_range(SequenceNumber first, SequenceNumber end, SkipCause cause) {
  add_range({.track_id = track_id_,
             .match = match_.value_or(MatchId{}),
             .first = first,
             .end = end,
             .cause = cause,
             .max_deadline = get_max_deadline()});
}

void PlaybackLog::add_range(const MissedRange& range) {
  const std::optional<MissedRange> dropped_range = missed_.add_range(range);
  if (!dropped_range) return;
  ++counters_.dropped_range_count;
  output_.report_notice(PlayerNotice::gap, std::to_string(dropped_range->first.value));
}

bool PlaybackLog::has_lowered_serial(const IndexRecord& span) const {
  return match_ && match_epoch_ && span.first_sequence.get_epoch() > *match_epoch_ &&
         span.match.stream_id == match_->stream_id && span.match.serial < match_->serial;
}

std::optional<MatchId> PlaybackLog::find_published_match() const {
  const IndexRecord* span = index_.get_chain(track_id_).find_newest_record();
  return span != nullptr && has_lowered_serial(*span) ? span->match.get_match() : match_;
}

// Servers that have lost their state count the serials anew, and match_ would cover their break.
// The match continues under the serial before that break, once its earlier chunks are released.
void PlaybackLog::follow_lowered_serial() {
  if (!match_ || !match_epoch_ || position_.get_epoch() <= *match_epoch_) return;
  const RecordChain& chain = index_.get_chain(track_id_);
  const auto end = std::ranges::find_if(chain.get_records(), [&](const auto& entry) {
    return has_lowered_serial(entry.second) && is_break(entry.second.match);
  });
  if (end == chain.get_records().end()) return;
  const auto start = std::ranges::find_if(
      chain.get_records(), [&](const auto& entry) { return has_lowered_serial(entry.second); });
  const auto first = SequenceNumber::from_parts(start->second.first_sequence.get_epoch(), 0);
  if (position_ < first) return;
  const MatchId match = end->second.match.get_match();
  missed_.replace_match(*match_, match, first);
  if (bound_.match == match_) bound_.match = match;
  match_ = match;
  match_epoch_ = end->second.first_sequence.get_epoch();
}

void PlaybackLog::log_missed_chunks() {
  follow_lowered_serial();
  missed_.resolve_ranges(index_, bound_);
  log_overdue_chunks();
}

void PlaybackLog::log_overdue_chunks() {
  for (const MissedRange& range : missed_.take_overdue_chunks(now_)) emit_skips(range);
}

void PlaybackLog::emit_skips(const MissedRange& range) {
  SequenceNumber& released_sequence = released_sequences_[range.track_id];
  released_sequence = std::max(released_sequence, {range.end.value - 1});
  for (SequenceNumber sequence = range.first; sequence < range.end; ++sequence.value)
    emit_skip(range.track_id, sequence, range.cause);
}

void PlaybackLog::emit_skip(TrackId track_id, SequenceNumber sequence, SkipCause cause) {
  if (is_closed_) return;
  if (track_id == track_id_) left_position_.reset();
  ++counters_.skipped_count;
  ++counters_.evidence_counts.at(static_cast<std::size_t>(cause.evidence));
  reporter_.add_skip(cause.reason);
  if (track_id == track_id_ && sequence >= late_end_) {
    output_.report_skip(sequence, cause.reason);
  } else {
    output_.report_late_skip(track_id, sequence, cause.reason);
  }
}

void PlaybackLog::emit_gap(SequenceNumber first_sequence) {
  if (std::exchange(is_in_gap_, true)) return;
  gap_sequence_ = first_sequence;
  output_.report_notice(PlayerNotice::gap, std::to_string(first_sequence.value));
}

}  // namespace fogrelay::player
