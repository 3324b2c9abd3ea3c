// Writes the stream index of one track during one term; see wire/stream_index.h.
#pragma once

#include <deque>

#include "roles/origin/chunk_server.h"

namespace fogrelay::origin {

class IndexWriter {
 public:
  // Continues the span records of `log`. The references must outlive *this.
  IndexWriter(const OriginConfig& config, ChunkLog& log, ChunkServer& server,
              const OriginClient& peers, TrackId track_id, std::uint32_t epoch);

  // The match of the next chunk: the latest of the operators' request, the committed spans of the
  // stream's tracks and this track's newest span.
  [[nodiscard]] MatchId get_current_match(const std::string& stream_name) const;
  // The span of the earlier epoch's chunk `header`, or nullptr if the log does not say.
  [[nodiscard]] const IndexRecord* find_inherited_span(const ChunkHeader& header) const;
  // Starts a pending span after the chunk `predecessor`, unless the current span has the same
  // properties. The first call always starts one.
  void update_span(TimePoint now, SequenceNumber predecessor, const MatchId& match,
                   std::uint32_t key_id);
  // Call for the last inherited chunk, and for each new one. `key_id` has sealed it for `match`.
  void add_sealed_chunk(const MatchId& match, std::uint32_t key_id);
  // True if a pending span starts at or before the chunk `sequence`.
  [[nodiscard]] bool has_pending_span(SequenceNumber sequence) const {
    return !pending_spans_.empty() && pending_spans_.front().first_sequence <= sequence;
  }
  // Requires a pending span. These two concern the oldest one.
  [[nodiscard]] bool is_span_durable_on_quorum() const;
  void commit_span(TimePoint now);
  // Signs and sends a period or a cue, which the input after the chunk `predecessor` has.
  void add_input_record(TimePoint now, SequenceNumber predecessor, IndexRecord record);
  // Call it once the chunk `sequence` is published.
  void add_publication(SequenceNumber sequence);

 private:
  [[nodiscard]] SignedRecord create_record(SequenceNumber predecessor, IndexRecord record);
  [[nodiscard]] RecordId get_newest_id(ChainKind kind) const;  // Of the committed records.

  const OriginConfig& config_;
  ChunkLog& log_;
  ChunkServer& server_;
  const OriginClient& peers_;
  TrackId track_id_;
  RecordId last_id_;                 // This term's newest record, or its epoch alone.
  IndexRecord span_;                 // The newest one.
  Generation span_generation_ = 0;   // Of the key that has signed span_.
  SequenceNumber inherited_end_;     // The last chunk of earlier epochs that the index names.
  std::uint32_t sealed_key_id_ = 0;  // These two are of the newest chunk.
  MatchId sealed_match_;
  std::deque<SignedRecord> pending_spans_;
};

}  // namespace fogrelay::origin
