// Limits how many datagrams with repair requests a player sends to all edges together. See
// journal/request-budget.md.
#pragma once

#include "base/settings.h"
#include "roles/player/chunks/pending_chunk.h"

namespace fogrelay::player {

// True if a request for `stripe_count` stripes of `chunk` may wait for a token while it has time.
// A larger loss, a timeout or a refusal indicates a fault, whose repair may need all that time.
[[nodiscard]] inline bool is_repair_deferrable(const PendingChunk& chunk,
                                               std::uint32_t stripe_count) {
  return stripe_count <= small_repair_count && chunk.attempt_count == 0 && !chunk.was_refused;
}

enum class RequestPacing : std::uint8_t {
  none,
  loss,   // The player has lost a source. Each batch is followed by the longest interval.
  surge,  // Its edge reports a request surge, which doubles that interval.
};

// An edge's CPU time depends on the number of datagrams, and hardly on the chunks that each names.
// Within the budget, a request leaves at once. Beyond it, a small one that has time waits for a
// token or for an update. The others overdraw the budget. The small ones then leave in batches
// whose interval grows with the debt, and so do all others unless the edges lack only bandwidth. No
// request is omitted.
class RequestBudget {
 public:
  // `settings` must outlive *this.
  explicit RequestBudget(const Settings& settings) : settings_(settings) {}

  // Call at the start of each tick.
  void start_tick(TimePoint now, bool may_back_off, RequestPacing pacing = RequestPacing::none);
  // Call for each datagram.
  void record_request(TimePoint now);

  [[nodiscard]] bool has_token(TimePoint now) const;
  // True if requests that cannot wait for a token may leave in this tick.
  [[nodiscard]] bool is_batch_open() const { return is_batch_open_; }
  // True if large, repeated and due requests must wait for a batch too.
  [[nodiscard]] bool is_backing_off() const { return is_backing_off_; }
  // A request that becomes due within this time cannot wait for the next batch.
  [[nodiscard]] Duration get_backoff(TimePoint now) const {
    return is_backing_off_ ? std::max(now, next_batch_time_) - now : 0us;
  }

 private:
  [[nodiscard]] Duration get_interval() const {
    return settings_.low_delay ? 0us : settings_.repair_interval;
  }

  const Settings& settings_;
  TimePoint full_time_ = infinite_past;  // When all spent tokens will have been refilled.
  TimePoint next_batch_time_ = infinite_past;
  bool is_batch_open_ = true;
  bool is_backing_off_ = false;
  RequestPacing pacing_ = RequestPacing::none;
};

}  // namespace fogrelay::player
