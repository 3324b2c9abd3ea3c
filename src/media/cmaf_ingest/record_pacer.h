// Releases the records of one track at its rate. A source delivers whole parts or segments at once,
// and the network absorbs a burst of only a second. See journal/cmaf-track-format.md.
#pragma once

#include <deque>
#include <functional>

#include "base/stream/input_data.h"
#include "base/token_bucket.h"
#include "wire/coding/object_record.h"

namespace fogrelay::cmaf_ingest {

// A video segment starts.
struct SegmentStart {
  Duration media_time{};  // Equal in all renditions.
  Duration duration{};
  Duration delivery_interval{};  // The duration of a chunk, a part or the whole segment.
};

class RecordPacer {
 public:
  using InputHandler = std::function<void(const InputData&)>;

  RecordPacer(Bitrate declared_rate, InputHandler handle_input);

  void add_record(TimePoint now, Bytes record, bool is_video);
  // Adds a record that only ends an object. It follows the object's bytes and the last segment
  // start, but overtakes other records, because a player cannot use the object before it.
  void add_end_record(Bytes record);
  // Adds a random access point. Marks the queue as late instead of delaying the segment by seconds.
  void start_segment(TimePoint now, const SegmentStart& start);
  void restart_source(TimePoint now);
  // An upload is lost. The input counts as damaged, so that a standby that has it takes over.
  void mark_damage(TimePoint now);
  void release_records(TimePoint now);  // Call it every few milliseconds.
  void release_late_records();  // The whole queue, which the origin then stores but does not send.
  [[nodiscard]] std::uint64_t get_discarded_size() const { return discarded_size_; }

 private:
  struct Entry {
    Bytes record;
    InputData fields;
  };
  struct SegmentSize {
    double size = 0;
    Duration duration{};
  };

  void update_rate(TimePoint now);

  double declared_rate_;  // In bytes per second.
  InputHandler handle_input_;
  TimePoint damage_end_time_ = infinite_past;
  TokenBucket bucket_;
  std::deque<Entry> queue_;
  std::size_t queued_size_ = 0;
  std::deque<SegmentSize> segments_;  // The last one is in progress.
  Duration delivery_interval_{};
  TimePoint video_time_ = infinite_past;
  TimePoint record_time_ = infinite_past;
  TimePoint heartbeat_time_ = infinite_past;
  std::uint64_t discarded_size_ = 0;
};

[[nodiscard]] Bytes encode_record(const ObjectRecord& record);

}  // namespace fogrelay::cmaf_ingest
