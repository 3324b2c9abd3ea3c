#include "media/containers/ts/sequence_parameters.h"

#include <utility>

#include "media/containers/h264/slice_header.h"
#include "media/containers/ts/nal_unit.h"
#include "media/containers/ts/video_headers.h"

namespace fogrelay::containers {
namespace {

constexpr unsigned max_order_count_bit_count = 16;
constexpr unsigned max_reference_set_count = 64;
constexpr unsigned max_reference_count = 32;

// ITU-T H.265, section 7.3.4.
void skip_hevc_scaling_lists(BitReader& reader) {
  for (unsigned size_id = 0; size_id < 4; ++size_id) {
    for (unsigned index = 0; index < (size_id == 3 ? 2U : 6U); ++index) {
      const unsigned coefficient_count = size_id == 0 ? 16 : (size_id == 1 ? 64 : 65);
      reader.skip_exp_golombs(reader.read_flag() ? coefficient_count : 1);
    }
  }
}

// ITU-T H.265, section 7.3.7.
void skip_short_term_reference_sets(BitReader& reader) {
  const unsigned set_count = std::min(reader.read_exp_golomb(), max_reference_set_count);
  unsigned picture_count = 0;
  for (unsigned set_index = 0; set_index < set_count; ++set_index) {
    if (set_index > 0 && reader.read_flag()) {  // It is predicted from the previous set.
      reader.read_flag();
      reader.read_exp_golomb();
      for (unsigned count = std::exchange(picture_count, 0) + 1; count > 0; --count) {
        const bool is_used = reader.read_flag();
        picture_count += is_used || reader.read_flag() ? 1 : 0;
      }
      continue;
    }
    picture_count = reader.read_exp_golomb();
    picture_count = std::min(picture_count + reader.read_exp_golomb(), max_reference_count);
    for (unsigned index = 0; index < picture_count; ++index) {
      reader.read_exp_golomb();
      reader.read_flag();
    }
  }
}

// From log2_min_luma_coding_block_size_minus3 to strong_intra_smoothing_enabled_flag.
void skip_hevc_coding_tools(BitReader& reader, unsigned order_count_bit_count) {
  reader.skip_exp_golombs(6);
  const bool has_scaling_lists = reader.read_flag();
  if (has_scaling_lists && reader.read_flag()) skip_hevc_scaling_lists(reader);
  reader.read_bits(2);
  if (reader.read_flag()) {  // PCM.
    reader.read_bits(8);
    reader.skip_exp_golombs(2);
    reader.read_flag();
  }
  skip_short_term_reference_sets(reader);
  const unsigned long_term_count = reader.read_flag() ? reader.read_exp_golomb() : 0;
  reader.read_bits(std::min(long_term_count, max_reference_count) * (order_count_bit_count + 1));
  reader.read_bits(2);
}

}  // namespace

// ITU-T H.265, section 7.3.2.2.
HevcSps parse_hevc_sps(ByteView unit) {
  const Bytes bytes = remove_emulation_prevention(unit);
  const unsigned first_word = BitReader(bytes).read_bits(32);
  const unsigned sub_layer_count = ((first_word >> 9) & 0x07) + 1;
  BitReader reader(bytes);
  HevcSps sps{.id = read_hevc_sps_id(reader),
              .layout = {.profile = first_word & 0x1f, .chroma_format = reader.read_exp_golomb()}};
  reader.read_bits(sps.layout.chroma_format == 3 ? 1 : 0);  // No profile has colour planes.
  sps.layout.width = reader.read_exp_golomb();
  sps.layout.height = reader.read_exp_golomb();
  sps.layout.read_cropping(reader);
  sps.layout.read_bit_depths(reader);
  sps.order_count_bit_count = std::min(reader.read_exp_golomb() + 4, max_order_count_bit_count);
  reader.skip_exp_golombs(3 * (reader.read_flag() ? sub_layer_count : 1));  // The buffer sizes.
  skip_hevc_coding_tools(reader, sps.order_count_bit_count);
  sps.layout.read_aspect_ratio(reader);
  return sps;
}

SampleAspectRatio read_sample_aspect_ratio(Codec codec, ByteView parameter_sets) {
  const ByteView unit = find_sps(codec, parameter_sets);
  return (codec == Codec::h264 ? parse_h264_sps(unit).layout : parse_hevc_sps(unit).layout)
      .sample_aspect_ratio;
}

}  // namespace fogrelay::containers
