#include "media/containers/h264/slice_writer.h"

#include "media/containers/h264/pcm_finder.h"
#include "media/containers/ts/nal_unit.h"

namespace fogrelay::containers {
namespace {

// The stop bit must have been written.
Bytes finish_nal_unit(BitWriter& writer) {
  Bytes bytes = writer.take_bytes();
  while (bytes.back() == 0) {  // Padding after the stop bit. The NAL unit header is not 0.
    bytes.pop_back();
  }
  return add_emulation_prevention(bytes);
}

void write_marking(BitWriter& writer, ByteView slice, const SliceHeader& header) {
  writer.write_flag(!header.operations.empty());
  for (const MarkingOperation& operation : header.operations) {
    writer.copy_bits(slice, operation.bits);
  }
  if (!header.operations.empty()) {
    writer.write_flag(true);  // The terminating operation.
  }
}

// CAVLC, one reference picture, and no optional field in the slice header.
Bytes write_minimal_pps(const SliceHeader& header, unsigned pps_id) {
  BitWriter writer;
  writer.write_bits(0x60 | h264_pps, 8);
  writer.write_exp_golombs({pps_id, header.sps_id});
  writer.write_flag(false);  // entropy_coding_mode_flag
  writer.write_flag(header.has_bottom_order_count);
  writer.write_exp_golombs({0, 0, 0});  // The slice group and reference counts.
  writer.write_bits(0, 3);              // Weighted prediction.
  writer.write_exp_golombs({0, 0, 0});  // The quantizers.
  writer.write_bits(1, 4);              // Three flags, and the stop bit.
  return finish_nal_unit(writer);
}

}  // namespace

Bytes rewrite_marking(ByteView unit, const SliceHeader& header) {
  const Bytes slice = remove_emulation_prevention(unit);
  BitWriter writer;
  writer.copy_bits(slice, {0, header.marking_bits.begin});
  write_marking(writer, slice, header);
  writer.copy_bits(slice, {header.marking_bits.end, header.end_bit_index});
  std::size_t data_bit_index = header.end_bit_index;
  const bool uses_cabac = header.data_format.uses_cabac;
  const BitRange cabac_padding{data_bit_index, (data_bit_index + 7) / 8 * 8};
  for (const BitRange padding :
       uses_cabac ? std::vector{cabac_padding} : find_pcm_padding(slice, header)) {
    writer.copy_bits(slice, {data_bit_index, padding.begin});
    data_bit_index = padding.end;
    while (!writer.is_aligned()) writer.write_flag(uses_cabac);  // PCM is padded with zeros.
  }
  writer.copy_bits(slice, {data_bit_index, 8 * slice.size()});
  // A truncated slice has no stop bit, without which its header would lose its final zeros.
  if (header.end_bit_index > find_stop_bit(slice)) writer.write_flag(true);
  return finish_nal_unit(writer);
}

Bytes write_repeated_picture(ByteView unit, const SliceHeader& header, unsigned pps_id) {
  const Bytes slice = remove_emulation_prevention(unit);
  BitWriter writer;
  writer.write_bits(unit[0], 8);
  writer.write_exp_golombs({0, 0, pps_id});  // A P-slice from macroblock 0.
  writer.copy_bits(slice, header.picture_bits);
  writer.write_bits(0, 2);  // The default reference list.
  write_marking(writer, slice, header);
  writer.write_exp_golombs({0, header.macroblock_count});  // slice_qp_delta and mb_skip_run.
  writer.write_flag(true);
  Bytes output;
  append_nal_unit(output, write_minimal_pps(header, pps_id));
  append_nal_unit(output, finish_nal_unit(writer));
  return output;
}

}  // namespace fogrelay::containers
