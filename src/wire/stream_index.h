// The stream index: signed records of where each epoch, match, rendition, timeline period and cue
// of a track starts and ends. See journal/stream-index.md.
//
// The leader commits a span on two origins after all earlier chunks, and before any later one. It
// does so without input too. Edges, packagers and players receive only committed records, so what
// one edge reports is final.
//
// A span record starts at each new epoch, at `end-match`, at `start-match`, when the track moves to
// another stream, when the rendition stops or resumes, and when the content key changes.
//
// A period or a cue is a fact about the input, which stays true if its chunk is abandoned. The
// leader sends such a record at once, before that chunk. Only origins and packagers follow them.
#pragma once

#include <functional>

#include "wire/record_chain.h"

namespace fogrelay::inline wire {

// As IndexRequest::position, it asks for the newest record alone.
inline constexpr SequenceNumber live_position{UINT64_MAX};

// Consecutive published chunks of one epoch.
struct ChunkRange {
  SequenceNumber first;
  SequenceNumber last;

  bool operator==(const ChunkRange&) const = default;
};

struct RangeResolution {
  std::vector<ChunkRange> ranges;  // The chunks that exist before open_sequence, in order.
  // The index does not yet describe the requested range from here on. Not set if it describes all.
  std::optional<SequenceNumber> open_sequence;
  // No server knew where an epoch ended, so chunks may exist that `ranges` omits.
  bool has_unknown_chunks = false;
};

using RecordHandler = std::function<void(const SignedRecord& record)>;
using ChainMap = std::map<std::pair<TrackId, ChainKind>, RecordChain>;

// A returned pointer is valid until the next non-const call.
class StreamIndex {
 public:
  // Adds the records of `update` that any of `origin_keys` has signed, or whose hash a held record
  // has, and then its checkpoint. Returns true if a record was new.
  bool apply_update(const IndexUpdate& update, std::span<const Key256> origin_keys,
                    const RecordHandler& handle_new_record = {});
  // `record` must be authentic and committed. Returns true if it was new.
  bool add_record(SignedRecord record);
  void add_checkpoint(TrackId track_id, ChainKind kind, const IndexCheckpoint& checkpoint) {
    chains_[{track_id, kind}].add_checkpoint(checkpoint);
  }
  // Extends the checkpoint to a published chunk if it has the epoch and the key of the newest span.
  void add_chunk(TrackId track_id, SequenceNumber sequence, std::uint32_t key_id);
  // Asks for the records that apply to the chunk `position` and to all later ones.
  [[nodiscard]] IndexRequest make_request(TrackId track_id, SequenceNumber position,
                                          ChainKind kind = ChainKind::span) const;
  // Asks for all records of each chain.
  [[nodiscard]] std::vector<IndexRequest> make_requests(TrackId track_id) const;
  // Adds at most `max_size` bytes to a message, but always has the checkpoint.
  [[nodiscard]] IndexUpdate make_update(const IndexRequest& request, std::size_t max_size) const;

  // The stream's current match or break: the highest serial in the spans of any track.
  [[nodiscard]] MatchId get_match(std::uint64_t stream_id) const;
  // The chunks of `match` in [first, end). It stops at the end of `match`. `first` may be the
  // successor of a span's last chunk, and need not exist.
  [[nodiscard]] RangeResolution resolve_range(TrackId track_id, const MatchId& match,
                                              SequenceNumber first, SequenceNumber end) const;
  // The newest chunk that is known to belong to `match` or to an earlier one. Not set if none is.
  [[nodiscard]] SequenceNumber find_last_chunk(TrackId track_id, const MatchId& match) const;
  // Each of these three returns the first such boundary after the chunk `position`, or nullptr if
  // the index has none. The last chunk of the epoch or the run is its `predecessor`, and that of
  // the match its get_last_match_chunk.
  [[nodiscard]] const IndexRecord* find_match_end(TrackId track_id, const MatchId& match,
                                                  SequenceNumber position) const;
  [[nodiscard]] const IndexRecord* find_epoch_end(TrackId track_id, SequenceNumber position) const;
  [[nodiscard]] const IndexRecord* find_rendition_stop(TrackId track_id,
                                                       SequenceNumber position) const;

  // An unknown track has empty chains.
  [[nodiscard]] const RecordChain& get_chain(TrackId track_id,
                                             ChainKind kind = ChainKind::span) const;
  [[nodiscard]] const ChainMap& get_chains() const { return chains_; }

 private:
  ChainMap chains_;
  std::map<std::uint64_t, std::uint32_t> serials_;  // By stream id.
};

}  // namespace fogrelay::inline wire
