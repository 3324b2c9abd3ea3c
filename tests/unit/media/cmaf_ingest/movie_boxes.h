// The boxes of an initialization segment that a packager changes when it ends regularly.
#pragma once

#include <string>

#include "base/bytes.h"

namespace fogrelay::cmaf_ingest {

inline std::string create_box(const std::string& type, const std::string& payload) {
  const auto size = static_cast<std::uint32_t>(payload.size() + 8);
  return std::string{to_string_view(to_big_endian(size))} + type + payload;
}

// With a `duration` of 4 or 8 bytes, it has a `mehd` box.
inline std::string create_movie_boxes(const std::string& creation_time,
                                      const std::string& duration = "") {
  const std::string version{static_cast<char>(duration.size() / 8), 0, 0, 0};
  const std::string duration_box = duration.empty() ? "" : create_box("mehd", version + duration);
  return create_box("ftyp", "iso6") +
         create_box(
             "moov",
             create_box("mvhd", std::string(4, 0) + creation_time) +
                 create_box("mvex",
                            duration_box + create_box("trex", duration.empty() ? "none" : "3600")));
}

}  // namespace fogrelay::cmaf_ingest
