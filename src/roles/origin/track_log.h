// The chunks of one track that an origin holds in memory, and which of them are durable.
//
// The log is a set. A sequence number names one immutable chunk, so chunks may be added in any
// order, and nothing is ever truncated or overwritten. The published stream is the chain of
// predecessors that ends at the newest published chunk. Chunks outside it are abandoned.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "base/map_lookup.h"
#include "base/settings.h"
#include "roles/origin/sequence_set.h"
#include "wire/coding/chunk.h"
#include "wire/epoch_history.h"
#include "wire/index_record.h"

namespace fogrelay::origin {

// In stream time, without the gaps in which no input arrived.
inline constexpr Duration log_retention = 75s;

struct LoggedChunk {
  ChunkHeader header;
  Duration wall_time{};  // See LogRecord.
  Bytes sealed_chunk;
  TimePoint arrival_time;  // Set by TrackLog. Not before the chunk's origin time.
};

struct ChainLink {
  SequenceNumber sequence;
  const LoggedChunk* chunk = nullptr;  // Null for the newest chunk of a run that the log lacks.
  // The stream time from this chunk to the chain's last one, without the gaps in which no input
  // arrived. For a missing chunk, that of its successor.
  Duration depth{};
};

class TrackLog {
 public:
  // The chunk is written by the next call of ChunkLog::process_writes.
  void add_chunk(TimePoint now, LoggedChunk chunk);
  // Returns the newest chunk that needs a write, or nullptr. The caller reports the result.
  [[nodiscard]] const LoggedChunk* take_unwritten_chunk();
  void set_write_result(SequenceNumber sequence, bool is_durable);
  // Derives the arrival times of recovered chunks from that of the newest one.
  void estimate_arrival_times();
  void remove_expired_chunks(const Settings& settings);
  // Removes the abandoned chunks after the published one that arrived by `max_arrival_time`.
  void remove_abandoned_chunks(const Settings& settings, TimePoint max_arrival_time);
  void remove_chunks_before(SequenceNumber sequence);
  // Returns true if `sequence` is the newest so far.
  bool observe_publication(SequenceNumber sequence);
  // The leader of `epoch` has stepped down, and observe_publication has had its last chunk.
  void observe_epoch_end(std::uint32_t epoch);
  [[nodiscard]] bool has_epoch_ended(std::uint32_t epoch) const {
    return ended_epochs_.contains(epoch);
  }
  // Returns once each ended epoch that has left unpublished chunks in this log.
  [[nodiscard]] std::set<std::uint32_t> take_unwritten_epoch_ends() {
    return std::exchange(unwritten_epoch_ends_, {});
  }
  [[nodiscard]] bool has_unwritten_epoch_ends() const { return !unwritten_epoch_ends_.empty(); }
  // The first chunk of start.epoch has been published.
  void observe_epoch_start(const EpochStart& start);
  // The pending span records of the head, newest first, and then the newest committed one.
  void set_open_spans(std::vector<IndexRecord> spans);

  // The newest span that may be committed, or nullptr. A new term continues it.
  [[nodiscard]] const IndexRecord* find_last_span(const Settings& settings) const;
  // The highest published chunk of the epochs before `epoch`.
  [[nodiscard]] SequenceNumber find_last_before(std::uint32_t epoch) const {
    return history_.find_last_before(epoch);
  }
  // The chain that ends at `last`, newest first, as far as it has not expired. After a missing
  // chunk, it continues at the newest one before that. It ends with the first link beyond
  // `max_depth`.
  [[nodiscard]] std::vector<ChainLink> trace_chain(const Settings& settings, SequenceNumber last,
                                                   Duration max_depth = Duration::max()) const;
  // The newest chunk that may have been published. It follows every published chunk if this log
  // has the chunks of a majority of the origins.
  [[nodiscard]] SequenceNumber find_chain_end(const Settings& settings) const;
  // The sequence numbers that are known not to belong to the stream, whether stored or not.
  [[nodiscard]] const SequenceSet& find_abandoned_sequences() const;
  // For a link of the chain that ends at find_chain_end.
  [[nodiscard]] bool is_certainly_published(const Settings& settings, const ChainLink& link) const;
  // Those of the newest `max_count` published epochs, in order. They outlive their chunks.
  [[nodiscard]] std::vector<EpochStart> list_epoch_starts(std::size_t max_count) const;

  [[nodiscard]] const LoggedChunk* find_chunk(SequenceNumber sequence) const {
    return find_value(chunks_, sequence);
  }
  [[nodiscard]] const std::map<SequenceNumber, LoggedChunk>& get_chunks() const { return chunks_; }
  [[nodiscard]] bool has_unwritten_chunks() const { return !unwritten_sequences_.empty(); }
  [[nodiscard]] bool is_durable(SequenceNumber sequence) const;
  [[nodiscard]] bool has_expired(SequenceNumber sequence) const {
    return sequence < retained_sequence_;
  }
  // True if each of `sequences` has expired, or has been removed as abandoned.
  [[nodiscard]] bool has_removed(const SequenceSet& sequences) const;
  // Earlier chunks have expired.
  [[nodiscard]] SequenceNumber get_retained_sequence() const { return retained_sequence_; }
  // True if the chunks up to `last` arrived by `max_arrival_time`, and a later one is durable.
  [[nodiscard]] bool can_remove_chunks(SequenceNumber last, TimePoint max_arrival_time) const;
  // The same for late chunks, which are stored faster than their input arrived. The stream time of
  // the later ones proves the age of that input.
  [[nodiscard]] bool has_input_before(SequenceNumber last, TimePoint max_input_time) const;
  // The chunks that are held or have been removed.
  [[nodiscard]] const SequenceSet& get_unneeded_set() const { return unneeded_set_; }
  [[nodiscard]] const SequenceSet& get_durable_set() const { return durable_set_; }
  // The chunks up to the published one that are held, durable or not.
  [[nodiscard]] SequenceSet get_published_set() const;
  // The newest chunk that any origin is known to have published.
  [[nodiscard]] SequenceNumber get_published_sequence() const { return published_sequence_; }

 private:
  [[nodiscard]] SequenceNumber find_newest_before(SequenceNumber sequence) const;
  [[nodiscard]] SequenceSet compute_abandoned_sequences() const;
  void add_to_history(SequenceNumber sequence);
  void restore_abandoned_chunks(SequenceNumber last);
  // The newest missing chunk that shows that `last` was never published. Not set if there is none.
  [[nodiscard]] SequenceNumber find_hole(const Settings& settings, SequenceNumber last) const;
  [[nodiscard]] SequenceNumber get_predecessor(const ChunkHeader& header) const;

  std::map<SequenceNumber, LoggedChunk> chunks_;
  SequenceSet unneeded_set_;
  SequenceSet durable_set_;
  SequenceSet abandoned_set_;  // Removed before their expiry.
  SequenceNumber retained_sequence_{1};
  std::vector<IndexRecord> open_spans_;
  EpochHistory history_;  // Of published chunks.
  std::set<std::uint32_t> ended_epochs_;
  std::set<std::uint32_t> unwritten_epoch_ends_;
  SequenceNumber published_sequence_;
  std::set<SequenceNumber> unwritten_sequences_;
  // Each status of a peer needs it, and its cost grows with the epochs. A change resets it.
  mutable std::optional<SequenceSet> abandoned_cache_;
};

}  // namespace fogrelay::origin
