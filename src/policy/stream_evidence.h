// What an edge has observed of one session: when its stream began, until when it has run, and the
// repairs that it has used.
#pragma once

#include "wire/messages.h"

namespace fogrelay::inline policy {

// An edge claims each running session once in this time.
inline constexpr Duration stream_claim_interval = 3s;

// The times are on the edge's clock.
struct RunningStream {
  StreamClaim claim;  // Without its ages.
  TimePoint start_time;
  TimePoint update_time;  // When the player last showed that it runs.

  // For a report that leaves at `now`.
  [[nodiscard]] StreamClaim make_claim(TimePoint now) const;
};

class StreamEvidence {
 public:
  void add_update(TimePoint now, const PlayerUpdate& update);
  // The edge has accepted a repair of `stripe_count` stripes of a current chunk.
  void add_repair(TimePoint now, std::uint32_t stripe_count);
  // The edge sends `stripe_count` direct stripes of each chunk from now on.
  void set_direct_count(TimePoint now, std::uint32_t stripe_count);
  // Call once per stream_claim_interval. Sets claim.stripe_count to the mean since the last call.
  // Returns nullopt if the session has neither stripes nor new evidence.
  [[nodiscard]] std::optional<RunningStream> take_claim(TimePoint now, StreamClaim claim,
                                                        Duration chunk_interval);

 private:
  TimePoint start_time_ = infinite_future;
  TimePoint update_time_ = infinite_future;  // When the latest update was sent.
  Duration send_time_{};                     // update_time_ on the player's clock.
  TimePoint run_time_ = infinite_past;       // RunningStream::update_time.
  TimePoint direct_time_;                    // Since when direct_count_ is not in direct_duration_.
  std::uint32_t direct_count_ = 0;
  Duration direct_duration_{};  // The sum over all direct stripes.
  std::uint32_t repair_count_ =
      0;  // These three and direct_duration_ cover the time since the last claim.
  bool has_evidence_ = false;
  bool has_delayed_update_ = false;
  std::uint8_t delayed_claim_count_ = 0;
};

}  // namespace fogrelay::inline policy
