#include "testing/checker/histogram.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

namespace fogrelay::checker {
namespace {

constexpr int exact_bits = 12;
constexpr int mantissa_bits = 7;
constexpr std::uint64_t exact_limit = 1 << exact_bits;
constexpr std::uint64_t buckets_per_octave = 1 << mantissa_bits;

std::size_t get_bucket_index(std::uint64_t value) {
  if (value < exact_limit) return value;
  const auto exponent = static_cast<std::uint64_t>(std::bit_width(value)) - 1;
  return exact_limit + (exponent - exact_bits) * buckets_per_octave +
         (value >> (exponent - mantissa_bits)) % buckets_per_octave;
}

std::uint64_t get_bucket_maximum(std::size_t index) {
  if (index < exact_limit) return index;
  const std::uint64_t exponent = (index - exact_limit) / buckets_per_octave + exact_bits;
  return ((buckets_per_octave + index % buckets_per_octave + 1) << (exponent - mantissa_bits)) - 1;
}

}  // namespace

void Histogram::add_value(std::uint64_t value, std::uint64_t count) {
  const std::size_t index = get_bucket_index(value);
  if (index >= counts.size()) counts.resize(index + 1);
  counts[index] += count;
}

void Histogram::add_histogram(const Histogram& other) {
  if (other.counts.size() > counts.size()) counts.resize(other.counts.size());
  for (std::size_t index = 0; index < other.counts.size(); ++index) {
    counts[index] += other.counts[index];
  }
  infinite_count += other.infinite_count;
}

void Histogram::subtract_histogram(const Histogram& part) {
  for (std::size_t index = 0; index < std::min(counts.size(), part.counts.size()); ++index) {
    counts[index] -= part.counts[index];
  }
  infinite_count -= part.infinite_count;
}

std::uint64_t Histogram::get_count() const {
  return std::accumulate(counts.begin(), counts.end(), infinite_count);
}

std::uint64_t Histogram::count_values_from(std::uint64_t min_value) const {
  const std::span buckets{counts};
  const auto tail = buckets.subspan(std::min(get_bucket_index(min_value), buckets.size()));
  return std::accumulate(tail.begin(), tail.end(), std::uint64_t{0});
}

std::optional<std::uint64_t> Histogram::get_quantile(std::uint64_t per_mille) const {
  const std::uint64_t rank = (get_count() * per_mille + 999) / 1000;
  if (rank == 0) return 0;
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    cumulative_count += counts[index];
    if (cumulative_count >= rank) return get_bucket_maximum(index);
  }
  return std::nullopt;
}

}  // namespace fogrelay::checker
