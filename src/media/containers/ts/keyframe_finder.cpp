#include "media/containers/ts/keyframe_finder.h"

#include <utility>

#include "media/containers/ts/nal_unit.h"

namespace fogrelay::containers {
namespace {

// A frame with more bytes before its first slice is not a keyframe.
constexpr std::size_t max_frame_prefix_size = 64 << 10;
// An HEVC NAL unit header and the first byte of a slice header.
constexpr std::size_t min_unit_size = 3;

}  // namespace

void KeyframeFinder::set_stream(const ElementaryStream& stream) {
  if (stream.codec != stream_.codec) {
    parameter_sets_ = ParameterSetStore(stream.codec);
    missing_parameter_sets_.clear();
  }
  stream_ = stream;
  handle_loss();
}

void KeyframeFinder::set_parameter_sets(ByteView bytes) {
  parameter_sets_ = ParameterSetStore(stream_.codec);
  for (ByteView unit = take_nal_unit(bytes); !unit.empty(); unit = take_nal_unit(bytes)) {
    parameter_sets_.add_parameter_sets({unit});
  }
}

void KeyframeFinder::add_bytes(ByteView bytes) {
  if (!is_frame_pending_) {
    discard_searched_bytes();
  }
  append_bytes(buffer_, bytes);
  stream_size_ += bytes.size();
}

void KeyframeFinder::handle_loss() {
  buffer_.clear();
  search_offset_ = 0;
  awaits_picture_header_ = false;
  is_frame_pending_ = false;
}

KeyframeFinder::Event KeyframeFinder::poll_event() {
  const bool has_sequence_header = !has_nal_units(stream_.codec);
  if (is_frame_pending_ && (has_sequence_header || search_offset_ > max_frame_prefix_size)) {
    is_frame_pending_ = false;
    search_offset_ = std::max(search_offset_, nal_start_code.size());
    return has_sequence_header && awaits_picture_header_ ? Event::keyframe : Event::other_frame;
  }
  for (; const auto unit = find_unit(); search_offset_ += nal_start_code.size()) {
    const UnitRole role = get_unit_role(*unit);
    if (is_frame_pending_) {
      if (role == UnitRole::first_slice || role == UnitRole::further_slice) {
        return classify_frame(role == UnitRole::first_slice);
      }
    } else if (role == UnitRole::frame_prefix || role == UnitRole::first_slice) {
      const bool is_picture_header = is_mpeg2_picture_header(*unit);
      if (std::exchange(awaits_picture_header_, !is_picture_header) && is_picture_header) continue;
      discard_searched_bytes();
      is_frame_pending_ = true;
      return Event::frame_start;
    }
  }
  return Event::none;
}

bool KeyframeFinder::lacks_parameter_sets() const {
  return has_nal_units(stream_.codec) && !parameter_sets_.is_complete();
}

void KeyframeFinder::discard_searched_bytes() {
  const bool has_zero_byte =
      has_nal_units(stream_.codec) && search_offset_ > 0 && buffer_[search_offset_ - 1] == 0;
  const std::size_t size = search_offset_ - (has_zero_byte ? 1 : 0);
  erase_prefix(buffer_, size);
  search_offset_ -= size;
}

// Advances search_offset_ to the next start code, and returns the bytes that follow that.
std::optional<ByteView> KeyframeFinder::find_unit() {
  const std::size_t offset = to_string_view(buffer_).find(nal_start_code, search_offset_);
  if (offset == std::string_view::npos) {
    const std::size_t partial_code_size = std::min(buffer_.size(), nal_start_code.size() - 1);
    search_offset_ = std::max(search_offset_, buffer_.size() - partial_code_size);
    return std::nullopt;
  }
  search_offset_ = offset;
  const ByteView unit = ByteView(buffer_).subspan(offset + nal_start_code.size());
  return unit.size() >= min_unit_size ? std::optional(unit) : std::nullopt;
}

// See H.264 7.4.1.2.3 and H.265 7.4.2.4.4. In both, a picture's first slice header starts with a 1.
KeyframeFinder::UnitRole KeyframeFinder::get_unit_role(ByteView unit) const {
  const auto get_slice_role = [](std::uint8_t first_byte) {
    return (first_byte & 0x80) != 0 ? UnitRole::first_slice : UnitRole::further_slice;
  };
  bool is_frame_prefix = false;
  if (stream_.codec == Codec::h264) {
    const unsigned type = unit[0] & 0x1f;
    if (type == h264_slice || type == 2 || type == h264_idr_slice) {  // 2: data partition A.
      return get_slice_role(unit[1]);
    }
    is_frame_prefix = type >= 6 && type <= 9;  // SEI, SPS, PPS and access unit delimiter.
  } else if (stream_.codec == Codec::hevc) {
    const unsigned type = (unit[0] >> 1) & 0x3f;
    if ((read_big_endian<std::uint16_t>(unit.data()) & 0x1f8) != 0) {  // nuh_layer_id
      return UnitRole::other;
    }
    if (type < 32) {
      return get_slice_role(unit[2]);
    }
    is_frame_prefix = type <= 35 || type == 39;  // VPS, SPS, PPS, delimiter and prefix SEI.
  } else if (is_mpeg2_picture_header(unit)) {
    is_frame_prefix = true;
  } else {
    is_frame_prefix = !stream_.sequence_header.empty() &&
                      to_string_view(unit).starts_with(stream_.sequence_header);
  }
  return is_frame_prefix ? UnitRole::frame_prefix : UnitRole::other;
}

bool KeyframeFinder::is_mpeg2_picture_header(ByteView unit) const {
  return stream_.codec == Codec::mpeg2_video && unit[0] == 0;
}

// search_offset_ is at the start code of a slice.
KeyframeFinder::Event KeyframeFinder::classify_frame(bool is_first_slice) {
  AccessUnitStart start = parse_access_unit_start(stream_.codec, buffer_);
  if (!start.has_slice && buffer_.size() - search_offset_ < ts_packet_size) {
    return Event::none;
  }
  is_frame_pending_ = false;
  search_offset_ += nal_start_code.size();
  parameter_sets_.add_parameter_sets(start.parameter_sets);
  if (stream_.codec == Codec::h264 && start.has_slice) {
    h264_classifier_.classify_picture(start);
  }
  if (!is_first_slice || !start.is_keyframe || !parameter_sets_.is_complete()) {
    return Event::other_frame;
  }
  ParameterSetStore inline_parameter_sets(stream_.codec);
  inline_parameter_sets.add_parameter_sets(start.parameter_sets);
  missing_parameter_sets_ = inline_parameter_sets.get_count() < parameter_sets_.get_count()
                                ? parameter_sets_.to_annex_b()
                                : Bytes{};
  return Event::keyframe;
}

}  // namespace fogrelay::containers
