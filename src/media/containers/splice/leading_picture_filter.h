// Removes the leading pictures of the open GOP that follows a splice. They refer to the previous
// GOP, which the decoder lacks, or has from another rendition.
#pragma once

#include "media/containers/h264/slice_header.h"
#include "media/containers/ts/video_headers.h"

namespace fogrelay::containers {

class LeadingPictureFilter {
 public:
  explicit LeadingPictureFilter(Codec codec) : codec_(codec) {}

  // Call it for each frame from the keyframe on, in Annex B format. Returns nullopt to keep the
  // frame, and no bytes to remove it. A leading H.264 reference picture becomes a repetition of the
  // keyframe: see journal/open-gop.md.
  [[nodiscard]] std::optional<Bytes> filter_frame(std::optional<std::int64_t> pts, ByteView bytes);
  // A keyframe's second field can precede the leading pictures.
  [[nodiscard]] bool is_finished() const { return trailing_count_ > 1; }

 private:
  // `is_open_gop` matters only for the first frame, and `order_distance` only without a PTS.
  [[nodiscard]] bool detect_leading_picture(std::optional<std::int64_t> pts, int order_distance,
                                            bool is_open_gop);
  // Negative if the frame is presented before the keyframe, and positive if after it. Without NAL
  // units, `slice` is the whole frame.
  [[nodiscard]] int read_order_distance(ByteView slice);
  [[nodiscard]] Bytes replace_h264_frame(ByteView bytes) const;

  Codec codec_;
  SliceHeaderParser parser_;
  std::optional<std::int64_t> keyframe_pts_;
  std::optional<unsigned> keyframe_order_count_;
  bool has_keyframe_ = false;
  bool is_open_gop_ = false;
  std::size_t trailing_count_ = 0;
};

}  // namespace fogrelay::containers
