// The recent input of one track, from which a new term continues the last stored chunk. See
// journal/bugs/failover-loses-input.md.
#pragma once

#include "roles/origin/chain_tail.h"
#include "roles/origin/input_retention.h"

namespace fogrelay::origin {

struct UnpublishedInput {
  std::vector<TimedInput> runs;
  bool is_contiguous = false;         // With the last chunk. If `runs` is empty, the next input is.
  Duration delay{};                   // To add to the arrival times; see InputDelayLine.
  std::vector<InputSlice> late_runs;  // They precede `runs`, and are too late to send.
};

class InputHistory {
 public:
  explicit InputHistory(const OriginConfig& config)  // `config` must outlive *this.
      : config_{config}, retention_{config, infinite_future} {}

  void add_input(TimePoint now, const InputData& input);
  void set_publication_time(TimePoint time) { retention_.set_publication_time(time); }
  // The input that arrived until `time` is too late to send.
  void mark_late_input(TimePoint time) { late_time_ = time; }

  // How far a stall has left the input behind a chunk with this origin time.
  [[nodiscard]] Duration get_input_lag(std::optional<TimePoint> origin_time) const;
  // Returns the input after `tail`. It continues the chain if its position is exact and its age is
  // within the backlog budget, and otherwise starts at a recent keyframe. The time by which the
  // previous leader received the input later does not count against the budget.
  [[nodiscard]] UnpublishedInput continue_chain(TimePoint now, ChainTail tail,
                                                bool is_input_continuous);
  // The input from the end of `tail` to the start of `successor`, which has one chunk. Empty unless
  // both have an exact position.
  [[nodiscard]] std::vector<InputSlice> find_gap(ChainTail tail, ChainTail successor) const;
  // True if the input starts, in media time, before the bytes that ChainTail would search for.
  [[nodiscard]] bool overlaps_chain(const std::vector<ChainLink>& chain) const;
  // True while this origin's input has not passed the end of the chain, and must not be published.
  [[nodiscard]] bool is_behind_chain() const { return awaited_tail_.has_value(); }
  // Call it after add_input. Returns the input after the chain, once is_behind_chain ends.
  [[nodiscard]] std::optional<UnpublishedInput> poll_chain_end(TimePoint now);
  void end_term() { awaited_tail_.reset(); }

 private:
  [[nodiscard]] Duration measure_lag(TimePoint now, const InputData& input) const;
  [[nodiscard]] std::vector<InputSlice> slice_runs(std::size_t offset,
                                                   std::size_t end_offset) const;
  [[nodiscard]] Duration get_delay(TimePoint now, const ChainTail& tail, std::size_t offset,
                                   bool is_input_continuous) const;
  [[nodiscard]] UnpublishedInput copy_input(TimePoint now, const ChainTail& tail,
                                            std::optional<InputPosition> position,
                                            Duration delay) const;

  const OriginConfig& config_;
  InputRetention retention_;
  std::deque<SharedRun> runs_;
  std::vector<SharedRun> expired_runs_;  // Not yet freed.
  SharedRun timed_run_;                  // The last one with a media time, or null.
  TimePoint late_time_ = infinite_past;
  std::optional<ChainTail> awaited_tail_;
};

}  // namespace fogrelay::origin
