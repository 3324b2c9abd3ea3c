// The sessions whose channel has closed, and whose reservations the edge still holds.
#pragma once

#include <map>
#include <set>

#include "roles/edge/players/edge_session.h"

namespace fogrelay::edge {

class HeldSessions {
 public:
  static constexpr std::size_t max_session_count = 400'000;

  // Ends `session` instead if max_session_count are held. It must have a key.
  void add_session(EdgeSession session, TimePoint expiry_time);
  [[nodiscard]] std::optional<EdgeSession> take_session(const PlayerKey& key);
  // Returns nullopt once no session has expired by `now`.
  [[nodiscard]] std::optional<EdgeSession> take_expired_session(TimePoint now);

  // The first session of the viewer that satisfies `is_match`, or nullptr.
  [[nodiscard]] const EdgeSession* find_session(std::uint64_t viewer_id, auto&& is_match) const {
    for (auto entry = entries_.lower_bound({viewer_id});
         entry != entries_.end() && entry->first.viewer_id == viewer_id; ++entry) {
      if (is_match(entry->second.session)) return &entry->second.session;
    }
    return nullptr;
  }
  // Those that have not left.
  [[nodiscard]] std::size_t get_lease_count() const { return lease_count_; }

 private:
  struct Entry {
    EdgeSession session;
    TimePoint expiry_time;
  };

  std::map<PlayerKey, Entry> entries_;
  std::set<std::pair<TimePoint, PlayerKey>> expiries_;
  std::size_t lease_count_ = 0;
};

}  // namespace fogrelay::edge
