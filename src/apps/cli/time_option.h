// The times that operators type.
#pragma once

#include <ctime>
#include <string>

namespace fogrelay::cli {

// `text` is a local time such as "20:14" or "2027-01-08 20:14", or UTC with "Z". A time without a
// date is the latest such time up to `now`. Throws std::invalid_argument.
[[nodiscard]] std::time_t parse_time(std::string text, std::time_t now);

}  // namespace fogrelay::cli
