// The messages that carry the stream index; see stream_index.h. The order of the members is the
// wire format: only append, here and in messages.proto.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace fogrelay::inline wire {

// The epoch of the leader that signed a record, and a counter that starts at 1.
using RecordId = SequenceNumber;

// Each track has one chain of records of each kind. Edges and players follow only the spans.
enum class ChainKind : std::uint8_t { span, period, cue };
inline constexpr std::array chain_kinds{ChainKind::span, ChainKind::period, ChainKind::cue};

inline constexpr std::size_t max_index_request_count = 4;  // In one message.

// Asks for the records of one chain that the sender lacks.
struct IndexRequest {
  TrackId track_id;
  ChainKind kind{};
  RecordId newest_id;             // The sender needs all later records.
  RecordId missing_id;            // If set, it also needs this record and its predecessors.
  SequenceNumber position;        // It needs no record before the one that applies to this chunk.
  std::uint64_t query_nonce = 0;  // These two are only in an index query; see index_query.h.
  Duration expiry_age{};
};

// States that `record_id` is committed, and that no later record applies to a chunk up to
// `sequence`, which is published.
struct IndexCheckpoint {
  RecordId record_id;
  SequenceNumber sequence;
};

struct IndexUpdate {
  TrackId track_id;
  ChainKind kind{};
  IndexCheckpoint checkpoint;
  std::vector<Bytes> signed_records;
  std::uint64_t query_nonce = 0;  // Of the request.
};

}  // namespace fogrelay::inline wire
