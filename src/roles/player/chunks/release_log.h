// The playback position of one track, and the record of every chunk that it has passed.
#pragma once

#include <map>

#include "base/stream/player_output.h"
#include "roles/player/chunks/pending_chunk.h"
#include "roles/player/chunks/stream_info.h"

namespace fogrelay::player {

struct PlaybackCounters {
  std::uint64_t played_count = 0;
  std::uint64_t skipped_count = 0;
  std::uint64_t fog_byte_count = 0;
  std::uint64_t edge_byte_count = 0;
  std::uint64_t stripe_count = 0;
  std::uint64_t corrupt_count = 0;  // Failed verifications.
  std::uint64_t refused_skip_count = 0;
  std::uint64_t corrupt_skip_count = 0;
  SwitchReason switch_reason{};  // Only Timeline sets it.
  std::array<std::uint64_t, skip_evidence_names.size()> evidence_counts{};  // By SkipEvidence.
};

// After the first release, the position moves only by playing a chunk, by logging its skip, or by
// crossing to a later epoch. A player that reaches a new epoch through fog nodes alone cannot wait
// to learn where the earlier ones ended, so it logs their chunks whenever an edge names them.
class ReleaseLog {
 public:
  // `output` must outlive *this.
  explicit ReleaseLog(PlayerOutput& output) : output_(output) {}

  // Requires !has_released(). With an unset `sequence`, the log waits for another start.
  void set_start(SequenceNumber sequence);
  // `chunk` must be the next one.
  void play_next(const PlayedChunk& chunk);
  void skip_next(SkipReason reason, SkipEvidence evidence);
  // Moves to the first chunk of `epoch`, which must be a later one.
  void cross_to_epoch(std::uint32_t epoch);
  // Logs the skips of the crossed epochs' chunks that `stream` shows to exist.
  void log_crossed_chunks(TimePoint now, const StreamInfo& stream);
  // Logs that the chunks from `first_sequence` to the next played one may be lost.
  void report_gap(SequenceNumber first_sequence);

  [[nodiscard]] SequenceNumber get_next_sequence() const { return next_sequence_; }
  [[nodiscard]] bool has_released() const {
    return counters_.played_count + counters_.skipped_count > 0;
  }
  // True while the chunks before a random access point are of no use. The first one may have been
  // in a crossed gap.
  [[nodiscard]] bool is_before_start() const { return !has_released() && !has_crossed_gap_; }
  // True from report_gap until the next played chunk.
  [[nodiscard]] bool is_in_gap() const { return is_in_gap_; }
  // The first crossed epoch whose end no edge has named.
  [[nodiscard]] std::optional<std::uint32_t> get_open_epoch() const { return open_epoch_; }
  // It has no stripe_count and no corrupt_count.
  [[nodiscard]] const PlaybackCounters& get_counters() const { return counters_; }

 private:
  void log_skip(SequenceNumber sequence, SkipReason reason, SkipEvidence evidence);
  void advance_open_epoch(TimePoint now, const StreamInfo& stream);

  PlayerOutput& output_;
  SequenceNumber next_sequence_;
  PlaybackCounters counters_;
  bool is_in_gap_ = false;
  bool has_crossed_gap_ = false;
  std::map<std::uint32_t, std::uint32_t> next_indices_;  // The first unlogged one, by epoch.
  std::optional<std::uint32_t> open_epoch_;
  std::optional<TimePoint> listing_time_;  // When an edge first listed all crossed epochs.
};

}  // namespace fogrelay::player
