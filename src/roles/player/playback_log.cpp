#include "roles/player/playback_log.h"

#include <utility>

#include "base/invariant.h"

namespace fogrelay::player {
namespace {

constexpr std::size_t max_open_range_count = 64;
// Edges that still lack an epoch's start after this time cannot fetch it any more.
constexpr Duration listing_timeout = 30s;
// Without an answer of an edge for this long, held skips count as chunks of the match.
constexpr Duration skip_hold_timeout = 5s;

}  // namespace

void PlaybackLog::play_chunk(const StreamInfo& stream, PlayedChunk chunk) {
  select_track(stream.get_track_id());
  if (is_repeated(chunk.sequence)) {
    needs_keyframe_ = !has_position();
    return;
  }
  if (needs_keyframe_ && !chunk.random_access_offset) return;
  record_release(stream, chunk.sequence);
  flush_held_skips();
  resume_sequences_.clear();
  released_sequences_[track_id_] = chunk.sequence;
  chunk.track_id = track_id_;
  chunk.can_switch = can_switch_;
  chunk.is_discontinuity |= std::exchange(has_discontinuity_, false) && has_played_;
  needs_keyframe_ = is_in_gap_ = false;
  has_played_ = true;
  ++counters_.played_count;
  counters_.fog_byte_count += chunk.fog_bytes;
  counters_.edge_byte_count += chunk.edge_bytes;
  output_.play_chunk(chunk);
}

void PlaybackLog::skip_chunk(const StreamInfo& stream, SequenceNumber sequence, SkipCause cause) {
  select_track(stream.get_track_id());
  if (is_repeated(sequence)) return;
  record_release(stream, sequence);
  queue_skip(stream, sequence, cause);
}

void PlaybackLog::report_gap(const StreamInfo& stream, SequenceNumber first_sequence) {
  select_track(stream.get_track_id());
  emit_gap(first_sequence);
}

void PlaybackLog::cross_epoch(const StreamInfo& stream, SequenceNumber position,
                              std::uint32_t epoch) {
  check_invariant(epoch > position.get_epoch(), "the position never returns to an epoch");
  select_track(stream.get_track_id());
  const auto end = SequenceNumber::from_parts(epoch, 0);
  if (is_repeated(end) || position_ == end) return;  // An earlier session has crossed there.
  skip_to(stream, position);
  if (is_repeated(position)) position = resume_sequences_.at(track_id_).get_next();
  open_range({position_ < end ? std::max(position, position_) : position, end});
  if (has_position()) position_ = end;
}

std::uint64_t PlaybackLog::resolve_ranges(TimePoint now, const StreamInfo& stream) {
  if (open_ranges_.empty() || stream.get_track_id() != track_id_) return 0;
  advance_open_epoch(now, stream);
  return skip_existing_chunks(stream);
}

void PlaybackLog::set_live_track(TrackId track_id) {
  flush_held_skips();
  live_track_id_ = track_id;
  pending_renditions_.erase(track_id);
}

void PlaybackLog::set_rendition(const RenditionChange& rendition) {
  pending_renditions_[rendition.track_id] = rendition;
}

void PlaybackLog::release_held_skips(TimePoint now, const StreamInfo& stream) {
  flush_held_skips(stream.get_match_sequence());
  if (now >= hold_end_time_ && !stream.has_break_chunk()) flush_held_skips();
  hold_end_time_ =
      held_skips_.empty() ? infinite_future : std::min(hold_end_time_, now + skip_hold_timeout);
}

void PlaybackLog::flush_held_skips(SequenceNumber last_sequence) {
  while (!held_skips_.empty() && held_skips_.begin()->first <= last_sequence) {
    const auto [sequence, cause] = *held_skips_.begin();
    held_skips_.erase(held_skips_.begin());
    released_sequences_[track_id_] = std::max(released_sequences_[track_id_], sequence);
    ++counters_.skipped_count;
    ++counters_.evidence_counts.at(static_cast<std::size_t>(cause.evidence));
    counters_.refused_skip_count += cause.reason == SkipReason::refused ? 1 : 0;
    counters_.corrupt_skip_count += cause.reason == SkipReason::corrupt ? 1 : 0;
    output_.report_skip(sequence, cause.reason);
  }
}

void PlaybackLog::discard_held_skips(SequenceNumber first_sequence) {
  held_skips_.erase(held_skips_.lower_bound(first_sequence), held_skips_.end());
}

void PlaybackLog::end_match() {
  flush_held_skips();
  drop_open_ranges();
  clear_position();
}

void PlaybackLog::end_session(TimePoint overlap_end_time) {
  resume_sequences_ = released_sequences_;
  overlap_end_time_ = overlap_end_time;
  is_position_inherited_ = has_position();
  has_discontinuity_ |= !has_position();
  pending_renditions_.clear();
  can_switch_ = is_in_gap_ = false;
}

void PlaybackLog::expire_overlap(TimePoint now) {
  if (overlap_end_time_ && now >= *overlap_end_time_) overlap_end_time_.reset();
}

void PlaybackLog::clear_position() {
  has_discontinuity_ |= std::exchange(is_position_inherited_, false);
  position_ = {};
}

void PlaybackLog::drop_open_ranges() {
  open_ranges_.clear();
  open_epoch_.reset();
}

void PlaybackLog::select_track(TrackId track_id) {
  if (track_id != track_id_) {
    // Edges name only the chunks of the subscribed track.
    if (is_position_inherited_) emit_gap(position_);
    clear_position();
    drop_open_ranges();
    can_switch_ = is_in_gap_ = false;
    track_id_ = track_id;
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

void PlaybackLog::skip_to(const StreamInfo& stream, SequenceNumber sequence) {
  if (!has_position() || sequence <= position_) return;
  has_discontinuity_ = true;
  if (position_.get_epoch() != sequence.get_epoch()) emit_gap(position_);
  open_range({std::exchange(position_, sequence), sequence});
  skip_existing_chunks(stream);
}

void PlaybackLog::record_release(const StreamInfo& stream, SequenceNumber sequence) {
  skip_to(stream, sequence);
  has_discontinuity_ |= sequence < position_;
  position_ = sequence.get_next();
  is_position_inherited_ = false;
}

void PlaybackLog::open_range(const OpenRange& range) {
  while (open_ranges_.size() >= max_open_range_count) open_ranges_.erase(open_ranges_.begin());
  open_ranges_.push_back(range);
  if (range.first.get_epoch() == range.end.get_epoch()) return;
  open_epoch_ = open_epoch_.value_or(range.first.get_epoch());
  listing_time_.reset();
}

// The numbers after an epoch's last known chunk stay open, because another edge may know more.
std::uint64_t PlaybackLog::skip_existing_chunks(const StreamInfo& stream) {
  std::uint64_t skip_count = 0;
  const auto& last_sequences = stream.get_epochs().get_last_sequences();
  for (auto range = open_ranges_.begin(); range != open_ranges_.end();) {
    const auto [first, end] = *range;
    auto entry = last_sequences.lower_bound(first.get_epoch());
    if (entry != last_sequences.end() && entry->second < first) ++entry;
    const bool has_earlier_epoch = entry != last_sequences.end() && entry->first < end.get_epoch();
    if (!has_earlier_epoch && end.get_index() == 0) {
      ++range;
      continue;
    }
    const SequenceNumber run_end = has_earlier_epoch ? entry->second.get_next() : end;
    const auto run_start = std::max(first, SequenceNumber::from_parts(run_end.get_epoch(), 0));
    for (SequenceNumber sequence = run_start; sequence < run_end; sequence = sequence.get_next())
      queue_skip(stream, sequence, {});
    skip_count += run_end.value - run_start.value;
    range = open_ranges_.erase(range);
    if (run_end < end) range = open_ranges_.insert(range, {run_end, end});
    if (first < run_start) range = std::next(open_ranges_.insert(range, {first, run_start}));
  }
  return skip_count;
}

void PlaybackLog::advance_open_epoch(TimePoint now, const StreamInfo& stream) {
  const std::uint32_t epoch = open_ranges_.back().end.get_epoch();
  if (!listing_time_ && stream.is_epoch_listed(epoch)) listing_time_ = now;
  if (now - listing_time_.value_or(now) > listing_timeout) open_epoch_.reset();
  while (open_epoch_) {
    const std::optional<EpochStart> start = stream.find_epoch_start_after(*open_epoch_);
    if (!start || start->predecessor.get_epoch() > *open_epoch_) return;
    open_epoch_ = start->epoch < epoch ? std::optional{start->epoch} : std::nullopt;
  }
}

void PlaybackLog::queue_skip(const StreamInfo& stream, SequenceNumber sequence, SkipCause cause) {
  held_skips_.emplace(sequence, cause);
  const bool is_in_match = track_id_ != live_track_id_ || cause.reason == SkipReason::corrupt;
  flush_held_skips(is_in_match ? sequence : stream.get_match_sequence());
  if (!held_skips_.empty()) emit_gap(held_skips_.begin()->first);
}

void PlaybackLog::emit_gap(SequenceNumber first_sequence) {
  if (std::exchange(is_in_gap_, true)) return;
  output_.report_notice(PlayerNotice::gap, std::to_string(first_sequence.value));
}

}  // namespace fogrelay::player
