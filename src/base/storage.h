// The boundary between the origin's state machine and its disk.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace fogrelay::inline base {

using SegmentId = std::uint64_t;

// An append-only file. After a crash, anything may follow its last synced byte.
struct Segment {
  SegmentId id = 0;
  Bytes contents;
  std::string error;  // The first I/O error, if any. Bytes that could not be read are zero.
};

// Several threads can call it at once. The results then run on the caller's thread, in id order.
using SegmentParser = std::function<std::function<void()>(const Segment& segment)>;

struct WriteResult {
  std::string error;             // Empty if the bytes are durable.
  bool is_out_of_space = false;  // The disk or the quota is full.
};

// The origin polls its storage from Node::handle_timeout, and includes get_next_timeout() in its
// own, so a driver never calls these methods.
class Storage {
 public:
  virtual ~Storage() = default;
  // Passes each segment to `parse`; its contents are durable. Blocks, and is called once, before
  // any write. Throws std::system_error for any failure but an I/O error in a segment.
  virtual void recover_segments(const SegmentParser& parse) = 0;
  // Starts to append `bytes` to the segment, creating it if necessary, and to sync it. The result
  // of the previous call must have been polled. A new segment has the highest id so far.
  virtual void append_and_sync(TimePoint now, SegmentId segment_id, Bytes bytes) = 0;
  // Returns the result of append_and_sync once.
  [[nodiscard]] virtual std::optional<WriteResult> poll_write_result(TimePoint now) = 0;
  // When poll_write_result returns a result, or infinite_future if that is not known yet.
  [[nodiscard]] virtual TimePoint get_next_timeout() const = 0;
  // Asynchronous and not synced: the segment may reappear after a crash.
  virtual void remove_segment(SegmentId segment_id) = 0;
};

}  // namespace fogrelay::inline base
