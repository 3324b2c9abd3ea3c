#include "roles/edge/stream/match_breaks.h"

#include <algorithm>

#include "wire/trusted_keys.h"

namespace fogrelay::edge {
namespace {

constexpr std::size_t max_break_count = 64;

std::uint32_t get_next_match_key_id(const ChunkHeader& header) {
  return increment_key_id(increment_key_id(header.key_id));
}

}  // namespace

void MatchBreaks::start_break(const ChunkStore& store, bool is_current) {
  const ChunkHeader* last_header = &store.get_latest_header();
  // An origin that applied `end-match` before this edge has advanced the key id by two.
  const ChunkHeader* previous = nullptr;
  for (const auto& [sequence, chunk] : store.get_chunks()) {
    if (previous != nullptr && sequence == previous->sequence.get_next() &&
        chunk.get_header().key_id == get_next_match_key_id(*previous)) {
      last_header = previous;
    }
    previous = &chunk.get_header();
  }
  breaks_.push_back({.last_match_sequence = last_header->sequence,
                     .is_exact = is_current,
                     .next_match_key_id = get_next_match_key_id(*last_header)});
}

void MatchBreaks::finish_break(const ChunkStore& store) {
  if (breaks_.empty() || breaks_.back().last_key_id) breaks_.emplace_back();
  breaks_.back().last_key_id = store.get_latest_header().key_id;
  while (breaks_.size() > max_break_count) breaks_.pop_front();
}

const MatchBreak* MatchBreaks::find_next_break(const ChunkStore& store,
                                               std::uint32_t newest_key_id) const {
  const auto entry = std::ranges::find_if(breaks_, [&](const MatchBreak& candidate) {
    if (!candidate.last_key_id) return true;
    // After a break without chunks, only the next match advances the key id. Until then, its
    // players have the same keys as those of the ended match.
    const std::uint32_t next_key_id =
        std::min(candidate.next_match_key_id, store.get_latest_header().key_id);
    return newest_key_id != 0 && newest_key_id < std::max(*candidate.last_key_id, next_key_id);
  });
  return entry == breaks_.end() ? nullptr : &*entry;
}

}  // namespace fogrelay::edge
