// Bounds the backlog of one track: the queue of a link that runs at the planning rate, as the
// uplink of a full fog node does. See journal/stream-contract.md.
//
// With settings.shape_input, that queue is here, and later nodes see a constant rate. Otherwise
// input is released at once, and the backlog is only computed. In both cases:
// - Input that a stall held back is discarded up to a keyframe if it exceeds the backlog budget.
// - So is the stream's own peak, if it adds to a shorter stall's backlog beyond 1.25 budgets.
// - Any other input beyond the budget exceeds the contract, and is released at once.
#pragma once

#include <deque>
#include <functional>

#include "base/stream/input_data.h"
#include "policy/capacity.h"

namespace fogrelay::origin {

struct TimedInput {
  TimePoint arrival_time;
  OwnedInputData data;
};

class InputShaper {
 public:
  // Receives the input in order, in parts whose sizes are multiples of `payload_alignment`.
  using ReleaseHandler = std::function<void(TimePoint arrival_time, const InputData& input)>;

  // `settings` must outlive *this.
  InputShaper(const Settings& settings, const StreamContract& contract,
              std::size_t payload_alignment, ReleaseHandler handle_release);

  void set_contract(const StreamContract& contract);
  void add_input(TimePoint now, const InputData& input);
  // Call before add_input if the stream has been published. The first input of this process may
  // then end a stall that began before the process did.
  void resume_stream(TimePoint now);
  // The process did not run, so input that follows at once may have waited in a socket for
  // `pause_duration`.
  void handle_pause(TimePoint now, Duration pause_duration);
  void handle_timeout(TimePoint now);
  // Forgets the backlog, and the input that is not yet released.
  void clear_backlog();
  // Replaces the input that is not yet released with `runs`, which add_input has already had. Their
  // delay counts as a stall.
  void replay_input(TimePoint now, std::vector<TimedInput> runs);

  [[nodiscard]] TimePoint get_next_timeout() const;
  // The arrival time of the oldest input that is not yet released, or infinite_future.
  [[nodiscard]] TimePoint get_oldest_arrival_time() const;
  // For a stream that exceeds its contract, the backlog budget.
  [[nodiscard]] Duration get_backlog() const { return from_seconds(backlog_size_ / get_rate()); }
  // True after a stall, while input that it held back may still arrive.
  [[nodiscard]] bool is_recovering() const { return recovery_.has_value(); }
  [[nodiscard]] bool is_discarding() const { return recovery_ && recovery_->is_discarding; }
  [[nodiscard]] std::uint64_t get_discarded_size() const { return discarded_size_; }

 private:
  struct QueuedInput {
    TimePoint arrival_time;
    OwnedInputData data;
    std::size_t released_size = 0;
  };
  // When the input last gained on a stream of `rate_ratio` times its normal rate.
  struct CatchUpDetector {
    double rate_ratio = 1;
    TimePoint gain_time;
    TimePoint min_start_time = infinite_future;
    void add_sample(TimePoint now, Duration received_duration);
  };
  struct Recovery {
    TimePoint stall_time;  // When the stall began.
    double rate = 0;       // The stream's normal rate, in bytes per second.
    CatchUpDetector slow_catch_up;
    CatchUpDetector fast_catch_up;
    Duration gain_timeout{};  // The recovery ends once slow_catch_up has not gained for this long.
    bool is_discarding = false;
    Duration received_duration{};  // Of the input since the stall, at `rate`.
    // Estimates how much of the stream the sender still holds back.
    [[nodiscard]] Duration get_lag(TimePoint now) const {
      return now - stall_time - received_duration;
    }
  };

  // These four are in bytes per second, or in bytes.
  [[nodiscard]] double get_rate() const { return recovery_ ? recovery_->rate : planning_rate_; }
  [[nodiscard]] double get_drain_rate() const;
  [[nodiscard]] double get_budget_size() const;
  [[nodiscard]] double get_burst_size() const;
  [[nodiscard]] std::size_t get_slice_size() const;
  [[nodiscard]] bool is_shaping() const;
  void drain_backlog(TimePoint now);
  void detect_stall(TimePoint now, const InputData& input);
  void update_recovery(TimePoint now, const InputData& input);
  void start_recovery(TimePoint now, TimePoint stall_time, double rate);
  void enforce_budget(TimePoint now);
  void release_input();

  const Settings& settings_;
  std::size_t payload_alignment_;
  ReleaseHandler handle_release_;
  double planning_rate_ = 0;
  double contract_backlog_size_ = 0;  // The most that the contract explains.

  std::deque<QueuedInput> queue_;
  double queued_size_ = 0;
  double backlog_size_ = 0;  // Includes queued_size_.
  TimePoint drain_time_;     // At which backlog_size_ is true.
  TimePoint empty_time_;     // When the backlog was last within the burst size.
  bool is_draining_ = false;
  bool exceeds_contract_ = false;

  TimePoint input_time_ = infinite_past;
  TimePoint resume_time_ = infinite_past;   // The end of the last silence beyond the budget.
  TimePoint gap_end_time_ = infinite_past;  // The same for any silence beyond a frame interval.
  Duration stall_backlog_{};  // How much of the backlog a stall within the budget may have caused.
  double recent_rate_ = 0;    // An exponential average, as of input_time_.
  TimePoint pause_end_time_ = infinite_past;  // Of a pause beyond the budget.
  std::optional<TimePoint> unobserved_stall_time_;
  bool has_discarded_ = false;  // Since the last input that was queued.
  std::optional<Recovery> recovery_;
  std::uint64_t discarded_size_ = 0;
};

}  // namespace fogrelay::origin
