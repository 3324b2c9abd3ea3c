// Splits an elementary stream into frames, and assigns their timestamps.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "media/containers/ts/picture_layout.h"
#include "media/containers/ts/stream_format.h"

namespace fogrelay::containers {

// What a decoder is configured for. Parameter sets can change without changing it.
struct VideoFormat {
  Codec codec = Codec::h264;
  int width = 0;
  int height = 0;
  int profile = 0;
  int pixel_format = 0;
  SampleAspectRatio sample_aspect_ratio;  // Set only in a VideoTrack.
  bool operator==(const VideoFormat&) const = default;
};

// In ticks. `dts` equals `pts` if the PES header has no DTS.
struct Timestamps {
  std::int64_t pts = 0;
  std::int64_t dts = 0;
  bool operator==(const Timestamps&) const = default;
};

struct ParsedFrame {
  ByteView bytes;  // An audio frame with its header, or a frame or field in Annex B format.
  std::optional<Timestamps> timestamps;
  bool is_damaged = false;
  ByteView decoder_config;  // See ElementaryStream.
  // For video.
  VideoFormat format;
  int picture_order_count = 0;
  bool is_field = false;
};

// The ID3 tags of one PES packet of a timed metadata stream.
struct TimedMetadata {
  Bytes bytes;
  std::optional<std::int64_t> pts;  // In ticks.
};

// Finds the frame boundaries of one codec.
class FrameSplitter {
 public:
  // `next_frame_offset` counts the bytes of all calls of split_frames.
  using FrameHandler = std::function<void(const ParsedFrame&, std::int64_t next_frame_offset)>;

  virtual ~FrameSplitter() = default;
  // `bytes` continues the stream. The splitter may append padding to it.
  virtual void split_frames(Bytes& bytes, const FrameHandler& handle_frame) = 0;
};

class FrameParser {
 public:
  // The frame's bytes are valid only during the call.
  using FrameHandler = std::function<void(const ParsedFrame&)>;

  FrameParser(Codec codec, Bytes decoder_config, FrameHandler handle_frame);

  // `timestamps` belong to the first frame that starts in the bytes appended from now on.
  void add_timestamps(Timestamps timestamps);
  void append_payload(ByteView payload);
  // Bytes are missing before the next payload.
  void mark_loss();
  // Reports the complete frames. A video frame is complete when the next one starts.
  void parse_frames();
  // The number of appended bytes that belong to no reported frame.
  [[nodiscard]] std::size_t get_buffered_size() const { return end_offset_ - frame_offset_; }

 private:
  struct TimestampEntry {
    std::int64_t offset;
    Timestamps timestamps;
  };

  void report_frame(ParsedFrame frame, std::int64_t next_frame_offset);

  Bytes decoder_config_;
  FrameHandler handle_frame_;
  std::unique_ptr<FrameSplitter> splitter_;  // Null if each PES packet is one frame.
  Bytes unparsed_bytes_;
  // Offsets count the appended bytes.
  std::int64_t end_offset_ = 0;
  std::int64_t frame_offset_ = 0;  // Of the next frame.
  std::deque<TimestampEntry> timestamp_entries_;
  std::deque<std::int64_t> loss_offsets_;
  std::optional<Timestamps> last_timestamps_;
};

}  // namespace fogrelay::containers
