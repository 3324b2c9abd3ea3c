// The only source of a player's plays, skips and gaps. See journal/playback-log.md.
#pragma once

#include <map>
#include <vector>

#include "roles/player/chunks/stream_info.h"
#include "roles/player/missed_ranges.h"
#include "roles/player/playback_reporter.h"
#include "wire/index_query.h"

namespace fogrelay::player {

// The events that the output has received in one session. No count decreases.
struct PlaybackCounters {
  std::uint64_t played_count = 0;
  std::uint64_t skipped_count = 0;
  std::uint64_t fog_byte_count = 0;
  std::uint64_t edge_byte_count = 0;
  std::uint64_t refused_skip_count = 0;
  std::uint64_t corrupt_skip_count = 0;
  std::uint64_t dropped_range_count = 0;  // Each leaves a gap without its skips.
  SwitchReason switch_reason{};           // Of the last rendition.
  std::array<std::uint64_t, skip_evidence_names.size()> evidence_counts{};  // By SkipEvidence.
};

// The log outlives sessions and subscriptions, and has one position. It logs a skip only for a
// sequence number that is known to be a chunk of the match, and keeps the others as missed ranges
// until the stream index decides. It logs none before its deadline. Each `stream` parameter
// identifies the track of the event.
class PlaybackLog {
 public:
  // `output` must outlive *this.
  PlaybackLog(PlayerOutput& output, Duration playout_deadline)
      : output_(output), playout_deadline_(playout_deadline) {}

  // Logs the skips that have become due. Call it before the other methods at each new time.
  void advance_time(TimePoint now);
  // When advance_time next has an effect.
  [[nodiscard]] TimePoint get_next_timeout() const;

  // Both ignore a chunk that an earlier session has released.
  void play_chunk(const StreamInfo& stream, const ChunkHeader& header, PlayedChunk chunk);
  void skip_chunk(const StreamInfo& stream, SequenceNumber sequence, SkipCause cause);
  void report_held_chunk() { output_.report_held_chunk(); }
  // Logs that the chunks from `first_sequence` to the next played one may be lost.
  void report_gap(const StreamInfo& stream, SequenceNumber first_sequence);
  // Moves the position to `end`, past the sequence numbers from `first` on, which need not exist.
  void pass_range(const StreamInfo& stream, SequenceNumber first, SequenceNumber end);
  // Logs the missed chunks that `stream` or the index shows to be in their match.
  void resolve_ranges(const StreamInfo& stream);
  // Call with each latest chunk that an edge names. It may be of an epoch that the player has left.
  void add_named_chunk(TrackId track_id, SequenceNumber sequence);
  // The output receives `rendition` before the next play, skip or gap of its track.
  void set_rendition(const RenditionChange& rendition);

  // Takes the records of `update` that any of `origin_keys` has signed, and its checkpoint.
  void update_index(const IndexUpdate& update, std::span<const Key256> origin_keys);
  // The first request is for `track_id`, from `position` on if that is set. The others are for the
  // tracks that the player has left with open ranges.
  [[nodiscard]] std::vector<IndexRequest> make_index_requests(TrackId track_id,
                                                              SequenceNumber position) const;
  // One request for each track with an open range.
  [[nodiscard]] std::vector<IndexRequest> make_open_range_requests(Duration rtt = {}) const;

  // Call at each admission. It ends an earlier match.
  void start_match(const MatchId& match);
  // The match's chunks after the position are logged once the index says where it has ended.
  void end_match();
  // The next session may repeat chunks until `overlap_end_time`.
  void end_session(TimePoint overlap_end_time);
  void reset_counters() { counters_ = {}; }
  // No chunk is due from now until the next play or skip, because access is denied or the viewer
  // uses the CDN. If earlier chunks may be overdue, make_open_range_requests asks for them with
  // `nonce` plus the request's expiry_age in microseconds.
  void suspend_log(std::uint64_t nonce);
  // Like update_index, for the reply to that request.
  void resolve_cutoff(const IndexUpdate& update, std::span<const Key256> origin_keys);
  // Moves the position to `sequence`, unless the track of `stream` already has it.
  void start_track(const StreamInfo& stream, SequenceNumber sequence);

  // True if the previous session has played, in another rendition, the start of that chunk.
  [[nodiscard]] bool has_played_media(const ChunkHeader& header) const;
  // True if the index puts `sequence` before the start of the match.
  [[nodiscard]] bool precedes_match(TrackId track_id, SequenceNumber sequence) const;
  // The match of the latest admission, until end_match.
  [[nodiscard]] const std::optional<MatchId>& get_match() const { return match_; }
  // The same match, under the serial that the servers now have for it.
  [[nodiscard]] std::optional<MatchId> find_published_match() const;
  [[nodiscard]] const StreamIndex& get_index() const { return index_; }
  // What the index knows of the track's chunks of the match from `first` on.
  [[nodiscard]] RangeResolution find_chunks(TrackId track_id, SequenceNumber first) const {
    return index_.resolve_range(track_id, match_.value_or(MatchId{}), first, unbounded_end);
  }
  // True from a gap of the track until its next played chunk.
  [[nodiscard]] bool is_in_gap(TrackId track_id) const {
    return track_id == track_id_ && is_in_gap_;
  }
  [[nodiscard]] bool has_position() const { return position_.is_set(); }
  [[nodiscard]] bool is_between_matches() const { return is_between_matches_; }
  // True from suspend_log until an edge has named the last overdue chunk, or it is too late for
  // that.
  [[nodiscard]] bool awaits_cutoff() const {
    return cutoff_ && !cutoff_->is_answered && now_ - cutoff_->time < max_expiry_age;
  }
  [[nodiscard]] bool has_open_range() const { return missed_.find_open_range() != nullptr; }
  // True while missed chunks wait for their deadlines.
  [[nodiscard]] bool has_early_skips() const { return !missed_.get_found_chunks().empty(); }
  [[nodiscard]] bool has_played() const { return played_track_id_.has_value(); }
  [[nodiscard]] const PlaybackCounters& get_counters() const { return counters_; }
  [[nodiscard]] PlaybackReporter& get_reporter() { return reporter_; }

 private:
  // `requests` have only a track and a position. This adds those of the open ranges.
  [[nodiscard]] std::vector<IndexRequest> complete_index_requests(
      std::vector<IndexRequest> requests) const;
  struct TrackPosition {
    TrackId track_id;
    SequenceNumber sequence;
  };

  // The chunks from `position` on were due when the log was suspended, if they had expired.
  struct Cutoff {
    TrackPosition position;
    MatchId match;
    std::uint64_t nonce = 0;
    TimePoint time;
    bool is_answered = false;
    Duration rtt_margin = 50ms;
    TimePoint margin_time = infinite_past;  // When rtt_margin last grew.
  };

  void select_track(TrackId track_id);
  [[nodiscard]] bool is_repeated(SequenceNumber sequence) const;
  // Accounts for the sequence numbers between position_ and `sequence`, which no session has
  // released.
  void advance_position(SequenceNumber sequence);
  // The deadline of every chunk that exists by now has passed at this time.
  [[nodiscard]] TimePoint get_max_deadline() const { return now_ + playout_deadline_; }
  void clear_position();
  void add_range(SequenceNumber first, SequenceNumber end, SkipCause cause = {});
  void add_range(const MissedRange& range);
  [[nodiscard]] bool has_lowered_serial(const IndexRecord& span) const;
  void follow_lowered_serial();
  void log_missed_chunks();
  void log_overdue_chunks();
  void emit_skips(const MissedRange& range);
  void emit_skip(TrackId track_id, SequenceNumber sequence, SkipCause cause);
  void emit_gap(SequenceNumber first_sequence);

  PlayerOutput& output_;
  Duration playout_deadline_;
  TimePoint now_;
  PlaybackCounters counters_;
  PlaybackReporter reporter_;
  std::map<TrackId, RenditionChange> pending_renditions_;
  std::optional<MatchId> match_;
  std::optional<std::uint32_t> match_epoch_;  // Of the first chunk that played in match_.
  StreamIndex index_;
  MissedRanges missed_;
  MatchBound bound_;

  TrackId track_id_;  // Of the latest event, and of the members of this group.
  bool can_switch_ = false;
  SequenceNumber position_;  // The next due chunk.
  // No later chunk than the last played one is due before this time.
  TimePoint played_deadline_ = infinite_past;
  bool is_in_gap_ = false;
  SequenceNumber
      gap_sequence_;  // The first of the latest gap, for a player that has released nothing.
  // The skip of an earlier chunk is late: it precedes a played chunk or the present subscription.
  SequenceNumber late_end_ = unbounded_end;

  std::optional<TrackId> played_track_id_;      // Of the last played chunk.
  std::optional<MediaTime> played_media_time_;  // Of the newest played frame.

  std::map<TrackId, SequenceNumber> released_sequences_;  // The highest played or skipped.
  std::map<TrackId, SequenceNumber> resume_sequences_;    // Their values at the end of a session.
  std::optional<TimePoint> overlap_end_time_;  // Set while edges may still have those chunks.
  bool is_position_inherited_ = false;         // The present session has released nothing.
  // An inherited position, while the track that has replaced it has had only gaps.
  std::optional<TrackPosition> left_position_;
  std::optional<Cutoff> cutoff_;
  // The position at suspend_log. If the match goes on, the output omits the video from there.
  SequenceNumber suspended_position_;
  bool is_between_matches_ = false;
  bool has_discontinuity_ = false;  // The next played chunk does not continue the output.
  bool needs_keyframe_ = false;
  bool is_closed_ = false;  // The log ends before the first chunk that the output did not accept.
};

}  // namespace fogrelay::player
