#pragma once

#include <fmt/format.h>

#include <stdexcept>

#include "base/printable_text.h"

namespace fogrelay::cmaf_ingest {

// Of audio, text and video together, in one manifest or period.
inline constexpr std::size_t max_source_track_count = 64;

// A manifest is malformed, or describes a stream that fogrelay cannot carry.
class SourceError : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit SourceError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error{
            make_printable(fmt::format(format, std::forward<Arguments>(arguments)...))} {}
};

}  // namespace fogrelay::cmaf_ingest
