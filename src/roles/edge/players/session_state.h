// The states of a player's session at an edge, and the transitions between them.
// See journal/explicit-sessions.md.
#pragma once

#include <variant>

#include "base/units.h"

namespace fogrelay::edge {

// In the order of admission.
enum class JoinPriority : std::uint8_t {
  reserved_restart,  // A viewer's new process, for which the edges have held the bandwidth.
  rejoin,            // A running player whose earlier session has ended.
  restart,
  first_join,
};

struct QueuePosition {
  JoinPriority priority = JoinPriority::first_join;
  Duration start_time{};  // Since the Unix epoch: when any edge first queued the player.
  std::uint64_t arrival_index = 0;
  auto operator<=>(const QueuePosition&) const = default;
};

// An admission by this edge, which the player may not have received.
struct Offer {
  TimePoint time;
  bool is_reliable = false;  // It was sent on the current connection, which is a reliable one.
  bool operator==(const Offer&) const = default;
};

namespace state {

// The edge has promised the player nothing.
struct Idle {
  bool operator==(const Idle&) const = default;
};
struct Queued {
  QueuePosition position;
  TimePoint player_start_time;  // At the latest.
  bool is_delayed = false;      // It has waited for longer than a join normally takes.
  bool operator==(const Queued&) const = default;
};
// The edge has admitted a player that may have left the queue.
struct Offered {
  Offer offer;
  bool operator==(const Offered&) const = default;
};
// The player has sent an update since, and searches for fog nodes once it has the offer.
struct Discovering {
  Offer offer;
  bool operator==(const Discovering&) const = default;
};
// The player has finished that search, or has presented a lease.
struct Streaming {
  bool is_adopted = false;  // The latter.
  bool operator==(const Streaming&) const = default;
};
// The player was admitted here and has stopped. A restart may take over its entitlement.
struct Left {
  bool operator==(const Left&) const = default;
};

}  // namespace state

// The channel may close in any state. Discovering, Streaming and Left can outlast it.
using SessionState = std::variant<state::Idle, state::Queued, state::Offered, state::Discovering,
                                  state::Streaming, state::Left>;

namespace event {

// The player requests a first admission or, after its session has ended, another.
struct Join {
  TimePoint time;
  bool are_joins_stopped = false;  // For another reason than the edge's capacity.
};
struct Enqueue {
  state::Queued entry;
};
struct Dequeue {};
struct Admit {
  TimePoint time;
};
// The edge has accepted an update of the player. It follows a Join and an Admit in that update.
struct Update {};
struct CompleteDiscovery {};
struct AdoptLease {};
struct SendStatus {
  bool is_reliable = false;
};
// The player continues on another channel.
struct Reconnect {};
struct Leave {
  bool is_home = false;
};
// The edge ends the session, because the viewer has lost its access or exceeds a limit.
struct End {};

}  // namespace event

using SessionEvent = std::variant<event::Join, event::Enqueue, event::Dequeue, event::Admit,
                                  event::Update, event::CompleteDiscovery, event::AdoptLease,
                                  event::SendStatus, event::Reconnect, event::Leave, event::End>;

// Returns `state` itself if `event` does not apply to it.
[[nodiscard]] SessionState get_next_state(const SessionState& state, const SessionEvent& event);

// True if `offer` must not take effect at `join.time`: that would admit a player seconds after the
// edge has stopped admitting.
[[nodiscard]] bool is_offer_void(const Offer& offer, const event::Join& join);

}  // namespace fogrelay::edge
