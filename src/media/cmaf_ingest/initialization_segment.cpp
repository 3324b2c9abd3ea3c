#include "media/cmaf_ingest/initialization_segment.h"

#include <algorithm>
#include <array>
#include <string>

#include "base/bytes.h"

namespace fogrelay::cmaf_ingest {
namespace {

using namespace std::string_view_literals;

// The size, type, version and flags of `mehd`. A duration of 4 or 8 bytes follows.
constexpr std::array duration_box_headers{"\0\0\0\x10mehd\0\0\0\0"sv, "\0\0\0\x14mehd\1\0\0\0"sv};

void increase_box_size(std::string& segment, std::size_t type_offset, std::uint32_t increase) {
  const std::size_t offset = type_offset - 4;
  const auto size = read_big_endian<std::uint32_t>(to_byte_view(segment).subspan(offset).data());
  segment.replace(offset, 4, to_string_view(to_big_endian<std::uint32_t>(size + increase)));
}

// Returns `segment` with the durations of `source` instead of those that are zero.
std::string fill_durations(std::string segment, std::string_view source) {
  for (const std::string_view type : {"mvhd", "tkhd", "mdhd"}) {
    for (std::size_t offset = segment.find(type);
         offset != std::string::npos && offset + 4 < segment.size();
         offset = segment.find(type, offset + 4)) {
      // The version, flags, two times, and the timescale or a track id and 4 reserved bytes.
      const std::size_t size = segment[offset + 4] == 0 ? 4 : 8;
      const std::size_t start = offset + 8 + (2 * size) + (type == "tkhd" ? 8 : 4);
      if (start >= source.size() || start + size > segment.size() ||
          segment.find_first_not_of('\0', start) < start + size)
        continue;
      source.copy(&segment[start], size, start);
    }
  }
  return segment;
}

}  // namespace

bool is_finalized_prefix(std::string_view original, std::string_view content) {
  const std::string previous = fill_durations(std::string{original}, content);
  if (previous.starts_with(content)) return true;
  const std::size_t movie_offset = previous.find("moov", 4);
  const std::size_t extends_offset = previous.find("mvex", movie_offset);
  if (extends_offset == std::string_view::npos) return false;
  return std::ranges::any_of(duration_box_headers, [&](std::string_view header) {
    const auto box_size = static_cast<std::uint8_t>(header[3]);
    std::string expected{previous.substr(0, extends_offset + 4)};
    increase_box_size(expected, movie_offset, box_size);
    increase_box_size(expected, extends_offset, box_size);
    expected += header;
    return expected.starts_with(content.substr(0, expected.size()));
  });
}

}  // namespace fogrelay::cmaf_ingest
