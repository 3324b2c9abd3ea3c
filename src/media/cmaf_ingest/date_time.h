#pragma once

#include <optional>
#include <string_view>

#include "base/units.h"

namespace fogrelay::cmaf_ingest {

// Reads a time of ISO 8601, such as 2030-06-30T18:00:00.5+02:00, as one since the Unix epoch.
[[nodiscard]] std::optional<Duration> parse_date_time(std::string_view text);

}  // namespace fogrelay::cmaf_ingest
