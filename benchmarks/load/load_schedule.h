// The phases of a site's load, each with its own rate of repair requests.
#pragma once

#include <string>
#include <vector>

#include "load/measurement.h"

namespace fogrelay::load {

// From a chunk's publication until a player requests a stripe of it.
inline constexpr Duration repair_request_delay = 150ms;

struct LoadPhase {
  std::string name;
  Duration duration{};
  double repair_rate = 0;  // Requests of one stripe, per player and second.
};

class LoadSchedule {
 public:
  explicit LoadSchedule(std::vector<LoadPhase> phases) : phases_(std::move(phases)) {}

  // `time` must be over a second away, because clients read it only that often.
  void set_start_time(TimePoint time) { start_time_ = time; }
  [[nodiscard]] const std::vector<LoadPhase>& get_phases() const { return phases_; }
  // The index after the last phase gives the end.
  [[nodiscard]] TimePoint get_start_time(std::size_t phase_index = 0) const {
    TimePoint time = start_time_;
    if (time == infinite_future) return time;
    for (std::size_t index = 0; index < phase_index; ++index) time += phases_[index].duration;
    return time;
  }
  [[nodiscard]] std::optional<std::size_t> find_phase_index(TimePoint time) const {
    TimePoint end_time = start_time_;
    if (time < end_time) return std::nullopt;
    for (std::size_t index = 0; index < phases_.size(); ++index) {
      end_time += phases_[index].duration;
      if (time < end_time) return index;
    }
    return std::nullopt;
  }

 private:
  std::vector<LoadPhase> phases_;
  std::atomic<TimePoint> start_time_ = infinite_future;
};

}  // namespace fogrelay::load
