#include "media/containers/ts/stream_format.h"

#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {
namespace {

using namespace std::string_view_literals;

constexpr std::uint8_t private_data_stream_type = 0x06;
constexpr std::uint8_t registration_tag = 0x05;

constexpr StreamFormat define_video(std::string_view name, std::string_view sequence_header = {}) {
  return {StreamKind::video, Codec::other_video, name, sequence_header};
}
constexpr StreamFormat define_audio(std::string_view name, Codec codec = Codec::other_audio) {
  return {StreamKind::audio, codec, name};
}

constexpr StreamFormat h264_format{StreamKind::video, Codec::h264, "H.264 video"};
constexpr StreamFormat hevc_format{StreamKind::video, Codec::hevc, "HEVC video"};
constexpr StreamFormat mpeg2_video_format{StreamKind::video, Codec::mpeg2_video, "MPEG-2 video",
                                          "\xb3"};
constexpr StreamFormat mpeg_audio_format = define_audio("MP2 or MP3 audio", Codec::mpeg_audio);
constexpr StreamFormat aac_format = define_audio("AAC audio", Codec::aac);
constexpr StreamFormat latm_format = define_audio("AAC audio in LATM", Codec::aac_latm);
constexpr StreamFormat ac3_format = define_audio("AC-3 audio", Codec::ac3);
constexpr StreamFormat eac3_format = define_audio("E-AC-3 audio", Codec::eac3);
constexpr StreamFormat dts_format = define_audio("DTS audio", Codec::dts);

using TypeEntry = std::pair<std::uint8_t, StreamFormat>;

constexpr auto stream_types = std::to_array<TypeEntry>({
    {0x01, {StreamKind::video, Codec::mpeg2_video, "MPEG-1 video", "\xb3"}},
    {0x02, mpeg2_video_format},
    {0x03, mpeg_audio_format},
    {0x04, mpeg_audio_format},
    {0x0f, aac_format},
    {0x10, define_video("MPEG-4 part 2 video", "\xb0")},
    {0x11, latm_format},
    {0x15, {StreamKind::data, Codec::timed_metadata, "timed metadata"}},
    {0x1b, h264_format},
    {0x1c, define_audio("raw MPEG-4 audio")},
    {0x21, define_video("JPEG 2000 video")},
    {0x24, hevc_format},
    {0x2d, define_audio("MPEG-H audio")},
    {0x32, define_video("JPEG XS video")},
    {0x33, define_video("VVC video", "\0\x79"sv)},
    {0x42, define_video("AVS video", "\xb0")},
    {0x81, ac3_format},
    {0x86, {StreamKind::data, Codec::scte35, "SCTE-35 cues"}},
    {0x87, eac3_format},
    {0x8a, dts_format},
    {0xd1, define_video("Dirac video")},
    {0xd2, define_video("AVS2 video", "\xb0")},
    {0xd4, define_video("AVS3 video", "\xb0")},
    {0xea, define_video("VC-1 video", "\x0f")},
    // FFmpeg uses these two Blu-ray types without the registration.
    {0x82, dts_format},
    {0x83, define_audio("TrueHD audio")},
});

// In a program with the registration "HDMV", these take precedence.
constexpr auto blu_ray_stream_types = std::to_array<TypeEntry>({
    {0x80, define_audio("PCM audio", Codec::blu_ray_pcm)},
    {0x84, eac3_format},
    {0x85, dts_format},
    {0x86, dts_format},
    {0x90, {.name = "PGS subtitles"}},
});

struct DescriptorEntry {
  std::uint8_t tag;
  std::string_view prefix;
  StreamFormat format;
};

// For the private stream types.
constexpr auto descriptor_formats = std::to_array<DescriptorEntry>({
    {0x56, "", {.name = "teletext"}},
    {0x59, "", {.name = "DVB subtitles"}},
    {0x6a, "", ac3_format},
    {0x7a, "", eac3_format},
    {0x7b, "", dts_format},
    {dvb_extension_tag, "\x15", define_audio("AC-4 audio")},
    {registration_tag, "AC-3", ac3_format},
    {registration_tag, "AC-4", define_audio("AC-4 audio")},
    {registration_tag, "AV01", define_video("AV1 video")},
    {registration_tag, "BSSD", define_audio("SMPTE 302M audio", Codec::smpte_302m)},
    {registration_tag, "DTS", dts_format},
    {registration_tag, "EAC3", eac3_format},
    {registration_tag, "HEVC", hevc_format},
    {registration_tag, "KLVA", {.name = "KLV metadata"}},
    {registration_tag, "Opus", define_audio("Opus audio", Codec::opus)},
});

std::optional<StreamFormat> find_format(std::span<const TypeEntry> entries,
                                        std::uint8_t stream_type) {
  const auto entry = std::ranges::find(entries, stream_type, &TypeEntry::first);
  return entry == entries.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<StreamFormat> probe_video_format(std::string_view payload) {
  if (payload.starts_with("\0\0\1\xb3"sv)) {  // A sequence header.
    return mpeg2_video_format;
  }
  // In a transport stream, each access unit starts with a delimiter that has a 4-byte start code.
  if (payload.starts_with("\0\0\0\1\x09"sv)) {
    return h264_format;
  }
  return payload.starts_with("\0\0\0\1\x46\1"sv) ? std::optional(hevc_format) : std::nullopt;
}

}  // namespace

StreamFormat identify_stream_format(std::uint8_t stream_type, ByteView descriptors,
                                    ByteView program_descriptors) {
  if (const auto format = find_format(blu_ray_stream_types, stream_type);
      format && find_descriptor(program_descriptors, registration_tag, "HDMV")) {
    return *format;
  }
  if (const auto format = find_format(stream_types, stream_type)) {
    return *format;
  }
  for (const DescriptorEntry& entry : descriptor_formats) {
    if (find_descriptor(descriptors, entry.tag, entry.prefix)) {
      return entry.format;
    }
  }
  return {};
}

std::optional<StreamFormat> probe_stream_format(ByteView pes_packet) {
  const auto header = parse_pes_header(pes_packet);
  if (!header || pes_packet.size() < header->header_size + 2) {
    return std::nullopt;
  }
  const auto sync_word = read_big_endian<std::uint16_t>(&pes_packet[header->header_size]);
  if (header->is_video) {
    return probe_video_format(to_string_view(pes_packet.subspan(header->header_size)));
  }
  if (sync_word == 0x0b77) {
    return ac3_format;  // Its parser and decoder also accept E-AC-3.
  }
  if ((pes_packet[3] & 0xe0) != 0xc0) {  // The stream_id of MPEG audio.
    return std::nullopt;
  }
  if ((sync_word & 0xffe0) == 0xffe0) {
    return (sync_word & 0x06) == 0 ? aac_format : mpeg_audio_format;  // ADTS has the layer 0.
  }
  return (sync_word & 0xffe0) == 0x56e0 ? std::optional(latm_format) : std::nullopt;
}

std::uint8_t get_stream_type(std::string_view format_name) {
  const auto* const entry = std::ranges::find(
      stream_types, format_name, [](const TypeEntry& type) { return type.second.name; });
  return entry == stream_types.end() ? private_data_stream_type : entry->first;
}

std::optional<ByteView> find_descriptor(ByteView descriptors, std::uint8_t tag,
                                        std::string_view prefix) {
  while (descriptors.size() >= 2 && descriptors.size() - 2 >= descriptors[1]) {
    const ByteView body = descriptors.subspan(2, descriptors[1]);
    if (descriptors[0] == tag && to_string_view(body).starts_with(prefix)) {
      return body;
    }
    descriptors = descriptors.subspan(2 + body.size());
  }
  return std::nullopt;
}

}  // namespace fogrelay::containers
