#include "media/containers/audio/aac.h"

#include "media/containers/ts/bit_writer.h"
#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {
namespace {

constexpr std::size_t adts_header_size = 7;

}  // namespace

std::optional<CodedAudioFrame> parse_adts_frame(ByteView bytes) {
  if (bytes.size() < adts_header_size || bytes[0] != 0xff || (bytes[1] & 0xf6) != 0xf0) {
    return std::nullopt;
  }
  const auto fields = read_big_endian<std::uint32_t>(&bytes[2]);
  const AudioConfig config{.object_type = (fields >> 30) + 1,
                           .sample_rate_index = (fields >> 26) & 0x0f,
                           .channel_configuration = (fields >> 22) & 0x07};
  const bool has_crc = (bytes[1] & 1) == 0;
  const bool has_several_blocks = (bytes[6] & 0x03) != 0;
  const std::ptrdiff_t header_size = adts_header_size + (has_crc ? 2 : 0);
  const std::ptrdiff_t frame_size = read_adts_frame_size(bytes);
  if (config.sample_rate_index >= audio_sample_rates.size() || config.channel_configuration == 0 ||
      has_several_blocks || frame_size <= header_size || frame_size > std::ssize(bytes)) {
    return std::nullopt;
  }
  return CodedAudioFrame{.config = config,
                         .bytes = Bytes(bytes.begin() + header_size, bytes.begin() + frame_size)};
}

std::ptrdiff_t read_adts_frame_size(ByteView bytes) {
  return (read_big_endian<std::uint32_t>(&bytes[2]) >> 5) & 0x1fff;
}

void append_adts_frame(Bytes& output, const CodedAudioFrame& frame) {
  BitWriter header;
  header.write_bits(0xfff1, 16);  // MPEG-4, without a CRC.
  header.write_bits(frame.config.object_type - 1, 2);
  header.write_bits(frame.config.sample_rate_index, 4);
  header.write_bits(frame.config.channel_configuration, 4);
  header.write_bits(adts_header_size + frame.bytes.size(), 17);
  header.write_bits(0x1ffc, 13);  // A variable rate, and one raw data block.
  append_bytes(output, header.take_bytes());
  append_bytes(output, frame.bytes);
}

}  // namespace fogrelay::containers
