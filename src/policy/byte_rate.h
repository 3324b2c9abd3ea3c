// The unit of capacity accounting.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace fogrelay::inline policy {

// A wire rate. Unlike a Bitrate, it may be fractional, or negative for a deficit.
struct ByteRate {
  double bytes_per_second = 0;

  // Zero for a deficit.
  [[nodiscard]] Bitrate to_bitrate() const {
    return Bitrate::from_bytes_per_second(std::max(0.0, bytes_per_second));
  }
  ByteRate operator+(ByteRate other) const { return {bytes_per_second + other.bytes_per_second}; }
  ByteRate operator-(ByteRate other) const { return {bytes_per_second - other.bytes_per_second}; }
  ByteRate& operator+=(ByteRate other) { return *this = *this + other; }
  ByteRate& operator-=(ByteRate other) { return *this = *this - other; }
  ByteRate operator*(double factor) const { return {bytes_per_second * factor}; }
  ByteRate operator/(double divisor) const { return {bytes_per_second / divisor}; }
  double operator/(ByteRate other) const { return bytes_per_second / other.bytes_per_second; }
  auto operator<=>(const ByteRate&) const = default;
};

[[nodiscard]] inline ByteRate clamp_to_positive(ByteRate rate) {
  return std::max(ByteRate{}, rate);
}

}  // namespace fogrelay::inline policy
