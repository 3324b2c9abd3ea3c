// The stream index as an origin holds it: the committed records, the pending span records, and
// the log segment that stores each.
//
// Pending records form a tree by previous_id. The newest one is the head. A leader continues every
// record that may be committed, so those are all ancestors of the head.
#pragma once

#include <set>

#include "base/storage.h"
#include "wire/stream_index.h"

namespace fogrelay::origin {

enum class RecordState : std::uint8_t { pending, committed };

struct LoggedRecord {
  SignedRecord record;
  RecordState state{};
};

class IndexLog {
 public:
  // Committing a record commits its pending ancestors. A pending record is ignored if its
  // predecessor in the chain is unknown. Returns true if the log has changed.
  bool add_record(SignedRecord record, RecordState state);
  // Like add_record, for a record that `segment_id` stores.
  void recover_record(const LoggedRecord& logged, SegmentId segment_id);
  void add_checkpoint(TrackId track_id, ChainKind kind, const IndexCheckpoint& checkpoint) {
    index_.add_checkpoint(track_id, kind, checkpoint);
  }

  [[nodiscard]] const StreamIndex& get_index() const { return index_; }
  // The head and its pending ancestors, newest first.
  [[nodiscard]] std::vector<const SignedRecord*> list_pending_records(TrackId track_id) const;
  // Of a span record, pending or committed. nullopt if the log lacks it.
  [[nodiscard]] std::optional<Key128> find_span_hash(TrackId track_id, RecordId id) const;
  // The newest span record, pending or committed.
  [[nodiscard]] RecordId get_head_id(TrackId track_id) const;
  // The newest head that is durable together with its ancestors.
  [[nodiscard]] RecordId get_durable_head_id(TrackId track_id) const;

  [[nodiscard]] bool has_unwritten_records() const {
    return !unwritten_keys_.empty() || !vacating_segment_ids_.empty();
  }
  // Returns the new records, and a bounded number from the segments that are being vacated. The
  // caller reports the result with finish_write.
  [[nodiscard]] std::vector<LoggedRecord> start_write();
  // `segment_id` is not set if the write has failed. Returns the tracks with a newly durable head.
  std::set<TrackId> finish_write(std::optional<SegmentId> segment_id);
  // Schedules another write of each record in the segment. Returns true if it stores none.
  bool vacate_segment(SegmentId segment_id);
  // True if the segment stores so many records, and so few outdated ones, that another write of
  // them would free little space.
  [[nodiscard]] bool is_segment_dense(SegmentId segment_id) const;

 private:
  struct RecordKey {
    TrackId track_id;
    ChainKind kind{};
    RecordId id;
    auto operator<=>(const RecordKey&) const = default;
  };
  struct SegmentRecords {
    std::set<RecordKey> keys;  // Of the records whose latest copy it has.
    std::size_t written_count = 0;
  };
  bool commit_record(SignedRecord record);
  void set_segment(const RecordKey& key, SegmentId segment_id);
  void forget_segment(const RecordKey& key);
  [[nodiscard]] std::optional<LoggedRecord> find_record(const RecordKey& key) const;

  StreamIndex index_;
  std::map<TrackId, RecordMap> pending_records_;  // All are newer than the newest committed one.
  std::map<TrackId, RecordId> durable_head_ids_;
  std::map<RecordKey, SegmentId> segment_ids_;
  std::map<SegmentId, SegmentRecords> segments_;  // None is empty.
  std::set<SegmentId> vacating_segment_ids_;
  std::set<RecordKey> unwritten_keys_;
  std::set<RecordKey> writing_keys_;
};

}  // namespace fogrelay::origin
