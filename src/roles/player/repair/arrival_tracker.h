// Learns when one source's stripes usually arrive, to tell a lost stripe from a slow one.
#pragma once

#include <algorithm>
#include <optional>

#include "wire/stripe_packet.h"

namespace fogrelay::player {

enum class StripeState : std::uint8_t {
  expected,
  late,            // Behind both its siblings and the source's own pace. It may yet come.
  omitted,         // The source has announced that it leaves the stripe to the edges.
  lost,            // The source has sent a later one.
  lost_in_outage,  // So are at least two adjacent ones.
};

// A source sends in order, and even a full one sends a chunk per chunk interval. A stripe is thus
// due at the later of two times: the source's usual lag after the chunk's reference time (see
// PendingChunk), and its turn in the source's backlog. A needless repair takes edge capacity from
// viewers, so the margin is a slowly decaying maximum of the error of that prediction.
class ArrivalTracker {
 public:
  // Call for each stripe that is not a repair.
  void add_arrival(TimePoint now, const StripeHeader& header,
                   std::optional<TimePoint> reference_time, Duration chunk_interval);
  // The source's backlog may have grown by `duration`.
  void extend_backlog(Duration duration) { pace_time_ += duration; }
  // The stripe of `sequence` has not arrived.
  [[nodiscard]] StripeState get_state(TimePoint now, SequenceNumber sequence,
                                      TimePoint reference_time, Duration chunk_interval) const {
    if (sequence == omitted_sequence_) return StripeState::omitted;
    if (sequence <= highest_.sequence) {
      if (now <= get_passed_time(sequence, chunk_interval) + reorder_margin_)
        return StripeState::expected;
      return sequence > outage_.first && sequence < outage_.second ? StripeState::lost_in_outage
                                                                   : StripeState::lost;
    }
    const TimePoint time = now - get_margin(chunk_interval);
    return time > reference_time + usual_lag_ && time > get_turn_time(sequence, chunk_interval)
               ? StripeState::late
               : StripeState::expected;
  }
  // When a source with a backlog reaches `sequence`.
  [[nodiscard]] TimePoint get_turn_time(SequenceNumber sequence, Duration chunk_interval) const {
    return pace_time_ + get_distance(sequence) * chunk_interval;
  }
  [[nodiscard]] Duration get_lag_bound(Duration chunk_interval) const {
    return std::min(usual_lag_, 2 * chunk_interval) + get_margin(chunk_interval);
  }

  struct Counts {
    std::uint32_t expected_count = 0;
    std::uint32_t lost_count = 0;
  };
  // The counts since the last call, from gaps in the sequence numbers.
  [[nodiscard]] Counts take_counts();

 private:
  static constexpr std::uint64_t max_counted_gap = 128;
  static constexpr Duration min_reorder_margin = 8ms;
  struct Arrival {
    SequenceNumber sequence;
    TimePoint time = infinite_past;
  };
  // The chunks from the highest one to `sequence`, as far as their number is known.
  [[nodiscard]] std::uint32_t get_distance(SequenceNumber sequence) const;
  // About when the source went on from `sequence`, which must not exceed the highest one. An edge
  // sends several stripes of a chunk.
  [[nodiscard]] TimePoint get_passed_time(SequenceNumber sequence, Duration chunk_interval) const {
    if (sequence == highest_.sequence) return highest_.time + chunk_interval;
    if (sequence >= previous_.sequence) return highest_.time;
    const auto distance = static_cast<std::int64_t>(
        std::min(previous_.sequence.value - sequence.value - 1, max_counted_gap));
    return previous_.time - distance * chunk_interval;
  }
  [[nodiscard]] Duration get_margin(Duration chunk_interval) const {
    const Duration error = max_error_.value_or(2 * chunk_interval + 40ms);
    return error + error / 8 + chunk_interval / 8 + std::min<Duration>(chunk_interval / 4, 14ms) +
           6ms;
  }
  void add_lag(Duration lag, Duration turn_lag, Duration chunk_interval);

  Arrival highest_;
  Arrival previous_;
  TimePoint pace_time_ = infinite_past;  // The source's backlog proceeds from this time.
  SequenceNumber omitted_sequence_;
  std::pair<SequenceNumber, SequenceNumber> outage_;  // The arrivals around the last long gap.
  Duration usual_lag_{};                              // A minimum that rises slowly.
  std::optional<Duration> max_error_;
  Duration reorder_margin_ = min_reorder_margin;
  Counts counts_;
  std::uint32_t omitted_count_ = 0;  // Of counts_.lost_count.
};

}  // namespace fogrelay::player
