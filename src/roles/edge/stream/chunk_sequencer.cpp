#include "roles/edge/stream/chunk_sequencer.h"

namespace fogrelay::edge {

void ChunkSequencer::handle_chunk(TimePoint now, const ChunkHeader& header, TimePoint origin_time,
                                  Bytes sealed_chunk) {
  Track& track = tracks_[header.track_id];
  track.held_chunks[header.sequence] = {header, origin_time, now, std::move(sealed_chunk)};
  release_chunks(now, track);
}

void ChunkSequencer::run_tick(TimePoint now) {
  for (auto& [track_id, track] : tracks_) release_chunks(now, track);
}

void ChunkSequencer::release_chunks(TimePoint now, Track& track) {
  for (auto& chunks = track.held_chunks; !chunks.empty(); chunks.erase(chunks.begin())) {
    HeldChunk& chunk = chunks.begin()->second;
    const bool follows_gap =
        track.released_sequence.is_set() && chunk.header.predecessor > track.released_sequence;
    if (follows_gap && now - chunk.arrival_time < gap_timeout_) return;
    track.released_sequence = std::max(track.released_sequence, chunk.header.sequence);
    listener_.handle_chunk(now, chunk.header, chunk.origin_time, std::move(chunk.sealed_chunk));
  }
}

}  // namespace fogrelay::edge
