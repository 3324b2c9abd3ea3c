// A reading of the encoder's clock. See journal/origin-media-time.md.
#pragma once

#include "base/units.h"

namespace fogrelay::inline base {

// A decoding timestamp in units of 1/90,000 s, modulo 2^32. All origins that receive one encoder
// read the same value for the same frame.
struct MediaTime {
  static constexpr std::int64_t ticks_per_second = 90'000;

  std::uint32_t tick_count = 0;

  [[nodiscard]] friend constexpr MediaTime operator+(MediaTime time, Duration duration) {
    return {time.tick_count + static_cast<std::uint32_t>(floor<Tick>(duration).count())};
  }
  // Correct for times that are less than 6.6 hours apart.
  [[nodiscard]] friend constexpr Duration operator-(MediaTime time, MediaTime reference) {
    return round<Duration>(Tick{static_cast<std::int32_t>(time.tick_count - reference.tick_count)});
  }
  bool operator==(const MediaTime&) const = default;

 private:
  using Tick = std::chrono::duration<std::int64_t, std::ratio<1, ticks_per_second>>;
};

}  // namespace fogrelay::inline base
