#include "media/containers/ts/picture_layout.h"

#include "media/containers/ts/nal_unit.h"

namespace fogrelay::containers {

void PictureLayout::read_bit_depths(BitReader& reader) {
  luma_bit_depth = reader.read_exp_golomb() + 8;
  chroma_bit_depth = reader.read_exp_golomb() + 8;
}

void PictureLayout::read_cropping(BitReader& reader) {
  if (!reader.read_flag()) return;
  const auto read_margins = [&reader] {
    const unsigned first_margin = reader.read_exp_golomb();
    return first_margin + reader.read_exp_golomb();
  };
  width -= read_margins() * (chroma_format == 1 || chroma_format == 2 ? 2 : 1);
  height -= read_margins() * (chroma_format == 1 ? 2 : 1);
}

// ITU-T H.264 and H.265, table E-1.
void PictureLayout::read_aspect_ratio(BitReader& reader) {
  constexpr unsigned explicit_ratio_index = 255;
  constexpr auto ratios = std::to_array<SampleAspectRatio>({{1, 1},
                                                            {1, 1},
                                                            {12, 11},
                                                            {10, 11},
                                                            {16, 11},
                                                            {40, 33},
                                                            {24, 11},
                                                            {20, 11},
                                                            {32, 11},
                                                            {80, 33},
                                                            {18, 11},
                                                            {15, 11},
                                                            {64, 33},
                                                            {160, 99},
                                                            {4, 3},
                                                            {3, 2},
                                                            {2, 1}});
  const bool has_vui = reader.read_flag();
  if (!has_vui || !reader.read_flag()) return;
  const unsigned index = reader.read_bits(8);
  if (index < ratios.size()) sample_aspect_ratio = ratios.at(index);
  if (index != explicit_ratio_index) return;
  const SampleAspectRatio ratio{static_cast<int>(reader.read_bits(16)),
                                static_cast<int>(reader.read_bits(16))};
  if (ratio.width > 0 && ratio.height > 0) sample_aspect_ratio = ratio;
}

}  // namespace fogrelay::containers
