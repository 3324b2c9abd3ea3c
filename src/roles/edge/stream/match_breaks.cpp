#include "roles/edge/stream/match_breaks.h"

#include <algorithm>

#include "wire/trusted_keys.h"

namespace fogrelay::edge {
namespace {

constexpr std::size_t max_break_count = 64;

std::uint32_t get_next_match_key_id(std::uint32_t key_id) {
  return increment_key_id(increment_key_id(key_id));
}

}  // namespace

void MatchBreaks::start_break(TimePoint now, const std::string& stream_name,
                              const ChunkStore& store, bool is_current) {
  const ChunkHeader* last_header = &store.get_latest_header();
  // An origin that applied `end-match` before this edge has advanced the key id by two.
  const ChunkHeader* previous = nullptr;
  for (const auto& [sequence, chunk] : store.get_chunks()) {
    if (previous != nullptr && sequence == previous->sequence.get_next() &&
        chunk.get_header().key_id == get_next_match_key_id(previous->key_id)) {
      last_header = previous;
    }
    previous = &chunk.get_header();
  }
  breaks_.push_back({.last_match_sequence = last_header->sequence,
                     .is_exact = is_current,
                     .match_key_id = last_header->key_id,
                     .stream_name = stream_name});
  if (last_header->sequence == store.get_latest_header().sequence)
    breaks_.back().observation_time = now;
}

bool MatchBreaks::set_exact_start(const std::string& stream_name,
                                  SequenceNumber last_match_sequence, std::uint32_t match_key_id) {
  if (find_open_break() == nullptr) breaks_.emplace_back();
  if (breaks_.back().is_exact) return false;
  breaks_.back() = {.last_match_sequence = last_match_sequence,
                    .is_exact = true,
                    .match_key_id = match_key_id,
                    .stream_name = stream_name};
  return true;
}

void MatchBreaks::finish_break(const ChunkStore& store) {
  if (find_open_break() == nullptr) breaks_.emplace_back();
  MatchBreak& entry = breaks_.back();
  entry.last_key_id = std::max(entry.match_key_id, store.get_latest_header().key_id);
  entry.has_expired_chunk = entry.last_match_sequence < store.get_expired_sequence();
  while (breaks_.size() > max_break_count) breaks_.pop_front();
}

void MatchBreaks::add_empty_break(const ChunkStore& store, SequenceNumber last_match_sequence,
                                  bool is_current) {
  const ChunkHeader& header = store.get_latest_header();
  // If the next match has a chunk already, last_key_id alone identifies the earlier players.
  breaks_.push_back({.last_match_sequence = last_match_sequence,
                     .is_exact = is_current,
                     .match_key_id = header.sequence <= last_match_sequence ? header.key_id : 0});
  finish_break(store);
}

const MatchBreak* MatchBreaks::find_next_break(const ChunkStore& store,
                                               std::uint32_t newest_key_id) const {
  const auto entry = std::ranges::find_if(breaks_, [&](const MatchBreak& candidate) {
    if (!candidate.last_key_id) return true;
    const std::uint32_t key_id = store.get_latest_header().key_id;
    // A saved break may be of an earlier key ring, whose ids were higher.
    if (newest_key_id == 0 || key_id < *candidate.last_key_id) return false;
    // After a break without chunks, only the next match advances the key id. Until then, its
    // players have the same keys as those of the ended match.
    return newest_key_id < *candidate.last_key_id ||
           (!candidate.has_expired_chunk &&
            newest_key_id < std::min(get_next_match_key_id(candidate.match_key_id), key_id));
  });
  return entry == breaks_.end() ? nullptr : &*entry;
}

}  // namespace fogrelay::edge
