#include "media/remux/audio_format.h"

#include "media/containers/audio/aac.h"
#include "media/remux/aac_frames.h"
#include "media/remux/ac3_frames.h"
#include "media/remux/mpeg_audio_frames.h"

namespace fogrelay::remux {

std::optional<AudioFormat> find_audio_format(containers::Codec codec) {
  using enum containers::Codec;
  switch (codec) {
    case aac:
      return {{containers::parse_adts_frame, write_silent_aac_block}};
    case aac_latm:
      return {{LatmParser{}, write_silent_aac_block}};
    case mpeg_audio:
      return {{parse_mpeg_audio_frame, write_silent_mpeg_audio_frame}};
    case ac3:
    case eac3:
      return {{parse_ac3_frame, write_silent_ac3_frame}};
    default:
      return std::nullopt;
  }
}

}  // namespace fogrelay::remux
