#include "apps/cli/time_option.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "base/printable_text.h"

namespace fogrelay::cli {

std::time_t parse_time(std::string text, std::time_t now) {
  const std::string original_text = make_printable(text);
  const bool is_utc = text.ends_with('Z');
  if (is_utc) text.erase(std::min(text.size() - 1, text.find('.')));
  std::ranges::replace(text, 'T', ' ');
  for (const std::string format : {"%F %T", "%F %R", "%T", "%R"}) {
    std::tm fields = is_utc ? fmt::gmtime(now) : fmt::localtime(now);
    fields.tm_sec = 0;
    const char* end = strptime(text.c_str(), format.c_str(), &fields);
    if (end == nullptr || *end != 0) continue;
    const auto convert_fields = [&] {
      fields.tm_isdst = -1;
      return is_utc ? timegm(&fields) : std::mktime(&fields);
    };
    if (!format.starts_with("%F") && convert_fields() > now) --fields.tm_mday;
    return convert_fields();
  }
  throw std::invalid_argument(fmt::format(
      R"(time "{}" is invalid: expected "20:14" or "2027-01-08 20:14", with "Z" after it for UTC)",
      original_text));
}

}  // namespace fogrelay::cli
