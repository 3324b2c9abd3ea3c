#include "apps/fog_service/monthly_usage.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace fogrelay::fog_service {
namespace {

constexpr std::size_t max_count_size = 3;
// A month that is further ahead renews the quota only after the clock has had time to be set.
constexpr std::int64_t max_trusted_month_step = 2;
constexpr Duration clock_check_duration = 10min;
constexpr Duration max_clock_correction = 1h;  // Of a clock that was nearly right.

std::int64_t find_month(Duration wall_time) {
  const std::chrono::year_month_day date{
      std::chrono::sys_days{std::chrono::floor<std::chrono::days>(wall_time)}};
  return std::int64_t{static_cast<int>(date.year())} * 100 + static_cast<unsigned>(date.month());
}

std::int64_t get_month_index(std::int64_t month) { return month / 100 * 12 + month % 100; }

}  // namespace

MonthlyUsage::MonthlyUsage(const config_file::ConfigTable& table) {
  const auto read_count = [](const config_file::ConfigTable& entry) {
    const std::int64_t max_seconds = Duration::max() / 1s;
    return MonthCount{entry.get_integer("month", 0, INT64_MAX),
                      entry.find_integer("start_time", 0, max_seconds).value_or(0) * 1s,
                      static_cast<std::uint64_t>(entry.get_integer("used_bytes", 0, INT64_MAX))};
  };
  counts_ = {read_count(table)};
  for (const config_file::ConfigTable& entry : table.get_tables("other_months"))
    counts_.push_back(read_count(entry));
}

void MonthlyUsage::add_bytes(std::uint64_t byte_count) {
  for (MonthCount& count : counts_) count.byte_count += byte_count;
}

bool MonthlyUsage::select_month(Duration wall_time) {
  const std::int64_t month = find_month(wall_time);
  const std::optional<Duration> jump_time = std::exchange(jump_time_, std::nullopt);
  if (month == get_month()) {
    counts_.front().start_time = std::min(counts_.front().start_time, wall_time);
    return false;
  }
  // The bytes so far may belong to an earlier month too, if the clock was ahead.
  MonthCount count{month, wall_time, month < get_month() ? get_byte_count() : 0};
  const auto known = std::ranges::find(counts_, month, &MonthCount::month);
  // If a month begins before the time that was seen in it, that time was wrong.
  if (known != counts_.end() &&
      (month < get_month() || wall_time + max_clock_correction >= known->start_time)) {
    count = *known;
  } else if (get_month() != 0 &&
             get_month_index(month) - get_month_index(get_month()) > max_trusted_month_step) {
    jump_time_ = jump_time && find_month(*jump_time) == month ? *jump_time : wall_time;
    if (wall_time - *jump_time_ < clock_check_duration) return false;
  }
  std::erase_if(counts_,
                [&](const MonthCount& other) { return other.month == month || other.month == 0; });
  counts_.insert(counts_.begin(), count);
  counts_.resize(std::min(counts_.size(), max_count_size));
  return true;
}

std::string MonthlyUsage::format_counts(std::uint64_t added_count) const {
  std::string text;
  for (const MonthCount& count : counts_) {
    text += fmt::format("{}month = {}\nstart_time = {}\nused_bytes = {}\n",
                        text.empty() ? "" : "\n[[other_months]]\n", count.month,
                        std::max(count.start_time, 0us) / 1s, count.byte_count + added_count);
  }
  return text;
}

}  // namespace fogrelay::fog_service
