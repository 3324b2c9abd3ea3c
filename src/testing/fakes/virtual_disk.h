// Storage in memory and virtual time, with the failures of a real disk.
#pragma once

#include <limits>
#include <map>

#include "base/random.h"
#include "base/storage.h"

namespace fogrelay::fakes {

// What a restarted node finds on its disk.
enum class DiskState : std::uint8_t {
  kept,   // All synced bytes, and a torn part of the write in progress.
  stale,  // An older image: a random 10% to 90% of the bytes, the newest ones, are missing.
  empty,
};

// Outlives the origins that use it: destroy the origin, call crash(), and create the next one.
class VirtualDisk final : public Storage {
 public:
  explicit VirtualDisk(std::uint64_t seed);

  void crash(DiskState state);
  // Each write takes 0.75 to 1.25 times `latency`. The default is 1 ms.
  void set_sync_latency(Duration latency) { sync_latency_ = latency; }
  // A write that would exceed `byte_count` in all stores what fits, and fails.
  void set_capacity(std::size_t byte_count) { capacity_ = byte_count; }
  [[nodiscard]] std::size_t get_used_size() const;

  [[nodiscard]] std::vector<Segment> read_segments();
  void recover_segments(const SegmentParser& parse) override {
    for (const Segment& segment : read_segments()) parse(segment)();
  }
  void append_and_sync(TimePoint now, SegmentId segment_id, Bytes bytes) override;
  [[nodiscard]] std::optional<WriteResult> poll_write_result(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override;
  void remove_segment(SegmentId segment_id) override;

 private:
  struct Write {
    SegmentId segment_id = 0;
    Bytes bytes;
    TimePoint completion_time;
  };
  // Returns false if the capacity truncated `bytes`.
  bool store_bytes(SegmentId segment_id, ByteView bytes);
  void discard_newest_bytes(std::size_t byte_count);

  Random random_;
  Duration sync_latency_ = 1ms;
  std::size_t capacity_ = std::numeric_limits<std::size_t>::max();
  std::map<SegmentId, Bytes> segments_;
  std::optional<Write> pending_write_;
};

}  // namespace fogrelay::fakes
