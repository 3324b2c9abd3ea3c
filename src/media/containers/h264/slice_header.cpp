#include "media/containers/h264/slice_header.h"

#include "media/containers/ts/nal_unit.h"

namespace fogrelay::containers {
namespace {

using Sps = SliceHeaderParser::Sps;
using Pps = SliceHeaderParser::Pps;

constexpr unsigned max_bit_depth = 14;
constexpr std::size_t max_header_size = 1024;
constexpr unsigned max_field_bit_count = 16;
constexpr unsigned max_reference_count = 32;
constexpr std::array<unsigned, 13> profiles_with_chroma_format = {44,  83,  86,  100, 110, 118, 122,
                                                                  128, 134, 135, 138, 139, 244};

void skip_scaling_lists(BitReader& reader, unsigned list_count) {
  for (unsigned list_index = 0; list_index < list_count; ++list_index) {
    std::uint8_t scale = reader.read_flag() ? 8 : 0;
    for (unsigned index = 0; index < (list_index < 6 ? 16U : 64U) && scale != 0; ++index) {
      const unsigned code = reader.read_exp_golomb();  // Odd codes are positive.
      scale =
          static_cast<std::uint8_t>(code % 2 == 1 ? scale + ((code + 1) / 2) : scale - (code / 2));
    }
  }
}

Sps parse_sps(BitReader& reader) {
  const unsigned profile = reader.read_bits(24) >> 16;
  Sps sps{.id = reader.read_exp_golomb(), .layout = {.profile = profile}};
  if (std::ranges::binary_search(profiles_with_chroma_format, profile)) {
    const unsigned chroma_format = sps.layout.chroma_format = reader.read_exp_golomb();
    sps.has_colour_planes = chroma_format == 3 && reader.read_flag();
    sps.has_chroma = chroma_format != 0 && !sps.has_colour_planes;
    sps.layout.read_bit_depths(reader);
    reader.read_flag();
    if (reader.read_flag()) {
      skip_scaling_lists(reader, chroma_format == 3 ? 12 : 8);
    }
  }
  sps.frame_number_bit_count = std::min(reader.read_exp_golomb() + 4, max_field_bit_count);
  const unsigned order_count_type = reader.read_exp_golomb();
  if (order_count_type == 0) {
    sps.order_count_bit_count = std::min(reader.read_exp_golomb() + 4, max_field_bit_count);
  } else if (order_count_type == 1) {
    sps.has_order_count_deltas = !reader.read_flag();
    reader.skip_exp_golombs(2);
    reader.skip_exp_golombs(reader.read_exp_golomb());
  }
  sps.max_reference_frame_count = std::clamp(reader.read_exp_golomb(), 1U, max_reference_count);
  reader.read_flag();
  const unsigned column_count = sps.column_count = reader.read_exp_golomb() + 1;
  const unsigned row_count = reader.read_exp_golomb() + 1;
  sps.map_unit_count = column_count * row_count;
  sps.has_fields = !reader.read_flag();
  sps.has_macroblock_pairs = sps.has_fields && reader.read_flag();
  sps.infers_direct_8x8 = reader.read_flag();
  const unsigned field_count = sps.has_fields ? 2 : 1;
  sps.layout.width = 16 * column_count;
  sps.layout.height = 16 * row_count;
  sps.layout.read_cropping(reader);
  sps.layout.height *= field_count;
  sps.layout.read_aspect_ratio(reader);
  return sps;
}

Pps parse_pps(BitReader& reader) {
  Pps pps{.sps_id = reader.read_exp_golomb(),
          .uses_cabac = reader.read_flag(),
          .has_bottom_order_count = reader.read_flag(),
          .has_slice_groups = reader.read_exp_golomb() != 0,
          .reference_counts = {reader.read_exp_golomb() + 1, reader.read_exp_golomb() + 1},
          .has_p_weights = reader.read_flag(),
          .has_b_weights = reader.read_bits(2) == 1};
  reader.skip_exp_golombs(3);  // The quantizers.
  pps.has_deblocking_control = reader.read_flag();
  reader.read_flag();
  pps.has_redundant_count = reader.read_flag();
  // The bit is the stop bit instead if only zeros follow it.
  pps.has_8x8_transform = reader.read_flag() && reader.read_bits(32) != 0;
  return pps;
}

SliceDataFormat get_data_format(const Sps& sps, const Pps& pps, bool is_field) {
  const unsigned chroma_type = sps.has_chroma ? std::min(sps.layout.chroma_format, 3U) : 0;
  const unsigned chroma_sample_count = sps.has_chroma ? 64U << chroma_type : 0;
  return {
      .uses_cabac = pps.uses_cabac,
      .column_count = sps.column_count,
      .has_macroblock_pairs = sps.has_macroblock_pairs && !is_field,
      .chroma_array_type = chroma_type,
      .pcm_bit_count = (256 * std::min(sps.layout.luma_bit_depth, max_bit_depth)) +
                       (chroma_sample_count * std::min(sps.layout.chroma_bit_depth, max_bit_depth)),
      .infers_direct_8x8 = sps.infers_direct_8x8,
      .has_8x8_transform = pps.has_8x8_transform};
}

void skip_order_count_deltas(BitReader& reader, const Sps& sps, const Pps& pps, bool is_field) {
  reader.skip_exp_golombs(sps.has_order_count_deltas ? 1 : 0);
  const bool has_order_count = sps.order_count_bit_count != 0 || sps.has_order_count_deltas;
  reader.skip_exp_golombs(has_order_count && pps.has_bottom_order_count && !is_field ? 1 : 0);
}

void skip_weights(BitReader& reader, const Sps& sps, unsigned reference_count) {
  reader.skip_exp_golombs(sps.has_chroma ? 2 : 1);
  for (unsigned index = 0; index < std::min(reference_count, 2 * max_reference_count); ++index) {
    reader.skip_exp_golombs(reader.read_flag() ? 2 : 0);
    reader.skip_exp_golombs(sps.has_chroma && reader.read_flag() ? 4 : 0);
  }
}

// ITU-T H.264, sections 7.3.3.1 and 8.2.4.3.1. Returns the number of modified entries.
unsigned parse_list_modifications(BitReader& reader, SliceHeader& header) {
  const unsigned field_count = header.is_field ? 2 : 1;  // Each field has a picture number.
  unsigned picture_number = (field_count * header.frame_number) + field_count - 1;
  unsigned entry_count = 0;
  for (; entry_count <= max_reference_count; ++entry_count) {
    const unsigned type = reader.read_exp_golomb();
    if (type >= 3) break;
    const unsigned difference = reader.read_exp_golomb() + 1;
    if (type == 2) continue;  // A long-term picture.
    picture_number += type == 0 ? -difference : difference;
    header.named_frame_numbers.push_back((picture_number / field_count) & header.frame_number_mask);
  }
  return entry_count;
}

// From direct_spatial_mv_pred_flag to pred_weight_table.
void parse_prediction(BitReader& reader, const Sps& sps, const Pps& pps, bool is_b_slice,
                      SliceHeader& header) {
  const unsigned list_count = is_b_slice ? 2 : 1;
  reader.read_bits(list_count - 1);
  const bool overrides_counts = reader.read_flag();
  std::array<unsigned, 2>& list_sizes = header.data_format.list_sizes;
  for (unsigned index = 0; index < list_count; ++index) {
    list_sizes.at(index) =
        overrides_counts ? reader.read_exp_golomb() + 1 : pps.reference_counts.at(index);
  }
  for (const unsigned list_size : std::span(list_sizes).first(list_count)) {
    const unsigned modified_count =
        reader.read_flag() ? parse_list_modifications(reader, header) : 0;
    if (modified_count < list_size)
      header.default_list_size = std::max(header.default_list_size, list_size);
  }
  if (is_b_slice ? pps.has_b_weights : pps.has_p_weights) {
    skip_weights(reader, sps, list_sizes[0] + list_sizes[1]);
  }
}

void parse_marking(BitReader& reader, bool is_field, SliceHeader& header) {
  header.marking_bits.begin = reader.get_bit_index();
  const bool is_adaptive = reader.read_flag();
  while (is_adaptive && !reader.is_past_end()) {
    MarkingOperation operation{.bits = {.begin = reader.get_bit_index()}};
    const unsigned type = reader.read_exp_golomb();
    if (type == 0) {
      break;
    }
    header.clears_references = header.clears_references || type == 5;
    if (type == 1 || type == 3) {  // Each field has a picture number of its own.
      operation.target_age = (reader.read_exp_golomb() + 1) / (is_field ? 2 : 1);
    }
    reader.skip_exp_golombs(type == 1 || type == 5 ? 0 : 1);
    operation.bits.end = reader.get_bit_index();
    header.operations.push_back(operation);
  }
  header.marking_bits.end = reader.get_bit_index();
}

}  // namespace

Sps parse_h264_sps(ByteView unit) {
  const Bytes bytes = remove_emulation_prevention(unit);
  BitReader reader(bytes);
  reader.read_bits(8);
  return parse_sps(reader);
}

void SliceHeaderParser::add_parameter_set(ByteView unit) {
  const Bytes bytes = remove_emulation_prevention(unit);
  BitReader reader(bytes);
  if ((reader.read_bits(8) & 0x1f) == h264_sps) {
    const Sps sps = parse_sps(reader);
    sps_by_id_[static_cast<std::uint8_t>(sps.id)] = sps;
  } else {
    Pps& pps = pps_by_id_[static_cast<std::uint8_t>(reader.read_exp_golomb())];
    pps = parse_pps(reader);
  }
}

std::optional<SliceHeader> SliceHeaderParser::parse_slice(ByteView unit) const {
  const Bytes bytes =
      remove_emulation_prevention(unit.first(std::min(unit.size(), max_header_size)));
  BitReader reader(bytes);
  const bool is_reference = reader.read_bits(3) != 0;
  const bool is_idr = reader.read_bits(5) == h264_idr_slice;
  const unsigned first_macroblock = reader.read_exp_golomb();
  const unsigned type = reader.read_exp_golomb() % 5;
  const auto pps_entry = pps_by_id_.find(static_cast<std::uint8_t>(reader.read_exp_golomb()));
  if (type > i_slice || pps_entry == pps_by_id_.end()) {
    return std::nullopt;
  }
  const Pps& pps = pps_entry->second;
  const auto sps_entry = sps_by_id_.find(static_cast<std::uint8_t>(pps.sps_id));
  if (pps.has_slice_groups || sps_entry == sps_by_id_.end()) {
    return std::nullopt;
  }
  const Sps& sps = sps_entry->second;
  reader.read_bits(sps.has_colour_planes ? 2 : 0);
  const std::size_t picture_bit_index = reader.get_bit_index();
  SliceHeader header{.frame_number = reader.read_bits(sps.frame_number_bit_count),
                     .frame_number_mask = (1U << sps.frame_number_bit_count) - 1,
                     .has_bottom_order_count = pps.has_bottom_order_count,
                     .sps_id = pps.sps_id};
  const bool is_field = header.is_field = sps.has_fields && reader.read_flag();
  header.is_bottom_field = is_field && reader.read_flag();
  header.data_format = get_data_format(sps, pps, is_field);
  header.data_format.slice_type = type;
  header.data_format.first_macroblock = first_macroblock;
  header.macroblock_count = sps.map_unit_count * (sps.has_fields && !is_field ? 2 : 1);
  reader.skip_exp_golombs(is_idr ? 1 : 0);
  header.order_count_low_bits = reader.read_bits(sps.order_count_bit_count);
  skip_order_count_deltas(reader, sps, pps, is_field);
  header.picture_bits = {picture_bit_index, reader.get_bit_index()};
  reader.skip_exp_golombs(pps.has_redundant_count ? 1 : 0);
  if (type == p_slice || type == b_slice) {
    parse_prediction(reader, sps, pps, type == b_slice, header);
  }
  if (is_idr || !is_reference) {
    return reader.is_past_end() ? std::nullopt : std::optional(header);
  }
  parse_marking(reader, is_field, header);
  reader.skip_exp_golombs(pps.uses_cabac && type != i_slice ? 2 : 1);  // To slice_qp_delta.
  if (pps.has_deblocking_control && reader.read_exp_golomb() != 1) {
    reader.skip_exp_golombs(2);
  }
  header.end_bit_index = reader.get_bit_index();
  return reader.is_past_end() ? std::nullopt : std::optional(header);
}

unsigned SliceHeaderParser::find_unused_pps_id() const {
  std::uint8_t id = 255;
  while (id > 0 && pps_by_id_.contains(id)) {
    --id;
  }
  return id;
}

}  // namespace fogrelay::containers
