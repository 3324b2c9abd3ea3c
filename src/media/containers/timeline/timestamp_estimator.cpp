#include "media/containers/timeline/timestamp_estimator.h"

#include <cmath>
#include <numeric>
#include <utility>

namespace fogrelay::containers {
namespace {

constexpr std::size_t min_probe_frame_count = 6;
constexpr std::size_t max_probe_frame_count = 100;
constexpr std::int64_t max_probe_duration = to_ticks(1s);
constexpr std::size_t median_sample_count = 5;
constexpr std::int64_t default_frame_interval = to_ticks(40ms);
constexpr std::int64_t max_frame_interval = to_ticks(10s);
// A muxer that writes the DTS where it is required does so at least once in this many headers.
constexpr int max_dts_distance = 32;
// An estimated DTS starts this many frames before the PTS, which suffices for a B-pyramid of 16.
constexpr std::int64_t assumed_reorder_depth = 4;

}  // namespace

void TimestampEstimator::RecentMedian::add_sample(double sample) {
  if (sample > 0 && sample <= max_frame_interval) {
    if (samples_.size() == median_sample_count) {
      samples_.erase(samples_.begin());
    }
    samples_.push_back(sample);
  }
}

std::optional<double> TimestampEstimator::RecentMedian::get_value() const {
  std::vector<double> samples = samples_;
  std::ranges::sort(samples);
  return samples.empty() ? std::nullopt : std::optional(samples[(samples.size() - 1) / 2]);
}

std::vector<AssembledFrame> TimestampEstimator::add_frame(AssembledFrame frame) {
  retained_frames_.push_back(std::move(frame));
  return history_.timestamps || is_probe_complete() ? take_retained_frames()
                                                    : std::vector<AssembledFrame>{};
}

std::vector<AssembledFrame> TimestampEstimator::take_retained_frames() {
  const auto estimate_all = [this] {
    for (AssembledFrame& frame : retained_frames_) {
      estimate_timestamps(frame);
    }
  };
  if (!history_.timestamps) {
    estimate_all();  // Only to measure the rates.
    history_ = {};
    extrapolate_first_timestamps();
    history_ = {};
  }
  estimate_all();
  return std::exchange(retained_frames_, {});
}

bool TimestampEstimator::is_probe_complete() const {
  std::vector<std::int64_t> dts_values;
  for (const AssembledFrame& frame : retained_frames_) {
    if (frame.timestamps) {
      dts_values.push_back(frame.timestamps->dts);
    }
  }
  if (dts_values.size() < 2) {
    return retained_frames_.size() >= max_probe_frame_count;
  }
  return retained_frames_.size() >= min_probe_frame_count ||
         subtract_timestamps(dts_values.back(), dts_values.front()) >= max_probe_duration;
}

// If the first frame has no timestamps, derives them from the first frame that has some.
void TimestampEstimator::extrapolate_first_timestamps() {
  for (const AssembledFrame& frame : retained_frames_) {
    const Timestamps elapsed = predict_timestamps(advance_order(frame));
    if (frame.timestamps) {
      const std::int64_t pts = frame.timestamps->pts - elapsed.pts;
      const std::int64_t dts = is_dts_omitted() ? pts : frame.timestamps->dts - elapsed.dts;
      retained_frames_.front().timestamps = {.pts = pts, .dts = dts};
      return;
    }
    history_.timestamps = elapsed;
  }
}

void TimestampEstimator::estimate_timestamps(AssembledFrame& frame) {
  const std::int64_t order_step = advance_order(frame);
  const Timestamps prediction = predict_timestamps(order_step);
  Timestamps result = prediction;
  ++history_.stamped_age;
  if (frame.timestamps) {
    // These values do not wrap around.
    result.pts += subtract_timestamps(frame.timestamps->pts, prediction.pts);
    result.dts = result.pts + subtract_timestamps(frame.timestamps->dts, frame.timestamps->pts);
    measure_rates(result);
    if (order_step < 0) measure_dts_delay(result);
    result.dts -= dts_delay_;
    if (is_dts_omitted()) {
      result.dts = estimate_dts(result.pts, prediction);
    } else if (history_.timestamps && result.dts <= history_.timestamps->dts &&
               std::abs(result.pts - prediction.pts) < get_frame_interval() / 2) {
      result.dts = std::min(result.pts, prediction.dts);  // Only the DTS is wrong.
    }
  }
  history_.timestamps = result;
  frame.video.pts = result.pts;
  frame.video.dts = result.dts;
  frame.video.duration = get_frame_interval();
}

// Returns the order of `frame` minus that of the previous frame.
std::int64_t TimestampEstimator::advance_order(const AssembledFrame& frame) {
  std::int64_t step = frame.picture_order_count + history_.order_offset - history_.order;
  // The count also restarts after a marking operation, or at an IDR picture that was lost.
  const bool is_restart =
      !history_.timestamps || (frame.video.is_keyframe && !frame.video.is_open_gop) ||
      step < -max_reorder_frame_count * std::max<std::int64_t>(orders_per_frame_, 2);
  if (is_restart) {
    step = history_.max_order + orders_per_frame_ - history_.order;
  } else {
    orders_per_frame_ = std::gcd(orders_per_frame_, step);
    is_reordered_ = is_reordered_ || (step < 0 && !history_.is_damaged);
  }
  history_.is_damaged = frame.video.is_damaged;
  history_.order += step;
  history_.order_offset = history_.order - frame.picture_order_count;
  history_.max_order = std::max(history_.max_order, history_.order);
  return step;
}

void TimestampEstimator::measure_rates(Timestamps timestamps) {
  dts_validity_count_ =
      timestamps.dts != timestamps.pts ? max_dts_distance : std::max(dts_validity_count_ - 1, 0);
  if (const auto previous = history_.stamped_timestamps) {
    dts_interval_.add_sample(static_cast<double>(timestamps.dts - previous->dts) /
                             static_cast<double>(history_.stamped_age));
    if (history_.order != history_.stamped_order) {
      ticks_per_order_.add_sample(static_cast<double>(timestamps.pts - previous->pts) /
                                  static_cast<double>(history_.order - history_.stamped_order));
    }
  }
  history_.stamped_timestamps = timestamps;
  history_.stamped_order = history_.order;
  history_.stamped_age = 0;
}

// Some muxers do not start the DTS early enough for the B-frames, whose PTS then precedes it.
void TimestampEstimator::measure_dts_delay(Timestamps timestamps) {
  const std::int64_t delay = timestamps.dts - timestamps.pts;
  if (delay <= assumed_reorder_depth * get_frame_interval())
    dts_delay_ = std::max(dts_delay_, delay);
}

Timestamps TimestampEstimator::predict_timestamps(std::int64_t order_step) const {
  if (!history_.timestamps) {
    return {};
  }
  const std::int64_t interval = get_frame_interval();
  std::int64_t pts_step = interval;
  if (is_reordered_) {
    const double default_rate =
        static_cast<double>(interval) / static_cast<double>(orders_per_frame_);
    pts_step = std::llround(static_cast<double>(order_step) *
                            ticks_per_order_.get_value().value_or(default_rate));
  }
  return {.pts = history_.timestamps->pts + pts_step, .dts = history_.timestamps->dts + interval};
}

std::int64_t TimestampEstimator::estimate_dts(std::int64_t pts, Timestamps prediction) const {
  const std::int64_t interval = get_frame_interval();
  if (!history_.timestamps) {
    return pts - (assumed_reorder_depth * interval);
  }
  const std::int64_t deviation = pts - prediction.pts;
  const std::int64_t jump = std::abs(deviation) > 2 * interval ? deviation : 0;
  return std::clamp(prediction.dts + jump, pts - (max_reorder_frame_count * interval), pts);
}

bool TimestampEstimator::is_dts_omitted() const {
  return is_reordered_ && dts_validity_count_ == 0;
}

std::int64_t TimestampEstimator::get_frame_interval() const {
  const auto order_rate = is_dts_omitted() ? ticks_per_order_.get_value() : std::nullopt;
  const double interval = order_rate ? *order_rate * static_cast<double>(orders_per_frame_)
                                     : dts_interval_.get_value().value_or(default_frame_interval);
  return std::clamp<std::int64_t>(std::llround(interval), 1, max_frame_interval);
}

}  // namespace fogrelay::containers
