// A mergeable histogram of non-negative integers.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace fogrelay::checker {

// Values below 4,096 are exact. A larger one is rounded up by at most 1/128.
struct Histogram {
  std::vector<std::uint64_t> counts;
  std::uint64_t infinite_count = 0;

  void add_value(std::uint64_t value, std::uint64_t count = 1);
  void add_histogram(const Histogram& other);
  // *this must include every value of `part`.
  void subtract_histogram(const Histogram& part);
  [[nodiscard]] std::uint64_t get_count() const;
  // Of the finite values. `min_value` is rounded as they are.
  [[nodiscard]] std::uint64_t count_values_from(std::uint64_t min_value) const;
  // The nearest-rank quantile `per_mille` / 1000: 0 if there is no value, nullopt if infinite.
  [[nodiscard]] std::optional<std::uint64_t> get_quantile(std::uint64_t per_mille) const;

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.infinite_count);
    visit(2, self.counts);
  }
};

}  // namespace fogrelay::checker
