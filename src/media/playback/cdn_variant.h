// Selects the variant of the CDN, and its streams, that can replace the program that clients play.
#pragma once

#include "base/units.h"
#include "media/containers/ffmpeg/ffmpeg_api.h"
#include "media/containers/ts/program_tracker.h"

namespace fogrelay::playback {

struct CdnVariant {
  std::vector<AVStream*> streams;                     // The video first.
  std::vector<containers::ElementaryStream> entries;  // The PMT's entry that each one replaces.
};

// Returns the highest variant up to `max_rate`, or the lowest, of those that have the video codec
// of `program` and each of its languages in its audio codec. Zero is no limit. Throws
// std::runtime_error if there is none.
[[nodiscard]] CdnVariant select_cdn_variant(const AVFormatContext& context,
                                            const containers::ProgramTracker& program,
                                            Bitrate max_rate);

}  // namespace fogrelay::playback
