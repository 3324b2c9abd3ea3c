// Builds small transport streams for tests.
#pragma once

#include <boost/crc.hpp>
#include <map>

#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {

inline Bytes join_bytes(std::initializer_list<Bytes> parts) {
  Bytes bytes;
  for (const Bytes& part : parts) append_bytes(bytes, part);
  return bytes;
}

// The NAL units of a 64x48 H.264 stream from x264.
inline const Bytes h264_parameter_sets = {
    0,    0,    0, 1,    0x67, 0x42, 0xc0, 0x0a, 0xda, 0x11, 0xec, 0x04, 0x40, 0,    0,    3,   0,
    0x40, 0x00, 0, 0x0f, 3,    0xc4, 0x89, 0xa8, 0,    0,    0,    1,    0x68, 0xce, 0x0f, 0xc8};
inline const Bytes h264_idr_slice = {0, 0, 1, 0x65, 0x88, 0x84, 0x3a, 0x26, 0x28, 0, 9, 2, 0xc9};
inline const Bytes h264_predicted_slice = {0, 0, 0, 1, 0x41, 0x9a, 0x20, 0x3e, 0x86, 0xc0};
inline const Bytes h264_keyframe = join_bytes({h264_parameter_sets, h264_idr_slice});
// AAC-LC, 48 kHz, stereo, with a payload of 3 bytes.
inline const Bytes adts_frame = {0xff, 0xf1, 0x4c, 0x80, 0x01, 0x5f, 0xfc, 1, 2, 3};

inline Bytes build_null_packets(std::size_t count) {
  Bytes packets;
  append_pes_packets(packets, null_pid, 0, Bytes(184 * count, 0xff));
  return packets;
}

// The packet also has a payload.
inline Bytes build_pcr_packet(std::uint16_t pid, std::uint64_t pcr) {
  Bytes packet = {ts_sync_byte, 0, 0, 0x30, 7, 0x10};
  packet.resize(ts_packet_size);
  write_big_endian(&packet[1], pid);
  write_big_endian(&packet[6], pcr << 31);
  return packet;
}

// Each method returns the packets that continue the stream.
struct TsBuilder {
  std::uint16_t pmt_pid = 0x1000;
  std::uint16_t video_pid = 0x100;
  std::uint16_t audio_pid = 0x101;
  std::uint8_t video_stream_type = 0x1b;  // 0: no video.
  std::size_t descriptor_size = 0;
  std::uint16_t program_number = 1;
  std::vector<std::uint16_t> listed_program_numbers = {1};  // All have pmt_pid.
  std::optional<std::uint16_t> pcr_pid;                     // nullopt: video_pid.
  std::map<std::uint16_t, std::size_t> packet_counts;

  Bytes build_tables() {
    Bytes body = join_bytes({encode_field(0xe000 | pcr_pid.value_or(video_pid)),
                             encode_field(descriptor_size), Bytes(descriptor_size, 0)});
    if (video_stream_type != 0) {
      append_bytes(body, join_bytes({{video_stream_type}, encode_field(video_pid), {0xf0, 0}}));
    }
    append_bytes(body, join_bytes({{0x0f}, encode_field(audio_pid), {0xf0, 0}}));
    return build_tables(body);
  }

  Bytes build_tables(const Bytes& pmt_body) {
    Bytes pat_body;
    for (const std::uint16_t number : listed_program_numbers) {
      append_bytes(pat_body, join_bytes({encode_field(number), encode_field(pmt_pid)}));
    }
    return join_bytes({build_section(0, 0, pat_body), build_section(pmt_pid, 2, pmt_body)});
  }

  Bytes build_video(std::optional<std::int64_t> pts, const Bytes& payload) {
    return build_pes(video_pid, 0xe0, pts, payload);
  }
  Bytes build_audio(std::int64_t pts, const Bytes& payload = adts_frame) {
    return build_pes(audio_pid, 0xc0, pts, payload);
  }

  Bytes build_section(std::uint16_t pid, std::uint8_t table_id, const Bytes& body) {
    Bytes section = join_bytes({{table_id},
                                encode_field(0xb000 | (body.size() + 9)),
                                encode_field(table_id == 0 ? 1 : program_number),
                                {0xc1, 0, 0},
                                body});
    append_bytes(section, to_big_endian<std::uint32_t>(
                              boost::crc<32, 0x04c11db7, 0xffffffff, 0, false, false>(
                                  section.data(), section.size())));
    Bytes packets;
    append_section_packets(packets, pid, advance_counter(pid, section.size() + 1), section);
    return packets;
  }

  Bytes build_metadata(std::uint16_t pid, std::int64_t pts, const Bytes& payload) {
    return build_pes(pid, 0xbd, pts, payload);
  }

 private:
  static Bytes encode_field(std::uint64_t value) {
    return {static_cast<std::uint8_t>(value >> 8), static_cast<std::uint8_t>(value)};
  }

  std::uint8_t advance_counter(std::uint16_t pid, std::size_t payload_size) {
    packet_counts[pid] += (payload_size + 183) / 184;
    return (packet_counts[pid] - 1) & 0x0f;
  }

  static Bytes encode_timestamp(std::uint64_t pts) {
    return join_bytes({{static_cast<std::uint8_t>(0x21 | ((pts >> 29) & 0x0e))},
                       encode_field((pts >> 14) | 1),
                       encode_field((pts << 1) | 1)});
  }

  Bytes build_pes(std::uint16_t pid, std::uint8_t stream_id, std::optional<std::int64_t> pts,
                  const Bytes& payload) {
    const Bytes fields =
        pts ? join_bytes({{0x80, 0x80, 5}, encode_timestamp(*pts)}) : Bytes{0x80, 0, 0};
    const Bytes unit =
        join_bytes({{0, 0, 1, stream_id},
                    encode_field(pid == video_pid ? 0 : fields.size() + payload.size()),
                    fields,
                    payload});
    Bytes packets;
    append_pes_packets(packets, pid, advance_counter(pid, unit.size()), unit);
    return packets;
  }
};

}  // namespace fogrelay::containers
