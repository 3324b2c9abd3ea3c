#include "media/remux/mp4_initialization.h"

#include <fmt/format.h>

#include <stdexcept>

#include "media/containers/h264/slice_header.h"
#include "media/containers/ts/nal_unit.h"
#include "media/containers/ts/sequence_parameters.h"
#include "media/remux/ac3_frames.h"
#include "media/remux/box_writer.h"

namespace fogrelay::remux {
namespace {

using containers::AudioConfig;
using containers::Codec;
using containers::VideoTrack;

constexpr std::uint32_t fixed_point_one = 0x10000;

void write_identity_matrix(BoxWriter& writer) {
  writer.write_integers<std::uint32_t>(
      {fixed_point_one, 0, 0, 0, fixed_point_one, 0, 0, 0, 0x40000000});
}

std::vector<ByteView> find_parameter_sets(const VideoTrack& track, unsigned type) {
  std::vector<ByteView> units;
  for (ByteView unread = track.parameter_sets; !unread.empty();) {
    const ByteView unit = containers::take_nal_unit(unread);
    if (!unit.empty() && get_nal_type(track.format.codec, unit) == type) units.push_back(unit);
  }
  return units;
}

ByteView get_first_sps(const VideoTrack& track) {
  const std::vector<ByteView> units = find_parameter_sets(
      track, track.format.codec == Codec::h264 ? containers::h264_sps : containers::hevc_sps);
  if (units.empty()) throw std::runtime_error("the video has no sequence parameter set");
  return units.front();
}

// The profile, the constraints and the level.
void copy_sps_fields(BoxWriter& writer, ByteView sps, std::size_t offset, std::size_t size) {
  Bytes bytes = containers::remove_emulation_prevention(sps);
  bytes.resize(offset + size);
  writer.write_bytes(ByteView(bytes).last(size));
}

void write_pixel_format(BoxWriter& writer, const containers::PictureLayout& layout) {
  for (const unsigned value : {0xfc | layout.chroma_format, 0xf8 | (layout.luma_bit_depth - 8),
                               0xf8 | (layout.chroma_bit_depth - 8)}) {
    writer.write_integers({static_cast<std::uint8_t>(value)});
  }
}

void write_parameter_sets(BoxWriter& writer, const std::vector<ByteView>& units,
                          unsigned reserved_bits = 0) {
  writer.write_integers({static_cast<std::uint8_t>(reserved_bits | units.size())});
  for (const ByteView unit : units) writer.write_sized_bytes<std::uint16_t>(unit);
}

// ISO/IEC 14496-15, section 5.3.3.1. Each NAL unit of a sample has a 4-byte size.
void write_h264_configuration(BoxWriter& writer, const VideoTrack& track) {
  const ByteView sps = get_first_sps(track);
  const containers::PictureLayout layout = containers::parse_h264_sps(sps).layout;
  writer.open_box("avcC");
  writer.write_integers<std::uint8_t>({1});
  copy_sps_fields(writer, sps, 1, 3);
  writer.write_integers<std::uint8_t>({0xff});
  write_parameter_sets(writer, find_parameter_sets(track, containers::h264_sps), 0xe0);
  write_parameter_sets(writer, find_parameter_sets(track, containers::h264_pps));
  if (constexpr unsigned high_profile = 100; layout.profile >= high_profile) {
    write_pixel_format(writer, layout);
    write_parameter_sets(writer, {});
  }
  writer.close_box();
}

// ISO/IEC 14496-15, section 8.3.3.1.
void write_hevc_configuration(BoxWriter& writer, const VideoTrack& track) {
  using containers::hevc_sps;
  const ByteView sps = get_first_sps(track);
  writer.open_box("hvcC");
  writer.write_integers<std::uint8_t>({1});
  copy_sps_fields(writer, sps, 3, 12);
  writer.write_integers<std::uint8_t>({0xf0, 0, 0xfc});  // Segmentation and parallelism: unknown.
  write_pixel_format(writer, containers::parse_hevc_sps(sps).layout);
  writer.write_integers<std::uint8_t>({0, 0, 3, 3});  // No frame rate, 4-byte sizes, 3 arrays.
  for (const unsigned type : {hevc_sps - 1, hevc_sps, hevc_sps + 1}) {
    writer.write_integers<std::uint8_t>({static_cast<std::uint8_t>(0x80 | type), 0});
    write_parameter_sets(writer, find_parameter_sets(track, type));
  }
  writer.close_box();
}

void write_sample_entry(BoxWriter& writer, const VideoTrack& track) {
  const bool is_h264 = track.format.codec == Codec::h264;
  constexpr std::uint32_t resolution = 72 * fixed_point_one;
  const std::uint32_t picture_size = track.format.width * fixed_point_one + track.format.height;
  writer.open_box(is_h264 ? "avc1" : "hvc1",
                  {0, 1, 0, 0, 0, 0, picture_size, resolution, resolution, 0});
  writer.write_integers<std::uint16_t>({1});
  writer.write_zeros(32);  // The compressor's name.
  writer.write_integers<std::uint16_t>({24, 0xffff});
  is_h264 ? write_h264_configuration(writer, track) : write_hevc_configuration(writer, track);
  writer.open_box("pasp");
  writer.write_integers(
      {track.format.sample_aspect_ratio.width, track.format.sample_aspect_ratio.height});
  writer.close_box();
  writer.close_box();
}

// The descriptors are those of ISO/IEC 14496-1, section 7.2.6: a tag, a size and the content.
void write_stream_descriptor(BoxWriter& writer, const AudioConfig& config) {
  const bool is_aac = config.codec == Codec::aac;
  const std::uint8_t object_type = is_aac ? 0x40 : 0x6b;  // MPEG-4 audio or MPEG-1 audio.
  const std::uint8_t decoder_size = is_aac ? 17 : 13;
  writer.open_box("esds", {0});
  writer.write_integers<std::uint8_t>({3, static_cast<std::uint8_t>(decoder_size + 8), 0, 0, 0});
  writer.write_integers<std::uint8_t>({4, decoder_size, object_type, 0x15});
  writer.write_zeros(11);  // The buffer size and the rates.
  if (is_aac) {
    writer.write_integers<std::uint8_t>({5});
    writer.write_sized_bytes<std::uint8_t>(config.to_audio_specific_config());
  }
  writer.write_integers<std::uint8_t>({6, 1, 2});  // The synchronization layer of MP4 files.
  writer.close_box();
}

void write_sample_entry(BoxWriter& writer, const AudioConfig& config) {
  const bool is_ac3 = config.codec == Codec::ac3 || config.codec == Codec::eac3;
  const std::uint32_t rate = config.get_sample_rate() > UINT16_MAX ? 0 : config.get_sample_rate();
  writer.open_box(
      is_ac3 ? format_audio_codec(config) : "mp4a",
      {0, 1, 0, 0, config.get_channel_count() * fixed_point_one + 16, 0, rate * fixed_point_one});
  if (is_ac3) {
    writer.open_box(config.codec == Codec::ac3 ? "dac3" : "dec3");
    writer.write_bytes(write_ac3_configuration(config));
    writer.close_box();
  } else {
    write_stream_descriptor(writer, config);
  }
  writer.close_box();
}

// `picture` has the size 0 for audio.
void write_track(BoxWriter& writer, std::uint32_t id, std::uint32_t timescale,
                 const containers::VideoFormat& picture, const auto& description) {
  const bool is_video = id == mp4_video_track_id;
  constexpr std::uint32_t enabled_flags = 3;
  constexpr std::uint32_t full_volume = 0x01000000;
  constexpr std::uint32_t undetermined_language = 0x55c40000;
  writer.open_box("trak");
  writer.open_box("tkhd", {enabled_flags, 0, 0, id, 0, 0, 0, 0, 0, is_video ? 0 : full_volume});
  write_identity_matrix(writer);
  const auto display_width =
      static_cast<std::uint32_t>(std::int64_t{picture.width} * picture.sample_aspect_ratio.width /
                                 picture.sample_aspect_ratio.height);
  writer.write_integers({display_width * fixed_point_one, picture.height * fixed_point_one});
  writer.close_box();
  writer.open_box("mdia");
  writer.write_box("mdhd", {0, 0, 0, timescale, 0, undetermined_language});
  writer.open_box("hdlr", {0, 0});
  writer.write_bytes(to_byte_view(is_video ? "vide" : "soun"));
  writer.write_zeros(13);
  writer.close_box();
  writer.open_box("minf");
  is_video ? writer.write_box("vmhd", {1, 0, 0}) : writer.write_box("smhd", {0, 0});
  writer.open_box("dinf");
  writer.open_box("dref", {0, 1});
  writer.write_box("url ", {1});
  writer.close_box();
  writer.close_box();
  writer.open_box("stbl");
  writer.open_box("stsd", {0, 1});
  write_sample_entry(writer, description);
  writer.close_box();
  for (const char* type : {"stts", "stsc", "stco"}) writer.write_box(type, {0, 0});
  writer.write_box("stsz", {0, 0, 0});
  writer.close_box();  // stbl
  writer.close_box();  // minf
  writer.close_box();  // mdia
  writer.close_box();  // trak
}

}  // namespace

std::string format_audio_codec(const AudioConfig& config) {
  if (config.codec == Codec::aac) return fmt::format("mp4a.40.{}", config.object_type);
  if (config.codec == Codec::mpeg_audio) return "mp3";
  return config.codec == Codec::ac3 ? "ac-3" : "ec-3";
}

Bytes write_mp4_initialization(const std::optional<VideoTrack>& video,
                               const std::optional<AudioConfig>& audio) {
  BoxWriter writer;
  writer.open_box("ftyp");
  writer.write_bytes(to_byte_view({"iso6\0\0\0\0iso6mp41", 16}));
  writer.close_box();
  writer.open_box("moov");
  writer.open_box("mvhd", {0, 0, 0, 1000, 0, fixed_point_one, 0x01000000, 0, 0});
  write_identity_matrix(writer);
  writer.write_integers<std::uint32_t>({0, 0, 0, 0, 0, 0, mp4_audio_track_id + 1});
  writer.close_box();
  if (video) {
    write_track(writer, mp4_video_track_id, containers::ticks_per_second, video->format, *video);
  }
  if (audio) write_track(writer, mp4_audio_track_id, audio->get_sample_rate(), {}, *audio);
  writer.open_box("mvex");
  if (video) writer.write_box("trex", {0, mp4_video_track_id, 1, 0, 0, 0});
  if (audio) writer.write_box("trex", {0, mp4_audio_track_id, 1, 0, 0, 0});
  writer.close_box();
  writer.close_box();
  return writer.take_bytes();
}

}  // namespace fogrelay::remux
