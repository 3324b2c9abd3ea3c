// Stores the logs of all tracks and the stream index. They share segments, so one sync commits all.
//
// Late chunks, and those of stopped tracks, expire at other times than the live chunks. They have a
// second series of segments. See journal/origin-segment-series.md.
#pragma once

#include <bitset>
#include <deque>

#include "base/token_bucket.h"
#include "roles/origin/index_log.h"
#include "roles/origin/origin.h"
#include "roles/origin/track_log.h"
#include "transport/origin_client.h"

namespace fogrelay::origin {

// In elapsed time since a chunk's publication. Not even a full disk expires a chunk earlier.
inline constexpr Duration guaranteed_retention = 60s;

// Besides the configured tracks, it holds those that it finds on disk or on other origins, so that
// origins can change their configuration one at a time.
class ChunkLog {
 public:
  // Recovers the log. `config` and `storage` must outlive *this.
  ChunkLog(const OriginConfig& config, Storage& storage, TimePoint now);

  // Creates the track's log if necessary. The result is valid as long as *this.
  TrackLog& open_track(TrackId track_id) { return tracks_[track_id]; }
  // See IndexLog. A committed record also proves the publication of its predecessor.
  bool add_record(SignedRecord record, RecordState state);
  void add_checkpoint(TrackId track_id, ChainKind kind, const IndexCheckpoint& checkpoint) {
    index_log_.add_checkpoint(track_id, kind, checkpoint);
  }
  // In bytes. All tracks have late input after a failover, which must leave time for live chunks.
  [[nodiscard]] TokenBucket& get_late_rate_limit() { return late_rate_limit_; }
  // In gaps. The search for the late input of one takes milliseconds, and each failed term adds one
  // to every track.
  [[nodiscard]] TokenBucket& get_gap_search_limit() { return gap_search_limit_; }
  // Polls the storage and starts the next write. Returns the tracks with newly durable entries.
  std::set<TrackId> process_writes(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  // One call covers a bounded number of tracks. The next call continues an expiry in progress.
  void remove_expired_chunks(TimePoint now);
  [[nodiscard]] bool is_expiry_in_progress() const { return expiry_cursor_ != TrackId{}; }

  // An unknown track has an empty log.
  [[nodiscard]] const TrackLog& get_track(TrackId track_id) const;
  [[nodiscard]] const std::map<TrackId, TrackLog>& get_tracks() const { return tracks_; }
  [[nodiscard]] const IndexLog& get_index_log() const { return index_log_; }
  [[nodiscard]] bool is_configured(TrackId track_id) const {
    return is_configured_[track_id.value];
  }
  // The configured tracks, then the others that have chunks. If they exceed max_status_track_count:
  // the first, `polled_id` and its late track, and the others after `cursor`, which it advances.
  [[nodiscard]] std::vector<TrackId> list_track_ids(TrackId polled_id, TrackId& cursor) const;
  // False after a failed write until one succeeds, and while a write is stalled.
  [[nodiscard]] bool is_healthy(TimePoint now) const;
  void collect_metrics(TimePoint now, MetricSink& sink) const;

 private:
  using SegmentContents = std::map<TrackId, SequenceSet>;
  using RecoveredRecords = std::deque<std::pair<LoggedRecord, SegmentId>>;
  struct RecoveredSegment;

  struct OpenSegment {
    std::optional<SegmentId> id;  // Set by its first write.
    std::size_t size = 0;
    std::set<TrackId> listed_track_ids;  // The segment has their epoch starts.
  };

  // Reads no member but config_, so several threads can call it at once.
  [[nodiscard]] RecoveredSegment load_segment(const Segment& segment) const;
  void recover_segment(TimePoint now, RecoveredSegment& segment, RecoveredRecords& index_records);
  void recover_index(const RecoveredRecords& records);
  void update_open_spans(TrackId track_id);
  void record_durable_chunk(SegmentId segment_id, ChunkId chunk_id);
  [[nodiscard]] bool has_unwritten_entries() const;
  [[nodiscard]] bool needs_live_write() const;
  [[nodiscard]] bool needs_secondary_write() const;
  [[nodiscard]] OpenSegment& get_written_segment() {
    return is_write_secondary_ ? secondary_segment_ : live_segment_;
  }
  void start_write(TimePoint now);
  // Appends the chunks of the next write to `records`, and returns their tracks.
  std::set<TrackId> append_chunks(Bytes& records);
  void finish_write(TimePoint now, const WriteResult& result);
  // Finds a segment in which only stopped tracks keep expired chunks on the disk, and queues a copy
  // of the others.
  void start_move(TimePoint now);
  // Removes an old segment if guaranteed_retention allows it, and returns true if it did.
  bool reclaim_segment(TimePoint now);
  // With `needs_space`, it does not wait for another copy of the index records in them.
  void remove_expired_segments(bool needs_space = false);

  const OriginConfig& config_;
  Storage& storage_;
  std::bitset<UINT16_MAX + 1> is_configured_;  // By track id.
  std::map<TrackId, TrackLog> tracks_;
  IndexLog index_log_;
  TokenBucket late_rate_limit_{max_input_rate.get_bytes_per_second(),
                               max_input_rate.get_bytes_per_second() / 10};
  TokenBucket gap_search_limit_{80, 16};
  std::vector<ChunkId> writing_chunk_ids_;
  std::map<SegmentId, SegmentContents> segments_;
  // A read error may be transient, so these stay until a later segment expires.
  std::set<SegmentId> unreadable_segment_ids_;
  TrackId expiry_cursor_;
  OpenSegment live_segment_;
  OpenSegment secondary_segment_;
  SegmentId next_segment_id_ = 1;
  SegmentId moved_segment_id_ = 0;
  std::vector<ChunkId> unmoved_chunk_ids_;  // Of that segment.
  bool is_write_secondary_ = false;         // Of the current or the latest write.
  TimePoint write_start_time_;
  TimePoint retry_time_;
  Duration sync_duration_{};
  bool is_writing_ = false;
  bool has_failed_ = false;
  std::uint64_t error_count_ = 0;
};

}  // namespace fogrelay::origin
