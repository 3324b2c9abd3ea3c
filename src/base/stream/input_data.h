// What an ingest source passes to the origin.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/stream/media_time.h"

namespace fogrelay::inline base {

// An SCTE-35 section that is no heartbeat.
struct InputCue {
  Bytes section;
  MediaTime media_time;  // Of the next frame.
};

// A run of encoder output. The views are valid only during Origin::handle_input.
struct InputData {
  ByteView bytes;                 // A multiple of OriginConfig::payload_alignment.
  bool is_random_access = false;  // A decoder can start at the first byte.
  ByteView preamble;              // Tables and codec headers for a decoder that starts there.
  bool is_discontinuity = false;  // Input was lost before this run, or the encoder restarted.
  // False for padding, tables or audio alone. Audio counts in a stream that never had video.
  bool has_video = true;
  // The position of the first byte in the encoder's output. Only OriginObserver sees it.
  std::uint64_t offset = 0;
  // At a keyframe, its PTS modulo 2^31. Ingest makes it equal in all renditions of a stream.
  std::optional<std::uint32_t> switch_point;
  // The origin sets it to switch_point, which it then clears where players cannot switch.
  std::optional<std::uint32_t> keyframe_pts;
  bool is_audio_only = false;  // The program has no video stream.
  // Of the newest frame that starts in this run or before it. Not set before the first frame.
  std::optional<MediaTime> media_time;
  bool is_damaged = false;  // Packets were lost on the path from the encoder.
  bool is_late = false;     // A CMAF record that is too late to send, so the origin only stores it.
  std::vector<InputCue> cues;  // Those that precede a frame that starts in this run.
  // Set if a video frame starts at the first byte: how many bytes earlier its predecessor ended.
  std::optional<std::size_t> frame_end_distance;
  // The source delimits its frames, and no video frame is incomplete after the last byte.
  bool ends_with_whole_frame = false;

  // The run without its first `size` bytes, and without the marks of its first byte if that is
  // gone.
  [[nodiscard]] InputData get_suffix(std::size_t size) const {
    if (size == 0) return *this;
    return {.bytes = bytes.subspan(size),
            .has_video = has_video,
            .offset = offset + size,
            .is_audio_only = is_audio_only,
            .media_time = media_time,
            .cues = cues,
            .ends_with_whole_frame = ends_with_whole_frame};
  }
};

// A copy of InputData that owns its bytes.
struct OwnedInputData {
  explicit OwnedInputData(const InputData& input)
      : bytes(input.bytes.begin(), input.bytes.end()),
        preamble(input.preamble.begin(), input.preamble.end()),
        fields(input) {
    fields.bytes = fields.preamble = {};
  }
  [[nodiscard]] InputData get_view() const {
    InputData view = fields;
    view.bytes = bytes;
    view.preamble = preamble;
    return view;
  }

  Bytes bytes;
  Bytes preamble;
  InputData fields;  // Without the two views.
};

}  // namespace fogrelay::inline base
