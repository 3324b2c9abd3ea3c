#include "media/containers/splice/whole_frame_cursor.h"

#include <utility>

#include "media/containers/splice/stream_splicer.h"
#include "media/containers/ts/video_headers.h"

namespace fogrelay::containers {

ByteView WholeFrameCursor::select_bytes(TimePoint now, const PlayedChunk& chunk) {
  const ByteView bytes = cursor_.select_bytes(chunk, has_parameter_sets(chunk.preamble));
  if (held_bytes_.empty() && (chunk.can_switch || !can_hold_)) return bytes;
  if (chunk.is_discontinuity) video_pid_.reset();
  std::size_t released_size = 0;
  bool is_holding = !held_bytes_.empty();
  ++idle_chunk_count_;
  for_each_packet(bytes, [&](ByteView packet) {
    const std::uint16_t pid = parse_ts_packet(packet).pid;
    if (video_pid_.value_or(pid) == pid && find_video_frame_start(packet)) {
      video_pid_ = pid;
      released_size = held_bytes_.size();
      release_time_ = now + max_hold_duration;
      is_holding = true;
    }
    if (video_pid_ == pid) idle_chunk_count_ = 0;
    append_bytes(held_bytes_, packet);
  });
  append_bytes(held_bytes_, bytes.last(bytes.size() % ts_packet_size));
  if (idle_chunk_count_ > max_idle_chunk_count) video_pid_.reset();
  if (!is_holding || !video_pid_ || chunk.can_switch || now >= release_time_) {
    return take_held_bytes();
  }
  released_bytes_.clear();
  append_bytes(released_bytes_, ByteView(held_bytes_).first(released_size));
  erase_prefix(held_bytes_, released_size);
  return released_bytes_;
}

ByteView WholeFrameCursor::handle_timeout(TimePoint now) {
  return now >= release_time_ ? take_held_bytes() : ByteView{};
}

ByteView WholeFrameCursor::take_held_bytes() {
  release_time_ = infinite_future;
  released_bytes_ = std::exchange(held_bytes_, {});
  return released_bytes_;
}

ByteView WholeFrameCursor::stop_holding() {
  can_hold_ = false;
  return take_held_bytes();
}

void WholeFrameCursor::restart_at_random_access() {
  cursor_.restart_at_random_access();
  held_bytes_.clear();
  video_pid_.reset();
}

}  // namespace fogrelay::containers
