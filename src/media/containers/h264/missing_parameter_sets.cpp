#include "media/containers/h264/missing_parameter_sets.h"

#include "base/byte_writer.h"
#include "media/containers/ts/nal_unit.h"

namespace fogrelay::containers {
namespace {

// True if `frame` consists of H.264 NAL units with their lengths, and none is an IDR slice.
bool is_non_idr_frame(ByteView frame, std::size_t length_size) {
  while (frame.size() > length_size) {
    std::size_t size = 0;
    for (const std::uint8_t byte : frame.first(length_size)) size = (size << 8) | byte;
    frame = frame.subspan(length_size);
    if (size > frame.size() || (frame[0] & 0x1f) == h264_idr_slice) return false;
    frame = frame.subspan(size);
  }
  return frame.empty();
}

}  // namespace

Bytes get_missing_parameter_sets(ByteView record, ByteView frame) {
  constexpr std::size_t header_size = 5;
  if (record.size() < header_size || record[0] != 1) return {};
  const std::size_t length_size = (record[4] & 0x03) + 1;
  if (!is_non_idr_frame(frame, length_size)) return {};
  record = record.subspan(header_size);
  Bytes units;
  for (const unsigned count_mask : {0x1f, 0xff}) {  // The SPSs, and then the PPSs.
    if (record.empty()) return {};
    unsigned unit_count = record[0] & count_mask;
    for (record = record.subspan(1); unit_count > 0; --unit_count) {
      const std::uint32_t size =
          record.size() < 2 ? 0 : read_big_endian<std::uint16_t>(record.data());
      if (size == 0 || record.size() < 2 + size) return {};
      const auto length = to_big_endian(size);
      append_bytes(units, ByteView(length).last(length_size));
      append_bytes(units, record.subspan(2, size));
      record = record.subspan(2 + size);
    }
  }
  return units;
}

}  // namespace fogrelay::containers
