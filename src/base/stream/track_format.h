// What the payload of a track's chunks is.
#pragma once

#include <cstdint>

namespace fogrelay::inline base {

enum class TrackFormat : std::uint8_t {
  transport_stream,  // MPEG-TS packets.
  cmaf,              // Whole records of wire/coding/object_record.h.
};

}  // namespace fogrelay::inline base
