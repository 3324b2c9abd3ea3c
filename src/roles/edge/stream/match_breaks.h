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
  std::uint32_t next_match_key_id = 0;       // The lowest that a chunk after the match has.
};

class MatchBreaks {
 public:
  // Call at `end-match`. `is_current` is false if `store` may lag behind the origin.
  void start_break(const ChunkStore& store, bool is_current);
  // Call at `start-match`, also without a call of start_break.
  void finish_break(const ChunkStore& store);
  // The first break that a player with PlayerUpdate::newest_key_id has not passed, or nullptr.
  [[nodiscard]] const MatchBreak* find_next_break(const ChunkStore& store,
                                                  std::uint32_t newest_key_id) const;

 private:
  std::deque<MatchBreak> breaks_;
};

}  // namespace fogrelay::edge
