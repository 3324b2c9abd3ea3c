// The only source of a player's plays, skips and gaps. See journal/playback-log.md.
#pragma once

#include <map>
#include <vector>

#include "roles/player/chunks/stream_info.h"
#include "roles/player/missed_ranges.h"
#include "roles/player/playback_reporter.h"

namespace fogrelay::player {

// The events that the output has received in one session. No count decreases.
struct PlaybackCounters {
  std::uint64_t played_count = 0;
  std::uint64_t skipped_count = 0;
  std::uint64_t fog_byte_count = 0;
  std::uint64_t edge_byte_count = 0;
  SwitchReason switch_reason{};  // Of the last rendition.
  std::array<std::uint64_t, skip_evidence_names.size()> evidence_counts{};  // By SkipEvidence.
};

// The log outlives sessions and subscriptions, and has one position. It logs a skip only for a
// sequence number that is known to be a chunk of the match, and keeps the others as missed ranges
// until the stream index decides. Each `stream` parameter identifies the track of the event.
class PlaybackLog {
 public:
  // `output` must outlive *this.
  explicit PlaybackLog(PlayerOutput& output) : output_(output) {}

  // Both ignore a chunk that an earlier session has released.
  void play_chunk(const StreamInfo& stream, const ChunkHeader& header, PlayedChunk chunk);
  void skip_chunk(const StreamInfo& stream, SequenceNumber sequence, SkipCause cause);
  // Logs that the chunks from `first_sequence` to the next played one may be lost.
  void report_gap(const StreamInfo& stream, SequenceNumber first_sequence);
  // Moves the position to `end`, past the sequence numbers from `first` on, which need not exist.
  void pass_range(const StreamInfo& stream, SequenceNumber first, SequenceNumber end);
  // Logs the missed chunks that `stream` or the index shows to be in their match.
  void resolve_ranges(const StreamInfo& stream);
  // A skip is held while its chunk may follow the end of the match. If neither an edge nor a fog
  // node says so within a timeout, this calls release_held_skips.
  void expire_hold(TimePoint now, const StreamInfo& stream);
  // Logs the held skips, unless a verified chunk of `stream` suggests the end of the match.
  void release_held_skips(const StreamInfo& stream);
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
  [[nodiscard]] std::vector<IndexRequest> make_open_range_requests() const {
    return complete_index_requests({});
  }

  // Call at each admission. It ends an earlier match.
  void start_match(const MatchId& match);
  // The match's chunks after the position are logged once the index says where it has ended.
  void end_match();
  // The next session may repeat chunks until `overlap_end_time`.
  void end_session(TimePoint overlap_end_time);
  void expire_overlap(TimePoint now);
  void reset_counters() { counters_ = {}; }
  // No chunk is due until the next play or skip, because the match has ended or access is denied.
  void clear_position();

  // True if the previous session has played, in another rendition, the start of that chunk.
  [[nodiscard]] bool has_played_media(const ChunkHeader& header) const;
  // True if the index puts `sequence` before the start of the match.
  [[nodiscard]] bool precedes_match(TrackId track_id, SequenceNumber sequence) const;
  // The match of the latest admission, until end_match.
  [[nodiscard]] const std::optional<MatchId>& get_match() const { return match_; }
  [[nodiscard]] const StreamIndex& get_index() const { return index_; }
  // What the index knows of the track's chunks of the match from `first` on.
  [[nodiscard]] RangeResolution find_chunks(TrackId track_id, SequenceNumber first) const {
    return index_.resolve_range(track_id, match_.value_or(MatchId{}), first, unbounded_end);
  }
  // True from a gap of the track until its next played chunk.
  [[nodiscard]] bool is_in_gap(TrackId track_id) const {
    return track_id == track_id_ && is_in_gap_;
  }
  [[nodiscard]] bool has_open_range() const { return missed_.find_open_range() != nullptr; }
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

  void select_track(TrackId track_id);
  [[nodiscard]] bool is_repeated(SequenceNumber sequence) const;
  // Accounts for the sequence numbers between position_ and `sequence`, which no session has
  // released.
  void advance_position(SequenceNumber sequence);
  void add_range(SequenceNumber first, SequenceNumber end, SkipCause cause = {});
  void log_missed_chunks();
  void emit_skips(const MissedRange& range);
  void emit_skip(TrackId track_id, SequenceNumber sequence, SkipCause cause);
  void emit_gap(SequenceNumber first_sequence);

  PlayerOutput& output_;
  PlaybackCounters counters_;
  PlaybackReporter reporter_;
  std::map<TrackId, RenditionChange> pending_renditions_;
  std::optional<MatchId> match_;
  StreamIndex index_;
  MissedRanges missed_;
  MatchBound bound_;
  TimePoint hold_end_time_ = infinite_future;

  TrackId track_id_;  // Of the latest event, and of the members of this group.
  bool can_switch_ = false;
  SequenceNumber position_;  // The next due chunk.
  bool is_in_gap_ = false;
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
  bool has_discontinuity_ = false;  // The next played chunk does not continue the output.
  bool needs_keyframe_ = false;
  bool is_closed_ = false;  // The log ends before the first chunk that the output did not accept.
};

}  // namespace fogrelay::player
