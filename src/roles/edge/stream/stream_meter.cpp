#include "roles/edge/stream/stream_meter.h"

#include <algorithm>
#include <cmath>

namespace fogrelay::edge {
namespace {

constexpr Duration mean_window = 20s;
constexpr Duration min_mean_window = 10s;
constexpr Duration peak_window = 4s;
constexpr Duration excess_memory = 2min;
constexpr Duration recent_window = 2s;
// A keyframe at the edge of a window must not read as a higher rate.
constexpr Duration mean_tolerance = 250ms;
constexpr Duration peak_tolerance = 400ms;
constexpr Duration keyframe_tolerance = 50ms;
constexpr Duration min_stall_duration = 1s;  // Beyond Settings::max_chunk_duration.
constexpr Duration max_burst_duration = 1s;
// A header's rate is rounded, and a restarted origin does not yet know whether it can pack the
// input.
constexpr double declaration_tolerance = 0.03;

}  // namespace

void StreamMeter::add_chunk(const ChunkHeader& header, std::size_t sealed_size) {
  const std::size_t size = sealed_size - chunk_overhead;
  const Bitrate declared_rate = std::max(header.declared_mean_rate, header.planning_rate);
  const Duration send_duration =
      from_seconds(static_cast<double>(size) / std::max(1.0, declared_rate.get_bytes_per_second()));
  // Each epoch has its own clock, and starts with an additional keyframe.
  const Duration interval = header.sequence == sequence_.get_next()
                                ? measure_interval(header.origin_time, send_duration)
                                : chunk_interval_ + mean_tolerance;
  sequence_ = header.sequence;
  origin_time_ = header.origin_time;
  const Duration time = samples_.empty() ? 0us : samples_.back().time + interval;
  samples_.push_back({time, byte_count_});
  byte_count_ += size;
  while (time - samples_.front().time > mean_window) samples_.pop_front();

  const auto find_window_start = [&](Duration window) {
    return std::ranges::lower_bound(samples_, time - window, {}, &Sample::time);
  };
  declared_rate_ = declared_rate;
  // The plan falls back as soon as the stream does. If that was only a dip, it waits longer next
  // time.
  if (is_above_declared_rate_) {
    excess_time_ = time;
    const auto start = find_window_start(conformance_window_);
    if (measure_rate(*start, 1us) <= declared_rate) {
      samples_.erase(samples_.begin(), start);
      backlog_ = 0us;  // With a remainder, a peak within the contract would count as an excess.
      conformance_window_ = std::min(2 * conformance_window_, mean_window);
    }
  } else if (time - excess_time_ > excess_memory) {
    conformance_window_ = min_conformance_window;
  }
  const auto peak_start = find_window_start(peak_window);
  const Duration span = time - samples_.front().time;
  // The planning rate keeps the stream's peaks within this backlog, so only more counts.
  const Duration max_backlog = get_max_backlog(settings_) + keyframe_tolerance;
  backlog_ += send_duration - interval;
  backlog_ = std::clamp(backlog_, 0us, 2 * max_backlog);
  Bitrate rate = declared_rate;
  if (backlog_ >= max_backlog) {
    // The backlog and the mean both outlast a short peak, which must not count once it has ended.
    if (span >= min_mean_window &&
        (is_above_declared_rate_ ||
         measure_rate(*find_window_start(min_mean_window), mean_tolerance) > declared_rate))
      rate = std::max(rate, measure_rate(samples_.front(), mean_tolerance));
    if (span >= peak_window && measure_rate(*peak_start, peak_tolerance) > declared_rate) {
      rate = std::max(rate, measure_rate(*peak_start, keyframe_tolerance));
    }
  }
  is_above_declared_rate_ = rate > declared_rate;
  planning_cost_ = get_stripe_cost(settings_, rate);
  if (span >= recent_window) {
    const Bitrate recent_rate = measure_rate(*find_window_start(recent_window), 1us);
    recent_cost_ratio_ =
        std::min(1.0, get_stripe_cost(settings_, recent_rate).rate / planning_cost_.rate);
  }

  // A stall of the input says nothing about its pace.
  Duration paced_duration{};
  for (auto sample = peak_start + 1; sample < samples_.end(); ++sample) {
    paced_duration += std::min(sample->time - (sample - 1)->time, settings_.max_chunk_duration);
  }
  const Duration measured_interval =
      paced_duration / std::max<std::int64_t>(samples_.end() - peak_start - 1, 1);
  chunk_interval_ = std::max(planning_cost_.chunk_interval, measured_interval);
}

// The burst that makes up for a stall of the input is no higher rate. It counts as paced at the
// declared rate, for at most the duration of the stall.
Duration StreamMeter::measure_interval(Duration origin_time, Duration send_duration) {
  const Duration interval = std::max(0us, origin_time - origin_time_);
  if (interval > settings_.max_chunk_duration + min_stall_duration) {
    stall_credit_ = interval;
    burst_duration_ = 0us;
    return interval;
  }
  burst_duration_ += interval;
  if (burst_duration_ > max_burst_duration) return interval;
  const Duration credit = std::clamp(send_duration - interval, 0us, stall_credit_);
  stall_credit_ -= credit;
  return interval + credit;
}

void StreamMeter::set_declared_rate(Bitrate rate) {
  const double ratio =
      rate.get_bytes_per_second() / std::max(1.0, declared_rate_.get_bytes_per_second());
  if (std::abs(ratio - 1) <= declaration_tolerance) return;
  declared_rate_ = rate;
  const StripeCost cost = get_stripe_cost(settings_, rate);
  if (is_above_declared_rate_ && cost.rate < planning_cost_.rate) return;
  planning_cost_ = cost;
  chunk_interval_ = cost.chunk_interval;
}

Bitrate StreamMeter::measure_rate(const Sample& first, Duration tolerance) const {
  const Sample& last = samples_.back();
  return Bitrate::from_bytes_per_second(
      static_cast<double>(last.preceding_byte_count - first.preceding_byte_count) /
      to_seconds(last.time - first.time + tolerance));
}

}  // namespace fogrelay::edge
