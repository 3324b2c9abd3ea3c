// Finds the start of each frame in a video elementary stream that is split at arbitrary offsets,
// and tells keyframes from other frames.
#pragma once

#include "media/containers/h264/keyframe_classifier.h"

namespace fogrelay::containers {

// FFmpeg's parsers report a frame only when the next one starts. This class needs only the first
// slice header. Of codecs other than H.264, HEVC and MPEG-2, it reports only the frames with a
// sequence header.
class KeyframeFinder {
 public:
  enum class Event : std::uint8_t {
    none,         // More bytes are needed.
    frame_start,  // The next event is keyframe or other_frame.
    keyframe,     // A decoder can start at the frame, with get_missing_parameter_sets().
    other_frame,
  };

  // Keeps the stored parameter sets unless the codec changes.
  void set_stream(const ElementaryStream& stream);
  // Replaces the stored parameter sets with `bytes`, which is in Annex B format.
  void set_parameter_sets(ByteView bytes);
  // Call poll_event until it returns Event::none before each call.
  void add_bytes(ByteView bytes);
  // The next bytes do not continue the previous ones. No event follows for a frame that has
  // started.
  void handle_loss();
  [[nodiscard]] Event poll_event();

  // The number of bytes added so far.
  [[nodiscard]] std::uint64_t get_stream_size() const { return stream_size_; }
  // After frame_start: the bytes from the frame's first start code, with its zero_byte, to the end
  // of the stream.
  [[nodiscard]] ByteView get_frame_bytes() const { return buffer_; }
  // After keyframe: the stored parameter sets in Annex B format, if the frame lacks any of them.
  [[nodiscard]] const Bytes& get_missing_parameter_sets() const { return missing_parameter_sets_; }
  [[nodiscard]] bool lacks_parameter_sets() const;
  [[nodiscard]] const ParameterSetStore& get_parameter_sets() const { return parameter_sets_; }

 private:
  enum class UnitRole : std::uint8_t { frame_prefix, first_slice, further_slice, other };

  void discard_searched_bytes();
  [[nodiscard]] std::optional<ByteView> find_unit();
  [[nodiscard]] UnitRole get_unit_role(ByteView unit) const;
  [[nodiscard]] bool is_mpeg2_picture_header(ByteView unit) const;
  [[nodiscard]] Event classify_frame(bool is_first_slice);

  ElementaryStream stream_;
  ParameterSetStore parameter_sets_;
  KeyframeClassifier h264_classifier_;
  Bytes missing_parameter_sets_;
  Bytes buffer_;
  std::size_t search_offset_ = 0;  // In `buffer_`.
  std::uint64_t stream_size_ = 0;
  bool awaits_picture_header_ =
      false;  // Without NAL units: the frame has started with a sequence header.
  bool is_frame_pending_ = false;  // `buffer_` starts with a frame that is not yet classified.
};

}  // namespace fogrelay::containers
