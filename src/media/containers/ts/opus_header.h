// The channel mapping of Opus in a transport stream, which only the PMT gives.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace fogrelay::containers {

// Returns the identification header (RFC 7845, 5.1) that configures a decoder for the stream with
// the PMT's `descriptors`, or nullopt if they name no predefined mapping. The default is stereo.
[[nodiscard]] std::optional<Bytes> create_opus_header(ByteView descriptors);

}  // namespace fogrelay::containers
