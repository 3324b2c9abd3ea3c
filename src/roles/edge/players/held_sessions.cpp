#include "roles/edge/players/held_sessions.h"

namespace fogrelay::edge {

void HeldSessions::add_session(EdgeSession session, TimePoint expiry_time) {
  const PlayerKey key = session.key.value();
  if (entries_.size() >= max_session_count || entries_.contains(key)) return;
  lease_count_ += session.has_lease() ? 1 : 0;
  expiries_.emplace(expiry_time, key);
  entries_.emplace(key, Entry{std::move(session), expiry_time});
}

std::optional<EdgeSession> HeldSessions::take_session(const PlayerKey& key) {
  auto node = entries_.extract(key);
  if (!node) return std::nullopt;
  lease_count_ -= node.mapped().session.has_lease() ? 1 : 0;
  expiries_.erase({node.mapped().expiry_time, node.key()});
  return std::move(node.mapped().session);
}

std::optional<EdgeSession> HeldSessions::take_expired_session(TimePoint now) {
  if (expiries_.empty() || expiries_.begin()->first >= now) return std::nullopt;
  return take_session(expiries_.begin()->second);
}

}  // namespace fogrelay::edge
