// Where the recent matches of one track ended, for players that have missed the end.
#pragma once

#include <deque>

#include "roles/edge/stream/chunk_store.h"

namespace fogrelay::edge {

// The chunks between `end-match` and `start-match`.
struct MatchBreak {
  SequenceNumber last_match_sequence;        // Not set if the edge did not observe the end.
  bool is_exact = false;                     // Otherwise the match may have had later chunks.
  std::optional<std::uint32_t> last_key_id;  // Of the break's last chunk. Set at `start-match`.
  std::uint32_t match_key_id = 0;            // Of last_match_sequence.
  bool has_expired_chunk = false;            // At `start-match`.
  std::string stream_name;
  // When last_match_sequence was this process's latest chunk, if that is its source. Not saved.
  TimePoint observation_time = infinite_past;
};

class MatchBreaks {
 public:
  MatchBreaks() = default;
  explicit MatchBreaks(std::deque<MatchBreak> breaks) : breaks_(std::move(breaks)) {}

  // Call at `end-match`. `is_current` is false if `store` may lag behind the origin.
  void start_break(TimePoint now, const std::string& stream_name, const ChunkStore& store,
                   bool is_current);
  // Opens a break after `last_match_sequence`, or corrects the open one. Returns false, with no
  // effect, if that is exact.
  [[nodiscard]] bool set_exact_start(const std::string& stream_name,
                                     SequenceNumber last_match_sequence,
                                     std::uint32_t match_key_id);
  // Requires an open break.
  void mark_inexact() { breaks_.back().is_exact = false; }
  // Call at `start-match`, also without a call of start_break.
  void finish_break(const ChunkStore& store);
  // Call if another match directly follows `last_match_sequence`.
  void add_empty_break(const ChunkStore& store, SequenceNumber last_match_sequence,
                       bool is_current);
  // The first break that a player with PlayerUpdate::newest_key_id has not passed, or nullptr.
  [[nodiscard]] const MatchBreak* find_next_break(const ChunkStore& store,
                                                  std::uint32_t newest_key_id) const;
  [[nodiscard]] const MatchBreak* find_open_break() const {
    return breaks_.empty() || breaks_.back().last_key_id ? nullptr : &breaks_.back();
  }
  [[nodiscard]] const std::deque<MatchBreak>& get_breaks() const { return breaks_; }

 private:
  std::deque<MatchBreak> breaks_;
};

using BreaksByTrack = std::map<TrackId, MatchBreaks>;

}  // namespace fogrelay::edge
