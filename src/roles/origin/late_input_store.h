// Seals and logs one term's input that was too late to send; see late_chunk.h.
#pragma once

#include <deque>

#include "base/token_bucket.h"
#include "roles/origin/chunk_server.h"
#include "roles/origin/late_chunk.h"
#include "roles/origin/track_input.h"

namespace fogrelay::origin {

class LateInputStore {
 public:
  // `config`, `log` and `server` must outlive *this.
  LateInputStore(const OriginConfig& config, ChunkLog& log, ChunkServer& server,
                 const TrackConfig& track, std::uint32_t epoch);

  // `input` follows the chunk `anchor`, and any earlier late input with that anchor.
  void add_input(TimePoint now, SequenceNumber anchor, const InputSlice& input);
  // Lists the recent gaps of `chain`, which is newest first, whose late input earlier terms may
  // have yet to store. Call it before add_input.
  void find_gaps(TimePoint now, const std::vector<ChainLink>& chain);
  // Queues the input of those gaps before all other input. With `is_limited`, it takes only as many
  // as ChunkLog::get_gap_search_limit allows.
  void fill_gaps(TimePoint now, const TrackInput& input, bool is_limited = true);
  // Stores the queued input at a rate that does not delay commits, once all gaps are filled. Call
  // it several times a second.
  void store_chunks(TimePoint now, TimePoint clock_zero_time, std::uint32_t key_id);
  // Logs all queued input at once, for this origin alone.
  void flush_chunks(TimePoint now, TimePoint clock_zero_time, std::uint32_t key_id);
  // The stored chunks of any term with this anchor, newest first. None for a CMAF track, whose
  // records have offsets, so that a reader ignores repeated ones.
  [[nodiscard]] std::vector<ChainLink> list_chunks_after(SequenceNumber anchor) const;

 private:
  struct Draft {
    SequenceNumber anchor;
    TimePoint creation_time;
    std::vector<InputSlice> slices;
    std::size_t size = 0;
    std::optional<MediaTime> media_time;
  };
  struct StoredInput {
    std::vector<ChainLink> links;  // Newest first, and adjacent in the input.
    std::uint64_t end_offset = 0;
  };

  [[nodiscard]] LoggedChunk seal_first_draft(TimePoint now, TimePoint clock_zero_time,
                                             std::uint32_t key_id);
  void log_chunk(TimePoint now, LoggedChunk chunk);
  void fill_gap(TimePoint now, const std::vector<ChainLink>& earlier_chain,
                const std::vector<ChainLink>& later_chain, const TrackInput& input);
  [[nodiscard]] std::optional<LateContent> open_stored_chunk(const LoggedChunk& chunk,
                                                             Bytes& buffer) const;
  [[nodiscard]] StoredInput find_stored_input(SequenceNumber anchor) const;
  [[nodiscard]] Draft& open_draft(TimePoint now, SequenceNumber anchor, std::size_t min_free_size);

  const OriginConfig& config_;
  ChunkLog& log_;
  ChunkServer& server_;
  TrackId track_id_;
  TrackFormat format_;
  SequenceNumber next_sequence_;
  std::size_t max_payload_size_;
  Duration max_queue_duration_;
  TokenBucket rate_limit_;  // In bytes.
  std::deque<Draft> drafts_;
  SequenceNumber inherited_end_;               // Of the chain that find_gaps had.
  std::deque<SequenceNumber> gap_successors_;  // The chunk after each unfilled gap, oldest first.
  std::deque<Draft> gap_drafts_;  // They precede drafts_, and join it with the last gap.
  std::map<SequenceNumber, std::uint64_t> next_offsets_;  // By anchor. Zero for any other.
};

}  // namespace fogrelay::origin
