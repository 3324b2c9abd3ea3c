// Identifies the content of an elementary stream from its entry in the PMT.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace fogrelay::containers {

inline constexpr std::uint8_t dvb_extension_tag = 0x7f;  // Of a descriptor.

enum class StreamKind : std::uint8_t { video, audio, data };
enum class Codec : std::uint8_t {
  h264,
  hevc,
  mpeg2_video,  // Includes MPEG-1.
  other_video,
  aac,
  aac_latm,
  mpeg_audio,
  ac3,
  eac3,
  opus,
  dts,
  blu_ray_pcm,
  smpte_302m,
  other_audio,
  scte35,
  timed_metadata,
  other_data
};

[[nodiscard]] constexpr bool has_nal_units(Codec codec) {
  return codec == Codec::h264 || codec == Codec::hevc;
}

struct StreamFormat {
  StreamKind kind = StreamKind::data;
  Codec codec = Codec::other_data;
  std::string_view name = "data";
  // For video other than H.264 and HEVC: the bytes after a sequence header's start code.
  std::string_view sequence_header;
};

// `program_descriptors` precede the streams in the PMT, and `descriptors` are the stream's own.
[[nodiscard]] StreamFormat identify_stream_format(std::uint8_t stream_type, ByteView descriptors,
                                                  ByteView program_descriptors);

// Recognizes a stream from the start of one of its PES packets, for a PMT that describes it wrongly
// or not at all. FFmpeg writes AAC and MP2 as private data in M2TS files.
[[nodiscard]] std::optional<StreamFormat> probe_stream_format(ByteView pes_packet);

// Returns the PMT's stream_type for the format with `format_name`, or that of private data.
[[nodiscard]] std::uint8_t get_stream_type(std::string_view format_name);

// Returns the body of the first descriptor with `tag` whose body starts with `prefix`.
[[nodiscard]] std::optional<ByteView> find_descriptor(ByteView descriptors, std::uint8_t tag,
                                                      std::string_view prefix = {});

}  // namespace fogrelay::containers
