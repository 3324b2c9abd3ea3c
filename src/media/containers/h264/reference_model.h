// Tracks the short-term reference frames of a decoder that misses some pictures.
#pragma once

#include <deque>

#include "media/containers/h264/slice_header.h"

namespace fogrelay::containers {

// For each lost reference picture, a decoder inserts a placeholder and evicts its oldest frame
// (ITU-T H.264, section 8.2.5.2). The lost picture may have removed another frame instead, so the
// encoder can go on naming the evicted one. A placeholder counts as missing too, because FFmpeg
// omits some and removes others early. In a stream without loss, no slice names a missing frame.
class ReferenceModel {
 public:
  // Call it first for each slice that is not of an IDR picture. It inserts the placeholders.
  void start_slice(const SliceHeader& header, unsigned max_frame_count);
  [[nodiscard]] bool lacks_reference(const SliceHeader& header) const;
  // Removes the marking operations on frames that are missing or precede the first picture.
  // Returns true if `header` had any.
  bool remove_stale_operations(SliceHeader& header) const;
  // Call it after the last slice of each reference picture, with the operations that remain.
  void add_picture(const SliceHeader& header);
  void add_idr_picture();

 private:
  struct Frame {
    std::int64_t index =
        0;  // A frame_num that does not wrap around, and is 0 for the first picture.
    bool is_placeholder = false;
  };

  [[nodiscard]] std::int64_t get_frame_index(const SliceHeader& header) const;
  [[nodiscard]] bool is_missing(std::int64_t frame_index) const;
  void mark_missing(std::int64_t frame_index);
  void add_frame(Frame frame);

  std::optional<unsigned> first_frame_number_;
  unsigned max_frame_count_ = 1;
  std::int64_t last_frame_index_ = -1;
  std::deque<Frame> frames_;                        // The oldest is first.
  std::deque<std::int64_t> missing_frame_indices_;  // Lost or evicted.
  std::optional<std::int64_t> loss_index_;          // Of the last lost frame.
};

}  // namespace fogrelay::containers
