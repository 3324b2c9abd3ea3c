#include "media/containers/splice/leading_picture_filter.h"

#include <utility>

#include "media/containers/h264/slice_writer.h"
#include "media/containers/ts/nal_unit.h"

namespace fogrelay::containers {
namespace {

constexpr unsigned mpeg2_b_picture = 3;
constexpr unsigned hevc_radl_n = 6;
constexpr unsigned hevc_rasl_n = 8;
constexpr unsigned hevc_rasl_r = 9;

bool starts_open_mpeg2_gop(ByteView bytes) {
  const std::size_t offset = to_string_view(bytes).find(std::string_view{"\0\0\1\xb8", 4});
  return offset != std::string_view::npos && offset + 7 < bytes.size() &&
         (bytes[offset + 7] & 0x40) == 0;  // closed_gop
}

// Returns picture_coding_type, or 0 without a picture header.
unsigned read_mpeg2_picture_type(ByteView bytes) {
  const std::size_t offset = to_string_view(bytes).find(std::string_view{"\0\0\1\0", 4});
  return offset != std::string_view::npos && offset + 5 < bytes.size()
             ? (bytes[offset + 5] >> 3) & 7
             : 0;
}

}  // namespace

std::optional<Bytes> LeadingPictureFilter::filter_frame(std::optional<std::int64_t> pts,
                                                        ByteView bytes) {
  if (!has_nal_units(codec_)) {
    if (detect_leading_picture(pts, read_order_distance(bytes), starts_open_mpeg2_gop(bytes)))
      return Bytes{};
    return std::nullopt;
  }
  const AccessUnitStart start = parse_access_unit_start(codec_, bytes);
  if (codec_ == Codec::h264) {
    for (const ByteView unit : start.parameter_sets) parser_.add_parameter_set(unit);
  }
  if (!start.has_slice ||
      !detect_leading_picture(pts, read_order_distance(start.first_slice), start.is_open_gop))
    return std::nullopt;
  const unsigned type = get_nal_type(codec_, start.first_slice);
  if (codec_ == Codec::hevc && type != hevc_rasl_n && type != hevc_rasl_r) return std::nullopt;
  Bytes output;
  for (const ByteView unit : start.parameter_sets) append_nal_unit(output, unit);
  if (codec_ == Codec::h264) append_bytes(output, replace_h264_frame(bytes));
  const ByteView delimiter = bytes.first(output.empty() ? 0 : start.delimiter_size);
  output.insert(output.begin(), delimiter.begin(), delimiter.end());
  return output;
}

int LeadingPictureFilter::read_order_distance(ByteView slice) {
  if (!has_nal_units(codec_)) {
    if (!has_keyframe_) return 0;
    const bool is_b_picture =
        codec_ == Codec::mpeg2_video && read_mpeg2_picture_type(slice) == mpeg2_b_picture;
    return is_b_picture && trailing_count_ == 0 ? -1 : 1;
  }
  if (codec_ == Codec::hevc) {
    const unsigned type = get_nal_type(codec_, slice);
    if (type > hevc_rasl_r) return 0;
    return type >= hevc_radl_n ? -1 : 1;
  }
  const std::optional<SliceHeader> header = parser_.parse_slice(slice);
  if (!header) return has_keyframe_ ? 1 : 0;
  if (!has_keyframe_) keyframe_order_count_ = header->order_count_low_bits;
  const unsigned modulus = 1U << parser_.get_sps(*header).order_count_bit_count;
  if (!keyframe_order_count_ || modulus == 1) return has_keyframe_ ? 1 : 0;
  const unsigned step = (header->order_count_low_bits - *keyframe_order_count_) % modulus;
  return step > modulus / 2 ? -1 : static_cast<int>(step);
}

bool LeadingPictureFilter::detect_leading_picture(std::optional<std::int64_t> pts,
                                                  int order_distance, bool is_open_gop) {
  if (!std::exchange(has_keyframe_, true)) {
    keyframe_pts_ = pts;
    is_open_gop_ = is_open_gop;
  }
  // A frame without a PES header of its own can get the keyframe's, which follows the preamble's.
  const std::int64_t distance = pts && keyframe_pts_ && pts != keyframe_pts_
                                    ? subtract_timestamps(*pts, *keyframe_pts_)
                                    : order_distance;
  trailing_count_ += distance > 0 ? 1 : 0;
  return is_open_gop_ && distance < 0;
}

Bytes LeadingPictureFilter::replace_h264_frame(ByteView bytes) const {
  Bytes output;
  std::optional<bool> is_bottom_field;  // Of the last replaced picture.
  for (ByteView unit = take_nal_unit(bytes); !unit.empty(); unit = take_nal_unit(bytes)) {
    const bool is_reference = get_nal_type(codec_, unit) == h264_slice && (unit[0] & 0x60) != 0;
    const auto header = is_reference ? parser_.parse_slice(unit) : std::nullopt;
    if (!header || is_bottom_field == header->is_bottom_field) continue;
    is_bottom_field = header->is_bottom_field;
    append_bytes(output, write_repeated_picture(unit, *header, parser_.find_unused_pps_id()));
  }
  return output;
}

}  // namespace fogrelay::containers
