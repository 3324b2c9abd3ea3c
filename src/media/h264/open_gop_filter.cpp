#include "media/h264/open_gop_filter.h"

#include "media/ts/nal_unit.h"

namespace fogrelay {
namespace {

class BitWriter {
 public:
  void write_flag(bool flag) {
    if (bit_count_ % 8 == 0) {
      bytes_.push_back(0);
    }
    bytes_.back() |= (flag ? 0x80 : 0) >> (bit_count_++ % 8);
  }
  void copy_bits(ByteView source, BitRange range) {
    for (std::size_t index = range.begin; index < range.end; ++index) {
      write_flag(((source[index / 8] << (index % 8)) & 0x80) != 0);
    }
  }
  [[nodiscard]] bool is_aligned() const { return bit_count_ % 8 == 0; }
  [[nodiscard]] Bytes take_bytes() { return std::move(bytes_); }

 private:
  Bytes bytes_;
  std::size_t bit_count_ = 0;
};

// Writes `slice` with only the operations in `header`. Without any, the sliding window applies.
Bytes rewrite_slice(ByteView slice, const SliceHeader& header) {
  BitWriter writer;
  writer.copy_bits(slice, {0, header.marking_bits.begin});
  writer.write_flag(!header.operations.empty());
  for (const MarkingOperation& operation : header.operations) {
    writer.copy_bits(slice, operation.bits);
  }
  if (!header.operations.empty()) {
    writer.write_flag(true);  // The terminating operation.
  }
  writer.copy_bits(slice, {header.marking_bits.end, header.end_bit_index});
  std::size_t data_bit_index = header.end_bit_index;
  if (header.is_data_aligned) {
    data_bit_index = (data_bit_index + 7) / 8 * 8;
    while (!writer.is_aligned()) {
      writer.write_flag(true);
    }
  }
  writer.copy_bits(slice, {data_bit_index, 8 * slice.size()});
  Bytes bytes = writer.take_bytes();
  while (bytes.back() == 0) {  // Padding after the stop bit. The NAL unit header is not 0.
    bytes.pop_back();
  }
  return add_emulation_prevention(bytes);
}

}  // namespace

OpenGopFilter::OpenGopFilter(ByteView parameter_sets, std::int64_t keyframe_pts)
    : keyframe_pts_(keyframe_pts) {
  std::ignore = filter_frame(keyframe_pts, parameter_sets);
}

std::optional<Bytes> OpenGopFilter::filter_frame(std::int64_t pts, ByteView bytes) {
  if (pts < keyframe_pts_) {
    return std::nullopt;
  }
  Bytes output;
  for (ByteView unit = take_nal_unit(bytes); !unit.empty(); unit = take_nal_unit(bytes)) {
    const Bytes replacement = filter_unit(unit);
    append_nal_unit(output, replacement.empty() ? unit : replacement);
  }
  return output;
}

// Returns no bytes if `unit` stays as it is.
Bytes OpenGopFilter::filter_unit(ByteView unit) {
  const unsigned type = unit[0] & 0x1f;
  const bool is_reference = (unit[0] & 0x60) != 0;
  if (type == h264_sps || type == h264_pps) {
    parser_.add_parameter_set(remove_emulation_prevention(unit));
  }
  follows_idr_ = follows_idr_ || type == h264_idr_slice;
  if (type != h264_slice || !is_reference || follows_idr_) {
    return {};
  }
  const Bytes slice = remove_emulation_prevention(unit);
  std::optional<SliceHeader> header = parser_.parse_slice(slice);
  if (!header) {
    return {};
  }
  keyframe_age_ += (header->frame_number - last_frame_number_.value_or(header->frame_number)) &
                   header->frame_number_mask;
  last_frame_number_ = header->frame_number;
  const auto removed_count = std::erase_if(header->operations, [this](const auto& operation) {
    return operation.target_age > keyframe_age_;
  });
  return removed_count == 0 ? Bytes{} : rewrite_slice(slice, *header);
}

}  // namespace fogrelay
