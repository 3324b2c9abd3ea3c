#include "media/containers/ts/ts_packet.h"

#include <algorithm>

namespace fogrelay::containers {
namespace {

constexpr std::size_t ts_header_size = 4;
constexpr std::size_t max_payload_size = ts_packet_size - ts_header_size;
constexpr std::size_t fixed_pes_header_size = 9;
constexpr std::size_t timestamp_size = 5;

std::int64_t read_timestamp(const std::uint8_t* source) {
  return (std::int64_t{source[0] & 0x0e} << 29) |
         (std::int64_t{read_big_endian<std::uint16_t>(source + 1) >> 1} << 15) |
         (read_big_endian<std::uint16_t>(source + 3) >> 1);
}

bool has_dts(ByteView header) { return (header[7] & 0x40) != 0 && header[8] >= 2 * timestamp_size; }

// Keeps the 4-bit prefix.
void write_timestamp(std::uint8_t* destination, std::int64_t timestamp) {
  destination[0] = (destination[0] & 0xf0) | ((timestamp >> 29) & 0x0e) | 1;
  write_big_endian<std::uint16_t>(destination + 1, (timestamp >> 14) | 1);
  write_big_endian<std::uint16_t>(destination + 3, (timestamp << 1) | 1);
}

}  // namespace

TsPacket parse_ts_packet(ByteView bytes) {
  TsPacket packet{
      .pid = static_cast<std::uint16_t>(read_big_endian<std::uint16_t>(&bytes[1]) & 0x1fff),
      .is_unit_start = (bytes[1] & 0x40) != 0,
      .continuity_counter = static_cast<std::uint8_t>(bytes[3] & 0x0f)};
  const bool has_adaptation_field = (bytes[3] & 0x20) != 0;
  const std::size_t payload_offset = ts_header_size + (has_adaptation_field ? 1 + bytes[4] : 0);
  const bool has_transport_error = (bytes[1] & 0x80) != 0;
  if (has_transport_error || payload_offset > ts_packet_size) {
    return packet;
  }
  if (has_adaptation_field && bytes[4] >= 1) {
    packet.has_discontinuity_indicator = (bytes[5] & 0x80) != 0;
    packet.has_random_access_indicator = (bytes[5] & 0x40) != 0;
    if ((bytes[5] & 0x10) != 0 && bytes[4] >= 7) {
      packet.pcr =
          (std::int64_t{read_big_endian<std::uint32_t>(&bytes[6])} << 1) | (bytes[10] >> 7);
    }
  }
  const bool has_clear_payload = (bytes[3] & 0xd0) == 0x10;
  if (has_clear_payload) {
    packet.payload = bytes.subspan(payload_offset, ts_packet_size - payload_offset);
  }
  return packet;
}

void write_continuity_counter(MutableByteView packet, std::uint8_t counter) {
  packet[3] = (packet[3] & 0xf0) | (counter & 0x0f);
}

void write_pid(std::uint8_t* field, std::uint16_t pid) {
  write_big_endian<std::uint16_t>(field, (read_big_endian<std::uint16_t>(field) & ~null_pid) | pid);
}

std::optional<PesHeader> parse_pes_header(ByteView bytes) {
  if (bytes.size() < fixed_pes_header_size ||
      read_big_endian<std::uint32_t>(bytes.data()) >> 8 != 1 || (bytes[6] & 0xc0) != 0x80 ||
      bytes.size() < fixed_pes_header_size + bytes[8]) {
    return std::nullopt;
  }
  const std::size_t length = read_big_endian<std::uint16_t>(&bytes[4]);
  PesHeader header{.header_size = fixed_pes_header_size + bytes[8],
                   .packet_size = length == 0 ? 0 : length + 6,
                   .is_video = (bytes[3] & 0xf0) == 0xe0};
  if ((bytes[7] & 0x80) != 0 && bytes[8] >= timestamp_size) {
    header.pts = read_timestamp(&bytes[fixed_pes_header_size]);
    header.dts = has_dts(bytes) ? read_timestamp(&bytes[fixed_pes_header_size + timestamp_size])
                                : header.pts;
  }
  return header;
}

void write_pts(MutableByteView header, std::int64_t pts) {
  write_timestamp(&header[fixed_pes_header_size], pts);
}

void write_dts(MutableByteView header, std::int64_t dts) {
  if (has_dts(header)) write_timestamp(&header[fixed_pes_header_size + timestamp_size], dts);
}

std::optional<std::int64_t> read_dts(const TsPacket& packet) {
  return packet.is_unit_start ? parse_pes_header(packet.payload).value_or(PesHeader{}).dts
                              : std::nullopt;
}

std::int64_t subtract_timestamps(std::int64_t timestamp, std::int64_t reference) {
  constexpr std::int64_t half_range = std::int64_t{1} << 32;
  return ((timestamp - reference + half_range) & (2 * half_range - 1)) - half_range;
}

std::size_t count_pes_packets(ByteView pes_packet) {
  return (pes_packet.size() + max_payload_size - 1) / max_payload_size;
}

void append_pes_packets(Bytes& output, std::uint16_t pid, std::uint8_t last_continuity_counter,
                        ByteView unit) {
  std::size_t remaining_count = count_pes_packets(unit);
  for (bool is_first = true; remaining_count-- > 0; is_first = false) {
    const ByteView payload = unit.first(std::min(unit.size(), max_payload_size));
    unit = unit.subspan(payload.size());
    const std::size_t stuffing_size = max_payload_size - payload.size();
    std::array<std::uint8_t, ts_packet_size> packet{};
    packet.fill(0xff);
    packet[0] = ts_sync_byte;
    write_big_endian(&packet[1], static_cast<std::uint16_t>(pid | (is_first ? 0x4000 : 0)));
    packet[3] =
        (stuffing_size > 0 ? 0x30 : 0x10) | ((last_continuity_counter - remaining_count) & 0x0f);
    packet[4] = static_cast<std::uint8_t>(stuffing_size - 1);  // Adaptation field length.
    packet[5] = 0;                                             // Adaptation field flags.
    std::ranges::copy(payload, &packet[ts_header_size + stuffing_size]);
    append_bytes(output, packet);
  }
}

std::size_t count_section_packets(ByteView section) {
  return section.size() / max_payload_size + 1;
}

void append_section_packets(Bytes& output, std::uint16_t pid, std::uint8_t last_continuity_counter,
                            ByteView unit) {
  // A section follows a pointer field, and is padded in the payload instead of the header.
  Bytes padded_unit(count_section_packets(unit) * max_payload_size, 0xff);
  padded_unit[0] = 0;
  std::ranges::copy(unit, padded_unit.begin() + 1);
  append_pes_packets(output, pid, last_continuity_counter, padded_unit);
}

std::optional<std::size_t> find_video_frame_start(ByteView packets) {
  for (std::size_t offset = 0; offset + ts_packet_size <= packets.size();
       offset += ts_packet_size) {
    const TsPacket packet = parse_ts_packet(packets.subspan(offset));
    const auto header = packet.is_unit_start ? parse_pes_header(packet.payload) : std::nullopt;
    if (header && header->is_video) {
      return offset;
    }
  }
  return std::nullopt;
}

}  // namespace fogrelay::containers
