// Makes H.264 decodable without an error from the intra picture of an open GOP.
//
// A decoder that starts there lacks the earlier pictures. Chromium's treats each mention of one as
// fatal: see journal/open-gop.md.
#pragma once

#include "media/h264/slice_header.h"

namespace fogrelay {

// The result suits only a decoder that starts at this keyframe. All bytes are in Annex B format.
class OpenGopFilter {
 public:
  OpenGopFilter(ByteView parameter_sets, std::int64_t keyframe_pts);

  // Call it for each access unit, from the keyframe on. Returns nullopt for a picture that is shown
  // before the keyframe, and otherwise `bytes` without the operations on earlier pictures.
  [[nodiscard]] std::optional<Bytes> filter_frame(std::int64_t pts, ByteView bytes);

 private:
  [[nodiscard]] Bytes filter_unit(ByteView unit);

  SliceHeaderParser parser_;
  std::int64_t keyframe_pts_;
  std::optional<unsigned> last_frame_number_;
  unsigned keyframe_age_ = 0;  // In steps of frame_num.
  bool follows_idr_ = false;   // No later operation can name an earlier picture.
};

}  // namespace fogrelay
