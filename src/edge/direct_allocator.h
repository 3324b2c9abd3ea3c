// Decides which players get direct stripes from an edge, also when it has too few for all.
#pragma once

#include <set>

#include "edge/player_sessions.h"

namespace fogrelay {

enum class Urgency : std::uint8_t {
  optional,  // Granted only from capacity that admission could also use.
  ordinary,
  urgent,    // Every other edge has declined.
  budgeted,  // Admission has already set the capacity aside.
};

class DirectAllocator {
 public:
  // The references must outlive *this.
  DirectAllocator(EdgeContext& context, PlayerSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // Grants all of an increase or none of it: a player that stays incomplete has no use for a part.
  void request_stripes(TimePoint now, PeerIndex peer, StripeMask mask, Urgency urgency);
  void remove_session(PeerIndex peer);
  // Call a few times per second.
  void rebalance_grants(TimePoint now);

  // True while players that no other edge could serve are being refused.
  [[nodiscard]] bool is_refusing(TimePoint now) const { return now < refusal_end_time_; }
  [[nodiscard]] std::uint64_t get_refusal_count() const { return refusal_count_; }

 private:
  [[nodiscard]] double get_free_slots(Urgency urgency) const;
  // Returns the part of `slot_count` that is still missing.
  [[nodiscard]] double preempt_lapsed_players(TimePoint now, double slot_count);
  // Takes provisional stripes from players that lost more than `provisional_count`.
  [[nodiscard]] bool preempt_players(TimePoint now, double slot_count,
                                     std::uint32_t provisional_count);
  void set_grant(TimePoint now, PeerIndex peer, StripeMask mask, bool is_guaranteed);
  void refuse_player(TimePoint now, PeerIndex peer, Urgency urgency);
  void revoke_stripes(TimePoint now, PeerIndex peer, std::uint32_t kept_count);
  void shed_load(TimePoint now);

  EdgeContext& context_;
  PlayerSessions& sessions_;
  std::set<std::pair<std::uint32_t, PeerIndex>> provisional_grants_;  // By stripe count.
  std::set<PeerIndex> lapsed_grants_;
  TimePoint refusal_end_time_ = infinite_past;
  std::uint64_t refusal_count_ = 0;
};

}  // namespace fogrelay
