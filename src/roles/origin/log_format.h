// The records of the origin's log. A segment is a series of them.
//
// Layout, big-endian: "FRL" (3), version (1), size of the sealed chunk (4), wall time (8), the
// sealed chunk, and a CRC-32C of all the bytes before it (4). Later versions must keep this frame.
//
// A publication record has the same frame, with "FRP" and a wall time of zero. In place of the
// chunk, it holds the track (2), the published sequence (8), the retained sequence (8), an ended
// epoch (4), and any number of epoch starts: the epoch (4) and its predecessor (8). Earlier
// releases skip it.
//
// An index record has the same frame, with "FRI" and a wall time of zero. In place of the chunk, it
// holds a RecordState (1) and a signed record of wire/index_record.h.
#pragma once

#include <vector>

#include "roles/origin/index_log.h"
#include "wire/coding/chunk.h"
#include "wire/origin_messages.h"

namespace fogrelay::origin {

inline constexpr std::size_t log_record_overhead = 20;

struct LogRecord {
  ChunkHeader header;
  Duration wall_time{};  // header.origin_time since the Unix epoch, or zero if that is unknown.
  ByteView sealed_chunk;
};

// What the origin knew of a track when it started a write; see TrackLog.
struct PublicationRecord {
  TrackId track_id;
  SequenceNumber published_sequence;
  SequenceNumber retained_sequence;
  std::uint32_t ended_epoch = 0;  // If not 0, published_sequence is final for that epoch.
  std::vector<EpochStart> epoch_starts;
};

struct ParsedSegment {
  std::vector<LogRecord> records;  // They reference the segment.
  std::vector<PublicationRecord> publications;
  std::vector<LoggedRecord> index_records;
  std::size_t damaged_size = 0;  // Bytes outside any intact record.
};

void append_log_record(Bytes& segment, Duration wall_time, ByteView sealed_chunk);
void append_publication_record(Bytes& segment, const PublicationRecord& record);
void append_index_record(Bytes& segment, const LoggedRecord& logged);
// Skips damaged bytes and continues at the next intact record. Throws std::runtime_error for an
// intact record of an unknown version.
[[nodiscard]] ParsedSegment parse_segment(ByteView segment);

}  // namespace fogrelay::origin
