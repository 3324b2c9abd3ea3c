// Makes H.264 decodable without an error although some reference pictures are unavailable.
//
// Chromium's decoder treats each mention of a missing picture as fatal: see journal/open-gop.md.
#pragma once

#include "media/containers/h264/reference_model.h"

namespace fogrelay::containers {

// The result suits only a decoder that starts at the first frame, which must be a keyframe with its
// parameter sets. All bytes are in Annex B format.
class ReferenceFilter {
 public:
  // Removes the marking operations on pictures that the decoder lacks. If the frame predicts from
  // such a picture, or unless `is_decodable`, a reference picture is replaced by a repetition of
  // the previous one, and any other picture by no bytes. Returns nullopt if the frame stays as it
  // is.
  [[nodiscard]] std::optional<Bytes> filter_frame(ByteView bytes, bool is_decodable);

 private:
  struct Unit {
    ByteView bytes;
    std::optional<SliceHeader> reference_header;  // For a non-IDR slice of a reference picture.
    bool has_new_marking = false;
    bool lacks_reference = false;
  };

  [[nodiscard]] std::vector<Unit> parse_units(ByteView bytes, bool is_decodable);

  SliceHeaderParser parser_;
  ReferenceModel model_;
  bool has_frame_ = false;
  Bytes parameter_sets_;  // From removed frames, for the next frame.
};

}  // namespace fogrelay::containers
