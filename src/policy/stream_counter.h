// Counts the concurrent streams of the accounts that one scheduler is responsible for, and what
// each stream takes from all edges. See journal/modified-players.md.
#pragma once

#include <unordered_map>
#include <vector>

#include "base/settings.h"
#include "wire/messages.h"

namespace fogrelay::inline policy {

// It has only soft state, and learns of no stream's end. A stream is therefore in excess only once
// enough earlier ones have run well after its start: a lost or delayed claim, a restart of the
// application or a change of device never stops a stream. A stream can run without any edge for as
// long as its content keys last. See journal/intermittent-streams.md.
class StreamCounter {
 public:
  explicit StreamCounter(const Settings& settings = {})
      : grace_period_(settings.grace_period), key_lifetime_(2 * settings.key_rotation_interval) {}

  // Returns the claims of `report` whose sessions must end or be throttled, each with its verdict.
  [[nodiscard]] StreamReport handle_report(TimePoint now, const StreamReport& report);
  // Call about every second.
  void remove_expired(TimePoint now);

 private:
  struct Stream {
    std::uint64_t player_id = 0;
    TimePoint start_time;
    TimePoint update_time;
    // When the stream's allowances of stripes and of home edges are full again.
    TimePoint stripe_refill_time = infinite_past;
    TimePoint home_refill_time = infinite_past;
    // The last update before the latest silence that did not end the stream's session.
    TimePoint silence_start_time = infinite_future;
    // The first update after the latest silence beyond the grace period.
    TimePoint return_time = infinite_past;
    bool awaits_home_claim = false;  // Since return_time.
    bool is_limited = false;
  };
  // Returns nullptr if the claim cannot be counted.
  [[nodiscard]] Stream* insert_stream(std::vector<Stream>& streams, const Stream& stream);
  void update_stream(TimePoint now, Stream& stream, const Stream& claimed, bool is_home) const;
  // Sets claim.throttle_ms with StreamVerdict::excess_stripes.
  [[nodiscard]] StreamVerdict add_claim(TimePoint now, StreamClaim& claim);

  Duration grace_period_;
  Duration key_lifetime_;
  std::unordered_map<std::uint64_t, std::vector<Stream>> streams_;  // By viewer.
  std::size_t stream_count_ = 0;
};

}  // namespace fogrelay::inline policy
