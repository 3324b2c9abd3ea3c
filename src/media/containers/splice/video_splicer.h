// Ends a video stream after a whole frame, and keeps the DTS increasing in the next input.
#pragma once

#include <deque>

#include "media/containers/splice/leading_picture_filter.h"
#include "media/containers/splice/stream_splicer.h"
#include "media/containers/ts/keyframe_finder.h"
#include "media/containers/ts/pes_reader.h"

namespace fogrelay::containers {

class VideoSplicer final : public StreamSplicer {
 public:
  explicit VideoSplicer(const ElementaryStream& stream);

  void add_packet(QueuedPacket& packet) override;
  void release_packets() override;
  void end_video_frame() override { end_frame(finder_.get_stream_size()); }
  void end_input(bool ends_at_keyframe) override;

 private:
  // Offsets count the bytes of the elementary stream.
  struct HeldPacket {
    // The part of `payload` between two offsets. No replacement may follow `start`.
    [[nodiscard]] MutableByteView select_bytes(std::uint64_t start, std::uint64_t end);

    QueuedPacket* packet;
    std::uint64_t start_offset;
    std::uint64_t end_offset;
    // These two are set only while leading_filter_ is.
    Bytes payload;                           // With the replacements so far. It ends at end_offset.
    std::optional<std::int64_t> unused_pts;  // Of its PES header, until a frame has taken it.
  };

  void adjust_dts(QueuedPacket& packet);
  void end_frame(std::uint64_t end_offset);
  void filter_held_frame(LeadingPictureFilter& filter, std::uint64_t end_offset);
  [[nodiscard]] bool try_replace_pes_packets(std::uint64_t end_offset, ByteView replacement);
  void overwrite_frame(std::uint64_t end_offset, Bytes replacement);
  void find_frame_starts(bool is_unit_start, std::uint64_t packet_offset);

  Codec codec_;
  PesReader reader_;
  KeyframeFinder finder_;
  std::optional<LeadingPictureFilter> leading_filter_;  // For the first frames after a splice.
  std::deque<HeldPacket> held_packets_;
  std::uint64_t frame_offset_ = 0;  // Of the latest frame.
  // The latest packet has the first bytes of what may be a keyframe, but does not start with them.
  // A random access point then follows that packet.
  bool precedes_random_access_ = false;
  std::optional<PesHeader> last_header_;  // The latest one with timestamps, as written.
  bool follows_splice_ = false;           // Until the input's own DTS exceeds that of last_header_.
};

}  // namespace fogrelay::containers
