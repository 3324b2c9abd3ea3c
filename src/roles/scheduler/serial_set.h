// A set of serials, as ranges.
#pragma once

#include <algorithm>

#include "wire/receipt_messages.h"

namespace fogrelay::scheduler {

class SerialSet {
 public:
  [[nodiscard]] bool contains_serial(std::uint64_t serial) const {
    return find_next_absent(serial) != serial;
  }
  // The lowest serial from `serial` on that the set lacks.
  [[nodiscard]] std::uint64_t find_next_absent(std::uint64_t serial) const {
    const auto range = std::ranges::upper_bound(ranges_, serial, {}, get_end);
    return range != ranges_.end() && range->first <= serial ? get_end(*range) : serial;
  }
  void add_range(const SerialRange& range) {
    const auto first = std::ranges::lower_bound(ranges_, range.first, {}, get_end);
    const auto last = std::ranges::upper_bound(ranges_, get_end(range), {}, &SerialRange::first);
    SerialRange merged = range;
    if (first != last) {
      merged.first = std::min(range.first, first->first);
      merged.count = std::max(get_end(range), get_end(*std::prev(last))) - merged.first;
    }
    ranges_.insert(ranges_.erase(first, last), merged);
  }
  // In increasing order. No two are adjacent.
  [[nodiscard]] const std::vector<SerialRange>& get_ranges() const { return ranges_; }
  [[nodiscard]] std::uint64_t get_end_serial() const {
    return ranges_.empty() ? 0 : get_end(ranges_.back());
  }

 private:
  static std::uint64_t get_end(const SerialRange& range) { return range.first + range.count; }

  std::vector<SerialRange> ranges_;
};

}  // namespace fogrelay::scheduler
