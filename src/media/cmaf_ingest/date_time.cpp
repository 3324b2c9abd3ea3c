#include "media/cmaf_ingest/date_time.h"

#include <cmath>
#include <ctime>
#include <regex>

namespace fogrelay::cmaf_ingest {

std::optional<Duration> parse_date_time(std::string_view text) {
  constexpr std::size_t max_text_size = 64;
  static const std::regex pattern{
      R"((\d{4})-(\d\d)-(\d\d)T(\d\d):(\d\d):(\d\d\.?\d*)(?:Z|([+-]\d\d):?(\d\d))?)"};
  std::cmatch match;
  if (text.size() > max_text_size || !std::regex_match(text.begin(), text.end(), match, pattern))
    return std::nullopt;
  const auto get_number = [&](std::size_t index) {
    return match[index].matched ? std::stod(match.str(index)) : 0;
  };
  std::tm date{.tm_mday = static_cast<int>(get_number(3)),
               .tm_mon = static_cast<int>(get_number(2)) - 1,
               .tm_year = static_cast<int>(get_number(1)) - 1900};
  const double minute_count = ((get_number(4) - get_number(7)) * 60) + get_number(5) -
                              std::copysign(get_number(8), get_number(7));
  return from_seconds(
      std::max(0.0, static_cast<double>(timegm(&date)) + (minute_count * 60) + get_number(6)));
}

}  // namespace fogrelay::cmaf_ingest
