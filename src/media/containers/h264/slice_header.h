// Reads the picture identity and the reference marking of H.264 slices (ITU-T H.264, section 7.3).
#pragma once

#include <map>
#include <optional>

#include "media/containers/ts/bit_writer.h"
#include "media/containers/ts/picture_layout.h"

namespace fogrelay::containers {

// slice_type modulo 5.
inline constexpr unsigned p_slice = 0;
inline constexpr unsigned b_slice = 1;
inline constexpr unsigned i_slice = 2;

// What the syntax of slice_data depends on.
struct SliceDataFormat {
  bool uses_cabac = false;
  unsigned slice_type = i_slice;
  unsigned first_macroblock = 0;  // Counts pairs if there are any.
  unsigned column_count = 1;
  bool has_macroblock_pairs = false;  // MbaffFrameFlag
  unsigned chroma_array_type = 1;
  unsigned pcm_bit_count = 0;  // Of the samples of one macroblock.
  bool infers_direct_8x8 = false;
  bool has_8x8_transform = false;
  std::array<unsigned, 2> list_sizes{};
};

// A memory management control operation.
struct MarkingOperation {
  BitRange bits;
  // If it names a short-term reference picture: the slice's frame_num minus that picture's.
  std::optional<unsigned> target_age;
};

struct SliceHeader {
  unsigned frame_number = 0;
  unsigned frame_number_mask = 0;
  bool is_field = false;
  bool is_bottom_field = false;
  unsigned order_count_low_bits = 0;    // pic_order_cnt_lsb
  bool has_bottom_order_count = false;  // As in its PPS.
  unsigned sps_id = 0;
  unsigned macroblock_count = 0;  // Of the frame or field.
  BitRange picture_bits;          // From frame_num to the end of the picture order count.
  // The frame_num of each short-term picture that a modification of a reference list names.
  std::vector<unsigned> named_frame_numbers;
  unsigned default_list_size = 0;  // Of the longest reference list that has an unmodified entry.
  // The other members are set only for a non-IDR slice of a reference picture.
  BitRange marking_bits;  // From adaptive_ref_pic_marking_mode_flag to the terminating operation.
  std::vector<MarkingOperation> operations;
  bool clears_references = false;  // One of the operations removes all reference pictures.
  std::size_t end_bit_index = 0;
  SliceDataFormat data_format;
};

// Each `unit` is a NAL unit with its header. Bit indices do not count emulation prevention bytes.
class SliceHeaderParser {
 public:
  void add_parameter_set(ByteView unit);
  // Returns nullopt if `unit` is invalid, if its parameter sets are unknown, or if it uses slice
  // groups or switching slices.
  [[nodiscard]] std::optional<SliceHeader> parse_slice(ByteView unit) const;
  [[nodiscard]] unsigned find_unused_pps_id() const;

  struct Sps {
    unsigned id = 0;
    PictureLayout layout;
    bool has_colour_planes = false;
    bool has_chroma = true;
    unsigned frame_number_bit_count = 0;
    unsigned order_count_bit_count = 0;  // 0 unless pic_order_cnt_type is 0.
    bool has_order_count_deltas = false;
    unsigned max_reference_frame_count = 1;
    bool has_fields = false;
    bool has_macroblock_pairs = false;
    bool infers_direct_8x8 = false;
    unsigned column_count = 1;
    unsigned map_unit_count = 0;
  };
  struct Pps {
    unsigned sps_id = 0;
    bool uses_cabac = false;
    bool has_bottom_order_count = false;
    bool has_slice_groups = false;
    std::array<unsigned, 2> reference_counts{};
    bool has_p_weights = false;
    bool has_b_weights = false;
    bool has_deblocking_control = false;
    bool has_redundant_count = false;
    bool has_8x8_transform = false;
  };

  // `header` must come from parse_slice.
  [[nodiscard]] const Sps& get_sps(const SliceHeader& header) const {
    return sps_by_id_.at(static_cast<std::uint8_t>(header.sps_id));
  }

 private:
  std::map<std::uint8_t, Sps> sps_by_id_;
  std::map<std::uint8_t, Pps> pps_by_id_;
};

[[nodiscard]] SliceHeaderParser::Sps parse_h264_sps(ByteView unit);

}  // namespace fogrelay::containers
