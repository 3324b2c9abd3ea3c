#include "roles/edge/stream/match_breaks.h"

#include <algorithm>

#include "wire/trusted_keys.h"

namespace fogrelay::edge {
namespace {

constexpr std::size_t max_break_count = 64;

}  // namespace

void MatchBreaks::start_break(const ChunkStore& store, bool is_current) {
  SequenceNumber last_sequence = store.get_latest_header().sequence;
  // An origin that applied `end-match` before this edge has advanced the key id by two.
  const ChunkHeader* previous = nullptr;
  for (const auto& [sequence, chunk] : store.get_chunks()) {
    if (previous != nullptr && sequence == previous->sequence.get_next() &&
        chunk.get_header().key_id == increment_key_id(increment_key_id(previous->key_id))) {
      last_sequence = previous->sequence;
    }
    previous = &chunk.get_header();
  }
  breaks_.push_back({last_sequence, is_current});
}

void MatchBreaks::finish_break(const ChunkStore& store) {
  if (breaks_.empty() || breaks_.back().last_key_id) breaks_.emplace_back();
  breaks_.back().last_key_id = store.get_latest_header().key_id;
  while (breaks_.size() > max_break_count) breaks_.pop_front();
}

const MatchBreak* MatchBreaks::find_next_break(std::uint32_t newest_key_id) const {
  const auto entry = std::ranges::find_if(breaks_, [&](const MatchBreak& candidate) {
    return !candidate.last_key_id || (newest_key_id != 0 && newest_key_id < *candidate.last_key_id);
  });
  return entry == breaks_.end() ? nullptr : &*entry;
}

}  // namespace fogrelay::edge
