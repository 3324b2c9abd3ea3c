#include "media/remux/aac_frames.h"

#include "media/containers/audio/aac.h"
#include "media/containers/ts/bit_writer.h"
#include "media/containers/ts/nal_unit.h"

namespace fogrelay::remux {
namespace {

using containers::AudioConfig;
using containers::BitReader;

constexpr std::size_t latm_header_size = 3;

unsigned read_latm_value(BitReader& reader) {
  return reader.read_bits(8 * (reader.read_bits(2) + 1));
}

// Section 1.6.2.1. For HE-AAC the result describes the core, as an ADTS header does.
std::optional<AudioConfig> read_audio_specific_config(BitReader& reader) {
  AudioConfig config{.object_type = reader.read_bits(5),
                     .sample_rate_index = reader.read_bits(4),
                     .channel_configuration = reader.read_bits(4)};
  if (config.object_type == 5 || config.object_type == 29) {
    reader.read_bits(4);  // The output's sample rate.
    config.object_type = reader.read_bits(5);
  }
  const bool is_usual = reader.read_bits(3) == 0;  // 1024 samples, no core coder, no extension.
  const bool is_valid = config.object_type >= 1 && config.object_type <= 4 &&
                        config.sample_rate_index < containers::audio_sample_rates.size() &&
                        config.channel_configuration >= 1 && config.channel_configuration <= 7;
  return is_usual && is_valid ? std::optional(config) : std::nullopt;
}

// Section 1.7.3.1.
std::optional<AudioConfig> read_stream_mux_config(BitReader& reader) {
  const bool is_version_1 = reader.read_flag();
  if (is_version_1) {
    if (reader.read_flag()) return std::nullopt;
    read_latm_value(reader);
  }
  if (reader.read_bits(14) != 0x2000) return std::nullopt;  // One subframe, program and layer.
  const unsigned config_bit_count = is_version_1 ? read_latm_value(reader) : 0;
  const std::size_t config_end = reader.get_bit_index() + config_bit_count;
  const std::optional<AudioConfig> config = read_audio_specific_config(reader);
  while (reader.get_bit_index() < config_end && !reader.is_past_end()) reader.read_flag();
  if (reader.read_bits(3) != 0) return std::nullopt;  // frameLengthType
  reader.read_bits(8);
  const bool has_other_data = reader.read_flag();
  if (has_other_data && is_version_1) read_latm_value(reader);
  for (bool has_next = has_other_data && !is_version_1; has_next;)
    has_next = reader.read_bits(9) > 0xff;
  reader.read_bits(reader.read_flag() ? 8 : 0);  // A checksum.
  return config;
}

}  // namespace

std::optional<containers::CodedAudioFrame> LatmParser::operator()(ByteView frame) {
  BitReader reader(frame.subspan(latm_header_size));
  if (!reader.read_flag()) config_ = read_stream_mux_config(reader);
  std::size_t size = 0;
  for (unsigned part = 0xff; part == 0xff; size += part) part = reader.read_bits(8);
  if (!config_ || size == 0 || size > frame.size()) return std::nullopt;
  containers::CodedAudioFrame result{.config = *config_, .bytes = Bytes(size)};
  for (std::uint8_t& byte : result.bytes) byte = static_cast<std::uint8_t>(reader.read_bits(8));
  return reader.is_past_end() ? std::nullopt : std::optional(std::move(result));
}

// Section 4.4.2.
Bytes write_silent_aac_block(const AudioConfig& config) {
  // The element types of each channel configuration: 0 is one channel, 1 a pair, and 3 the LFE.
  constexpr std::array<std::string_view, 8> element_types{"",    "0",   "1",    "01",
                                                          "010", "011", "0113", "01113"};
  constexpr unsigned pair_type = 1;
  constexpr unsigned end_type = 7;
  // An individual_channel_stream in which every field is 0, including max_sfb.
  constexpr unsigned channel_bit_count = 22;

  containers::BitWriter writer;
  std::array<unsigned, end_type> instance_counts{};
  for (const char digit : element_types.at(config.channel_configuration)) {
    const auto type = static_cast<unsigned>(digit - '0');
    writer.write_bits(type, 3);
    writer.write_bits(instance_counts.at(type)++, 4);
    writer.write_zeros(type == pair_type ? 1 + 2 * channel_bit_count : channel_bit_count);
  }
  writer.write_bits(end_type, 3);
  return writer.take_bytes();
}

}  // namespace fogrelay::remux
