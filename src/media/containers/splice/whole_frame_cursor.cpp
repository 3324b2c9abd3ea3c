#include "media/containers/splice/whole_frame_cursor.h"

#include <utility>

#include "media/containers/splice/stream_splicer.h"
#include "media/containers/ts/nal_unit.h"
#include "media/containers/ts/pes_reader.h"
#include "media/containers/ts/video_headers.h"

namespace fogrelay::containers {
namespace {

// Returns the address of each elementary stream byte of `pid` in `packets`.
std::vector<std::uint8_t*> list_stream_bytes(MutableByteView packets, std::uint16_t pid) {
  std::vector<std::uint8_t*> addresses;
  PesReader reader;
  for (; packets.size() >= ts_packet_size; packets = packets.subspan(ts_packet_size)) {
    const MutableByteView packet = packets.first(ts_packet_size);
    const TsPacket fields = parse_ts_packet(packet);
    if (fields.pid != pid || fields.payload.empty()) continue;
    for (std::uint8_t& byte : packet.last(reader.read_packet(fields).stream_bytes.size())) {
      addresses.push_back(&byte);
    }
  }
  return addresses;
}

// The preamble of a keyframe that starts inside a PES packet ends with that frame's first bytes,
// in a PES packet without a length. Overwrites their copy at the end of `preceding_packets` with
// zero bytes, which may precede any start code.
void clear_repeated_frame_start(MutableByteView preceding_packets, MutableByteView preamble) {
  const std::optional<std::size_t> offset = find_video_frame_start(preamble);
  if (!offset) return;
  const TsPacket fields = parse_ts_packet(preamble.subspan(*offset, ts_packet_size));
  if (parse_pes_header(fields.payload).value().packet_size != 0) return;
  const auto preceding_bytes = list_stream_bytes(preceding_packets, fields.pid);
  const auto preamble_bytes = list_stream_bytes(preamble, fields.pid);
  const auto read_byte = [](const std::uint8_t* address) { return *address; };
  const auto common_start = std::ranges::mismatch(preceding_bytes.rbegin(), preceding_bytes.rend(),
                                                  preamble_bytes.rbegin(), preamble_bytes.rend(),
                                                  {}, read_byte, read_byte)
                                .in1.base();
  const auto start_code =
      std::ranges::search(std::ranges::subrange(common_start, preceding_bytes.end()),
                          to_byte_view(nal_start_code), {}, read_byte);
  std::for_each(start_code.begin(), preceding_bytes.end(),
                [](std::uint8_t* address) { *address = 0; });
}

}  // namespace

ByteView WholeFrameCursor::select_bytes(TimePoint now, const PlayedChunk& chunk) {
  // There RenditionSplicer has ended the audio after a whole frame.
  if (chunk.can_switch && chunk.is_discontinuity) audio_filter_.restart_streams();
  return audio_filter_.filter_packets(select_whole_frames(now, chunk));
}

ByteView WholeFrameCursor::select_whole_frames(TimePoint now, const PlayedChunk& chunk) {
  is_spliced_ = chunk.can_switch;
  const bool was_waiting = cursor_.is_waiting();
  const std::size_t preamble_offset = held_bytes_.size() + chunk.random_access_offset.value_or(0);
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
  if (!was_waiting && bytes.size() > chunk.payload.size()) {
    const MutableByteView packets{held_bytes_};
    clear_repeated_frame_start(packets.first(preamble_offset),
                               packets.subspan(preamble_offset, chunk.preamble.size()));
  }
  if (idle_chunk_count_ > max_idle_chunk_count) video_pid_.reset();
  if (!is_holding || !video_pid_ || chunk.can_switch || now >= release_time_) {
    return release_held_bytes();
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
  return audio_filter_.filter_packets(release_held_bytes());
}

ByteView WholeFrameCursor::release_held_bytes() {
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
  audio_filter_.restart_streams();
  held_bytes_.clear();
  video_pid_.reset();
}

}  // namespace fogrelay::containers
