// The only source of a player's plays, skips and gaps. See journal/playback-log.md.
#pragma once

#include <map>
#include <vector>

#include "base/stream/player_output.h"
#include "roles/player/chunks/pending_chunk.h"
#include "roles/player/chunks/stream_info.h"

namespace fogrelay::player {

// The events that the output has received in one session. No count decreases.
struct PlaybackCounters {
  std::uint64_t played_count = 0;
  std::uint64_t skipped_count = 0;
  std::uint64_t fog_byte_count = 0;
  std::uint64_t edge_byte_count = 0;
  std::uint64_t refused_skip_count = 0;
  std::uint64_t corrupt_skip_count = 0;
  SwitchReason switch_reason{};  // Of the last rendition.
  std::array<std::uint64_t, skip_evidence_names.size()> evidence_counts{};  // By SkipEvidence.
};

struct SkipCause {
  SkipReason reason = SkipReason::deadline;
  SkipEvidence evidence = SkipEvidence::unseen;
};

// The log outlives sessions and subscriptions, and has one position. Sequence numbers that the
// position passes without a play or a skip form an open range, whose chunks are logged as skips
// once they are known to exist. Each `stream` parameter identifies the track of the event.
class PlaybackLog {
 public:
  // `output` must outlive *this.
  explicit PlaybackLog(PlayerOutput& output) : output_(output) {}

  // Both ignore a chunk that an earlier session has released.
  void play_chunk(const StreamInfo& stream, PlayedChunk chunk);
  void skip_chunk(const StreamInfo& stream, SequenceNumber sequence, SkipCause cause);
  // Logs that the chunks from `first_sequence` to the next played one may be lost.
  void report_gap(const StreamInfo& stream, SequenceNumber first_sequence);
  // Opens the range from `position` to the first chunk of `epoch`, which must be a later one.
  void cross_epoch(const StreamInfo& stream, SequenceNumber position, std::uint32_t epoch);
  // Skips the chunks of open ranges that `stream` shows to exist, and returns their number.
  std::uint64_t resolve_ranges(TimePoint now, const StreamInfo& stream);

  // Names the track of the newest subscription. Its skips are held while they may follow the end of
  // the match, unless the chunk was corrupt.
  void set_live_track(TrackId track_id);
  // The output receives `rendition` before the next play, skip or gap of its track.
  void set_rendition(const RenditionChange& rendition);
  // Logs the held skips that `stream` shows to be in the match, and all of them after a timeout.
  void release_held_skips(TimePoint now, const StreamInfo& stream);
  // Logs the held skips up to `last_sequence`.
  void flush_held_skips(SequenceNumber last_sequence = {UINT64_MAX});
  void discard_held_skips(SequenceNumber first_sequence);

  // Logs the held skips, and drops the open ranges, which may extend into the break.
  void end_match();
  // The next session may repeat chunks until `overlap_end_time`.
  void end_session(TimePoint overlap_end_time);
  void expire_overlap(TimePoint now);
  void reset_counters() { counters_ = {}; }
  // No chunk is due until the next play or skip, because the match has ended or access is denied.
  void clear_position();

  // True from a play or a skip until clear_position.
  [[nodiscard]] bool has_position() const { return position_.is_set(); }
  // True from a gap of the track until its next played chunk.
  [[nodiscard]] bool is_in_gap(TrackId track_id) const {
    return track_id == track_id_ && is_in_gap_;
  }
  // The track's first epoch in an open range whose end no edge has named.
  [[nodiscard]] std::optional<std::uint32_t> find_open_epoch(TrackId track_id) const {
    return track_id == track_id_ ? open_epoch_ : std::nullopt;
  }
  [[nodiscard]] bool has_played() const { return has_played_; }
  [[nodiscard]] const PlaybackCounters& get_counters() const { return counters_; }

 private:
  struct OpenRange {
    SequenceNumber first;
    SequenceNumber end;  // Exclusive. The earlier chunks of its epoch exist.
  };

  void drop_open_ranges();
  void select_track(TrackId track_id);
  [[nodiscard]] bool is_repeated(SequenceNumber sequence) const;
  // Accounts for the chunks between position_ and `sequence`, which no session has released.
  void skip_to(const StreamInfo& stream, SequenceNumber sequence);
  void record_release(const StreamInfo& stream, SequenceNumber sequence);
  void open_range(const OpenRange& range);
  std::uint64_t skip_existing_chunks(const StreamInfo& stream);
  void advance_open_epoch(TimePoint now, const StreamInfo& stream);
  void queue_skip(const StreamInfo& stream, SequenceNumber sequence, SkipCause cause);
  void emit_gap(SequenceNumber first_sequence);

  PlayerOutput& output_;
  PlaybackCounters counters_;
  std::map<TrackId, RenditionChange> pending_renditions_;
  std::optional<TrackId> live_track_id_;
  bool has_played_ = false;

  TrackId track_id_;  // Of the latest event, and of the members of this group.
  bool can_switch_ = false;
  SequenceNumber position_;  // The next due chunk.
  bool is_in_gap_ = false;
  std::vector<OpenRange> open_ranges_;  // In sequence order.
  std::optional<std::uint32_t> open_epoch_;
  std::optional<TimePoint> listing_time_;  // When an edge first listed the epochs of all ranges.
  std::map<SequenceNumber, SkipCause> held_skips_;
  TimePoint hold_end_time_ = infinite_future;

  std::map<TrackId, SequenceNumber> released_sequences_;  // The highest played or skipped.
  std::map<TrackId, SequenceNumber> resume_sequences_;    // Their values at the end of a session.
  std::optional<TimePoint> overlap_end_time_;  // Set while edges may still have those chunks.
  bool is_position_inherited_ = false;         // The present session has released nothing.
  bool has_discontinuity_ = false;  // The next played chunk does not continue the output.
  bool needs_keyframe_ = false;
};

}  // namespace fogrelay::player
