// Decides which players get direct stripes from an edge, also when it has too few for all.
#pragma once

#include "roles/edge/players/player_sessions.h"

namespace fogrelay::edge {

// A grant stands until the player gives it up, unless the edge's capacity shrinks or the stream
// exceeds its declared rate.
class DirectAllocator {
 public:
  // The references must outlive *this.
  DirectAllocator(EdgeContext& context, PlayerSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // Grants all of an increase or none of it: a player that stays incomplete has no use for a part.
  void request_stripes(TimePoint now, PeerIndex peer, StripeMask mask, Demand demand);
  // How many stripes an urgent request of `peer` could add.
  [[nodiscard]] std::uint32_t count_free_stripes(PeerIndex peer);
  // Call a few times per second.
  void shed_load(TimePoint now);

  [[nodiscard]] std::uint64_t get_refusal_count() const { return refusal_count_; }

 private:
  [[nodiscard]] Demand get_urgent_demand() const;
  struct EgressSample {
    TimePoint time;
    std::uint64_t feed_wire_size = 0;
    ByteRate capacity;
  };

  // What a request of `peer` must leave to the players that cannot switch down.
  [[nodiscard]] ByteRate get_kept_rate(PeerIndex peer);
  void refuse_player(TimePoint now, PeerIndex peer, Demand demand);
  void revoke_stripes(TimePoint now, PeerIndex peer);
  // The direct rate that must go now. `peers` are those with direct stripes.
  [[nodiscard]] ByteRate get_revocable_rate(TimePoint now,
                                            const std::vector<PeerIndex>& peers) const;

  EdgeContext& context_;
  PlayerSessions& sessions_;
  std::uint64_t refusal_count_ = 0;
  std::deque<EgressSample> samples_;
  ByteRate cpu_capacity_;  // At the first revocation for lack of CPU time.
  TimePoint cpu_capacity_end_time_ = infinite_past;
  ByteRate previous_capacity_;
  ByteRate steady_feed_rate_;  // Leaves out the brief second feeds after a stall.
};

}  // namespace fogrelay::edge
