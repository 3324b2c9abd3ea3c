#include "media/remux/mpeg_audio_frames.h"

#include "media/containers/audio/frame_size.h"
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

}  // namespace

std::optional<containers::CodedAudioFrame> parse_mpeg_audio_frame(ByteView frame) {
  if (frame.size() < containers::audio_header_size ||
      containers::read_audio_frame_size(containers::Codec::mpeg_audio, frame) == 0) {
    return std::nullopt;
  }
  containers::BitReader reader(frame);
  reader.read_bits(12);  // The sync word.
  const bool is_mpeg1 = reader.read_flag();
  const unsigned layer = 4 - reader.read_bits(2);
  reader.read_bits(5);  // protection_bit and bitrate_index.
  const unsigned frequency = reader.read_bits(2);
  reader.read_bits(2);  // padding_bit and private_bit.
  const AudioConfig config{
      .codec = containers::Codec::mpeg_audio,
      .object_type = layer,
      .sample_rate_index = sample_rate_indices.at(frequency) + (is_mpeg1 ? 0 : half_rate_offset),
      .channel_configuration = reader.read_bits(2) == mono_mode ? 1U : 2U};
  return {{.config = config, .bytes = Bytes(frame.begin(), frame.end())}};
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
  frame.resize(containers::audio_header_size);
  frame.resize(containers::read_audio_frame_size(config.codec, frame));
  return frame;
}

}  // namespace fogrelay::remux
