#include "roles/origin/input_monitor.h"

#include <numeric>
#include <utility>

#include "roles/origin/logging.h"
#include "wire/coding/object_record.h"

namespace fogrelay::origin {
namespace {

constexpr Duration input_timeout = 500ms;
constexpr Duration video_timeout = 1200ms;  // Permits one frame a second.
constexpr Duration max_continuous_silence = 200ms;
constexpr Duration min_continuous_duration = 2s;
// A queued backlog is read without waiting, so it ends soon after the stall does.
constexpr Duration backlog_read_timeout = 100ms;
constexpr Duration window_duration = 1s;
constexpr std::size_t mean_window_count = 30;
// A one-second window can hold one frame more than its share.
constexpr double peak_tolerance = 1.15;
constexpr double mean_tolerance = 1.05;
constexpr Duration alarm_hold_duration = 10s;

}  // namespace

void InputMonitor::handle_stall(TimePoint now) {
  window_start_time_ = now + backlog_read_timeout;
  window_size_ = 0;
}

void InputMonitor::add_input(TimePoint now, const InputData& input) {
  if (!has_input(now)) resume_time_ = now;
  input_time_ = now;
  if (input.has_video) video_time_ = now;
  if (input.is_random_access)
    previous_segment_window_count_ = std::exchange(segment_window_count_, 0);
  damage_mask_ |= input.is_damaged ? 1 : 0;
  metrics_.byte_count += static_cast<double>(input.bytes.size());
  if (is_cmaf() && input.is_random_access) measure_segment(now);
  segment_size_ += input.bytes.size();
  if (now < window_start_time_) return;
  window_size_ += input.bytes.size();
  meter_.add_input(now, input.bytes.size());
}

void InputMonitor::restart_comparison() {
  compared_window_count_ = -1;
  meter_ = segment_meter_ = {};
}

void InputMonitor::update_rates(TimePoint now) {
  metrics_.has_video = now - video_time_ < video_timeout + segment_duration_ ? 1 : 0;
  if (now - window_start_time_ < window_duration) return;
  window_rates_.push_back(static_cast<double>(window_size_) / to_seconds(now - window_start_time_));
  if (window_rates_.size() > mean_window_count) window_rates_.pop_front();
  ++segment_window_count_;
  metrics_.rate = get_recent_rate(now);
  window_start_time_ = now;
  window_size_ = 0;
  damage_mask_ <<= 1;
  if (++compared_window_count_ <= 0) return;
  measure_contract(now);
  update_alarm(now);
  metrics_.has_early_alarm = is_early_mean_excessive(now) ? 1 : 0;
}

// A passage of high rate can still be offset by a later one, so this raises no alarm.
bool InputMonitor::is_early_mean_excessive(TimePoint now) const {
  const std::int64_t count = std::min({compared_window_count_, std::ssize(window_rates_),
                                       get_input_duration(now) / window_duration});
  if (std::cmp_greater_equal(count, mean_window_count)) return false;
  // The windows can hold one keyframe or segment more than their share.
  const Duration duration =
      (count + 1) * window_duration + segment_duration_ + (is_cmaf() ? record_burst_duration : 0us);
  const StreamContract& contract = track_.contract;
  return std::accumulate(window_rates_.end() - count, window_rates_.end(), 0.0) >
         contract.mean_rate.get_bytes_per_second() * mean_tolerance * to_seconds(duration) +
             static_cast<double>(contract.buffer_size.value_or(0));
}

// A CMAF source may deliver a whole segment at once, so its rate is the mean over a segment.
double InputMonitor::get_recent_rate(TimePoint now) const {
  if (!is_cmaf() || !has_input(now)) return window_rates_.back();
  const auto count = static_cast<std::ptrdiff_t>(std::min(
      window_rates_.size(), std::max(segment_window_count_, previous_segment_window_count_)));
  return std::accumulate(window_rates_.end() - count, window_rates_.end(), 0.0) /
         static_cast<double>(count);
}

// The path from the encoder adds bursts of its own. They may use the rest of the backlog budget.
Duration InputMonitor::get_jitter_allowance() const {
  const Settings& settings = config_.cluster->settings;
  return get_backlog_budget(settings) - get_stream_backlog_limit(settings);
}

void InputMonitor::measure_segment(TimePoint end_time) {
  constexpr int sample_count = 32;
  const std::size_t size = std::exchange(segment_size_, 0);
  const std::optional<TimePoint> start_time = std::exchange(segment_start_time_, end_time);
  for (int index = 0; start_time && index < sample_count; ++index) {
    segment_meter_.add_input(*start_time + ((end_time - *start_time) * index / sample_count),
                             size / sample_count);
  }
}

void InputMonitor::measure_contract(TimePoint now) {
  const StreamContract& contract = track_.contract;
  meter_.remove_expired_samples(now);
  segment_meter_.remove_expired_samples(now);
  metrics_.required_buffer_size =
      meter_.get_required_buffer_size(contract.mean_rate.get_bytes_per_second());
  metrics_.required_rate =
      (is_cmaf() ? segment_meter_ : meter_)
          .get_required_rate(static_cast<double>(contract.buffer_size.value_or(0)),
                             contract.buffer_size
                                 ? get_jitter_allowance()
                                 : get_stream_backlog_limit(config_.cluster->settings));
}

std::optional<std::string> InputMonitor::describe_excess() const {
  const InputMetrics metrics = get_input_metrics();
  const auto describe_rate = [](double rate, std::string_view name, double declared_rate) {
    return fmt::format(
        "the input rate of {:.0f} kbit/s exceeds the declared {} rate of {:.0f} kbit/s",
        rate / bytes_per_kilobit, name, declared_rate / bytes_per_kilobit);
  };
  // A declared buffer bounds a keyframe, which can alone exceed the tolerance of one window.
  const double burst_size =
      is_cmaf()
          ? (metrics.declared_mean_rate * to_seconds(record_burst_duration)) + max_record_body_size
          : 0;
  const double max_window_rate =
      metrics.declared_peak_rate * peak_tolerance + metrics.declared_buffer_size + burst_size;
  if (metrics.declared_peak_rate > 0 && window_rates_.back() > max_window_rate) {
    return describe_rate(window_rates_.back(), "peak", metrics.declared_peak_rate);
  }
  const double mean_rate =
      std::accumulate(window_rates_.begin(), window_rates_.end(), 0.0) / mean_window_count;
  if (std::cmp_greater_equal(compared_window_count_, mean_window_count) &&
      mean_rate > metrics.declared_mean_rate * mean_tolerance +
                      metrics.declared_buffer_size / mean_window_count) {
    return describe_rate(mean_rate, "mean", metrics.declared_mean_rate);
  }
  const double max_buffer_size = metrics.declared_buffer_size +
                                 metrics.declared_mean_rate * to_seconds(get_jitter_allowance());
  if (!track_.contract.buffer_size || metrics.required_buffer_size <= max_buffer_size) {
    return std::nullopt;
  }
  return fmt::format(
      "the input exceeds the declared buffer of {:.0f} kbit at {:.0f} kbit/s: it needs a buffer of "
      "{:.0f} kbit, or a rate of {:.0f} kbit/s",
      metrics.declared_buffer_size / bytes_per_kilobit,
      metrics.declared_mean_rate / bytes_per_kilobit,
      metrics.required_buffer_size / bytes_per_kilobit, metrics.required_rate / bytes_per_kilobit);
}

void InputMonitor::update_alarm(TimePoint now) {
  if (const std::optional<std::string> excess = describe_excess()) {
    if (!excess_time_) write_track_log(config_, track_, OriginLogLevel::warning, *excess);
    excess_time_ = now;
  } else if (excess_time_ && now - *excess_time_ >= alarm_hold_duration) {
    excess_time_.reset();
    write_track_log(config_, track_, OriginLogLevel::info,
                    "the input is within the declared rates again");
  }
}

bool InputMonitor::is_input_continuous(TimePoint now) const {
  return now - video_time_ < max_continuous_silence &&
         now - resume_time_ >= min_continuous_duration;
}

bool InputMonitor::has_input(TimePoint now) const {
  return now - input_time_ < input_timeout + segment_duration_ &&
         now - video_time_ < video_timeout + segment_duration_;
}

InputMetrics InputMonitor::get_input_metrics() const {
  const StreamContract& contract = track_.contract;
  InputMetrics metrics = metrics_;
  metrics.declared_mean_rate = contract.mean_rate.get_bytes_per_second();
  metrics.declared_peak_rate = find_peak_rate(contract).value_or(Bitrate{}).get_bytes_per_second();
  metrics.declared_buffer_size = static_cast<double>(contract.buffer_size.value_or(0));
  metrics.is_cmaf = is_cmaf() ? 1 : 0;
  metrics.has_alarm = excess_time_ ? 1 : 0;
  return metrics;
}

}  // namespace fogrelay::origin
