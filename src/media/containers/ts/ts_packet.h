// Transport stream packets and PES headers (ISO/IEC 13818-1).
#pragma once

#include <optional>

#include "base/byte_writer.h"

namespace fogrelay::containers {

inline constexpr std::size_t ts_packet_size = 188;
inline constexpr std::uint8_t ts_sync_byte = 0x47;
inline constexpr std::uint16_t null_pid = 0x1fff;
// Timestamps count 90 kHz ticks, and wrap around at 2^33.
inline constexpr std::int64_t ticks_per_second = 90000;
inline constexpr std::int64_t timestamp_modulus = std::int64_t{1} << 33;

struct TsPacket {
  std::uint16_t pid = 0;
  bool is_unit_start = false;
  bool has_random_access_indicator = false;
  bool has_discontinuity_indicator = false;
  std::uint8_t continuity_counter = 0;
  std::optional<std::int64_t> pcr;  // In ticks.
  ByteView payload;                 // Empty if the packet is damaged or scrambled.
};

// `bytes` must hold ts_packet_size bytes. The result references it.
[[nodiscard]] TsPacket parse_ts_packet(ByteView bytes);

void write_continuity_counter(MutableByteView packet, std::uint8_t counter);
// Replaces the low 13 bits of a 2-byte field.
void write_pid(std::uint8_t* field, std::uint16_t pid);

// Calls function(ByteView) for each packet of `packets`, whose size is a multiple of 188.
template <typename Function>
void for_each_packet(ByteView packets, Function function) {
  for (; packets.size() >= ts_packet_size; packets = packets.subspan(ts_packet_size)) {
    function(packets.first(ts_packet_size));
  }
}

struct PesHeader {
  std::size_t header_size = 0;
  std::size_t packet_size = 0;  // With the header. 0: the packet ends where the next one starts.
  bool is_video = false;
  std::optional<std::int64_t> pts;
  std::optional<std::int64_t> dts;  // Equals `pts` if the header has no DTS.
};

// Returns nullopt unless `bytes` starts with a complete header of an audio or video PES packet.
[[nodiscard]] std::optional<PesHeader> parse_pes_header(ByteView bytes);

// `header` starts with a PES header that has a PTS. write_dts has no effect if it has no DTS.
void write_pts(MutableByteView header, std::int64_t pts);
void write_dts(MutableByteView header, std::int64_t dts);

// Returns the DTS of the PES header that `packet` holds, if any.
[[nodiscard]] std::optional<std::int64_t> read_dts(const TsPacket& packet);

// Returns the signed difference `timestamp - reference` across a wraparound.
[[nodiscard]] std::int64_t subtract_timestamps(std::int64_t timestamp, std::int64_t reference);

// True if `step` between consecutive decoding timestamps starts another timeline. Some encoders
// omit the DTS of reordered frames, so a small negative step is normal.
[[nodiscard]] constexpr bool is_timestamp_jump(std::int64_t step) {
  return step < -ticks_per_second / 2 || step > 2 * ticks_per_second;
}

[[nodiscard]] std::size_t count_section_packets(ByteView section);
[[nodiscard]] std::size_t count_pes_packets(ByteView pes_packet);
// Each appends `unit` as packets of `pid`, of which the last has `last_continuity_counter`.
void append_section_packets(Bytes& output, std::uint16_t pid, std::uint8_t last_continuity_counter,
                            ByteView unit);
void append_pes_packets(Bytes& output, std::uint16_t pid, std::uint8_t last_continuity_counter,
                        ByteView unit);

// Returns the offset of the first packet that starts a video PES packet.
[[nodiscard]] std::optional<std::size_t> find_video_frame_start(ByteView packets);

using base::append_bytes;

inline void erase_prefix(Bytes& bytes, std::size_t size) {
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(size));
}

}  // namespace fogrelay::containers
