// Delivers the chunk counts of PlayerUpdate once, although updates and their replies can be lost.
#pragma once

#include "wire/messages.h"

namespace fogrelay::inline transport {

// A player has one for each edge.
class PlaybackCountSender {
 public:
  // Call for each update to the home edge. Sets update.totals.
  void add_totals(PlayerUpdate& update);
  void handle_reply(Duration echoed_send_time) {
    if (echoed_send_time == last_send_time_) totals_.reset();
  }
  [[nodiscard]] bool has_unanswered_counts() const { return totals_.has_value(); }
  // Call if the next update's own counts include the unanswered ones.
  void clear_counts() {
    if (totals_) totals_ = PlaybackTotals{totals_->first_send_time};
  }

 private:
  std::optional<PlaybackTotals> totals_;
  Duration last_send_time_{};
};

// An edge has one for each player.
class PlaybackCountReceiver {
 public:
  // Sets the counts of `update` to those that have not arrived before. send_time must not decrease.
  void recover_counts(PlayerUpdate& update);

 private:
  PlaybackTotals totals_;
};

}  // namespace fogrelay::inline transport
