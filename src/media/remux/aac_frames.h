// AAC in ADTS and in LATM (ISO/IEC 14496-3). See AudioFormat for the functions.
#pragma once

#include "media/containers/audio/audio_config.h"

namespace fogrelay::remux {

// Reads what DVB and ISDB send: one program with one layer, and one raw data block per frame.
class LatmParser {
 public:
  std::optional<containers::CodedAudioFrame> operator()(ByteView frame);

 private:
  std::optional<containers::AudioConfig> config_;  // A frame need not repeat it.
};

// Returns a raw data block whose channels have no spectral data.
[[nodiscard]] Bytes write_silent_aac_block(const containers::AudioConfig& config);

}  // namespace fogrelay::remux
