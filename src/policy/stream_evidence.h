// What a player's updates prove about when its stream began, and until when it has run.
#pragma once

#include "wire/messages.h"

namespace fogrelay::inline policy {

// An edge claims a stream at the player's first update after this time.
inline constexpr Duration stream_claim_interval = 3s;

// The times are on the edge's clock.
struct RunningStream {
  std::uint64_t viewer_id = 0;
  std::uint64_t player_id = 0;
  TimePoint start_time;
  TimePoint update_time;  // When the player sent its latest update.

  // For a report that leaves at `now`.
  [[nodiscard]] StreamClaim make_claim(TimePoint now) const;
};

// For one session at one edge.
class StreamEvidence {
 public:
  // Returns the stream if a claim is due. `admission_time` is set if this edge admitted the player.
  [[nodiscard]] std::optional<RunningStream> add_update(TimePoint now, std::uint64_t viewer_id,
                                                        const PlayerUpdate& update,
                                                        std::optional<TimePoint> admission_time);

 private:
  TimePoint first_time_ = infinite_future;  // These two are when an update was sent.
  TimePoint update_time_ = infinite_future;
  Duration send_time_{};  // update_time_ on the player's clock.
  TimePoint claim_time_ = infinite_past;
};

}  // namespace fogrelay::inline policy
