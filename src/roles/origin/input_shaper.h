// Bounds the backlog of one track: the queue of a link that runs at the planning rate, as the
// uplink of a full fog node does. See journal/stream-contract.md.
//
// With settings.shape_input, that queue is here, and later nodes see a constant rate. Otherwise
// input is released at once, and the backlog is only computed. In both cases:
// - Input that a stall held back is late, up to a keyframe, if it exceeds the backlog budget.
// - So is the stream's own peak, if it adds to a shorter stall's backlog beyond 1.25 budgets.
// - Any other input beyond the budget exceeds the contract, and is released at once.
#pragma once

#include <deque>
#include <functional>

#include "policy/capacity.h"
#include "roles/origin/input_clock.h"
#include "roles/origin/input_slice.h"

namespace fogrelay::origin {

class InputShaper {
 public:
  // Receives the input in order, in parts whose sizes are multiples of `payload_alignment`.
  using ReleaseHandler = std::function<void(TimePoint arrival_time, const InputData& input)>;

  // `settings` must outlive *this. Each byte is passed to one of the two handlers.
  InputShaper(const Settings& settings, const StreamContract& contract,
              std::size_t payload_alignment, ReleaseHandler handle_release,
              ReleaseHandler handle_late_input);

  void set_contract(const StreamContract& contract);
  void add_input(TimePoint now, const InputData& input);
  // The first input of this process may end a stall that began before the process did.
  void resume_stream(TimePoint arrival_time, MediaTime media_time) {
    clock_.resume_stream(arrival_time, media_time);
  }
  // The process did not run, so input that follows at once may have waited in a socket for
  // `pause_duration`.
  void handle_pause(TimePoint now, Duration pause_duration);
  void handle_timeout(TimePoint now);
  // The input that is not yet released is late, and so is further input up to a keyframe.
  void discard_queue();
  // Forgets the backlog, and the input that is not yet released.
  void clear_backlog();
  // Replaces the input that is not yet released with `runs`, which add_input has already had. Their
  // delay counts as a stall.
  void replay_input(TimePoint now, std::vector<TimedInput> runs);

  [[nodiscard]] TimePoint get_next_timeout() const;
  // The arrival time of the oldest input that is not yet released, or infinite_future.
  [[nodiscard]] TimePoint get_oldest_arrival_time() const;
  // For a stream that exceeds its contract, the backlog budget.
  [[nodiscard]] Duration get_backlog() const {
    return from_seconds(backlog_size_ / planning_rate_);
  }
  // True after a stall, while input that it held back may still arrive.
  [[nodiscard]] bool is_recovering() const { return clock_.is_recovering() || is_discarding_; }
  [[nodiscard]] bool is_discarding() const { return is_discarding_; }
  [[nodiscard]] Duration get_segment_duration() const { return clock_.get_segment_duration(); }
  [[nodiscard]] std::uint64_t get_discarded_size() const { return discarded_size_; }

 private:
  struct QueuedInput {
    TimePoint arrival_time;
    OwnedInputData data;
    std::size_t released_size = 0;
  };

  // These four are in bytes per second, or in bytes.
  [[nodiscard]] double get_drain_rate() const;
  [[nodiscard]] double get_budget_size() const;
  [[nodiscard]] double get_max_backlog_size() const;
  [[nodiscard]] double get_burst_size() const;
  [[nodiscard]] std::size_t get_slice_size() const;
  [[nodiscard]] Duration get_spare_backlog() const;
  [[nodiscard]] bool is_shaping() const;
  void drain_backlog(TimePoint now);
  [[nodiscard]] bool can_resume_at_keyframe() const;
  void enforce_budget();
  void discard_input(TimePoint arrival_time, const InputData& input);
  void release_input();

  const Settings& settings_;
  std::size_t payload_alignment_;
  ReleaseHandler handle_release_;
  ReleaseHandler handle_late_input_;
  double planning_rate_ = 0;
  double contract_backlog_size_ = 0;  // The most that the contract explains.

  std::deque<QueuedInput> queue_;
  double queued_size_ = 0;
  double backlog_size_ = 0;  // Includes queued_size_.
  TimePoint drain_time_;     // At which backlog_size_ is true.
  TimePoint empty_time_;     // When the backlog was last within the burst size.
  bool is_draining_ = false;
  bool exceeds_contract_ = false;

  InputClock clock_{settings_};
  Duration stall_backlog_{};  // The part of the backlog that stalls and failovers have caused.
  TimePoint pause_end_time_ = infinite_past;  // Of a pause beyond the budget.
  bool is_discarding_ = false;
  std::uint64_t discarded_size_ = 0;
};

}  // namespace fogrelay::origin
