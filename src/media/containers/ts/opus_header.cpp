#include "media/containers/ts/opus_header.h"

#include <array>

#include "media/containers/ts/stream_format.h"
#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {
namespace {

// The bits of channel_config_code. A channel count of 0 stands for two independent mono channels.
constexpr std::uint8_t uncoupled_flag = 0x80;
constexpr std::uint8_t channel_count_mask = 0x7f;
constexpr std::uint8_t explicit_mapping_code = 0x81;
constexpr std::uint8_t stereo_code = 2;
constexpr std::uint8_t vorbis_mapping_family = 1;

struct ChannelMapping {
  std::uint8_t coupled_stream_count;
  std::string_view decoded_indices;  // One digit for each output channel.
};
// By the channel count, from 1 on.
constexpr auto coupled_mappings = std::to_array<ChannelMapping>({{0, "0"},
                                                                 {1, "01"},
                                                                 {1, "021"},
                                                                 {2, "0123"},
                                                                 {2, "04123"},
                                                                 {2, "041235"},
                                                                 {3, "0412356"},
                                                                 {3, "06123457"}});

}  // namespace

std::optional<Bytes> create_opus_header(ByteView descriptors) {
  const auto body = find_descriptor(descriptors, dvb_extension_tag, "\x80");
  const std::uint8_t code = body && body->size() > 1 ? (*body)[1] : stereo_code;
  const std::uint8_t channel_count =
      (code & channel_count_mask) == 0 ? 2 : code & channel_count_mask;
  if (code == explicit_mapping_code || channel_count > coupled_mappings.size()) return std::nullopt;
  const ChannelMapping mapping =
      (code & uncoupled_flag) != 0
          ? ChannelMapping{0, std::string_view("01234567").substr(0, channel_count)}
          : coupled_mappings.at(channel_count - 1);
  Bytes header{'O', 'p', 'u', 's', 'H', 'e', 'a', 'd', /*version=*/1, channel_count};
  header.resize(18);  // No pre-skip, input sample rate or gain.
  header.push_back(vorbis_mapping_family);
  header.push_back(channel_count - mapping.coupled_stream_count);
  header.push_back(mapping.coupled_stream_count);
  for (const char digit : mapping.decoded_indices) header.push_back(digit - '0');
  return header;
}

}  // namespace fogrelay::containers
