// Keeps the lease of one admitted or queued viewer current.
#pragma once

#include "transport/channel_server.h"

namespace fogrelay::inline transport {

// Returns a lease that opens channels for viewer.match and proves no admission, or no bytes if it
// would not outlast the viewer's token.
[[nodiscard]] Bytes issue_queue_lease(const ServerConfig& config, TimePoint now,
                                      const Peer& viewer);

class LeaseIssuer {
 public:
  // Returns a new lease if `is_required` or one is due, and otherwise no bytes. `track_id` is the
  // admitted rendition.
  [[nodiscard]] Bytes refresh_lease(const ServerConfig& config, TimePoint now, const Peer& viewer,
                                    bool is_required, TrackId track_id = {});

  std::uint64_t player_id = 0;  // These three are as in Lease.
  Duration start_time{};
  std::uint64_t predecessor_player_id = 0;

 private:
  TimePoint issue_time_ = infinite_past;
  std::optional<Duration> wall_clock_offset_;  // At the previous call.
  std::optional<Generation> generation_;       // The active one at the previous call.
  MatchId match_;                              // The viewer's at the previous call.
  TimePoint replacement_time_ = infinite_past;
};

}  // namespace fogrelay::inline transport
