// The current match of each stream, from the edge's controls and the stream index.
//
// The controls stop joins without a leader. Only the index says at which chunk a match ends.
#pragma once

#include "roles/edge/stream/edge_track.h"
#include "wire/cluster.h"
#include "wire/stream_index.h"

namespace fogrelay::edge {

class MatchTracker {
 public:
  // The references must outlive *this.
  MatchTracker(const ServerConfig& config, const StreamIndex& index)
      : config_{config}, index_{index} {}

  // Call after each assignment of ServerConfig::matches.
  void handle_match_change(TimePoint now);

  // The later of the control's match and the newest span's. An odd serial marks a break.
  [[nodiscard]] MatchId get_match(std::uint64_t stream_id, TrackId track_id) const;
  // Not set before a catalog has named `track`.
  [[nodiscard]] std::optional<MatchId> find_match(const EdgeTrack& track) const {
    if (track.stream == nullptr) return std::nullopt;
    return get_match(track.stream->id, track.id);
  }
  [[nodiscard]] bool is_in_break(const EdgeTrack& track) const {
    return is_break(find_match(track).value_or(MatchId{}));
  }
  // True if the index shows a `start-match` that the edge's controls lack.
  [[nodiscard]] bool has_missed_start(std::uint64_t stream_id, TrackId track_id) const;
  // True if the span of `sequence` has a lower serial than the track's current match.
  [[nodiscard]] bool precedes_match(const EdgeTrack& track, SequenceNumber sequence) const;
  // True if no origin has confirmed the latest chunk since `start-match`. A player that is admitted
  // then would log the last chunks of the break as skips.
  [[nodiscard]] bool may_lack_break_chunks(const EdgeTrack& track,
                                           TimePoint origin_answer_time) const;
  // In a break, the last chunk that is known to precede it. Otherwise live_position.
  [[nodiscard]] SequenceNumber get_last_servable_sequence(const EdgeTrack& track) const;

 private:
  const ServerConfig& config_;
  const StreamIndex& index_;
  MatchTable previous_matches_;           // At the last handle_match_change.
  TimePoint start_time_ = infinite_past;  // Of the latest `start-match` for any stream.
};

}  // namespace fogrelay::edge
