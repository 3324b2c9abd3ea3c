#include "roles/origin/input_shaper.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fogrelay::origin {
namespace {

// A burst of this length is released at once, so a frame of ordinary size is not delayed.
constexpr Duration burst_duration = 50ms;
constexpr Duration slice_duration = 5ms;
// A backlog that lasts longer is drained, even if the contract explains it.
constexpr Duration standing_backlog_timeout = 6s;
constexpr Duration rate_time_constant = 4s;
// A silence is a stall only after this much continuous input. Otherwise the sender works in
// bursts, such as whole HLS segments, and each burst would be discarded.
constexpr Duration min_continuous_duration = 500ms;
constexpr Duration max_frame_interval = 200ms;
// A new process has not measured the input, which may exceed its declared rate. Only input
// above this multiple of that rate counts as the end of a stall.
constexpr double unobserved_rate_ratio = 4;
constexpr Duration max_unobserved_stall_duration = 40s;
// A recovery lasts while the input gains on this multiple of its normal rate.
constexpr double slow_catch_up_ratio = 1.1;
constexpr Duration slow_catch_up_timeout = 2500ms;
// While the input gains on this multiple, a keyframe is not yet the live one.
constexpr double fast_catch_up_ratio = 1.5;
constexpr Duration fast_catch_up_timeout = 100ms;

}  // namespace

void InputShaper::CatchUpDetector::add_sample(TimePoint now, Duration received_duration) {
  const TimePoint start_time = now - scale_duration(received_duration, 1 / rate_ratio);
  if (start_time >= min_start_time) return;
  min_start_time = start_time;
  gain_time = now;
}

InputShaper::InputShaper(const Settings& settings, const StreamContract& contract,
                         std::size_t payload_alignment, ReleaseHandler handle_release)
    : settings_{settings},
      payload_alignment_{payload_alignment},
      handle_release_{std::move(handle_release)} {
  set_contract(contract);
}

void InputShaper::set_contract(const StreamContract& contract) {
  planning_rate_ = get_planning_rate(settings_, contract).get_bytes_per_second();
  contract_backlog_size_ =
      std::min(planning_rate_ * to_seconds(get_stream_backlog_limit(settings_)),
               static_cast<double>(contract.buffer_size.value_or(UINT64_MAX)));
}

void InputShaper::add_input(TimePoint now, const InputData& input) {
  handle_timeout(now);
  detect_stall(now, input);
  if (recovery_) update_recovery(now, input);
  if (is_discarding()) {
    discarded_size_ += input.bytes.size();
    has_discarded_ = true;
    return;
  }
  queue_.push_back({now, OwnedInputData{input}});
  queue_.back().data.fields.is_discontinuity |= std::exchange(has_discarded_, false);
  queued_size_ += static_cast<double>(input.bytes.size());
  backlog_size_ += static_cast<double>(input.bytes.size());
  is_draining_ |= backlog_size_ > contract_backlog_size_ + get_burst_size() ||
                  now - empty_time_ > standing_backlog_timeout;
  enforce_budget(now);
  release_input();
}

void InputShaper::resume_stream(TimePoint now) {
  if (input_time_ == infinite_past) unobserved_stall_time_ = now - max_unobserved_stall_duration;
}

void InputShaper::handle_pause(TimePoint now, Duration pause_duration) {
  if (pause_duration > get_backlog_budget(settings_)) pause_end_time_ = now;
}

void InputShaper::handle_timeout(TimePoint now) {
  drain_backlog(now);
  release_input();
}

void InputShaper::clear_backlog() {
  queue_.clear();
  queued_size_ = backlog_size_ = 0;
}

void InputShaper::replay_input(TimePoint now, std::vector<TimedInput> runs) {
  drain_backlog(now);
  queue_.clear();
  queued_size_ = 0;
  if (runs.empty()) return;
  stall_backlog_ = std::max(stall_backlog_, now - runs.front().arrival_time);
  gap_end_time_ = now;
  for (TimedInput& run : runs) {
    queued_size_ += static_cast<double>(run.data.bytes.size());
    queue_.push_back({run.arrival_time, std::move(run.data)});
  }
  backlog_size_ = std::max(backlog_size_, queued_size_);
  enforce_budget(now);
  release_input();
}

TimePoint InputShaper::get_next_timeout() const {
  if (queue_.empty()) return infinite_future;
  const double excess_size =
      backlog_size_ - queued_size_ + static_cast<double>(get_slice_size()) - get_burst_size();
  return drain_time_ + from_seconds(excess_size / get_drain_rate()) + 1us;
}

TimePoint InputShaper::get_oldest_arrival_time() const {
  return queue_.empty() ? infinite_future : queue_.front().arrival_time;
}

double InputShaper::get_drain_rate() const {
  return get_rate() * (is_draining_ ? 1 + backlog_drain_ratio : 1);
}

double InputShaper::get_budget_size() const {
  return get_rate() * to_seconds(get_backlog_budget(settings_));
}

double InputShaper::get_burst_size() const {
  return std::max(get_rate() * to_seconds(burst_duration),
                  static_cast<double>(2 * payload_alignment_));
}

std::size_t InputShaper::get_slice_size() const {
  const auto size = static_cast<std::size_t>(get_rate() * to_seconds(slice_duration));
  return std::min((size / payload_alignment_ + 1) * payload_alignment_,
                  queue_.front().data.bytes.size() - queue_.front().released_size);
}

// A recovery shapes in either variant: what has been released can no longer be discarded.
bool InputShaper::is_shaping() const {
  return recovery_ || (settings_.shape_input && !exceeds_contract_);
}

void InputShaper::drain_backlog(TimePoint now) {
  const Duration elapsed = now - std::exchange(drain_time_, now);
  backlog_size_ = std::max(queued_size_, backlog_size_ - get_drain_rate() * to_seconds(elapsed));
  if (is_draining_)
    stall_backlog_ = std::max(0us, stall_backlog_ - scale_duration(elapsed, backlog_drain_ratio));
  if (backlog_size_ > get_burst_size()) return;
  if (now - gap_end_time_ > slow_catch_up_timeout) stall_backlog_ = 0us;
  empty_time_ = now;
  exceeds_contract_ = false;
  is_draining_ &= backlog_size_ > 0;
}

void InputShaper::detect_stall(TimePoint now, const InputData& input) {
  const Duration silence = now - input_time_;
  if (silence > get_backlog_budget(settings_)) {
    recovery_.reset();
    // After a discontinuity, the input of the silence is lost, not held back.
    if (input_time_ - resume_time_ >= min_continuous_duration && !input.is_discontinuity) {
      const bool is_above_rate = recent_rate_ > planning_rate_ * slow_catch_up_ratio;
      start_recovery(now, input_time_, is_above_rate ? recent_rate_ : planning_rate_);
      recovery_->is_discarding = now - pause_end_time_ <= max_frame_interval;
    }
    if (const auto stall_time = std::exchange(unobserved_stall_time_, std::nullopt)) {
      const CatchUpDetector detector{unobserved_rate_ratio, now};
      recovery_ = Recovery{*stall_time, planning_rate_, detector, detector, max_frame_interval};
    }
    resume_time_ = now;
  }
  if (silence > max_frame_interval) {
    if (input_time_ - gap_end_time_ >= min_continuous_duration) {
      stall_backlog_ = std::clamp(silence, stall_backlog_, get_backlog_budget(settings_));
    }
    gap_end_time_ = now;
  }
  input_time_ = now;
  if (recovery_) return;
  const double time_constant = to_seconds(rate_time_constant);
  recent_rate_ = recent_rate_ * std::exp(-to_seconds(silence) / time_constant) +
                 static_cast<double>(input.bytes.size()) / time_constant;
}

void InputShaper::start_recovery(TimePoint now, TimePoint stall_time, double rate) {
  recovery_ = Recovery{stall_time,
                       rate,
                       {slow_catch_up_ratio, now},
                       {fast_catch_up_ratio, now},
                       slow_catch_up_timeout};
}

void InputShaper::update_recovery(TimePoint now, const InputData& input) {
  Recovery& recovery = *recovery_;
  if (recovery.is_discarding && input.is_random_access) {
    // The lag becomes a backlog, which must leave room for the stream's own.
    const Duration max_lag = get_backlog_budget(settings_) - get_stream_backlog_limit(settings_);
    const bool is_held_back = recovery.get_lag(now) > max_lag &&
                              now - recovery.fast_catch_up.gain_time < fast_catch_up_timeout;
    recovery.is_discarding =
        is_held_back || backlog_size_ + contract_backlog_size_ >
                            get_rate() * to_seconds(get_max_backlog(settings_));
  }
  if (!recovery.is_discarding && (recovery.get_lag(now) <= 0us ||
                                  now - recovery.slow_catch_up.gain_time > recovery.gain_timeout)) {
    return recovery_.reset();
  }
  recovery.received_duration +=
      from_seconds(static_cast<double>(input.bytes.size()) / recovery.rate);
  recovery.slow_catch_up.add_sample(now, recovery.received_duration);
  recovery.fast_catch_up.add_sample(now, recovery.received_duration);
}

void InputShaper::enforce_budget(TimePoint now) {
  if (backlog_size_ <= get_budget_size()) return;
  if (!recovery_) {
    const double own_size = backlog_size_ - planning_rate_ * to_seconds(stall_backlog_);
    exceeds_contract_ |= own_size > contract_backlog_size_ + get_burst_size();
    if (exceeds_contract_) backlog_size_ = get_budget_size();
    if (backlog_size_ <= get_rate() * to_seconds(get_max_backlog(settings_))) return;
    start_recovery(now, now, planning_rate_);
    stall_backlog_ = 0us;
  }
  recovery_->is_discarding = has_discarded_ = true;
  discarded_size_ += static_cast<std::uint64_t>(queued_size_);
  backlog_size_ -= std::exchange(queued_size_, 0);
  queue_.clear();
}

void InputShaper::release_input() {
  while (!queue_.empty()) {
    QueuedInput& head = queue_.front();
    const std::size_t size =
        is_shaping() ? get_slice_size() : head.data.bytes.size() - head.released_size;
    if (is_shaping() && backlog_size_ - queued_size_ + static_cast<double>(size) > get_burst_size())
      return;
    const InputData whole = head.data.get_view();
    InputData part = whole.get_suffix(head.released_size);
    part.bytes = part.bytes.first(size);
    head.released_size += size;
    queued_size_ -= static_cast<double>(size);
    handle_release_(head.arrival_time, part);
    if (head.released_size == whole.bytes.size()) queue_.pop_front();
  }
}

}  // namespace fogrelay::origin
