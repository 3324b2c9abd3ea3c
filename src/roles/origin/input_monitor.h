// Measures the input of one track, and raises an alarm while it exceeds the track's contract.
#pragma once

#include <deque>

#include "roles/origin/contract_meter.h"
#include "roles/origin/input_metrics.h"
#include "roles/origin/origin.h"

namespace fogrelay::origin {

class InputMonitor {
 public:
  // The references must outlive *this.
  InputMonitor(const OriginConfig& config, const TrackConfig& track, TimePoint now)
      : config_{config}, track_{track}, window_start_time_{now} {}

  // The input of the next moment was held back, so it says nothing about the stream's rate.
  void handle_stall(TimePoint now);
  void add_input(TimePoint now, const InputData& input);
  // The latest input was a segment, so a silence of its `duration` is no loss of input.
  void set_segment_duration(Duration duration) { segment_duration_ = duration; }
  // The alarm ignores input from before this call. Call it when the track's contract changes.
  void restart_comparison();
  // Call several times a second.
  void update_rates(TimePoint now);

  // Input without video does not count: see InputData::has_video.
  [[nodiscard]] bool has_input(TimePoint now) const;
  // For how long has_input has been true without interruption.
  [[nodiscard]] Duration get_input_duration(TimePoint now) const {
    return has_input(now) ? now - resume_time_ : 0us;
  }
  // True if input is arriving now, and has_input has been true for longer than any input's skew.
  [[nodiscard]] bool is_input_continuous(TimePoint now) const;
  // Bit n is set if the input lost packets about n seconds ago.
  [[nodiscard]] std::uint32_t get_damage_mask() const { return damage_mask_; }
  [[nodiscard]] InputMetrics get_input_metrics() const;

 private:
  [[nodiscard]] Duration get_jitter_allowance() const;
  [[nodiscard]] bool is_cmaf() const { return config_.get_format(track_) == TrackFormat::cmaf; }
  [[nodiscard]] double get_recent_rate(TimePoint now) const;
  void measure_segment(TimePoint end_time);
  void measure_contract(TimePoint now);
  [[nodiscard]] std::optional<std::string> describe_excess() const;
  [[nodiscard]] bool is_early_mean_excessive(TimePoint now) const;
  void update_alarm(TimePoint now);

  const OriginConfig& config_;
  const TrackConfig& track_;
  TimePoint input_time_ = infinite_past;
  TimePoint video_time_ = infinite_past;
  TimePoint resume_time_ = infinite_past;  // When has_input last became true.
  TimePoint window_start_time_;            // In the future while input is held back.
  std::size_t window_size_ = 0;
  Duration segment_duration_{};
  // The windows that have ended since the last random access point, and between the last two.
  std::size_t segment_window_count_ = 0;
  std::size_t previous_segment_window_count_ = 0;
  std::uint32_t damage_mask_ = 0;
  std::deque<double> window_rates_;         // Bytes per second in the last windows, newest last.
  std::int64_t compared_window_count_ = 0;  // Whole windows under the current contract.
  std::optional<TimePoint> excess_time_;    // The alarm is raised while this is set.
  ContractMeter meter_;
  // The ingest paces a CMAF track at its declared rate, so this one gets each segment evenly.
  ContractMeter segment_meter_;
  std::optional<TimePoint> segment_start_time_;
  std::size_t segment_size_ = 0;
  InputMetrics metrics_;  // Only the measured ones.
};

}  // namespace fogrelay::origin
