// One record of the stream index; see stream_index.h.
//
// A signed record is an encoded IndexRecordMessage, followed by an Ed25519 signature (64). The
// order of the members is the wire and storage format: only append, here and in messages.proto.
#pragma once

#include <optional>
#include <span>
#include <variant>

#include "wire/credentials.h"
#include "wire/index_messages.h"
#include "wire/stream_timeline.h"

namespace fogrelay::inline wire {

// An IndexUpdate with one such record fits into max_message_size.
inline constexpr std::size_t max_signed_record_size = 1100;

struct IndexRecord {
  TrackId track_id;
  ChainKind kind{};
  RecordId id;
  RecordId previous_id;  // In the same chain. Not set if the leader knew no earlier record.
  // The record applies from this chunk up to the next record. The chunk need not ever exist.
  SequenceNumber first_sequence;
  // The track's last chunk before the record. Not set if there is none, or if no server knew it.
  SequenceNumber predecessor;
  Duration wall_time{};  // Of the boundary, on the leader's clock, since the Unix epoch.

  // These four describe a span: consecutive chunks of one epoch, one match and one content key.
  MatchId match;             // An odd serial marks the break after a match.
  std::uint32_t key_id = 0;  // In a span without chunks, the newest that the leader knew.
  bool is_stopped = false;   // The rendition has stopped.
  // The leader has learned that this chunk of an earlier epoch was published, although an earlier
  // record names a lower predecessor. That requires the loss of an origin's disk.
  SequenceNumber recovered_sequence;

  // Of a period: it starts at the next keyframe from first_sequence on. Of a cue: the current one.
  std::optional<TimelinePeriod> period;
  // These three describe a cue: a fragment of an SCTE-35 section, and the next frame's DTS.
  Bytes cue_section;
  std::uint32_t cue_offset = 0;
  std::uint32_t cue_frame_time = 0;

  // Only release 0.4.0 wrote it, into the span that ends a match: the last chunk before a late
  // `end-match`. The later ones up to `predecessor` belong to no match.
  SequenceNumber match_end_sequence;
  // Of a span: hash_signed_record of the previous one, whose key a node may no longer accept.
  std::optional<Key128> previous_hash;

  // Of the span that ends a match. Not set if no server knew that match's last chunk.
  [[nodiscard]] SequenceNumber get_last_match_chunk() const {
    return match_end_sequence.is_set() ? match_end_sequence : predecessor;
  }
};
using IndexRecordMessage = std::variant<IndexRecord>;

struct SignedRecord : IndexRecord {
  Bytes signed_bytes;

  // False for a record that an edge has converted from 0.3.0. It never leaves that edge.
  [[nodiscard]] bool is_signed() const { return !signed_bytes.empty(); }
};

[[nodiscard]] SignedRecord sign_record(IndexRecord record, const SigningKey& signing_key);
// Checks the encoding, the size and the order of the ids and sequences, but not the signature.
[[nodiscard]] std::optional<SignedRecord> parse_record(ByteView signed_bytes);
[[nodiscard]] Key128 hash_signed_record(const SignedRecord& record);
// True if any of `origin_keys` has signed `record`. The last key is tried first.
[[nodiscard]] bool verify_record(const SignedRecord& record, std::span<const Key256> origin_keys);

}  // namespace fogrelay::inline wire
