// Finds the streams of a program that browsers cannot play.
#pragma once

#include "media/containers/ts/program_tables.h"

namespace fogrelay::ingest {

// Returns the audio streams whose language has no AAC, the only audio that every browser decodes.
[[nodiscard]] std::vector<containers::ElementaryStream> list_audio_without_aac(
    std::span<const containers::ElementaryStream> streams);

// Each text names formats and their remedy, within max_printable_size.
[[nodiscard]] std::vector<std::string> describe_browser_limits(
    std::span<const containers::ElementaryStream> streams);

}  // namespace fogrelay::ingest
