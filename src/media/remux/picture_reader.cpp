#include "media/remux/picture_reader.h"

#include "media/containers/ts/nal_unit.h"
#include "media/containers/ts/sequence_parameters.h"
#include "media/containers/ts/video_headers.h"

namespace fogrelay::remux {
namespace {

using containers::BitReader;
using containers::Codec;

constexpr std::size_t max_hevc_slice_prefix_size = 32;

}  // namespace

containers::ParsedFrame PictureReader::read_picture(ByteView access_unit) {
  const bool is_h264 = format_.codec == Codec::h264;
  const auto start = containers::parse_access_unit_start(format_.codec, access_unit);
  for (const ByteView unit : start.parameter_sets) {
    is_h264 ? h264_parser_.add_parameter_set(unit) : add_hevc_parameter_set(unit);
  }
  std::optional<PictureHeader> header;
  if (start.has_slice) {
    header = is_h264 ? parse_h264_slice(start.first_slice) : parse_hevc_slice(start.first_slice);
  }
  if (header) {
    const containers::PictureLayout& layout = header->layout;
    format_.width = static_cast<std::uint16_t>(layout.width);
    format_.height = static_cast<std::uint16_t>(layout.height);
    format_.profile = static_cast<int>(layout.profile);
    format_.pixel_format = static_cast<int>(layout.chroma_format << 16 |
                                            layout.luma_bit_depth << 8 | layout.chroma_bit_depth);
    update_order_count(*header);
  }
  return {.bytes = access_unit,
          .format = format_,
          .picture_order_count = static_cast<int>(order_count_),
          .is_field = header && header->is_field};
}

// ITU-T H.265, section 7.3.2.3.
void PictureReader::add_hevc_parameter_set(ByteView unit) {
  const unsigned type = containers::get_nal_type(Codec::hevc, unit);
  if (type == containers::hevc_sps) {
    const containers::HevcSps sps = containers::parse_hevc_sps(unit);
    hevc_sps_by_id_[static_cast<std::uint8_t>(sps.id)] = {sps.layout, sps.order_count_bit_count};
  } else if (type == containers::hevc_sps + 1) {
    const Bytes bytes = containers::remove_emulation_prevention(unit);
    BitReader reader(bytes);
    reader.read_bits(16);
    HevcPps& pps = hevc_pps_by_id_[static_cast<std::uint8_t>(reader.read_exp_golomb())];
    pps.sps_id = static_cast<std::uint8_t>(reader.read_exp_golomb());
    reader.read_flag();  // dependent_slice_segments_enabled_flag
    pps.has_output_flag = reader.read_flag();
    pps.extra_bit_count = reader.read_bits(3);
  }
}

std::optional<PictureReader::PictureHeader> PictureReader::parse_h264_slice(ByteView unit) const {
  const std::optional<containers::SliceHeader> slice = h264_parser_.parse_slice(unit);
  if (!slice) return std::nullopt;
  const containers::SliceHeaderParser::Sps& sps = h264_parser_.get_sps(*slice);
  return PictureHeader{
      .layout = sps.layout,
      .order_count_bit_count = sps.order_count_bit_count,
      .order_count_low_bits = slice->order_count_low_bits,
      .is_idr = containers::get_nal_type(Codec::h264, unit) == containers::h264_idr_slice,
      .is_order_reference = (unit[0] & 0x60) != 0,
      .is_field = slice->is_field};
}

// ITU-T H.265, section 7.3.6.1 and table 7-1.
std::optional<PictureReader::PictureHeader> PictureReader::parse_hevc_slice(ByteView unit) const {
  const unsigned type = containers::get_nal_type(Codec::hevc, unit);
  const bool is_random_access = type >= 16;
  const Bytes bytes = containers::remove_emulation_prevention(
      unit.first(std::min(unit.size(), max_hevc_slice_prefix_size)));
  BitReader reader(bytes);
  const bool is_lowest_sub_layer = (reader.read_bits(16) & 0x07) == 1;
  const bool is_first_segment = reader.read_flag();
  reader.read_bits(is_random_access ? 1 : 0);
  const auto pps = hevc_pps_by_id_.find(static_cast<std::uint8_t>(reader.read_exp_golomb()));
  if (!is_first_segment || pps == hevc_pps_by_id_.end() ||
      !hevc_sps_by_id_.contains(pps->second.sps_id)) {
    return std::nullopt;
  }
  PictureHeader header = hevc_sps_by_id_.at(pps->second.sps_id);
  header.is_idr = type == 19 || type == 20;
  header.is_order_reference =
      is_lowest_sub_layer && (is_random_access || (type < 6 && type % 2 == 1));
  reader.read_bits(pps->second.extra_bit_count);
  reader.read_exp_golomb();  // slice_type
  reader.read_bits(pps->second.has_output_flag ? 1 : 0);
  header.order_count_low_bits = reader.read_bits(header.is_idr ? 0 : header.order_count_bit_count);
  return header;
}

// The result is the value with the given low bits that is nearest to the reference picture's.
void PictureReader::update_order_count(const PictureHeader& header) {
  if (header.order_count_bit_count == 0) {
    order_count_ = header.is_idr ? 0 : order_count_ + (header.is_field ? 1 : 2);
    return;
  }
  if (header.is_idr) reference_order_count_ = 0;
  const unsigned period = 1U << header.order_count_bit_count;
  const unsigned step = (header.order_count_low_bits - reference_order_count_) % period;
  order_count_ = reference_order_count_ + step - (step > period / 2 ? period : 0);
  if (header.is_order_reference) reference_order_count_ = order_count_;
}

}  // namespace fogrelay::remux
