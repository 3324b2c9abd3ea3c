// The committed records of one track and one kind that a node holds, and their exchange.
#pragma once

#include <map>

#include "wire/index_record.h"

namespace fogrelay::inline wire {

// A chain keeps its newest records, up to this number.
[[nodiscard]] constexpr std::size_t get_max_record_count(ChainKind kind) {
  return kind == ChainKind::span ? 1024 : 128;
}

using RecordMap = std::map<RecordId, SignedRecord>;

// Appends `record` to `update` if that leaves the encoded update within `max_size` bytes.
[[nodiscard]] bool try_append_record(IndexUpdate& update, const SignedRecord& record,
                                     std::size_t max_size);

class RecordChain {
 public:
  // `record` must be authentic and committed. Returns true if the chain has changed.
  bool add_record(SignedRecord record);
  // checkpoint.sequence counts only if the chain holds checkpoint.record_id or a later record.
  void add_checkpoint(const IndexCheckpoint& checkpoint);

  [[nodiscard]] const RecordMap& get_records() const { return records_; }
  [[nodiscard]] const SignedRecord* find_newest_record() const {
    return records_.empty() ? nullptr : &records_.rbegin()->second;
  }
  // Names the newest record that the chain holds.
  [[nodiscard]] IndexCheckpoint get_checkpoint() const {
    return {records_.empty() ? RecordId{} : records_.rbegin()->first, indexed_sequence_};
  }
  // The newest record that is known to be committed, whether the chain holds it or not.
  [[nodiscard]] RecordId get_committed_id() const { return committed_id_; }
  // The newest committed record that the chain lacks, back to the one that applies to `position`.
  [[nodiscard]] RecordId find_missing_id(SequenceNumber position = {}) const;
  // The last held record whose first_sequence is at most `sequence`, or get_records().end().
  [[nodiscard]] RecordMap::const_iterator find_entry(SequenceNumber sequence) const;
  // The record that applies to the chunk `sequence`, or nullptr if that is not certain.
  [[nodiscard]] const IndexRecord* find_record(SequenceNumber sequence) const;
  // True if the held successor of `record` has its hash, which proves it without its signature.
  [[nodiscard]] bool has_hash_of(const SignedRecord& record) const;
  // True if no record is missing between `entry` and the next held one, which must exist.
  [[nodiscard]] static bool is_linked(RecordMap::const_iterator entry) {
    return std::next(entry)->second.previous_id <= entry->first;
  }
  // Appends the records that `request` asks for, newest first; see try_append_record.
  void append_records(const IndexRequest& request, IndexUpdate& update, std::size_t max_size) const;

 private:
  RecordMap records_;
  RecordId committed_id_;
  SequenceNumber indexed_sequence_;
  std::size_t hole_count_ = 0;  // Pairs of adjacent records that are not linked.
};

}  // namespace fogrelay::inline wire
