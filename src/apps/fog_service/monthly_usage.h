// A fog node's sent bytes in the current month, by a clock that may be wrong for a while.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "drivers/config_file/config_table.h"

namespace fogrelay::fog_service {

// A router may boot with any date. The node therefore keeps counting for the last few months that
// its clock has shown, and a return to one of them resumes that count.
class MonthlyUsage {
 public:
  MonthlyUsage() = default;
  explicit MonthlyUsage(const config_file::ConfigTable& table);  // Throws ConfigError.

  void add_bytes(std::uint64_t byte_count);
  // `wall_time` is the time since the Unix epoch. Returns true if the current month has changed.
  bool select_month(Duration wall_time);

  [[nodiscard]] std::int64_t get_month() const { return counts_.front().month; }
  [[nodiscard]] std::uint64_t get_byte_count() const { return counts_.front().byte_count; }
  // The TOML that the constructor reads, with `added_count` more bytes. It ends with tables.
  [[nodiscard]] std::string format_counts(std::uint64_t added_count) const;

 private:
  struct MonthCount {
    std::int64_t month = 0;        // As YYYYMM.
    Duration start_time{};         // The earliest time in the month that the clock has shown.
    std::uint64_t byte_count = 0;  // Since then, whatever the clock showed later.
  };

  std::vector<MonthCount> counts_{{}};  // The most recently current month first.
  std::optional<Duration> jump_time_;   // Since when the clock has shown a distant month.
};

}  // namespace fogrelay::fog_service
