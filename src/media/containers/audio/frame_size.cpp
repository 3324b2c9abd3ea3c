#include "media/containers/audio/frame_size.h"

#include "base/byte_writer.h"
#include "media/containers/audio/aac.h"

namespace fogrelay::containers {
namespace {

std::size_t read_latm_frame_size(ByteView bytes) {
  const std::uint32_t header = read_big_endian<std::uint32_t>(bytes.data()) >> 8;
  return header >> 13 == 0x2b7 ? 3 + (header & 0x1fff) : 0;
}

std::size_t read_mpeg_audio_frame_size(ByteView bytes) {
  // In kbit/s, from the bitrate_index 1 on: MPEG-2, and the layers 2 and 3 of MPEG-1.
  constexpr std::array<std::array<unsigned, 14>, 3> bitrates{
      {{8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160},
       {32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384},
       {32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320}}};
  constexpr std::array<unsigned, 3> sample_rates{44100, 48000, 32000};  // MPEG-2 has half of each.
  const bool is_mpeg1 = (bytes[1] & 0x08) != 0;
  const unsigned layer = 4 - (bytes[1] >> 1 & 3);
  const unsigned bitrate_index = (bytes[2] >> 4) - 1;
  const unsigned frequency = bytes[2] >> 2 & 3;
  const unsigned padding_size = bytes[2] >> 1 & 1;
  if (bytes[0] != 0xff || bytes[1] < 0xf0 || (layer != 2 && layer != 3) ||
      bitrate_index >= bitrates[0].size() || frequency >= sample_rates.size()) {
    return 0;
  }
  const unsigned sample_count = !is_mpeg1 && layer == 3 ? 576 : 1152;
  const unsigned byte_rate = 125 * bitrates.at(is_mpeg1 ? layer - 1 : 0).at(bitrate_index);
  return (sample_count * byte_rate / (sample_rates.at(frequency) / (is_mpeg1 ? 1 : 2))) +
         padding_size;
}

std::size_t read_ac3_frame_size(ByteView bytes) {
  constexpr std::array<unsigned, 3> sample_rates{48000, 44100, 32000};
  if (read_big_endian<std::uint16_t>(bytes.data()) != 0x0b77) return 0;
  if (is_eac3_frame(bytes))
    return std::size_t{2} * ((read_big_endian<std::uint16_t>(&bytes[2]) & 0x7ff) + 1);
  const unsigned rate_code = bytes[4] >> 6;
  const unsigned size_code = bytes[4] & 0x3f;
  if (rate_code >= sample_rates.size() || size_code / 2 >= ac3_bitrates_kbps.size()) return 0;
  const std::size_t word_count =
      ac3_bitrates_kbps.at(size_code / 2) * 96000 / sample_rates.at(rate_code);
  return 2 * (word_count + (rate_code == 1 ? size_code % 2 : 0));
}

}  // namespace

std::size_t read_audio_frame_size(Codec codec, ByteView bytes) {
  switch (codec) {
    case Codec::aac:
      return bytes[0] == 0xff && (bytes[1] & 0xf6) == 0xf0 ? read_adts_frame_size(bytes) : 0;
    case Codec::aac_latm:
      return read_latm_frame_size(bytes);
    case Codec::mpeg_audio:
      return read_mpeg_audio_frame_size(bytes);
    case Codec::ac3:
    case Codec::eac3:
      return read_ac3_frame_size(bytes);
    default:
      return 0;
  }
}

}  // namespace fogrelay::containers
