// Restores the order of one track's chunks, since a repaired chunk arrives after its successors.
#pragma once

#include <map>

#include "transport/origin_client.h"
#include "wire/coding/chunk.h"
#include "wire/stream_index.h"

namespace fogrelay::packager {

struct SequencedChunk {
  ChunkHeader header;
  Bytes sealed_chunk;
  TimePoint origin_time;
  TimePoint deadline;  // Until then it waits for its predecessor and its index records.
  bool follows_skip = false;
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

  [[nodiscard]] std::optional<SequencedChunk> release_chunk(TimePoint now,
                                                            const StreamIndex& index) {
    if (chunks_.empty()) return std::nullopt;
    SequencedChunk& chunk = chunks_.begin()->second;
    const bool must_wait =
        chunk.header.predecessor > released_sequence_ || !is_indexed(chunk.header, index) ||
        (chunk.header.random_access_offset && chunk.header.sequence > confirmed_sequence_);
    if (must_wait && now < chunk.deadline) return std::nullopt;
    chunk.follows_skip = chunk.header.predecessor != released_sequence_;
    released_sequence_ = chunk.header.sequence;
    return std::move(chunks_.extract(chunks_.begin()).mapped());
  }

 private:
  [[nodiscard]] bool is_indexed(const ChunkHeader& header, const StreamIndex& index) const {
    const RecordChain& spans = index.get_chain(header.track_id);
    // A break can have started long before the first chunk.
    return std::ranges::none_of(chain_kinds,
                                [&](ChainKind kind) {
                                  return index.get_chain(header.track_id, kind)
                                      .find_missing_id(released_sequence_)
                                      .is_set();
                                }) &&
           (spans.find_record(header.sequence) != nullptr ||
            // The chunks of 0.3.0 precede the first span.
            (!spans.get_records().empty() &&
             spans.find_entry(header.sequence) == spans.get_records().end()));
  }

  std::map<SequenceNumber, SequencedChunk> chunks_;
  SequenceNumber released_sequence_;
  SequenceNumber confirmed_sequence_;
};

}  // namespace fogrelay::packager
