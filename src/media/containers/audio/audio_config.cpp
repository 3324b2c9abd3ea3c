#include "media/containers/audio/audio_config.h"

#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {

int AudioConfig::get_channel_count() const {
  if (codec == Codec::ac3 || codec == Codec::eac3) {
    constexpr std::array<unsigned, 8> counts_by_mode{2, 1, 2, 3, 3, 4, 4, 5};
    return static_cast<int>(counts_by_mode.at(channel_configuration / 2) +
                            channel_configuration % 2);
  }
  return channel_configuration == 7 ? 8 : static_cast<int>(channel_configuration);
}

int AudioConfig::get_frame_sample_count() const {
  if (codec == Codec::mpeg_audio) return object_type == 3 && get_sample_rate() < 32000 ? 576 : 1152;
  return codec == Codec::aac ? aac_frame_sample_count : 1536;
}

std::int64_t AudioConfig::get_frame_duration() const {
  return get_frame_sample_count() * ticks_per_second / get_sample_rate();
}

std::array<std::uint8_t, 2> AudioConfig::to_audio_specific_config() const {
  return to_big_endian(static_cast<std::uint16_t>((object_type << 11) | (sample_rate_index << 7) |
                                                  (channel_configuration << 3)));
}

}  // namespace fogrelay::containers
