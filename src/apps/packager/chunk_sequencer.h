// Restores the order of one track's chunks, since a repaired chunk arrives after its successors.
#pragma once

#include <map>

#include "transport/origin_client.h"
#include "wire/coding/chunk.h"
#include "wire/trusted_keys.h"

namespace fogrelay::packager {

struct SequencedChunk {
  ChunkHeader header;
  Bytes sealed_chunk;
  TimePoint origin_time;
  TimePoint arrival_time = infinite_past;
  TimePoint deadline;  // Until then it waits for its predecessor and its period.
  bool follows_skip = false;
  // The origin omits a key id at the start and at the end of a match, and at its own start.
  bool can_change_match = false;
};

class ChunkSequencer {
 public:
  // Ignores a chunk whose successor has been released.
  void add_chunk(SequencedChunk chunk) {
    const SequenceNumber sequence = chunk.header.sequence;
    if (sequence > released_sequence_) chunks_.emplace(sequence, std::move(chunk));
  }

  // The timeline's periods are known up to `sequence`. A later keyframe could start a new one.
  void confirm_periods(SequenceNumber sequence) {
    confirmed_sequence_ = std::max(confirmed_sequence_, sequence);
  }
  // The controls include those that an origin had at `time`. A chunk that can change the match
  // waits for controls that are newer than itself.
  void confirm_controls(TimePoint time) { control_time_ = time; }
  // True while the first chunk waits for its predecessors.
  [[nodiscard]] bool is_starting() const {
    return !released_sequence_.is_set() && !chunks_.empty();
  }

  // The predecessor of the next chunk, if it is missing.
  [[nodiscard]] std::optional<ChunkId> find_missing_predecessor() const {
    if (chunks_.empty()) return std::nullopt;
    const ChunkHeader& header = chunks_.begin()->second.header;
    if (header.predecessor <= released_sequence_) return std::nullopt;
    return ChunkId{header.track_id, header.predecessor};
  }

  [[nodiscard]] std::optional<SequencedChunk> release_chunk(TimePoint now) {
    if (chunks_.empty()) return std::nullopt;
    SequencedChunk& chunk = chunks_.begin()->second;
    const bool must_wait =
        chunk.header.predecessor > released_sequence_ ||
        (chunk.header.random_access_offset && chunk.header.sequence > confirmed_sequence_);
    if (must_wait && now < chunk.deadline) return std::nullopt;
    chunk.can_change_match = !key_id_ || chunk.header.key_id > increment_key_id(*key_id_);
    if (chunk.can_change_match && chunk.arrival_time > control_time_) return std::nullopt;
    key_id_ = chunk.header.key_id;
    chunk.follows_skip = chunk.header.predecessor != released_sequence_;
    released_sequence_ = chunk.header.sequence;
    return std::move(chunks_.extract(chunks_.begin()).mapped());
  }

 private:
  std::map<SequenceNumber, SequencedChunk> chunks_;
  SequenceNumber released_sequence_;
  SequenceNumber confirmed_sequence_;
  std::optional<std::uint32_t> key_id_;  // Of the last released chunk.
  TimePoint control_time_ = infinite_past;
};

}  // namespace fogrelay::packager
