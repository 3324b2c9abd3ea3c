// An edge's part in the limits on accounts and leases: it claims its sessions, and ends those that
// a scheduler rejects. See journal/modified-players.md.
#pragma once

#include <set>

#include "roles/edge/players/player_sessions.h"
#include "roles/edge/players/stream_blocks.h"

namespace fogrelay::edge {

class StreamLimiter {
 public:
  // The references must outlive *this.
  StreamLimiter(EdgeContext& context, PlayerSessions& sessions);

  // Call before each message of a viewer. Returns false if a verdict excludes its sender, and may
  // then close the channel.
  [[nodiscard]] bool accept_message(TimePoint now, PeerIndex peer, const ControlMessage& message);
  void handle_verdict(TimePoint now, const StreamClaim& claim);
  // Returns the claims that are due. Call many times per second.
  [[nodiscard]] std::vector<RunningStream> collect_claims(TimePoint now);

 private:
  void throttle_session(TimePoint now, PeerIndex peer, TimePoint end_time);
  void enforce_verdict(TimePoint now, PeerIndex peer, StreamVerdict verdict);

  EdgeContext& context_;
  PlayerSessions& sessions_;
  StreamBlocks blocks_;
  std::set<std::uint64_t> unlimited_viewer_ids_;
  TimePoint slice_time_ = infinite_past;  // When the next slice of the sessions is due.
  PeerIndex slice_index_ = 0;
};

}  // namespace fogrelay::edge
