#include "transport/capacity_estimator.h"

#include <cmath>
#include <utility>

#include "transport/paced_network.h"

namespace fogrelay::inline transport {
namespace {

constexpr double host_utilization = 0.95;
constexpr double min_rate_fraction = 0.01;
constexpr double min_link_rate = 14'000;  // Leaves room for control traffic.
constexpr std::size_t rate_sample_count = 3;
constexpr Duration load_window = 500ms;
constexpr double max_quiet_utilization = 0.5;  // Of the planned load.

constexpr Duration min_pause_duration = 45ms;
constexpr Duration max_pause_duration = 75ms;
constexpr Duration confirmation_duration = 3s;
constexpr Duration response_timeout = 600ms;
constexpr Duration min_step = 50ms;  // A delay that rises by this much at once needs a new test.

namespace dedicated {
constexpr double utilization = 0.95;
// An edge with a lower capacity refuses repairs, which would turn a short fault into skips.
constexpr Duration min_queue_age = 800ms;
constexpr std::size_t min_sample_count = 3;
constexpr std::size_t max_sample_count = 7;
constexpr Duration sample_lifetime = 1200ms;
constexpr Duration delay_threshold = 35ms;
constexpr Duration target_delay = 50ms;
// The times in which the pacing limit would bring the queue to target_delay.
constexpr Duration fill_duration = 350ms;
constexpr Duration drain_duration = 150ms;
constexpr double min_pacing_gain = 0.6;
constexpr double min_confirmed_rate_ratio = 0.93;
// Once the queue is gone, the pacing gain grows with time, so that the node is back at its cap soon
// enough to drain the backlog of a short fault.
constexpr double recovery_acceleration = 4;  // Per second.
constexpr Duration empty_queue_delay = 12ms;
constexpr Duration max_recovery_sample_age = 200ms;
// Neither a lower load nor one at the cap can show a faster link, so the estimate then rises with
// time.
constexpr double min_measurable_utilization = 0.8;
constexpr Duration idle_recovery_duration = 5s;
}  // namespace dedicated

namespace shared {
constexpr double utilization = 0.9;
constexpr Duration min_queue_age = 350ms;  // Players need time to find a replacement.
constexpr std::size_t sample_count = 2;
// With the pacer's 10 ms bursts, this stays below what a household notices.
constexpr Duration jitter_tolerance = 10ms;
constexpr Duration growth_window = 800ms;
constexpr Duration min_rapid_growth = 150ms;
constexpr Duration deep_queue_delay = 300ms;
constexpr Duration drain_duration = 400ms;
constexpr double min_pacing_gain = 0.45;  // Of the lowest link rate.
// The relative growth per second is this times the seconds since the last decrease.
constexpr double growth_acceleration = 0.0015;
constexpr double trial_gain = 1.35;
// A trial at trial_gain delays the household by 35 ms if it fails, so one at this gain precedes it.
constexpr double preliminary_trial_gain = 1.16;
constexpr double min_trial_success = 0.95;  // Of the cap. It restores the full capacity.
// Most faults are short, so trials become rarer as one lasts.
constexpr double trial_interval_ratio = 0.1;  // Of the time since the first decrease.
constexpr Duration min_trial_interval = 150ms;
constexpr Duration max_trial_interval = 20s;
constexpr Duration min_backlog_duration = 500ms;  // Such a backlog has enough data for a trial.
constexpr double plateau_utilization = 0.96;
constexpr double max_plateau_seconds = 20;
constexpr std::uint64_t plateau_duration_count = 101;
}  // namespace shared

}  // namespace

CapacityEstimator::CapacityEstimator(Bitrate cap, LinkKind kind, TimePoint now)
    : is_shared_(kind == LinkKind::shared),
      cap_(cap.get_bytes_per_second()),
      host_(cap_ / host_utilization, is_shared_ ? shared::min_queue_age : dedicated::min_queue_age),
      now_(now) {}

void CapacityEstimator::set_cap(Bitrate cap) {
  const bool was_at_cap = link_rate_ >= get_max_link_rate();
  cap_ = cap.get_bytes_per_second();
  link_rate_ = was_at_cap ? get_max_link_rate() : std::min(link_rate_, get_max_link_rate());
  if (was_at_cap) pacing_rate_ = cap_;
  host_.set_max_rate(cap_ / host_utilization);
}

void CapacityEstimator::record_progress(TimePoint now, std::uint64_t sent_byte_count,
                                        bool has_backlog) {
  meter_.record_progress(now, sent_byte_count);
  const Duration elapsed = now - std::exchange(now_, now);
  const std::uint64_t sent_size =
      sent_byte_count - std::exchange(sent_byte_count_, sent_byte_count);
  if (!has_backlog) {
    idle_time_ = now;
    host_.add_idle_period(now, elapsed);
  } else if (!is_paused()) {
    host_.add_busy_period(now, elapsed, get_sustained_rate(get_pacing_limit()),
                          static_cast<double>(sent_size));
  }
}

void CapacityEstimator::add_sample(std::uint32_t path_id, DelaySample sample) {
  if (trial_) trial_->add_sample(sample);
  if (is_shared_) track_growth(sample.queue_delay);
  const Duration filtered_delay = detector_.filter_sample(now_, path_id, sample);
  if (!has_deep_queue()) sample.queue_delay = filtered_delay;
  measurements_.insert(
      std::ranges::upper_bound(measurements_, sample.send_time, {}, &Measurement::send_time),
      {sample, meter_.add_sample(sample)});
  if (measurements_.size() > (is_shared_ ? shared::sample_count : dedicated::max_sample_count))
    measurements_.erase(measurements_.begin());
}

// A longer path is one step. A delay that has grown in many steps is a queue, even after others
// have filled it so that a pause no longer changes it.
void CapacityEstimator::track_growth(Duration delay) {
  const Duration increase = delay - std::exchange(newest_delay_, delay);
  gradual_delay_ += has_deep_queue() ? increase : std::min(increase, min_step);
  gradual_delay_ = std::max(0us, std::min(gradual_delay_, delay));
}

bool CapacityEstimator::has_deep_queue() const {
  return gradual_delay_ >= shared::deep_queue_delay;
}

void CapacityEstimator::update_estimate() {
  const double elapsed_seconds = to_seconds(now_ - std::exchange(update_time_, now_));
  update_quiet_state();
  if (const std::optional<bool> is_queue = detector_.take_result(now_)) {
    handle_test_result(*is_queue || has_deep_queue());
    // A short queue does not outlast the test's pause, and returns only with the next peak.
    if (*is_queue && short_queue_rate_ && !are_probes_delayed(1))
      lower_shared_link(*short_queue_rate_);
  }
  std::erase_if(measurements_, [&](const Measurement& measurement) {
    return !is_shared_ && now_ - measurement.send_time > dedicated::sample_lifetime;
  });
  const Duration previous_delay = std::exchange(standing_delay_, measure_queue_delay());
  queue_delay_ = standing_delay_;
  if (is_congested() && !confirm_queue(standing_delay_, previous_delay)) {
    queue_delay_ = 0us;
    return;
  }
  const double previous_rate = link_rate_;
  if (is_shared_) {
    update_shared_link(elapsed_seconds);
  } else {
    update_dedicated_link(elapsed_seconds);
  }
  track_response(previous_rate);
}

void CapacityEstimator::update_quiet_state() {
  load_samples_.push_back({now_, sent_byte_count_, link_rate_});
  while (load_samples_.size() > 1 && now_ - load_samples_[1].time >= load_window)
    load_samples_.pop_front();
  const LoadSample& first = load_samples_.front();
  const double expected_size = std::min(planned_load_, get_capacity().get_bytes_per_second()) *
                               to_seconds(now_ - first.time);
  if (static_cast<double>(sent_byte_count_ - first.sent_byte_count) >=
      max_quiet_utilization * expected_size) {
    return quiet_link_rate_.reset();
  }
  if (quiet_link_rate_) return;
  quiet_link_rate_ = first.link_rate;
  // The estimate of a dedicated link rises fast enough to have done so within the window.
  if (!is_shared_) link_rate_ = std::min(link_rate_, first.link_rate);
}

void CapacityEstimator::raise_link_rate(double increase) {
  link_rate_ = std::clamp(quiet_link_rate_.value_or(link_rate_ + increase), link_rate_,
                          link_rate_ + increase);
}

// A queue responds to the pacing limit, and a longer path does not.
void CapacityEstimator::track_response(double previous_rate) {
  min_delay_ = std::min(min_delay_, queue_delay_);
  max_delay_ = std::max(max_delay_, queue_delay_);
  const bool has_responded =
      !is_congested() || (is_shared_ ? max_delay_ - min_delay_ > shared::jitter_tolerance
                                     : queue_delay_ <= 2 * dedicated::target_delay);
  if (verified_rate_ && !has_responded) return;
  retest_time_ = now_ + response_timeout;
  min_delay_ = max_delay_ = queue_delay_;
  // The change of the delay may be the start of a spike.
  verified_rate_ = verified_rate_ ? previous_rate : link_rate_;
}

// Only a queue on the node's own link delays most probes.
Duration CapacityEstimator::measure_queue_delay() const {
  if (measurements_.size() < (is_shared_ ? shared::sample_count : dedicated::min_sample_count))
    return 0us;
  std::vector<Measurement> sorted = measurements_;
  std::ranges::sort(sorted, {}, &Measurement::queue_delay);
  return sorted[(sorted.size() - 1) / 2].queue_delay;
}

// Any delay that is no queue lowers a sample's rate, so the lowest one does not count. A full queue
// drops probes, so older samples may precede the congestion.
double CapacityEstimator::measure_delivery_rate() const {
  if (measurements_.size() < 2) return 0;
  std::vector<Measurement> sorted(
      measurements_.rbegin(),
      measurements_.rbegin() +
          std::min<std::ptrdiff_t>(std::ssize(measurements_), rate_sample_count));
  std::ranges::sort(sorted, {}, &Measurement::delivery_rate);
  return std::max(sorted[1].delivery_rate, get_min_link_rate());
}

double CapacityEstimator::get_min_link_rate() const {
  return std::max(min_link_rate, cap_ * min_rate_fraction);
}

void CapacityEstimator::handle_test_result(bool is_queue) {
  confirmation_end_time_ = is_queue ? now_ + confirmation_duration : now_;
  result_time_ = now_;
  confirmed_rate_ = measure_delivery_rate();
  retest_time_ = now_ + response_timeout;
  const std::optional<double> verified_rate = std::exchange(verified_rate_, std::nullopt);
  if (is_queue) return;
  link_rate_ = std::min(std::max(link_rate_, verified_rate.value_or(0)), get_max_link_rate());
  refutation_time_ = now_;
  measurements_.clear();
}

bool CapacityEstimator::confirm_queue(Duration delay, Duration previous_delay) {
  // A pause hardly changes a queue that others nearly fill, and one that keeps growing would delay
  // a test by seconds. Unlike a longer path, which is one step, both grow again.
  const bool has_grown_again = is_shared_ && (now_ - refutation_time_ < shared::growth_window ||
                                              (previous_delay > shared::min_rapid_growth &&
                                               delay > previous_delay + shared::min_rapid_growth));
  // A queue that a test has just drained refills in a step.
  const bool is_step = delay > previous_delay + min_step && now_ >= result_time_ + response_timeout;
  // Without a backlog, the rate may have fallen with the load while a delay step replaced the
  // queue.
  const bool has_rate_fallen =
      !is_shared_ && now_ - idle_time_ < 2 * dedicated::target_delay &&
      measure_delivery_rate() < dedicated::min_confirmed_rate_ratio * confirmed_rate_;
  if (has_grown_again || has_deep_queue()) {
    detector_.clear_path_delays();
    refutation_time_ = infinite_past;
    handle_test_result(true);
  } else if (is_step || has_rate_fallen || now_ >= retest_time_) {
    confirmation_end_time_ = now_;
  }
  if (now_ < confirmation_end_time_) {
    confirmation_end_time_ = now_ + confirmation_duration;
    return true;
  }
  const Duration min_duration = is_shared_ ? 2 * get_delay_threshold() : min_pause_duration;
  if (trial_) postpone_trials();
  if (!detector_.is_testing()) {
    const bool is_short = is_shared_ && delay < 2 * get_delay_threshold();
    short_queue_rate_ = is_short ? std::optional{measure_delivery_rate()} : std::nullopt;
  }
  detector_.start_test(now_, std::max(min_duration, std::min(delay / 2, max_pause_duration)));
  return false;
}

void CapacityEstimator::update_dedicated_link(double elapsed_seconds) {
  using namespace dedicated;
  const bool is_queue_empty = measurements_.size() >= 2 &&
                              now_ - measurements_.back().send_time <= max_recovery_sample_age &&
                              std::max(measurements_.back().queue_delay,
                                       measurements_.end()[-2].queue_delay) <= empty_queue_delay;
  if (!is_queue_empty) queue_time_ = now_;
  // The confirmed queue is gone. Without a new test, a step below min_step would count as one.
  if (now_ - std::max(queue_time_, result_time_) > response_timeout) confirmation_end_time_ = now_;
  const double delivery_rate = measure_delivery_rate();
  if (is_congested() || delivery_rate > link_rate_) {
    link_rate_ = delivery_rate;
  } else if (delivery_rate < min_measurable_utilization * link_rate_ ||
             delivery_rate > utilization * cap_) {
    raise_link_rate(cap_ * elapsed_seconds / to_seconds(idle_recovery_duration));
  }
  link_rate_ = std::min(link_rate_, get_max_link_rate());
  const double gain = 1 +
                      to_seconds(target_delay - queue_delay_) /
                          to_seconds(queue_delay_ < target_delay ? fill_duration : drain_duration) +
                      recovery_acceleration * to_seconds(now_ - queue_time_);
  pacing_rate_ = link_rate_ * std::max(gain, min_pacing_gain);
}

// The estimate rises ever faster the longer no queue has formed. It pauses for a random time just
// below the last congested rate: nodes that filled up together would otherwise all cut their
// estimates together, again and again.
void CapacityEstimator::update_shared_link(double elapsed_seconds) {
  using namespace shared;
  if (is_congested()) return lower_shared_link(measure_delivery_rate());
  if (quiet_link_rate_ && link_rate_ >= *quiet_link_rate_) {
    decrease_time_ = std::min(now_, decrease_time_ + from_seconds(elapsed_seconds));
  } else if (link_rate_ * utilization >= plateau_rate_ && plateau_seconds_ > 0) {
    plateau_seconds_ -= elapsed_seconds;
  } else if (link_rate_ < get_max_link_rate()) {
    raise_link_rate(std::max(link_rate_, get_max_link_rate() / 5) * growth_acceleration *
                    to_seconds(now_ - decrease_time_) * elapsed_seconds);
  }
  run_trials();
  link_rate_ = std::min(link_rate_, get_max_link_rate());
  pacing_rate_ = std::max(link_rate_ * utilization, plateau_rate_);
}

void CapacityEstimator::lower_shared_link(double delivery_rate) {
  using namespace shared;
  if (delivery_rate < link_rate_) {
    if (std::exchange(link_rate_, delivery_rate) >= get_max_link_rate())
      first_decrease_time_ = now_;
    decrease_time_ = now_;
    plateau_rate_ = delivery_rate * plateau_utilization;
    // The remainder of the rate serves as a random number.
    plateau_seconds_ =
        static_cast<double>(static_cast<std::uint64_t>(delivery_rate) % plateau_duration_count) *
        max_plateau_seconds / plateau_duration_count;
  }
  const double drain_gain = to_seconds(drain_duration) / to_seconds(drain_duration + queue_delay_);
  pacing_rate_ = std::max(link_rate_ * std::min(drain_gain, utilization),
                          min_pacing_gain * get_min_link_rate());
  postpone_trials();
}

void CapacityEstimator::postpone_trials() {
  using namespace shared;
  trial_.reset();
  trial_time_ = now_ + std::clamp(scale_duration(now_ - first_decrease_time_, trial_interval_ratio),
                                  min_trial_interval, max_trial_interval);
}

// Each trial that passes is followed by one at a higher rate. A preliminary one raises no estimate,
// because jitter could hide its short queue.
void CapacityEstimator::run_trials() {
  using namespace shared;
  const bool is_first = !trial_;
  if (trial_) {
    const std::optional<double> rate = trial_->get_result();
    if (!rate) return;
    if (*rate <= link_rate_ && *rate < min_trial_success * cap_) return postpone_trials();
    trial_.reset();
    if (!is_trial_preliminary_) {
      link_rate_ = *rate < min_trial_success * cap_ ? *rate : get_max_link_rate();
      plateau_seconds_ = 0;
    }
  } else if (!is_full_ || now_ < trial_time_ || are_probes_delayed(1) || is_paused()) {
    return;
  }
  if (link_rate_ >= get_max_link_rate()) return;
  is_trial_preliminary_ = is_first && preliminary_trial_gain * link_rate_ < cap_;
  const double rate =
      std::min(cap_, (is_trial_preliminary_ ? preliminary_trial_gain : trial_gain) * link_rate_);
  const bool has_data = now_ - idle_time_ > min_backlog_duration;
  trial_.emplace(now_, rate,
                 has_data ? 0us : RateTrial::get_hold_duration(rate, plateau_rate_ * utilization));
}

TimePoint CapacityEstimator::get_round_time() const {
  return detector_.get_round_time().value_or(trial_ ? trial_->get_step_time() : infinite_future);
}

bool CapacityEstimator::start_probe_round() {
  return detector_.start_probe_round(now_) || (trial_ && trial_->take_step(now_, sent_byte_count_));
}

double CapacityEstimator::get_utilization() const {
  return is_shared_ ? shared::utilization : dedicated::utilization;
}

Bitrate CapacityEstimator::get_capacity() const {
  const double rate = std::min(link_rate_ * get_utilization(), host_.get_rate() * host_utilization);
  return Bitrate::from_bytes_per_second(std::min(cap_, std::ceil(rate)));
}

Bitrate CapacityEstimator::get_pacing_limit() const {
  const double rate = trial_ ? trial_->get_pacing_rate().value_or(pacing_rate_) : pacing_rate_;
  return Bitrate::from_bytes_per_second(std::min(cap_, std::ceil(rate)));
}

bool CapacityEstimator::are_probes_delayed(std::size_t sample_count) const {
  return measurements_.size() >= sample_count &&
         std::all_of(measurements_.end() - static_cast<std::ptrdiff_t>(sample_count),
                     measurements_.end(), [&](const Measurement& measurement) {
                       return measurement.queue_delay > get_delay_threshold();
                     });
}

bool CapacityEstimator::needs_frequent_samples() const {
  return link_rate_ < cap_ || measurements_.empty() || are_probes_delayed(1) ||
         now_ - measurements_.back().send_time > dedicated::sample_lifetime / 3;
}

Duration CapacityEstimator::get_delay_threshold() const {
  if (!is_shared_) return dedicated::delay_threshold;
  return shared::jitter_tolerance +
         get_burst_duration(Bitrate::from_bytes_per_second(std::max(cap_, min_link_rate)));
}

}  // namespace fogrelay::inline transport
