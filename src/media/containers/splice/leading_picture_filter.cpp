#include "media/containers/splice/leading_picture_filter.h"

#include "media/containers/h264/slice_writer.h"
#include "media/containers/ts/nal_unit.h"

namespace fogrelay::containers {
namespace {

constexpr unsigned hevc_rasl_n = 8;
constexpr unsigned hevc_rasl_r = 9;

bool starts_open_mpeg2_gop(ByteView bytes) {
  const std::size_t offset = to_string_view(bytes).find(std::string_view{"\0\0\1\xb8", 4});
  return offset != std::string_view::npos && offset + 7 < bytes.size() &&
         (bytes[offset + 7] & 0x40) == 0;  // closed_gop
}

}  // namespace

std::optional<Bytes> LeadingPictureFilter::filter_frame(std::int64_t pts, ByteView bytes) {
  if (!has_nal_units(codec_)) {
    if (detect_leading_picture(pts, starts_open_mpeg2_gop(bytes))) return Bytes{};
    return std::nullopt;
  }
  const AccessUnitStart start = parse_access_unit_start(codec_, bytes);
  if (codec_ == Codec::h264) {
    for (const ByteView unit : start.parameter_sets) parser_.add_parameter_set(unit);
  }
  if (!start.has_slice || !detect_leading_picture(pts, start.is_open_gop)) return std::nullopt;
  const unsigned type = get_nal_type(codec_, start.first_slice);
  if (codec_ == Codec::hevc && type != hevc_rasl_n && type != hevc_rasl_r) return std::nullopt;
  Bytes output;
  for (const ByteView unit : start.parameter_sets) append_nal_unit(output, unit);
  if (codec_ == Codec::h264) append_bytes(output, replace_h264_frame(bytes));
  const ByteView delimiter = bytes.first(output.empty() ? 0 : start.delimiter_size);
  output.insert(output.begin(), delimiter.begin(), delimiter.end());
  return output;
}

bool LeadingPictureFilter::detect_leading_picture(std::int64_t pts, bool is_open_gop) {
  if (!keyframe_pts_) {
    keyframe_pts_ = pts;
    is_open_gop_ = is_open_gop;
  }
  const std::int64_t distance = subtract_timestamps(pts, *keyframe_pts_);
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
