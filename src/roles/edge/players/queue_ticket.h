// Lets a waiting player keep its position at other edges, and across an edge's restart.
#pragma once

#include "roles/edge/players/edge_session.h"
#include "wire/key_ring.h"

namespace fogrelay::edge {

[[nodiscard]] inline QueueTicket issue_queue_ticket(const KeyRing& keys, const PlayerKey& player,
                                                    Duration start_time) {
  const Key256 mac = derive_key(keys.get_secret(), "queue ticket",
                                {to_big_endian(player.viewer_id), to_big_endian(player.player_id),
                                 to_big_endian(start_time.count())});
  return {start_time, read_big_endian<std::uint64_t>(mac.data())};
}

// Returns the start time of `ticket`, if an edge has issued it to `player` under the active key.
[[nodiscard]] inline std::optional<Duration> open_queue_ticket(
    const KeyRing& keys, const PlayerKey& player, const std::optional<QueueTicket>& ticket) {
  if (!ticket || issue_queue_ticket(keys, player, ticket->start_time).mac != ticket->mac)
    return std::nullopt;
  return ticket->start_time;
}

}  // namespace fogrelay::edge
