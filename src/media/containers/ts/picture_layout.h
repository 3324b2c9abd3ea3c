// What an SPS says about its pictures, in syntax that H.264 and HEVC share.
#pragma once

namespace fogrelay::containers {

class BitReader;

// The width and the height of one pixel.
struct SampleAspectRatio {
  int width = 1;
  int height = 1;
  bool operator==(const SampleAspectRatio&) const = default;
};

struct PictureLayout {
  unsigned profile = 0;
  unsigned chroma_format = 1;  // 1 is 4:2:0, 2 is 4:2:2, and 3 is 4:4:4.
  unsigned luma_bit_depth = 8;
  unsigned chroma_bit_depth = 8;
  unsigned width = 0;
  unsigned height = 0;
  SampleAspectRatio sample_aspect_ratio;

  void read_bit_depths(BitReader& reader);
  void read_cropping(BitReader& reader);      // Reduces `width` and `height`.
  void read_aspect_ratio(BitReader& reader);  // From vui_parameters_present_flag on.
};

}  // namespace fogrelay::containers
