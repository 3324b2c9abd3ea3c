#include "roles/origin/input_shaper.h"

#include <algorithm>
#include <utility>

namespace fogrelay::origin {
namespace {

// A burst of this length is released at once, so a frame of ordinary size is not delayed.
constexpr Duration burst_duration = 50ms;
constexpr Duration slice_duration = 5ms;
// A backlog that lasts longer is drained, even if the contract explains it.
constexpr Duration standing_backlog_timeout = 6s;
// Input that waited in a socket during a pause is read within this time.
constexpr Duration socket_read_timeout = 200ms;

}  // namespace

InputShaper::InputShaper(const Settings& settings, const StreamContract& contract,
                         std::size_t payload_alignment, ReleaseHandler handle_release,
                         ReleaseHandler handle_late_input)
    : settings_{settings},
      payload_alignment_{payload_alignment},
      handle_release_{std::move(handle_release)},
      handle_late_input_{std::move(handle_late_input)} {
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
  stall_backlog_ = std::max(0us, stall_backlog_ + clock_.add_input(now, input));
  if (clock_.is_recovering() &&
      now - std::exchange(pause_end_time_, infinite_past) <= socket_read_timeout) {
    discard_queue();
  }
  if (is_discarding_ && !(input.is_random_access && can_resume_at_keyframe())) {
    return discard_input(now, input);
  }
  queue_.push_back({now, OwnedInputData{input}});
  queue_.back().data.fields.is_discontinuity |= std::exchange(is_discarding_, false);
  queued_size_ += static_cast<double>(input.bytes.size());
  backlog_size_ += static_cast<double>(input.bytes.size());
  is_draining_ |= backlog_size_ > contract_backlog_size_ + get_burst_size() ||
                  now - empty_time_ > standing_backlog_timeout;
  enforce_budget();
  release_input();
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
  for (TimedInput& run : runs) {
    queued_size_ += static_cast<double>(run.data.bytes.size());
    queue_.push_back({run.arrival_time, std::move(run.data)});
  }
  backlog_size_ = std::max(backlog_size_, queued_size_);
  enforce_budget();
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
  return planning_rate_ * (is_draining_ ? 1 + backlog_drain_ratio : 1);
}

double InputShaper::get_budget_size() const {
  return planning_rate_ * to_seconds(get_backlog_budget(settings_));
}

double InputShaper::get_max_backlog_size() const {
  return planning_rate_ * to_seconds(get_max_backlog(settings_));
}

double InputShaper::get_burst_size() const {
  return std::max(planning_rate_ * to_seconds(burst_duration),
                  static_cast<double>(2 * payload_alignment_));
}

std::size_t InputShaper::get_slice_size() const {
  const auto size = static_cast<std::size_t>(planning_rate_ * to_seconds(slice_duration));
  return std::min((size / payload_alignment_ + 1) * payload_alignment_,
                  queue_.front().data.bytes.size() - queue_.front().released_size);
}

// A recovery shapes in either variant: what has been released can no longer be discarded.
bool InputShaper::is_shaping() const {
  return (clock_.is_recovering() || settings_.shape_input) && !exceeds_contract_;
}

void InputShaper::drain_backlog(TimePoint now) {
  const Duration elapsed = now - std::exchange(drain_time_, now);
  backlog_size_ = std::max(queued_size_, backlog_size_ - get_drain_rate() * to_seconds(elapsed));
  if (is_draining_)
    stall_backlog_ = std::max(0us, stall_backlog_ - scale_duration(elapsed, backlog_drain_ratio));
  stall_backlog_ = std::min(stall_backlog_, get_backlog());
  if (backlog_size_ > get_burst_size()) return;
  empty_time_ = now;
  exceeds_contract_ = false;
  is_draining_ &= backlog_size_ > 0;
}

// The part of the backlog budget that the stream's own peaks leave.
Duration InputShaper::get_spare_backlog() const {
  return get_backlog_budget(settings_) - get_stream_backlog_limit(settings_);
}

// The rest of the lag becomes a backlog if the burst continues.
bool InputShaper::can_resume_at_keyframe() const {
  return (clock_.get_lag() <= get_spare_backlog() || !clock_.is_in_burst()) &&
         backlog_size_ + contract_backlog_size_ <= get_max_backlog_size();
}

void InputShaper::enforce_budget() {
  if (backlog_size_ <= get_budget_size()) return;
  if (clock_.is_recovering() && stall_backlog_ > get_spare_backlog()) return discard_queue();
  const double own_size = backlog_size_ - planning_rate_ * to_seconds(stall_backlog_);
  exceeds_contract_ |= own_size > contract_backlog_size_ + get_burst_size();
  if (exceeds_contract_) backlog_size_ = get_budget_size();
  if (backlog_size_ > get_max_backlog_size()) discard_queue();
}

void InputShaper::discard_queue() {
  is_discarding_ = true;
  backlog_size_ -= std::exchange(queued_size_, 0);
  for (const QueuedInput& run : std::exchange(queue_, {})) {
    discard_input(run.arrival_time, run.data.get_view().get_suffix(run.released_size));
  }
}

void InputShaper::discard_input(TimePoint arrival_time, const InputData& input) {
  discarded_size_ += input.bytes.size();
  handle_late_input_(arrival_time, input);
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
    part.ends_with_whole_frame &= size == part.bytes.size();
    part.bytes = part.bytes.first(size);
    head.released_size += size;
    queued_size_ -= static_cast<double>(size);
    handle_release_(head.arrival_time, part);
    if (head.released_size == whole.bytes.size()) queue_.pop_front();
  }
}

}  // namespace fogrelay::origin
