#include "media/remux/mpeg_audio_frames.h"

#include "media/containers/ts/bit_writer.h"
#include "media/containers/ts/nal_unit.h"

namespace fogrelay::remux {
namespace {

using containers::AudioConfig;

constexpr unsigned sync_word = 0xfff;
constexpr unsigned mono_mode = 3;
// The sample_rate_index for each sampling_frequency. MPEG-2 has half the rates, 3 indices later.
constexpr std::array<unsigned, 3> sample_rate_indices{4, 3, 5};
constexpr unsigned half_rate_offset = 3;

struct Header {
  AudioConfig config;
  std::size_t frame_size;
};

std::optional<Header> parse_header(ByteView bytes) {
  // In kbit/s, from the bitrate_index 1 on: MPEG-2, and the layers 2 and 3 of MPEG-1.
  constexpr std::array<std::array<int, 14>, 3> bitrates{
      {{8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160},
       {32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384},
       {32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320}}};
  containers::BitReader reader(bytes);
  if (reader.read_bits(12) != sync_word) return std::nullopt;
  const bool is_mpeg1 = reader.read_flag();
  const unsigned layer = 4 - reader.read_bits(2);
  reader.read_flag();
  const unsigned bitrate_index = reader.read_bits(4) - 1;
  const unsigned frequency = reader.read_bits(2);
  const unsigned padding_size = reader.read_bits(2) >> 1;
  if ((layer != 2 && layer != 3) || bitrate_index >= bitrates[0].size() ||
      frequency >= sample_rate_indices.size()) {
    return std::nullopt;
  }
  const AudioConfig config{
      .codec = containers::Codec::mpeg_audio,
      .object_type = layer,
      .sample_rate_index = sample_rate_indices.at(frequency) + (is_mpeg1 ? 0 : half_rate_offset),
      .channel_configuration = reader.read_bits(2) == mono_mode ? 1U : 2U};
  const int byte_rate = 125 * bitrates.at(is_mpeg1 ? layer - 1 : 0).at(bitrate_index);
  return {{config, (config.get_frame_sample_count() * byte_rate / config.get_sample_rate()) +
                       padding_size}};
}

}  // namespace

std::size_t read_mpeg_audio_frame_size(ByteView bytes) {
  const std::optional<Header> header = parse_header(bytes);
  return header ? header->frame_size : 0;
}

std::optional<containers::CodedAudioFrame> parse_mpeg_audio_frame(ByteView frame) {
  const std::optional<Header> header = parse_header(frame);
  if (!header) return std::nullopt;
  return {{.config = header->config, .bytes = Bytes(frame.begin(), frame.end())}};
}

// Zeros after the header allocate no bits to any subband.
Bytes write_silent_mpeg_audio_frame(const AudioConfig& config) {
  constexpr unsigned bitrate_index = 6;  // It is valid in every layer and mode.
  const bool is_mpeg1 = config.sample_rate_index <= sample_rate_indices.back();
  const unsigned rate_index = config.sample_rate_index - (is_mpeg1 ? 0 : half_rate_offset);
  containers::BitWriter writer;
  writer.write_bits(sync_word, 12);
  writer.write_flag(is_mpeg1);
  writer.write_bits(4 - config.object_type, 2);
  writer.write_flag(true);  // No CRC.
  writer.write_bits(bitrate_index, 4);
  writer.write_bits(
      std::ranges::find(sample_rate_indices, rate_index) - sample_rate_indices.begin(), 2);
  writer.write_bits(config.channel_configuration == 1 ? mono_mode : 0, 4);
  Bytes frame = writer.take_bytes();
  frame.resize(read_mpeg_audio_frame_size(frame));
  return frame;
}

}  // namespace fogrelay::remux
