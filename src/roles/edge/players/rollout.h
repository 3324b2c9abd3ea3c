// Which accounts use fogrelay. The others wait, and so play from the CDN. The accounts of a
// rehearsal do not depend on the operator's share, but yield to real viewers.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "wire/rehearsal.h"

namespace fogrelay::edge {

// Each account has a fixed position, so a larger share includes every smaller one, on all edges.
class Rollout {
 public:
  // The players of the whole audience leave over this time, so the CDN's load rises gradually.
  static constexpr Duration drain_duration = 10s;
  static constexpr Duration rehearsal_pause = 5s;

  void set_fraction(TimePoint now, double fraction) {
    start_fraction_ = get_kept_fraction(now);
    change_time_ = now;
    fraction_ = fraction;
  }
  // Call a few times per second. While a real viewer waits, the players of a rehearsal leave as in
  // a drain, and none is admitted until rehearsal_pause after that.
  void set_real_viewer_waiting(TimePoint now, bool is_waiting) {
    const Duration elapsed_time = now - std::exchange(check_time_, now);
    is_real_viewer_waiting_ = is_waiting;
    if (is_waiting && now - rehearsal_time_ < rehearsal_pause) {
      rehearsal_fraction_ -= to_seconds(elapsed_time) / to_seconds(drain_duration);
      yield_time_ = now;
    } else if (now > yield_time_ + rehearsal_pause) {
      rehearsal_fraction_ = 1;
    }
  }
  [[nodiscard]] bool admits_account(std::uint64_t account_id) const {
    if (is_rehearsal_viewer(account_id))
      return !is_real_viewer_waiting_ && rehearsal_fraction_ == 1;
    return get_position(account_id) < fraction_;
  }
  // False once an admitted player of the account should leave.
  [[nodiscard]] bool keeps_account(TimePoint now, std::uint64_t account_id) {
    if (!is_rehearsal_viewer(account_id)) return get_position(account_id) < get_kept_fraction(now);
    rehearsal_time_ = now;
    return get_position(account_id) < rehearsal_fraction_;
  }

 private:
  // From 0 to below 1. Fibonacci hashing spreads consecutive ids too.
  [[nodiscard]] static double get_position(std::uint64_t account_id) {
    return static_cast<double>((account_id * 0x9e3779b97f4a7c15U) >> 11) * 0x1p-53;
  }
  [[nodiscard]] double get_kept_fraction(TimePoint now) const {
    return std::max(
        fraction_, start_fraction_ - (to_seconds(now - change_time_) / to_seconds(drain_duration)));
  }

  double fraction_ = 1;
  double start_fraction_ = 1;  // Kept at change_time_.
  TimePoint change_time_;
  double rehearsal_fraction_ = 1;  // The share of the rehearsal accounts that are kept.
  TimePoint check_time_;
  TimePoint rehearsal_time_ =
      infinite_past;      // Of the last status for an admitted rehearsal player.
  TimePoint yield_time_;  // When a real viewer last waited beside such players.
  bool is_real_viewer_waiting_ = false;
};

}  // namespace fogrelay::edge
